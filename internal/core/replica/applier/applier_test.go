package applier

import (
	"testing"
	"time"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/replica/effects"
)

// A leader is replaced for being stalled, and must not be for a burst that it is working off.
func TestAStoreThatKeepsFinishingIsBehindAndNotStalled(t *testing.T) {
	const each = 100 * time.Millisecond
	a := &Applier{env: &effects.Env{}}
	for index := range uint64(20) {
		a.updates = append(a.updates, pendingUpdate{index: index + 1})
	}
	for range 10 {
		a.env.Now = a.env.Now.Add(each)
		a.Stored()
	}
	a.env.Now = a.env.Now.Add(each)
	if a.Stalled() != each || a.Wait() != 11*each {
		t.Errorf("it has been stalled for %v, and waited for %v", a.Stalled(), a.Wait())
	}
}

func TestASlowListIsNoStallAndHidesNone(t *testing.T) {
	a := &Applier{env: &effects.Env{}, scans: map[uint64]bool{}}
	a.Query(1, pb.CallOf(&pb.ListShardsRequest{}))
	a.env.Now = a.env.Now.Add(time.Minute)
	if a.Stalled() != 0 || len(a.env.Out.Queries) > 0 {
		t.Errorf("a list has stalled the store for %v, or is among the other reads, %v", a.Stalled(), a.env.Out.Queries)
	}
	a.Query(2, pb.CallOf(&pb.GetMetaRequest{}))
	a.env.Now = a.env.Now.Add(time.Second)
	a.Queried(1)
	if a.Stalled() != time.Second {
		t.Errorf("a read that has hung for a second has stalled the store for %v", a.Stalled())
	}
}
