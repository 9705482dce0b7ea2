package election

import (
	"time"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/membership"
	"tenure/internal/core/wire"
)

const (
	// A limit is halved after this many times the patience that goes with it, if a quarter would have done throughout.
	calmStretch = 3
	// Enough for delays of minutes. It only keeps the arithmetic in range.
	maxDoublings = 10
)

// A backoff is rule 4, for one limit. A minority may be ill, and each of them may have to be tried, so that many
// accusations say nothing about the limit. Any more must have struck a sound server.
type backoff struct {
	strikes int    // The accusations that count.
	spared  int    // How many of them ill servers could explain.
	term    uint64 // Of the last leader that was struck.
	calm    time.Duration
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
	b.strikes = min(b.strikes+1, b.spared+maxDoublings)
}

// relax takes a time in which all was well, or was not, and reports whether that has ended a calm stretch.
func (b *backoff) relax(well bool, ran, stall time.Duration) (ended bool) {
	b.calm += ran
	if !well {
		b.calm = 0
	}
	if b.calm <= calmStretch*stall<<b.doublings() {
		return false
	}
	b.calm = 0
	b.strikes--
	if b.doublings() == 0 {
		b.strikes = 0
	}
	return true
}

func mayBeIll(config *pb.Configuration) (n int) {
	for _, set := range membership.Deciders(config) {
		n += (len(set) - 1) / 2
	}
	return n
}
