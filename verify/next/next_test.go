package next

import "testing"

// This takes no build, so a change that leaves the patch behind is told at once.
func TestThePatchStillApplies(t *testing.T) {
	if _, err := edits.Apply("../.."); err != nil {
		t.Error(err)
	}
}
