package world

import (
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/holder"
	"tenure/internal/core/mono"
)

// withLock starts a process of node a, which stands for one shard on leases of 10 s.
func (s story) withLock(lock uint64) *Node {
	n := s.StartNode(holder.Config{Name: "a", Known: s.Config(), NameLock: lock}, 0)
	n.OnceRegistered(func() {
		n.Do(func(h *holder.Node, now mono.Instant) { h.Stand(now, []*pb.Candidacy{{Shard: "a"}}, nil) })
	})
	return n
}

func (s story) leadsWithLock(lock uint64) *Node {
	n := s.withLock(lock)
	s.await("a lease", Promptly, func() bool { return len(n.Acting()) > 0 })
	s.Run(time.Second)
	return n
}

func TestACopyDeposesNoPrimaryThatIsSilentForMostOfItsTTL(t *testing.T) {
	for _, elects := range []bool{false, true} {
		s := newStory(t)
		first := s.leadsWithLock(1)
		first.Pause()
		s.Run(2 * time.Second)
		if elects {
			s.Leader().PowerOff()
		}
		second := s.withLock(2)
		s.Run(6 * time.Second)
		first.Resume()
		if s.Run(20 * time.Second); second.Up() || len(first.Acting()) == 0 {
			t.Errorf("with an election: %t, the copy has incarnation %d, and the original has %v", elects, second.Incarnation(), first.Acting())
		}
	}
}

func TestAHolderThatRestartsAnywhereLeadsWhenItsOldLeaseHasRunOut(t *testing.T) {
	for lock, registration := range map[uint64]time.Duration{1: 1050 * time.Millisecond, 2: 9200 * time.Millisecond} {
		s := newStory(t)
		s.leadsWithLock(1).Kill()
		began, next := s.Now(), s.withLock(lock)
		s.registers(next, registration)
		s.await("the lease", began+10200*time.Millisecond-s.Now(), func() bool { return len(next.Acting()) > 0 })
	}
}

func TestANodeWithALockJoinsAClusterThatHasYetToBeUpgraded(t *testing.T) {
	s := newUpgradeStory(t)
	s.install(NewBuild, s.Servers...)
	s.leadsWithLock(1)
}

func TestALiveNodeThatHasNothingKeepsItsNameThroughAnElection(t *testing.T) {
	s := newStory(t)
	first := s.ask(s.Leader(), pb.CallOf(&pb.RegisterRequest{Node: "a", HeartbeatInterval: durationpb.New(10 * time.Second)}))
	incarnation := first.GetRegister().Incarnation
	waits := func(when string) {
		t.Helper()
		if a := s.ask(s.Leader(), pb.CallOf(&pb.RegisterRequest{Node: "a", IfNoneSince: s.revision()})); a.GetRefusal().GetReason() != pb.Reason_OVERLOADED {
			t.Fatalf("%s a second process is answered {%v}", when, a)
		}
	}
	waits("before its first heartbeat")
	s.ask(s.Leader(), pb.CallOf(&pb.StandRequest{Node: "a", Incarnation: incarnation, Withdrawn: []string{"a"}}))
	s.Run(time.Second)
	s.ask(s.Leader(), pb.CallOf(&pb.HeartbeatRequest{Node: "a", Incarnation: incarnation}))
	s.Leader().PowerOff()
	s.Run(2 * time.Second)
	waits("after an election")
}

func TestANodeThatRenewsByNameHasItsTwinRefused(t *testing.T) {
	s := newStory(t)
	first := s.ask(s.Leader(), pb.CallOf(&pb.RegisterRequest{Node: "a", HeartbeatInterval: durationpb.New(10 * time.Second)}))
	renew := pb.CallOf(&pb.RenewRequest{Node: "a", Incarnation: first.GetRegister().Incarnation})
	second := pb.CallOf(&pb.RegisterRequest{Node: "a", IfNoneSince: &first.Revision})
	for range 2 {
		s.ask(s.Leader(), renew)
		s.ask(s.Leader(), second)
	}
	s.ask(s.Leader(), renew)
	if r := s.ask(s.Leader(), second).GetRefusal(); r.GetReason() != pb.Reason_STALE_INCARNATION {
		t.Fatalf("the twin is told {%v}", r)
	}
}

func TestHeartbeatsThatHaveLainAtAPausedServerRefuseNoRestart(t *testing.T) {
	const ms = time.Millisecond
	for _, story := range []struct {
		lock  uint64
		waits []time.Duration
	}{{0, []time.Duration{50 * ms, 350 * ms}}, {0, []time.Duration{650 * ms, ms}}, {1, []time.Duration{400 * ms, 400 * ms, 400 * ms}}} {
		s := newStory(t)
		old := s.leadsWithLock(story.lock)
		old.Kill()
		next := s.withLock(story.lock)
		for _, wait := range story.waits {
			s.Run(wait)
			s.ask(s.Leader(), pb.CallOf(&pb.HeartbeatRequest{Node: "a", Incarnation: old.Incarnation()}))
		}
		s.registers(next, Promptly)
	}
}
