package outages

import (
	"fmt"
	"io"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/holder"
	"tenure/internal/core/mono"
	"tenure/verify/sim/world"
)

const ms = time.Millisecond

// A fleet is three servers, and nodes with the failsafe. A database outlives its node's crash, and acts until its deadline.
type fleet struct {
	*world.World
	terms  holder.Config // Every node's, apart from its name and its berth.
	nodes  []*node
	berths uint64
	tally  Tally

	holders   map[uint64]*world.Node // By token.
	lapses    int
	calls     []*pb.Call                 // Every call for sponsors, and every retraction.
	answered  map[*world.Node]world.Time // When each process was last renewed.
	firstSafe uint64                     // A lower token may be of a history whose loss nobody had accepted.
	broken    error                      // The world's own checks are off once history has forked.
}

// A node is a name, and its latest process.
type node struct {
	*world.Node
	name   string
	berth  uint64
	shards []string
	moved  bool // To another berth than its first.
}

func newFleet(seed uint64, trace io.Writer) *fleet {
	f := &fleet{World: world.New(seed), holders: map[uint64]*world.Node{}, answered: map[*world.Node]world.Time{}}
	f.terms = holder.Config{Servers: []string{"s1", "s2", "s3"}, TTL: 3 * time.Second}
	f.Trace, f.OnFlush = trace, f.watch
	f.Found(f.terms.Servers...)
	return f
}

func (f *fleet) err() error {
	if f.broken != nil {
		return f.broken
	}
	return f.Err()
}

func (f *fleet) fail(promise, format string, args ...any) {
	if f.err() == nil {
		f.Logf("", "BROKEN: %s", promise)
		f.broken = &world.Violation{At: f.Now(), Promise: promise, Detail: fmt.Sprintf(format, args...)}
	}
}

// watch sees what a process is about to do.
func (f *fleet) watch(p *world.Node, fx *holder.Effects) {
	for _, op := range fx.Started {
		if op.Call.GetSponsor() != nil || op.Call.GetRetract() != nil {
			f.calls = append(f.calls, op.Call)
		}
	}
	for _, op := range fx.Finished {
		if op.Call.GetHeartbeat() != nil && op.Err == nil {
			f.answered[p] = f.Now()
		}
		if op.Call.GetRetract() != nil && op.Err == nil {
			f.tally.Retracts++
		}
	}
	for _, e := range fx.Leases {
		switch e.Change {
		case holder.Granted:
			f.holders[e.Token] = p
			f.checkAlone(p, e)
		case holder.Renewed:
			if f.Now()-f.answered[p] > f.terms.TTL {
				f.tally.Promised++
			}
			f.checkAlone(p, e)
		case holder.Lapsed:
			f.lapses++
		}
	}
}

func (f *fleet) checkAlone(p *world.Node, e holder.LeaseEvent) {
	for _, other := range f.Nodes {
		for _, t := range other.Acting() {
			if other != p && t.Shard == e.Shard && max(t.Token, e.Token) >= f.firstSafe {
				f.fail("one holder a shard", "%s acts on token %d of %s, and %s on token %d", p, e.Token, e.Shard, other, t.Token)
			}
		}
	}
}

func (f *fleet) newBerth() uint64 {
	f.berths++
	return f.berths
}

// add starts a node that stands for some shards.
func (f *fleet) add(berth uint64, shards ...string) *node {
	n := &node{name: fmt.Sprint("n", len(f.nodes)+1), berth: berth, shards: shards}
	f.nodes = append(f.nodes, n)
	f.start(n)
	return n
}

// start leaves the node's last process as it is, so that one must have ended unless the node has a new berth.
func (f *fleet) start(n *node) {
	cfg := f.terms
	if cfg.Name = n.name; n.berth != 0 {
		cfg.Berth, cfg.PeerAddress = n.berth, n.name
	}
	p := f.StartNode(cfg, f.drift())
	n.Node = p
	p.OnceRegistered(func() { stand(p, n.shards...) })
}

func stand(p *world.Node, shards ...string) {
	var all []*pb.Candidacy
	for _, shard := range shards {
		all = append(all, &pb.Candidacy{Shard: shard})
	}
	p.Do(func(h *holder.Node, now mono.Instant) { h.Stand(now, all, nil) })
}

func crash(p *world.Node) {
	if p.Up() {
		p.Crash(p.Acting())
	}
}

// drift is usually at the edge of the allowance.
func (f *fleet) drift() int64 { return pick[int64](f, -world.MaxDrift, world.MaxDrift, 0) }

// holderOf returns the node whose latest process acts on a shard, and its token, or nil.
func (f *fleet) holderOf(shard string) (*node, uint64) {
	for _, n := range f.nodes {
		if i := slices.IndexFunc(n.Acting(), func(t world.Tenure) bool { return t.Shard == shard }); i >= 0 && n.Up() {
			return n, n.Acting()[i].Token
		}
	}
	return nil, 0
}

// covered reports whether a shard is led, and its sponsors are just the nodes with a berth that stand for it.
func (f *fleet) covered(shard string) bool {
	n, token := f.holderOf(shard)
	if n == nil {
		return false
	}
	var want []string
	for _, other := range f.nodes {
		if other.Up() && other.berth != 0 && slices.Contains(other.shards, shard) {
			want = append(want, other.name)
		}
	}
	if n.berth == 0 || len(want) == 1 {
		want = nil
	}
	slices.Sort(want)
	return slices.Equal(slices.Sorted(slices.Values(n.Sponsors(token))), want)
}

// await looks every few milliseconds, and reports whether something came about within the limit.
func (f *fleet) await(limit time.Duration, done func() bool) bool {
	for end := f.Now() + limit; f.err() == nil && !done(); f.Run(5 * ms) {
		if f.Now() >= end {
			return false
		}
	}
	return f.err() == nil
}

// ask puts a call to the leader, and returns nil if there is none or it dies.
func (f *fleet) ask(request proto.Message) (answer *pb.Answer) {
	done := false
	if leader := f.Leader(); leader != nil {
		leader.Call(pb.CallOf(request), func(a *pb.Answer) { answer, done = a, true })
		f.RunUntil(2*world.Promptly, func() bool { return done })
	}
	return answer
}

// order is ask, for one who does not wait.
func (f *fleet) order(request proto.Message) {
	if leader := f.Leader(); leader != nil {
		f.Logf("", "the leader is sent %T %v", request, request)
		leader.Call(pb.CallOf(request), func(*pb.Answer) {})
	}
}

func (f *fleet) status() *pb.StatusResponse { return f.ask(&pb.StatusRequest{}).GetStatus() }

func (f *fleet) explain(shard string) *pb.Lease {
	return f.ask(&pb.GetLeaseRequest{Shard: shard, Explain: true}).GetLease()
}

// link sets both directions between a process and every server.
func (f *fleet) link(p *world.Node, up, down world.Link) {
	for _, s := range f.Servers {
		*p.To(&s.Machine), *s.To(&p.Machine) = up, down
	}
}

var cut, sound = world.Link{Cut: true}, world.Link{}

func (f *fleet) stopServers() {
	for _, s := range f.Servers {
		s.Kill()
	}
}

func (f *fleet) startServers() {
	for _, s := range f.Servers {
		s.Start()
	}
}

func (f *fleet) disks() (all []*world.Disk) {
	for _, s := range f.Servers {
		all = append(all, s.Disk())
	}
	return all
}

// putBack takes every server back to an old disk, unseen.
func (f *fleet) putBack(disks []*world.Disk) {
	f.Fork()
	f.firstSafe = 1 << 40 // An accepted loss raises the revision to the wall clock in microseconds.
	for _, s := range f.Servers {
		s.PowerOff()
	}
	f.LoseLate()
	f.Run(100 * ms) // Until no envelope of the lost history is on its way.
	for i, s := range f.Servers {
		s.RestoreBlocks(disks[i])
	}
	f.startServers()
}

func (f *fleet) between(least, most time.Duration) time.Duration {
	return f.Draw(world.Range{Min: least, Max: most})
}

func pick[T any](f *fleet, from ...T) T { return from[f.Rand.IntN(len(from))] }
