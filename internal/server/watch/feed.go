package watch

import (
	"slices"
	"sort"
	"sync"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/lease"
	"tenure/internal/core/queue"
)

const (
	// Enough for a million shards to fall vacant and be granted again, if their names take 14 bytes. A watcher that is further behind
	// is served about as cheaply by a new list.
	keptBytes = 64 << 20
	// A batch has at most this many changes. With the longest names it takes half of that memory.
	maxBatch = 128 << 10
	// A watcher looks at this many batches at a time.
	maxLooks = 256
)

// A Feed has the latest changes of holder, in batches. There is no queue for each watcher: a watcher is only a revision,
// so a slow one costs the others nothing. It is safe for concurrent use.
type Feed struct {
	adding  sync.Mutex // Never held for long, since the server's loop takes it.
	added   [][]lease.HolderChange
	applied uint64
	first   uint64

	sealing sync.Mutex

	mu       sync.RWMutex
	batches  []*batch // They have every change after floor, up to revision.
	bytes    int
	floor    uint64
	revision uint64
}

// NewFeed starts a feed after the given revision.
func NewFeed(revision uint64) *Feed {
	return &Feed{applied: revision, floor: revision, revision: revision}
}

// Add takes every change up to the revision, and keeps the slice. Watchers see them after the next Seal.
//
// If the cluster was restored, or has accepted a loss, first is the revision of that. Watchers from before it are refused: what they
// know may be of another history, whose holders have gone without a change to say so.
func (f *Feed) Add(first, revision uint64, changes []lease.HolderChange) {
	f.adding.Lock()
	defer f.adding.Unlock()
	f.first = first
	f.applied = revision
	if len(changes) > 0 {
		f.added = append(f.added, changes)
	}
}

// Seal makes batches of what has been added.
func (f *Feed) Seal() { f.seal(func(*batch) {}) }

func (f *Feed) seal(sealed func(*batch)) {
	f.sealing.Lock()
	defer f.sealing.Unlock()
	f.adding.Lock()
	added, first, revision := f.added, f.first, f.applied
	f.added = nil
	f.adding.Unlock()
	for len(added) > 0 {
		var taken [][]lease.HolderChange
		taken, added = takeBatch(added)
		b := newBatch(taken)
		f.advance(first, b.last, b)
		sealed(b)
	}
	f.advance(first, revision)
}

// skipQuiet moves on over revisions that have changed no holder, which need no batch. It returns the revision that watchers can reach.
func (f *Feed) skipQuiet() uint64 {
	if f.sealing.TryLock() { // Or else there are changes in neither place.
		f.adding.Lock()
		quiet, first, revision := len(f.added) == 0, f.first, f.applied
		f.adding.Unlock()
		if quiet {
			f.advance(first, revision)
		}
		f.sealing.Unlock()
	}
	_, revision := f.reach()
	return revision
}

// takeBatch takes the changes for one batch from the front of what was added.
func takeBatch(added [][]lease.HolderChange) (taken, left [][]lease.HolderChange) {
	room := maxBatch
	for i, some := range added {
		if len(some) >= room {
			taken = append(slices.Clone(added[:i]), some[:room])
			added[i] = some[room:]
			if len(added[i]) == 0 {
				i++
			}
			return taken, added[i:]
		}
		room -= len(some)
	}
	return added, nil
}

func (f *Feed) advance(first, revision uint64, batches ...*batch) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.revision = revision
	for _, b := range batches {
		f.batches = append(f.batches, b)
		f.bytes += b.bytes()
	}
	for f.bytes > keptBytes {
		oldest := queue.Shift(&f.batches)
		f.bytes -= oldest.bytes()
		f.floor = oldest.last
	}
	f.floor = max(f.floor, first)
}

// reach returns the least and the greatest revision from which a watcher can go on.
func (f *Feed) reach() (floor, revision uint64) {
	f.mu.RLock()
	defer f.mu.RUnlock()
	return f.floor, f.revision
}

// A backlog is what comes next for one watcher.
type backlog struct {
	parts   []part // What concerns it of each batch. The first may begin with changes that it has had.
	through uint64
	more    bool // The feed goes further.
}

func (f *Feed) after(revision uint64, prefix string) (backlog, *pb.Refusal) {
	unseen, next, refusal := f.batchesAfter(revision)
	for _, b := range unseen {
		if changes := b.under(prefix); len(changes) > 0 {
			next.parts = append(next.parts, part{b, changes})
		}
	}
	return next, refusal
}

func (f *Feed) batchesAfter(revision uint64) ([]*batch, backlog, *pb.Refusal) {
	f.mu.RLock()
	defer f.mu.RUnlock()
	if revision < f.floor {
		return nil, backlog{}, pb.Refuse(pb.Reason_REVISION_GONE,
			"the changes after revision %d are gone, and this server's start after %d; watch from revision 0 to list again", revision, f.floor)
	}
	next := backlog{through: max(revision, f.revision)}
	unseen := f.batches[sort.Search(len(f.batches), func(i int) bool { return f.batches[i].last > revision }):]
	if len(unseen) > maxLooks {
		unseen = unseen[:maxLooks]
		next = backlog{through: unseen[maxLooks-1].last, more: true}
	}
	return slices.Clone(unseen), next, nil
}

// After returns the next changes to shards with the prefix, for a host that has no Hub, as the simulator's.
func (f *Feed) After(revision uint64, prefix string) (*pb.WatchResponse, *pb.Refusal) {
	next, refusal := f.after(revision, prefix)
	if refusal != nil {
		return nil, refusal
	}
	message := &pb.WatchResponse{Revision: next.through}
	for _, part := range next.parts {
		message.Changes = append(message.Changes, part.since(revision)...)
	}
	return message, nil
}
