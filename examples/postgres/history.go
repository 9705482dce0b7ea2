//go:build linux

package main

import (
	"cmp"
	"slices"
)

// An lsn is a place in the WAL, counted in bytes.
type lsn uint64

// A reign is one promotion: the token that it was made under, and where its WAL begins.
type reign struct {
	Token uint64 `json:"token"`
	Start lsn    `json:"start"`
}

// A history is the reigns that a WAL has passed through, and perhaps some that it has yet to reach. The first
// is initdb's, with token zero. The nth is PostgreSQL's timeline n.
//
// It says what timelines cannot. Two nodes that are promoted without hearing of each other take the same
// timeline, but never the same token.
type history []reign

func (h history) last() reign   { return h[len(h)-1] }
func (h history) timeline() int { return len(h) }

// reached is the reigns of which a WAL that ends there has a record.
func (h history) reached(end lsn) history {
	for len(h) > 1 && h.last().Start >= end {
		h = h[:len(h)-1]
	}
	return h
}

// A position is the end of a WAL, and the token of the reign that wrote its last record.
type position struct {
	Reign uint64 `json:"reign"`
	End   lsn    `json:"end"`
}

// covers reports whether a WAL that ends at p has every commit that one that ends at q may have acknowledged.
// It is Raft's rule for a log that is up to date, with tokens for terms.
func (p position) covers(q position) bool {
	return cmp.Or(cmp.Compare(p.Reign, q.Reign), cmp.Compare(p.End, q.End)) >= 0
}

// A promise is a node's word that it will acknowledge nothing more to a primary with a token below this
// one, and how much WAL it had by then.
type promise struct {
	Token uint64 `json:"token"`
	position
}

// A route is a way for a node to become a standby of a primary.
type route int

const (
	byStreaming route = iota // Its WAL is a prefix of the primary's.
	byRewinding              // It went further than the next primary did, on a timeline that both know.
	byCloning                // It has a timeline of its own, which pg_rewind would take for the primary's.
)

// routeTo is for a WAL that has reached all of h, and ends there.
func (h history) routeTo(primary history, end lsn) route {
	switch {
	case len(h) > len(primary) || !slices.Equal(h, primary[:len(h)]):
		return byCloning
	case len(h) < len(primary) && end > primary[len(h)].Start:
		return byRewinding
	}
	return byStreaming
}
