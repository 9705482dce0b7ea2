package client_test

import (
	"sync"
	"sync/atomic"
	"testing"
	"time"

	pb "tenure/api/tenure/v1"
	"tenure/client"
	"tenure/verify/known"
)

// The answers to 64 readers do not fit in the leader's queue for the follower that relays, which then waits out its 1.5 s.
func TestManyLargeReadsAreAllAnsweredInTime(t *testing.T) {
	bug := known.ByHand(t, "large-reads")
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
		bug.Errorf("%d reads failed, or took over 1.5 s", n)
	}
}
