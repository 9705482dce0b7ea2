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
	h, timeline := history{{}}, 1
	for line := range strings.Lines(text) {
		var r reign
		if _, err := fmt.Sscanf(line, reignForm, &r.Token, &r.Start); err == nil {
			h = append(h, r)
		} else if line = strings.TrimSpace(line); line != "" && line[0] != '#' {
			timeline++
		}
		if timeline > h.timeline() {
			return nil, fmt.Errorf("timeline %d %w", timeline, errNoToken)
		}
	}
	return h, nil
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
	Sum   uint32 `json:"sum,omitzero"` // Of its tail, if that is known: see fork.go.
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
	To    string `json:"to"` // The holder's address. Were the nodes given different Tenures, two might have one token.
	// InDoubt means that the node may be an old copy of itself, which has less WAL than it has acknowledged.
	InDoubt bool `json:"in_doubt,omitzero"`
	// Mark is what Tenure says has been committed. The node itself may rightly have less.
	Mark position `json:"mark,omitzero"`
	// Forked means that the node's WAL goes as far as the mark, and is not the WAL that was marked, or cannot show that it is: see missesMark.
	Forked bool `json:"forked,omitzero"`
	position

	contradicted bool // By the WAL of the holder, which notes that here.
}

func (p promise) has(mark position) bool { return !p.Forked && p.covers(mark) }

// outranks reports whether the holder, whose own promise this is, has every commit that a peer has.
//
// Where a reign has forked, the longer branch need not be the one with the commits. The mark tells, unless it is from before
// the fork. Any later commit is then on both standbys, which agree with each other, so a pair that disagrees decides nothing.
func (ours promise) outranks(peer promise) bool {
	marked := ours.has(peer.Mark)
	if marked != peer.has(peer.Mark) {
		return marked
	}
	return ours.covers(peer.position) && !(marked && peer.contradicted)
}

// suffices is the rule of promotion: whether the holder, whose own promise this is, is known to have every commit.
//
// A commit is on two nodes, so it is on one of any two that have kept what they acknowledged. If either is in doubt, only
// all three will do. That goes for a new cluster too, since a copy from before the first primary looks like a new node,
// and for two that fall short of the mark, since one of them has then lost WAL without knowing it.
func (ours promise) suffices(theirs []promise) bool {
	covered := 0
	for _, peer := range theirs {
		if !ours.outranks(peer) {
			continue
		}
		if !ours.InDoubt && !peer.InDoubt && ours.has(peer.Mark) {
			return true
		}
		covered++
	}
	return covered == 2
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
