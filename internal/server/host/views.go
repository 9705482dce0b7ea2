package host

import (
	"context"
	"sync/atomic"
	"time"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/keyspace"
	"tenure/internal/core/state"
	"tenure/internal/core/timing"
	"tenure/internal/core/wire"
	"tenure/internal/process/delay"
	"tenure/internal/server/watch"
	"tenure/internal/storage/store"
)

// This file gives the API what it reads of the state without a call to the replica: watches, backups and etcd's keyspace.

func (h *host) newHub(applied *wire.Head) *watch.Hub {
	return watch.NewHub(watch.Host{
		Budget: h.Budget, Store: h.store, Confirm: h.front.Confirm, RetryHint: Policy.RetryHint,
		OpenView: func() watch.View { return h.store.View() },
		Patience: func() time.Duration { return h.Status.Load().CallTimeout },
		Describe: func() *pb.Description { return h.Status.Load().Description },
	}, applied)
}

// Hub serves watches of the current replica's state. It is nil until the server has a state.
func (s *Server) Hub() *watch.Hub { return s.host.Load().hub }

// Lifetime ends when the current replica does. Each replica has its own, so two can be compared to learn whether the replica has been replaced.
func (s *Server) Lifetime() context.Context { return s.host.Load().ctx }

// CurrentView returns a view of the store that has every write acknowledged before the call, and the Lifetime of the replica that owns the store.
// The caller must close the view by the end of that lifetime, or the next replica would wait for it.
func (s *Server) CurrentView(ctx context.Context) (view *store.View, lifetime context.Context, err error) {
	h := s.host.Load()
	view, err = h.currentView(ctx, s.front.Confirm)
	return view, h.ctx, err
}

// currentView returns a view that has all that was acknowledged before the call. The leader has confirmed its index with a majority.
func (h *host) currentView(ctx context.Context, confirm func(context.Context) (uint64, *pb.Refusal)) (*store.View, error) {
	if h.store == nil {
		return nil, pb.Refuse(pb.Reason_NOT_LEADER, "this server has no state yet").After(Policy.RetryHint())
	}
	index, refusal := confirm(ctx)
	if refusal != nil {
		return nil, refusal
	}
	for began := time.Now(); time.Since(began) < h.Status.Load().CallTimeout && ctx.Err() == nil; delay.Sleep(h.ctx, timing.Tick) {
		head, err := h.store.Head()
		if err != nil { // The store fails once the replica has ended. The confirmation may then have come from the next replica.
			break
		}
		if head.Applied.GetIndex() >= index {
			return h.store.View(), nil
		}
	}
	lagging := pb.Refuse(pb.Reason_NOT_LEADER, "this server lags behind entry %d of the log", index).After(Policy.RetryHint())
	if view := h.Status.Load().View; view.GetLeader() != view.GetServer() {
		lagging.Leader = view.Configuration.Server(view.Leader).GetAddress()
	}
	return nil, lagging
}

// A storedKeyspace is the latest that a replica's store has, for the gateway's watchers.
type storedKeyspace struct {
	of       *host
	snapshot *keyspace.Snapshot
	later    chan struct{}
}

// A latestKeyspace holds nil at a server that has no etcd gateway.
type latestKeyspace = atomic.Pointer[storedKeyspace]

// showKeyspace tells the gateway's watchers of an update that has been stored.
func (h *host) showKeyspace(u *state.Update) {
	if u.Keyspace != nil && h.keyspace.Load() != nil {
		close(h.keyspace.Swap(&storedKeyspace{h, u.Keyspace.After(), make(chan struct{})}).later)
	}
}

// StoredKeyspace returns etcd's keyspace as the store has it, and a channel that is closed when there is a later one. The keyspace is nil while
// this server is not serving. Only a server with an etcd gateway may call it.
func (s *Server) StoredKeyspace() (*keyspace.Snapshot, <-chan struct{}) {
	latest := s.keyspace.Load()
	if latest.of != s.host.Load() || !s.Status.Load().View.GetServing() {
		return nil, latest.later
	}
	return latest.snapshot, latest.later
}
