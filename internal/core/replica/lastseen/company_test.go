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
