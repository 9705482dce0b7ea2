package lastseen

import (
	"testing"
	"time"

	"tenure/internal/core/mono"
	"tenure/internal/core/timing"
)

func TestDriftNeitherMakesAHoleNorHidesOne(t *testing.T) {
	for _, drift := range []time.Duration{-timing.Gossip / 200, 0, timing.Gossip / 200} {
		var c company
		var now, theirs mono.Instant
		if !c.hear(now, 1, theirs) {
			t.Error("a server that was never heard before has no hole")
		}
		for range time.Hour / timing.Gossip {
			now, theirs = now.Add(timing.Gossip), theirs.Add(timing.Gossip+drift)
			if c.hear(now, 1, theirs) || c.hear(now, 1, theirs.Add(-maxHole*9/10)) {
				t.Fatalf("with a drift of %v a round, a reading that was at most delayed made a hole at %v", drift, now)
			}
		}
		if !c.hear(now, 1, theirs.Add(-maxHole)) {
			t.Errorf("with a drift of %v a round, a clock was set back unnoticed", drift)
		}
	}
}

func TestGossipAddsUpInAnyOrderUnlessItIsLostOrRetold(t *testing.T) {
	for name, c := range map[string]struct {
		order []time.Duration
		holes int
	}{
		"overtaken": {[]time.Duration{1, 3, 2, 4, 5}, 0},
		"copied":    {[]time.Duration{1, 2, 2, 3, 4, 5}, 0},
		"lost":      {[]time.Duration{1, 3, 4, 5}, 1},
		"retold":    {[]time.Duration{1, 2, 3, 2, 3, 4, 5}, 1},
	} {
		var r rounds
		var now mono.Instant
		holes := 0
		for _, round := range c.order {
			if now = now.Add(timing.Gossip); r.hear(now, mono.Instant(round*timing.Gossip), timing.Gossip) {
				holes++
			}
		}
		if holes != c.holes || !r.even() {
			t.Errorf("gossip that is %s makes %d holes, and leaves %+v", name, holes, r)
		}
	}
}
