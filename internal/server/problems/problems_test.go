package problems

import (
	"testing"

	pb "tenure/api/tenure/v1"
)

func TestAnUncountedFleetIsNotHealthy(t *testing.T) {
	status := &pb.StatusResponse{Tolerates: 1, Leases: 1}
	if In(status) == nil {
		t.Error("no count passes for a count of none")
	}
	status.Risks = &pb.Risks{}
	if In(status) != nil {
		t.Error(In(status))
	}
}
