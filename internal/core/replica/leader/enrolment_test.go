package leader

import (
	"testing"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/replica/requests"
)

func TestAStandThatTimesOutInTheLogKeepsItsPlaceInTheWindowUntilItIsApplied(t *testing.T) {
	var e enrolment
	for range 3 {
		e.add(&requests.Call{Call: pb.CallOf(&pb.StandRequest{}), Kind: pb.Kind{Weight: enrolmentWindow}})
	}
	var logged []*requests.Call
	admit := func() int {
		e.admit(nil, 0, func(c *requests.Call) {
			c.InDoubt = true
			logged = append(logged, c)
		})
		return len(logged)
	}
	admit()

	logged[0].Call = nil // It has been answered.
	if n := admit(); n != 1 {
		t.Fatalf("%d stands are in the log, which has room for one", n)
	}
	new(desk).conclude(logged[0], &pb.Answer{})
	if n := admit(); n != 2 {
		t.Fatalf("%d stands have been let in, after one was applied", n)
	}
}
