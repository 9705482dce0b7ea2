package store

import (
	"bytes"
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"tenure/internal/core/state"
	"tenure/internal/storage/disk"
)

// Neighbouring keys have their values in different files, of which there are hundreds, and Pebble keeps its place in only five.
// So a bulk scan takes a window of keys at a time, and fetches their values file by file. It does that on a goroutine of
// its own, while the window before is being visited.
const windowBytes = 8 << 20

// BulkBytes is about the most memory that a bulk scan holds.
const BulkBytes = 2 * windowBytes

// Bulk returns a reader that is fast for scanning a large part of the store.
func (s *Store) Bulk() state.Reader { return bulkStore{s} }

type bulkStore struct{ *Store }

func (s bulkStore) Scan(from, to []byte, visit func(key, value []byte) bool) error {
	if err := s.drainFor(from, to); err != nil {
		return err
	}
	return reader{store: s.Store, from: s.db}.scanInBulk(from, to, visit)
}

// Both makes it a state.Parallel.
func (bulkStore) Both(one, other func() error) error {
	done := make(chan error)
	go func() { done <- other() }()
	return errors.Join(one(), <-done)
}

// Bulk is as Store.Bulk.
func (v *View) Bulk() state.Reader { return bulkView{v} }

type bulkView struct{ *View }

func (v bulkView) Scan(from, to []byte, visit func(key, value []byte) bool) error {
	return v.use(func() error { return v.scanInBulk(from, to, visit) })
}

func (r reader) scanInBulk(from, to []byte, visit func(key, value []byte) bool) error {
	if to != nil && bytes.Compare(from, to) >= 0 {
		return nil
	}
	return r.store.use(func() error {
		it, err := r.from.NewIter(&pebble.IterOptions{LowerBound: from, UpperBound: to})
		if err != nil {
			return err
		}
		it.First()
		var visited, next window
		filled := make(chan error)
		for wanted := true; wanted && err == nil && (it.Valid() || len(visited.records.chunks) > 0); visited, next = next, visited {
			go func() { filled <- next.fill(it) }()
			visited.records.each(0, func(_ place, c change) { wanted = wanted && visit(c.key(), c.value()) })
			visited.records.clear()
			if err = <-filled; r.store.closing.Load() {
				err = ErrClosed
			}
		}
		visited.records.clear()
		return errors.Join(err, disk.Judge(it.Close()))
	})
}

// A window is some consecutive records.
type window struct {
	records changes
	// The rest is only for fill, and is kept to be used again.
	apart   []valueApart
	handles []byte
	order   []uint64 // Each is a file's id, and in its lower half a place in apart.
}

// A valueApart is a value that is kept in a separate file, and has yet to be fetched from it.
type valueApart struct {
	handle  []byte
	fetcher pebble.LazyFetcher
	into    []byte
}

// fill takes an empty window, and leaves the iterator after what it has put there.
func (w *window) fill(it *pebble.Iterator) error {
	w.apart, w.handles, w.order = w.apart[:0], w.handles[:0], w.order[:0]
	for size := 0; it.Valid() && size < windowBytes; it.Next() {
		value := it.LazyValue()
		c := w.records.begin(it.Key(), value.Len())
		size += len(c)
		if value.Fetcher == nil {
			copy(c.value(), value.ValueOrHandle)
			continue
		}
		w.order = append(w.order, uint64(value.Fetcher.BlobFileID)<<32|uint64(len(w.apart)))
		w.apart = append(w.apart, valueApart{into: c.value()})
		last := &w.apart[len(w.apart)-1]
		value, w.handles = value.Clone(w.handles, &last.fetcher)
		last.handle = value.ValueOrHandle
	}
	slices.Sort(w.order)
	for _, i := range w.order {
		a := &w.apart[uint32(i)]
		value, _, err := (&pebble.LazyValue{ValueOrHandle: a.handle, Fetcher: &a.fetcher}).Value(nil)
		if err != nil {
			return disk.Judge(err)
		}
		copy(a.into, value)
	}
	return nil
}
