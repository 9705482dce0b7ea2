package client_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	pb "tenure/api/tenure/v1"
	"tenure/client"
)

// Together the answers are several times what a server keeps for one session.
func TestManyLargeReadsAtOnceBreakNoSession(t *testing.T) {
	c := newCluster(t)
	ctx := patient(t)
	var broken atomic.Int64
	way := c.way()
	way.Dialer = func(ctx context.Context, address string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, "tcp", address)
		return watchedConn{conn, &broken}, err
	}
	node := c.join(t, client.Config{Name: "n", Cluster: way})
	lease := acquire(t, node, "s")
	_, err := lease.Put(ctx, "k", make([]byte, pb.MaxValueBytes))
	check(t, err)

	var readers sync.WaitGroup
	for range 64 {
		readers.Go(func() {
			if item, err := node.Get(ctx, "s", "k"); len(item.Value) != pb.MaxValueBytes {
				t.Errorf("read %d bytes, and %v", len(item.Value), err)
			}
		})
	}
	readers.Wait()
	if broken.Load() > 0 || !lease.Held() {
		t.Errorf("servers hung up %d times, and the lease says %v", broken.Load(), lease.Err())
	}
}

// The answers are too large to leave the store in one piece.
func TestEachOfManyLargeReadsGetsItsOwnValue(t *testing.T) {
	c := newCluster(t)
	ctx := patient(t)
	node := c.join(t, client.Config{Name: "n"})
	lease := acquire(t, node, "s")
	const keys = 64
	value := func(key int) []byte { return bytes.Repeat([]byte{byte(key)}, 64<<10) }
	for key := range keys {
		_, err := lease.Put(ctx, fmt.Sprint(key), value(key))
		check(t, err)
	}
	for round := 0; round < 20 && !t.Failed(); round++ {
		var readers sync.WaitGroup
		for key := range keys {
			readers.Go(func() {
				item, err := node.Get(ctx, "s", fmt.Sprint(key))
				if !errors.Is(err, client.ErrOverloaded) && !bytes.Equal(item.Value, value(key)) {
					t.Errorf("key %d is read as %.4x, with %v", key, item.Value, err)
				}
			})
		}
		readers.Wait()
	}
}

// A watchedConn counts the times that the other end hangs up. It reads as a gigabit link does.
type watchedConn struct {
	net.Conn
	broken *atomic.Int64
}

func (w watchedConn) Read(b []byte) (int, error) {
	n, err := w.Conn.Read(b)
	if err != nil && !errors.Is(err, net.ErrClosed) {
		w.broken.Add(1)
	}
	time.Sleep(time.Duration(n) * 8 * time.Nanosecond)
	return n, err
}
