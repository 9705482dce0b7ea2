package candidacy

import (
	"maps"
	"testing"

	pb "tenure/api/tenure/v1"
)

func TestASlowReplicaSaysNothingAndAHungOneDeclinesUntilItAnswers(t *testing.T) {
	c := New(true, nil, nil, new([]string))
	c.fit["a"] = true
	canvass := func() (declines bool) {
		c.Canvassed(&pb.Notice{Canvass: []string{"a"}, Revision: 1}, func(string) bool { return false })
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

func TestNothingTakesThePlaceOfALastPositionThatWaitsToBeSent(t *testing.T) {
	shard := []string{"a"}
	probe := func(c *Candidate, held bool) {
		c.Canvassed(&pb.Notice{Canvass: shard, Revision: 8}, func(string) bool { return held })
	}
	for name, follows := range map[string]func(*Candidate){
		"a probe after the release": func(c *Candidate) { probe(c, false) },
		"an invitation":             func(c *Candidate) { c.Invited(shard, 8) },
		"a reading":                 func(c *Candidate) { probe(c, true); c.Answer("a", Reading{Position: 9}) },
		"a reading that fails":      func(c *Candidate) { probe(c, true); c.Answer("a", Reading{Failed: true}) },
	} {
		c := New(true, nil, nil, new([]string))
		c.TellLast("a", 7, Reading{Position: 9})
		follows(c)
		if got := maps.Collect(c.bids.take)["a"]; got != (bid{reading: Reading{Position: 9}, canvassedAt: 7, last: true}) {
			t.Errorf("after %s the bid is %+v", name, got)
		}
	}
}
