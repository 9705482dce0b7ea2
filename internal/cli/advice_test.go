package cli

import (
	"fmt"
	"strings"
	"testing"

	pb "tenure/api/tenure/v1"
	"tenure/internal/cli/operator"
)

func TestACommandThatReachesOnlyFollowersNamesTheLeadersAddress(t *testing.T) {
	refusal := pb.Refuse(pb.Reason_NOT_LEADER, "server s3 is not the leader")
	refusal.Leader = "10.0.0.1:7400"
	if said := new(program).advice(fmt.Errorf("%w; last told %w", operator.ErrGaveUp, refusal)); !strings.Contains(said, refusal.Leader) {
		t.Errorf("the advice is %q", said)
	}
}
