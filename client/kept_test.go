package client_test

import (
	"context"
	"fmt"
	"net"
	"slices"
	"sync/atomic"
	"testing"

	pb "tenure/api/tenure/v1"
	"tenure/client"
)

type countedConn struct {
	net.Conn
	written *atomic.Int64
}

func (c countedConn) Write(p []byte) (int, error) {
	c.written.Add(int64(len(p)))
	return c.Conn.Write(p)
}

func TestANodeThatRestartsNamesItsShardsOnlyIfTheyHaveChanged(t *testing.T) {
	c := newCluster(t)
	var many []client.Candidacy
	for i := range pb.MaxShards + 100 {
		many = append(many, client.Candidacy{Shard: fmt.Sprint("shard-", i), Unfit: true})
	}
	wantListed := func(candidacies int) {
		t.Helper()
		nodes, err := c.Nodes.List(patient(t), &pb.ListNodesRequest{})
		check(t, err)
		listed := 0
		for after, more := "", true; more; more = after != "" {
			page, err := c.Leases.List(patient(t), &pb.ListLeasesRequest{After: after})
			check(t, err)
			listed, after = listed+len(page.Leases), page.Next
		}
		if got := int(nodes.Nodes[0].Candidacies); got != candidacies || listed != candidacies {
			t.Fatalf("the node has %d candidacies, and %d shards are listed; want %d", got, listed, candidacies)
		}
	}
	restart := func(candidacies []client.Candidacy, end func(*client.Node)) (named bool) {
		var written atomic.Int64
		way := c.way()
		way.Dialer = func(ctx context.Context, address string) (net.Conn, error) {
			conn, err := c.way().Dialer(ctx, address)
			return countedConn{conn, &written}, err
		}
		node := c.join(t, client.Config{Name: "n", Cluster: way, OnLease: func(*client.Lease) {}})
		defer end(node)
		wantListed(0)
		check(t, node.Stand(patient(t), candidacies...))
		wantListed(len(candidacies))
		return written.Load() > int64(len("shard-")*len(candidacies))
	}

	crash, stop := (*client.Node).Drop, func(n *client.Node) { check(t, n.Close(patient(t))); wantListed(0) }
	restart(many, crash)
	if slices.Reverse(many); restart(many, stop) || restart(many, crash) {
		t.Error("the same candidacies, in another order, were sent by name")
	}
	many[7].Priority++
	if !restart(many, crash) {
		t.Error("other terms were not sent")
	}
}
