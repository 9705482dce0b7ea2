package keyspace

import (
	"testing"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/wire"
)

func TestAnAcceptedLossEndsSessionsAndWatchesAndKeepsKeys(t *testing.T) {
	r := newRig(t)
	r.txn(light, put("k", 1, 0))
	r.first = 1000
	for range 2 {
		r.want(r.txn(light, put("other", 1, 0)), pb.KeyspaceResponse_SESSION_GONE)
		r.want([]any{r.keeper.Revision(), r.keeper.keys.Len(), r.keeper.Events(2).Failure}, []any{1000, 1, pb.KeyspaceResponse_COMPACTED})
		r.restart()
	}
}

func TestTheTermNeverFallsThroughAcceptancesAndRestores(t *testing.T) {
	const clock, minute = 1_800_000_000_000_000, 60_000_000
	var last uint64
	for _, at := range []struct{ first, rafts uint64 }{
		{0, 7}, {clock, 7}, {clock, clock + wire.EpochLead + 1}, // An acceptance, and its epoch.
		{clock + minute, clock + wire.EpochLead + 9}, {clock + minute, clock + minute + wire.EpochLead + 1}, // Another.
		{clock + 2*minute, 2}, {clock + 2*minute, 3}, // A restore.
	} {
		term := (&Snapshot{first: at.first}).Term(at.rafts)
		if term <= last {
			t.Errorf("at %+v, term %d follows %d", at, term, last)
		}
		last = term
	}
}
