package client_test

import (
	"os"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	pb "tenure/api/tenure/v1"
	"tenure/client"
)

// The answers to 64 readers do not fit in the leader's queue for the follower that relays.
func TestManyLargeReadsAreAllAnsweredInTime(t *testing.T) {
	if os.Getenv("TENURE_KNOWN") == "" {
		t.Skip("it needs half a minute and a quiet machine; run it with `make known`")
	}
	c := newCluster(t)
	node := c.join(t, client.Config{Name: "n"})
	_, err := acquire(t, node, "s").Put(patient(t), "k", make([]byte, pb.MaxValueBytes))
	check(t, err)
	time.Sleep(10 * time.Second) // By now its reads go through a follower.

	missed := func(readers int) int64 {
		var missed atomic.Int64
		var all sync.WaitGroup
		ctx, end := patient(t), time.Now().Add(10*time.Second)
		for range readers {
			all.Go(func() {
				for began := time.Now(); began.Before(end); began = time.Now() {
					if _, err := node.Get(ctx, "s", "k"); err != nil || time.Since(began) > 1500*time.Millisecond {
						missed.Add(1)
					}
				}
			})
		}
		all.Wait()
		return missed.Load()
	}
	if missed(24) > 0 {
		t.Skip("this machine is too slow even for readers whose answers fit")
	}
	if n := missed(64); n > 0 {
		t.Errorf("%d reads failed, or took over 1.5 s", n)
	}
}
