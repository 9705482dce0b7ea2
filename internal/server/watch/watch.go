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

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/lease"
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
	changes  []lease.HolderChange // All that are after floor, up to revision.
	floor    uint64
	revision uint64
	grown    chan struct{}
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
func (f *Feed) Add(revision uint64, changes []lease.HolderChange) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.revision = revision
	if len(changes) == 0 {
		return
	}
	f.changes = append(f.changes, changes...)
	if excess := len(f.changes) - keptChanges; excess > keptChanges/8 {
		f.floor = f.changes[excess-1].Revision
		f.changes = slices.Delete(f.changes, 0, excess)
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
	seen := sort.Search(len(f.changes), func(i int) bool { return f.changes[i].Revision > revision })
	changes := f.changes[seen:]
	if len(changes) > maxBatch {
		changes = changes[:maxBatch]
		next.Revision = changes[maxBatch-1].Revision
		more = make(chan struct{})
		close(more) // There is more already.
	}
	for _, c := range changes {
		if strings.HasPrefix(c.Shard, prefix) {
			next.Changes = append(next.Changes, &pb.WatchResponse_Change{Revision: c.Revision, Lease: c.Lease()})
		}
	}
	return next, more, nil
}
