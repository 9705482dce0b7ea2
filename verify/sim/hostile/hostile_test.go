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
