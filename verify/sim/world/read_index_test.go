package world

import (
	"testing"
	"time"

	pb "tenure/api/tenure/v1"
)

// A follower of that version applies what is committed, and shows it to its watchers, whatever the leader has applied.
func TestAtVersion8AReaderWaitsForAllThatIsCommitted(t *testing.T) {
	s := newUpgradeStory(t)
	s.Run(time.Second)
	leader := s.Leader()
	applied := leader.Status().Description.AppliedIndex
	leader.Stall(Log)
	leader.Call(pb.CallOf(&pb.RegisterRequest{Node: "n"}), func(*pb.Answer) {})
	s.Run(100 * time.Millisecond)
	if a := s.ask(leader, pb.CallOf(&pb.ConfirmRequest{})); a.ReadIndex <= applied {
		t.Errorf("entry %d is committed, and a reader is told {%v}", applied+1, a)
	}
}
