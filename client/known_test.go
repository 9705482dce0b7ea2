package client_test

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	pb "tenure/api/tenure/v1"
	"tenure/client"
	"tenure/verify/known"
)

// The one server that is left refuses within 2 s, and with a hint. A Node must pass that on.
func TestANodePassesOnTheHintWhenThereIsNoMajority(t *testing.T) {
	bug := known.Bug(t, "no-hint")
	c := newCluster(t)
	node := c.join(t, client.Config{Name: "n", OnLease: func(*client.Lease) {}})
	lease := acquire(t, node, "s")
	c.stop(c.founders[:2]...)

	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
	defer cancel()
	var calls sync.WaitGroup
	for name, call := range map[string]func() error{
		"Holder":  func() error { _, err := node.Holder(ctx, "s"); return err },
		"Put":     func() error { _, err := lease.Put(ctx, "k", nil); return err },
		"Acquire": func() error { _, err := node.Acquire(ctx, "vacant"); return err },
		"Stand":   func() error { return node.Stand(ctx, client.Candidacy{Shard: "a"}) },
	} {
		calls.Go(func() {
			switch err := call(); {
			case err == nil:
				t.Errorf("%s has succeeded with no majority", name)
			case pb.RefusalOf(err).GetRetryAfter() == nil:
				bug.Errorf("%s has no hint after 3 s: %v", name, err)
			}
		})
	}
	calls.Wait()
}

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
