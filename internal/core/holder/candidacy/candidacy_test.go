package candidacy

import (
	"fmt"
	"maps"
	"testing"

	pb "tenure/api/tenure/v1"
)

func TestASlowReplicaSaysNothingAndAHungOneDeclinesUntilItAnswers(t *testing.T) {
	c := New(true, nil, nil, new([]string))
	c.fit["a"] = true
	canvass := func() (declines bool) {
		c.Canvassed(&pb.Notice{Canvass: []string{"a"}, Vacant: 1, Revision: 1}, func(string) bool { return false })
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

// The leader asks about every shard between any two calls, as it does of a node that is short of CPU.
func TestADenseNodeBidsForEveryShardThoughItIsAskedAgainAndAgain(t *testing.T) {
	const calls = 5
	var wanted []string
	c, notice := New(true, nil, nil, &wanted), &pb.Notice{Vacant: calls * pb.MaxShards, Revision: 1}
	for i := range calls * pb.MaxShards {
		notice.Canvass = append(notice.Canvass, fmt.Sprint(i))
		c.fit[fmt.Sprint(i)] = true
	}
	readings, sent := 0, map[string]bool{}
	for range calls {
		c.Canvassed(notice, func(string) bool { return false })
		for _, shard := range wanted {
			c.Answer(shard, Reading{Position: 1})
		}
		readings, wanted = readings+len(wanted), nil
		room := pb.MaxShards
		for shard := range c.bids.take {
			sent[shard] = true
			if room--; room == 0 {
				break
			}
		}
	}
	if len(sent) != len(notice.Canvass) {
		t.Errorf("%d calls had bids for %d of %d shards", calls, len(sent), len(notice.Canvass))
	}
	if most := len(notice.Canvass) + calls*(calls-1)/2*pb.MaxShards; readings > most {
		t.Errorf("it made %d readings, where %d answer all that had been sent", readings, most)
	}
}
