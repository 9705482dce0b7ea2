package placement

import (
	"testing"
	"time"
)

func TestRisksAreCountedAgainOnlyOnceSomethingHasChanged(t *testing.T) {
	f := synchronous(t)
	f.run(5 * time.Second)
	last := f.chooser.Explainer().Risks()
	if f.run(time.Minute); f.chooser.Explainer().Risks() != last {
		t.Error("they are counted at rest")
	}
	f.silent = []string{"n3"}
	f.run(2 * time.Second)
	f.shows("n3 is silent", "a failover needs 2")
	f.silent = nil
	f.shows("", "")
}

// One op is a tick's share of the count, in a large fleet in which something keeps changing.
func BenchmarkCountOfRisks(b *testing.B) {
	const nodes, shards = 20_000, 1_000_000
	s := newStorm(nodes, shards)
	s.perCall, s.perBid, s.perGrant = time.Microsecond, 0, 0
	if s.runUntil(shards); s.leaderState.Leases() < shards {
		b.Fatal("the fleet has not started")
	}
	for b.Loop() {
		s.chooser.risks.restUntil, s.chooser.risks.current = 0, false
		s.chooser.countRisks(s.now)
	}
}
