package orders

import (
	pb "tenure/api/tenure/v1"
	"tenure/internal/core/lease"
)

// Move applies the call.
func (t *Table) Move(r *pb.MoveRequest) *pb.Refusal {
	id, n := t.ShardNamed(r.Shard), t.NodeNamed(r.Node)
	s := t.Shard(id)
	date := t.dateForMove(s)
	if r.GetAcceptLoss() && !t.KeepsThinRecords() { // The operator has not accepted the loss of a later holder's writes.
		date = max(date, uint64(s.Token))
	}
	if moved, refusal := t.nameSuccessor(r, id, n, date); !moved {
		return refusal
	}
	if s.Successor != 0 {
		s.HandedOver = !acceptsLoss(r, s)
	}
	t.noteMoveTo(n)
	t.EditShard(id).MovedAt = t.Revision()
	return nil
}

// nameSuccessor makes the node the shard's successor, unless the request is older than the date given. A late copy of a move that
// has been made changes nothing, and yet is not refused.
func (t *Table) nameSuccessor(r *pb.MoveRequest, id lease.ShardID, n *lease.Node, date uint64) (moved bool, _ *pb.Refusal) {
	switch s := t.Shard(id); {
	case s.Unused():
		return false, pb.Refuse(pb.Reason_NOT_FOUND, "shard %s has no holder and no candidates", r.Shard)
	case s.Retired:
		return false, t.RefuseRetired(s, r.Shard)
	case overtaken(r.IfNoneSince, date):
		return false, tooLate("shard "+r.Shard, n != nil && (s.Successor == n.ID || s.Successor == 0 && s.HeldBy(n)))
	case n != nil && s.HeldBy(n):
		t.EditShard(id).Successor = 0 // A move to the holder calls off the move before it.
	case n == nil || n.Unconfirmed || s.Candidate(n.ID) == nil:
		return false, pb.Refuse(pb.Reason_INVALID, "node %s does not stand for shard %s", r.Node, r.Shard)
	case s.Candidate(n.ID).Unfit || n.Drained:
		return false, pb.Refuse(pb.Reason_INVALID, "node %s is drained, or says that it is unfit to lead shard %s", r.Node, r.Shard)
	default:
		t.EditShard(id).Successor = n.ID
	}
	return true, nil
}

// acceptsLoss reports whether a move accepts the loss of writes. The leader fills in that field.
// Earlier leaders did not, and then the shard's state decides.
func acceptsLoss(r *pb.MoveRequest, s *lease.Shard) bool {
	if r.AcceptLoss != nil {
		return *r.AcceptLoss
	}
	return s.Token == 0 || s.Revoked()
}

// NameForcedSuccessors is a move that accepts the loss for each of the shards that has not changed since the request's date.
func (t *Table) NameForcedSuccessors(r *pb.AcceptShardLossRequest) *pb.Answer {
	forcedSuccessors := make([]string, len(r.Shards))
	for i, id := range t.ShardsNamed(r.Shards[:min(len(r.Shards), len(r.Heirs))]) {
		s, n := t.Shard(id), t.NodeNamed(r.Heirs[i])
		if s.Vacant() && n != nil && s.Candidate(n.ID) != nil && !overtaken(r.IfNoneSince, t.dateForMove(s)) {
			t.EditShard(id).Successor = n.ID
			s.HandedOver = false
			s.MovedAt = t.Revision()
		}
		forcedSuccessors[i] = t.NameOf(s.ForcedSuccessor())
	}
	return &pb.Answer{Response: &pb.Answer_AcceptShardLoss{AcceptShardLoss: &pb.AcceptShardLossResponse{Heirs: forcedSuccessors}}}
}
