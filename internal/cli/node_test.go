package cli

import (
	"context"
	"io"
	"testing"
	"time"

	"google.golang.org/grpc"

	pb "tenure/api/tenure/v1"
	"tenure/internal/cli/operator"
)

// undoneAfterAList is a cluster in which somebody undoes a drain just after each list of nodes has been answered.
type undoneAfterAList struct {
	pb.NodeServiceClient
	drained bool
}

func (u *undoneAfterAList) List(context.Context, *pb.ListNodesRequest, ...grpc.CallOption) (*pb.ListNodesResponse, error) {
	defer func() { u.drained = false }()
	return &pb.ListNodesResponse{Nodes: []*pb.ListNodesResponse_Node{{Drained: u.drained}}}, nil
}

func (u *undoneAfterAList) Drain(_ context.Context, r *pb.DrainRequest, _ ...grpc.CallOption) (*pb.DrainResponse, error) {
	if r.IfNoneSince != nil { // Or a Conn gives it the present revision.
		return nil, pb.Refuse(pb.Reason_TOO_OLD, "it has changed")
	}
	u.drained = true
	return &pb.DrainResponse{}, nil
}

func TestAWaitingDrainOverridesNoUndo(t *testing.T) {
	nodes, p := &undoneAfterAList{drained: true}, &program{stderr: io.Discard, Timeout: time.Minute}
	_, err := (&nodeDrain{Node: "a"}).await(t.Context(), p, &operator.Operator{Nodes: nodes}, &pb.DrainResponse{Leases: 1})
	if err == nil || nodes.drained {
		t.Errorf("the drain ends with %v, and the node is drained: %v", err, nodes.drained)
	}
}

// calledOff is a cluster in which a dead process of node a has the lease, and a move to a is called off after the first look.
type calledOff struct {
	pb.LeaseServiceClient
	successor string
}

func (c *calledOff) Move(_ context.Context, r *pb.MoveRequest, _ ...grpc.CallOption) (*pb.MoveResponse, error) {
	c.successor = r.Node
	return &pb.MoveResponse{}, nil
}

func (c *calledOff) Get(context.Context, *pb.GetLeaseRequest, ...grpc.CallOption) (*pb.Lease, error) {
	defer func() { c.successor = "" }()
	return &pb.Lease{Holder: "a", Token: 4, Successor: c.successor}, nil
}

func TestAMoveThatIsCalledOffIsNotDoneByADeadProcess(t *testing.T) {
	p := &program{stdout: io.Discard, stderr: io.Discard, Timeout: time.Minute}
	if (&leaseMove{Shard: "x", Node: "a"}).Run(t.Context(), p, &operator.Operator{Leases: &calledOff{}}) == nil {
		t.Error("it has succeeded")
	}
}
