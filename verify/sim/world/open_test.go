package world

import (
	"slices"
	"strings"
	"testing"
	"time"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/holder"
	"tenure/verify/known"
)

func TestElectionsOnSlowDisksProlongNoDeadNodesLease(t *testing.T) {
	t.Parallel()
	const ttl = 10 * time.Second
	lasts := func(sync time.Duration) time.Duration {
		s := newStory(t)
		n, _ := s.holding(holder.Config{TTL: ttl}, "orders")
		startSteadyHolder(s.World, holder.Config{Name: "writer", Known: s.Config(), TTL: ttl}, true)
		for _, server := range s.Servers {
			server.SlowSyncs(Range{sync, sync})
		}
		s.Run(3 * time.Second)
		n.Kill()
		diedAt := s.Now()
		for elections := 0; elections < 3 && !s.RunUntil(7*time.Second, func() bool { return s.live["orders"] == 0 }); elections++ {
			s.Leader().Call(pb.CallOf(&pb.TransferRequest{}), func(*pb.Answer) {})
		}
		s.await("the lease to end", 2*ttl, func() bool { return s.live["orders"] == 0 })
		return s.Now() - diedAt
	}
	if took := lasts(0); took > ttl+time.Second {
		t.Errorf("with quick disks, a lease of %v has outlived its node by %v", ttl, took)
	}
	if bug, took := known.Bug(t, "slow-disks-prolong-a-dead-lease"), lasts(300*time.Millisecond); took > ttl+4*time.Second {
		bug.Errorf("a lease of %v has outlived its node by %v", ttl, took)
	}
}

// The manual allows 790 ms, less the margin.
func TestAPauseThatTheManualForgivesCostsNoLease(t *testing.T) {
	t.Parallel()
	lapses := func(sync time.Duration) (lapsed bool) {
		s := newStory(t)
		n, _ := s.holding(holder.Config{TTL: time.Second, Margin: 50 * time.Millisecond}, "orders")
		s.OnFlush = func(_ *Node, fx *holder.Effects) {
			lapsed = lapsed || slices.ContainsFunc(fx.Leases, func(e holder.LeaseEvent) bool { return e.Change == holder.Lapsed })
		}
		for _, server := range s.Servers {
			server.SlowSyncs(Range{sync, sync})
		}
		for pauses := 0; pauses < 30 && !lapsed; pauses++ {
			s.Run(s.Draw(Range{2 * time.Second, 3 * time.Second}))
			n.Pause()
			s.Run(720 * time.Millisecond)
			n.Resume()
		}
		return lapsed
	}
	if lapses(0) {
		t.Error("it has lapsed with quick disks")
	}
	if bug := known.Bug(t, "forgiven-pause-lapses"); lapses(60 * time.Millisecond) {
		bug.Errorf("a pause of 720 ms has made it lapse")
	}
}

func TestACopyTakesNoNameFromANodeThatIsBrieflySilentAndHoldsNothing(t *testing.T) {
	bug, s := known.Bug(t, "clone-deposes-the-primary"), newStory(t)
	first := s.StartNode(holder.Config{Name: "a", Known: s.Config(), NameLock: 1}, 0)
	s.registers(first, Promptly)
	s.Run(time.Second)
	first.Pause()
	second := s.withLock(2)
	if s.Run(3 * time.Second); second.Incarnation() != 0 {
		bug.Errorf("the copy has the name")
	}
}

func TestAHealingEndsThoughItsLastSpareHangs(t *testing.T) {
	bug, s := known.Bug(t, "hung-spare-holds-up-healing"), newHealingStory(t)
	s.Server("s5").PowerOff()
	s.loseAFollower()
	s.Server("s4").Stall(Log | State)
	if !s.RunUntil(3*time.Minute, func() bool { return s.Change() == nil }) {
		bug.Errorf("it still waits for s4")
	}
}

func TestAServerWhoseStateDiffersGivesNoWrongValue(t *testing.T) {
	bug, s := known.Bug(t, "digests-have-gaps"), newComparingStory(t)
	s.tamper(s.Leader(), "wrong")
	if a := s.ask(s.Leader(), pb.CallOf(&pb.GetMetaRequest{Shard: "shard", Key: "key"})); strings.Contains(a.String(), "wrong") {
		bug.Errorf("a key that nobody wrote is read as {%v}", a)
	}
}

// The node that had the lost token has no state file, or its machine lost power before the stamp reached the disk.
func TestANodeThatRestartsStillShowsALostHistory(t *testing.T) {
	bug, s := known.Bug(t, "stamps-have-gaps"), newForkStory(t, 1)
	disks := []*Disk{s.Server("s1").Disk(), s.Server("s2").Disk(), s.Server("s3").Disk()}
	s.fill(50)
	s.makeHistory()
	s.told.Kill()
	s.putBack(disks)
	if token := s.acquire(s.join("told", nil), "lost"); token <= s.lostToken {
		bug.Errorf("it is given token %d after %d", token, s.lostToken)
	}
}

// The stamp is from a second world, so this cluster has lost nothing.
func TestAFalseStampStopsNoOtherNodesGrant(t *testing.T) {
	bug, s, other := known.Bug(t, "one-node-stops-grants"), newForkStory(t, 1), newForkStory(t, 1)
	other.makeHistory()
	s.Fork() // Or the world would stop at the false alarm.
	s.fill(50)
	s.start("faulty", other.told.holder.Stamp())
	s.Run(Promptly)
	if refusal := s.tryOnce("bystander", "another").GetRefusal(); refusal != nil {
		bug.Errorf("another node is told {%v}", refusal)
	}
}
