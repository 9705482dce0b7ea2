package world

import (
	"testing"
	"time"
)

// The leader's usual sync is the first to show it. A hand-over would gain nothing, and stop renewals for a sync.
func TestALeaderStaysWhenAllDisksTurnSlowAlike(t *testing.T) {
	t.Parallel()
	for seed := range uint64(3) {
		w := New(seed + 1)
		startSteadyHolders(w, 3)
		w.Run(time.Second)
		leader := w.Leader()
		for _, s := range w.Servers {
			s.SlowSyncs(Range{time.Second, time.Second})
		}
		if w.RunUntil(12*time.Second, func() bool { return !leader.InOffice() }) || w.Err() != nil {
			t.Errorf("seed %d: it has left office, or %v", seed+1, w.Err())
		}
	}
}
