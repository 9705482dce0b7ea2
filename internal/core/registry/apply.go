package registry

import (
	"cmp"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/candidacy"
	"tenure/internal/core/lease"
	"tenure/internal/core/mono"
	"tenure/internal/core/records"
	"tenure/internal/core/wire"
)

// Apply carries out one command, and gives it the next revision whether or not it takes effect; an
// accept takes one more for each grant, a deregistration or a ReleaseMany for each release, and an expiry for each token after
// its first. The outcome depends on the table and the command alone: now only sets deadlines, which are not
// replicated.
//
// It returns nil where the table does not have the answer: for a command that is no call, for a ban, for a write
// that has passed the fence, and for an acquire by the holder or by a suspected node, which is for a LeaderState
// to answer.
func (t *Table) Apply(now mono.Instant, cmd *wire.Command) *pb.Answer {
	t.Begin(cmd)
	if t.UnderFormerRules() {
		return formerRules{t}.apply(now, cmd)
	}
	return t.apply(now, cmd)
}

func (t *Table) apply(now mono.Instant, cmd *wire.Command) *pb.Answer {
	switch k := cmd.Kind.(type) {
	case *wire.Command_Call:
		return t.applyCall(now, k.Call, cmd.Choices)
	case *wire.Command_Expire:
		t.ApplyExpire(now, k.Expire)
	case *wire.Command_Suspect:
		t.ApplySuspect(now, k.Suspect)
	case *wire.Command_Revoke:
		t.ApplyRevoke(now, k.Revoke)
		if k.Revoke.HolderStopped {
			t.HolderStopped(now, k.Revoke)
		}
	case *wire.Command_Remind:
		t.ApplyRemind(now, k.Remind)
	case *wire.Command_Warn:
		t.ApplyWarn(k.Warn)
	case *wire.Command_Clear:
		t.ApplyClear(now, k.Clear)
	case *wire.Command_Reached:
		t.Reached(k.Reached)
	case *wire.Command_Learned:
		t.Learned(k.Learned)
	case *wire.Command_Reported:
		t.Reported(k.Reported)
	case *wire.Command_Rebalanced:
		t.Rebalanced(k.Rebalanced)
	case *wire.Command_CountPauses:
		t.CountPauses(now, k.CountPauses)
	case *wire.Command_Pin:
		t.PinLate(k.Pin)
	case *wire.Command_EndUnconfirmed:
		for _, name := range k.EndUnconfirmed.Nodes {
			t.EndUnconfirmed(t.NodeNamed(name))
		}
	case *wire.Command_Evict:
		t.evict(now, k.Evict)
	case *wire.Command_Bar:
		t.ApplyBar(now, k.Bar)
	case *wire.Command_AcceptLoss:
		answer := t.AcceptLoss(now, k.AcceptLoss)
		if answer.GetRefusal() == nil {
			t.DoubtRecords()
		}
		return answer
	case *wire.Command_RaiseRevision:
		t.BeginHistory(k.RaiseRevision.Revision)
	case *wire.Command_LiftEmbargo:
		t.EndEmbargo()
	}
	return nil
}

func (t *Table) applyCall(now mono.Instant, c *pb.Call, chosen records.Choices) *pb.Answer {
	var refusal *pb.Refusal
	switch r := c.Request.(type) {
	case *pb.Call_Put:
		return lease.Refused(t.Fence(r.Put))
	case *pb.Call_Delete:
		return lease.Refused(t.Fence(r.Delete))
	case *pb.Call_Retire:
		return lease.Refused(t.Retire(r.Retire))
	case *pb.Call_Register:
		if refusal := cmp.Or(t.RefuseWhileReissuing(), t.RefuseRegister(r.Register), t.RoomForNode(r.Register.Node)); refusal != nil {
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
		refusal = t.Rebalance(r.Rebalance)
	case *pb.Call_Deregister:
		t.history.deregistering = true
		refusal = t.Deregister(now, r.Deregister)
		t.history.deregistering = false
	case *pb.Call_Drain:
		refusal = t.Drain(r.Drain)
	case *pb.Call_Release:
		refusal = t.release(now, r.Release)
	case *pb.Call_Stand:
		if refusal = t.Stand(r.Stand, c.Within()); refusal == nil {
			t.NodeNamed(r.Stand.Node).NoteParting(now)
		}
		if len(r.Stand.Candidacies) >= candidacy.PageSize { // Its shards would have left the cache by the end of the entry.
			t.changes.Pages = append(t.changes.Pages, t.TakePages()...)
		}
	case *pb.Call_Move:
		refusal = t.Move(r.Move)
	case *pb.Call_AcceptShardLoss:
		return t.NameForcedSuccessors(r.AcceptShardLoss)
	case *pb.Call_Rebuilt:
		return t.Rebuilt(r.Rebuilt)
	case *pb.Call_Follows:
		refusal = t.Follows(r.Follows)
	case *pb.Call_Sponsor:
		return t.Sponsor(r.Sponsor)
	case *pb.Call_OldNodesStopped:
		refusal = t.OldNodesStopped(now, r.OldNodesStopped)
	case *pb.Call_Policy:
		refusal = t.SetPolicy(r.Policy)
	case *pb.Call_Pause:
		refusal = t.Pause(now, r.Pause)
	case *pb.Call_Resume:
		refusal = t.Resume(r.Resume)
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
