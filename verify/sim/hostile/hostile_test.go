package hostile

import (
	"strings"
	"testing"
)

func TestASeedReplaysExactly(t *testing.T) {
	for seed := range uint64(6) {
		var first, second strings.Builder
		Run(seed, &first, true)
		Run(seed, &second, true)
		if first.String() != second.String() {
			t.Errorf("seed %d gave two traces", seed)
		}
	}
}

// About ten seconds on two cores. `make hostile` runs many more.
func TestASoundMajorityServes(t *testing.T) {
	replaced := map[Kind]int{}
	Search(1, 200, func(r Result) {
		if r.Err != nil {
			t.Errorf("tenure-lab hostile --seed %d: %v", r.Seed, r.Err)
		}
		if r.Terms > 0 {
			replaced[r.Kind]++
		}
	})
	if replaced[Ill] == 0 || replaced[Reshaped] == 0 || replaced[Mended] == 0 {
		t.Errorf("too few leaders had to be replaced: %v", replaced)
	}
}

// A message from before a reboot comes after one from since. Any change to the core may redraw the seed.
func TestOneRebootIsNotTakenForFlapping(t *testing.T) {
	for _, result := range Run(9236, nil, false) {
		if result.Err != nil {
			t.Error(result.Err)
		}
	}
}
