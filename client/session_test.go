package client_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	pb "tenure/api/tenure/v1"
	"tenure/client"
	"tenure/internal/core/timing"
)

// Together the answers are several times what a server keeps for one session.
func TestManyLargeReadsAtOnceBreakNoSession(t *testing.T) {
	c := loneCluster(t)
	var broken atomic.Int64
	way := c.way()
	way.Dialer = func(ctx context.Context, address string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, "tcp", address)
		return watchedConn{conn, &broken}, err
	}
	node := c.join(t, client.Config{Name: "n", Cluster: way})
	lease := acquire(t, node, "s")
	value := make([]byte, pb.MaxValueBytes)
	_, err := lease.Put(patient(t), "k", value)
	check(t, err)

	readTogether(t, node, slices.Repeat([]string{"k"}, 64), func(string) []byte { return value })
	if broken.Load() > 0 || !lease.Held() {
		t.Errorf("servers hung up %d times, and the lease says %v", broken.Load(), lease.Err())
	}
}

// The answers are too large to leave the store in one piece.
func TestEachOfManyLargeReadsGetsItsOwnValue(t *testing.T) {
	c := loneCluster(t)
	node := c.join(t, client.Config{Name: "n"})
	lease := acquire(t, node, "s")
	values := map[string][]byte{}
	for i := range 64 {
		key := fmt.Sprint(i)
		values[key] = bytes.Repeat([]byte{byte(i)}, 64<<10)
		_, err := lease.Put(patient(t), key, values[key])
		check(t, err)
	}
	for range 20 {
		readTogether(t, node, slices.Collect(maps.Keys(values)), func(key string) []byte { return values[key] })
	}
}

// readTogether reads all the keys of the shard s at once, and requires each one's value.
//
// How many reads fit into a second depends on the machine, and a node gives up those that overload has kept waiting
// for longer. They are made again, for as long as any are being answered. None may fail sooner, or in another way.
func readTogether(t *testing.T, node *client.Node, keys []string, want func(key string) []byte) {
	t.Helper()
	for lastAnswer := time.Now(); len(keys) > 0; {
		ctx := patient(t)
		givenUp := make(chan string, len(keys))
		var readers sync.WaitGroup
		for _, key := range keys {
			readers.Go(func() {
				began := client.Now()
				item, err := node.Get(ctx, "s", key)
				waited := client.Now().Sub(began)
				switch {
				case (errors.Is(err, client.ErrOverloaded) || errors.Is(err, client.ErrNoAnswer)) && waited >= timing.HeldBack:
					givenUp <- key
				case err != nil || !bytes.Equal(item.Value, want(key)):
					t.Errorf("key %s is read after %v as %d bytes, %.4x, with %v", key, waited, len(item.Value), item.Value, err)
				}
			})
		}
		readers.Wait()
		close(givenUp)
		switch {
		case t.Failed():
			t.FailNow()
		case len(givenUp) < len(keys):
			lastAnswer = time.Now()
		case time.Since(lastAnswer) > patience:
			t.Fatalf("%d reads are never answered", len(keys))
		}
		keys = nil
		for key := range givenUp {
			keys = append(keys, key)
		}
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
