package world

import (
	"fmt"
	"testing"
	"time"

	"tenure/internal/core/holder"
	"tenure/internal/core/timing"
	"tenure/verify/known"
)

// The leader has been sending entries for many seconds, so no slow start explains their wait.
func TestWritesKeepThePromiseWhenADistantLeadersEntriesStopArriving(t *testing.T) {
	t.Parallel()
	bug, w := known.Bug(t, "distant-leader-stays"), New(1)
	w.InOrder, w.Latency = true, Range{70 * time.Millisecond, 70*time.Millisecond + 200*time.Microsecond}
	w.Found("s1", "s2", "s3")
	w.Run(8 * time.Second)
	for i := range 3 {
		n := w.StartNode(holder.Config{Name: fmt.Sprint("n", i), Known: w.Config(), TTL: 10 * time.Second}, 0)
		w.Run(2 * time.Second)
		keepWriting(w, n, 50*time.Millisecond, 200, new(false))
	}
	w.Run(15 * time.Second)
	leader, waits := w.Leader(), watchWaits(w)
	for _, s := range w.Servers {
		leader.To(&s.Machine).NoEntries = true
	}
	switch w.Run(7 * time.Second); {
	case w.Err() != nil, w.Leader() == nil, w.Leader() == leader, waits.longest > 3*time.Second:
		t.Errorf("%v leads after a wait of %v (error: %v)", w.Leader(), waits.longest, w.Err())
	case waits.longest > timing.Promise, waits.failed > 0:
		bug.Errorf("a wait of %v, and %d calls that are refused or given up", waits.longest, waits.failed)
	}
}
