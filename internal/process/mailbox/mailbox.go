// Package mailbox hands items from goroutines that must never wait to one that takes them in batches.
//
// A channel will not do for that: it is bounded by count and not by weight, its whole bound is allocated
// at once, and it gives up one item at a time. Taking all that came during one sync or write is what lets
// those items share the next.
package mailbox

import (
	"math"
	"slices"
	"sync"
)

// A Bell wakes a goroutine that receives from it. A ring is kept until it is heard, and rings that come
// before then count as one. A nil Bell is silent.
type Bell chan struct{}

// NewBell returns a bell that has not been rung.
func NewBell() Bell { return make(Bell, 1) }

// Ring never waits.
func (b Bell) Ring() {
	select {
	case b <- struct{}{}:
	default:
	}
}

// A Box is a queue whose items have weights, in whatever unit its owner bounds. Any goroutine may call
// any method. The zero Box is empty and has no bell, for an owner that wakes its taker in its own way.
type Box[T any] struct {
	bell Bell

	mu      sync.Mutex
	letters []letter[T] // Oldest first.
	weight  int         // Of all the letters.
	lost    int
}

type letter[T any] struct {
	item   T
	weight int
}

// New returns an empty box with a bell.
func New[T any]() *Box[T] { return &Box[T]{bell: NewBell()} }

// Ready is rung by each Put and Offer, and by a Take that leaves something, so no item waits unannounced.
// A ring can outlast its item: the taker may find the box empty.
func (b *Box[T]) Ready() <-chan struct{} { return b.bell }

// Put adds items that weigh nothing. The caller bounds how many it has outstanding.
func (b *Box[T]) Put(items ...T) {
	if len(items) == 0 {
		return
	}
	defer b.bell.Ring()
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, item := range items {
		b.letters = append(b.letters, letter[T]{item: item})
	}
}

// Add adds an item. The caller has looked at the Weight, and may overshoot its bound by what others add meanwhile.
func (b *Box[T]) Add(item T, weight int) { b.Offer(item, weight, math.MaxInt) }

// Offer adds an item, unless the box would then weigh more than limit. It reports whether it did.
func (b *Box[T]) Offer(item T, weight, limit int) bool {
	defer b.bell.Ring()
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.weight+weight > limit {
		b.lost++
		return false
	}
	b.letters = append(b.letters, letter[T]{item, weight})
	b.weight += weight
	return true
}

// Take moves the oldest items to the end of batch, until those moved weigh at least enough. It reports
// whether any are left.
func (b *Box[T]) Take(batch []T, enough int) (_ []T, more bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	n := 0
	for taken := 0; n < len(b.letters) && taken < enough; n++ {
		batch = append(batch, b.letters[n].item)
		taken += b.letters[n].weight
	}
	b.removeOldest(n)
	if len(b.letters) == 0 {
		return batch, false
	}
	b.bell.Ring()
	return batch, true
}

// TakeAll moves every item to the end of batch.
func (b *Box[T]) TakeAll(batch []T) []T {
	batch, _ = b.Take(batch, math.MaxInt)
	return batch
}

// DropWhile drops the oldest items for as long as they are stale. The box is locked while stale runs.
func (b *Box[T]) DropWhile(stale func(T) bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	n := 0
	for n < len(b.letters) && stale(b.letters[n].item) {
		n++
	}
	b.removeOldest(n)
	b.lost += n
}

func (b *Box[T]) removeOldest(n int) {
	for _, l := range b.letters[:n] {
		b.weight -= l.weight
	}
	b.letters = slices.Delete(b.letters, 0, n)
}

// Shrink lets go of an empty box's memory, if it has room for more than so many items. A box otherwise keeps room for
// the most that it has ever held.
func (b *Box[T]) Shrink(room int) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if len(b.letters) == 0 && cap(b.letters) > room {
		b.letters = nil
	}
}

// Len returns how many items wait.
func (b *Box[T]) Len() int {
	b.mu.Lock()
	defer b.mu.Unlock()
	return len(b.letters)
}

// Idle reports whether nothing waits. The box may be nil.
func (b *Box[T]) Idle() bool { return b == nil || b.Len() == 0 }

// Lost returns how many items have ever been refused or dropped.
func (b *Box[T]) Lost() int {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.lost
}

// Weight returns what the waiting items weigh.
func (b *Box[T]) Weight() int {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.weight
}
