package registry

import (
	"slices"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/failovers"
	"tenure/internal/core/lease"
)

// This file tells package failovers what happens to the table, and answers from it. None of it is replicated, or bears on safety.

var causes = [...]pb.Failover_Cause{
	lease.Lost: pb.Failover_EXPIRED, lease.TooLate: pb.Failover_TOO_LATE, lease.Released: pb.Failover_RELEASED, lease.ReplicaDown: pb.Failover_REPLICA_DOWN,
	lease.NeverLed: pb.Failover_NEVER_LED, lease.HandedOver: pb.Failover_HANDED_OVER, lease.Ousted: pb.Failover_REVOKED,
}

type history struct {
	*failovers.History
	deregistering bool // The command that is being applied ends leases with no wait.
	prefetched    int  // Never read.
}

// History is for dating commands, and for the totals.
func (t *Table) History() *failovers.History { return t.history.History }

// noteEnd records in the history of failovers that a lease of the node is about to end.
func (t *Table) noteEnd(n *lease.Node, s *lease.Shard, how lease.Ending) failovers.Ref {
	cause := causes[how]
	switch {
	case how == lease.Lost && t.history.deregistering:
		cause = pb.Failover_DEREGISTERED
	case how == lease.Lost && s.Superseded(n):
		cause = pb.Failover_RESTARTED
	}
	if ref := t.history.EndedToo(int32(n.ID), cause); ref != 0 {
		return ref
	}
	end := failovers.End{Shard: s.Name, Node: int32(n.ID), Name: n.Name, Zone: n.Zone, Cause: cause}
	if (how == lease.Lost || s.Revoked()) && !t.history.deregistering {
		end.Waited = s.Terms().TTL
	}
	return t.history.Ended(end)
}

// noteGrant records in the history of failovers that a shard has just been granted.
func (t *Table) noteGrant(s *lease.Shard) {
	t.history.Granted(s.Name, s.Failover, int32(s.Holder), uint64(s.Token))
	s.Failover = 0
}

// OpenFailover returns how a vacant shard's last lease ended, or nil. The shard need not be in the table.
func (t *Table) OpenFailover(shard string) *pb.Failover {
	if id := t.ShardNamed(shard); id != 0 {
		return t.history.Open(shard, t.Shard(id).Failover)
	}
	return t.history.Open(shard, t.history.RefOf(shard))
}

// Known reports whether there is any trace of a shard in memory.
func (t *Table) Known(shard string) bool {
	return t.ShardNamed(shard) != 0 || t.Retired(shard) || t.history.RefOf(shard) != 0
}

// Failovers answers a request for past failovers, with at most the number given.
func (t *Table) Failovers(r *pb.FailoversRequest, limit int) *pb.FailoversResponse {
	response := &pb.FailoversResponse{Since: t.history.Since(), NextToken: t.Revision()}
	switch {
	case r.AfterToken != nil:
		response.Failovers, response.NextToken = t.FailoversAfter(*r.AfterToken, r.Planned, limit)
		return response
	case r.Shard == "":
		response.Failovers = t.history.Losses(r.Planned, limit, t.nameInHistory)
		return response
	}
	if open := t.OpenFailover(r.Shard); open != nil {
		response.Failovers = append(response.Failovers, open)
		limit--
	}
	response.Failovers = append(response.Failovers, t.history.Of(r.Shard, limit, t.nameInHistory)...)
	return response
}

// FailoversAfter returns at most so many of those that were granted after a token, and the token to go on from.
func (t *Table) FailoversAfter(token uint64, handovers bool, limit int) (_ []*pb.Failover, next uint64) {
	all := t.history.After(token, handovers, limit, t.nameInHistory)
	if len(all) == limit {
		return all, all[limit-1].Token
	}
	return all, t.Revision()
}

func (t *Table) nameInHistory(node int32) string { return t.NameOf(lease.NodeID(node)) }

func (t *Table) prefetchFailovers(ids []lease.ShardID) {
	var refs [lease.Batch]failovers.Ref
	for batch := range slices.Chunk(ids, lease.Batch) {
		for i, id := range batch {
			refs[i] = t.Shard(id).Failover
		}
		t.history.prefetched += t.history.Prefetch(refs[:len(batch)])
	}
}
