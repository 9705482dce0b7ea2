//go:build linux

package main

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
)

// An lsn is a place in the WAL, counted in bytes.
type lsn uint64

func (l lsn) String() string { return fmt.Sprintf("%X/%X", uint32(l>>32), uint32(l)) }

// A reign is one promotion: the token that it was made under, and where its WAL begins.
type reign struct {
	Token uint64
	Start lsn
}

// A history is the reigns that a WAL has passed through, and perhaps some that it has yet to reach. The first
// is initdb's, with token zero. The nth is PostgreSQL's timeline n.
//
// It says what timelines cannot. Two nodes that are promoted without hearing of each other take the same
// timeline, but never the same token.
type history []reign

func (h history) last() reign   { return h[len(h)-1] }
func (h history) timeline() int { return len(h) }

// A history is kept in PostgreSQL's own file for the latest timeline, as a comment before each of its lines:
//
//	# reign of token 12 from 50331808
//	1	0/30000A0	no recovery target specified
//
// A node adds the comment before it is promoted. PostgreSQL copies it into the next timeline's file, and a standby
// fetches that before any WAL of the timeline. So WAL never gets anywhere ahead of its token, whatever way it takes.
const reignForm = "# reign of token %d from %d\n"

func (r reign) comment() string { return fmt.Sprintf(reignForm, r.Token, r.Start) }

var errNoToken = errors.New("is of a promotion that has no token")

// parseHistory reads a timeline's file. A comment that no line follows is a reign that may have begun.
func parseHistory(text string) (history, error) {
	h := history{{}}
	for line := range strings.Lines(text) {
		var r reign
		if _, err := fmt.Sscanf(line, reignForm, &r.Token, &r.Start); err == nil {
			h = append(h, r)
		} else if parent, _, ok := parsePromotion(line); ok && parent >= h.timeline() {
			return nil, fmt.Errorf("the timeline after %d %w", parent, errNoToken)
		}
	}
	return h, nil
}

// withoutTokens gives every promotion in a timeline's file the token zero, which is that of a past outside the charter.
func withoutTokens(text string, timeline int) (out string) {
	for _, line := range slices.Backward(slices.Collect(strings.Lines(text))) {
		if parent, at, ok := parsePromotion(line); ok {
			// A restore skips the numbers of the timelines that it gives up.
			out = strings.Repeat(reign{Start: at}.comment(), max(0, timeline-parent)) + line + out
			timeline = parent
		}
	}
	return out
}

func parsePromotion(line string) (parent int, at lsn, ok bool) {
	var high, low lsn
	_, err := fmt.Sscanf(line, "%d %X/%X", &parent, &high, &low)
	return parent, high<<32 + low, err == nil
}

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

func (h history) positionAt(end lsn) position { return position{h.reached(end).last().Token, end} }

// covers reports whether a WAL that ends at p has every commit that one that ends at q may have acknowledged.
// It is Raft's rule for a log that is up to date, with tokens for terms.
func (p position) covers(q position) bool {
	return cmp.Or(cmp.Compare(p.Reign, q.Reign), cmp.Compare(p.End, q.End)) >= 0
}

// A promise is a node's word that it will acknowledge nothing more to a primary with a token below this
// one, and how much WAL it had by then.
type promise struct {
	Token uint64 `json:"token"`
	To    string `json:"to"`           // The holder's address. Were the nodes given different Tenures, two might have one token.
	Own   bool   `json:"own,omitzero"` // The holder is the node itself.
	position
}

func (p promise) isFor(token uint64, holder string) bool { return p.Token == token && p.To == holder }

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
