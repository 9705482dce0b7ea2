package replica

import (
	"log/slog"
	"time"

	"go.etcd.io/raft/v3"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/membership"
	"tenure/internal/core/mono"
	"tenure/internal/core/state"
	"tenure/internal/core/wire"
)

// reshaping is the leader's part in a change. The change itself is in the state, so a new leader needs
// none of this to carry on.
type reshaping struct {
	stepping   bool // The last entry proposed is a step, and is not yet applied.
	steppedAt  mono.Instant
	reconsider bool

	// An operator's step and its call, from being decided until being applied.
	step       *wire.Step
	stepCall   *call
	stepAnswer *pb.ReshapeResponse

	commits   []commitAt // The last lagWindow of them, to turn a position into a time.
	keepingUp map[uint64]mono.Instant
}

type commitAt struct {
	index uint64
	at    mono.Instant
}

const (
	commitSampleEvery = gossipEvery
	lagWindow         = 1200 // A minute.
)

// trackProgress notes who is keeping up.
func (r *Replica) trackProgress() {
	l := r.lead
	if n := len(l.commits); n == 0 || r.now.Sub(l.commits[n-1].at) >= commitSampleEvery {
		l.commits = append(l.commits[max(0, n+1-lagWindow):], commitAt{r.log.hard.GetCommit(), r.now})
	}
	for _, s := range r.state.Members.Config().Servers {
		g := r.peer(s.Id).gossip
		lag, known := r.lag(g.GetStored())
		_, was := l.keepingUp[s.Id]
		if is := s.Id == r.id || r.live(s.Id) && g.GetStage() == pb.Description_MEMBER && known && lag <= r.maxLag(s.Id); !is {
			delete(l.keepingUp, s.Id)
		} else if !was {
			l.keepingUp[s.Id] = r.now
		}
	}
}

// maxLag asks of a server that it does not fall behind, and not that it is quick.
func (r *Replica) maxLag(id uint64) time.Duration {
	sync := max(r.usualCommit(), time.Duration(r.peer(id).gossip.GetSyncNanos()))
	return max(membership.MaxLag, 2*sync+r.timeout())
}

func (r *Replica) health(id uint64) membership.Health {
	h := membership.Health{KeepingUpSince: mono.Never, MaxLag: r.maxLag(id)}
	if !r.live(id) {
		h.Silence = r.now.Sub(max(r.peer(id).heardAt, r.lead.steppedAt))
	}
	if since, is := r.lead.keepingUp[id]; is {
		h.KeepingUpSince = since
	}
	if p := r.peer(id); !r.live(id) && p.stranger != nil && r.now.Sub(p.strangerAt) < strangerMemory {
		h.Spare = p.stranger
	}
	return h
}

// mayStep reports whether Raft would accept a configuration entry. It turns one into an empty entry,
// and says nothing, unless it has been told that the one before is applied.
func (r *Replica) mayStep() bool { return len(r.applyAcks) == 0 }

func (r *Replica) advanceReshape() {
	l := r.lead
	switch {
	case !r.mayStep():
	case l.step != nil:
		l.stepCall.inDoubt = true
		r.proposeStep(l.step)
	case l.reconsider && r.now.Sub(l.steppedAt) >= r.opts.Linger:
		l.reconsider = false
		if step, handOver := r.state.Members.Next(r.now, r.id, r.health); handOver {
			r.startHandover(r.successor(raft.None), "it is being removed")
		} else if step != nil {
			r.proposeStep(step)
		}
	}
}

func (r *Replica) proposeStep(step *wire.Step) {
	if step.Kind == wire.Step_BARRIER {
		batch := &wire.Batch{Commands: []*wire.Command{{Kind: &wire.Command_Step{Step: step}}}}
		r.proposeEntry(r.raft.Propose(wire.Encode(batch)), nil)
	} else {
		r.proposeEntry(r.raft.ProposeConfChange(state.ConfChange(step)), nil)
	}
	r.lead.stepping = true
	change := step.Change
	if step.Kind == wire.Step_BEGIN {
		change = step.Config + 1
	}
	r.note(slog.LevelInfo, "proposed a step", "step", step.Kind.String(), "change", change, "repair", step.Repair)
}

// stepped answers the operator whose step has been applied, judging by the state alone.
func (r *Replica) stepped() {
	l := r.lead
	c, step, answer, change := l.stepCall, l.step, l.stepAnswer, r.state.Members.LastChange()
	l.stepping, l.steppedAt, l.reconsider = false, r.now, true
	l.step, l.stepCall, l.stepAnswer = nil, nil, nil
	switch {
	case c == nil:
	case step.Kind == wire.Step_BEGIN && change.GetId() == step.Config+1:
		answer.Change = change
		r.answer(c, &pb.Answer{Response: &pb.Answer_Reshape{Reshape: answer}})
	case step.Kind == wire.Step_CANCEL && change.GetPhase() == pb.Change_CANCELLED:
		r.answer(c, &pb.Answer{Response: &pb.Answer_Cancel{Cancel: &pb.CancelResponse{Change: change}}})
	default: // The step did nothing, so the call is decided again.
		c.inDoubt, l.blocked = false, append(l.blocked, c)
	}
}

// stepPending makes an operator's call wait, so that it is judged against a state that is not moving.
func (r *Replica) stepPending(c *call) bool {
	l := r.lead
	if pending := l.stepping || l.step != nil || l.handover != nil; !pending {
		return false
	}
	l.blocked = append(l.blocked, c)
	return true
}

func (r *Replica) reshape(c *call) {
	if r.stepPending(c) {
		return
	}
	answer, step, refusal := r.state.Members.Plan(c.GetReshape(), c.request.Sightings, r.live)
	switch l := r.lead; {
	case refusal != nil:
		r.refuse(c, refusal)
	case step == nil:
		r.answer(c, &pb.Answer{Response: &pb.Answer_Reshape{Reshape: answer}})
	default:
		step.By = c.request.By
		l.step, l.stepCall, l.stepAnswer = step, c, answer
	}
}

func (r *Replica) cancel(c *call) {
	if r.stepPending(c) {
		return
	}
	members, wanted := r.state.Members, c.GetCancel().Change
	for _, change := range members.Changes {
		if change.Id == wanted && change.Phase == pb.Change_CANCELLED {
			r.answer(c, &pb.Answer{Response: &pb.Answer_Cancel{Cancel: &pb.CancelResponse{Change: change}}})
			return
		}
	}
	switch change := members.Change(); {
	case change == nil || wanted != 0 && wanted != change.Id:
		r.refuse(c, pb.Refuse(pb.Reason_NOT_FOUND, "no such change is in flight"))
	case change.Phase != pb.Change_CATCHING_UP:
		r.refuse(c, pb.Refuse(pb.Reason_CHANGE_IN_FLIGHT, "change %d is past the point of no return; let it finish, and then reshape back", change.Id))
	default:
		r.lead.step, r.lead.stepCall = members.Step(wire.Step_CANCEL), c
	}
}
