package mailbox

import "sync"

// A LoopLock is the right to do some work that any of several goroutines may find and do. Unlike a lock it keeps nobody waiting: one
// that cannot have it leaves its work to the one that has. The zero LoopLock is held, by whoever made it.
type LoopLock struct {
	mu     sync.Mutex
	free   bool
	wanted bool // Somebody has left work since the holder took it, or last tried to put it down.
}

// Take reports whether the caller now holds it. If not, the holder will look for work once more.
func (b *LoopLock) Take() bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	taken := b.free
	b.free, b.wanted = false, !taken
	return taken
}

// PutDown reports false if work has been left meanwhile. The caller then still holds it.
func (b *LoopLock) PutDown() bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.free, b.wanted = !b.wanted, false
	return b.free
}
