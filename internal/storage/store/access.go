package store

import (
	"bytes"
	"errors"
	"sync"

	"github.com/cockroachdb/pebble/v2"

	"tenure/internal/storage/disk"
)

func (s *Store) Get(key []byte) (value []byte, found bool, err error) {
	if value, changed := s.buffer.get(key); changed && !s.closing.Load() {
		return value, value != nil, nil
	}
	return reader{store: s, from: s.db}.Get(key)
}

func (s *Store) Scan(from, to []byte, visit func(key, value []byte) bool) error {
	if err := s.drainFor(from, to); err != nil {
		return err
	}
	return reader{store: s, from: s.db}.Scan(from, to, visit)
}

// drainFor returns once Pebble has every update so far to the keys in [from, to).
func (s *Store) drainFor(from, to []byte) error {
	if s.buffer.ahead(from, to) == 0 {
		return nil
	}
	return s.use(s.buffer.drain)
}

// A reader is a state.Reader of what Pebble has: now, in a snapshot, or under a batch.
type reader struct {
	store *Store
	from  pebble.Reader
	aside bool // No answer to a caller depends on what it reads, as with a digest.
}

// read runs f. If no answer depends on this reader, damage that it meets is left for the scrub to deal with. Reporting the damage would take the
// server down, and the server may be needed for a majority.
func (r reader) read(f func() error) error {
	if !r.aside {
		return r.store.use(f)
	}
	r.store.readsAside.Add(1)
	defer r.store.readsAside.Add(-1)
	return r.store.share(f)
}

func (r reader) Get(key []byte) (value []byte, found bool, err error) {
	err = r.read(func() error {
		v, closer, err := r.from.Get(key)
		if errors.Is(err, pebble.ErrNotFound) {
			return nil
		} else if err != nil {
			return disk.Judge(err)
		}
		value = bytes.Clone(v)
		found = true
		return disk.Judge(closer.Close()) // A value in a file of its own reports its damage only here.
	})
	return value, found, err
}

func (r reader) Scan(from, to []byte, visit func(key, value []byte) bool) error {
	if to != nil && bytes.Compare(from, to) >= 0 {
		return nil
	}
	return r.read(func() error {
		it, err := r.from.NewIter(&pebble.IterOptions{LowerBound: from, UpperBound: to})
		if err != nil {
			return err
		}
		for it.First(); it.Valid(); it.Next() {
			if r.store.closing.Load() {
				return errors.Join(ErrClosed, it.Close())
			}
			value, err := it.ValueAndErr()
			if err != nil || !visit(it.Key(), value) {
				break // Close returns the error.
			}
		}
		return disk.Judge(it.Close())
	})
}

// A View is a state.Reader of the store as it was at one moment. Any goroutine may use it. It is
// cheap to make, but keeps overwritten values on disk until it is closed.
type View struct {
	reader
	snapshot *pebble.Snapshot
	inUse    sync.RWMutex // Each read holds a read lock, because Pebble panics if a closed snapshot is read.
}

// View returns a view of the latest update.
func (s *Store) View() *View {
	s.buffer.committing.Lock()
	return s.prepareView(false)()
}

// PrepareView is View for a caller that must not wait for Pebble. It fixes the moment that the view will show, and returns a function that opens the
// view, which must be called soon. It returns nil if Pebble is still taking earlier updates. The view's reads return any damage that they meet, and do
// not report it to the disk.
func (s *Store) PrepareView() (open func() *View) {
	if !s.buffer.committing.TryLock() {
		return nil
	}
	return s.prepareView(true)
}

// prepareView is called with buffer.committing held, which keeps later updates from Pebble until the view has been opened.
func (s *Store) prepareView(aside bool) (open func() *View) {
	sealed := s.buffer.sealHeld()
	return func() *View {
		defer s.buffer.committing.Unlock()
		if sealed {
			s.buffer.commitHeld()
		}
		v := &View{reader: reader{store: s, aside: aside}}
		// If the store is closed or has failed, the view's own reads will say that it is closed.
		_ = s.use(func() error {
			if err := s.buffer.failure(); err != nil {
				return err
			}
			v.snapshot = s.db.NewSnapshot()
			v.from = v.snapshot
			s.views.Store(v, nil)
			return nil
		})
		return v
	}
}

func (v *View) Get(key []byte) (value []byte, found bool, err error) {
	err = v.use(func() error {
		value, found, err = v.reader.Get(key)
		return err
	})
	return value, found, err
}

func (v *View) Scan(from, to []byte, visit func(key, value []byte) bool) error {
	return v.use(func() error { return v.reader.Scan(from, to, visit) })
}

// use runs f unless the view is closing. Like Store.use it never waits, so calls may nest.
func (v *View) use(f func() error) error {
	if !v.inUse.TryRLock() {
		return ErrClosed
	}
	defer v.inUse.RUnlock()
	if _, open := v.store.views.Load(v); !open {
		return ErrClosed
	}
	return f()
}

// Close ends the view, once its reads have returned. Later ones fail.
func (v *View) Close() {
	v.inUse.Lock()
	defer v.inUse.Unlock()
	// This fails only if the store is closed, and then the view is too.
	_ = v.store.use(v.release)
}

func (v *View) release() error {
	if _, open := v.store.views.LoadAndDelete(v); !open {
		return nil
	}
	return v.snapshot.Close()
}

// A writer is the state.Writer of one update.
type writer struct {
	store   *Store
	changes changes
	// The bytes that were left when overwritten changes were last dropped, and those of the values that have been set since.
	kept, added int
}

// overwrittenBytes is more than an update of the largest entries sets, unless it sets values that are not in them.
const overwrittenBytes = 64 << 20

// Set keeps an update's memory in proportion to what it leaves. The size of its entries is no bound: a put of fifty bytes can write
// a key's megabyte again.
func (w *writer) Set(key, value []byte) {
	w.changes.set(key, value)
	w.added += len(value)
	if w.added > max(w.kept, overwrittenBytes) {
		w.changes.dropOverwritten()
		w.kept, w.added = w.changes.lastBytes, 0
	}
}

func (w *writer) Delete(key []byte) { w.changes.delete(key) }

func (w *writer) Get(key []byte) ([]byte, bool, error) {
	w.changes.index() // The index is built only now, since most updates are never read.
	if c := w.changes.last(key); c != nil {
		return c.copyOfValue(), !c.deletes(), nil
	}
	return w.store.Get(key)
}

func (w *writer) Scan(from, to []byte, visit func(key, value []byte) bool) (err error) {
	if err := w.store.drainFor(from, to); err != nil {
		return err
	}
	batch := w.store.db.NewIndexedBatch()
	defer batch.Close()
	w.changes.each(0, func(_ place, c change) { err = errors.Join(err, c.addTo(batch)) })
	if err != nil {
		return err
	}
	return reader{store: w.store, from: batch}.Scan(from, to, visit)
}
