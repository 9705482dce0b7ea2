package placement

import (
	"fmt"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/lease"
	"tenure/internal/process/hugepages"
)

// restart has the first so many nodes register and stand again, in no order, at an even rate over some time. It returns once all have.
func (f *failover) restart(nodes int, over time.Duration) {
	all, began, next := f.leaderState.Nodes()[:nodes], f.now, 0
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
			f.send(&pb.RegisterRequest{Node: all[i].Name, IfNoneSince: new(f.leaderState.Revision()), HeartbeatInterval: durationpb.New(time.Second)})
			registering = append(registering, i)
		}
		return next == nodes && len(registering) == 0
	})
}

func (f *failover) wait(d time.Duration) {
	until := f.now.Add(d)
	f.runUntil(func() bool { return f.now >= until })
}

// darkFleet has just lost all of its nodes.
func darkFleet(nodes, shards int) *failover {
	f := newFailover(nodes, shards)
	f.useRosters()
	f.fixedTurns = true
	f.wait(time.Second)
	f.kill(nodes)
	return f
}

// unmeasured counts the shards of which some member has restarted since the known position was read.
func (f *failover) unmeasured() (count int) {
	for id := range f.leaderState.LastShard() {
		if !f.leaderState.Uneventful(id + 1) {
			count++
		}
	}
	return count
}

func (f *failover) idle() bool {
	return f.chooser.probes.toVisit == 0 && len(f.inbox) == 0 && f.leaderState.MayMeasure()
}

// drain has the first so many nodes drained, and returns how many leases they had.
func (f *failover) drain(nodes int) (leases int) {
	f.yieldable = map[uint64]string{}
	for _, n := range f.leaderState.Nodes()[:nodes] {
		f.send(&pb.DrainRequest{Node: n.Name})
		for _, id := range n.Held {
			f.yieldable[uint64(f.leaderState.Shard(id).Token)] = f.leaderState.Shard(id).Name
		}
	}
	return len(f.yieldable)
}

// measure reports the loop's time for each shard, and how long a part of a story has taken.
func (f *failover) measure(b *testing.B, part string, shards int, story func()) {
	runtime.GC()
	f.busy, f.calls, f.part, f.fixedTurns = 0, 0, part, false
	began := f.now
	story()
	b.ReportMetric(float64(f.busy.Nanoseconds())/float64(shards), "ns/shard-"+part)
	b.ReportMetric(f.now.Sub(began).Seconds(), "s-"+part)
	b.ReportMetric(float64(f.calls)/float64(shards), "calls/shard-"+part)
}

// within is runUntil for a test, whose turns take a millisecond each.
func (f *failover) within(t *testing.T, limit time.Duration, what string, done func() bool) {
	t.Helper()
	until := f.now.Add(limit)
	f.fixedTurns = true
	if f.runUntil(func() bool { return done() || f.now > until }); !done() {
		t.Fatalf("%s has taken over %v; the leader says %+v", what, limit, f.chooser.Progress(f.now))
	}
}

func TestAFleetThatRestartsIsAuctionedWithFewCallsAndThenReadAfresh(t *testing.T) {
	const nodes, shards = 600, 30_000
	f := darkFleet(nodes, shards)
	f.within(t, 5*time.Second, "the expiry", func() bool { return f.leaderState.Leases() == 0 })
	if p := f.chooser.Progress(f.now); p.Unled != shards || f.chooser.vacancies.count > 0 || len(f.chooser.Explainer().SomeUnled(f.now)) == 0 {
		t.Fatalf("%d shards count as unled, and %d have vacancies", p.Unled, f.chooser.vacancies.count)
	}
	f.wait(5 * time.Second)
	f.calls = 0
	f.restart(nodes, time.Second)
	f.within(t, time.Second/2, "the grants", func() bool { return f.leaderState.Leases() == shards })
	if f.asked["roster"] > 3*shards*11/10 || f.calls > shards {
		t.Errorf("it took %d calls, and these questions: %v", f.calls, f.asked)
	}
	f.within(t, 2*time.Second, "the fresh reading", func() bool { return f.unmeasured() == 0 })
	if p := f.chooser.Progress(f.now); p != (Progress{Filled: shards}) || f.asked["canvass"] > shards*12/10 || len(f.chooser.reports.all) > 0 {
		t.Errorf("the leader says %+v, keeps %d reports, and has put these questions: %v", p, len(f.chooser.reports.all), f.asked)
	}
}

func TestAShardWhoseMemberStaysAwayFromACrowdSaysSoAndHasAForcedSuccessor(t *testing.T) {
	const nodes, shards = 600, 6000
	f := darkFleet(nodes, shards)
	f.within(t, 5*time.Second, "the expiry", func() bool { return f.leaderState.Leases() == 0 })
	f.wait(5 * time.Second)
	f.restart(nodes-1, time.Second)
	missing := f.leaderState.Nodes()[nodes-1]
	if why := f.chooser.Explainer().whyUnled(f.now, missing.Stands[0]); !strings.Contains(why, "coming back") {
		t.Errorf("while the crowd returns, %s", why)
	}
	f.within(t, returnGap+time.Second, "the explanation", func() bool {
		return !slices.ContainsFunc(missing.Stands, func(id lease.ShardID) bool {
			return !strings.Contains(f.chooser.Explainer().whyUnled(f.now, id), "it waits for "+missing.Name) || f.chooser.ForcedSuccessor(f.now, id) == ""
		})
	})
	if unled := f.chooser.Progress(f.now).Unled; unled != len(missing.Stands) || f.leaderState.Leases() != shards-unled {
		t.Errorf("%d shards count as unled and %d are led, and the missing node has %d", unled, f.leaderState.Leases(), len(missing.Stands))
	}
}

// None has restarted, so two members are enough, though the leader has not looked at the shard when the second came back.
func TestAFleetThatWasCutOffIsLedAgainThoughAZoneStaysAway(t *testing.T) {
	const nodes, shards = 600, 30_000
	f := darkFleet(nodes, shards)
	f.within(t, 5*time.Second, "the expiry", func() bool { return f.leaderState.Leases() == 0 })
	f.wait(5 * time.Second)
	clear(f.dead)
	f.kill(nodes / 3)
	f.within(t, 3*time.Second, "the grants", func() bool { return f.leaderState.Leases() == shards })
}

// stop has the first so many nodes withdraw and give up their leases in good order, all at once. It returns how many those were.
func (f *failover) stop(nodes int) (leases int) {
	f.yieldable = map[uint64]string{}
	for _, n := range f.leaderState.Nodes()[:nodes] {
		all := &pb.Notice{}
		for _, id := range n.Held {
			s := f.leaderState.Shard(id)
			f.yieldable[uint64(s.Token)], all.Yield = s.Name, append(all.Yield, uint64(s.Token))
		}
		f.send(&pb.StandRequest{Node: n.Name, Incarnation: n.Incarnation, WithdrawAll: true})
		f.answer(n, all)
	}
	return f.kill(nodes)
}

func TestAZoneThatStopsInGoodOrderIsAuctionedAndItsStandbysGoOnReceiving(t *testing.T) {
	const nodes, shards = 600, 120_000
	f := newFailover(nodes, shards)
	f.fixedTurns = true
	f.useRosters()
	f.wait(time.Second)
	leases := f.stop(nodes / 3)
	f.within(t, time.Second, "the grants", func() bool { return f.chooser.Progress(f.now).Filled == uint64(leases) })
	if f.asked["roster"] < leases || f.asked["receiving"] != f.asked["roster"] {
		t.Errorf("%d shards took these questions: %v", leases, f.asked)
	}
}

func TestADrainOfAZoneSoundsOutNoFasterThanItIsAnswered(t *testing.T) {
	const nodes, shards = 300, 60_000
	f := newFailover(nodes, shards)
	f.fixedTurns = true
	f.useRosters()
	f.wait(time.Second)
	f.drain(nodes / 3)
	f.mute = true
	f.wait(repeatEvery / 2)
	if asked := f.asked["canvass"]; asked == 0 || asked > 8*busyBacklog {
		t.Errorf("%d questions have been put, and none has been answered", asked)
	}
	f.mute = false
	f.within(t, 5*time.Second, "the drain", func() bool { return len(f.yieldable) == 0 && f.leaderState.Leases() == shards })
}

// BenchmarkMassEvents times the leader's loop in the mass events other than a lost zone, in a wide fleet and in a dense one. Use -benchtime 1x.
func BenchmarkMassEvents(b *testing.B) {
	hugepages.Use(1<<31 - 1)
	for _, size := range [][2]int{{4998, 500_000}, {19_998, 2_000_000}, {600, 2_000_000}} {
		nodes, shards := size[0], size[1]
		b.Run(fmt.Sprint("restart/", nodes), func(b *testing.B) {
			for b.Loop() {
				f := darkFleet(nodes, shards)
				f.measure(b, "expiry", shards, func() { f.runUntil(func() bool { return f.leaderState.Leases() == 0 }) })
				f.wait(5 * time.Second)
				f.measure(b, "return", shards, func() {
					f.restart(nodes, 3*time.Second)
					f.runUntil(func() bool { return f.leaderState.Leases() == shards })
				})
				f.measure(b, "reading", shards, func() { f.runUntil(f.idle) })
			}
		})
		b.Run(fmt.Sprint("stop/", nodes), func(b *testing.B) {
			for b.Loop() {
				f := newFailover(nodes, shards)
				f.useRosters()
				f.wait(time.Second)
				leases := f.stop(nodes / 3)
				f.measure(b, "stop", leases, func() {
					f.runUntil(func() bool { return f.chooser.Progress(f.now).Filled >= uint64(leases) })
				})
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
