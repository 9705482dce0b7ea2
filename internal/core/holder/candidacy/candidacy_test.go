package candidacy

import "testing"

func TestASlowReplicaSaysNothingAndAHungOneDeclinesUntilItAnswers(t *testing.T) {
	c := New(true, nil, nil)
	c.fit["a"] = true
	canvass := func() (declines bool) {
		c.Canvassed([]string{"a"}, 1, func(string) bool { return false })
		for _, b := range c.bids.take {
			declines = b.decline
		}
		return declines
	}
	canvass()
	if canvass() {
		t.Error("it declines while the position is being read")
	}
	if c.Hung("a"); !canvass() {
		t.Error("it keeps the shard waiting though it has hung")
	}
	if c.Answer("a", Reading{Position: 9}); canvass() {
		t.Error("it declines after it has answered")
	}
}
