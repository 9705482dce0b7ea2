package replicated

import (
	"fmt"

	"tenure/internal/core/succession"
	"tenure/verify/sim/world"
)

// An entry is written once, after just one history, so it also stands for the log that ends with it.
type entry struct {
	parent *entry // Nil for the empty log.
	jump   *entry // An ancestor, chosen so that any other is a logarithmic number of steps away.
	succession.Position
	at      world.Time
	write   bool // Otherwise it stores a token.
	givenUp bool // Some replica was promoted without it.
}

func (e *entry) String() string { return fmt.Sprintf("%d:%d", e.Epoch, e.Offset) }

func (e *entry) append(at world.Time, epoch uint64, write bool) *entry {
	jump := e
	if j := e.jump; j != nil && j.jump != nil && e.Offset-j.Offset == j.Offset-j.jump.Offset {
		jump = j.jump
	}
	return &entry{parent: e, jump: jump, Position: succession.Position{Epoch: epoch, Offset: e.Offset + 1}, at: at, write: write}
}

// upTo returns the log's first so many entries.
func (e *entry) upTo(length uint64) *entry {
	return e.back(func(e *entry) bool { return e.Offset > length })
}

// back drops the entries that pass a test, which must be true of all that follow one that does.
func (e *entry) back(drop func(*entry) bool) *entry {
	for e.parent != nil && drop(e) {
		if drop(e.jump) {
			e = e.jump
		} else {
			e = e.parent
		}
	}
	return e
}

func (e *entry) has(other *entry) bool { return e.upTo(other.Offset) == other }

// shared returns what two logs have in common.
func shared(a, b *entry) *entry {
	for a, b = a.upTo(b.Offset), b.upTo(a.Offset); a != b; {
		a, b = a.parent, b.parent
	}
	return a
}

// lacks returns the last write of another log that this one does not have, or nil. Those that were given up count only if all is set.
func (e *entry) lacks(other *entry, all bool) *entry {
	for common := shared(e, other); other != common; other = other.parent {
		if other.write && (all || !other.givenUp) {
			return other
		}
	}
	return nil
}

// asOf returns the log as it was at an instant.
func (e *entry) asOf(t world.Time) *entry {
	return e.back(func(e *entry) bool { return e.at > t })
}

// behind counts the entries of another log that this one does not have.
func (e *entry) behind(other *entry) uint64 { return other.Offset - shared(e, other).Offset }
