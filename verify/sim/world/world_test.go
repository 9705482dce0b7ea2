package world

import (
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/wire"
)

// story is a calm world with three founders and a leader. Its trace is shown if the test fails.
type story struct {
	*World
	t *testing.T
}

func newStory(t *testing.T) story { return storyIn(t, New(1)) }

func storyIn(t *testing.T, w *World) story {
	s, trace := story{w, t}, &strings.Builder{}
	s.Trace = trace
	t.Cleanup(func() {
		if s.Err() != nil || t.Failed() {
			t.Errorf("%v\n%s", s.Err(), trace)
		}
	})
	s.Found("s1", "s2", "s3")
	s.await("a leader", Promptly, func() bool { return s.Leader() != nil })
	return s
}

func (s story) await(what string, limit time.Duration, done func() bool) {
	s.t.Helper()
	if !s.RunUntil(limit, done) {
		s.t.Fatalf("waited %v for %s", limit, what)
	}
}

func (s story) ask(server *Server, call *pb.Call) (answer *pb.Answer) {
	s.t.Helper()
	server.Call(call, func(a *pb.Answer) { answer = a })
	s.await("an answer", Promptly, func() bool { return answer != nil })
	return answer
}

func (s story) reshape(names ...string) {
	s.t.Helper()
	for _, name := range names {
		s.Server(name)
	}
	if r := s.ask(s.Leader(), &pb.Call{Request: &pb.Call_Reshape{Reshape: &pb.ReshapeRequest{Voters: names}}}).GetRefusal(); r != nil {
		s.t.Fatal(r)
	}
}

func TestEveryServerIsSwapped(t *testing.T) {
	s := newStory(t)
	s.reshape("s4", "s5", "s6")
	s.await("the change to end", 5*time.Second, func() bool { return s.Change() == nil })
	for _, old := range s.Servers[:3] {
		old.PowerOff()
	}
	s.Leader().PowerOff()
	s.await("a new leader", Promptly, func() bool { return s.Leader() != nil })
}

func TestAWipedServerVotesAgainUnderANewID(t *testing.T) {
	s := newStory(t)
	wiped := s.Server("s2")
	wiped.Wipe()
	wiped.Start()
	s.await("the repair", 5*time.Second, func() bool { return s.Change() == nil && s.Config().Server(wiped.ID()) != nil })
}

// followers returns the founders that do not lead.
func (s story) followers() []*Server {
	return slices.DeleteFunc(slices.Clone(s.Servers[:3]), (*Server).InOffice)
}

// write has a server put an entry in the log, through the leader if it is not that.
func (s story) write(via *Server) {
	s.t.Helper()
	var answer *pb.Answer
	var try func(*pb.Answer)
	try = func(a *pb.Answer) {
		if answer = a; a.GetRegister() == nil {
			via.Relay(&pb.Call{Request: &pb.Call_Register{Register: &pb.RegisterRequest{Node: "n1", RequestId: s.Rand.Uint64(), IfNoneSince: new(uint64(math.MaxUint64))}}}, try)
		}
	}
	try(nil)
	s.await("a write", Promptly, func() bool { return answer.GetRegister() != nil })
}

func TestANewLeaderWhoseMajorityNeedsASnapshotTakesOffice(t *testing.T) {
	s := newStory(t)
	s.KeepEntries, s.LimitEntries, s.FlushEvery = 0, 0, 0
	leader, behind := s.Leader(), s.followers()[0]
	behind.Kill()
	s.write(leader)
	s.Run(time.Second)
	leader.Kill()
	behind.Start()
	s.write(behind)
}

func TestAVoterThatANewLeaderWaitsForTakesPartStraightAfterItsSnapshot(t *testing.T) {
	s := newStory(t)
	s.KeepEntries, s.LimitEntries, s.FlushEvery = 0, 0, 0
	leader, behind, other := s.Leader(), s.followers()[0], s.followers()[1]
	s.Cut(&leader.Machine, &behind.Machine)
	s.write(leader)
	s.Run(time.Second)
	leader.Kill()
	s.write(other)
}

func TestANewcomerNeedsOneSnapshotHoweverMuchIsWrittenMeanwhile(t *testing.T) {
	s := newStory(t)
	s.KeepEntries, s.LimitEntries, s.SpareEntries, s.FlushEvery = 5, 40, 10_000, 50*time.Millisecond
	s.Download = Range{3 * time.Second, 3 * time.Second}
	s.reshape("s1", "s2", "s4")
	for began := s.now; s.Change() != nil; s.Run(10 * time.Millisecond) {
		if s.now-began > 20*time.Second {
			t.Fatal("the change has not ended")
		}
		s.write(s.Server("s1"))
	}
	if fetched := strings.Count(s.Trace.(*strings.Builder).String(), "fetches a snapshot"); fetched != 1 {
		t.Errorf("it fetched %d snapshots", fetched)
	}
	s.Run(time.Second)
	if kept := len(s.Server("s1").disk.Entries); kept > 40 {
		t.Errorf("%d entries are still kept", kept)
	}
}

func TestAStalledLeaderThatCannotHandOverIsDeserted(t *testing.T) {
	s := newStory(t)
	leader, near, far := s.Leader(), s.followers()[0], s.followers()[1]
	s.Cut(&leader.Machine, &far.Machine)
	s.Cut(&far.Machine, &leader.Machine)
	leader.Stall(Log)
	s.write(near)
}

func TestAStalledLeaderIsFollowedWhileThereIsNoMajorityWithoutIt(t *testing.T) {
	s := newStory(t)
	leader := s.Leader()
	s.followers()[0].Kill()
	leader.Stall(Log)
	leader.Call(&pb.Call{Request: &pb.Call_Register{Register: &pb.RegisterRequest{Node: "n1", IfNoneSince: new(uint64(math.MaxUint64))}}}, func(*pb.Answer) {})
	if s.RunUntil(5*time.Second, func() bool { return !leader.InOffice() }) {
		t.Error("the only leader that there could be has lost office")
	}
}

func TestANewcomerThatForgotItsInvitationIsInvitedAgain(t *testing.T) {
	s := newStory(t)
	newcomer := s.Server("s4")
	newcomer.Stall(Log)
	s.reshape("s1", "s2", "s4")
	s.Run(100 * time.Millisecond)
	newcomer.PowerOff()
	newcomer.Free()
	newcomer.Start()
	s.await("the change to end", 5*time.Second, func() bool { return s.Change() == nil })
}

func TestARetiredServerRestartsAndTrimsItsLog(t *testing.T) {
	s := newStory(t)
	s.reshape("s1", "s2", "s4")
	s.Run(5 * time.Second)
	retired := s.Server("s3")
	retired.Kill()
	s.KeepEntries, s.LimitEntries = 0, 0
	retired.Start()
	s.Run(2 * time.Second)
	if stage := retired.Status().Description.Stage; stage != pb.Description_RETIRED {
		t.Errorf("it is %v", stage)
	}
}

func TestAReshapeEndsThoughOnlyTheLeaderHearsItsFirstChoice(t *testing.T) {
	s := newStory(t)
	s.reshape("s4", "s5", "s6")
	s.await("the point of no return", 5*time.Second, func() bool { return s.Phase() == Entering })
	for _, other := range s.Servers {
		if other != s.Leader() {
			s.Cut(&s.Server("s4").Machine, &other.Machine)
		}
	}
	s.await("the change to end", 5*time.Second, func() bool { return s.Change() == nil })
}

func TestATransferThatFailsIsMadeToAnotherVoter(t *testing.T) {
	s := newStory(t)
	s.reshape("s4", "s5", "s6")
	// Nobody gets the ballots of s4, the first choice, and the newcomers do not stand unasked.
	s.Intercept = func(m *Message) Fate {
		if m.From.Name >= "s4" && m.Envelope.Gossip.GetClaim() == wire.Gossip_ELECTABLE {
			return Drop
		}
		for _, r := range m.Raft() {
			if r.GetType() == raftpb.MsgVote && m.From.Name == "s4" {
				return Drop
			}
		}
		return Pass
	}
	s.await("the change to end", 5*time.Second, func() bool { return s.Change() == nil })
}

func TestAVoterThatMissedAChangeDesertsAStalledLeader(t *testing.T) {
	s := newStory(t)
	s.reshape("s1", "s2", "s3", "s4", "s5")
	s.Run(3 * time.Second)
	leader, behind, other := s.Leader(), s.followers()[0], s.followers()[1]
	s.Intercept = func(m *Message) Fate {
		if m.To == behind && m.Lane == wire.Entries {
			return Drop
		}
		return Pass
	}
	s.reshape("s1", "s2", "s3")
	s.await("the change to end", Promptly, func() bool { return s.Change() == nil })
	s.Server("s4").Kill()
	s.Server("s5").Kill()
	leader.Stall(Log)
	s.Cut(&other.Machine, &leader.Machine)
	s.Intercept = func(m *Message) Fate {
		if m.From == leader && m.Lane == wire.Entries {
			return Drop
		}
		return Pass
	}
	s.write(behind)
}

// Three of four voters must all agree, on links and disks so slow that their usual turns overlap.
func TestSplitVotesDoNotRepeat(t *testing.T) {
	const seeds = 500
	slow := 0
	for seed := range uint64(seeds) {
		w := New(seed)
		w.Latency, w.Sync = Range{0, 15 * time.Millisecond}, Range{0, 20 * time.Millisecond}
		w.Found("s1", "s2", "s3", "s4")
		w.Server("s4").PowerOff()
		if !w.RunUntil(time.Second, func() bool { return w.Leader() != nil }) {
			slow++
		}
	}
	if slow > 0 {
		t.Errorf("%d of %d elections took over a second", slow, seeds)
	}
}

func TestALeaderThatHasSteppedDownIsNotWaitedFor(t *testing.T) {
	s := newStory(t)
	s.Replica.ElectionTimeout = 800 * time.Millisecond
	for _, follower := range s.followers() {
		follower.Kill()
		follower.Start()
	}
	s.Run(time.Second)
	leader := s.Leader()
	s.Intercept = func(m *Message) Fate {
		if m.To == leader {
			return Drop
		}
		return Pass
	}
	s.await("the deaf leader to step down", Promptly, func() bool { return !leader.InOffice() })
	s.await("another", 500*time.Millisecond, func() bool { return s.Leader() != nil })
}
