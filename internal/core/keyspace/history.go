package keyspace

import (
	"maps"
	"slices"
)

// BeginAt takes the revision at which the cluster's history last began, by a restore or an accepted loss. It must be given that as of
// each write, and then as of the end of the batch, since servers cut the log into batches at different places. The Batch may be nil.
//
// What callers remember from before may be of another history. So their watches are told that it is compacted, and their sessions end.
// What an operator has opened was opened in that history, and is forgotten.
func (b *Batch) BeginAt(to Writer, first uint64) {
	if b == nil || first == b.first {
		return
	}
	b.to = to
	b.raise(first)
	b.forgetOpened("")
	for b.window.Len() > 0 {
		b.forgetOldest()
	}
	for _, id := range slices.Sorted(maps.Keys(b.sessions)) {
		b.closeSession(b.sessions[id])
	}
}
