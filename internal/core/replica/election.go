package replica

import (
	"log/slog"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/membership"
	"tenure/internal/core/mono"
)

// An election's timing is decided here and not in the library, which is never ticked on a follower. The
// library would draw each timeout from one to two periods, from a source that no seed reaches. Instead
// the voters take turns, so that the first campaigns after one period and votes are rarely split. None
// of this bears on safety: Campaign and ForgetLeader may be called at any time.
type election struct {
	leader      uint64 // As of the last Ready.
	term        uint64
	lastLeader  uint64 // The last that was not raft.None.
	heardLeader mono.Instant
	campaignAt  mono.Instant
	hiccup      time.Duration // The longest silence that a leader has lately come back from, as of hiccupAt.
	hiccupAt    mono.Instant
	outrankedIn uint64 // The last term in which a rival had the better claim.
	campaigns   int    // Real ones, since there was a leader.
}

const (
	maxStretch     = 5
	maxHiccup      = time.Second // A longer silence was an outage, and it is right to elect in one.
	hiccupHalfLife = 5 * time.Second
	// A leader that hears no majority for this long calls itself ailing, so that its followers desert it.
	deafTime = 250 * time.Millisecond

	// A handover waits this long for the proposals in flight, so that none has an unknown outcome.
	drainTime = 50 * time.Millisecond
	// After one fails, the leader serves for this long before it tries again.
	handoverRest = 500 * time.Millisecond
)

// timeout is how long the leader may be silent. A short one ends an outage sooner, but on a busy machine
// it deposes leaders that were only late. So it stretches to half as much again as a recent hiccup.
func (r *Replica) timeout() time.Duration {
	return min(max(r.opts.ElectionTimeout, r.recentHiccup()*3/2), maxStretch*r.opts.ElectionTimeout)
}

func (r *Replica) recentHiccup() time.Duration {
	return r.hiccup >> (r.now.Sub(r.hiccupAt) / hiccupHalfLife)
}

// noteSilence learns from a leader that has spoken again, whether or not it has been deposed meanwhile.
func (r *Replica) noteSilence(silence time.Duration) {
	if silence > r.recentHiccup() && silence < maxHiccup {
		r.hiccup, r.hiccupAt = silence, r.now
	}
}

// pace is what the waits within an election are measured in. They come one after another, so they stretch
// less than the timeout, or a single hiccup would make the next election take over 2 s.
func (r *Replica) pace() time.Duration { return min(r.timeout(), 2*r.opts.ElectionTimeout) }

// turn is the time between two voters' campaigns: enough for a pre-vote and a sync between nearby zones.
func (r *Replica) turn() time.Duration { return r.pace() / 10 }

// myTurn is how long to leave to the voters ahead of us. Those that a change removes go last.
func (r *Replica) myTurn() time.Duration {
	config := r.state.Members.Config()
	self, ahead := config.Server(r.id), 0
	for _, s := range config.Servers {
		if s.Role == pb.Voter && s.Id != r.lastLeader && r.live(s.Id) &&
			(s.Leaving == self.GetLeaving() && s.Id < r.id || self.GetLeaving() && !s.Leaving) {
			ahead++
		}
	}
	if r.ailing() {
		ahead += 2 * pb.MaxVoters
	}
	return time.Duration(ahead) * r.turn()
}

func (r *Replica) tickElection(gap time.Duration) {
	if gap > r.timeout()/2 {
		// We were paused, and the leader's heartbeats are probably waiting to be read.
		r.campaignAt, r.heardLeader = max(r.campaignAt, r.now.Add(r.timeout()/2)), r.heardLeader.Add(gap)
	}
	// Until it forgets the leader a follower refuses to vote, so this comes before anyone's turn.
	if r.leader != raft.None && r.now.Sub(r.heardLeader) > r.timeout()*3/4 {
		_ = r.raft.ForgetLeader()
	}
	r.campaignIfDue()
}

func (r *Replica) campaignIfDue() {
	// Our ballot or our vote has not left yet, so that election has not had its chance.
	if r.synced.GetTerm() < r.term {
		r.campaignAt = max(r.campaignAt, r.now.Add(r.pace()/2))
	}
	if r.now >= r.campaignAt && r.now >= r.campaignAt.Add(r.myTurn()) {
		_ = r.raft.Campaign() // A pre-vote, which disturbs nobody. A learner's does nothing.
		r.campaignAt = r.now.Add(2*r.turn() + r.upTo(2*r.turn()))
	}
}

// watchElection puts off our campaign after a message that shows another's leadership or campaign.
func (r *Replica) watchElection(m *raftpb.Message) {
	switch m.GetType() {
	case raftpb.MsgApp, raftpb.MsgHeartbeat:
		if status := r.raft.BasicStatus(); status.Lead == m.GetFrom() && status.GetTerm() == m.GetTerm() {
			r.heardLeader, r.campaignAt, r.campaigns = r.now, r.now.Add(r.timeout()), 0
			r.clock.Served(r.now)
		}
	case raftpb.MsgVote:
		if status := r.raft.BasicStatus(); status.RaftState == raft.StateCandidate && status.GetTerm() == m.GetTerm() {
			r.meetRival(m)
		}
	case raftpb.MsgPreVote:
		if m.GetTerm() > r.term {
			r.loseLeader(m.GetFrom()) // It would not stand if it still led.
		}
		// A candidate with a shorter log is about to be refused, and must not hold us back.
		if term, _ := r.log.Term(r.log.last); m.GetLogTerm() > term || m.GetLogTerm() == term && m.GetIndex() > r.log.last {
			r.campaignAt = max(r.campaignAt, min(r.now.Add(r.turn()), r.heardLeader.Add(2*r.timeout())))
		}
	}
}

// meetRival settles who stands next, should the vote split. Both rivals come to the same answer, where
// their turns may differ with what each has applied and heard.
func (r *Replica) meetRival(ballot *raftpb.Message) {
	term, _ := r.log.Term(r.log.last)
	if slices.Compare([]uint64{term, r.log.last, ballot.GetFrom()}, []uint64{ballot.GetLogTerm(), ballot.GetIndex(), r.id}) < 0 {
		r.campaignAt, r.outrankedIn = max(r.campaignAt, r.now.Add(3*r.pace())), ballot.GetTerm()
	} else if r.outrankedIn != ballot.GetTerm() {
		r.campaignAt = min(r.campaignAt, r.now.Add(r.pace()/2))
	}
}

// deserted reports whether to stop following an ailing server. One that cannot hand over, say because it
// hears too few of us, commits nothing, and its heartbeats would put off every election. It is followed
// for as long as there is no majority without it, since it can still answer renewals. The newest
// configuration counts, since such a leader may never bring us up to it.
func (r *Replica) deserted(p *peer) bool {
	well := func(id uint64) bool {
		g := r.peer(id).gossip
		return id == r.id && !r.ailing() || r.live(id) && g.GetStage() == pb.Description_MEMBER && !g.Ailing
	}
	return p.gossip.GetAiling() && r.now.Sub(p.wellAt) > r.pace() &&
		membership.Margin(well, membership.Deciders(r.known)...) >= 0
}

// Disconnected notes that a server closed its connection. If it was the leader it is probably dead, and
// there is no need to wait. If it is not, the pre-vote fails and its next heartbeat restores it.
func (r *Replica) Disconnected(now mono.Instant, id uint64) {
	r.now = now
	r.loseLeader(id)
}

// loseLeader ends the wait for a server that has ceased to lead, if it is the one that we follow.
func (r *Replica) loseLeader(id uint64) {
	if r.member() && r.lead == nil && id == r.leader {
		_ = r.raft.ForgetLeader()
		r.campaignAt = r.now.Add(time.Millisecond) // For the others to hear of it too.
	}
}

// followLeader acts on a change of leader or term.
func (r *Replica) followLeader() {
	status := r.raft.BasicStatus()
	leader, term := status.Lead, status.GetTerm()
	if leader == r.leader && term == r.term {
		return
	}
	if leader == raft.None && (term != r.term || r.lead != nil) {
		// An election is under way. Give it time, and more each time, in case links or disks are slow.
		// But we may be the only one that can win the next, so the wait stays well within a second.
		patience := min(r.pace()/2<<min(r.campaigns, 3), 4*r.opts.ElectionTimeout)
		r.campaignAt, r.campaigns = r.now.Add(patience+r.upTo(patience/2)), r.campaigns+1
	}
	r.leader, r.term = leader, term
	if r.lead != nil {
		r.stepDown()
	}
	if leader == r.id {
		r.lead, r.ledTerm, r.campaigns = newLeadership(term), term, 0
		clear(r.served)
	}
	if leader != raft.None {
		r.lastLeader, r.peer(leader).handovers = leader, 0
		r.countLeader()
		r.reroute()
	}
}

// A handover moves leadership to a chosen voter. Proposals are held meanwhile, but renewals go on.
type handover struct {
	to    uint64
	since mono.Instant
	asked bool
}

// successor chooses who should lead instead, or returns raft.None. It must be a voter that has applied
// the configuration in force, or it would ignore the request and hold us up for nothing.
func (r *Replica) successor(only uint64) uint64 {
	config := r.state.Members.Config()
	fit := func(id uint64) bool {
		g := r.peer(id).gossip
		return id != r.id && r.health(id).KeepingUp() && !g.GetAiling() && g.GetAppliedConfig() >= config.Number
	}
	// A stalled leader cannot vote for its successor, and until it goes it can still answer renewals.
	if r.stalled() && membership.Margin(fit, membership.Deciders(config)...) < 0 {
		return raft.None
	}
	best, bestRank := uint64(raft.None), []uint64(nil)
	r.raft.WithProgress(func(id uint64, role raft.ProgressType, progress tracker.Progress) {
		s := config.Server(id)
		if role == raft.ProgressTypeLearner || !fit(id) || only != raft.None && id != only || s.Leaving && !r.ailing() && id != only {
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
	switch waited := r.now.Sub(h.since); {
	case !h.asked && (len(l.proposed) == 0 || waited > drainTime || r.stalled()):
		h.asked, h.since = true, r.now
		r.raft.TransferLeader(h.to)
	case h.asked && waited > r.timeout()<<min(l.failedHandovers, 2):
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
