package main

import (
	"context"
	"fmt"
	"net"
	"sync/atomic"

	pb "tenure/api/tenure/v1"
	"tenure/client"
)

// A census shows whether the fleet was spread. The client package does not say which server carried a call,
// so it counts the bytes that its nodes send to each. Watchers are left out, since they go to the leader.
type census struct {
	views, spreadViews atomic.Int64
	sent, toFollowers  atomic.Int64
}

func (c *census) see(view *pb.View) {
	if view != nil {
		c.views.Add(1)
	}
	if view.GetSpread() {
		c.spreadViews.Add(1)
	}
}

func (c *census) String() string {
	return fmt.Sprintf("%d of %d views said to spread, and nodes on the client package sent %d%% of their bytes to followers",
		c.spreadViews.Load(), c.views.Load(), 100*c.toFollowers.Load()/max(1, c.sent.Load()))
}

// wasSpread asks for 55%. An even spread sends followers two thirds, and under these faults a gathered fleet two fifths.
func (c *census) wasSpread() bool {
	return c.spreadViews.Load() > 0 && 100*c.toFollowers.Load() > 55*c.sent.Load()
}

// counted returns the finder, with all that is written to its connections going into the census.
func (c *cluster) counted(finder client.Cluster) client.Cluster {
	dial := finder.Dialer
	finder.Dialer = func(ctx context.Context, address string) (net.Conn, error) {
		conn, err := dial(ctx, address)
		if err != nil {
			return nil, err
		}
		return countedConn{conn, c, address}, nil
	}
	return finder
}

type countedConn struct {
	net.Conn
	cluster *cluster
	address string
}

func (c countedConn) Write(p []byte) (int, error) {
	c.cluster.census.sent.Add(int64(len(p)))
	if c.address != c.cluster.lastLeader.Load().address() {
		c.cluster.census.toFollowers.Add(int64(len(p)))
	}
	return c.Conn.Write(p)
}
