package placement

import (
	"fmt"
	"runtime"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	pb "tenure/api/tenure/v1"
	"tenure/internal/hugepages"
)

// restart has the first so many nodes register and stand again, in no order, at an even rate over some time. It returns once all have.
func (f *failover) restart(nodes int, over time.Duration) {
	all, began, next := f.office.Nodes()[:nodes], f.now, 0
	digests := make([]*pb.CandidacyDigest, nodes)
	for i := range all {
		digests[i] = pb.DigestOf(f.stands[i])
	}
	var registering []int
	f.runUntil(func() bool {
		waiting := registering[:0]
		for _, i := range registering {
			if n := all[i]; n.Unconfirmed {
				delete(f.dead, n.ID)
				f.chooser.TakesRosters(f.now, n.ID, true)
				f.send(&pb.StandRequest{Node: n.Name, Incarnation: n.Incarnation, AsBefore: digests[i]})
			} else {
				waiting = append(waiting, i)
			}
		}
		for registering = waiting; next < nodes && f.now.Sub(began) >= over*time.Duration(next)/time.Duration(nodes); next++ {
			i := next * 7919 % nodes
			f.send(&pb.RegisterRequest{Node: all[i].Name, IfNoneSince: new(f.office.Revision()), HeartbeatInterval: durationpb.New(time.Second)})
			registering = append(registering, i)
		}
		return next == nodes && len(registering) == 0
	})
}

func (f *failover) wait(d time.Duration) {
	until := f.now.Add(d)
	f.runUntil(func() bool { return f.now >= until })
}

// darkFleet has lost all of its nodes, long enough ago for every lease to have ended.
func darkFleet(nodes, shards int) *failover {
	f := newFailover(nodes, shards)
	f.useRosters()
	f.wait(time.Second)
	f.kill(nodes)
	return f
}

// unmeasured counts the shards of which some member has restarted since the known position was read.
func (f *failover) unmeasured() (count int) {
	for id := range f.office.LastShard() {
		if !f.office.Uneventful(id + 1) {
			count++
		}
	}
	return count
}

func (f *failover) idle() bool {
	return f.chooser.probes.toVisit == 0 && len(f.inbox) == 0 && f.office.MayMeasure()
}

// drain has the first so many nodes drained, and returns how many leases they had.
func (f *failover) drain(nodes int) (leases int) {
	f.yieldable = map[uint64]string{}
	for _, n := range f.office.Nodes()[:nodes] {
		f.send(&pb.DrainRequest{Node: n.Name})
		for _, id := range n.Held {
			f.yieldable[uint64(f.office.Shard(id).Token)] = f.office.Shard(id).Name
		}
	}
	return len(f.yieldable)
}

// measure reports the loop's time for each shard, and how long a part of a story has taken.
func (f *failover) measure(b *testing.B, part string, shards int, story func()) {
	runtime.GC()
	f.busy, f.calls, f.part = 0, 0, part
	began := f.now
	story()
	b.ReportMetric(float64(f.busy.Nanoseconds())/float64(shards), "ns/shard-"+part)
	b.ReportMetric(f.now.Sub(began).Seconds(), "s-"+part)
	b.ReportMetric(float64(f.calls)/float64(shards), "calls/shard-"+part)
}

// BenchmarkMassEvents times the leader's loop in the mass events other than a lost zone, in a wide fleet and in a dense one. Use -benchtime 1x.
func BenchmarkMassEvents(b *testing.B) {
	hugepages.Use(1<<31 - 1)
	for _, size := range [][2]int{{4998, 500_000}, {19_998, 2_000_000}, {600, 2_000_000}} {
		nodes, shards := size[0], size[1]
		b.Run(fmt.Sprint("restart/", nodes), func(b *testing.B) {
			for b.Loop() {
				f := darkFleet(nodes, shards)
				f.measure(b, "expiry", shards, func() { f.runUntil(func() bool { return f.office.Leases() == 0 }) })
				f.wait(5 * time.Second)
				f.measure(b, "return", shards, func() {
					f.restart(nodes, 3*time.Second)
					f.runUntil(func() bool { return f.office.Leases() == shards })
				})
				f.measure(b, "reading", shards, func() { f.runUntil(f.idle) })
			}
		})
		b.Run(fmt.Sprint("drain/", nodes), func(b *testing.B) {
			for b.Loop() {
				f := newFailover(nodes, shards)
				f.useRosters()
				f.wait(time.Second)
				leases := f.drain(nodes / 10)
				f.measure(b, "drain", leases, func() {
					f.runUntil(func() bool { return f.chooser.Progress(f.now).Filled >= uint64(leases) })
				})
			}
		})
	}
}
