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
		return g.From.Add(every)
	}
	sincePhase := (time.Duration(now) - b.terms.RenewPhase(g.Shard)%every + every) % every
	return now.Add(every - sincePhase)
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
