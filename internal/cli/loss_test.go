package cli

import (
	"strings"
	"testing"
	"time"

	pb "tenure/api/tenure/v1"
)

func TestAtVersion8TheAlarmSaysWhatMustFollowAnAcceptance(t *testing.T) {
	for version, want := range map[uint32]bool{8: true, 9: false} {
		text := describeOtherHistories(&pb.StatusResponse{Version: version, OtherHistories: []string{"c:1"}})
		if strings.Contains(text, "empty its directory") != want || strings.Contains(text, "cluster upgrade") != want {
			t.Errorf("at version %d: %s", version, text)
		}
	}
}

func TestACallThatFoundNoLossPassesForNoAcceptance(t *testing.T) {
	for revision, want := range map[uint64]bool{30: false, 90: false, 2e15: true} {
		if tookEffect(&pb.StatusResponse{Revision: 30}, &pb.AcceptLossResponse{Revision: revision}, time.Millisecond) != want {
			t.Errorf("revision %d is misjudged", revision)
		}
	}
}
