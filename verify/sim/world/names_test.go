package world

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/backpressure"
	"tenure/internal/core/holder"
	"tenure/internal/core/mono"
)

const nameTTL = 3 * time.Second

// candidateNamed starts a process for a node, which stands for the shard of the node's name as soon as it has registered.
func (s story) candidateNamed(name string) *Node {
	n := s.StartNode(holder.Config{Name: name, Known: s.Config(), TTL: nameTTL}, 0)
	n.OnceRegistered(func() {
		n.Do(func(h *holder.Node, now mono.Instant) { h.Stand(now, []*pb.Candidacy{{Shard: name}}, nil) })
	})
	return n
}

func (s story) primary(name string) *Node {
	s.t.Helper()
	n := s.candidateNamed(name)
	s.await("a lease", Promptly, func() bool { return len(n.Acting()) > 0 })
	s.Run(time.Second)
	return n
}

func (s story) registers(n *Node, within time.Duration) {
	s.t.Helper()
	s.await("the registration", within, func() bool { return n.Incarnation() != 0 })
}

// isRefused starts a second process for a live node, does something meanwhile, and requires that only the second ends.
func (s story) isRefused(first *Node, meanwhile func()) {
	s.t.Helper()
	had := len(first.Acting())
	second := s.candidateNamed(first.Name)
	core := second.holder
	meanwhile()
	s.await("the refusal", 5*time.Second, func() bool { return !second.Up() })
	if !errors.Is(core.Err(), pb.Refuse(pb.Reason_STALE_INCARNATION, "")) || second.Incarnation() != 0 {
		s.t.Fatalf("the second process has incarnation %d, and ended with %v", second.Incarnation(), core.Err())
	}
	if s.Run(2 * nameTTL); !first.Up() || len(first.Acting()) != had {
		s.t.Fatal("the first process was disturbed")
	}
}

func TestACloneDeposesNoPrimary(t *testing.T) {
	s := newStory(t)
	s.isRefused(s.primary("a"), func() {})
}

func TestACloneDeposesNoPrimaryDuringAnElection(t *testing.T) {
	for at := time.Duration(0); at < time.Second; at += 110 * time.Millisecond {
		s := newStory(t)
		s.isRefused(s.primary("a"), func() {
			s.Run(at)
			s.Leader().PowerOff()
		})
	}
}

func TestACloneDeposesNoPrimaryWhileTheLeaderStalls(t *testing.T) {
	s := newStory(t)
	s.isRefused(s.primary("a"), func() {
		s.Run(100 * time.Millisecond)
		for _, server := range s.Servers {
			server.Pause()
			s.After(1500*time.Millisecond, server.Resume)
		}
	})
}

func TestALiveNodeThatHasNothingKeepsItsName(t *testing.T) {
	s := newStory(t)
	idle := s.StartNode(holder.Config{Name: "a", Known: s.Config()}, 0)
	s.registers(idle, Promptly)
	s.Run(50 * time.Millisecond)
	s.isRefused(idle, func() {})
}

func TestANodeThatRestartsAfterACrashLeadsWhenItsOldLeaseHasRunOut(t *testing.T) {
	s := newStory(t)
	s.primary("a").Kill()
	next := s.candidateNamed("a")
	s.registers(next, time.Second+50*time.Millisecond)
	s.await("the lease", nameTTL-500*time.Millisecond, func() bool { return len(next.Acting()) > 0 })
}

func TestANameThatIsHandedOverIsTakenAtOnce(t *testing.T) {
	for name, end := range map[string]func(story, *Node){
		"closed": func(s story, n *Node) {
			n.Do((*holder.Node).Close)
			s.await("the end", Promptly, func() bool { return !n.Up() })
		},
		"proved dead": func(s story, n *Node) {
			n.Crash(nil)
			s.ask(s.Leader(), pb.CallOf(&pb.DeregisterRequest{Node: "a", Incarnation: n.Incarnation()}))
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newStory(t)
			old := s.primary("a")
			end(s, old)
			old = s.candidateNamed("a")
			s.registers(old, 50*time.Millisecond)

			s.await("the lease", 2*nameTTL, func() bool { return len(old.Acting()) > 0 })
			early := s.candidateNamed("a")
			s.Run(200 * time.Millisecond)
			end(s, old)
			s.registers(early, 50*time.Millisecond)
		})
	}
}

func TestTheLastCallsOfADeadProcessRefuseNobody(t *testing.T) {
	s := newStory(t)
	old := s.primary("a")
	held := []*pb.RenewRequest_Held{{Shard: "a", Token: old.Acting()[0].Token}}
	old.Kill()
	next := s.candidateNamed("a")
	s.Run(300 * time.Millisecond)
	s.ask(s.Leader(), pb.CallOf(&pb.HeartbeatRequest{Node: "a", Incarnation: old.Incarnation()}))
	for range 10 { // So does the watchdog of `tenure hold`, while it stops the database.
		s.Run(300 * time.Millisecond)
		if a := s.ask(s.Leader(), pb.CallOf(&pb.RenewRequest{Node: "a", Incarnation: old.Incarnation(), Leases: held})); a.GetRefusal() != nil {
			t.Fatal(a)
		}
	}
	s.registers(next, Promptly)
}

func TestARefusalIsRetriedUntilTheOldProcessIsHeard(t *testing.T) {
	s := newStory(t)
	first := s.ask(s.Leader(), pb.CallOf(&pb.RegisterRequest{Node: "a", HeartbeatInterval: durationpb.New(10 * time.Second)}))
	beat := pb.CallOf(&pb.HeartbeatRequest{Node: "a", Incarnation: first.GetRegister().Incarnation})
	s.ask(s.Leader(), beat)
	second := pb.CallOf(&pb.RegisterRequest{Node: "a", IfNoneSince: &first.Revision})
	for i := range 3 {
		if i == 2 { // One heartbeat may be a dead process's last.
			s.ask(s.Leader(), beat)
		}
		if r := s.ask(s.Leader(), second).GetRefusal(); r.GetReason() != pb.Reason_OVERLOADED || r.RetryAfter == nil || !strings.Contains(r.Message, "may still be running") {
			t.Fatalf("the second process is told {%v}", r)
		}
	}
	s.ask(s.Leader(), beat)
	if r := s.ask(s.Leader(), second).GetRefusal(); r.GetReason() != pb.Reason_STALE_INCARNATION {
		t.Fatalf("once the first has been heard, the second is told {%v}", r)
	}
}

func TestAFleetThatRestartsTogetherIsNotKeptWaitingForRoom(t *testing.T) {
	w, bounds := New(1), *backpressure.DefaultBounds
	bounds.Open[pb.Grants] = 128 // Only four registrations are kept open.
	w.Replica.Bounds = &bounds
	s := storyIn(t, w)
	var fleet []*Node
	for i := range 20 {
		fleet = append(fleet, s.primary(fmt.Sprint("n", i)))
	}
	for i, n := range fleet {
		n.Kill()
		fleet[i] = s.candidateNamed(n.Name)
	}
	s.Run(time.Second + 50*time.Millisecond)
	for _, n := range fleet {
		s.registers(n, 0)
	}
}

// The holder's lease runs out just as its best standby restarts. That one is silent for long enough to be taken for dead.
func TestAStandbyThatWaitsForItsNameIsWaitedFor(t *testing.T) {
	for at := nameTTL - 1500*time.Millisecond; at < nameTTL-500*time.Millisecond; at += 100 * time.Millisecond {
		s := newStory(t)
		db := s.NewDatabase("orders", nil)
		start := func(name string, r *Replica) *Replica {
			db.Start(s.World, r, holder.Config{Name: name, Known: s.Config(), TTL: nameTTL}, 200*time.Millisecond)
			return r
		}
		primary := start("primary", &Replica{Position: 1000})
		s.await("a primary", 10*time.Second, func() bool { return db.Primary() == primary })
		best, laggard := start("best", &Replica{Position: 1000}), start("laggard", &Replica{Position: 5})
		s.Run(15 * time.Second)
		primary.Kill()
		primary.Gone = true
		s.Run(at)
		best.Kill()
		start("best", best)
		s.await("a successor", 10*time.Second, func() bool { return db.Primary() != nil })
		if db.Primary() == laggard {
			t.Fatalf("the laggard leads, when the best restarts after %v", at)
		}
	}
}

func TestASecondSpellingIsRefused(t *testing.T) {
	s := newStory(t)
	refuses := func(r *pb.RegisterRequest, naming string) {
		t.Helper()
		r.IfNoneSince = s.revision()
		got := s.ask(s.Leader(), pb.CallOf(r)).GetRefusal()
		if naming == "" && got != nil || naming != "" && (got.GetReason() != pb.Reason_INVALID || !strings.Contains(got.Message, naming)) {
			t.Fatalf("{%v} is answered {%v}", r, got)
		}
	}
	for _, server := range s.Servers {
		server.SlowSyncs(Range{50 * time.Millisecond, 50 * time.Millisecond})
	}
	s.Leader().Call(pb.CallOf(&pb.RegisterRequest{Node: "db-1", Zone: "East"}), func(*pb.Answer) {})
	s.Run(5 * time.Millisecond)
	refuses(&pb.RegisterRequest{Node: "DB-1"}, "db-1") // The first has yet to commit.
	s.Run(time.Second)
	refuses(&pb.RegisterRequest{Node: "οδός"}, "")
	for _, server := range s.Servers {
		server.Crash()
		server.Start()
	}
	s.Run(time.Minute)
	refuses(&pb.RegisterRequest{Node: "Db-1"}, "db-1")
	if r := s.ask(s.Leader(), pb.CallOf(&pb.DrainRequest{Node: "DB-1"})).GetRefusal(); !strings.Contains(r.GetMessage(), "db-1") {
		t.Errorf("a drain in capitals is answered {%v}", r)
	}
	refuses(&pb.RegisterRequest{Node: "ΟΔΌΣ"}, "οδός")
	refuses(&pb.RegisterRequest{Node: "db-2", Zone: "east"}, "East")
	refuses(&pb.RegisterRequest{Node: "east", Zone: "DB-1"}, "")
	refuses(&pb.RegisterRequest{Node: "east", Zone: "west"}, "")
	refuses(&pb.RegisterRequest{Node: "db-2", Zone: "db-1"}, "")

	s.ask(s.Leader(), pb.CallOf(&pb.ForgetRequest{Node: "db-1", IfNoneSince: s.revision()}))
	refuses(&pb.RegisterRequest{Node: "DB-1", Zone: "east"}, "")
}
