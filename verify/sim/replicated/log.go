package replicated

import (
	"fmt"

	"tenure/internal/core/succession"
)

// An entry is written once, after just one history, so it also stands for the log that ends with it.
type entry struct {
	parent *entry // Nil for the empty log.
	succession.Position
	write   bool // Otherwise it stores a token.
	givenUp bool // Some replica was promoted without it.
}

func (e *entry) String() string { return fmt.Sprintf("%d:%d", e.Epoch, e.Offset) }

func (e *entry) append(epoch uint64, write bool) *entry {
	return &entry{parent: e, Position: succession.Position{Epoch: epoch, Offset: e.Offset + 1}, write: write}
}

// upTo returns the log's first so many entries.
func (e *entry) upTo(length uint64) *entry {
	for e.Offset > length {
		e = e.parent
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
