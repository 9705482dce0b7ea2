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
