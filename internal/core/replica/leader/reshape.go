package leader

import (
	"log/slog"
	"slices"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/membership"
	"tenure/internal/core/mono"
	"tenure/internal/core/replica/requests"
	"tenure/internal/core/wire"
)

// A reshaper is the leader's part in a change of servers. The change itself is in the state, so a new leader
// needs none of this to carry on.
type reshaper struct {
	*Post
	followers *followers
	proposals *proposals
	transfer  *transferrer
	healer    *healer

	proposed   bool // The last entry proposed is a step, and is not yet applied.
	steppedAt  mono.Instant
	reconsider bool
	// The entry that both majorities must acknowledge before the point of no return, or zero while the change is not ready for that.
	trial uint64

	// An operator's step and its call, from being decided until being applied.
	step   *wire.Step
	call   *requests.Call
	answer *pb.ReshapeResponse
}

// advance proposes the next step, if there is one.
func (r *reshaper) advance() {
	switch {
	case !r.Raft.MayProposeStep():
	case r.step != nil:
		r.call.InDoubt = true
		r.propose(r.step)
	case r.reconsider && r.Env.Since(r.steppedAt) >= r.Linger:
		r.reconsider = false
		step, handOver := r.healer.next(r.followers.health)
		switch tried := r.tried(step); {
		case handOver:
			r.transfer.handOver(r.Env.Since(r.steppedAt))
		case step != nil && tried:
			r.propose(step)
		}
	}
}

// tried holds back the step into the joint configuration until both majorities and every newcomer have stored an entry that is no older than the
// decision to take it. While nothing is written, a server that can store nothing has no lag, and so seems to keep up.
func (r *reshaper) tried(step *wire.Step) bool {
	if step.GetKind() != wire.Step_ENTER {
		r.trial = 0
		return true
	}
	if r.trial == 0 {
		r.trial = r.proposals.empty()
	}
	change := r.State.Members.Change()
	stored := func(id uint64) bool { return r.Raft.Progress(id).Match >= r.trial }
	awaited := func(s *pb.Server) bool { return s.Role != pb.Voter && !stored(s.Id) }
	return membership.Margin(stored, change.From, change.To) >= 0 && !slices.ContainsFunc(r.State.Members.Config().Servers, awaited)
}

func (r *reshaper) propose(step *wire.Step) {
	r.proposals.step(step)
	r.proposed = true
	r.trial = 0
	change := step.Change
	if step.Kind == wire.Step_BEGIN {
		change = step.Config + 1
	}
	r.Env.Note(slog.LevelInfo, "proposed a step", "step", step.Kind.String(), "change", change, "repair", step.Repair)
	if step.Spare != "" {
		r.Env.Note(slog.LevelWarn, "replacing a dead voter with a named spare", "spare", step.Spare, "change", change)
	}
}

// stepped answers the operator whose step has been applied, judging by the state alone. If the step did
// nothing, it returns their call to be decided again.
func (r *reshaper) stepped() (again *requests.Call) {
	defer r.forgetCall()
	r.proposed = false
	r.reconsider = true
	if !r.State.JustSeated() {
		r.steppedAt = r.Env.Now
		r.followers.expectedSince = r.Env.Now
	}
	switch change := r.State.Members.LastChange(); {
	case r.call == nil:
	case r.step.KeepsVoters && r.call.GetCancel() != nil:
		r.call.InDoubt = false
		r.Requests.Answer(r.call, nothingToCancel())
	case r.step.KeepsVoters:
		r.Requests.Answer(r.call, reshaped(r.answer))
	case r.step.Kind == wire.Step_BEGIN && change.GetId() == r.step.Config+1:
		r.answer.Change = change
		r.Requests.Answer(r.call, reshaped(r.answer))
	case r.step.Kind == wire.Step_CANCEL && change.GetPhase() == pb.Change_CANCELLED:
		r.Requests.Answer(r.call, cancelled(change))
	case r.step.Kind == wire.Step_UPGRADE && r.State.Members.Version() == r.step.Version:
		r.Requests.Answer(r.call, r.upgraded())
	default:
		r.call.InDoubt = false
		return r.call
	}
	return nil
}

func (r *reshaper) withdrawRefused() {
	if r.call != nil && r.call.Answered() && !r.proposed {
		r.forgetCall()
	}
}

func (r *reshaper) forgetCall() {
	r.step = nil
	r.call = nil
	r.answer = nil
}

// decide answers a reshape, a cancel or an upgrade. It returns nil if it has kept the call for a step, or if the call must
// wait to be judged against a state that is not moving.
func (r *reshaper) decide(c *requests.Call) *pb.Answer {
	switch {
	case r.proposed || r.step != nil || r.transfer.underWay() || r.State.Members.OverdueUpgrade() != nil:
		return nil
	case c.GetCancel() != nil:
		return r.cancel(c)
	case c.GetUpgrade() != nil:
		return r.upgrade(c)
	}
	sound := func(id uint64) bool { return r.followers.takesPart(id) && !r.Peers.Choked(id) && !r.Disks.Hung(id) }
	answer, step, refusal := r.State.Members.Plan(c.GetReshape(), c.Reshape.Sightings, sound)
	switch {
	case refusal != nil:
		return refusal.Answer()
	case step == nil && r.keepsVoters(c.GetReshape(), answer):
		step = keepingVoters()
	case step == nil:
		return reshaped(answer)
	default:
		if late, refusal := r.State.Leases.Judge(c.Call, "the choice of voters", r.State.Leases.Orders().GetVotersKeptAt(), false); late {
			return refusal.Answer()
		}
	}
	step.By = c.Reshape.By
	r.step = step
	r.call = c
	r.answer = answer
	return nil
}

// keepsVoters reports whether a reshape that has nothing to change is logged all the same, so that it overtakes one that is on its way.
// A change that is leaving has made its last configuration, so the number would not do that.
func (r *reshaper) keepsVoters(req *pb.ReshapeRequest, answer *pb.ReshapeResponse) bool {
	keepsNumber := answer.Change.Id == 0 || answer.Change.Phase == pb.Change_LEAVING
	return req.IfNoneSince != nil && !req.DryRun && keepsNumber
}

func keepingVoters() *wire.Step { return &wire.Step{Kind: wire.Step_BARRIER, KeepsVoters: true} }

func (r *reshaper) cancel(c *requests.Call) *pb.Answer {
	members, wanted := r.State.Members, c.GetCancel().Change
	for _, change := range members.Changes {
		if change.Id == wanted && change.Phase == pb.Change_CANCELLED {
			return cancelled(change)
		}
	}
	switch change := members.Change(); {
	case change == nil: // The reshape that it was meant for may be on its way.
		r.step = keepingVoters()
	case wanted != 0 && wanted != change.Id:
		return nothingToCancel()
	case change.Phase != pb.Change_CATCHING_UP:
		return pb.Refuse(pb.Reason_CHANGE_IN_FLIGHT, "change %d is past the point of no return; let it finish, and then reshape back", change.Id).Answer()
	default:
		r.step = members.Step(wire.Step_CANCEL)
	}
	r.call = c
	return nil
}

func nothingToCancel() *pb.Answer {
	return pb.Refuse(pb.Reason_NOT_FOUND, "no such change is in flight").Answer()
}

func reshaped(response *pb.ReshapeResponse) *pb.Answer {
	return &pb.Answer{Response: &pb.Answer_Reshape{Reshape: response}}
}

func cancelled(change *pb.Change) *pb.Answer {
	return &pb.Answer{Response: &pb.Answer_Cancel{Cancel: &pb.CancelResponse{Change: change}}}
}
