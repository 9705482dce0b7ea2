package placement

import (
	"testing"
	"time"
)

// One op is a tick's share of the count, in a large fleet at rest.
func BenchmarkCountOfRisks(b *testing.B) {
	const nodes, shards = 20_000, 1_000_000
	s := newStorm(nodes, shards)
	s.perCall, s.perBid, s.perGrant = time.Microsecond, 0, 0
	if s.runUntil(shards); s.office.Leases() < shards {
		b.Fatal("the fleet has not started")
	}
	for b.Loop() {
		s.chooser.risks.restUntil = 0
		s.chooser.countRisks(s.now)
	}
}
