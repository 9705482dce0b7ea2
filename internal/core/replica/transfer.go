package replica

import (
	"log/slog"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/membership"
	"tenure/internal/core/mono"
)

const (
	// A handover waits this long for the proposals in flight, so that none has an unknown outcome.
	drainTime = 50 * time.Millisecond
	// After one fails, the leader serves for this long before it tries again.
	handoverRest = 500 * time.Millisecond
)

// A handover moves leadership to a chosen voter. Proposals are held meanwhile, but renewals go on.
type handover struct {
	to    uint64
	since mono.Instant
	asked bool
}

// ailing reports whether this server should give way to another.
func (r *Replica) ailing() bool { return r.stopping || r.outclassed(r.id, r.provenDelay(), stallTime) }

// successor chooses who should lead instead, or returns raft.None. It must be a voter that has applied
// the configuration in force, or it would ignore the request and hold us up for nothing.
func (r *Replica) successor(only uint64) uint64 {
	config, ailing := r.state.Members.Config(), r.ailing()
	fit := func(id uint64) bool {
		if id == r.id || !r.inTouch(id) || !r.health(id).KeepingUp() || r.peer(id).gossip.AppliedConfig < config.Number {
			return false
		}
		return !r.outclassed(id, r.delayOf(id), stallTime) && (r.stopping || !ailing || r.delayOf(id) < r.provenDelay()/slowerBy)
	}
	best, bestRank := uint64(raft.None), []uint64(nil)
	r.raft.WithProgress(func(id uint64, role raft.ProgressType, progress tracker.Progress) {
		s := config.Server(id)
		if role == raft.ProgressTypeLearner || !fit(id) || only != raft.None && id != only || s.Leaving && !ailing && id != only {
			return
		}
		// One that we hear well may be cut off from the rest, and would lose the election every time.
		rank := []uint64{1, ^r.peer(id).handovers, progress.Match}
		if s.Leaving {
			rank[0] = 0
		}
		if slices.Compare(rank, bestRank) > 0 {
			best, bestRank = id, rank
		}
	})
	return best
}

func (r *Replica) startHandover(to uint64, why string) {
	if l := r.lead; l.handover == nil && to != raft.None && r.now >= l.handoverAfter {
		l.handover = &handover{to: to, since: r.now}
		r.peer(to).handovers++
		r.note(slog.LevelInfo, "handing over", "to", r.nameOf(to), "because", why)
	}
}

func (r *Replica) advanceHandover() {
	l, h := r.lead, r.lead.handover
	// The successor stores what it lacks, is told to campaign, and stores its vote.
	takes := r.timeout()<<min(l.failedHandovers, 2) + 3*time.Duration(r.peer(h.to).gossip.GetSyncNanos())
	switch waited := r.now.Sub(h.since); {
	case !h.asked && (len(l.proposed) == 0 || waited > drainTime || r.diskWait() > stallTime):
		h.asked, h.since = true, r.now
		r.raft.TransferLeader(h.to)
	case h.asked && waited > takes:
		r.raft.TransferLeader(r.id) // Which calls it off.
		l.handover, l.handoverAfter, l.failedHandovers = nil, r.now.Add(handoverRest), l.failedHandovers+1
		r.note(slog.LevelWarn, "the handover was not taken up", "to", r.nameOf(h.to))
	}
}

// transfer serves an operator's request. It stays open until another leader is known; see route.
func (r *Replica) transfer(c *call) {
	name, only := c.GetTransfer().Name, uint64(raft.None)
	if name != "" {
		voters := slices.Concat(membership.Deciders(r.state.Members.Config())...)
		i := slices.IndexFunc(voters, func(s *pb.Server) bool { return s.Name == name })
		if i < 0 {
			r.refuse(c, pb.Refuse(pb.Reason_INVALID, "no voter is named %q", name))
			return
		}
		only = voters[i].Id
	}
	switch to := r.successor(only); {
	case only == r.id:
		r.answerTransfer(c)
	case to == raft.None && r.now.Sub(c.arrived) > callPatience/2:
		r.refuse(c, pb.Refuse(pb.Reason_NO_QUORUM, "the voter to hand over to is down or behind").After(r.retryHint()))
	default:
		r.startHandover(to, "an operator asked")
		c.inDoubt = c.inDoubt || r.lead.handover != nil
		r.lead.blocked = append(r.lead.blocked, c)
	}
}

func (r *Replica) answerTransfer(c *call) {
	r.answer(c, &pb.Answer{Response: &pb.Answer_Transfer{Transfer: &pb.TransferResponse{Leader: r.nameOf(r.leader)}}})
}
