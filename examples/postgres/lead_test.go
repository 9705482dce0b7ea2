//go:build linux

package main

import (
	"context"
	"os"
	"testing"

	"google.golang.org/grpc"

	pb "tenure/api/tenure/v1"
	"tenure/verify/known"
)

// A firewall that rejects answers as a port does on which nobody listens.
func TestAHolderThatAFirewallRejectsKnowsThatItReachesNoPeer(t *testing.T) {
	n := &node{Peers: []string{"127.0.0.1:1", "127.0.0.1:2"}}
	if bug := known.Bug(t, "pg-cut-off-holder"); n.reachesAPeer(t.Context()) {
		bug.Errorf("it would keep the lease, and wait for their promises until --promote-time")
	}
}

func TestAPrimaryThatAFirewallRejectsGivesWayToItsLivePeers(t *testing.T) {
	t.Chdir(t.TempDir())
	if err := os.WriteFile(charterFile, nil, 0o600); err != nil { // A node without one dials nobody.
		t.Fatal(err)
	}
	peers := []string{"127.0.0.1:1", "127.0.0.1:2"}
	n := &node{Address: "127.0.0.1:3", Peers: peers, nodes: liveNodes{addresses: peers}}
	if !n.isLive(t.Context(), peers[0]) || !n.isLive(t.Context(), peers[1]) {
		t.Fatal("the peers are not live")
	}
	if bug := known.Bug(t, "pg-cut-off-holder"); !n.othersCouldCommit(t.Context()) {
		bug.Errorf("it would keep the lease for good, and commit nothing")
	}
}

// liveNodes is a Tenure that has lately heard from the nodes at these addresses.
type liveNodes struct {
	pb.NodeServiceClient
	addresses []string
}

func (l liveNodes) List(context.Context, *pb.ListNodesRequest, ...grpc.CallOption) (*pb.ListNodesResponse, error) {
	page := &pb.ListNodesResponse{}
	for _, address := range l.addresses {
		page.Nodes = append(page.Nodes, &pb.ListNodesResponse_Node{Address: address, Live: true})
	}
	return page, nil
}
