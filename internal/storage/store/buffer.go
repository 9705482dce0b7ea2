package store

import (
	"bytes"
	"fmt"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2"
)

// A buffer is full when its changes weigh as much as this many memory tables. That is enough for the expiries and the grants of a third of the largest
// fleet.
const bufferTables = 4

// weight counts a long value three times. Pebble's work depends on the number of keys, so memory that holds long values saves it less work.
func (c change) weight() int {
	if len(c.value()) >= minSeparatedValue {
		return 3 * len(c)
	}
	return len(c)
}

// keyWeight is about what each key takes beside its changes: its slots in the index, its items in the sort, and its place in Pebble's batch.
// That is as much again as a shard's record, so a first start would otherwise take twice the buffer's size.
const keyWeight = 48

// A buffer combines the latest updates on their way to Pebble.
//
// Each write to a memory table is a search of a skip list, at a cache miss for every step, and most are soon overwritten:
// the head, a node's receipts, a hot key, a vacancy. Here an overwrite costs one lookup, and what is left goes to Pebble in
// the order of its keys. Pebble flushes so large a batch as it is, without a memory table. It is a batch of whole updates, so what a
// crash leaves is still the state after one of them.
type buffer struct {
	db   *pebble.DB
	size int
	pace *pace

	// committing is held from the sealing of some changes until Pebble has them, so they reach it in order.
	committing sync.Mutex

	mu     sync.RWMutex
	open   changes
	weight int     // The weight of all that has been added to open, even if it has been overwritten since.
	sealed changes // Older than open, and newer than Pebble's.
	stems  struct{ open, sealed *stems }
	err    error // A commit has failed, and so none may follow it.
}

// add makes an update visible, all at once. It waits only if Pebble is a whole buffer behind.
func (b *buffer) add(update *changes) error {
	b.mu.Lock()
	added := 0
	update.each(0, func(_ place, c change) {
		added += len(c)
		copy(b.open.extend(len(c)), c)
		b.weight += c.weight()
		b.stems.open = b.stems.open.with(c.key())
	})
	b.open.index()
	weight, err := b.weight+keyWeight*b.open.keys, b.err
	b.mu.Unlock()
	switch {
	case weight < b.size:
	case weight < 2*b.size && b.pace.earn(added):
	case b.seal():
		go b.commit()
	}
	return err
}

// get reports whether the key has a change that Pebble may lack. The value is then the caller's, or nil.
func (b *buffer) get(key []byte) (value []byte, changed bool) {
	changed = b.peek(key, func(c change) { value = c.copyOfValue() })
	return value, changed
}

// copyOfValue is nil only for a delete.
func (c change) copyOfValue() []byte {
	if c.deletes() {
		return nil
	}
	return bytes.Clone(c.value())
}

// peek shows the key's last change, if Pebble may lack it. The change is good only during the call.
func (b *buffer) peek(key []byte, see func(change)) (changed bool) {
	b.mu.RLock()
	defer b.mu.RUnlock()
	c := b.open.last(key)
	if c == nil {
		c = b.sealed.last(key)
	}
	if c != nil {
		see(c)
	}
	return c != nil
}

// ahead returns how many keys must go to Pebble before Pebble is up to date in [from, to). Since the buffer is committed whole, that is either all of
// its keys or none.
func (b *buffer) ahead(from, to []byte) int {
	b.mu.RLock()
	defer b.mu.RUnlock()
	if !b.stems.open.mayMeet(from, to) && !b.stems.sealed.mayMeet(from, to) {
		return 0
	}
	return b.open.keys + b.sealed.keys
}

// drain returns once Pebble has every update so far.
func (b *buffer) drain() error {
	if b.seal() {
		b.commit()
	}
	return b.failure()
}

func (b *buffer) failure() error {
	b.mu.RLock()
	defer b.mu.RUnlock()
	return b.err
}

// seal waits for the last commit, and reports whether there are changes for another. If there are, the caller must commit them.
func (b *buffer) seal() bool {
	b.committing.Lock()
	sealed := b.sealHeld()
	if !sealed {
		b.committing.Unlock()
	}
	return sealed
}

// sealHeld and commitHeld are for a caller that holds committing, and goes on holding it.
func (b *buffer) sealHeld() bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.open.keys == 0 || b.err != nil {
		return false
	}
	b.sealed = b.open
	b.open = changes{}
	b.stems.sealed, b.stems.open = b.stems.open, nil
	b.weight = 0
	b.pace.setCommitting(true)
	return true
}

func (b *buffer) commit() {
	defer b.committing.Unlock()
	b.commitHeld()
}

func (b *buffer) commitHeld() {
	defer b.pace.setCommitting(false)
	err := commitInOrder(b.db, &b.sealed)
	b.mu.Lock()
	defer b.mu.Unlock()
	if err != nil {
		b.err = fmt.Errorf("update the state: %w", err)
		return
	}
	b.sealed.clear()
	b.stems.sealed = nil
}

func commitInOrder(db *pebble.DB, cs *changes) error {
	batch := db.NewBatchWithSize(cs.lastBytes + 64)
	defer batch.Close()
	for group := range slices.Chunk(cs.inOrder(), fetchedTogether) {
		cs.fetchWhole(group)
		for _, item := range group {
			if err := cs.at(item.at).addTo(batch); err != nil {
				return err
			}
		}
	}
	return batch.Commit(pebble.NoSync)
}
