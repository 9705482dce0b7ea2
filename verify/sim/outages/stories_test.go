package outages

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/holder"
	"tenure/internal/core/mono"
	"tenure/verify/sim/world"
)

const shard, ttl = "orders", 3 * time.Second

// A story has a shard with a holder and two standbys. The holder's clock is as slow as it may be, and every other is as fast.
// The world fails it if the lease ends while the holder acts.
type story struct {
	*fleet
	t       *testing.T
	h, a, b *node
	token   uint64
}

func newStory(t *testing.T, change ...func(*holder.Config)) *story {
	t.Parallel()
	trace := &strings.Builder{}
	s := &story{fleet: newFleet(1, trace), t: t}
	t.Cleanup(func() {
		if s.err() != nil || t.Failed() {
			t.Errorf("%v\n%s", s.err(), trace)
		}
	})
	for _, do := range change {
		do(&s.terms)
	}
	for range 3 {
		s.add(s.newBerth(), shard).SetDrift(world.MaxDrift)
	}
	for _, server := range s.Servers {
		server.SetDrift(world.MaxDrift)
	}
	s.require("sponsors", 5*time.Second, func() bool { return s.covered(shard) })
	s.h, s.token = s.holderOf(shard)
	s.h.SetDrift(-world.MaxDrift)
	standbys := slices.DeleteFunc(slices.Clone(s.nodes), func(n *node) bool { return n == s.h })
	s.a, s.b = standbys[0], standbys[1]
	s.Run(ttl) // A sponsor counts as having promised when it started.
	return s
}

func (s *story) require(what string, limit time.Duration, done func() bool) {
	s.t.Helper()
	if !s.await(limit, done) {
		s.t.Fatalf("waited %v for %s", limit, what)
	}
}

func (s *story) leadsOnFor(lasts time.Duration) {
	s.t.Helper()
	s.Run(lasts)
	if n, token := s.holderOf(shard); n != s.h || token != s.token || s.lapses > 0 {
		s.t.Fatalf("token %d has become %d, and there were %d lapses", s.token, token, s.lapses)
	}
}

func (s *story) failsOver(limit time.Duration) {
	s.t.Helper()
	s.require("another holder", limit, func() bool { _, token := s.holderOf(shard); return token > s.token })
}

// lean cuts all three off from the servers, which give them up, until the holder has only promises.
func (s *story) lean() {
	s.t.Helper()
	for _, n := range s.nodes {
		s.link(n.Node, cut, cut)
	}
	s.leadsOnFor(2 * ttl)
}

// bringBack mends a node's links, and waits until it has retracted.
func (s *story) bringBack(n *node) {
	s.t.Helper()
	s.link(n.Node, sound, sound)
	s.require("a retraction", 5*time.Second, func() bool {
		return slices.ContainsFunc(s.explain(shard).GetCover().GetSponsors(), (*pb.Cover_Sponsor).GetRetracted)
	})
}

func (s *story) lastCall(wanted func(*pb.Call) bool) *pb.Call {
	for _, call := range slices.Backward(s.calls) {
		if wanted(call) {
			return call
		}
	}
	s.t.Fatal("there has been no such call")
	return nil
}

func byName(cfg *holder.Config) { cfg.RenewPhase = func(string) time.Duration { return 0 } }

func TestAHolderLeadsOnThroughAnOutage(t *testing.T) {
	for name, change := range map[string]func(*holder.Config){
		"kept by heartbeats": func(*holder.Config) {}, "renewed by name": byName, "with a margin": func(cfg *holder.Config) { cfg.Margin = ttl / 2 },
	} {
		t.Run(name, func(t *testing.T) {
			s := newStory(t, change)
			s.stopServers()
			s.leadsOnFor(10 * time.Minute)
			s.startServers()
			s.leadsOnFor(3 * ttl)
			if f := s.status().GetFailsafe(); f.GetCovered() != 1 || f.Exposed+f.Stuck != 0 {
				t.Errorf("the status has {%v}", f)
			}
		})
	}
}

func TestADeadStandbyIsCountedAndThenDropped(t *testing.T) {
	s := newStory(t)
	crash(s.a.Node)
	s.Run(ttl)
	if f := s.status().GetFailsafe(); f.GetExposed() != 1 || !strings.Contains(f.SomeExposed[0].Why, "sponsors has gone") {
		t.Errorf("the status has {%v}", f)
	}
	s.require("a shorter list", 10*time.Second, func() bool { return s.covered(shard) })
	s.stopServers()
	s.leadsOnFor(3 * ttl)
}

func TestAFailoverTakesNoLonger(t *testing.T) {
	s := newStory(t)
	crash(s.h.Node)
	crash(s.a.Node)
	s.failsOver(ttl + 300*ms)
}

func TestOneRetractionEndsALeaseOnceItsPromiseHasRunOut(t *testing.T) {
	for name, delay := range map[string]time.Duration{"prompt": 0, "slow": 500 * ms} {
		t.Run(name, func(t *testing.T) {
			s := newStory(t)
			s.a.To(&s.h.Machine).Delay = world.Range{Min: delay, Max: delay}
			s.lean()
			s.bringBack(s.a)
			s.require("the lease's end", ttl+100*ms, func() bool { return s.explain(shard).Token != s.token })
		})
	}
}

func TestANewLeaderAsksForTheRetractionAgain(t *testing.T) {
	s := newStory(t)
	s.lean()
	s.stopServers()
	s.startServers()
	s.leadsOnFor(2 * ttl)
	s.bringBack(s.a)
	s.failsOver(2 * ttl)
}

func TestASponsorThatRestartsKeepsToItsRetraction(t *testing.T) {
	s := newStory(t)
	s.lean()
	s.bringBack(s.a)
	s.a.Do((*holder.Node).Close)
	s.require("its end", time.Second, func() bool { return !s.a.Up() })
	s.start(s.a)
	s.failsOver(2 * ttl)
}

func TestASponsorThatRestartsAnswersForItsPredecessor(t *testing.T) {
	s := newStory(t)
	s.lean()
	crash(s.a.Node)
	s.start(s.a)
	s.failsOver(2 * ttl)
}

func TestAProcessOnAnotherBerthCannotRetract(t *testing.T) {
	s := newStory(t)
	s.lean()
	s.a.berth = s.newBerth()
	s.start(s.a)
	s.leadsOnFor(ttl)
	s.ask(&pb.RetractRequest{
		Node: s.a.name, Incarnation: s.a.Incarnation(), Holders: []uint64{s.h.Incarnation()}, Rounds: []uint64{math.MaxUint64}, AgeUs: []uint64{math.MaxUint64},
	})
	s.leadsOnFor(2 * ttl)
}

func TestARetractionDoesNotOutlastTheHoldersReturn(t *testing.T) {
	s := newStory(t)
	s.link(s.h.Node, cut, sound)
	s.bringBack(s.a)
	old := s.lastCall(func(c *pb.Call) bool { return c.GetRetract() != nil })
	s.link(s.h.Node, sound, sound)
	s.leadsOnFor(ttl)
	s.lean()
	s.ask(old.GetRetract())
	s.leadsOnFor(2 * ttl)
}

// The leader then suspects nobody who has time left.
func TestOnASlowLogALeaseIsStillMadeUnrenewableBeforeItEnds(t *testing.T) {
	s := newStory(t)
	for _, server := range s.Servers {
		server.SlowSyncs(world.Range{Min: 300 * ms, Max: 300 * ms})
	}
	var write func()
	write = func() {
		s.order(&pb.DrainRequest{Node: "nobody"})
		s.After(100*ms, write)
	}
	write()
	s.Run(ttl)
	s.lean()
	s.bringBack(s.a)
	s.failsOver(3 * ttl)
}

func TestASponsoredLeaseThatItsLiveNodeHasForgottenEnds(t *testing.T) {
	s := newStory(t, byName)
	name, incarnation := s.h.name, s.h.Incarnation()
	crash(s.h.Node)
	var beat func()
	beat = func() {
		s.order(&pb.HeartbeatRequest{Node: name, Incarnation: incarnation})
		s.After(200*ms, beat)
	}
	beat()
	s.require("the lease's end", ttl+200*ms, func() bool { return s.explain(shard).Token != s.token })
}

func TestAListChangesOnlyOnceAndOnlyWhileItsLeaseCanBeRenewed(t *testing.T) {
	s := newStory(t)
	listedAfter := func(r *pb.SponsorRequest) uint64 { return s.ask(r).GetSponsor().GetLists().GetListedAt()[0] }
	late := s.lastCall(func(c *pb.Call) bool { return c.GetSponsor() != nil }).GetSponsor()
	present := listedAfter(late)
	if again := listedAfter(late); again != present {
		t.Errorf("a late copy has replaced the list of revision %d at %d", present, again)
	}
	s.lean()
	fresh := &pb.SponsorRequest{Node: late.Node, Incarnation: late.Incarnation, Tokens: late.Tokens, ListedAt: []uint64{present}}
	if again := listedAfter(fresh); again != present {
		t.Errorf("a suspected holder has replaced the list of revision %d at %d", present, again)
	}
	s.leadsOnFor(ttl)
}

func TestAShardThatWaitsForTheWordIsListedAsUnledWithThatReason(t *testing.T) {
	s := newStory(t)
	listed := func() []*pb.Lease { return s.ask(&pb.FindLeasesRequest{Unled: true}).GetFindLeases().GetLeases() }
	if found := listed(); len(found) != 0 {
		t.Errorf("while its holder is heard, the list has %v", found)
	}
	s.lean()
	for _, revoked := range []bool{false, true} {
		if revoked {
			s.ask(&pb.RevokeRequest{Shard: shard, Token: s.token})
		}
		if found := listed(); len(found) != 1 || found[0].Token != s.token || !strings.Contains(found[0].WhyUnled, "--holder-is-stopped") {
			t.Errorf("its lease is revoked: %t, and the list has %v", revoked, found)
		}
	}
}

func TestTheWordThatAHolderIsStoppedIsFollowedByAWholeTTL(t *testing.T) {
	for name, restart := range map[string]bool{"under one leader": false, "through a restart": true} {
		t.Run(name, func(t *testing.T) {
			s := newStory(t)
			word := &pb.RevokeRequest{Shard: shard, Token: s.token, HolderStopped: true}
			if a := s.ask(word); a.GetRefusal().GetReason() != pb.Reason_RESERVED {
				t.Fatalf("while the holder is heard, the word is answered {%v}", a)
			}
			s.lean()
			if l, f := s.explain(shard), s.status().GetFailsafe(); !l.GetCover().GetStuck() || !strings.Contains(l.WhyUnled, s.a.name) || f.GetStuck() != 1 {
				t.Errorf("the lease is {%v}, and the status has {%v}", l, f)
			}
			stranger := s.add(0, shard)
			crash(s.h.Node)
			if a := s.ask(word); a == nil || a.GetRefusal() != nil {
				t.Fatalf("the word is answered {%v}", a)
			}
			if restart {
				s.stopServers()
				s.startServers()
			}
			s.require("a stranger's lease", 3*ttl, func() bool { return len(stranger.Acting()) > 0 })
		})
	}
}

func TestAStandbyThatComesAndGoesChangesTheList(t *testing.T) {
	s := newStory(t)
	s.a.Do(func(h *holder.Node, now mono.Instant) { h.Stand(now, nil, []string{shard}) })
	s.a.shards = nil
	s.add(s.newBerth(), shard)
	s.add(0, shard)
	s.require("another list", 2*time.Second, func() bool { return s.covered(shard) })
	crash(s.a.Node)
	s.stopServers()
	s.leadsOnFor(2 * ttl)
}

func TestAfterALostHistoryNothingIsGrantedUntilTheOldNodesAreStopped(t *testing.T) {
	t.Parallel()
	r := &run{fleet: newFleet(1, nil), shards: []string{shard}, over: true}
	r.Run(time.Second)
	before := r.disks()
	for range 3 {
		r.add(r.newBerth(), shard)
	}
	r.loseHistory(before, 1, pb.MaxTTL+5*time.Second)
	if r.err() != nil || r.tally.Promised == 0 {
		t.Errorf("after %d extensions by promises: %v", r.tally.Promised, r.err())
	}
}

// The servers cannot take a large fleet's handshakes all at once, so a sponsor may be back long before its holder.
func TestAFleetThatReturnsSlowlyLosesNoLease(t *testing.T) {
	t.Parallel()
	const shards, gap = 40, 60 * ms
	f := newFleet(1, nil)
	f.terms.Margin = ttl / 2
	for i := range 3 * shards {
		f.add(f.newBerth(), fmt.Sprint("shard", i/3))
	}
	if !f.await(10*time.Second, func() bool { return f.status().GetFailsafe().GetCovered() == shards }) {
		t.Fatalf("the status is {%v}: %v", f.status(), f.err())
	}
	f.Run(time.Second)
	f.stopServers()
	f.Run(2 * ttl)
	dead, token := f.holderOf("shard0")
	crash(dead.Node)
	for turn, i := range f.Rand.Perm(len(f.nodes)) {
		f.link(f.nodes[i].Node, cut, cut)
		f.After(time.Duration(turn)*gap, func() { f.link(f.nodes[i].Node, sound, sound) })
	}
	f.startServers()
	f.Run(3*shards*gap + ttl)
	if _, next := f.holderOf("shard0"); f.err() != nil || f.lapses > 0 || len(f.holders) != shards+1 || next <= token {
		t.Errorf("there were %d lapses and %d grants, and the dead holder's token %d is now %d: %v", f.lapses, len(f.holders), token, next, f.err())
	}
}
