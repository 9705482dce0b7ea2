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

// While anybody watches, the feed is compared with the leader's revision this often.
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

// stay returns the present stay. If the server has changed cluster or epoch, it first ends the old stay and begins another.
func (g *Gateway) stay() *stay {
	if s := g.lastStay.Load(); s.isIn(g.upstream.host.View().GetConfiguration()) {
		return s
	}
	g.moving.Lock()
	defer g.moving.Unlock()
	if s, config := g.lastStay.Load(), g.upstream.host.View().GetConfiguration(); !s.isIn(config) {
		s.end()
		g.begin(config)
	}
	return g.lastStay.Load()
}

func (s *stay) isIn(config *pb.Configuration) bool {
	return s.cluster == config.GetClusterId() && s.epoch == config.GetEpoch()
}

func (g *Gateway) begin(config *pb.Configuration) {
	id := fnv.New64a()
	id.Write([]byte(config.GetClusterId()))
	ctx, end := context.WithCancel(g.own)
	s := &stay{cluster: config.GetClusterId(), epoch: config.GetEpoch(), id: id.Sum64(), over: ctx.Done(), end: end, session: newSession(), feed: newFeed()}
	g.lastStay.Store(s)
	go s.feed.run(ctx, g.events)
	go g.verify(ctx, s)
}

// verify ends the watches whenever the feed cannot be shown to have what the leader had a while ago. A watcher takes
// silence for no change, and Patroni reads nothing but its watch.
func (g *Gateway) verify(ctx context.Context, s *stay) {
	for pause(ctx, verifyEvery) == nil && g.stay() == s {
		if s.feed.watched() && !g.catchesUp(ctx, s.feed) {
			s.feed.giveUp()
		}
	}
}

func (g *Gateway) catchesUp(ctx context.Context, f *feed) bool {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	current, err := g.current(ctx)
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
