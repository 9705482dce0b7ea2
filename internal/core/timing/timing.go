// Package timing has the durations that depend on each other across packages. Its test holds their
// relations, the 2 s budget first. A duration that concerns only one package stays there.
package timing

import "time"

// Promise is how soon a request completes while the needed majorities are up and connected.
const Promise = 2 * time.Second

// A server's pulse.
const (
	// Tick is how often the host lets a replica's time pass.
	Tick = 5 * time.Millisecond
	// RaftHeartbeat is how often a leader tells its followers that it is there.
	RaftHeartbeat = 3 * Tick
	// Pulse is how often a server's links say that its process runs, whatever its loop is doing.
	Pulse = 20 * time.Millisecond
	// Gossip is how often every server tells every other how it stands.
	Gossip = 50 * time.Millisecond
	// IdleReadIndex is how often a leader with nothing to confirm confirms its majority all the same.
	IdleReadIndex = 50 * time.Millisecond
)

// Replacing a leader.
const (
	// ElectionTimeout is the default for how long a leader may be silent; see journal/consensus/elections.md.
	ElectionTimeout = 100 * time.Millisecond
	// QuorumGrace is how much longer a leader waits for a majority than its followers do for it. They are the
	// better judges, and it need step down only if they hear it and it does not hear them.
	QuorumGrace = 250 * time.Millisecond
	// Stall is how long a leader or candidate may finish nothing, beyond what the disks of a majority explain.
	Stall = 500 * time.Millisecond
	// Live is the least time for which a silent server counts as there.
	Live = 500 * time.Millisecond
	// RestartGrace is how long a restarted server waits for those that could contradict it, before it settles
	// for a bare majority. Those that are up answer within a few round trips.
	RestartGrace = 500 * time.Millisecond

	// TransferDrain is how long a leadership transfer waits for the proposals in flight, so that none has an
	// unknown outcome. After one fails, the leader serves for TransferBackoff before it tries again.
	TransferDrain   = 50 * time.Millisecond
	TransferBackoff = 500 * time.Millisecond
)

// Answering a call.
const (
	// CallTimeout is how long a server keeps a call open before it refuses it.
	CallTimeout = 1500 * time.Millisecond
	// SlowCallTimeout is how long it keeps a caller waiting instead, while its disks are too slow for that.
	SlowCallTimeout = 1800 * time.Millisecond
	// LoopGrace is how much longer a unary call waits, in case the loop itself is held up.
	LoopGrace = 400 * time.Millisecond
	// LastMoment is when a caller is refused at the latest, so that it hears within the Promise.
	LastMoment = CallTimeout + LoopGrace
	// ClientAttempt is how long a client waits for one server to answer or refuse, before it drops the connection.
	ClientAttempt = 2500 * time.Millisecond
	// HeldBack is how long a client keeps a read or a write that overload will not let through, before it tells its caller.
	HeldBack = time.Second
	// A refusal's retry hint is at least the first, and at most the second longer. That spreads the callers
	// whom one event has refused.
	MinRetryHint = 50 * time.Millisecond
	RetrySpread  = 200 * time.Millisecond
)

// NodeHeartbeat is how often a node sends a heartbeat by default. A leader expects it of a node that has registered no interval.
const NodeHeartbeat = 500 * time.Millisecond

// SameRegion is more than any round trip within a region. Distances that differ by less are alike.
const SameRegion = 30 * time.Millisecond

// A router that has no news is told this often that its map is current, or as seldom as the second if it asks.
const RouterPulse, SlowRouterPulse = 250 * time.Millisecond, time.Second

// Carriage is how much longer so many bytes may take to pass between two servers than the limits above allow for. They have room for a
// quarter of a mebibyte on a link that carries one in a second.
func Carriage(bytes int) time.Duration {
	return time.Duration(max(0, bytes-256<<10)) * time.Second >> 20
}

// ReplicaWait is how long a vacant shard waits for a replica that declines it and may be the furthest, or for one to catch up after
// planned work. That is time for a database to restart as a standby.
const ReplicaWait = 5 * time.Second

// HolderWait is how long a command that would fail a shard over is put off for a holder that may yet take it back.
const HolderWait = time.Minute
