// Package holder is everything that a database node's client decides: when to renew, how long it
// may act, which server to talk to, and what to send again. It has no clock, goroutine or socket.
// The caller reports events to a Node, calls Flush, and carries out the Effects; package client
// does so in a real process, and the simulator does so for many nodes in one thread.
//
// Three layers build on each other:
//
//   - Sessions (sessions.go, dialing.go, home.go). One session is active and carries the calls. Another
//     stands by, and takes over when the first falls silent.
//   - Calls (calls.go). An Op is a request that is sent, in as many copies as it takes, until one
//     copy gets a final answer. Request ids make the copies take effect once.
//   - Leases (leases.go, renewals.go, candidacy.go), which are kept by making calls.
//
// Safety rests on two rules alone, both in leases.go: deadline, which says how long a holder may
// act, and spend, after which it never acts on a token again. The rest is about being quick.
package holder

import (
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/mono"
)

var (
	// ErrClosed ends a Node that was asked to stop, and whatever it still had open.
	ErrClosed = errors.New("the client is closed")
	// ErrNoAnswer ends a call that got no final answer within a ttl.
	ErrNoAnswer = errors.New("the cluster did not answer")
)

const (
	defaultTTL = 10 * time.Second
	// The leader takes a node for silent after two heartbeats, and never in less than a second.
	defaultHeartbeat = 500 * time.Millisecond
)

// Config is the deciding part of client.Config, which documents the fields that they share.
type Config struct {
	Name, Address, Zone string

	Servers   []string
	ClusterID string
	Known     *pb.Configuration // The last one saved, if any.
	// Positions means that canvasses go to the caller. Otherwise the Node bids zero by itself.
	Positions bool

	TTL, Margin       time.Duration
	HeartbeatInterval time.Duration
	RenewInterval     time.Duration
	RenewBatch        int
	RenewPhase        func(shard string) time.Duration
}

func (c *Config) complete() error {
	c.TTL = cmp.Or(c.TTL, defaultTTL)
	c.RenewInterval = cmp.Or(c.RenewInterval, (c.TTL-c.Margin)/3)
	c.HeartbeatInterval = cmp.Or(c.HeartbeatInterval, min(defaultHeartbeat, c.RenewInterval))
	switch {
	case c.TTL < pb.MinTTL || c.TTL > pb.MaxTTL:
		return fmt.Errorf("the ttl is %v; it must be from %v to %v", c.TTL, pb.MinTTL, pb.MaxTTL)
	case c.Margin < 0 || c.RenewInterval <= 0 || c.Margin+c.RenewInterval >= mono.AtMost(c.TTL):
		return fmt.Errorf("a margin of %v and a renewal every %v do not fit in a ttl of %v", c.Margin, c.RenewInterval, c.TTL)
	case c.HeartbeatInterval <= 0 || c.RenewPhase == nil && c.HeartbeatInterval > c.RenewInterval:
		return fmt.Errorf("a heartbeat every %v cannot carry a renewal every %v", c.HeartbeatInterval, c.RenewInterval)
	case c.RenewBatch < 0:
		return fmt.Errorf("the renewal batch is %d", c.RenewBatch)
	}
	return nil
}

// Effects is what the caller must do, in the order of the fields.
type Effects struct {
	// Started has the calls that were taken up, none of which has been sent yet.
	Started  []*Op
	Finished []*Op
	// Leases come before Sends: the application must have stopped acting before a release leaves.
	Leases  []LeaseEvent
	Hangups []SessionID
	Dials   []Dial
	Sends   []Send
	// Canvass lists shards whose position is wanted. Answer each with Bid.
	Canvass []string
	// Save is a newer configuration, to be given as Config.Known to the node's next process.
	Save *pb.Configuration
	// Discover asks for addresses from outside sources. Answer with Discovered.
	Discover bool
	// Troubles are for people. The Node is already dealing with them.
	Troubles []error
	// Wake is when to call Flush again if nothing happens before.
	Wake mono.Instant
}

// A Node is one incarnation of a database node. Its methods only note what happened or what is
// wanted; nothing leaves before Flush.
type Node struct {
	cfg Config
	rng *rand.Rand

	incarnation uint64 // Zero until it has registered.
	stage       stage
	err         error // Why it has ended.

	sessions
	dialing
	calls
	leases
	renewals
	candidacy

	out, flushed Effects
}

type stage int

const (
	running   stage = iota
	withdrawn       // It takes no new shards.
	finishing       // It waits for its open calls.
	releasing       // It waits for its releases.
	ended
)

// New returns a Node that is about to find the cluster and register.
func New(now mono.Instant, cfg Config, rng *rand.Rand) (*Node, error) {
	if err := cfg.complete(); err != nil {
		return nil, err
	}
	register := &pb.Call{Request: &pb.Call_Register{Register: &pb.RegisterRequest{
		Node: cfg.Name, Address: cfg.Address, Zone: cfg.Zone,
		RequestId:         rng.Uint64() | 1,
		HeartbeatInterval: durationpb.New(cfg.HeartbeatInterval),
	}}}
	if refusal := register.Validate(); refusal != nil {
		return nil, refusal
	}
	n := &Node{cfg: cfg, rng: rng, leases: newLeases(), candidacy: newCandidacy()}
	n.nextBeat, n.lot = mono.Never, register.GetRegister().RequestId
	n.basePatience = n.between(minPatience, maxPatience)
	n.startDialing(now)
	n.start(now, &Op{Call: register, purpose: toRegister})
	return n, nil
}

// Incarnation is zero until the node has registered. Shards cannot be asked for before that.
func (n *Node) Incarnation() uint64 { return n.incarnation }

// Err is nil until the Node has ended. After that it does nothing more.
func (n *Node) Err() error { return n.err }

// Flush does what has fallen due, and returns everything to be done since the last Flush. The
// result is good until the next one.
func (n *Node) Flush(now mono.Instant) *Effects {
	n.out.Wake = mono.Never
	n.windDown(now)
	if n.stage != ended {
		n.lapse(now)
		n.renew(now)
		n.giveUp(now)
		n.accept(now)
		n.sendBids(now)
		n.tendSessions(now)
		n.tendDials(now)
		n.send(now)
		n.watchSilence()
	}
	n.out, n.flushed = n.flushed.emptied(), n.out
	return &n.flushed
}

func (e *Effects) emptied() Effects {
	return Effects{Started: emptied(e.Started), Leases: emptied(e.Leases), Finished: emptied(e.Finished), Sends: emptied(e.Sends)}
}

func emptied[T any](s []T) []T {
	clear(s)
	return s[:0]
}

// due reports whether t has come, and otherwise arranges to be woken when it does.
func (n *Node) due(now, t mono.Instant) bool {
	if t > now {
		n.wakeAt(t)
	}
	return t <= now
}

func (n *Node) wakeAt(t mono.Instant) { n.out.Wake = min(n.out.Wake, t) }

func (n *Node) between(least, most time.Duration) time.Duration {
	return least + time.Duration(n.rng.Int64N(int64(most-least)+1))
}

func (n *Node) trouble(format string, args ...any) {
	n.out.Troubles = append(n.out.Troubles, fmt.Errorf(format, args...))
}

func (n *Node) registered(now mono.Instant, op *Op) {
	if op.Err != nil {
		n.end(now, fmt.Errorf("register %s: %w", n.cfg.Name, op.Err))
		return
	}
	n.incarnation = op.Answer.GetRegister().GetIncarnation()
	n.startBeating(now)
}

// Close ends the Node in good order: it withdraws, lets its open calls finish, releases its leases,
// and ends with ErrClosed. The application must have stopped acting on them.
func (n *Node) Close(now mono.Instant) {
	n.WithdrawAll(now)
	n.stage = max(n.stage, finishing)
}

func (n *Node) windDown(now mono.Instant) {
	if n.stage == finishing && n.unfinished == 0 {
		n.stage = releasing
		for len(n.schedule) > 0 {
			n.Release(now, n.schedule[0].token)
		}
	}
	if n.stage == releasing && n.unfinished == 0 {
		n.end(now, ErrClosed)
	}
}

// Drop ends the Node at once and sends nothing, as a crash would. Its leases run out.
func (n *Node) Drop(now mono.Instant) { n.end(now, ErrClosed) }

func (n *Node) end(now mono.Instant, err error) {
	if n.stage == ended {
		return
	}
	n.stage, n.err = ended, err
	for len(n.schedule) > 0 {
		n.forget(now, n.schedule[0], Dropped)
	}
	for len(n.open) > 0 {
		n.hangUp(n.open[0])
	}
	n.failAll(now, err)
}
