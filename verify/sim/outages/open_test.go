package outages

import (
	"slices"
	"testing"
	"time"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/holder"
	"tenure/verify/known"
	"tenure/verify/sim/world"
)

// leadsThrough reports to the bug if the holder has stopped after so long.
func (s *story) leadsThrough(bug *known.Mark, lasts time.Duration) {
	s.t.Helper()
	s.Run(lasts)
	if n, token := s.holderOf(shard); n != s.h || token != s.token {
		bug.Errorf("the holder has stopped")
	}
}

// slowLog has every commit take 0.3 s, and keeps some in flight.
func (s *story) slowLog() {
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
}

func TestANewLeaseOutlastsAnOutage(t *testing.T) {
	s, bug := newStory(t), known.Bug(t, "new-lease-has-no-sponsors")
	s.order(&pb.MoveRequest{Shard: shard, Node: s.a.name})
	s.failsOver(2 * ttl)
	s.h, s.token = s.holderOf(shard)
	s.stopServers()
	s.leadsThrough(bug, 2*ttl)
}

func TestAHolderOutlastsAnOutageSoonAfterAStandbysDeath(t *testing.T) {
	s, bug := newStory(t), known.Bug(t, "dead-sponsor-stops-the-shard")
	crash(s.a.Node)
	s.leadsOnFor(2 * ttl)
	s.stopServers()
	s.leadsThrough(bug, 2*ttl)
}

// The revocation is of another shard, and the holder has no renewal between it and the outage.
func TestARevocationJustBeforeAnOutageStopsOnlyItsOwnShard(t *testing.T) {
	s, bug := newStory(t), known.Bug(t, "revocation-stops-other-shards")
	stand(s.h.Node, "carts")
	s.require("a second lease", 2*ttl, func() bool { return len(s.h.Acting()) == 2 })
	for _, n := range s.nodes {
		n.shards = []string{shard, "carts"}
		stand(n.Node, "carts")
	}
	s.require("its sponsors", 5*ttl, func() bool { return s.covered("carts") })
	_, token := s.holderOf("carts")
	s.link(s.h.Node, sound, cut)
	s.ask(&pb.RevokeRequest{Shard: "carts", Token: token})
	s.require("a retraction", ttl/2, func() bool { return s.calls[len(s.calls)-1].GetRetract() != nil })
	s.stopServers()
	s.leadsThrough(bug, 2*ttl)
}

// The servers hear no node, and every node hears them.
func TestAHolderOutlastsServersThatAreDeaf(t *testing.T) {
	s, bug := newStory(t), known.Bug(t, "suspicion-has-one-threshold")
	s.link(s.h.Node, cut, sound)
	s.Run(ttl / 6) // Heartbeats are not in step.
	s.link(s.a.Node, cut, sound)
	s.link(s.b.Node, cut, sound)
	s.leadsThrough(bug, 3*ttl)
}

func TestAFailoverTakesNoLongerOnASlowLog(t *testing.T) {
	const ttl = 10 * time.Second
	s, bug := newStory(t, func(cfg *holder.Config) { cfg.TTL = ttl }), known.Bug(t, "suspicion-has-one-threshold")
	s.slowLog()
	began := s.Now()
	s.link(s.h.Node, cut, cut)
	if s.failsOver(3 * ttl); s.Now()-began > ttl+4*time.Second {
		bug.Errorf("with a ttl of %v it took %v", ttl, s.Now()-began)
	}
}

func TestAHolderKeepsItsLeaseThoughItsPathToTheServersFlaps(t *testing.T) {
	s, bug := newStory(t), known.Bug(t, "sponsored-holder-stops")
	for gap := 1; gap <= 10 && !bug.Shown(); gap++ {
		s.lean()
		for _, n := range s.nodes {
			s.link(n.Node, sound, sound)
		}
		mended := s.Now()
		s.require("a renewal", 2*ttl, func() bool { return s.answered[s.h.Node] > mended })
		if s.Run(100 * ms); s.explain(shard).GetRevoked() {
			bug.Errorf("after %d gaps its lease has been revoked, though it never lapsed", gap)
		}
	}
}

func TestAShardWhoseSponsorCannotBeReachedIsNotCalledCovered(t *testing.T) {
	s, bug := newStory(t), known.Bug(t, "unreachable-sponsors-count")
	*s.h.To(&s.a.Machine), *s.a.To(&s.h.Machine) = cut, cut
	s.leadsOnFor(time.Minute)
	covered := s.status().GetFailsafe().GetCovered() == 1
	s.stopServers()
	if s.Run(2 * ttl); covered && len(s.h.Acting()) == 0 {
		bug.Errorf("it was called covered, and has stopped in an outage")
	}
}

// The clone has its original's berth. The original is cut off with the holder, and goes on promising. The story ends before the next grant.
func TestACloneOfASponsorsMachineCannotRetract(t *testing.T) {
	s, bug := newStory(t), known.Bug(t, "volume-snapshot-shares-a-berth")
	s.lean()
	s.start(s.a)
	retracted := func() bool {
		return slices.ContainsFunc(s.explain(shard).GetCover().GetSponsors(), (*pb.Cover_Sponsor).GetRetracted)
	}
	if s.await(2*ttl, retracted) && len(s.h.Acting()) > 0 {
		bug.Errorf("the lease is about to be ended, while its holder leads on by the original's promises")
	}
}
