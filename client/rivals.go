package client

import (
	"slices"
	"time"
)

// A list may be slow because of its server, or because of the router's own link, and another server would begin it again. So a *rival*
// list is read beside it for a quarter of the time that it has taken so far, and takes its place only by overtaking it. The gaps
// between rivals double, so that slow lists add little to the load that may have made them slow.

// tryRival is for when the move timer finds a list unfinished.
func (f *following) tryRival() {
	taken := time.Since(f.source.since)
	if f.dropRivals() {
		f.move.Reset(taken)
		return
	}
	if taken < moveEvery/2 {
		return
	}
	ranks := f.conn.ranks()
	others := slices.DeleteFunc(f.conn.sources(), func(address string) bool { return f.taps[address] != nil || ranks[address] == 0 })
	if len(others) == 0 {
		return
	}
	rival := f.open(others[f.source.rivals%len(others)])
	rival.better, rival.rival = true, true
	f.source.rivals++
	f.move.Reset(taken / 4)
}

func (f *following) dropRivals() (dropped bool) {
	for _, t := range f.taps {
		if t.rival && t != f.source {
			f.close(t)
			dropped = true
		}
	}
	return dropped
}

// trails reports whether a message is of a rival that has yet to overtake the source.
func (f *following) trails(h hearing) bool {
	return h.rival && f.source != nil && f.source != h.tap && h.message.Revision == 0 && h.listed <= f.source.listed
}
