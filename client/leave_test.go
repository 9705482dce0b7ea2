package client_test

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"tenure/client"
)

const denseLeases = 1500

// dense joins a node that stands for many shards, and returns once it has been given so many.
func (c *cluster) dense(t *testing.T, cfg client.Config, awaited int) *client.Node {
	var granted sync.WaitGroup
	granted.Add(awaited)
	lead := cfg.OnLease
	cfg.OnLease = func(l *client.Lease) {
		if awaited > 0 {
			granted.Done()
		}
		lead(l)
	}
	n := c.join(t, cfg)
	candidacies := make([]client.Candidacy, denseLeases)
	for i := range candidacies {
		candidacies[i].Shard = fmt.Sprint("shard", i)
	}
	check(t, n.Stand(patient(t), candidacies...))
	granted.Wait()
	return n
}

func TestADenseNodeThatHandsOverLeavesEachHolderItsMargin(t *testing.T) {
	c := loneCluster(t)
	var acting sync.Map // The shards for which the old holder is still at work.
	var ended, overlaps atomic.Int64
	old := c.dense(t, client.Config{Name: "old", TTL: time.Minute, Margin: 500 * time.Millisecond, OnLease: func(l *client.Lease) {
		acting.Store(l.Shard(), true)
		<-l.Context().Done()
		if errors.Is(l.Err(), client.ErrClosed) {
			ended.Add(1)
		}
		time.Sleep(400 * time.Millisecond)
		acting.Delete(l.Shard())
	}}, denseLeases)
	taken := make(chan struct{}, denseLeases)
	c.dense(t, client.Config{Name: "new", TTL: time.Minute, Margin: client.NoMargin, OnLease: func(l *client.Lease) {
		if _, still := acting.Load(l.Shard()); still {
			overlaps.Add(1)
		}
		taken <- struct{}{}
	}}, 0)

	check(t, old.Close(patient(t)))
	for range denseLeases {
		receive(t, taken)
	}
	if ended.Load() != denseLeases || overlaps.Load() > 0 {
		t.Errorf("%d leases ended with ErrClosed, and %d were granted again while their holders were at work", ended.Load(), overlaps.Load())
	}
}

// A dense node goes on leading until it is asked for a shard. With no leader to ask, its leases end all the same.
func TestADenseNodeThatIsCutOffEndsItsLeasesBeforeCloseReturns(t *testing.T) {
	c := newCluster(t)
	var leading, firstEnded atomic.Int64
	n := c.dense(t, client.Config{Name: "old", TTL: time.Minute, Margin: time.Millisecond, OnLease: func(l *client.Lease) {
		leading.Add(1)
		<-l.Context().Done()
		firstEnded.CompareAndSwap(0, int64(client.Now()))
		leading.Add(-1)
	}}, denseLeases)
	c.silence(c.founders...)
	began := client.Now()
	if err := n.Close(context.Background()); !errors.Is(err, client.ErrOutcomeUnknown) || leading.Load() != 0 {
		t.Errorf("Close returned %v, with %d shards still led", err, leading.Load())
	}
	if led := client.Instant(firstEnded.Load()).Sub(began); led < time.Second/2 {
		t.Errorf("a lease ended after %v, though nobody had asked for it", led)
	}
}

// The wait to be asked and the wait for the releases would come to nearly 3 s. A stall can make one Close as slow, so the quickest is judged.
func TestADenseNodeThatIsCutOffWaitsForTheClusterOnlyOnce(t *testing.T) {
	const leases = 300
	c := loneCluster(t)
	var nodes []*client.Node
	for i := range 5 {
		granted := make(chan struct{}, 2*leases)
		n := c.join(t, client.Config{Name: fmt.Sprint("n", i), TTL: time.Minute, Margin: client.NoMargin, OnLease: func(*client.Lease) { granted <- struct{}{} }})
		var candidacies []client.Candidacy
		for shard := range leases {
			candidacies = append(candidacies, client.Candidacy{Shard: fmt.Sprint(n.Name(), "/", shard)})
		}
		check(t, n.Stand(patient(t), candidacies...))
		for range leases {
			receive(t, granted)
		}
		nodes = append(nodes, n)
	}
	c.silence(c.founders...)
	for _, n := range nodes {
		began := time.Now()
		if err := n.Close(t.Context()); !errors.Is(err, client.ErrNoAnswer) {
			t.Fatal(err)
		}
		if time.Since(began) < 2800*time.Millisecond {
			return
		}
	}
	t.Error("each Close took over 2.8 s")
}
