package store

import (
	"bytes"
	"fmt"
	"maps"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2"
)

// bufferBytes is half a second of Harrowgate's writes, counted as they would fill a memory table.
const (
	bufferBytes   = 4 << 20
	bytesOfAnyKey = 48
)

// A change gives a key a value, or with a nil value deletes it.
type change struct {
	key   string
	value []byte
}

func (c change) addTo(batch *pebble.Batch) error {
	if c.value == nil {
		return batch.Delete([]byte(c.key), nil)
	}
	return batch.Set([]byte(c.key), c.value, nil)
}

// A buffer combines the latest updates on their way to Pebble.
//
// Each write to a memory table is a search of a skip list, at a cache miss for every step, and most are soon overwritten:
// the head, a node's receipts, a hot key. Here an overwrite costs one lookup, and what is left goes to Pebble in
// the order of its keys, where each search starts from the last. It goes as one batch of whole updates, so what a
// crash leaves is still the state after one of them.
type buffer struct {
	db   *pebble.DB
	size int

	// committing is held from the sealing of some changes until Pebble has them, so they reach it in order.
	committing sync.Mutex

	mu     sync.RWMutex
	open   map[string][]byte
	bytes  int               // Of all that was added to open, overwritten or not.
	sealed map[string][]byte // Older than open, and newer than Pebble's.
	err    error             // A commit has failed, and so none may follow it.
}

func newBuffer(db *pebble.DB, size int) *buffer {
	return &buffer{db: db, size: size, open: map[string][]byte{}}
}

// add makes an update visible, all at once. It waits only if Pebble is a whole buffer behind.
func (b *buffer) add(update []change) error {
	b.mu.Lock()
	for _, c := range update {
		b.open[c.key] = c.value
		b.bytes += bytesOfAnyKey + len(c.key) + len(c.value)
	}
	full, err := b.bytes >= b.size, b.err
	b.mu.Unlock()
	if full && b.seal() {
		go b.commit()
	}
	return err
}

// get reports whether the key has a change that Pebble may lack. The value is then the caller's, or nil.
func (b *buffer) get(key []byte) (value []byte, changed bool) {
	value, changed = b.peek(key)
	return bytes.Clone(value), changed
}

// peek is get, but the value is still the buffer's, which never changes one.
func (b *buffer) peek(key []byte) (value []byte, changed bool) {
	b.mu.RLock()
	defer b.mu.RUnlock()
	value, changed = b.open[string(key)]
	if !changed {
		value, changed = b.sealed[string(key)]
	}
	return value, changed
}

// drain returns once Pebble has every update so far.
func (b *buffer) drain() error {
	if b.seal() {
		b.commit()
	}
	b.mu.RLock()
	defer b.mu.RUnlock()
	return b.err
}

// seal waits for the last commit, and reports whether there is anything for another, which must then follow.
func (b *buffer) seal() bool {
	b.committing.Lock()
	b.mu.Lock()
	defer b.mu.Unlock()
	if len(b.open) == 0 || b.err != nil {
		b.committing.Unlock()
		return false
	}
	b.sealed = b.open
	b.open = make(map[string][]byte, len(b.sealed))
	b.bytes = 0
	return true
}

func (b *buffer) commit() {
	defer b.committing.Unlock()
	err := commitInOrder(b.db, b.sealed)
	b.mu.Lock()
	defer b.mu.Unlock()
	if err != nil {
		b.err = fmt.Errorf("update the state: %w", err)
		return
	}
	b.sealed = nil
}

func commitInOrder(db *pebble.DB, values map[string][]byte) error {
	size := 0
	for key, value := range values {
		size += len(key) + len(value) + 8
	}
	batch := db.NewBatchWithSize(size + 64)
	defer batch.Close()
	keys := slices.AppendSeq(make([]string, 0, len(values)), maps.Keys(values))
	slices.Sort(keys)
	for _, key := range keys {
		if err := (change{key, values[key]}).addTo(batch); err != nil {
			return err
		}
	}
	return batch.Commit(pebble.NoSync)
}
