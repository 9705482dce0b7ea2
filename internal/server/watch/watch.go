// Package watch keeps the latest changes of holder, for routers to follow.
//
// There is one Feed and no queue for each watcher: a watcher is only a revision, so a slow one costs the
// others nothing. One that falls further behind than the feed reaches is told to list again.
package watch

import (
	"slices"
	"sort"
	"strings"
	"sync"
	"time"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/lease"
	"tenure/internal/core/wire"
)

const (
	// Enough for every one of Harrowgate's shards to fall vacant and be granted again: 20 MB.
	keptChanges = 256 << 10
	// With the longest names, under 1 MiB.
	maxBatch = 1000
)

// A Feed is safe for concurrent use.
type Feed struct {
	mu       sync.RWMutex
	changes  []change // All that are after floor, up to revision.
	floor    uint64
	revision uint64
	grown    chan struct{}
}

// A change is kept flat, with strings that the lease table has anyway. As messages, the changes would be
// most of what the garbage collector has to walk.
type change struct {
	revision, token        uint64
	ttl                    time.Duration
	shard, holder, address string
}

// NewFeed starts a feed after the given revision.
func NewFeed(revision uint64) *Feed {
	return &Feed{floor: revision, revision: revision, grown: make(chan struct{})}
}

// StartAt refuses watchers from before a restored cluster's first revision. What they know is of another
// cluster, whose holders have gone without a change to say so.
func (f *Feed) StartAt(first uint64) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.floor = max(f.floor, first)
}

// Add takes every change up to the revision.
func (f *Feed) Add(revision uint64, changes []*pb.WatchResponse_Change) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.revision = revision
	if len(changes) == 0 {
		return
	}
	for _, c := range changes {
		l := c.Lease
		f.changes = append(f.changes, change{c.Revision, l.Token, l.Ttl.AsDuration(), l.Shard, l.Holder, l.Address})
	}
	if excess := len(f.changes) - keptChanges; excess > keptChanges/8 {
		f.floor = f.changes[excess-1].revision
		f.changes = slices.Clone(f.changes[excess:])
	}
	close(f.grown)
	f.grown = make(chan struct{})
}

// After returns the next changes to shards with the prefix, and a channel that is closed once there may
// be more.
func (f *Feed) After(revision uint64, prefix string) (*pb.WatchResponse, <-chan struct{}, *pb.Refusal) {
	f.mu.RLock()
	defer f.mu.RUnlock()
	if revision < f.floor {
		return nil, nil, pb.Refuse(pb.Reason_REVISION_GONE,
			"the changes after revision %d are gone, and this server's start after %d; watch from revision 0 to list again", revision, f.floor)
	}
	next := &pb.WatchResponse{Revision: max(revision, f.revision)}
	more := f.grown
	seen := sort.Search(len(f.changes), func(i int) bool { return f.changes[i].revision > revision })
	changes := f.changes[seen:]
	if len(changes) > maxBatch {
		changes = changes[:maxBatch]
		next.Revision = changes[maxBatch-1].revision
		more = make(chan struct{})
		close(more) // There is more already.
	}
	for _, c := range changes {
		if strings.HasPrefix(c.shard, prefix) {
			l := &wire.Shard{Name: c.shard, Holder: c.holder, Token: c.token, TtlNs: int64(c.ttl), Address: c.address}
			next.Changes = append(next.Changes, &pb.WatchResponse_Change{Revision: c.revision, Lease: lease.Describe(l)})
		}
	}
	return next, more, nil
}
