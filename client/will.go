package client

import (
	"context"
	"fmt"
	"time"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/mono"
)

// willTimeout outlasts several elections. If the cluster is away for longer, the leases are left to run out.
const willTimeout = 10 * time.Second

// A Will is all that another process needs to release a Node's leases once the Node's own is dead. It can be
// passed as JSON. It names one incarnation in one cluster, so however late it is carried out, it cannot touch
// a successor.
//
// To carry it out while anything still acts under the leases makes two holders. Never store one: whoever finds
// it cannot know that the file is not a copy.
type Will struct {
	Node        string
	Incarnation uint64
	// Margin is how long the process's work can outlast it.
	Margin time.Duration

	// These are as in a [Cluster].
	ClusterID string
	Servers   []string
	Certs     string
}

// Will returns the node's will as it stands. Its list of servers goes out of date when they are replaced.
func (n *Node) Will() Will {
	n.mu.Lock()
	defer n.mu.Unlock()
	w := Will{Node: n.cfg.Name, Incarnation: n.Incarnation(), ClusterID: n.servers.GetClusterId(), Certs: n.cfg.Cluster.Certs}
	if !n.cfg.Coroner.SkipMargin {
		w.Margin = n.cfg.Margin
	}
	for _, server := range n.servers.GetServers() {
		w.Servers = append(w.Servers, server.Address)
	}
	return w
}

// ReleaseAll ends the incarnation and every lease of it, once the Margin has passed from now.
func (w Will) ReleaseAll(ctx context.Context) error {
	return w.deregister(ctx, &pb.DeregisterRequest{Release: &pb.DeregisterRequest_ReleaseAll{ReleaseAll: true}})
}

// Release is ReleaseAll for one lease. The others run out, unless they are released too.
func (w Will) Release(ctx context.Context, token uint64) error {
	return w.deregister(ctx, &pb.DeregisterRequest{Release: &pb.DeregisterRequest_ReleaseToken{ReleaseToken: token}})
}

func (w Will) deregister(ctx context.Context, request *pb.DeregisterRequest) error {
	if w.ClusterID == "" { // Another cluster at the same addresses may have a live incarnation with the same number.
		return fmt.Errorf("the will of node %s names no cluster", w.Node)
	}
	select {
	case <-time.After(mono.AtLeast(w.Margin)):
	case <-ctx.Done():
		return context.Cause(ctx)
	}
	conn, err := Dial(Cluster{ID: w.ClusterID, Servers: w.Servers, Certs: w.Certs})
	if err != nil {
		return err
	}
	defer conn.Close()
	ctx, cancel := context.WithTimeout(ctx, willTimeout)
	defer cancel()
	request.Node = w.Node
	request.Incarnation = w.Incarnation
	_, err = pb.NewNodeServiceClient(conn).Deregister(ctx, request)
	return err
}
