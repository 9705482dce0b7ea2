package client

import (
	"context"
	"errors"
	"fmt"
	"math"
	"time"

	"tenure/internal/core/holder"
)

// Config describes a node. Name, Margin and a way to find the Cluster are required.
type Config struct {
	Cluster Cluster

	// Name identifies the node across restarts. A process that joins with it supersedes the one before, unless that one is still live.
	Name string
	// Address is where routers reach the node, and Zone is where it runs.
	Address, Zone string

	// TTL is how long the node's shards go unled if its machine dies, and about how long an outage of the
	// cluster its leases survive. It is from 1 s to 60 s; the default is 10 s.
	TTL time.Duration
	// Margin is how long the node needs to stop leading a shard. A [Lease] that is not renewed in time ends this long before its deadline,
	// and one that Close ends is kept this long before it is released. It has no default, since one that is too short makes two primaries.
	// See [NoMargin].
	Margin time.Duration
	// Work says whether the node's leases may be released as soon as its process has died.
	//
	// Saying so gains a quick failover after a crash: 10 to 50 ms at the median in place of the ttl, though 2.2 s when 400 died at once, and
	// nothing for a process of tens of gigabytes. It is off because work that outlives the process would then lead beside its successor. Turn
	// it on if no other process acts on the node's leases. See journal/leases/proof-of-death.md and journal/leases/safe-defaults.md.
	Work    Work
	Coroner Coroner
	// Failsafe gains leases that last through an outage of the cluster, however long. It is off because it needs a port between nodes and a
	// disk that lasts. Turn it on if every candidate has both. See journal/leases/failsafe.md.
	Failsafe Failsafe

	// OnLease is given each lease that no call of Acquire is waiting for: those that the node is
	// chosen for as a candidate, and those that resume after a lapse. It runs on a goroutine of its
	// own and may stay for as long as the lease lasts; the next call for the same shard waits for it
	// to return, and so does Close. Returning does not release the lease. A new token that has waited
	// for a ttl is released unseen.
	OnLease func(*Lease)
	// OnOverrun is called when a Lease has no time [Lease.Remaining], and the call of OnLease that was given it has
	// neither returned nor released it. The Margin was too short, or the process was frozen, and another node may be
	// about to lead. That is always logged as an error. If the work dies with the process, set this to [Die].
	//
	// Die gains an end to work that has outlasted its margin, which was not measured. It is off because, where another process does the work,
	// it would kill the only one that is trying to demote. See journal/leases/safe-defaults.md.
	OnOverrun func(*Lease)
	// Progress reports how far the node's replica of a shard has got; the furthest candidate is chosen. It is called for many
	// shards at once, each on its own goroutine: when a shard is vacant (see [ForVacancy]), before rebalancing moves it, and on its holder
	// for a [Quorum] or about once a second for a [Candidacy.MaxLag]. It is called once more before [Node.Close] releases a shard, or the
	// program does so as [Planned] or when asked to yield (see [LastUnder]). The release waits for that call.
	//
	// If that last call fails, the shard waits until the replica gives a position, unless the error is [ErrReplicaDown]. Otherwise
	// an error says that the replica is down: after 5 s of those, another is chosen though it may be behind. A call that is only slow is
	// waited for. Its ctx ends 15 s after the calls that it may be queued behind have returned. It is then made again, and the replica
	// counts as down until one returns. Nil is like returning [ErrNoPosition], which ranks as zero.
	//
	// It gains the choice of the furthest replica, which was not measured. It is off because only the program knows a position. Turn it on if
	// replicas can lag. See journal/leases/placement.md.
	Progress func(ctx context.Context, shard string) (Position, error)
	// Position is Progress for replicas that give bare numbers. Set only one of the two.
	Position func(ctx context.Context, shard string) (uint64, error)
	// Ordered says that bare numbers never fork: a replica with a higher one has every write that is worth keeping. That is true of a
	// consensus log's commit index, and of shared storage.
	//
	// It gains failovers that never wait for [Node.Follows]. It is off because it loses writes if numbers do fork, as a log's offsets do.
	// Turn it on only if they cannot. See journal/leases/choosing.md.
	Ordered bool
	// OwnsQuorums says that the node sets its databases' quorums itself, and tells the cluster with [Lease.SetQuorum]. While it holds a shard,
	// an operator may then remove the quorum, and not give another, which the database would not keep. It is off because an operator
	// may be the one who knows the database's settings.
	OwnsQuorums bool
	// Generation, if set, must change whenever any of the node's replicas may have lost data, as at a reboot or a restart of the database.
	// A process that joins with the same one as the last does not count as a restart of its replicas. See [Node.Restarted].
	Generation uint64
	// Leading reports whether the replica has been promoted, and leads the shard now. It is called after each call of Progress, and must return
	// at once. Set it if a promotion takes time or can fail: `tenure node drain` and `tenure lease move` then succeed only once it is true.
	// Without it, the node counts as leading when it is granted the lease.
	Leading func(shard string) bool

	Tuning Tuning
}

// NoMargin is the [Config.Margin] of a node that has nothing to stop, because it checks [Lease.Held] before each act.
// Such a node cannot overrun.
//
// It gains the margin's share of the ttl, and a release that does not wait; that was not measured. It is no default because a node that
// took a second to stop led for 0.8 s beside its successor. See journal/leases/safe-defaults.md.
const NoMargin time.Duration = math.MinInt64

// minMargin is less than anything takes to stop, and more than a count of seconds or milliseconds that lacks its unit.
const minMargin = time.Millisecond

// Tuning is for load generators and experiments. The zero value suits a database.
type Tuning struct {
	// HeartbeatInterval is by default a fifth of what the margin leaves of the ttl, and at most 500 ms.
	// A heartbeat falls due every interval, whether or not the last has been answered, and keeps all
	// of the node's leases.
	HeartbeatInterval time.Duration
	// RenewPhase, if set, has each lease renewed by name instead, which costs the cluster far more: a
	// shard's renewals are sent whenever [Now] is a whole number of RenewIntervals past its phase.
	//
	// It gains only the traffic that a workload prescribes. It is off because a round of 4,000 nodes with 120,000 shards took the leader 21
	// to 34 ms by name, against 1 ms. Turn it on in a load generator. See journal/leases/heartbeats.md.
	RenewPhase func(shard string) time.Duration
	// RenewInterval is by default a third of what the margin leaves of the ttl.
	RenewInterval time.Duration
	// RenewBatch, if set, is the most tokens in one message, which then carries nothing else. Renewals that have had to wait
	// for a slow cluster share one all the same.
	//
	// It too gains only a prescribed traffic, and is off because it makes more messages; neither was measured. Turn it on in a load
	// generator. There is no journal entry.
	RenewBatch int
	// CallTimeout is how long a caller is kept waiting while a leader is in reach. By default every call is answered or refused within
	// 2 s. A read or a write that overload keeps from being sent fails after a second, with [ErrOverloaded].
	//
	// A longer one gains the outcome of a write whose commit takes over 1.9 s, which otherwise only a read can tell. It is off because 2 s
	// is promised. Turn it on if a late answer is worth more than a refusal. See journal/bugs/late-refusal-of-a-read.md.
	CallTimeout time.Duration
	// Inline calls Progress and OnLease with the node locked, and not on goroutines of their own. They must then return at once,
	// and must not call the Node, release a Lease or write through one.
	//
	// It gains a cheaper failover for a process that has thousands of nodes. It is off because a callback that waits would stop
	// the node's renewals. Turn it on in a load generator. See journal/proof/lab-at-scale.md.
	Inline bool
	// Observer is told of all that the node does.
	//
	// It gains a record that a run can be judged by; the lab's costs 224 ns a call. It is off because it runs with the node locked. Turn it
	// on to test or to trace. See journal/proof/record.md.
	Observer Observer
	// Carrier turns the failsafe on, with another way between nodes than [Failsafe.Listen].
	//
	// It gains a failsafe for thousands of nodes in one process, whose connections would not fit. It is off because a Carrier that names a
	// sender falsely can make two holders. Turn it on in a load generator. See journal/leases/peers.md.
	Carrier Carrier
}

// An Observer sees every call that a node makes, its own included, and every change to its leases.
// Its methods are called one at a time and in order, with the node locked: they must be quick, and
// must not call the Node. They may set an Op's Tag, and nothing else. The Instants that they see are ahead of [Now] by whatever that has
// lost to a time daemon's slew.
type Observer interface {
	// Started comes once for each call, before any copy of it is sent.
	Started(*Op)
	// Finished comes once for each call, before the node acts on its answer.
	Finished(*Op)
	// Lease comes before the application learns of the change.
	Lease(LeaseEvent)
}

// An Op is one request and, once it has finished, what came of it: when it was due, started, first
// sent and ended; when the copy that was answered was sent; the answer or the error; and whether
// another copy is unaccounted for. A renewal is a heartbeat that keeps all leases, or carries tokens.
type Op = holder.Op

// A LeaseEvent is a change to the lease with a given shard and token, and the deadline after it.
type LeaseEvent = holder.LeaseEvent

// The changes in a [LeaseEvent].
const (
	Granted  = holder.Granted
	Renewed  = holder.Renewed  // The deadline has moved on.
	Yield    = holder.Yield    // The cluster wants it released.
	Lapsed   = holder.Lapsed   // It was not renewed in time. Renewals go on.
	Resumed  = holder.Resumed  // One of them succeeded.
	Released = holder.Released // A release is about to be sent.
	Lost     = holder.Lost     // The cluster says that the token is dead.
	Dropped  = holder.Dropped  // The Node has ended.
	Kept     = holder.Kept     // The deadline of every Shared lease has moved on. The event names none.
)

func (c *Config) check() error {
	switch {
	case c.Margin == 0:
		return errors.New("set Config.Margin to the longest that the node takes to stop leading a shard, " +
			"or to client.NoMargin if it checks Lease.Held before each act")
	case c.Progress != nil && c.Position != nil:
		return errors.New("set Config.Progress or Config.Position, and not both; Progress can return a Bare position")
	case c.Leading != nil && !c.positions():
		return errors.New("Config.Leading needs Config.Position or Config.Progress, which may return client.ErrNoPosition")
	case c.Ordered && !c.positions():
		return errors.New("Config.Ordered needs Config.Position or Config.Progress, whose numbers it describes")
	case c.Margin == NoMargin && c.OnOverrun != nil:
		return errors.New("Config.OnOverrun needs a Margin to overrun")
	case c.Margin != NoMargin && c.Margin < minMargin:
		return fmt.Errorf("Config.Margin is %v, in which nothing stops; give it a unit, as in 2*time.Second", c.Margin)
	}
	return c.checkFailsafe()
}

func (c *Config) positions() bool { return c.Progress != nil || c.Position != nil }

func (c *Config) progress(ctx context.Context, shard string) (Position, error) {
	if c.Progress != nil {
		return c.Progress(ctx, shard)
	}
	offset, err := c.Position(ctx, shard)
	return Position{Offset: offset, Bare: true}, err
}

// margin is the Margin as a length of time.
func (c *Config) margin() time.Duration { return max(0, c.Margin) }

func (c *Config) deciding() holder.Config {
	return holder.Config{
		Name: c.Name, Address: c.Address, Zone: c.Zone,
		Servers: c.Cluster.Servers, ClusterID: c.Cluster.ID,
		TTL: c.TTL, Margin: c.margin(), Positions: c.positions(), Generation: c.Generation,
		HeartbeatInterval: c.Tuning.HeartbeatInterval, RenewInterval: c.Tuning.RenewInterval,
		RenewBatch: c.Tuning.RenewBatch, RenewPhase: c.Tuning.RenewPhase, CallTimeout: c.Tuning.CallTimeout,
	}
}
