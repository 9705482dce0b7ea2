//go:build linux

package main

import (
	"context"
	"errors"
	"net"
	"os"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"
	"google.golang.org/grpc"

	pb "tenure/api/tenure/v1"
	"tenure/verify/bubble"
	"tenure/verify/known"
)

// nobody answers as a firewall does that rejects.
const nobody = "127.0.0.1:1"

// refusing is the address of a server that refuses every login with a code.
func refusing(t *testing.T, code string) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { listener.Close() })
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			go refuse(conn, &pgproto3.ErrorResponse{Severity: "FATAL", Code: code})
		}
	}()
	return listener.Addr().String()
}

func TestAHolderWaitsOnlyForPeersThatDoNotTurnItAway(t *testing.T) {
	t.Chdir(t.TempDir())
	if err := os.WriteFile(charterFile, nil, 0o600); err != nil {
		t.Fatal(err)
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	const badPassword = "28P01"
	for _, peer := range []string{nobody, refusing(t, badPassword)} {
		n := &node{Peers: []string{nobody, peer}}
		if _, err := n.firstPromise(ctx, nil, 200*time.Millisecond); !errors.Is(err, errShutOut) {
			t.Errorf("turned away by %v, it waits until: %v", n.Peers, err)
		}
	}

	const limit = 8 * time.Second // A pause of the whole test for that long would be taken for a refusal.
	replaying := &node{Peers: []string{nobody, refusing(t, cannotConnectNow)}}
	promises := make(chan promise, 1)
	time.AfterFunc(limit*5/4, func() { promises <- promise{} })
	if _, err := replaying.firstPromise(ctx, promises, limit); err != nil {
		t.Errorf("it does not wait for a peer that is replaying: %v", err)
	}
}

func TestAHolderThatIsSlowToSealGivesWayOnlyToPeersThatCanDoWithoutIt(t *testing.T) {
	ahead := promise{position: position{End: 8}}
	for name, test := range map[string]struct {
		first  promise
		others []promise
		want   error
	}{
		"both have sealed":   {ahead, []promise{{}}, errNotNeeded},
		"the later is ahead": {promise{}, []promise{ahead}, errNotNeeded},
		"only one has":       {ahead, nil, nil},
		"one is in doubt":    {ahead, []promise{{InDoubt: true}}, nil},
		"both lack the mark": {promise{Mark: ahead.position}, []promise{{Mark: ahead.position}}, nil},
	} {
		bubble.Test(t, func(t *testing.T) {
			promises := make(chan promise, 2)
			for _, p := range test.others {
				promises <- p
			}
			sealing, stop := whileNeeded(t.Context(), test.first, promises, patience)
			if time.Sleep(patience - time.Second); sealing.Err() != nil {
				t.Errorf("%s: it is given too little time", name)
			}
			if time.Sleep(2 * time.Second); context.Cause(sealing) != test.want {
				t.Errorf("%s: its seal has ended with %v", name, context.Cause(sealing))
			}
			if stop(); len(promises) != len(test.others) {
				t.Errorf("%s: a promise has been lost", name)
			}
		})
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
