package store

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/lease"
	"tenure/internal/core/state"
	"tenure/internal/core/wire"
)

// With no time at all, each page ends after leastKeys, wherever those are and whatever has become of them.
func TestPagesThatAreCutShortMissNothingAndRepeatNothing(t *testing.T) {
	s := create(t)
	defer s.Close()
	rng, storer := rand.New(rand.NewPCG(1, 2)), state.NewStorer()
	live := map[string]bool{}
	for round := range 12 {
		u := &state.Update{Head: &wire.Head{}}
		first, deleting := rng.IntN(500), round%3 == 2
		for i := range 300 {
			name := fmt.Sprintf("%03d", first+i)
			call := pb.CallOf(&pb.PutRequest{Shard: "a", Key: name, Value: make([]byte, rng.IntN(2*minSeparatedValue))})
			if deleting || rng.IntN(4) == 0 {
				call = pb.CallOf(&pb.DeleteRequest{Shard: "a", Key: name})
				u.Changes.Removed = append(u.Changes.Removed, name)
				delete(live, name)
			} else {
				u.Changes.Shards = append(u.Changes.Shards, lease.RecordOf(&wire.Shard{Name: name}))
				live[name] = true
			}
			u.Writes = append(u.Writes, state.Write{Call: call, Revision: 1})
		}
		must(t, s.Update(func(w state.Writer) error {
			_, err := storer.Store(w, u)
			return err
		}))
		if round%2 == 0 {
			must(t, s.Flush())
		}
		r := s.Paged(0)
		for _, limit := range []uint32{0, 1, leastKeys - 1, leastKeys} {
			expectPages(t, live, func(after string) (names []string, next string) {
				a, err := state.Query(r, pb.CallOf(&pb.ListMetaRequest{Shard: "a", After: after, Limit: limit}))
				must(t, err)
				for _, item := range a.GetListMeta().Items {
					names = append(names, item.Key)
				}
				return names, a.GetListMeta().Next
			})
			expectPages(t, live, func(after string) (names []string, next string) {
				page, err := state.ListLeases(r, &pb.ListLeasesRequest{After: after, Limit: limit})
				must(t, err)
				for _, lease := range page.Leases {
					names = append(names, lease.Shard)
				}
				return names, page.Next
			})
		}
	}
}

func expectPages(t *testing.T, want map[string]bool, fetch func(after string) (names []string, next string)) {
	t.Helper()
	var got []string
	for after := ""; ; {
		names, next := fetch(after)
		if len(names) > leastKeys || next != "" && next <= after {
			t.Fatalf("the page after %q has %d names, and leads to %q", after, len(names), next)
		}
		got = append(got, names...)
		if after = next; after == "" {
			break
		}
	}
	if !slices.Equal(got, slices.Sorted(maps.Keys(want))) {
		t.Fatalf("the pages have %d names of %d: %v", len(got), len(want), got)
	}
}

func TestAPageIsRefusedWhileAStormLeavesTheBufferAndThenShowsIt(t *testing.T) {
	s := create(t)
	defer s.Close()
	must(t, s.Update(func(w state.Writer) error {
		for k := range manyKeys + 1 {
			w.Set(fmt.Append(nil, "k", k), nil)
		}
		return nil
	}))
	found := false
	scan := func() error {
		return s.Paged(time.Hour).Scan([]byte("k"), []byte("l"), func(_, _ []byte) bool { found = true; return false })
	}
	err := scan()
	if !errors.Is(err, ErrBusy) {
		t.Fatalf("the first page ends with %v", err)
	}
	for ; errors.Is(err, ErrBusy); err = scan() {
		time.Sleep(10 * time.Millisecond)
	}
	if err != nil || !found {
		t.Errorf("a later one ends with %v, and finds a key: %v", err, found)
	}
}
