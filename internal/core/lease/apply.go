package lease

import (
	"cmp"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/mono"
	"tenure/internal/core/wire"
)

// Apply carries out one command, and gives it the next revision whether or not it takes effect; an
// accept takes one more for each grant, a deregistration or a ReleaseMany for each release, and an expiry for each token after
// its first. The outcome depends on the table and the command alone: now only sets deadlines, which are not
// replicated.
//
// It returns nil where the table does not have the answer: for a command that is no call, for a ban, for a write
// that has passed the fence, and for an acquire by the holder or by a suspected node, which is for an Office
// to answer.
func (t *Table) Apply(now mono.Instant, cmd *wire.Command) *pb.Answer {
	t.revision++
	if t.office != nil {
		t.office.count(cmd, -1)
	}
	switch k := cmd.Kind.(type) {
	case *wire.Command_Call:
		return t.applyCall(now, k.Call, cmd.Choices)
	case *wire.Command_Expire:
		t.expire(now, k.Expire)
	case *wire.Command_Suspect:
		t.suspect(now, k.Suspect)
	case *wire.Command_Revoke:
		t.revoke(now, k.Revoke)
	case *wire.Command_Remind:
		t.remind(now, k.Remind)
	case *wire.Command_Warn:
		t.warn(k.Warn)
	case *wire.Command_Clear:
		t.clear(now, k.Clear)
	case *wire.Command_Reached:
		t.reached(k.Reached)
	case *wire.Command_Learned:
		t.learned(k.Learned)
	case *wire.Command_Reported:
		t.reported(k.Reported)
	case *wire.Command_Rebalanced:
		t.rebalanced(k.Rebalanced)
	case *wire.Command_CountPauses:
		t.countPauses(now, k.CountPauses)
	case *wire.Command_Pin:
		t.pinLate(k.Pin)
	case *wire.Command_EndUnconfirmed:
		for _, name := range k.EndUnconfirmed.Nodes {
			t.endUnconfirmed(t.NodeNamed(name))
		}
	case *wire.Command_Evict:
		t.evict(now, k.Evict)
	case *wire.Command_Bar:
		t.bar(now, k.Bar)
	case *wire.Command_AcceptLoss:
		return t.acceptLoss(now, k.AcceptLoss)
	case *wire.Command_RaiseRevision:
		t.beginHistory(k.RaiseRevision.Revision)
	case *wire.Command_LiftEmbargo:
		t.restored.embargo = false
	}
	return nil
}

func (t *Table) applyCall(now mono.Instant, c *pb.Call, chosen choices) *pb.Answer {
	var refusal *pb.Refusal
	switch r := c.Request.(type) {
	case *pb.Call_Put:
		return refused(t.Fence(r.Put))
	case *pb.Call_Delete:
		return refused(t.Fence(r.Delete))
	case *pb.Call_Retire:
		return refused(t.retire(r.Retire))
	case *pb.Call_Register:
		if refusal := cmp.Or(t.restored.refuseRegister(), t.RefuseRegister(r.Register), t.roomForNode(r.Register.Node)); refusal != nil {
			return refusal.Answer()
		}
		return &pb.Answer{Response: &pb.Answer_Register{Register: t.register(now, r.Register, c.Within())}}
	case *pb.Call_Acquire:
		return t.acquire(now, r.Acquire, chosen)
	case *pb.Call_Accept:
		return t.accept(now, r.Accept, chosen)
	case *pb.Call_ReleaseMany:
		return t.releaseMany(now, r.ReleaseMany)
	case *pb.Call_Rebalance:
		refusal = t.rebalance(r.Rebalance)
	case *pb.Call_Deregister:
		t.history.deregistering = true
		refusal = t.deregister(now, r.Deregister)
		t.history.deregistering = false
	case *pb.Call_Drain:
		refusal = t.drain(r.Drain)
	case *pb.Call_Release:
		refusal = t.release(now, r.Release)
	case *pb.Call_Stand:
		if refusal = t.stand(r.Stand, c.Within()); refusal == nil {
			t.NodeNamed(r.Stand.Node).noteParting(now)
		}
	case *pb.Call_Move:
		refusal = t.move(r.Move)
	case *pb.Call_AcceptShardLoss:
		return t.nameHeirs(r.AcceptShardLoss)
	case *pb.Call_Rebuilt:
		return t.rebuilt(r.Rebuilt)
	case *pb.Call_Follows:
		refusal = t.follows(r.Follows)
	case *pb.Call_Policy:
		refusal = t.setPolicy(r.Policy)
	case *pb.Call_Pause:
		refusal = t.pause(now, r.Pause)
	case *pb.Call_Resume:
		refusal = t.resume(r.Resume)
	case *pb.Call_Forget:
		refusal = t.forgetNode(now, r.Forget)
	case *pb.Call_Ban, *pb.Call_SetSpares, *pb.Call_Keyspace:
		return nil
	default: // No leader proposes one. But a panic here would come again at every replay.
		refusal = pb.Refuse(pb.Reason_INVALID, "the call changes nothing")
	}
	if refusal != nil {
		return refusal.Answer()
	}
	return &pb.Answer{}
}

func refused(r *pb.Refusal) *pb.Answer {
	if r == nil {
		return nil
	}
	return r.Answer()
}

// useShard returns a shard that is about to have a holder or a candidate. One that had neither has forgotten its moves, so
// any that is dated before now may be a copy.
func (t *Table) useShard(name string) ShardID { return t.use(t.addShard(name)) }

func (t *Table) use(id ShardID) ShardID {
	if s := t.Shard(id); s.unused() {
		t.editShard(id).movedAt = t.date()
		s.Retired = t.Retired(s.Name)
		if s.absent() { // Another server may have removed it meanwhile.
			t.setSuccession(id, nil)
			t.replaceRecord(id, nil)
			s.incarnation = 0
		}
		if s.failover == 0 {
			s.failover = t.history.RefOf(s.Name)
		}
	}
	return id
}

func (t *Table) move(r *pb.MoveRequest) *pb.Refusal {
	id := t.ShardNamed(r.Shard)
	n := t.NodeNamed(r.Node)
	switch s := t.Shard(id); {
	case s.unused():
		return pb.Refuse(pb.Reason_NOT_FOUND, "shard %s has no holder and no candidates", r.Shard)
	case s.Retired:
		return t.refuseRetired(s, r.Shard)
	case overtaken(r.IfNoneSince, t.dateForMove(s)):
		return tooLate("shard "+r.Shard, n != nil && (s.Successor == n.ID || s.Successor == 0 && s.heldBy(n)))
	case n != nil && s.heldBy(n):
		t.editShard(id).Successor = 0 // Which is how a move is called off.
	case n == nil || n.Unconfirmed || s.Candidate(n.ID) == nil:
		return pb.Refuse(pb.Reason_INVALID, "node %s does not stand for shard %s", r.Node, r.Shard)
	case s.Candidate(n.ID).Unfit || n.Drained:
		return pb.Refuse(pb.Reason_INVALID, "node %s is drained, or says that it is unfit to lead shard %s", r.Node, r.Shard)
	default:
		t.editShard(id).Successor = n.ID
		s.handedOver = !acceptsLoss(r, s) && t.rules >= wire.RulesOf9
	}
	t.noteMoveTo(n)
	t.editShard(id).movedAt = t.date()
	return nil
}

// acceptsLoss goes by the shard only in the logs of leaders that left the field as it came.
func acceptsLoss(r *pb.MoveRequest, s *Shard) bool {
	if r.AcceptLoss != nil {
		return *r.AcceptLoss
	}
	return s.Token == 0 || s.revoked
}

// nameHeirs is a move that accepts the loss for each of the shards that has not changed since the request's date.
func (t *Table) nameHeirs(r *pb.AcceptShardLossRequest) *pb.Answer {
	heirs := make([]string, len(r.Shards))
	for i, id := range t.ShardsNamed(r.Shards[:min(len(r.Shards), len(r.Heirs))]) {
		s, n := t.Shard(id), t.NodeNamed(r.Heirs[i])
		if s.Vacant() && n != nil && s.Candidate(n.ID) != nil && !overtaken(r.IfNoneSince, t.dateForMove(s)) {
			t.editShard(id).Successor = n.ID
			s.handedOver = false
			s.movedAt = t.date()
		}
		heirs[i] = t.name(s.Heir())
	}
	return &pb.Answer{Response: &pb.Answer_AcceptShardLoss{AcceptShardLoss: &pb.AcceptShardLossResponse{Heirs: heirs}}}
}

func (t *Table) drain(r *pb.DrainRequest) *pb.Refusal {
	if r.Zone != "" {
		return t.drainZone(r)
	}
	n := t.NodeNamed(r.Node)
	if n == nil {
		return t.NoSuchNode(r.Node)
	}
	if overtaken(r.IfNoneSince, n.DrainedAt) {
		return tooLate("the drain of node "+r.Node, n.Drained != r.Undo)
	}
	t.editNode(n).Drained = !r.Undo
	t.editNode(n).DrainedAt = t.date()
	return nil
}
