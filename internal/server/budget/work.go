package budget

import (
	"context"
	"sync"
	"time"
)

// maxWork is the most that Work charges. Any more was spent frozen or waiting for a disk, which cost the leases nothing.
const maxWork = 20 * time.Millisecond

// workers lets only so many goroutines work at once.
type workers struct {
	mu   sync.Mutex
	idle int
	line line
}

// Work runs f, which must be short and must not wait for the budget, in the turn of who, unless ctx ends first.
// It returns the time that the caller must add to its next Wait.
func (b *Budget) Work(ctx context.Context, who any, class Class, f func()) (took time.Duration, err error) {
	w, t := &b.workers[class], &turn{ctx: ctx, come: make(chan struct{})}
	w.join(who, t)
	select {
	case <-t.come:
		began := time.Now()
		f()
		took = min(time.Since(began), maxWork)
	case <-ctx.Done():
		err = context.Cause(ctx)
	}
	w.leave(t, took)
	return took, err
}

func (w *workers) join(who any, t *turn) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.line.join(who, t)
	w.dispatch()
}

// leave takes a turn that is over or given up. One that is given up may have come just before.
func (w *workers) leave(t *turn, took time.Duration) {
	w.mu.Lock()
	defer w.mu.Unlock()
	select {
	case <-t.come:
		w.line.charge(t, took)
		w.idle++
		w.dispatch()
	default:
	}
}

// dispatch needs the lock.
func (w *workers) dispatch() {
	for w.idle > 0 && w.line.connections > 0 {
		if t := w.line.next(); t != nil {
			w.idle--
			close(t.come)
		}
	}
}
