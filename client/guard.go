package client

import (
	"errors"
	"fmt"
	"sync"
)

// A Guard stands in front of one shard's storage, and turns away a holder that has been superseded,
// whatever its clock says. It is safe for concurrent use.
//
// It lets nothing happen under a token until that token is saved, so no restart of the storage lets an
// older holder back in. Make one for each shard with [OpenGuard] or [NewGuard]. The zero Guard has
// nowhere to save a token, and refuses them all.
type Guard struct {
	mu      sync.RWMutex // Each write holds it for reading.
	store   TokenStore   // Nil once it is closed.
	highest uint64       // Every lower token is refused.
	saved   bool         // This Guard has seen highest saved.
}

// A TokenStore keeps a Guard's highest token, and must last as long as the data that is guarded. It must
// serve one Guard at a time, so keep it under the lock that keeps two processes from opening that data.
type TokenStore interface {
	// Load returns the token last saved, or zero if none ever was.
	Load() (uint64, error)
	// Save returns nil only once the token would survive a power cut. Calls do not overlap, and no
	// token is lower than the one before.
	Save(token uint64) error
}

// NewGuard returns a Guard that keeps its token in store, such as a row beside the shard's data.
func NewGuard(store TokenStore) (*Guard, error) {
	highest, err := store.Load()
	if err != nil {
		return nil, fmt.Errorf("load the guard's token: %w", err)
	}
	// It does not count as saved: the last process may have died between writing and syncing it.
	return &Guard{store: store, highest: highest}, nil
}

// Do runs write unless a higher token has been seen, in which case it returns [ErrStaleToken].
// Writes under one token run side by side. The first under a new token calls Raise, so the check
// cannot be overtaken. write must not call the Guard.
func (g *Guard) Do(token uint64, write func() error) error {
	for !g.enter(token) {
		if err := g.Raise(token); err != nil {
			return err
		}
	}
	defer g.mu.RUnlock()
	return write()
}

// enter takes the lock for reading if a write may run under the token.
func (g *Guard) enter(token uint64) bool {
	g.mu.RLock()
	if g.saved && token == g.highest {
		return true
	}
	g.mu.RUnlock()
	return false
}

// Raise fences off every token below this one, for good. Once it returns nil, no write under such a
// token is running. A new holder should have it called before it reads what its predecessor left.
// It returns [ErrStaleToken] if a higher token has been seen.
func (g *Guard) Raise(token uint64) error {
	// A stale holder is turned away without the exclusive lock, which would stall the live one's writes.
	g.mu.RLock()
	err := g.check(token)
	g.mu.RUnlock()
	if err != nil {
		return err
	}

	g.mu.Lock()
	defer g.mu.Unlock()
	if err := g.check(token); err != nil {
		return err
	}
	if g.saved && token == g.highest {
		return nil
	}
	g.highest = token // Even if saving fails, since the store may have it all the same.
	g.saved = false
	if err := g.store.Save(token); err != nil {
		return fmt.Errorf("save token %d: %w", token, err)
	}
	g.saved = true
	return nil
}

func (g *Guard) check(token uint64) error {
	switch {
	case g.store == nil:
		return errors.New("this Guard has nowhere to keep its token: it is closed, or was not made by OpenGuard or NewGuard")
	case token < g.highest || token == 0:
		return fmt.Errorf("token %d, when %d has been seen: %w", token, g.highest, ErrStaleToken)
	}
	return nil
}
