package store

import (
	"bytes"
	"cmp"
	"context"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"tenure/internal/core/keyspace"
)

// A span has all the ranges that it was given.
type span struct {
	mu       sync.Mutex
	from, to string // Empty if there are none.
}

func (s *span) include(from, to []byte) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.from = min(cmp.Or(s.from, string(from)), string(from))
	s.to = max(s.to, string(to))
}

func (s *span) take() (from, to []byte) {
	s.mu.Lock()
	defer s.mu.Unlock()
	from, to = []byte(s.from), []byte(s.to)
	s.from, s.to = "", ""
	return from, to
}

// reclaim frees the room of the ranges that were deleted. It is for a store that has fallen quiet. Pebble compacts as
// flushes gather, so with no more of those the last tombstones would stay above the keys that they delete.
func (s *Store) reclaim() error { return s.compactSpan(&s.deleted) }

// A scan steps over every deleted or overwritten record that has not been compacted away. The keyspace's writes scan, and a lock
// leaves such a record under its prefix each time that it is taken, so they would slow down for as long as it was in use.
// About a millisecond of those steps is worth a compaction, for which the store then rests several times as long.
const litterSteps, restAfterSweep = 8192, 4

func (s *Store) noteLitter(from, to []byte, it *pebble.Iterator) {
	steps := it.Stats().ForwardStepCount
	littered := steps[pebble.InternalIterCall] > litterSteps+4*steps[pebble.InterfaceCall]
	if littered && bytes.HasPrefix(from, []byte(keyspace.Prefix)) {
		s.littered.include(from, to)
		s.sweeps.Ring()
	}
}

func (s *Store) sweep() {
	for {
		select {
		case <-s.sweeps:
		case <-s.stop:
			return
		}
		began := time.Now()
		_ = s.use(func() error { return s.compactSpan(&s.littered) }) // Pebble reports a fault of the disk by itself.
		took := time.Since(began)
		s.littered.take() // Those scans began before the compaction had ended.
		select {
		case <-time.After(restAfterSweep * took):
		case <-s.stop:
			return
		}
	}
}

func (s *Store) compactSpan(of *span) error {
	from, to := of.take()
	if len(to) == 0 {
		return nil
	}
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	go func() {
		select {
		case <-s.stop:
			cancel()
		case <-ctx.Done():
		}
	}()
	if err := s.db.Compact(ctx, from, to, false); ctx.Err() == nil {
		return err
	}
	return nil
}
