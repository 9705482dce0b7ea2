package models

import "testing"

func TestAKeyspacesLeaseLastsItsTTLAndNeedsEachRule(t *testing.T) {
	t.Parallel()
	for flaw := range LapseOutlivesItsTerm + 1 {
		states, story := KeepAliveModel{flaw}.Search()
		if t.Log(states, "states", story); (story == "") != (flaw == 0) {
			t.Errorf("with flaw %d the search finds %q", flaw, story)
		}
	}
}
