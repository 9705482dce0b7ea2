package election

import (
	"time"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/membership"
	"tenure/internal/core/wire"
)

const (
	// A calm stretch is this many times the patience that goes with a limit, in which a quarter of the limit would have done.
	calmStretch = 3
	// What follows a limit does so for only this many doublings, or an outage of seconds would be remembered for minutes.
	maxFollowed = 2
	// Enough for delays of minutes. It only keeps the arithmetic in range.
	maxDoublings = 10
)

// A backoff is rule 4, for one limit. A minority may be ill, and each of them may have to be tried, so that many
// accusations say nothing about the limit. Any more must have struck a sound server.
type backoff struct {
	strikes int    // The accusations that count.
	spared  int    // How many of them ill servers could explain.
	choked  int    // How many were of servers whose links lost large packets.
	term    uint64 // Of the last leader that was struck.
	// How long the present calm has lasted, and the longest wait in it.
	calm, longest time.Duration
}

func (b *backoff) doublings() int { return max(b.strikes-b.spared, 0) }

// strike counts a leader only once in its term. If it keeps that, we are alone in our doubts, and a longer limit would
// only delay the next election.
func (b *backoff) strike(accused Health, config *pb.Configuration) {
	if accused.Claim == wire.Gossip_LEADER {
		if accused.Term == b.term {
			return
		}
		b.term = accused.Term
	}
	if b.strikes == 0 {
		b.spared = mayBeIll(config)
	}
	if b.doublings() == maxDoublings {
		return
	}
	b.strikes++
	if accused.Choked {
		b.choked++
	}
}

// widen is for when all links pass large packets again. What was learnt from links that did not is then of no use.
func (b *backoff) widen() { b.strikes, b.choked = b.strikes-b.choked, 0 }

// relax takes a wait and the limit on it, and reports whether a calm stretch has ended. The limit then falls to what that needed.
func (b *backoff) relax(wait, limit, ran, stall time.Duration) (ended bool) {
	b.calm += ran
	b.longest = max(b.longest, wait)
	if wait >= limit/4 {
		b.calm, b.longest = 0, 0
	}
	if b.calm <= calmStretch*stall<<min(b.doublings(), maxFollowed) {
		return false
	}
	for ; b.doublings() > 0 && b.longest < limit/4; limit /= 2 {
		b.strikes--
	}
	if b.doublings() == 0 {
		b.strikes = 0
	}
	b.choked = min(b.choked, b.strikes)
	b.calm, b.longest = 0, 0
	return true
}

func mayBeIll(config *pb.Configuration) (n int) {
	for _, set := range membership.Deciders(config) {
		n += (len(set) - 1) / 2
	}
	return n
}
