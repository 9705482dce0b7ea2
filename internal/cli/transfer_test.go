package cli

import (
	"context"
	"io"
	"testing"

	"google.golang.org/grpc"

	pb "tenure/api/tenure/v1"
	"tenure/internal/cli/operator"
)

type electsB struct{ pb.ClusterServiceClient }

func (electsB) Transfer(context.Context, *pb.TransferRequest, ...grpc.CallOption) (*pb.TransferResponse, error) {
	return &pb.TransferResponse{Leader: "b"}, nil
}

func TestATransferFailsIfAnotherServerIsElected(t *testing.T) {
	for name, succeeds := range map[string]bool{"": true, "b": true, "a": false} {
		err := (&clusterTransfer{Name: name}).Run(t.Context(), &program{stdout: io.Discard}, &operator.Operator{Cluster: electsB{}})
		if (err == nil) != succeeds {
			t.Errorf("a transfer to %q: %v", name, err)
		}
	}
}
