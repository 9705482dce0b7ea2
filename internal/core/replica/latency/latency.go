// Package latency says how slow each server's disk is. Nothing is judged by a fixed limit alone: a server is
// slow only beside others that are quicker.
package latency

import (
	"time"

	"tenure/internal/core/membership"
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

// tolerable is the longest wait that is not held against a server, where a delay is to be expected.
func tolerable(expected time.Duration) time.Duration { return timing.Stall + SlowerBy*expected }

// A Gauge measures this server's disk, and compares it with what the others say of theirs.
type Gauge struct {
	env   *effects.Env
	peers *peers.Table
	raft  *consensus.Node // Nil, like state, until a state is installed.
	state *applier.Applier

	syncs       syncTimes
	pauses      pauses
	saves       [IdleLog + 1]saves
	usualCommit time.Duration // As of our last tick as leader.
	stopping    bool
}

func New(env *effects.Env, others *peers.Table, raft *consensus.Node, state *applier.Applier, syncTime time.Duration) *Gauge {
	return &Gauge{env: env, peers: others, raft: raft, state: state, syncs: newSyncTimes(syncTime)}
}

// Tick takes the time since the last tick, and how long our oldest work as leader has waited.
func (g *Gauge) Tick(gap, leaderWait time.Duration) {
	g.pauses.note(g.env.Now, gap)
	if g.raft.SyncWait() == 0 {
		g.syncs.age(g.env.Now)
	}
	if g.raft.Leads() {
		g.usualCommit = g.commitTime(leaderWait)
	}
}

// Synced must be told before consensus is.
func (g *Gauge) Synced() { g.syncs.add(g.env.Now, g.raft.SyncWait()) }

// Stop notes that the server will soon be gone.
func (g *Gauge) Stop() { g.stopping = true }

func (g *Gauge) Stopping() bool { return g.stopping }

// Wait is how long the disk has kept us waiting for anything that a follower needs of it too.
func (g *Gauge) Wait() time.Duration {
	if g.raft == nil {
		return 0
	}
	return max(g.raft.SyncWait(), g.state.Wait())
}

// Stalled is Wait for a leader, with an allowance for a store that is working off a burst. It counts reads of the log too: a leader that
// cannot read for a follower may commit nothing, and then have nothing to write. Such a server can still vote and store, so
// a read counts nowhere else. It would earn the leader time wherever its disk was needed, and then keep it from voting for a better one.
func (g *Gauge) Stalled() time.Duration {
	return max(g.raft.SyncWait(), g.raft.FetchWait(), g.state.Stalled())
}

// Stuck tells a log that has stopped from one that is slow. When all disks turn slow together, none has a past to go by, but the rest of
// a majority is no quicker. If each then withdrew in its turn, every election would be spoilt until all had learnt.
func (g *Gauge) Stuck() bool {
	if g.raft.SyncWait() <= tolerable(max(g.UsualSync(g.env.ID), g.syncs.twiceRunning())) {
		return false
	}
	for _, own := range []time.Duration{membership.Forever, 0} { // A majority without us, or else one that needs us.
		others := g.quickest(func(id uint64) time.Duration {
			if id == g.env.ID {
				return own
			}
			return g.Delay(id)
		})
		if others != membership.Forever {
			return g.raft.SyncWait() > tolerable(others)
		}
	}
	return true
}

// Delay is how long a server may well keep a write waiting. One that is stopping is as good as stalled.
func (g *Gauge) Delay(id uint64) time.Duration {
	if id != g.env.ID {
		return time.Duration(g.peers.Get(id).Gossip.GetDelayNanos())
	}
	return g.delayWith(g.Wait())
}

// StoreDelay is the part of Delay that holds up no commit, because the log takes entries however far the store is behind, until it is full.
func (g *Gauge) StoreDelay(id uint64) time.Duration {
	switch {
	case id != g.env.ID:
		return time.Duration(g.peers.Get(id).Gossip.GetStoreNanos())
	case g.raft == nil || g.raft.Backlogged():
		return 0
	}
	return g.Delay(id) - g.delayWith(g.raft.SyncWait())
}

func (g *Gauge) delayWith(wait time.Duration) time.Duration {
	delay := max(wait, g.syncs.expected(g.env.Now), g.UsualSync(g.env.ID))
	if g.stopping {
		return max(delay, 2*timing.Stall)
	}
	return delay
}

// UsualSync is how long a server usually takes to acknowledge a write. If it runs in slices, both the write
// and its end may just miss one.
func (g *Gauge) UsualSync(id uint64) time.Duration {
	if id == g.env.ID {
		return max(g.syncs.usual, 2*g.pauses.usual(g.env.Now))
	}
	return time.Duration(g.peers.Get(id).Gossip.GetSyncNanos())
}

// Frozen is how much of a server's Delay its pauses could explain.
func (g *Gauge) Frozen(id uint64) time.Duration {
	if id == g.env.ID {
		return 2 * g.OwnPause()
	}
	return 2 * time.Duration(g.peers.Get(id).Gossip.GetPauseNanos())
}

// Faltering reports whether a server's disk keeps it waiting for longer than its own past explains.
func (g *Gauge) Faltering(id uint64) bool {
	return g.Delay(id) > tolerable(max(g.UsualSync(id), g.Frozen(id)))
}

// LongestPause is for how long the most throttled server is frozen between its slices.
func (g *Gauge) LongestPause() time.Duration {
	longest := g.pauses.likely(g.env.Now)
	for _, p := range g.peers.All() {
		longest = max(longest, time.Duration(p.Gossip.GetPauseNanos()))
	}
	return longest
}

// OwnPause is for how long this server is frozen between its slices, if it runs in such.
func (g *Gauge) OwnPause() time.Duration { return g.pauses.likely(g.env.Now) }

// Outclassed reports whether a server would keep writes waiting for much longer than a majority need. When all are
// slow alike, nobody is outclassed.
func (g *Gauge) Outclassed(id uint64) bool {
	quickest := g.quickest(g.Delay)
	return quickest != membership.Forever && g.Delay(id) > tolerable(quickest) || g.UsuallySlower(id)
}

// UsuallySlower is the same for the usual sync. That has none of the chance of a single wait, so it need allow only for equal disks.
func (g *Gauge) UsuallySlower(id uint64) bool {
	if g.UsualSync(id) <= timing.Stall {
		return false
	}
	quickest := g.quickest(g.Delay) // When all disks turn slow, one median moves first.
	return quickest != membership.Forever && g.UsualSync(id) > timing.Stall+2*quickest
}

// quickest is how long the quickest majority of the seated runs in touch takes, by some measure.
func (g *Gauge) quickest(takes func(id uint64) time.Duration) time.Duration {
	return membership.QuorumWait(g.peers.Applied(), func(id uint64) time.Duration {
		ahead := g.peers.Get(id).Gossip.GetApplied().GetIndex() > g.state.Applied.Index // A hung disk keeps us from applying its SEAT.
		if !g.peers.InTouch(id) || !g.raft.Counts(id) && !ahead {
			return membership.Forever
		}
		return takes(id)
	})
}

// UsualCommit is how long a write usually waits for disks: the leader's, and those of a majority that it
// reaches. It is zero if there is no such majority, since there is then no use in waiting. What a follower is told includes their round trip.
func (g *Gauge) UsualCommit() time.Duration {
	switch leader := g.raft.Role().Leader; {
	case leader == g.env.ID:
		return g.usualCommit
	case leader == 0 || !g.peers.Live(leader):
		return 0
	default:
		return time.Duration(g.peers.Get(leader).Gossip.GetUsualCommitNanos())
	}
}

func (g *Gauge) commitTime(leaderWait time.Duration) time.Duration {
	var slowest time.Duration
	wait := membership.QuorumWait(g.peers.Applied(), func(id uint64) time.Duration {
		if !g.peers.Live(id) || !g.peers.HearsUs(id) || !g.raft.Counts(id) {
			return membership.Forever
		}
		slowest = max(slowest, g.UsualSync(id))
		return g.UsualSync(id)
	})
	if wait == membership.Forever {
		return 0
	}
	// A disk that is usually quick may have hung, or be behind a bad link. If writes are in fact waiting, it may be for any of
	// the others, and then for our own next slice.
	return max(wait, g.UsualSync(g.env.ID), min(leaderWait, slowest+g.pauses.usual(g.env.Now)))
}

// Tell adds this server's figures to its gossip.
func (g *Gauge) Tell(gossip *wire.Gossip) {
	gossip.DelayNanos = int64(g.Delay(g.env.ID))
	gossip.StoreNanos = int64(g.StoreDelay(g.env.ID))
	gossip.Hung = g.Hung(g.env.ID)
	if g.raft != nil {
		gossip.SyncNanos = int64(g.UsualSync(g.env.ID))
		gossip.PauseNanos = int64(g.pauses.likely(g.env.Now))
	}
}
