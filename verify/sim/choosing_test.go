package sim

import (
	"flag"
	"strings"
	"testing"
)

var trials = flag.Int("trials", 6, "how many seeds each mishap is tried with")

func TestTheRightReplicaIsChosenAfter(t *testing.T) {
	for _, m := range mishaps {
		t.Run(m.name, func(t *testing.T) {
			t.Parallel()
			for seed := range uint64(*trials) {
				var trace strings.Builder
				if err := try(seed, m, &trace, false); err != nil {
					t.Fatalf("%v\n%s", err, &trace)
				}
			}
		})
	}
}
