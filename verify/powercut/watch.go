package powercut

import (
	"context"
	"time"

	pb "tenure/api/tenure/v1"
	"tenure/verify/history"
)

// A watch is what a watcher was told, from its opening list or an earlier revision, for as long as it could resume.
type watch struct {
	after, through uint64            // Revisions.
	holders        map[uint64]string // By token, which is the revision of its grant.
}

// watch follows every shard until the context ends. A server keeps changes only in memory, so it often starts again.
func (r *run) watch(ctx context.Context) (watches []*watch) {
	for ; ctx.Err() == nil; sleep(ctx, 50*time.Millisecond) {
		w := &watch{holders: map[uint64]string{}}
		watches = append(watches, w)
		r.follow(ctx, w)
	}
	return watches
}

// watchFromThePast is routers that come back after an absence of any length. A server may refuse them, but the
// one that follows all the time is never behind enough to show whether it should have.
func (r *run) watchFromThePast(ctx context.Context) (watches []*watch) {
	const stay = 100 * time.Millisecond
	dice := r.dice(watchStream)
	for ; ctx.Err() == nil; sleep(ctx, 2*stay) {
		latest := r.status().GetRevision()
		if latest == 0 {
			continue
		}
		after := 1 + dice.Uint64N(latest)
		w := &watch{after: after, through: after, holders: map[uint64]string{}}
		brief, cancel := context.WithTimeout(ctx, stay)
		r.follow(brief, w)
		cancel()
		if w.through > after {
			r.count(WatchesResumed)
			watches = append(watches, w)
		}
	}
	return watches
}

// follow returns when the context ends or the watch is refused.
func (r *run) follow(ctx context.Context, w *watch) {
	_ = r.operator.Conn.Watch(ctx, "", w.through, func(news *pb.WatchResponse) error {
		r.takeNews(w, news)
		return nil
	})
}

func (r *run) takeNews(w *watch, news *pb.WatchResponse) {
	if w.through == 0 {
		w.after = news.Revision
	}
	for _, change := range news.Changes {
		if change.Revision <= w.through {
			r.violate(watched, "a watch that had reached revision %d is told of %v", w.through, change)
		}
		w.holders[change.Lease.Token] = change.Lease.Holder
	}
	if news.Revision < w.through {
		r.violate(watched, "a watch goes back from revision %d to %d", w.through, news.Revision)
	}
	w.through = news.Revision
}

// checkWatches requires that each saw every acknowledged grant of its time.
func (r *run) checkWatches(watches []*watch) {
	for _, op := range r.ops {
		for _, w := range watches {
			switch {
			case op.Kind != history.Acquire || op.Token <= w.after || op.Token > w.through:
			case w.holders[op.Token] == nodeName(op.Node):
				r.count(GrantsWatched)
			default:
				r.violate(watched, "a watch from revision %d to %d missed %s", w.after, w.through, op.Describe(0))
			}
		}
	}
}
