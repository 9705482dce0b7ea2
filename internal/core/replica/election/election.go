// Package election decides an election's timing. The library's own timeouts are fixed, and drawn from a source that no
// seed reaches. None of it bears on safety: Campaign and ForgetLeader may be called at any time.
//
// There is one timer, and it measures silence. Nothing times an election, because no clock can tell a slow
// one from a lost one. Instead gossip says who has voted for whom, and there are three rules:
//
//   - a candidate stands for as long as a majority may still vote for it, and repeats its request;
//   - the others defer to it meanwhile, as they would to a leader;
//   - nobody defers to a leader or a candidate that is outclassed.
package election

import (
	"maps"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/membership"
	"tenure/internal/core/mono"
	"tenure/internal/core/replica/consensus"
	"tenure/internal/core/replica/effects"
	"tenure/internal/core/replica/latency"
	"tenure/internal/core/replica/lifecycle"
	"tenure/internal/core/replica/peers"
	"tenure/internal/core/timing"
)

// A Timer says when this server campaigns, and when it steps down.
type Timer struct {
	env   *effects.Env
	peers *peers.Table
	raft  *consensus.Node
	life  *lifecycle.Life
	disks *latency.Gauge
	// The time between two voters' campaigns: enough for a pre-vote between nearby zones.
	turn time.Duration

	// The silence that is left before a voter's turn can come, or before a leader steps down.
	patience     time.Duration
	tickedAt     mono.Instant
	campaignedAt mono.Instant
	lastLeader   uint64 // The last that was not raft.None.
	// When we were last in touch with a majority, and whether no server has restarted since.
	quorumAt mono.Instant
	unbroken bool
	// When we last could have been elected, or had reason to think again.
	electableAt mono.Instant
	askedAt     map[uint64]mono.Instant // When each server last asked for our pre-vote.
}

func New(env *effects.Env, others *peers.Table, raft *consensus.Node, life *lifecycle.Life, disks *latency.Gauge, timeout time.Duration) *Timer {
	return &Timer{
		env: env, peers: others, raft: raft, life: life, disks: disks, turn: timeout / 10,
		patience: timeout / 2, tickedAt: env.Now, electableAt: env.Now, askedAt: map[uint64]mono.Instant{},
	}
}

func (t *Timer) LastLeader() uint64 { return t.lastLeader }

// Tick counts only part of a long gap. We were not running, and what we would have heard may be waiting to be
// read. But it counts some, so a server that runs in slices gets there in a few of them.
func (t *Timer) Tick(gap time.Duration) (steppedDown bool) {
	t.tickedAt = t.env.Now
	if !t.life.Member() {
		return false
	}
	t.patience -= min(gap, t.peers.Timeout()/4)
	t.watchQuorum()
	switch {
	case t.raft.Leads():
		if t.patience < 0 {
			t.raft.StepDown()
			return true
		}
	case t.standing(), t.raft.Synced().GetTerm() < t.raft.Role().Term:
		t.patience = max(t.patience, 2*t.turn)
	case t.patience < t.peers.Timeout()/4:
		t.raft.ForgetLeader() // Until then it refuses to vote, so this comes before anyone's turn.
		if t.patience <= 0 && t.patience <= -t.myTurn() && t.life.MayStand() {
			t.campaign()
		}
	}
	return false
}

// myTurn is how long to leave to the voters ahead of us, so that votes are rarely split.
func (t *Timer) myTurn() time.Duration {
	ahead := 0
	for _, s := range t.peers.Applied().Servers {
		if s.Role == pb.Voter && s.Id != t.lastLeader && t.peers.Live(s.Id) && t.precedes(s.Id) {
			ahead++
		}
	}
	votes := t.disks.QuorumDelay(t.peers.Applied(), t.supports)
	if t.disks.Outclassed(t.env.ID, t.disks.Delay(t.env.ID), t.peers.Timeout()) || votes != membership.Forever && t.needless(votes) {
		ahead += 2 * pb.MaxVoters
	}
	return time.Duration(ahead) * t.turn
}

// precedes reports whether a voter's turn comes before ours. Those that a change removes go last.
func (t *Timer) precedes(id uint64) bool {
	config := t.peers.Applied()
	if leaving := config.Server(t.env.ID).GetLeaving(); leaving != config.Server(id).GetLeaving() {
		return leaving
	}
	return id < t.env.ID
}

// campaign keeps the pre-votes that have come for a while, since servers that run in slices may never all
// answer the same request in time.
func (t *Timer) campaign() {
	t.patience = 2*t.turn + time.Duration(t.env.Rand.Int64N(int64(2*t.turn)+1))
	before := t.raft.Status().RaftState
	if before == raft.StatePreCandidate && t.env.Since(t.campaignedAt) < 2*t.peers.Timeout() {
		t.raft.RepeatBallots()
		return
	}
	t.campaignedAt = t.env.Now
	t.raft.Campaign()
	if t.raft.Status().RaftState != before {
		t.peers.GossipNow()
	}
}

// RepeatBallots asks again for the votes that may yet come, in case a request or its answer was lost.
func (t *Timer) RepeatBallots() {
	if t.standing() {
		t.raft.RepeatBallots()
	}
}

// watchQuorum notes when we were last in touch with a majority.
func (t *Timer) watchQuorum() {
	silence := membership.QuorumWait(t.peers.Applied(), func(id uint64) time.Duration {
		switch p := t.peers.Get(id); {
		case id == t.env.ID:
			return 0
		case p.TouchedAt != 0:
			return t.env.Since(p.TouchedAt)
		}
		return membership.Forever
	})
	at := t.env.Now.Add(-silence)
	if silence == membership.Forever || at <= t.quorumAt {
		return
	}
	if t.unbroken {
		t.peers.LearnSilence(at.Sub(t.quorumAt))
	}
	t.quorumAt = at
	t.unbroken = true
	if t.raft.Leads() {
		t.patience = t.peers.Timeout() + timing.QuorumGrace
	}
}

// PeerRestarted notes a silence that was a death, and teaches nothing.
func (t *Timer) PeerRestarted() {
	t.unbroken = false
	t.electableAt = t.env.Now
}

// Heard takes a message that Raft has been given, and reports whether it came from our leader.
func (t *Timer) Heard(m *raftpb.Message) (fromLeader bool) {
	switch m.GetType() {
	case raftpb.MsgApp, raftpb.MsgHeartbeat:
		status := t.raft.Status()
		fromLeader = status.Lead == m.GetFrom() && status.GetTerm() == m.GetTerm()
		if fromLeader {
			t.patience = t.peers.Timeout() + min(t.env.Since(t.tickedAt), timing.Tick) // The next tick counts from the last.
		}
	case raftpb.MsgPreVote:
		if m.GetTerm() > t.raft.Role().Term {
			t.Lose(m.GetFrom()) // It would not stand if it still led.
		}
		t.askedAt[m.GetFrom()] = t.env.Now
		t.mayDeferTo(t.peers.Get(m.GetFrom()))
	}
	return fromLeader
}

// Lose ends the wait for a server that has ceased to lead, if it is the one that we follow. If that is a
// mistake, the pre-vote fails and its next heartbeat restores it.
func (t *Timer) Lose(id uint64) {
	if t.life.Member() && !t.raft.Leads() && id == t.raft.Role().Leader {
		t.raft.ForgetLeader()
		t.patience = min(t.patience, timing.Tick) // For the others to hear of it too.
	}
}

// RoleChanged starts the wait that the new role calls for.
func (t *Timer) RoleChanged(was consensus.Role) {
	role := t.raft.Role()
	switch {
	case !t.life.Member():
	case role.Leader == t.env.ID:
		t.patience = t.peers.Timeout() + timing.QuorumGrace
	case role.Leader == raft.None && (role.Term != was.Term || was.Leader == t.env.ID):
		t.patience = t.peers.Timeout() // For word of the candidate, if there is one.
	}
	if role.Leader != raft.None {
		t.lastLeader = role.Leader
		maps.DeleteFunc(t.askedAt, func(_ uint64, at mono.Instant) bool { return t.env.Since(at) > peers.Memory })
	}
	t.peers.GossipNow()
}
