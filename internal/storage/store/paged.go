package store

import (
	"bytes"
	"errors"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"tenure/internal/core/state"
	"tenure/internal/core/timing"
	"tenure/internal/storage/disk"
)

// leastKeys is how many a scan gets through however late it is, so that a starved server's lists still end.
const leastKeys = 16

// manyKeys take about a tenth of a second to go from the buffer to Pebble, which a scan must wait for. Only a storm leaves more.
const manyKeys = 200_000

// ErrBusy is what Paged returns when it would have to wait long for the buffer to reach Pebble, which could look like a stalled disk. The condition
// lasts only a moment.
var ErrBusy = errors.New("the store is taking in a burst of changes")

// Paged returns a reader for callers' lists. Each Scan needs an upper bound, and ends with state.Unfinished once it has taken the given time.
//
// It is not enough to bound how much a list returns. Pebble steps over every key that has been deleted and not yet compacted, and each value may be in
// a file of its own.
func (s *Store) Paged(within time.Duration) state.Reader { return pagedStore{s, within} }

type pagedStore struct {
	*Store
	within time.Duration
}

func (s pagedStore) Scan(from, to []byte, visit func(key, value []byte) bool) error {
	if err := s.drainSoon(s.buffer.ahead(from, to)); err != nil {
		return err
	}
	return reader{store: s.Store, from: s.db}.scanWithin(s.within, from, to, visit)
}

// drainSoon starts so many keys on their way to Pebble. Even a few may have to wait for a flush.
func (s *Store) drainSoon(keys int) error {
	if keys == 0 {
		return nil
	}
	drained := make(chan error, 1) // If nobody takes a failure from here, the next update reports it.
	go func() { drained <- s.use(s.buffer.drain) }()
	if keys > manyKeys {
		return ErrBusy
	}
	select {
	case err := <-drained:
		return err
	case <-time.After(timing.Stall / 2):
		return ErrBusy
	}
}

// Paged is as Store.Paged.
func (v *View) Paged(within time.Duration) state.Reader { return pagedView{v, within} }

type pagedView struct {
	*View
	within time.Duration
}

func (v pagedView) Scan(from, to []byte, visit func(key, value []byte) bool) error {
	return v.use(func() error { return v.scanWithin(v.within, from, to, visit) })
}

func (r reader) scanWithin(within time.Duration, from, to []byte, visit func(key, value []byte) bool) error {
	if bytes.Compare(from, to) >= 0 {
		return nil
	}
	return r.store.use(func() error {
		b := &budget{ends: time.Now().Add(within), limit: bytes.Clone(to)}
		it, err := r.from.NewIter(&pebble.IterOptions{LowerBound: from, UpperBound: to, SkipPoint: b.pass})
		if err != nil {
			return err
		}
		at := it.SeekGEWithLimit(from, b.limit)
		for ; at == pebble.IterValid; at = it.NextWithLimit(b.limit) {
			value, err := it.ValueAndErr()
			if err != nil || !visit(it.Key(), value) {
				break // Close returns the error.
			}
		}
		if err := disk.Judge(it.Close()); err != nil || at != pebble.IterAtLimit {
			return err
		}
		return state.Unfinished{Last: b.last}
	})
}

// A budget stops an iterator in the middle of a run of deleted keys. Pebble has no call for that. But it passes each key to SkipPoint, deleted or not,
// after comparing the key with the iterator's limit. So lowering the limit from within SkipPoint makes that key the last.
type budget struct {
	ends  time.Time
	keys  int
	limit []byte
	last  []byte
}

// pass is the iterator's SkipPoint. It never skips a key.
func (b *budget) pass(key []byte) (skip bool) {
	b.keys++
	if b.keys >= leastKeys && time.Until(b.ends) <= 0 {
		b.last = append(b.last[:0], key...)
		clear(b.limit)
	}
	return false
}
