package requests

import (
	"cmp"
	"fmt"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/replica/effects"
	"tenure/internal/core/wire"
)

// Answer ends a call, unless that has ended. An answer that came from the state is given its revision and its stamp.
func (t *Table) Answer(c *Call, a *pb.Answer) {
	t.stamp(a)
	t.AnswerAsItIs(c, a)
}

func (t *Table) stamp(a *pb.Answer) {
	if t.state != nil && cameFromState(a.GetRefusal()) {
		a.Revision = cmp.Or(a.Revision, t.state.Leases.Revision())
		a.Stamp = t.state.Stamp()
	}
}

func cameFromState(refusal *pb.Refusal) bool {
	return refusal == nil || refusal.RetryAfter == nil && refusal.Reason != pb.Reason_INVALID
}

// AnswerAsItIs is for a server whose state may be behind what callers have been told.
func (t *Table) AnswerAsItIs(c *Call, a *pb.Answer) {
	refusal := a.GetRefusal()
	if c.Answered() {
		if refusal == nil {
			t.load.TooLate++
		}
		return
	}
	if t.mayBeOldNews(c) && t.awaitConfirmation(c, a) {
		return
	}
	if refusal == nil {
		t.succeeded(c)
	}
	if refusal != nil && c.resent || t.mayBeOldNews(c) {
		a = t.outcomeUnknown().Answer()
	} else if refusal != nil && !cameFromState(refusal) && c.Kind.Class == pb.Renewals && c.unanswered > 0 {
		a = refusal.AfterAnEffect().Answer() // A renewal is never InDoubt, since to repeat it is harmless. But the leader has had this one.
	}
	if c.unattended != nil {
		t.keep(c, a)
	} else {
		t.send(c, a)
	}
	t.close(c)
}

func (t *Table) succeeded(c *Call) {
	t.load.servedAt = t.env.Now
	t.took(c)
}

func (t *Table) send(c *Call, a *pb.Answer) {
	switch {
	case c.from.itself:
		t.takeIndex(c.id, a)
	case c.from.via != 0:
		t.relayBack(c, a)
	default:
		t.reply(c, a)
	}
}

func (t *Table) reply(c *Call, a *pb.Answer) {
	a.Id = c.id
	t.env.Out.Replies = append(t.env.Out.Replies, effects.Reply{
		Session: c.from.session, Answer: a,
		Kind: c.Kind, Waited: t.env.Since(max(c.Arrived, c.attendedAt)), UsedPercent: c.GetHeartbeat().GetUsedPercent(),
	})
}

func (t *Table) close(c *Call) {
	t.open[c.Kind.Class] -= c.Kind.Weight
	if t.open[c.Kind.Class] < 0 {
		panic(fmt.Sprintf("a call of class %v was answered twice", c.Kind.Class))
	}
	delete(t.relay.calls, c.ticket)
	t.overtime.leave(c)
	if c.inCrowd {
		t.crowd.Return(c.claimant(), c.Kind.Weight)
	}
	c.Call = nil
	c.Reshape = nil
}

func (t *Table) Refuse(c *Call, refusal *pb.Refusal) { t.Answer(c, refusal.Answer()) }

// WhoLeads is the answer to a transfer.
func (t *Table) WhoLeads() *pb.Answer {
	return &pb.Answer{Response: &pb.Answer_Transfer{Transfer: &pb.TransferResponse{Leader: t.peers.Name(t.role.Leader)}}}
}

// giveUp tells a busy cluster from a broken one, since only the second is a reason for the caller to go elsewhere.
func (t *Table) giveUp(c *Call) {
	switch {
	case c.Answered():
	case c.InDoubt:
		t.Refuse(c, t.outcomeUnknown())
	case t.serving(c):
		t.Refuse(c, t.Policy.Overdue())
	default:
		t.Refuse(c, pb.Refuse(pb.Reason_NO_QUORUM, "no leader with a majority has answered in time").After(t.Policy.RetryHint()))
	}
}

func (t *Table) outcomeUnknown() *pb.Refusal {
	return pb.Refuse(pb.Reason_OUTCOME_UNKNOWN, "the call was passed on, and not seen to commit").After(t.Policy.RetryHint())
}

func (t *Table) notLeader() *pb.Refusal {
	refusal := pb.Refuse(pb.Reason_NOT_LEADER, "server %s is not the leader; its stage is %v", t.name, t.life.Stage()).After(t.Policy.RetryHint())
	if leader := t.life.Leader(); leader != t.env.ID {
		refusal.Leader = t.peers.Known().Server(leader).GetAddress()
	}
	return refusal
}

// Notify sends a notice to a session, wherever that is.
func (t *Table) Notify(to Origin, n *pb.Notice) {
	reply := effects.Reply{Session: to.session, Notice: n}
	if to.via == 0 {
		t.env.Out.Replies = append(t.env.Out.Replies, reply)
		return
	}
	e := t.replyEnvelope(to.via, wire.Grants, reply.Size())
	e.Replies = append(e.Replies, &wire.RelayedReply{Boot: to.boot, Session: to.session, Notice: n})
}
