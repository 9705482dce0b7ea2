package cli

import (
	"testing"
	"time"

	pb "tenure/api/tenure/v1"
)

func TestACallThatFoundNoLossPassesForNoAcceptance(t *testing.T) {
	for revision, want := range map[uint64]bool{30: false, 90: false, 2e15: true} {
		if tookEffect(&pb.StatusResponse{Revision: 30}, &pb.AcceptLossResponse{Revision: revision}, time.Millisecond) != want {
			t.Errorf("revision %d is misjudged", revision)
		}
	}
}

func TestTheWaitForOldNodesIsNotDroppedInSilenceBesideTheWordThatLeasesHaveEnded(t *testing.T) {
	for _, c := range []clusterAcceptLoss{{}, {LeasesEnded: true}, {HadSponsors: true}, {LeasesEnded: true, HadSponsors: true}} {
		if err := c.Validate(); (err != nil) != (c.LeasesEnded && c.HadSponsors) {
			t.Errorf("%+v: %v", c, err)
		}
	}
}
