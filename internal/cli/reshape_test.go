package cli

import (
	"testing"

	pb "tenure/api/tenure/v1"
)

func TestAServerThatStaysUnderAnotherSpellingIsNotSafeToSwitchOff(t *testing.T) {
	change := &pb.Change{
		From: []*pb.Server{{Id: 1, Name: "s1", Address: "127.0.0.1:7400"}, {Id: 2, Name: "s2", Address: "127.0.0.1:7410"}},
		To:   []*pb.Server{{Id: 9, Name: "s1", Address: "localhost:7400"}},
	}
	if got := names(removedBy(change)); got != "s2" {
		t.Errorf("s1 was wiped, and has come back by its host's name; it is said to be safe to switch off %s", got)
	}
}

func TestANewcomerIsToldFromTheLeaderWhoseNameItHas(t *testing.T) {
	old, other, newcomer := &pb.Server{Id: 1, Name: "s1", Address: "a:7400"}, &pb.Server{Id: 2, Name: "s2", Address: "b:7400"}, &pb.Server{Id: 9, Name: "s1", Address: "c:7400"}
	status := &pb.StatusResponse{
		Leader: "s1", LeaderId: 1, Progress: []*pb.Progress{{Id: 1, Live: true}, {Id: 9, Live: true}},
		Change: &pb.Change{From: []*pb.Server{old, other}, To: []*pb.Server{newcomer, other}},
	}
	got := [...]string{stateOf(status, old), stateOf(status, newcomer), status.Change.Describe(), status.Change.Names(removedBy(status.Change))}
	if got != [...]string{"leader", "0s behind", "s1@a:7400 s2 -> s1@c:7400 s2", "s1@a:7400"} {
		t.Errorf("it says %q", got)
	}
}
