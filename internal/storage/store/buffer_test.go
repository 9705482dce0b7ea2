package store

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"maps"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"

	"tenure/internal/core/state"
)

// The values are large, so that a key's last change is by turns in the open buffer, a sealed one, and Pebble.
func TestTheStoreReadsLikeAMapWhereverAChangeHasGot(t *testing.T) {
	s := create(t)
	defer s.Close()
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
			w.Set([]byte("padding"), make([]byte, bufferBytes/64))
			return nil
		}))
		stored.Add(1)
	}
	readers.Wait()
}
