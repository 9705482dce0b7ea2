package world

import (
	"testing"
	"time"

	pb "tenure/api/tenure/v1"
	"tenure/verify/known"
)

// revision is a date, as an operator reads it.
func (s story) revision() *uint64 {
	return &s.ask(s.Leader(), pb.CallOf(&pb.StatusRequest{})).GetStatus().Revision
}

func (s story) datedTransfer(to *Server) *pb.Call {
	return pb.CallOf(&pb.TransferRequest{Name: to.Name, IfTerm: s.Leader().Term(), IfNoneSince: s.revision()})
}

func (s story) datedReshape(names ...string) *pb.Call {
	for _, name := range names {
		s.Server(name)
	}
	return pb.CallOf(&pb.ReshapeRequest{Voters: names, IfConfig: s.Config().Number, IfNoneSince: s.revision()})
}

func TestALateTransferUndoesNoneToTheSittingLeader(t *testing.T) {
	t.Parallel()
	s := newStory(t)
	leader, other := s.Leader(), s.followers()[0]
	late := s.datedTransfer(other)
	if refusal := s.ask(leader, s.datedTransfer(leader)).GetRefusal(); refusal != nil {
		t.Fatal(refusal)
	}
	next := s.datedTransfer(other)
	answer := s.ask(leader, late)
	if s.Run(Promptly); s.Leader() != leader || answer.GetRefusal().GetReason() != pb.Reason_TOO_OLD {
		t.Fatalf("%v leads, and the answer is {%v}", s.Leader(), answer)
	}
	if answer := s.ask(leader, next); answer.GetTransfer().GetLeader() != other.Name {
		t.Errorf("the answer to a later transfer is {%v}", answer)
	}
}

func TestATransferThatIsUnderWayUndoesNoneToTheSittingLeader(t *testing.T) {
	t.Parallel()
	s := newStory(t)
	s.Run(Promptly)
	leader, other := s.Leader(), s.followers()[0]
	first, second := s.datedTransfer(other), s.datedTransfer(leader)
	other.Pause()
	leader.Call(first, func(*pb.Answer) {})
	s.Run(10 * time.Millisecond)
	if answer := s.ask(leader, second); answer.GetTransfer().GetLeader() != leader.Name {
		t.Fatalf("the answer is {%v}", answer)
	}
	term := leader.Term()
	other.Resume()
	if s.Run(Promptly); s.Leader() != leader || leader.Term() != term {
		t.Errorf("%v leads in term %d, after %v in term %d", s.Leader(), leader.Term(), leader, term)
	}
}

// The voter has restarted, so it no longer has the message that tells it to campaign.
func TestATransferToTheSittingLeaderCostsNoElectionAfterOneThatFailed(t *testing.T) {
	t.Parallel()
	bug, s := known.Bug(t, "stay-costs-an-election"), newStory(t)
	s.Run(Promptly)
	leader, other := s.Leader(), s.followers()[0]
	term, first := leader.Term(), s.datedTransfer(other)
	other.Pause()
	var failed *pb.Answer
	leader.Call(first, func(a *pb.Answer) { failed = a })
	s.Run(5 * time.Second)
	other.Kill()
	other.Start()
	if s.Run(5 * time.Second); failed.GetRefusal() == nil || s.Leader() != leader || leader.Term() != term {
		t.Fatalf("the first transfer is answered {%v}, and %v leads", failed, s.Leader())
	}
	if answer := s.ask(leader, s.datedTransfer(leader)); answer.GetTransfer() == nil {
		t.Fatalf("the answer is {%v}", answer)
	}
	if leader.Term() != term {
		bug.Errorf("the term went from %d to %d", term, leader.Term())
	}
}

func TestALateReshapeUndoesNoCallThatFoundNothingToDo(t *testing.T) {
	t.Parallel()
	for what, later := range map[string]func(story) *pb.Call{
		"cancel":  func(story) *pb.Call { return pb.CallOf(&pb.CancelRequest{}) },
		"reshape": func(s story) *pb.Call { return s.datedReshape("s1", "s2", "s3") },
	} {
		s := newStory(t)
		late := s.datedReshape("s1", "s2", "s4")
		if refusal := s.ask(s.Leader(), later(s)).GetRefusal(); (refusal.GetReason() == pb.Reason_NOT_FOUND) != (what == "cancel") {
			t.Fatalf("the %s: %v", what, refusal)
		}
		next := s.datedReshape("s1", "s2", "s4")
		if answer := s.ask(s.Leader(), late); answer.GetRefusal().GetReason() != pb.Reason_TOO_OLD || s.Change() != nil {
			t.Errorf("after a %s the answer is {%v}", what, answer.GetRefusal())
		}
		if refusal := s.ask(s.Leader(), next).GetRefusal(); refusal != nil {
			t.Errorf("a reshape that follows the %s: %v", what, refusal)
		}
	}
}

// A change ends under the number that it has in its last phase.
func TestALateReshapeUndoesNoneThatJoinedAChangeAtItsEnd(t *testing.T) {
	t.Parallel()
	w := New(1)
	w.Replica.Linger = time.Second
	s := storyIn(t, w)
	s.reshape("s1", "s2", "s3", "s4")
	s.await("the last phase", time.Minute, func() bool { return s.Change().GetPhase() == pb.Change_LEAVING })
	late := s.datedReshape("s1", "s2", "s3")
	if answer := s.ask(s.Leader(), s.datedReshape("s1", "s2", "s3", "s4")); answer.GetReshape().GetChange().GetPhase() != pb.Change_LEAVING {
		t.Fatalf("the answer is {%v}", answer)
	}
	s.await("the change to end", time.Minute, func() bool { return s.Change() == nil })
	if refusal := s.ask(s.Leader(), late).GetRefusal(); refusal.GetReason() != pb.Reason_TOO_OLD {
		t.Errorf("the refusal is %v", refusal)
	}
}

func TestACopyOfATransferToTheSittingLeaderOutdatesNoNewerOne(t *testing.T) {
	t.Parallel()
	s := newStory(t)
	leader, other := s.Leader(), s.followers()[0]
	first := s.datedTransfer(leader)
	s.ask(leader, first)
	newer := s.datedTransfer(other)
	if answer := s.ask(leader, first); answer.GetTransfer().GetLeader() != leader.Name {
		t.Errorf("the answer to the copy is {%v}", answer)
	}
	if answer := s.ask(leader, newer); answer.GetTransfer().GetLeader() != other.Name {
		t.Errorf("the answer to the newer transfer is {%v}", answer)
	}
}

func TestACancelThatFindsNothingIsAnsweredOnSlowDisks(t *testing.T) {
	t.Parallel()
	cancelOnSlowDisks(t, 2*time.Second)
}

func cancelOnSlowDisks(t *testing.T, sync time.Duration) (took time.Duration) {
	s := newStory(t)
	for _, server := range s.Servers {
		server.SlowSyncs(Range{sync, sync})
	}
	var answer *pb.Answer
	for range 20 {
		answer = nil
		s.Servers[0].Call(pb.CallOf(&pb.CancelRequest{Change: 1 << 63}), func(a *pb.Answer) { answer = a })
		for ; answer == nil && took < 2*time.Minute; took += 10 * time.Millisecond {
			s.Run(10 * time.Millisecond)
		}
		if answer.GetRefusal().GetReason() == pb.Reason_NOT_FOUND {
			return took
		}
	}
	t.Errorf("the last answer is {%v}", answer)
	return took
}

func TestACancelThatFindsNothingFitsACommandsTimeoutOnSlowDisks(t *testing.T) {
	t.Parallel()
	bug := known.Bug(t, "cancel-gives-up-on-slow-disks")
	if took := cancelOnSlowDisks(t, 3*time.Second); took > 5*time.Second {
		bug.Errorf("it took %v", took)
	}
}
