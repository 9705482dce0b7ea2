package client

import (
	"context"
	"errors"
	"io"
	"maps"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pb "tenure/api/tenure/v1"
)

// watchSilence is four of the messages that even a quiet watch is sent twice a second.
const watchSilence = 2 * time.Second

var errWatchSilent = status.Error(codes.Unavailable, "the watch has fallen silent")

// Watch hands every change of holder among the shards with the prefix to each, in order and once,
// through changes of leader and of servers. If after is zero, the first message has the whole list
// of holders; otherwise the changes begin after that revision. Every message has a revision, and
// some have nothing else.
//
// It returns only with an error: that of ctx or of each, [ErrSupplanted], or a refusal such as [ErrRevisionGone].
func (c *Conn) Watch(ctx context.Context, prefix string, after uint64, each func(*pb.WatchResponse) error) error {
	w := &watch{prefix: prefix, after: after, each: each}
	return c.persist(ctx, w.follow, ErrSupplanted)
}

type watch struct {
	prefix string
	after  uint64
	each   func(*pb.WatchResponse) error
}

// follow reads one stream to its end.
func (w *watch) follow(ctx context.Context, server grpc.ClientConnInterface) (again bool, err error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	silence := time.AfterFunc(watchSilence, func() { cancel(errWatchSilent) })
	defer silence.Stop()
	defer func() {
		if again && context.Cause(ctx) == errWatchSilent {
			err = errWatchSilent
		}
	}()

	stream, err := pb.NewLeaseServiceClient(server).Watch(ctx, &pb.WatchRequest{Prefix: w.prefix, AfterRevision: w.after})
	if err != nil {
		return passing(err), err
	}
	var opening []*pb.Lease // Held back until it is whole: a stream that breaks starts it over.
	for {
		message, err := stream.Recv()
		if err == io.EOF {
			err = status.Error(codes.Unavailable, "the server ended the watch")
		}
		if err != nil {
			return passing(err), err
		}
		silence.Stop()
		opening = append(opening, message.Holders...)
		if message.Revision != 0 {
			message.Holders = opening
			opening = nil
			w.after = message.Revision
			if err := w.each(message); err != nil {
				return false, err
			}
		}
		silence.Reset(watchSilence)
	}
}

// A Router is a table of who holds each shard, which keeps itself current. It trails the cluster
// by a moment, and by more during an outage, so a node must still check that it holds the shard
// that a request is routed to. It is safe for concurrent use.
type Router struct {
	stop    context.CancelCauseFunc
	stopped chan struct{}

	mu       sync.RWMutex
	routes   map[string]Route
	revision uint64
	heard    time.Time
	changed  chan struct{} // Closed and replaced at each change.
	err      error
}

// Router returns a table of the shards with the prefix, once it is filled. ctx bounds only that wait.
func (c *Conn) Router(ctx context.Context, prefix string) (*Router, error) {
	life, stop := context.WithCancelCause(context.Background())
	filled := make(chan struct{})
	r := &Router{stop: stop, stopped: make(chan struct{}), changed: filled}
	go r.run(life, c, prefix)
	select {
	case <-filled:
		return r, nil
	case <-ctx.Done():
		stop(context.Cause(ctx))
	case <-r.stopped:
	}
	<-r.stopped
	return nil, r.Err()
}

func (r *Router) run(ctx context.Context, c *Conn, prefix string) {
	defer close(r.stopped)
	err := ErrRevisionGone
	for errors.Is(err, ErrRevisionGone) || errors.Is(err, ErrSupplanted) && ctx.Err() == nil {
		opening := true
		err = c.Watch(ctx, prefix, 0, func(message *pb.WatchResponse) error {
			r.apply(message, opening)
			opening = false
			return nil
		})
		if errors.Is(err, ErrSupplanted) { // It goes on looking, since the cluster may only have moved.
			r.forget(err)
			pause(ctx, maxBackoff)
		}
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if why := context.Cause(ctx); why != nil && !errors.Is(err, why) {
		err = withTrouble(why, err)
	}
	r.err = err
}

func (r *Router) forget(why error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.routes = nil
	r.revision = 0
	r.err = why
}

func (r *Router) apply(message *pb.WatchResponse, opening bool) {
	var routes map[string]Route
	if opening { // The old table serves until the new one is built.
		routes = make(map[string]Route, len(message.Holders))
		for _, lease := range message.Holders {
			setRoute(routes, lease)
		}
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if opening {
		r.routes = routes
		r.err = nil
	}
	for _, change := range message.Changes {
		setRoute(r.routes, change.Lease)
	}
	r.revision = message.Revision
	r.heard = time.Now()
	if opening || len(message.Changes) > 0 {
		close(r.changed)
		r.changed = make(chan struct{})
	}
}

func setRoute(routes map[string]Route, lease *pb.Lease) {
	if lease.GetHolder() == "" {
		delete(routes, lease.GetShard())
	} else {
		routes[lease.Shard] = routeOf(lease)
	}
}

// Lookup returns the holder of a shard, if it has one.
func (r *Router) Lookup(shard string) (route Route, held bool) {
	r.mu.RLock()
	defer r.mu.RUnlock()
	route, held = r.routes[shard]
	return route, held
}

// Await returns the holder of a shard once it has one with a token above the given one. Pass zero
// for any holder, or the token of a route that has just proved wrong.
func (r *Router) Await(ctx context.Context, shard string, above uint64) (Route, error) {
	for {
		r.mu.RLock()
		route := r.routes[shard]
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
			return Route{}, context.Cause(ctx)
		}
	}
}

// Routes returns a copy of the table, and the revision at which it was exactly so.
func (r *Router) Routes() (routes map[string]Route, revision uint64) {
	r.mu.RLock()
	defer r.mu.RUnlock()
	return maps.Clone(r.routes), r.revision
}

// Age is how long ago the table last heard from the cluster: under a second in good health.
func (r *Router) Age() time.Duration {
	r.mu.RLock()
	defer r.mu.RUnlock()
	return time.Since(r.heard)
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
