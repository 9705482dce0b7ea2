package world

import (
	"errors"
	"fmt"
	"slices"
	"time"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/holder"
	"tenure/internal/core/mono"
	"tenure/verify/history"
)

// A dial that nothing accepts is given up after this long.
const dialTimeout = 5 * retransmitEvery

var errBroken = errors.New("the connection broke")

// A Node is one process of a database node. Its application acts on a lease for as long as the holder
// lets it, bids when canvassed and releases when asked to yield.
type Node struct {
	Machine
	// Application, if set, answers canvasses and yields in place of the world.
	Application Application
	// Positions says that it gives any.
	Positions bool

	holder   *holder.Node // Nil once it has ended.
	sessions map[holder.SessionID]*session
	windows  map[holder.SessionID]int
	wakeAt   mono.Instant
	askedAt  map[string]Time // When it was last canvassed for each shard.
	known    *pb.Configuration

	number      int32 // Among all processes.
	incarnation uint64
	open        []*holder.Op
	acting      []Tenure
	replica     *Replica // Without one it bids at random, and never fails.
}

// An Application steers a node that stands for one shard. It is called in mid-step, so it should act through After.
type Application interface {
	Asked(n *Node, vacant bool)
	Told(*Node, holder.LeaseEvent)
}

// StartNode starts a process whose clock is off by drift parts per million. An earlier one of the same
// name is left running.
func (w *World) StartNode(cfg holder.Config, drift int64) *Node {
	n := &Node{Machine: w.newMachine(cfg.Name), sessions: map[holder.SessionID]*session{}, number: int32(len(w.Nodes)), known: cfg.Known, askedAt: map[string]Time{}}
	n.windows = map[holder.SessionID]int{}
	n.Positions = cfg.Positions
	cfg.MinTTL = MinTTL
	n.SetDrift(drift)
	n.logf("starts")
	n.holder, w.Nodes = must(holder.New(n.Clock(), cfg, w.newRand())), append(w.Nodes, n)
	n.Do(func(*holder.Node, mono.Instant) {})
	return n
}

func (n *Node) Up() bool { return n.holder != nil }

// Incarnation is zero until the node has registered.
func (n *Node) Incarnation() uint64 { return n.incarnation }

// OnceRegistered does something soon after the node has registered, unless it ends first.
func (n *Node) OnceRegistered(do func()) {
	if n.Incarnation() != 0 {
		do()
	} else if n.Up() {
		n.w.After(100*time.Millisecond, func() { n.OnceRegistered(do) })
	}
}

// Known is the configuration that the node would hand to its next process.
func (n *Node) Known() *pb.Configuration { return n.known }

// Window is that of the last credit that the node has read from a session. Zero is no limit.
func (n *Node) Window(id holder.SessionID) int { return n.windows[id] }

// Acting returns the leases that the application may act on at this instant.
func (n *Node) Acting() []Tenure {
	return slices.DeleteFunc(slices.Clone(n.acting), func(t Tenure) bool { return t.until <= n.Clock() })
}

// Do gives the holder an event, as soon as the process is not paused.
func (n *Node) Do(event func(h *holder.Node, now mono.Instant)) {
	n.awake(func() {
		if n.Up() {
			event(n.holder, n.Clock())
			n.flush()
		}
	})
}

// Kill ends the process. Its leases run out.
func (n *Node) Kill() {
	if n.Up() {
		n.logf("is killed")
		n.paused, n.inbox = false, nil
		n.Do((*holder.Node).Drop)
	}
}

// Crash is Kill for a process whose death will be proven, so the judge is told of it. Something that has outlived
// the process goes on acting on the given leases, until their deadlines.
func (n *Node) Crash(outliving []Tenure) {
	n.Kill()
	n.acting = outliving
	n.w.deaths = append(n.w.deaths, history.NodeChange{At: n.w.now, Nodes: []int32{n.number}, Now: history.Killed})
}

func (n *Node) flush() {
	n.incarnation = uint64(n.holder.Incarnation())
	fx := n.holder.Flush(n.Clock())
	if n.w.OnFlush != nil {
		n.w.OnFlush(n, fx)
	} else {
		n.recordOps(fx)
	}
	for _, event := range fx.Leases {
		n.act(event)
	}
	n.checkNoFalseAlarm(fx.Troubles)
	n.transmit(fx)
	n.ask(fx)
	for _, shard := range fx.Canvass {
		bid := func(h *holder.Node, _ mono.Instant) { n.bid(h, shard) }
		if n.Application != nil {
			n.Application.Asked(n, n.holder.ForVacancy(shard))
		} else if n.replica != nil && n.replica.Slowness > 0 {
			n.w.After(n.replica.Slowness, func() { n.Do(bid) })
		} else {
			n.soon(bid)
		}
	}
	if fx.Save != nil {
		n.known = fx.Save
	}
	if fx.Discover {
		addresses := Names(n.w.Config().Servers)
		n.soon(func(h *holder.Node, now mono.Instant) { h.Discovered(now, addresses) })
	}
	if err := n.holder.Err(); err != nil {
		n.logf("ends: %v", err)
		n.holder = nil
	} else if n.wakeAt <= n.Clock() || fx.Wake < n.wakeAt {
		n.wake(fx.Wake)
	}
}

func (n *Node) bid(h *holder.Node, shard string) {
	if n.replica == nil {
		h.Answer(shard, holder.Reading{Position: n.drawPosition(shard), Ordered: true}) // These are of no history, so they cannot fork.
	} else {
		reading := n.replica.reading()
		reading.Failed = !n.replica.willing()
		h.Answer(shard, reading)
	}
}

// drawPosition has a replica be behind at random. While there is turmoil it may stay so, and otherwise it has caught up if it is asked again within a second.
func (n *Node) drawPosition(shard string) uint64 {
	const furthest = 2
	position := n.w.Rand.Uint64N(furthest + 1)
	if at, asked := n.askedAt[shard]; asked && n.w.now-at < time.Second && !n.w.ReplicasLag {
		position = furthest
	}
	n.askedAt[shard] = n.w.now
	return position
}

func (n *Node) recordOps(fx *holder.Effects) {
	n.open = append(n.open, fx.Started...)
	for _, op := range fx.Finished {
		n.open = slices.DeleteFunc(n.open, func(other *holder.Op) bool { return other == op })
		n.w.record(n, op)
	}
}

func (n *Node) soon(event func(*holder.Node, mono.Instant)) {
	n.w.After(n.w.Draw(n.w.Latency), func() { n.Do(event) })
}

func (n *Node) wake(at mono.Instant) {
	if n.wakeAt = at; at == mono.Never {
		return
	}
	n.w.After(max(0, n.until(at)), func() {
		if n.wakeAt == at {
			n.wakeAt = mono.Never
			n.Do(func(*holder.Node, mono.Instant) {})
		}
	})
}

func (n *Node) transmit(fx *holder.Effects) {
	for _, id := range fx.Hangups {
		n.follow("hangs up session %d", id)
		if c := n.sessions[id]; c != nil {
			c.up.send(c.close)
			delete(n.sessions, id)
		}
	}
	for _, d := range fx.Dials {
		n.follow("dials %s as session %d", d.Address, d.Session)
		n.dial(d.Session, n.w.serverAt(d.Address))
	}
	for _, send := range fx.Sends {
		n.follow("-> session %d: %v", send.Session, send.Calls)
		n.sessions[send.Session].send(send.Calls)
	}
}

func (n *Node) follow(format string, args ...any) {
	if n.Name == n.w.Followed {
		n.logf("%.300s", fmt.Sprintf(format, args...))
	}
}

func (n *Node) dial(id holder.SessionID, s *Server) {
	accepted := false
	delivered := func(d *pb.Delivery) {
		accepted = true
		n.follow("<- session %d: %v", id, d)
		n.Do(func(h *holder.Node, now mono.Instant) {
			n.windows[id] = int(d.Credit.GetWindow())
			h.Delivered(now, id, d)
		})
	}
	broke := func() { n.Do(func(h *holder.Node, now mono.Instant) { h.Broke(now, id, errBroken) }) }
	reached := func() {
		accepted = true
		n.Do(func(h *holder.Node, now mono.Instant) { h.Reached(now, id) })
	}
	n.sessions[id] = s.open(&n.Machine, reached, delivered, broke)
	n.w.After(dialTimeout, func() {
		if !accepted {
			broke()
		}
	})
}

func (n *Node) act(event holder.LeaseEvent) {
	if event.Change == holder.Kept {
		n.keep(event.Deadline)
		return
	}
	if event.Change != holder.Renewed || n.w.Verbose {
		n.logf("%s %v, token %d", event.Shard, event.Change, event.Token)
	}
	if n.Application != nil {
		n.Application.Told(n, event)
	}
	if event.Change == holder.Yield && n.Application != nil {
		return
	}
	if event.Change == holder.Yield {
		n.soon(func(h *holder.Node, now mono.Instant) {
			n.replica.demote(h, event.Token)
			h.Release(now, holder.Token(event.Token))
		})
		return
	}
	if event.Change == holder.Granted && n.replica != nil {
		n.replica.promote(event.Token)
	}
	n.acting = slices.DeleteFunc(n.acting, func(t Tenure) bool { return t.Token == event.Token })
	if event.Change == holder.Granted || event.Change == holder.Renewed || event.Change == holder.Resumed {
		n.acting = append(n.acting, Tenure{event.Shard, event.Token, event.Deadline, event.Shared})
		n.w.acts(n, event.Shard, event.Token)
	}
}

func (n *Node) keep(until mono.Instant) {
	for i, t := range n.acting {
		if t.shared {
			n.acting[i].until = until
			n.w.acts(n, t.Shard, t.Token)
		}
	}
}
