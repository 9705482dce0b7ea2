package sim_test

import (
	"strings"
	"testing"

	"tenure/verify/known"
	"tenure/verify/sim"
)

// A change to the core may redraw the seed, and so hide the bug. Its page names a commit at which it shows.
func TestHealedServersServeInTheMidstOfAReshape(t *testing.T) {
	bug := known.Sometimes(t, "healed-reshape-waits")
	if _, err := sim.Run(27859, nil, false); err != nil && strings.Contains(err.Error(), "service within 2 s") {
		bug.Errorf("%v", err)
	} else if err != nil {
		t.Fatal(err)
	}
}
