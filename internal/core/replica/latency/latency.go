// Package latency says how slow each server's disk is. Nothing is judged by a fixed limit alone: a server is
// slow only beside others that are quicker.
package latency

import (
	"time"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/membership"
	"tenure/internal/core/mono"
	"tenure/internal/core/replica/applier"
	"tenure/internal/core/replica/consensus"
	"tenure/internal/core/replica/effects"
	"tenure/internal/core/replica/peers"
	"tenure/internal/core/timing"
	"tenure/internal/core/wire"
)

// SlowerBy is how many times as long one server must wait, to be slower than another. Equal disks can differ
// by two: a write that just misses one sync waits for it, and then for its own.
const SlowerBy = 4

// A Gauge measures this server's disk, and compares it with what the others say of theirs.
type Gauge struct {
	env   *effects.Env
	peers *peers.Table
	raft  *consensus.Node // Nil, like state, until a state is installed.
	state *applier.Applier

	syncs         syncTimes
	tickedAt      mono.Instant
	pauses        pauses
	watchedWait   time.Duration // How much of the present wait this process has been running for.
	stopping      bool
	stoppingSince mono.Instant
}

func New(env *effects.Env, others *peers.Table, raft *consensus.Node, state *applier.Applier, syncTime time.Duration) *Gauge {
	return &Gauge{env: env, peers: others, raft: raft, state: state, syncs: newSyncTimes(syncTime)}
}

// Tick takes the time since the last tick.
func (g *Gauge) Tick(gap time.Duration) {
	g.tickedAt = g.env.Now
	g.pauses.note(g.env.Now, gap)
	g.watchedWait = min(g.Wait(), g.watchedWait+min(gap, 4*timing.Tick))
}

// Synced must be told before consensus is.
func (g *Gauge) Synced() { g.syncs.add(g.env.Now, g.raft.SyncWait()) }

// Stop notes that the server will soon be gone.
func (g *Gauge) Stop() {
	g.stopping = true
	g.stoppingSince = g.env.Now
}

func (g *Gauge) Stopping() bool { return g.stopping }

// logWait counts reads too. A leader that cannot read its log for a follower may commit nothing, and then
// have nothing to write.
func (g *Gauge) logWait() time.Duration { return max(g.raft.SyncWait(), g.raft.FetchWait()) }

// Wait is how long the disk has kept us waiting for anything.
func (g *Gauge) Wait() time.Duration {
	if g.raft == nil {
		return 0
	}
	return max(g.logWait(), g.state.Wait())
}

// Stuck tells a log that has stopped from one that is slow.
func (g *Gauge) Stuck() bool { return g.logWait() > timing.Stall+SlowerBy*g.syncs.usual }

// Proven is the delay that may be held against this server. A wait does not count while the process is paused,
// since its end may be waiting to be read, but two pauses are all that it can have been held up by. A server that is stopping is as good as stalled.
func (g *Gauge) Proven() time.Duration {
	if g.stopping {
		return timing.Stall + g.env.Since(g.stoppingSince)
	}
	wait := g.Wait()
	return max(min(wait, g.watchedWait), wait-2*max(g.pauses.longest(), g.env.Since(g.tickedAt)))
}

// Delay is how long a server may well keep a write waiting.
func (g *Gauge) Delay(id uint64) time.Duration {
	if id == g.env.ID {
		return max(g.Wait(), g.syncs.expected(g.env.Now), g.Proven())
	}
	return time.Duration(g.peers.Get(id).Gossip.GetDelayNanos())
}

// UsualSync is how long a server usually takes to acknowledge a write. If it runs in slices, both the write
// and its end may just miss one.
func (g *Gauge) UsualSync(id uint64) time.Duration {
	if id == g.env.ID {
		return max(g.syncs.usual, 2*g.pauses.usual(g.env.Now))
	}
	return time.Duration(g.peers.Get(id).Gossip.GetSyncNanos())
}

// QuorumDelay is how long a write would wait for the disks of a majority, drawn from the given servers. It
// is membership.Forever if they are too few.
func (g *Gauge) QuorumDelay(config *pb.Configuration, among func(id uint64) bool) time.Duration {
	return membership.QuorumWait(config, func(id uint64) time.Duration {
		if !among(id) {
			return membership.Forever
		}
		return g.Delay(id)
	})
}

// Outclassed is the one reason to pass over a server that is there and willing to lead: it would keep
// writes waiting for longer than can be tolerated, and a majority without it would do much better. When
// all are slow alike, nobody is outclassed. The newest configuration counts, since such a server may
// never bring us up to it.
func (g *Gauge) Outclassed(id uint64, delay, tolerated time.Duration) bool {
	others := func(other uint64) bool { return other != id && g.peers.InTouch(other) }
	return delay > tolerated && delay/SlowerBy > g.QuorumDelay(g.peers.Known(), others)
}

// UsualCommit is how long a write usually waits for disks: the leader's, and those of a majority that it
// reaches. It is zero if there is no such majority, since there is then no use in waiting.
func (g *Gauge) UsualCommit() time.Duration {
	if !g.raft.Leads() {
		leader := g.raft.Role().Leader
		if leader == 0 || !g.peers.Live(leader) {
			return 0
		}
		return time.Duration(g.peers.Get(leader).Gossip.GetUsualCommitNanos())
	}
	wait := membership.QuorumWait(g.peers.Applied(), func(id uint64) time.Duration {
		p := g.peers.Get(id)
		// A server that runs in slices is silent between them, and its usual time allows for that.
		there := g.peers.LatelyInTouch(id) || p.TouchedAt != 0 && g.env.Since(p.TouchedAt) < g.UsualSync(id)
		// What is usual for a server says nothing while its log has stopped, or if it keeps restarting.
		if !there || p.Gossip.GetStuck() || p.Gossip.GetRecovering() {
			return membership.Forever
		}
		return g.UsualSync(id)
	})
	if wait == membership.Forever {
		return 0
	}
	return max(wait, g.UsualSync(g.env.ID))
}

// Tell adds this server's figures to its gossip.
func (g *Gauge) Tell(gossip *wire.Gossip) {
	gossip.DelayNanos = int64(g.Delay(g.env.ID))
	if g.raft != nil {
		gossip.SyncNanos = int64(g.UsualSync(g.env.ID))
		gossip.Stuck = g.Stuck()
	}
	if g.raft.Leads() {
		gossip.UsualCommitNanos = int64(g.UsualCommit())
	}
}
