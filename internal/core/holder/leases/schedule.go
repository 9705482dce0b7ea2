package leases

import (
	"container/heap"
	"slices"
	"time"

	"tenure/internal/core/mono"
)

// Nothing in this file bears on safety. A lease that is renewed late only lapses.

func (b *Book) firstRenewal(now mono.Instant, g Grant) mono.Instant {
	every := b.terms.RenewInterval
	if b.terms.RenewPhase == nil {
		return mono.Never
	}
	sincePhase := (time.Duration(now) - b.terms.RenewPhase(g.Shard)%every + every) % every
	return now.Add(every - sincePhase)
}

// Overdue reports whether a grant is so old that it could lapse before its turn to be renewed by name. One that
// heartbeats keep has no turn to wait for.
func (b *Book) Overdue(now mono.Instant, g Grant) bool {
	return b.terms.RenewPhase != nil && now.Sub(g.From) > b.terms.RenewInterval
}

// Next returns the lease that is next due for renewal and when that is, unless the Book is empty.
func (b *Book) Next() (l Lease, due mono.Instant, ok bool) {
	if len(b.schedule) == 0 {
		return Lease{}, mono.Never, false
	}
	return b.schedule[0].Lease, b.schedule[0].renewAt, true
}

// TakeDue returns the tokens that are due for renewal before limit, as a heartbeat carries them, and makes
// them due again at next.
func (b *Book) TakeDue(limit, next mono.Instant) (tokens []uint64) {
	for len(b.schedule) > 0 && b.schedule[0].renewAt < limit {
		l := b.schedule[0]
		tokens = append(tokens, uint64(l.Token))
		l.renewAt = next
		heap.Fix(&b.schedule, 0)
	}
	return tokens
}

// Doubtful returns the tokens that heartbeats do not keep, since they have lapsed or were withheld, in order.
func (b *Book) Doubtful() (tokens []uint64) {
	for _, l := range b.alone {
		if (l.lapsed || l.withheld) && !b.forgotten(l) {
			tokens = append(tokens, uint64(l.Token))
		}
	}
	slices.Sort(tokens)
	return tokens
}

// Tokens returns all the tokens, in order.
func (b *Book) Tokens() (tokens []uint64) {
	for _, l := range b.schedule {
		tokens = append(tokens, uint64(l.Token))
	}
	slices.Sort(tokens)
	return tokens
}

// Empty reports whether there are no Tokens.
func (b *Book) Empty() bool { return len(b.schedule) == 0 }

// TokenSum is the sum of Tokens, modulo 2^64.
func (b *Book) TokenSum() uint64 { return b.tokenSum }

// Orphaned reports whether nothing would ever end a lease that the cluster keeps for this node: it is not in the Book,
// no search will find it, and no release of it is under way.
func (b *Book) Orphaned(l Lease) bool {
	_, sought := b.sought[l.Shard]
	return b.byToken[l.Token] == nil && !sought && b.releasing[l.Token] == 0
}

// noteUsed records how much of a lease's time had been used. It is called just before the deadline old is moved on.
func (b *Book) noteUsed(now, old mono.Instant) {
	if old != mono.LongAgo {
		whole := mono.AtMost(b.terms.TTL) - b.terms.Margin
		left := max(0, b.stopAt(old).Sub(now))
		b.used = max(b.used, uint32(100-100*left/whole))
	}
}

// TakeUsed returns the most of its time, in percent, that any lease had used up when it was renewed, since the last
// call. It is 100 if one had lapsed.
func (b *Book) TakeUsed() uint32 {
	used := b.used
	b.used = 0
	return used
}

// A schedule is a heap of leases, the next to be renewed first.
type schedule []*lease

func (s *schedule) add(l *lease)    { heap.Push(s, l) }
func (s *schedule) remove(l *lease) { heap.Remove(s, l.index) }

func (s schedule) Len() int { return len(s) }

func (s schedule) Less(i, j int) bool {
	return s[i].renewAt < s[j].renewAt || s[i].renewAt == s[j].renewAt && s[i].Token < s[j].Token
}

func (s schedule) Swap(i, j int) {
	s[i], s[j] = s[j], s[i]
	s[i].index = i
	s[j].index = j
}

func (s *schedule) Push(l any) {
	l.(*lease).index = len(*s)
	*s = append(*s, l.(*lease))
}

func (s *schedule) Pop() any {
	last := len(*s) - 1
	l := (*s)[last]
	*s = slices.Delete(*s, last, last+1)
	return l
}
