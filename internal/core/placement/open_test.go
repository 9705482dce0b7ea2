package placement

import (
	"testing"
	"time"

	pb "tenure/api/tenure/v1"
	"tenure/verify/known"
)

func TestAMaxLagBoundsWhatAHolderWroteWhileCutOff(t *testing.T) {
	bug := known.Bug(t, "max-lag-is-no-bound")
	f := measured(t)
	f.silent = []string{"n1"}
	f.run(5 * time.Second) // It goes from 100 to 600 meanwhile.
	f.expire()
	if holder := f.answer(20*time.Second, mute, 100, 99); holder != "" {
		bug.Errorf("%s leads 500 behind, under a max_lag of 10", holder)
	}
}

func TestAnEpochOfAnotherClusterNeverWins(t *testing.T) {
	bug := known.Bug(t, "positions-can-mislead")
	f := paired(t).failOver()
	f.answer(2*probeEvery, mute, 50, 50)
	f.restart("n1")
	f.store("n1") // The other cluster has issued the same number.
	f.proveDead("n2")
	if f.answer(20*time.Second, 1000, mute, 50) == "n1" {
		bug.Errorf("data of another cluster leads")
	}
}

// The quorum has gained n4 in the lost history. That and n1 have confirmed a write, and n1 has lost its disk.
func TestALostChangeOfQuorumLosesNoWrite(t *testing.T) {
	bug := known.Bug(t, "restore-forgets-later-safeguards")
	for _, declared := range []*pb.Quorum{nil, {Members: []string{"n1", "n2", "n3", "n4"}, Copies: 2}} {
		f := synchronous(t)
		f.proveDead("n1")
		f.acceptLostHistory()
		f.restart("n1")
		f.stand(&pb.Candidacy{Shard: "a", Quorum: declared}, "n1", "n2", "n3")
		switch holder := f.answer(time.Minute, 0, 20, 20); {
		case holder == "":
		case declared == nil:
			bug.Errorf("%s leads without a confirmed write", holder)
		default:
			t.Errorf("%s leads, though n4 is declared", holder)
		}
	}
}
