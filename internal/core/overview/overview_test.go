package overview

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/lease"
	"tenure/internal/core/mono"
	"tenure/internal/core/placement"
	"tenure/internal/core/wire"
)

const ttl = 10 * time.Second

// A fleet is some nodes under one leader. They keep their leases until they are silenced.
type fleet struct {
	*Observer
	t      testing.TB
	now    mono.Instant
	silent map[string]bool
}

func newFleet(t testing.TB) *fleet {
	office := lease.NewTable(&wire.Head{}).TakeOffice(0)
	chooser := placement.New(0, office, func(lease.NodeID) bool { return true })
	return &fleet{Observer: New(time.Time{}, office, chooser), t: t, silent: map[string]bool{}}
}

// commit applies what has been proposed, as one update.
func (f *fleet) commit(calls ...*pb.Call) {
	for _, c := range calls {
		f.office.Propose(&wire.Command{Kind: &wire.Command_Call{Call: c}})
	}
	for _, cmd := range f.office.TakeProposals() {
		if refusal := f.office.Apply(f.now, cmd).GetRefusal(); refusal != nil {
			f.t.Fatal(refusal)
		}
	}
	changes := f.office.TakeChanges()
	f.chooser.Changed(f.now, changes)
	f.Changed(f.now, time.Time{}, changes)
}

// join registers a node, which takes so many shards named after it.
func (f *fleet) join(node, zone string, shards int) {
	f.commit(&pb.Call{Request: &pb.Call_Register{Register: &pb.RegisterRequest{Node: node, Zone: zone}}})
	var calls []*pb.Call
	for i := range shards {
		calls = append(calls, f.acquire(node, fmt.Sprint(node, "/", i)))
	}
	f.commit(calls...)
}

func (f *fleet) incarnation(node string) uint64 { return f.office.NodeNamed(node).Incarnation }

func (f *fleet) acquire(node, shard string) *pb.Call {
	return &pb.Call{Request: &pb.Call_Acquire{Acquire: &pb.AcquireRequest{Shard: shard, Node: node, Incarnation: f.incarnation(node), Ttl: durationpb.New(ttl)}}}
}

func (f *fleet) die(node string) *pb.Call {
	all := &pb.DeregisterRequest_ReleaseAll{ReleaseAll: true}
	return &pb.Call{Request: &pb.Call_Deregister{Deregister: &pb.DeregisterRequest{Node: node, Incarnation: f.incarnation(node), Release: all}}}
}

func (f *fleet) run(d time.Duration) {
	for end := f.now.Add(d); f.now < end; {
		f.now = f.now.Add(100 * time.Millisecond)
		for _, n := range f.office.Nodes() {
			if !f.silent[n.Name] {
				f.office.Renew(f.now, &pb.Call{Request: &pb.Call_Heartbeat{Heartbeat: &pb.HeartbeatRequest{Node: n.Name, Incarnation: n.Incarnation, KeepAll: true}}})
			}
		}
		f.office.Sweep(f.now, false)
		f.commit()
	}
}

func (f *fleet) expectFailovers(want ...string) {
	f.t.Helper()
	var got []string
	for _, o := range f.survey(f.now).Failovers {
		got = append(got, fmt.Sprintf("%v of %s (%d): vacant after %v, %d of %d led after %v",
			o.Cause, o.Node, o.Nodes, o.VacantAfter.AsDuration(), o.LedAgain, o.Shards, o.Took.AsDuration()))
	}
	if !slices.Equal(got, want) {
		f.t.Fatalf("the failovers are %q, want %q", got, want)
	}
}

func TestAFailoverIsTimedFromTheLastRenewalToTheLastGrant(t *testing.T) {
	f := newFleet(t)
	f.join("a", "", 2)
	f.join("b", "", 1)
	f.join("heir", "", 0)
	f.run(time.Minute)
	f.silent["a"] = true
	f.run(300 * time.Millisecond)
	f.silent["b"] = true
	f.run(10700 * time.Millisecond)
	f.expectFailovers("EXPIRED of a (2): vacant after 10.2s, 0 of 3 led after 0s")
	f.commit(f.acquire("heir", "a/0"), f.acquire("heir", "b/0"))
	f.expectFailovers("EXPIRED of a (2): vacant after 10.2s, 2 of 3 led after 11s")
	f.run(4 * time.Second)
	f.commit(f.acquire("heir", "a/1"))
	f.expectFailovers("EXPIRED of a (2): vacant after 10.2s, 3 of 3 led after 15s")
	if want := 11*time.Second + 10700*time.Millisecond + 15*time.Second; f.Totals.Sum != want || f.Totals.Buckets[slices.Index(Bounds[:], 11)] != 2 {
		t.Errorf("the totals are %+v, want a sum of %v and two in the bucket of 11 s", f.Totals, want)
	}
}

func TestAReleaseIsNoFailoverAndALostGrantIsNoSuccessor(t *testing.T) {
	f := newFleet(t)
	f.join("a", "", 1)
	f.commit(&pb.Call{Request: &pb.Call_Release{Release: &pb.ReleaseRequest{Shard: "a/0", Token: f.office.Lease("a/0").Token, Node: "a", Incarnation: f.incarnation("a")}}})
	f.expectFailovers()
	f.commit(f.acquire("a", "a/0"), f.die("a"))
	f.expectFailovers("ENDED of a (1): vacant after 0s, 0 of 1 led after 0s")
}

func TestShardsThatAreNeverLedAgainDoNotPileUp(t *testing.T) {
	f := newFleet(t)
	for i := range 3 * examples {
		f.join(fmt.Sprint("n", i), "", 1)
		f.commit(f.die(fmt.Sprint("n", i)))
		f.now = f.now.Add(together)
	}
	if len(f.vacant) != examples || f.survey(f.now).Failovers[0].Node != fmt.Sprint("n", 3*examples-1) {
		t.Errorf("%d shards are followed, of %v", len(f.vacant), f.survey(f.now).Failovers)
	}
	var huge lease.Changes
	for i := range maxFollowed + 1 {
		huge.Losses = append(huge.Losses, lease.Loss{Shard: fmt.Sprint(i)})
	}
	f.Changed(f.now, time.Time{}, huge)
	if len(f.vacant) != maxFollowed || len(f.recent) != 1 {
		t.Errorf("%d shards are followed, of %d failovers", len(f.vacant), len(f.recent))
	}
}

func TestAnOverviewDoesNotGrowWithTheFleet(t *testing.T) {
	f := newFleet(t)
	for i := range 100 {
		name := fmt.Sprintf("n%02d", i)
		f.join(name, fmt.Sprint("zone-", i%50), i)
		f.silent[name] = i%2 == 1
	}
	f.run(2 * time.Second)
	for i := range 2 * examples {
		shard := fmt.Sprint("n98/", i)
		f.office.Revoke(&pb.RevokeRequest{Shard: shard, Token: f.office.Lease(shard).Token})
		f.commit()
	}
	view := f.Overview(f.now)
	got := fmt.Sprint(len(view.Unled), view.SilentNodes, len(view.Silent), len(view.Zones), view.OtherZones.Nodes, len(view.Spread.Nodes), view.Spread.Leases)
	if want := "16 50 16 32 36 25 2450"; got != want {
		t.Errorf("the overview counts %s, want %s", got, want)
	}
	got = fmt.Sprint([]string{view.Silent[0].Node.Name, view.Silent[15].Node.Name, view.Spread.Fewest.Name, view.Spread.Most.Name, view.Unled[0].Trouble})
	if want := "[n99 n69 n00 n98 it has been revoked from n98, and the lease runs out in 10.1s]"; got != want {
		t.Errorf("the overview names %s, want %s", got, want)
	}
	if f.Overview(f.now.Add(goodFor-1)) != view || f.Overview(f.now.Add(goodFor)) == view {
		t.Errorf("an overview is not made just once in %v", goodFor)
	}
}

// An overview holds up the leader's loop for this long.
func BenchmarkOverview(b *testing.B) {
	for _, size := range []struct{ nodes, shards int }{{4000, 30}, {131072, 1}} {
		f := newFleet(b)
		for i := range size.nodes {
			f.join(fmt.Sprintf("db-%06d", i), fmt.Sprint("zone-", i%3), size.shards)
		}
		b.Run(fmt.Sprint(size.nodes, " nodes"), func(b *testing.B) {
			for b.Loop() {
				f.survey(f.now)
			}
		})
	}
}

// Following a failover costs the leader this much for each shard.
func BenchmarkFailover(b *testing.B) {
	var lost, granted lease.Changes
	for i := range 40_000 {
		shard := fmt.Sprint("orders/", i)
		lost.Losses = append(lost.Losses, lease.Loss{Shard: shard, Node: fmt.Sprint("db-", i/30)})
		granted.Holders = append(granted.Holders, lease.HolderChange{Shard: shard, Token: 1})
	}
	for b.Loop() {
		f := newFleet(b)
		f.Changed(0, time.Time{}, lost)
		f.Changed(0, time.Time{}, granted)
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N*len(lost.Losses)), "ns/shard")
}
