//go:build linux

package main

import (
	"testing"

	"tenure/verify/known"
)

// A primary has written up to 200, and the others have 150. One of those is promoted, and dies at once. The first is promoted
// again, and dies when the third has streamed its old rows, and nothing of its new reign. A standby shows all that it has replayed.
func TestARowThatAStandbyHasShownIsNotLost(t *testing.T) {
	bug := known.Bug(t, "pg-standby-shows-a-lost-row")
	first := history{{}, {Token: 5, Start: 100}}
	brief, again := append(first[:2:2], reign{Token: 6, Start: 150}), append(first[:2:2], reign{Token: 7, Start: 200})
	if first.routeTo(again, 150) != byStreaming {
		t.Fatal("the third does not follow")
	}
	third := promise{position: position{Reign: again.reached(200).last().Token, End: 200}}
	second := promise{position: position{Reign: 6, End: 160}}
	if second.suffices([]promise{third}) && first.routeTo(brief, 200) == byRewinding {
		bug.Errorf("the second is promoted, and the third gives up rows that it has shown")
	}
}
