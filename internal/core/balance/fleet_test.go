package balance

import (
	"fmt"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/lease"
	"tenure/internal/core/mono"
	"tenure/internal/core/placement"
	"tenure/internal/core/registry"
	"tenure/internal/core/timing"
	"tenure/internal/core/wire"
)

// A fleet is a leader whose log commits at once, and nodes that answer its notices a tick later.
type fleet struct {
	t           testing.TB
	now         mono.Instant
	leaderState *registry.LeaderState
	chooser     *placement.Chooser
	balancer    *Balancer
	busy        bool

	nodes    map[string]*replica
	inFlight []letter
	asked    map[uint64]bool // The tokens whose holders have been asked to yield.
	shards   int
	releases int
}

type letter struct {
	to     lease.NodeID
	notice *pb.Notice
}

// A replica is how one node behaves. Every shard's position is the time in milliseconds, so none is ever at rest.
type replica struct {
	lag                            time.Duration
	dead, declines, stubborn, sick bool
}

func newFleet(t testing.TB, nodes ...string) *fleet {
	f := &fleet{t: t, leaderState: registry.NewTable(&wire.Head{}).TakeOffice(0), nodes: map[string]*replica{}, asked: map[uint64]bool{}}
	f.elect()
	for _, name := range nodes {
		f.nodes[name] = &replica{}
		f.apply(&pb.Call{Request: &pb.Call_Register{Register: &pb.RegisterRequest{Node: name, Zone: "zone-" + name[:1]}}})
	}
	return f
}

func (f *fleet) elect() {
	f.chooser = placement.New(f.now, f.leaderState, func(lease.NodeID) bool { return true })
	f.balancer = New(f.now, f.leaderState, f.chooser)
}

func (f *fleet) apply(c *pb.Call, choices ...*wire.Choice) {
	f.leaderState.Propose(&wire.Command{Kind: &wire.Command_Call{Call: c}, Choices: choices})
	f.commit()
}

func (f *fleet) commit() {
	for _, cmd := range f.leaderState.TakeProposals() {
		if refusal := f.leaderState.Apply(f.now, cmd).GetRefusal(); refusal != nil {
			f.t.Fatal(refusal)
		}
	}
	f.chooser.Changed(f.now, f.leaderState.TakeChanges())
}

func (f *fleet) incarnation(node string) uint64 { return f.leaderState.NodeNamed(node).Incarnation }

// add makes so many shards that the first of their candidates holds, and returns their names.
func (f *fleet) add(count int, candidates ...string) (shards []string) {
	for range count {
		f.shards++
		shard := fmt.Sprint("s", f.shards)
		f.acquire(candidates[0], shard)
		for _, node := range candidates {
			f.stand(node, &pb.Candidacy{Shard: shard})
		}
		shards = append(shards, shard)
	}
	return shards
}

func (f *fleet) stand(node string, c *pb.Candidacy) {
	f.apply(&pb.Call{Request: &pb.Call_Stand{Stand: &pb.StandRequest{Node: node, Incarnation: f.incarnation(node), Candidacies: []*pb.Candidacy{c}}}})
}

func (f *fleet) acquire(node, shard string, choices ...*wire.Choice) {
	f.apply(&pb.Call{Request: &pb.Call_Acquire{Acquire: &pb.AcquireRequest{Shard: shard, Node: node, Incarnation: f.incarnation(node), Ttl: durationpb.New(10 * time.Second)}}}, choices...)
}

func (f *fleet) release(shard string) {
	l := f.leaderState.Lease(shard)
	f.releases++
	f.apply(pb.CallOf(&pb.ReleaseRequest{Shard: shard, Token: l.Token, Node: l.Holder, Incarnation: f.incarnation(l.Holder)}))
}

func (f *fleet) ask(mode pb.RebalanceRequest_Mode, rate uint32) {
	f.apply(pb.CallOf(&pb.RebalanceRequest{Mode: mode, Rate: rate}))
}

func (f *fleet) status() *pb.Rebalancing { return f.balancer.Status(f.now) }

// rebalance makes a single run.
func (f *fleet) rebalance() {
	f.t.Helper()
	f.ask(pb.RebalanceRequest_ONCE, 0)
	f.until("the run ends", func() bool { return f.status().Once == nil })
}

func (f *fleet) plan() (plan *pb.RebalanceResponse) {
	f.t.Helper()
	f.tick()
	began := f.now
	f.until("there is a plan", func() bool {
		plan = f.balancer.DryRun(f.now, "", f.now.Sub(began))
		return plan.Balance != nil
	})
	return plan
}

func (f *fleet) until(what string, done func() bool) {
	f.t.Helper()
	for end := f.now.Add(20 * time.Minute); !done(); f.tick() {
		if f.now > end {
			f.t.Fatalf("it never comes about that %s: %v", what, f.status())
		}
	}
}

func (f *fleet) run(d time.Duration) {
	for end := f.now.Add(d); f.now < end; {
		f.tick()
	}
}

// runWithExpiry is run, in which the leases of a dead node run out.
func (f *fleet) runWithExpiry(d time.Duration) {
	for end := f.now.Add(d); f.now < end; f.run(time.Second) {
		for _, n := range f.leaderState.Nodes() {
			renewal := &pb.RenewRequest{Node: n.Name, Incarnation: n.Incarnation}
			for _, id := range n.Held {
				s := f.leaderState.Shard(id)
				renewal.Leases = append(renewal.Leases, &pb.RenewRequest_Held{Shard: s.Name, Token: uint64(s.Token)})
			}
			if !f.nodes[n.Name].dead {
				f.leaderState.Renew(f.now, pb.CallOf(renewal))
			}
		}
		f.leaderState.Sweep(f.now, false)
	}
}

func (f *fleet) tick() {
	f.now = f.now.Add(timing.Tick)
	if f.now.Sub(0)%(100*time.Millisecond) == 0 {
		f.heartbeats()
	}
	arrived := f.inFlight
	f.inFlight = nil
	for _, l := range arrived {
		f.hear(f.leaderState.Node(l.to), l.notice)
	}
	f.chooser.Tick(f.now)
	f.balancer.Tick(f.now, f.busy)
	f.commit()
	send := func(to lease.NodeID, n *pb.Notice) { f.inFlight = append(f.inFlight, letter{to, n}) }
	f.chooser.TakeNotices(f.now, send)
}

func (f *fleet) heartbeats() {
	for _, n := range f.leaderState.Nodes() {
		for f.nodes[n.Name].sick && len(n.Held) > 0 {
			f.release(f.leaderState.Shard(n.Held[0]).Name)
		}
		if !f.nodes[n.Name].dead {
			f.leaderState.Renew(f.now, &pb.Call{Request: &pb.Call_Heartbeat{Heartbeat: &pb.HeartbeatRequest{Node: n.Name, Incarnation: n.Incarnation}}})
		}
	}
}

func (f *fleet) hear(n *lease.Node, notice *pb.Notice) {
	r := f.nodes[n.Name]
	if r.dead {
		return
	}
	for _, shard := range notice.Canvass {
		position := uint64((time.Hour + f.now.Sub(0) - r.lag).Milliseconds())
		bids := []*pb.BidRequest_Bid{{Shard: shard, Position: position, Decline: r.declines, CanvassedAt: notice.Revision}}
		f.chooser.Bid(f.now, n, bids)
		f.balancer.Bid(f.now, n, bids)
	}
	for _, shard := range notice.Invite {
		if verdicts, choices := f.chooser.Permits(f.now, []lease.ShardID{f.leaderState.ShardNamed(shard)}, n.ID); verdicts[0] {
			f.acquire(n.Name, shard, choices...)
		}
	}
	for _, token := range notice.Yield {
		f.asked[token] = true
		for _, id := range n.Held {
			if s := f.leaderState.Shard(id); uint64(s.Token) == token && !r.stubborn {
				f.release(s.Name)
				break
			}
		}
	}
}

// expect takes the loads of the nodes, in the order of their names, and how often a shard has been released.
func (f *fleet) expect(releases int, loads ...int) {
	f.t.Helper()
	var have []int
	for _, n := range f.leaderState.Nodes() {
		have = append(have, len(n.Held))
	}
	if fmt.Sprint(have) != fmt.Sprint(loads) || f.releases != releases {
		f.t.Fatalf("the loads are %v after %d releases, want %v after %d", have, f.releases, loads, releases)
	}
}
