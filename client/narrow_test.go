package client_test

import (
	"context"
	"net"
	"testing"
	"time"

	"tenure/client"
)

// A trickle brings at most 16 KiB a second.
type trickle struct{ net.Conn }

func (c trickle) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p[:min(len(p), 1<<10)])
	time.Sleep(time.Duration(n) * time.Second / (16 << 10))
	return n, err
}

func TestASessionIsNotTakenForDeadWhileALargeAnswerArrives(t *testing.T) {
	c := newCluster(t)
	cfg := client.Config{Name: "a", TTL: time.Minute, Cluster: c.way()}
	cfg.Tuning.CallTimeout = patience
	cfg.Cluster.Dialer = func(ctx context.Context, address string) (net.Conn, error) {
		conn, err := c.way().Dialer(ctx, address)
		return trickle{conn}, err
	}
	node := c.join(t, cfg)
	_, err := acquire(t, node, "orders").Put(patient(t), "k", make([]byte, 96<<10))
	check(t, err)
	_, err = node.Get(patient(t), "orders", "k")
	check(t, err)
}
