package watch

import (
	"slices"
	"testing"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/lease"
)

// changes returns one for each revision in [from, to]. Those at even revisions are to "even".
func changes(from, to uint64) (all []lease.HolderChange) {
	shards := []string{"even", "odd"}
	for revision := from; revision <= to; revision++ {
		all = append(all, lease.HolderChange{Revision: revision, Shard: shards[revision%2]})
	}
	return all
}

func closed(c <-chan struct{}) bool {
	select {
	case <-c:
		return true
	default:
		return false
	}
}

// follow reads as a watcher does, until it would have to wait.
func follow(t *testing.T, f *Feed, revision uint64, prefix string) (seen []uint64, reached uint64) {
	t.Helper()
	for {
		next, more, refusal := f.After(revision, prefix)
		if refusal != nil || len(next.Changes) > maxBatch {
			t.Fatalf("after revision %d: %d changes, %v", revision, len(next.GetChanges()), refusal)
		}
		for _, c := range next.Changes {
			seen = append(seen, c.Revision)
		}
		if revision = next.Revision; !closed(more) {
			return seen, revision
		}
	}
}

func TestAWatcherResumesAfterItsRevisionAndSeesOnlyItsPrefix(t *testing.T) {
	f := NewFeed(10)
	f.Add(20, changes(11, 16))
	if seen, reached := follow(t, f, 12, "ev"); !slices.Equal(seen, []uint64{14, 16}) || reached != 20 {
		t.Errorf("saw %v, up to revision %d", seen, reached)
	}
}

func TestALongBacklogComesInBatchesWithNoGap(t *testing.T) {
	f := NewFeed(0)
	f.Add(2*maxBatch+1, changes(1, 2*maxBatch+1))
	if seen, _ := follow(t, f, 0, ""); len(seen) != 2*maxBatch+1 || !slices.IsSorted(seen) || len(slices.Compact(seen)) != 2*maxBatch+1 {
		t.Errorf("saw %d changes", len(seen))
	}
}

func TestOnlyAChangeOfHolderWakesAWatcher(t *testing.T) {
	f := NewFeed(0)
	_, more, _ := f.After(0, "")
	if f.Add(5, nil); closed(more) {
		t.Error("a write of metadata woke it")
	}
	if f.Add(6, changes(6, 6)); !closed(more) {
		t.Error("a change did not wake it")
	}
}

// The opening list comes from the store, which is written just before the feed.
func TestAWatcherAheadOfTheFeedIsNotSentBack(t *testing.T) {
	f := NewFeed(0)
	if _, reached := follow(t, f, 3, ""); reached != 3 {
		t.Errorf("it went back to revision %d", reached)
	}
	f.Add(4, changes(1, 4))
	if seen, _ := follow(t, f, 3, ""); !slices.Equal(seen, []uint64{4}) {
		t.Errorf("saw %v", seen)
	}
}

func TestAWatcherThatTheFeedHasLeftBehindIsToldSo(t *testing.T) {
	f := NewFeed(0)
	f.Add(2*keptChanges, changes(1, 2*keptChanges))
	if _, _, refusal := f.After(keptChanges-1, ""); refusal.GetReason() != pb.Reason_REVISION_GONE {
		t.Errorf("one that has missed a change got %v", refusal)
	}
	if seen, _ := follow(t, f, keptChanges, ""); len(seen) != keptChanges {
		t.Errorf("one that has missed none saw %d of %d", len(seen), keptChanges)
	}
}
