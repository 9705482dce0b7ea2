package store

import (
	"bytes"
	"cmp"

	"github.com/cockroachdb/pebble/v2"

	"tenure/internal/storage/disk"
)

// Pebble sorts all the range tombstones of a memory table again for the first read after each new one. So a range of few
// keys, as most shards have, is deleted key by key, and a memory table that has many tombstones is flushed.
const fewKeys, maxRangeTombstones = 32, 4096

// A writer is the state.Writer of one update. Its changes go to the buffer, which knows only single keys. So an update that
// scans or deletes a range drains the buffer, and goes to Pebble in a batch of its own.
type writer struct {
	store   *Store
	changes []change
	// The last value of each key among the first so many changes. Most updates are never read, and are spared it.
	latest  map[string][]byte
	indexed int

	batch *pebble.Batch    // Nil unless it is needed. It has what came before changes.
	keys  *pebble.Iterator // Nil, or over the batch and every key that has been set.
}

func (w *writer) Set(key, value []byte) {
	w.closeKeys()
	w.changes = append(w.changes, change{string(key), append([]byte{}, value...)})
}

func (w *writer) Delete(key []byte) { w.changes = append(w.changes, change{key: string(key)}) }

func (w *writer) Get(key []byte) ([]byte, bool, error) {
	if w.latest == nil {
		w.latest = map[string][]byte{}
	}
	for _, c := range w.changes[w.indexed:] {
		w.latest[c.key] = c.value
	}
	w.indexed = len(w.changes)
	switch value, changed := w.latest[string(key)]; {
	case changed:
		return bytes.Clone(value), value != nil, nil
	case w.batch != nil:
		return reader{w.store, w.batch}.Get(key)
	}
	return w.store.Get(key)
}

func (w *writer) Scan(from, to []byte, visit func(key, value []byte) bool) error {
	if err := w.fillBatch(); err != nil {
		return err
	}
	return reader{w.store, w.batch}.Scan(from, to, visit)
}

func (w *writer) DeleteRange(from, to []byte) error {
	if err := w.lookAt(from, to); err != nil {
		return err
	}
	for w.keys.First(); w.keys.Valid() && len(w.changes) <= fewKeys; w.keys.Next() {
		w.Delete(w.keys.Key())
	}
	if err := w.keys.Error(); err != nil || len(w.changes) <= fewKeys {
		return disk.Judge(err)
	}
	w.changes = w.changes[:0]
	w.store.rangeTombstones++
	w.store.deleted.include(from, to)
	return w.batch.DeleteRange(from, to, nil)
}

// lookAt points keys at a range. A new iterator sorts the batch's range tombstones again, so the old one is kept unless
// it lacks a key. That it shows some which have been deleted does no harm.
func (w *writer) lookAt(from, to []byte) (err error) {
	if err := w.fillBatch(); err != nil {
		return err
	}
	if w.keys == nil {
		w.keys, err = w.batch.NewIter(&pebble.IterOptions{LowerBound: from, UpperBound: to})
	} else {
		w.keys.SetBounds(from, to)
	}
	return err
}

func (w *writer) closeKeys() {
	if w.keys != nil {
		w.keys.Close() // DeleteRange has seen any error.
		w.keys = nil
	}
}

// fillBatch moves the changes to the batch.
func (w *writer) fillBatch() (err error) {
	if w.batch == nil {
		err = w.store.buffer.drain()
		w.batch = w.store.db.NewIndexedBatch()
	}
	for _, c := range w.changes {
		err = cmp.Or(err, c.addTo(w.batch))
	}
	w.changes = w.changes[:0]
	w.latest = nil
	w.indexed = 0
	return err
}

// commit makes the update visible, all at once.
func (w *writer) commit() error {
	if w.batch == nil {
		return w.store.buffer.add(w.changes)
	}
	if err := w.fillBatch(); err != nil {
		return err
	}
	if err := w.batch.Commit(pebble.NoSync); err != nil || w.store.rangeTombstones < maxRangeTombstones {
		return err
	}
	w.store.rangeTombstones = 0
	_, err := w.store.db.AsyncFlush()
	return err
}

func (w *writer) close() {
	w.closeKeys()
	if w.batch != nil {
		w.batch.Close()
	}
}
