package lease

import (
	"fmt"
	"testing"
	"time"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/claims"
	"tenure/internal/core/mono"
	"tenure/internal/core/wire"
)

func TestAShortLeaseAmongManyDoesNotKeepTheSweepBusy(t *testing.T) {
	table := New(0, nil)
	n := table.AddNode(&wire.Node{Name: "rogue", Incarnation: 1})
	for i := range claims.MaxShare {
		table.Advance(table.Revision() + 1)
		table.BeginLease(0, table.AddShard(fmt.Sprint(i)), n, Terms{TTL: pb.MinTTL})
	}
	n.visit.lookedAt = mono.Instant(time.Hour)
	if rest := n.nextLook().Sub(n.visit.lookedAt); rest < 30*time.Millisecond {
		t.Errorf("%d leases are looked at every %v", len(n.Held), rest)
	}
}
