package cli

import (
	"context"
	"io"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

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
	_, err := (&nodeDrain{Node: "a"}).await(t.Context(), p, &operator.Operator{Nodes: nodes}, 1, &pb.DrainResponse{Leases: 1})
	if err == nil || nodes.drained {
		t.Errorf("the drain ends with %v, and the node is drained: %v", err, nodes.drained)
	}
}

// keptAnswer is a cluster on slow disks, which has kept the answer to a request of an earlier drain. The node has been let back since,
// and has had a shard, which nobody will take.
type keptAnswer struct {
	pb.NodeServiceClient
	earlier *pb.DrainRequest
}

func (*keptAnswer) List(context.Context, *pb.ListNodesRequest, ...grpc.CallOption) (*pb.ListNodesResponse, error) {
	return &pb.ListNodesResponse{Nodes: []*pb.ListNodesResponse_Node{{Drained: true}}}, nil
}

func (k *keptAnswer) Drain(_ context.Context, r *pb.DrainRequest, _ ...grpc.CallOption) (*pb.DrainResponse, error) {
	switch {
	case r.IfNoneSince == nil:
		return &pb.DrainResponse{Leases: 1}, nil
	case k.earlier == nil:
		k.earlier = r
		return nil, context.Canceled
	case proto.Equal(r, k.earlier):
		return &pb.DrainResponse{}, nil
	}
	return &pb.DrainResponse{Vacant: 1}, nil
}

type risingRevision struct {
	pb.ClusterServiceClient
	revision uint64
}

func (r *risingRevision) Status(context.Context, *pb.StatusRequest, ...grpc.CallOption) (*pb.StatusResponse, error) {
	r.revision++
	return &pb.StatusResponse{Revision: r.revision}, nil
}

func TestAWaitingDrainIsNotGivenTheCountsOfAnEarlierOne(t *testing.T) {
	p, o := &program{stdout: io.Discard, stderr: io.Discard}, &operator.Operator{Cluster: &risingRevision{}, Nodes: &keptAnswer{}}
	for _, which := range []string{"the interrupted", "the later"} {
		if (&nodeDrain{Node: "a"}).Run(t.Context(), p, o) == nil {
			t.Errorf("%s drain has succeeded", which)
		}
	}
}

type anyCluster struct{ pb.ClusterServiceClient }

func (anyCluster) Status(context.Context, *pb.StatusRequest, ...grpc.CallOption) (*pb.StatusResponse, error) {
	return &pb.StatusResponse{}, nil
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
	if (&leaseMove{Shard: "x", Node: "a"}).Run(t.Context(), p, &operator.Operator{Leases: &calledOff{}, Cluster: anyCluster{}}) == nil {
		t.Error("it has succeeded")
	}
}

func TestASecondZoneIsRefusedAndNotTakenInPlaceOfTheFirst(t *testing.T) {
	for _, command := range []string{"node can-stop", "node drain"} {
		if err := parseWith(t, command+" --zone a --zone b"); err == nil || !strings.Contains(err.Error(), "one zone") {
			t.Errorf("%s with two zones: %v", command, err)
		}
		if err := parseWith(t, command+" --zone a", "TENURE_CAN_STOP_ZONE=b", "TENURE_DRAIN_ZONE=b"); err != nil {
			t.Errorf("%s with one zone, beside a variable: %v", command, err)
		}
	}
}
