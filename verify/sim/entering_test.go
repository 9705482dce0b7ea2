package sim_test

import (
	"testing"

	"tenure/verify/sim"
)

// A change to the core may redraw the seed. The story census_beside_a_newcomers_lone_entry has what it found.
func TestHealedServersServeInTheMidstOfAReshape(t *testing.T) {
	if _, err := sim.Run(27859, nil, false); err != nil {
		t.Fatal(err)
	}
}
