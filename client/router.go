package client

import (
	"context"
	"errors"
	"sync"
	"time"

	"tenure/internal/core/backpressure"
	"tenure/internal/network/routes"
	"tenure/internal/process/delay"
)

// A Router is a table of who holds each shard, which keeps itself current. It trails the cluster
// by a moment, and by more during an outage, so a node must still check that it holds the shard
// that a request is routed to. It is safe for concurrent use.
type Router struct {
	stop    context.CancelCauseFunc
	stopped chan struct{}
	filling *routes.Table // The old table serves until this one is whole. Only run touches it.

	mu       sync.RWMutex
	table    *routes.Table
	revision uint64
	heard    time.Time
	changed  chan struct{} // Closed and replaced at each change.
	err      error
}

// Router returns a table of the shards with the prefix, once it is filled. ctx bounds only that wait.
func (c *Conn) Router(ctx context.Context, prefix string) (*Router, error) {
	life, stop := context.WithCancelCause(context.Background())
	filled := make(chan struct{})
	r := &Router{stop: stop, stopped: make(chan struct{}), table: &routes.Table{}, heard: sleeplessNow(), changed: filled}
	go r.run(life, c, prefix)
	select {
	case <-filled:
		return r, nil
	case <-ctx.Done():
		stop(whyEnded(ctx))
	case <-r.stopped:
	}
	<-r.stopped
	return nil, r.Err()
}

func (r *Router) run(ctx context.Context, c *Conn, prefix string) {
	defer close(r.stopped)
	err := c.Follow(ctx, prefix, r.apply)
	for errors.Is(err, ErrSupplanted) && ctx.Err() == nil { // It goes on looking, since the cluster may only have moved.
		r.forget(err)
		delay.Sleep(ctx, backpressure.MaxRetry)
		err = c.Follow(ctx, prefix, r.apply)
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if why := whyEnded(ctx); why != nil && !errors.Is(err, why) {
		err = withTrouble(why, err)
	}
	r.err = err
}

func (r *Router) forget(why error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.table = &routes.Table{}
	r.revision = 0
	r.err = why
}

func (r *Router) apply(u *Update) error {
	if u.Anew {
		r.filling = &routes.Table{}
	}
	if r.filling != nil {
		return r.fill(u)
	}
	var changes []routeChange // Decoded first, so that lookups neither wait for that nor see half of a malformed update.
	if err := u.Each(func(shard string, route Route) { changes = append(changes, routeChange{shard, route}) }); err != nil {
		return err
	}
	r.publish(r.table.Tidied(), changes, u)
	return nil
}

type routeChange struct {
	shard string
	Route
}

func (r *Router) fill(u *Update) error {
	err := u.Each(func(shard string, route Route) { r.filling.Set(shard, routes.Route(route)) })
	if err == nil && u.Revision != 0 {
		r.publish(r.filling, nil, u)
		r.filling = nil
	}
	return err
}

func (r *Router) publish(table *routes.Table, changes []routeChange, u *Update) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if table != r.table || len(changes) > 0 {
		close(r.changed)
		r.changed = make(chan struct{})
	}
	for _, c := range changes {
		table.Set(c.shard, routes.Route(c.Route))
	}
	r.table = table
	r.revision = u.Revision
	r.err = nil
	if u.vouched.After(r.heard) {
		r.heard = u.vouched
	}
}

// Lookup returns the holder of a shard, if it has one.
func (r *Router) Lookup(shard string) (route Route, held bool) {
	r.mu.RLock()
	defer r.mu.RUnlock()
	route = Route(r.table.Get(shard))
	return route, route.Token != 0
}

// Await returns the holder of a shard once it has one with a token above the given one. Pass zero
// for any holder, or the token of a route that has just proved wrong.
func (r *Router) Await(ctx context.Context, shard string, above uint64) (Route, error) {
	for {
		r.mu.RLock()
		route := Route(r.table.Get(shard))
		changed := r.changed
		r.mu.RUnlock()
		if route.Token > above {
			return route, nil
		}
		select {
		case <-changed:
		case <-r.stopped:
			return Route{}, r.Err()
		case <-ctx.Done():
			return Route{}, whyEnded(ctx)
		}
	}
}

// Routes returns a copy of the table, and the revision at which it was exactly so.
func (r *Router) Routes() (routes map[string]Route, revision uint64) {
	r.mu.RLock()
	defer r.mu.RUnlock()
	routes = make(map[string]Route, r.table.Len())
	for shard, route := range r.table.All() {
		routes[shard] = Route(route)
	}
	return routes, r.revision
}

// Age is how long ago the table was last confirmed to be current: under a second in good health.
func (r *Router) Age() time.Duration {
	r.mu.RLock()
	defer r.mu.RUnlock()
	return sleeplessNow().Sub(r.heard)
}

// Err is nil for as long as the table keeps itself current, or waits out an outage. While it is [ErrSupplanted] the table is empty.
func (r *Router) Err() error {
	r.mu.RLock()
	defer r.mu.RUnlock()
	return r.err
}

// Close stops the table from being updated. It leaves the Conn open.
func (r *Router) Close() {
	r.stop(ErrClosed)
	<-r.stopped
}
