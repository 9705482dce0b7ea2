//go:build linux

package main

import (
	"context"
	"errors"
	"testing"

	"google.golang.org/grpc"

	pb "tenure/api/tenure/v1"
)

// superseded is a Tenure that has granted a later token than its watch has told of.
type superseded struct{ pb.LeaseServiceClient }

var errStale = errors.New("stale token")

func (superseded) Check(context.Context, *pb.CheckRequest, ...grpc.CallOption) (*pb.CheckResponse, error) {
	return nil, errStale
}

// Its promises went with its disk. With a primary that nothing has demoted, it would make a second majority.
func TestAnEmptyNodeDoesNotCloneADeposedPrimary(t *testing.T) {
	t.Chdir(t.TempDir())
	n := &node{tenure: &coordinator{leases: superseded{}}}
	if err := n.follow(t.Context(), primary{name: "old", token: 5}); !errors.Is(err, errStale) {
		t.Errorf("it has taken the watch's word: %v", err)
	}
}
