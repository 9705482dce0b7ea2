package client

import (
	"fmt"
	"sync"
)

// A Guard stands in front of one shard's storage, and turns away a holder that has been superseded,
// whatever its clock says. The zero Guard has seen no token. It is safe for concurrent use.
//
// Storage that restarts must not forget: store the token with each write, and begin with
// [Guard.Raise] and the highest that was stored.
type Guard struct {
	mu      sync.RWMutex
	highest uint64
}

// Do runs write unless a higher token has been seen, in which case it returns [ErrStaleToken].
// Writes under one token run side by side. One under a higher token first waits for them, so the
// check cannot be overtaken. write must not call the Guard.
func (g *Guard) Do(token uint64, write func() error) error {
	g.mu.RLock()
	if token > g.highest {
		g.mu.RUnlock()
		g.Raise(token)
		g.mu.RLock()
	}
	defer g.mu.RUnlock()
	if token < g.highest || token == 0 {
		return fmt.Errorf("token %d, when %d has been seen: %w", token, g.highest, ErrStaleToken)
	}
	return write()
}

// Raise fences off every token below this one. Once it returns, no write under such a token is
// running. A new holder should have it called before it reads what its predecessor left.
func (g *Guard) Raise(token uint64) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.highest = max(g.highest, token)
}
