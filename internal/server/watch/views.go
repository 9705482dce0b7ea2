package watch

import (
	"context"
	"sync"
	"time"

	"tenure/internal/core/state"
	"tenure/internal/core/timing"
	"tenure/internal/process/delay"
)

const (
	// A view is opened at most this often while the last is in use, so that watchers which come together share one list.
	viewEvery = 250 * time.Millisecond
	// Nobody joins a view that is older than this. It keeps overwritten values on disk, and so must come to an end.
	viewJoinable = 10 * time.Second
)

// A View is the state as it was at one moment.
type View interface {
	state.Reader
	Close()
}

// views has the newest of the views from which opening lists are read.
type views struct {
	mu     sync.Mutex
	newest *view // Nil once it has no readers.

	opening chan struct{} // Held by the one watcher that may open another.
}

type view struct {
	View
	revision uint64
	openedAt time.Time
	readers  int
}

// view returns a view at the given revision or later. This server must have applied that revision. The caller must pass the view to views.leave.
func (h *Hub) view(ctx context.Context, least uint64) (*view, error) {
	if v, _ := h.views.join(least); v != nil {
		return v, nil
	}
	select {
	case h.views.opening <- struct{}{}:
		defer func() { <-h.views.opening }()
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	}
	for {
		v, tooSoon := h.views.join(least)
		if v != nil {
			return v, nil
		}
		stored, err := state.Head(h.Store)
		if err != nil {
			return nil, err
		}
		if !tooSoon && stored.Revision >= least {
			return h.views.open(h.OpenView())
		}
		if !delay.Sleep(ctx, timing.Tick) {
			return nil, context.Cause(ctx)
		}
	}
}

func (all *views) join(least uint64) (joined *view, tooSoon bool) {
	all.mu.Lock()
	defer all.mu.Unlock()
	v := all.newest
	if v == nil {
		return nil, false
	}
	if age := time.Since(v.openedAt); v.revision < least || age > viewJoinable {
		return nil, age < viewEvery
	}
	v.readers++
	return v, false
}

func (all *views) open(of View) (*view, error) {
	head, err := state.Head(of)
	if err != nil {
		of.Close()
		return nil, err
	}
	all.mu.Lock()
	defer all.mu.Unlock()
	all.newest = &view{View: of, revision: head.Revision, openedAt: time.Now(), readers: 1}
	return all.newest, nil
}

func (all *views) leave(v *view) {
	all.mu.Lock()
	v.readers--
	last := v.readers == 0
	if last && all.newest == v {
		all.newest = nil
	}
	all.mu.Unlock()
	if last {
		v.Close()
	}
}
