package watch

import (
	"math/rand/v2"
	"slices"
	"strings"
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

func sealed(f *Feed, revision uint64, changes []lease.HolderChange) *Feed {
	f.Add(0, revision, changes)
	f.Seal()
	return f
}

// follow reads as a watcher does, until it gets no further.
func follow(t *testing.T, f *Feed, revision uint64, prefix string) (seen []uint64, reached uint64) {
	t.Helper()
	for {
		next, refusal := f.After(revision, prefix)
		if refusal != nil {
			t.Fatalf("after revision %d: %v", revision, refusal)
		}
		for _, c := range next.Changes {
			seen = append(seen, c.Revision)
		}
		if next.Revision == revision {
			return seen, revision
		}
		revision = next.Revision
	}
}

func TestAWatcherResumesAfterItsRevisionAndSeesOnlyItsPrefix(t *testing.T) {
	f := sealed(NewFeed(10), 20, changes(11, 16))
	for _, after := range []uint64{12, 13} {
		if seen, reached := follow(t, f, after, "ev"); !slices.Equal(seen, []uint64{14, 16}) || reached != 20 {
			t.Errorf("after %d it saw %v, up to revision %d", after, seen, reached)
		}
	}
}

func TestALongBacklogComesInPartsWithNoGap(t *testing.T) {
	const count = 2*maxLooks + 1
	f := NewFeed(0)
	for revision := uint64(1); revision <= count; revision++ {
		sealed(f, revision, changes(revision, revision))
	}
	if seen, _ := follow(t, f, 0, ""); len(seen) != count || !slices.IsSorted(seen) || len(slices.Compact(seen)) != count {
		t.Errorf("saw %d changes", len(seen))
	}
}

func TestNoRevisionIsSkippedWhileAChangeBeforeItIsUnsealed(t *testing.T) {
	f := NewFeed(0)
	if f.Add(0, 5, nil); f.skipQuiet() != 5 {
		t.Error("it does not get past writes of metadata")
	}
	f.Add(0, 6, changes(6, 6))
	if f.Add(0, 9, nil); f.skipQuiet() != 5 {
		t.Error("it has skipped a change")
	}
}

func TestABatchIsSortedByShardAndThenByRevision(t *testing.T) {
	dice := rand.New(rand.NewPCG(1, 2))
	for _, count := range []int{1, leastCounted - 1, leastCounted, 5000} {
		want := changes(1, uint64(count))
		for i := range want {
			want[i].Shard = "db/"
			for range dice.IntN(7) { // Many are equal, or begin others.
				want[i].Shard += []string{"\x01", "a", "ab", "é", "tenant"}[dice.IntN(5)]
			}
		}
		b := newBatch([][]lease.HolderChange{want})
		slices.SortStableFunc(want, func(a, b lease.HolderChange) int { return strings.Compare(a.Shard, b.Shard) })
		same := func(got change, want lease.HolderChange) bool {
			return got.revision == want.Revision && string(b.shard(got)) == want.Shard
		}
		for _, prefix := range []string{"", "db/a", "db/tenanté", "e"} {
			under := slices.DeleteFunc(slices.Clone(want), func(c lease.HolderChange) bool { return !strings.HasPrefix(c.Shard, prefix) })
			if !slices.EqualFunc(b.under(prefix), under, same) {
				t.Errorf("of %d changes, those under %q are out of order, or are not all there", count, prefix)
			}
		}
	}
}

// The opening list comes from the store, which may be written before the feed is sealed.
func TestAWatcherAheadOfTheFeedIsNotSentBack(t *testing.T) {
	f := NewFeed(0)
	if _, reached := follow(t, f, 3, ""); reached != 3 {
		t.Errorf("it went back to revision %d", reached)
	}
	if seen, _ := follow(t, sealed(f, 4, changes(1, 4)), 3, ""); !slices.Equal(seen, []uint64{4}) {
		t.Errorf("saw %v", seen)
	}
}

func TestAWatcherThatTheFeedHasLeftBehindIsToldSo(t *testing.T) {
	const keptChanges = keptBytes / 22
	const count = keptChanges * 9 / 8
	f := sealed(NewFeed(0), count, changes(1, count))
	floor, _ := f.reach()
	if _, refusal := f.After(floor-1, ""); refusal.GetReason() != pb.Reason_REVISION_GONE {
		t.Errorf("one that has missed a change got %v", refusal)
	}
	if seen, _ := follow(t, f, floor, ""); uint64(len(seen)) != count-floor || len(seen) < keptChanges*7/8 {
		t.Errorf("one that has missed none saw %d of %d", len(seen), count-floor)
	}
}

func TestAWatcherOfTheClusterBeforeARestoreIsRefused(t *testing.T) {
	f := NewFeed(10)
	f.Add(1000, 1000, nil)
	f.Seal()
	if _, refusal := f.After(20, ""); refusal.GetReason() != pb.Reason_REVISION_GONE {
		t.Errorf("it got %v", refusal)
	}
}
