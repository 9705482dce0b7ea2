package candidacy

import (
	"maps"
	"testing"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/holder/calls"
	"tenure/internal/core/mono"
)

// A standby stands for "a", whose last holder stopped at position 9 of epoch 3.
type standby struct {
	*Candidate
	wanted []string
	now    mono.Instant
}

func newStandby() *standby {
	s := &standby{now: 1}
	s.Candidate = New(true, &mono.Alarm{}, calls.New(calls.Config{}, &mono.Alarm{}, &calls.Traffic{}), &s.wanted)
	s.fit["a"] = true
	return s
}

func (s *standby) ask() {
	s.Canvassed(&pb.Notice{Canvass: []string{"a"}, Goals: []*pb.Goal{{Epoch: 3, Position: 9}}, Revision: 20}, func(string) bool { return false })
}

// read waits for the next reading, and reports whether there was one. It returns the bid that has come of it, if any.
func (s *standby) read(epoch, position uint64) (_ bid, asked bool) {
	s.ReadAgain(s.now)
	s.now = s.now.Add(offerGather)
	s.ReadAgain(s.now)
	if asked, s.wanted = len(s.wanted) > 0, nil; asked {
		s.Answer("a", Reading{HasEpoch: true, Epoch: epoch, Position: position})
	}
	return maps.Collect(s.bids.take)["a"], asked
}

func TestAReplicaThatIsShortOfItsGoalBidsAgainWhenItHasGotThere(t *testing.T) {
	s := newStandby()
	s.ask()
	if b, _ := s.read(2, 50); !b.catchingUp || b.reading.Position != 50 {
		t.Errorf("the first bid is %+v", b)
	}
	if b, asked := s.read(3, 8); !asked || b != (bid{}) {
		t.Errorf("on the way it was asked: %v, and bid %+v", asked, b)
	}
	if b, _ := s.read(3, 9); b.catchingUp || b.reading.Position != 9 || b.canvassedAt != 20 {
		t.Errorf("the second bid is %+v", b)
	}
	if _, asked := s.read(3, 9); asked {
		t.Error("it is still being read")
	}
}

func TestAReplicaIsNotReadForEverNorAfterARestart(t *testing.T) {
	s, readings := newStandby(), 0
	s.ask()
	for range 100 {
		if _, asked := s.read(3, 8); asked {
			readings++
		}
	}
	if readings != 1+int(chaseFor/offerGather) {
		t.Errorf("it was read %d times", readings)
	}
	s.ask()
	s.read(3, 8)
	s.Restarted(s.now, []string{"a"})
	if b, asked := s.read(3, 9); asked {
		t.Errorf("after a restart it bid %+v", b)
	}
}

func TestAReadingFromBeforeAHandoverIsNotItsAnswer(t *testing.T) {
	s := newStandby()
	s.Canvassed(&pb.Notice{Canvass: []string{"a"}, Revision: 10}, func(string) bool { return false })
	s.ask()
	s.read(3, 9)
	if b, _ := s.read(3, 9); b.canvassedAt != 20 {
		t.Errorf("the bid is %+v", b)
	}
}

func TestALastPositionDoesNotGatherBehindAnswersToProbes(t *testing.T) {
	s := newStandby()
	s.Canvassed(&pb.Notice{Canvass: []string{"a"}, Revision: 10}, func(string) bool { return true })
	s.Answer("a", Reading{Position: 1})
	s.TellLast("b", 7, Reading{Position: 9})
	if s.bids.len() != 1 || s.probed.len() != 1 {
		t.Errorf("the lanes have %d and %d bids", s.bids.len(), s.probed.len())
	}
}

func TestARosterSaysWhichReplicasMustGoOnReceiving(t *testing.T) {
	s := newStandby()
	s.fit["b"] = true
	s.Listed(&pb.Notice{Roster: &pb.Roster{Id: 1, Shards: "a b ", Receiving: []uint32{1}}, Revision: 20}, func(string) bool { return false })
	if len(s.wanted) != 2 || !s.ForVacancy("a") || s.ForVacancy("b") {
		t.Errorf("it reads %v: a as for a vacancy: %v, and b: %v", s.wanted, s.ForVacancy("a"), s.ForVacancy("b"))
	}
}
