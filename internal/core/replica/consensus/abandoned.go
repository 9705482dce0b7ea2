package consensus

import (
	"cmp"
	"slices"

	"tenure/internal/core/wire"
)

// Only the leader of a term can commit by counting copies of that term's entries, and only while it leads. So once it has ceased
// to, it alone knows which of them were never acknowledged to anybody. It knows that from memory, and a restart ends the knowledge.

// Terms that have committed nothing get longer and longer, so this many go back for minutes. They fit in any packet.
const maxAbandoned = 8

func (n *nodeLog) noteLed(term uint64) {
	n.led = append(n.led[max(0, len(n.led)+1-maxAbandoned):], term)
}

// Abandoned returns the terms that we have led, and that no later commit has overtaken. We must have resigned, and have had the Ready
// that followed, or the commit index could still move.
func (n *nodeLog) Abandoned() (abandoned []*wire.Abandoned) {
	for _, term := range n.led {
		if after := n.kept(term); after != nil {
			abandoned = append(abandoned, &wire.Abandoned{Term: term, After: after})
		}
	}
	return abandoned
}

// kept returns the last entry that would have to outlast a term of ours, were that to end now, or nil if the term is past mattering.
func (n *nodeLog) kept(term uint64) *wire.EntryID {
	committed := n.log.idAt(n.log.hard.GetCommit())
	first := slices.IndexFunc(n.log.terms, func(t *wire.EntryID) bool { return t.Term == term })
	switch {
	case term == committed.Term:
		return committed
	case term < committed.Term || first < 0:
		return nil
	}
	// What we found in our log an earlier leader may have committed, unless we were that leader too.
	found := n.log.idAt(n.log.terms[first].Index - 1)
	if slices.Contains(n.led, found.Term) {
		return cmp.Or(n.kept(found.Term), found)
	}
	return found
}
