package store

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"tenure/internal/core/state"
)

// The values are large, so that a key's last change is by turns in the open buffer, a sealed one, and Pebble.
func TestTheStoreReadsLikeAMapWhereverAChangeHasGot(t *testing.T) {
	s := create(t)
	defer s.Close()
	s.buffer.size = 12 << 20
	rng := rand.New(rand.NewPCG(1, 1))
	want := map[string][]byte{}
	check := func(r state.Reader, key string) {
		value, found, err := r.Get([]byte(key))
		must(t, err)
		if _, exists := want[key]; found != exists || !bytes.Equal(value, want[key]) {
			t.Fatalf("%s has %d bytes (found: %v), and should have %d (%v)", key, len(value), found, len(want[key]), exists)
		}
	}
	anyKey := func() string { return fmt.Sprint("k", rng.IntN(300)) }
	for round := range 3000 {
		must(t, s.Update(func(w state.Writer) error {
			key := anyKey()
			if rng.IntN(4) == 0 {
				delete(want, key)
				w.Delete([]byte(key))
			} else {
				want[key] = bytes.Repeat([]byte{byte(round)}, rng.IntN(4)<<14) // An empty value is still a value.
				w.Set([]byte(key), want[key])
			}
			check(w, key)
			check(w, anyKey())
			return nil
		}))
		check(s, anyKey())
		if round%700 != 0 {
			continue
		}
		got := map[string][]byte{}
		must(t, s.Scan(nil, nil, func(key, value []byte) bool { got[string(key)] = bytes.Clone(value); return true }))
		if !maps.EqualFunc(got, want, bytes.Equal) {
			t.Fatalf("a scan finds %d keys, of %d, or wrong values", len(got), len(want))
		}
	}
}

func TestNoReadIsOlderThanAnUpdateThatHasReturned(t *testing.T) {
	const updates = 2000
	s := create(t)
	defer s.Close()
	s.buffer.size = 12 << 20
	key := []byte("k")
	var stored atomic.Uint64
	var readers sync.WaitGroup
	for _, read := range []func() []byte{
		func() []byte { value, _, _ := s.Get(key); return value },
		func() (value []byte) {
			_ = s.Scan(key, []byte("l"), func(_, v []byte) bool { value = bytes.Clone(v); return false })
			return value
		},
	} {
		readers.Go(func() {
			for least := uint64(0); least < updates; least = stored.Load() {
				if got, _ := binary.Uvarint(read()); got < least {
					t.Errorf("update %d had returned, and a read finds %d", least, got)
					return
				}
			}
		})
	}
	for stored.Load() < updates {
		must(t, s.Update(func(w state.Writer) error {
			w.Set(key, binary.AppendUvarint(nil, stored.Load()+1))
			w.Set([]byte("padding"), make([]byte, s.buffer.size/3/64))
			return nil
		}))
		stored.Add(1)
	}
	readers.Wait()
}

// Pebble would sort a batch that was out of order, so only this shows that the sort is right.
func TestTheLastChangeToEachKeyComesOutInOrder(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 1))
	var cs changes
	want := map[string]string{}
	for i := range 100_000 {
		key := []byte("a long shared prefix"[:rng.IntN(3)*10])
		for range rng.IntN(12) {
			key = append(key, "\x00\x01a\xff"[rng.IntN(4)])
		}
		value := fmt.Appendf(nil, "%0*d", rng.IntN(100), i)
		if i%10_000 == 0 { // Changes that just fill a chunk, or nearly, or need their own.
			value = make([]byte, chunkBytes-changeHeader-len(key)+i/10_000%3-1)
		}
		cs.set(key, value)
		want[string(key)] = string(value)
		if i%10_000 == 0 || rng.IntN(50) == 0 {
			cs.index()
		}
	}
	cs.index()
	var keys []string
	for _, item := range cs.inOrder() {
		c := cs.at(item.at)
		keys = append(keys, string(c.key()))
		if string(c.value()) != want[string(c.key())] {
			t.Fatalf("%q does not have its last value", c.key())
		}
	}
	if !slices.Equal(keys, slices.Sorted(maps.Keys(want))) {
		t.Fatalf("%d keys of %d came out, or in the wrong order", len(keys), len(want))
	}
}

func TestAScanOfOneShardSeesItsChangesAndLeavesThoseOfOthersInTheBuffer(t *testing.T) {
	s := create(t)
	defer s.Close()
	count := func(from, to string) (keys int) {
		must(t, s.Scan([]byte(from), []byte(to), func(_, _ []byte) bool { keys++; return true }))
		return keys
	}
	set(t, s, "ma\x00k1", nil)
	if count("mb\x00", "mb\x00\xff"); s.buffer.ahead(nil, nil) == 0 {
		t.Error("a scan of another shard emptied the buffer")
	}
	if got := count("ma\x00", "ma\x00\xff"); got != 1 {
		t.Errorf("a scan finds %d keys of the shard's 1", got)
	}

	set(t, s, "ma\x00k2", nil)
	s.buffer.seal()
	time.AfterFunc(10*time.Millisecond, s.buffer.commit)
	if got := count("ma\x00", "ma\x00\xff"); got != 2 {
		t.Errorf("while the second is on its way to Pebble, a scan finds %d", got)
	}

	set(t, s, "mb\x00k", nil)
	if got := count("ma\x00", "mc"); got != 3 {
		t.Errorf("a scan of both shards finds %d keys of 3", got)
	}
}

// As when one entry of the log has many small puts that each keep a large value.
func TestAnUpdateTakesMemoryForWhatItLeavesAndNotForAllThatItWrites(t *testing.T) {
	s := create(t)
	defer s.Close()
	value, held := make([]byte, 1<<20), 0
	must(t, s.Update(func(w state.Writer) error { w.Set([]byte("deleted"), nil); return nil }))
	must(t, s.Update(func(w state.Writer) error {
		w.Set([]byte("early"), []byte("kept"))
		w.Delete([]byte("deleted"))
		for round := range 200 {
			value[0] = byte(round)
			w.Set([]byte("large"), value)
			held = max(held, len(w.(*writer).changes.chunks))
		}
		return nil
	}))
	if held > 100 {
		t.Errorf("the update held %d copies of one value", held)
	}
	for key, want := range map[string][]byte{"early": []byte("kept"), "deleted": nil, "large": value} {
		if got, found, err := s.Get([]byte(key)); err != nil || found != (want != nil) || !bytes.Equal(got, want) {
			t.Errorf("%s has %d bytes (found: %t, error: %v)", key, len(got), found, err)
		}
	}
}
