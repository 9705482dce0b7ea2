package etcd

import (
	"context"
	"hash/fnv"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pb "tenure/api/tenure/v1"
)

// While anybody watches, the feed is held against the leader's revision this often.
const verifyEvery = time.Second

// etcd's clients try another server after Unavailable, unless that says "no leader".
var errOutOfDate = status.Error(codes.Unavailable, "tenure: this server is out of date, or out of its cluster; try another")

// A stay is a server's time in one cluster, or as a spare, with all that the gateway has learnt in it. A server may become a spare
// and join another cluster, and no call or stream that began in one stay is answered from the next.
type stay struct {
	cluster string // Empty at a spare.
	epoch   uint64 // An accepted loss ends a stay too, as it does the session.
	id      uint64
	over    <-chan struct{}
	end     context.CancelFunc

	session *session
	feed    *feed
	// The highest that any answer has had.
	term     atomic.Uint64
	revision atomic.Int64
}

// stay returns the present one, and ends the one before.
func (d *Gateway) stay() *stay {
	if s := d.lastStay.Load(); s.isIn(d.upstream.host.View().GetConfiguration()) {
		return s
	}
	d.moving.Lock()
	defer d.moving.Unlock()
	if s, config := d.lastStay.Load(), d.upstream.host.View().GetConfiguration(); !s.isIn(config) {
		s.end()
		d.begin(config)
	}
	return d.lastStay.Load()
}

func (s *stay) isIn(config *pb.Configuration) bool {
	return s.cluster == config.GetClusterId() && s.epoch == config.GetEpoch()
}

func (d *Gateway) begin(config *pb.Configuration) {
	id := fnv.New64a()
	id.Write([]byte(config.GetClusterId()))
	ctx, end := context.WithCancel(d.own)
	s := &stay{cluster: config.GetClusterId(), epoch: config.GetEpoch(), id: id.Sum64(), over: ctx.Done(), end: end, session: newSession(), feed: newFeed()}
	d.lastStay.Store(s)
	go s.feed.run(ctx, d.events)
	go d.verify(ctx, s)
}

// verify ends the watches whenever the feed cannot be shown to have what the leader had a while ago. A watcher takes
// silence for no change, and Patroni reads nothing but its watch.
func (d *Gateway) verify(ctx context.Context, s *stay) {
	for pause(ctx, verifyEvery) == nil && d.stay() == s {
		if s.feed.watched() && !d.catchesUp(ctx, s.feed) {
			s.feed.giveUp()
		}
	}
}

func (d *Gateway) catchesUp(ctx context.Context, f *feed) bool {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	current, err := d.current(ctx)
	for err == nil && f.lacks(current) {
		err = pause(ctx, retrySoon)
	}
	return err == nil
}

func (s *stay) note(r *pb.KeyspaceResponse) *pb.KeyspaceResponse {
	raise(&s.term, r.GetTerm())
	raise(&s.revision, r.GetRevision())
	return r
}

func raise[N int64 | uint64](highest interface {
	Load() N
	CompareAndSwap(N, N) bool
}, to N) {
	for was := highest.Load(); was < to && !highest.CompareAndSwap(was, to); was = highest.Load() {
	}
}
