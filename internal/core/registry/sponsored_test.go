package registry

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/lease"
	"tenure/internal/core/mono"
	"tenure/internal/core/timing"
	"tenure/internal/core/wire"
)

// A zonedFleet has three zones, and each shard has a replica at a random node of each. It counts the leader's time, apart from heartbeats.
type zonedFleet struct {
	*LeaderState
	now     mono.Instant
	lost    bool // The first zone.
	rosters map[lease.NodeID]*pb.Rounds

	busy             time.Duration
	notices, retract int
}

func newZonedFleet(nodes, shards int, berth uint64) *zonedFleet {
	t, rng := NewTable(&wire.Head{}), rand.New(rand.NewPCG(1, 0))
	t.GoBy(wire.Rules)
	apply := func(request proto.Message) {
		t.Apply(0, &wire.Command{Kind: &wire.Command_Call{Call: pb.CallOf(request)}})
	}
	stands, accepts := make([][]*pb.Candidacy, nodes), make([][]string, nodes)
	for i := range shards {
		name := fmt.Sprint("shard", i)
		for zone := range 3 {
			n := 3*rng.IntN(nodes/3) + zone
			if stands[n] = append(stands[n], &pb.Candidacy{Shard: name}); zone == i%3 {
				accepts[n] = append(accepts[n], name)
			}
		}
	}
	for i := range nodes {
		name := fmt.Sprint("node", i)
		apply(&pb.RegisterRequest{Node: name, Berth: berth, PeerAddress: name})
		apply(&pb.StandRequest{Node: name, Incarnation: t.Revision(), Candidacies: stands[i]})
	}
	for i, n := range t.Nodes() {
		apply(&pb.AcceptRequest{Node: n.Name, Incarnation: n.Incarnation, Shards: accepts[i], Ttl: durationpb.New(3 * time.Second), RequestId: 1})
	}
	t.TakeChanges()
	return &zonedFleet{LeaderState: t.TakeOffice(0), rosters: map[lease.NodeID]*pb.Rounds{}}
}

type post struct {
	to      []lease.NodeID
	notices []*pb.Notice
}

func (*post) Reaches(lease.NodeID) bool { return true }

func (p *post) Notify(n lease.NodeID, notice *pb.Notice) {
	p.to, p.notices = append(p.to, n), append(p.notices, notice)
}

func (f *zonedFleet) tick() {
	const ticksInBeat = int(fleetBeat / timing.Tick)
	f.now = f.now.Add(timing.Tick)
	var retractions []*pb.RetractRequest
	for i := int(f.now.Sub(0)/timing.Tick) % ticksInBeat; i < len(f.Nodes()); i += ticksInBeat {
		if n := f.Nodes()[i]; !f.lost || i%3 != 0 {
			f.Renew(f.now, &pb.Call{Request: &pb.Call_Heartbeat{Heartbeat: &pb.HeartbeatRequest{Node: n.Name, Incarnation: n.Incarnation, KeepAll: true}}})
			if r := f.rosters[n.ID]; r != nil {
				retractions = append(retractions, &pb.RetractRequest{Node: n.Name, Incarnation: n.Incarnation, Holders: r.Holders, Rounds: r.Rounds, AgeUs: slices.Repeat([]uint64{60e6}, len(r.Holders))})
				delete(f.rosters, n.ID)
			}
		}
	}
	post := &post{}
	began := time.Now()
	for _, r := range retractions {
		f.Failsafe.Retract(f.now, r)
	}
	f.Sweep(f.now, false)
	f.Failsafe.Tick(f.now, false, post)
	ids, notices := post.to, post.notices
	for i, notice := range notices {
		if n, tokens := f.Node(ids[i]), notice.GetOutdated().GetTokens(); tokens != nil {
			r := &pb.SponsorRequest{Node: n.Name, Incarnation: n.Incarnation, Tokens: tokens, ListedAt: make([]uint64, len(tokens))}
			f.Propose(&wire.Command{Kind: &wire.Command_Call{Call: &pb.Call{Request: &pb.Call_Sponsor{Sponsor: r}}}})
		}
	}
	for _, cmd := range f.TakeProposals() {
		f.Apply(f.now, cmd)
	}
	f.TakeChanges()
	f.busy += time.Since(began)
	f.notices, f.retract = f.notices+len(notices), f.retract+len(retractions)
	for i, notice := range notices {
		if notice.Retract != nil {
			proto.Merge(notice.Retract, f.rosters[ids[i]])
			f.rosters[ids[i]] = notice.Retract
		}
	}
}

// until returns how long the leader was busy, in milliseconds.
func (f *zonedFleet) until(done func() bool) float64 {
	for f.busy = 0; !done(); {
		f.tick()
	}
	return f.busy.Seconds() * 1000
}

func (f *zonedFleet) after(d time.Duration) func() bool {
	end := f.now.Add(d)
	return func() bool { return f.now >= end }
}

func heapMB() float64 {
	var m runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&m)
	return float64(m.HeapAlloc) / 1e6
}

// BenchmarkSponsoredFleet is the leader's cost of two million leases with sponsors and without, up to the expiry of a lost zone's.
func BenchmarkSponsoredFleet(b *testing.B) {
	const nodes, shards = 19_998, 1_999_998
	for berth, name := range []string{"without", "with"} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				f := newZonedFleet(nodes, shards, uint64(berth))
				before := heapMB()
				b.ReportMetric(f.until(f.after(13*time.Second)), "ms-to-list")
				b.ReportMetric(heapMB()-before, "MB-more")
				b.ReportMetric(f.until(f.after(10*time.Second)), "ms-in-10s-idle")
				if berth != 0 && f.Failsafe.Status().Covered != shards {
					b.Fatalf("the status is {%v}", f.Failsafe.Status())
				}
				lostAt := f.now
				f.lost, f.notices = true, 0
				b.ReportMetric(f.until(f.after(2500*time.Millisecond)), "ms-in-the-wait")
				b.ReportMetric(f.until(func() bool { return f.Leases() == shards/3*2 }), "ms-to-expire")
				b.ReportMetric(f.now.Sub(lostAt).Seconds(), "s-to-last-expiry")
				b.ReportMetric(float64(f.notices), "rosters")
				b.ReportMetric(float64(f.retract), "retractions")
			}
		})
	}
}

func TestALostZonesLeasesEndAsSoonWithSponsorsAsWithout(t *testing.T) {
	const shards = 3000
	var took [2]time.Duration
	for berth := range took {
		f := newZonedFleet(30, shards, uint64(berth))
		f.until(f.after(3 * time.Second))
		if status := f.Failsafe.Status(); int(status.GetCovered()) != berth*shards {
			t.Fatalf("the status is {%v}", status)
		}
		lostAt, tooLong := f.now, f.after(time.Minute)
		f.lost = true
		f.until(func() bool { return f.Leases() == shards/3*2 || tooLong() })
		took[berth] = f.now.Sub(lostAt)
	}
	if took[1] != took[0] {
		t.Errorf("they take %v, and %v without", took[1], took[0])
	}
}
