package failsafe

import (
	"math"
	"slices"
	"time"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/mono"
)

// A lease's sponsors are asked this many times in the time that a renewal gives it, so that two asks in a row may be lost.
const asksPerTTL = 5

type ask struct {
	number, revision uint64
	at               mono.Instant
}

// usable is how long the application may act after a renewal has left.
func (h *Holder) usable() time.Duration { return mono.AtMost(h.cfg.TTL) - h.cfg.Margin }

// patience is how long a lease goes without a renewal before its sponsors are asked.
func (h *Holder) patience() time.Duration { return h.usable() / 2 }

// Tick asks for promises from the sponsors of the leases whose renewals are overdue. The ask has the lowest revision of those leases, so
// that its promises count for them all. A lease whose renewal has been withheld is left out: it may have been revoked, and its revision
// would then have every ask refused.
func (h *Holder) Tick(now mono.Instant) {
	if !h.alarm.Due(now, h.lookAt) {
		return
	}
	h.dropEnded()
	h.lookAt = mono.Never
	next, asked := ask{h.number + 1, math.MaxUint64, now}, []*sponsor(nil)
	for _, l := range h.leases {
		switch due := l.renewedFrom.Add(h.patience()); {
		case now < due:
			h.lookAt = min(h.lookAt, due)
			continue
		case h.couldUsePromises(now, l):
			next.revision = min(next.revision, l.revision)
			for _, s := range l.sponsors {
				if s.askedIn != next.number {
					s.askedIn, asked = next.number, append(asked, s)
				}
			}
		}
		h.lookAt = min(h.lookAt, now.Add(h.usable()/asksPerTTL))
	}
	if len(asked) > 0 {
		h.lookAt = now.Add(h.usable() / asksPerTTL)
		h.send(next, asked)
	}
	h.alarm.Set(h.lookAt)
}

func (h *Holder) couldUsePromises(now mono.Instant, l *lease) bool {
	_, held := h.book.Held(now, l.Shard)
	return held && len(l.sponsors) > 0 && !l.changing && !l.withheld
}

func (h *Holder) send(next ask, to []*sponsor) {
	h.number = next.number
	h.asks = append(slices.DeleteFunc(h.asks, func(a ask) bool { return next.at.Sub(a.at) >= h.usable() }), next)
	m := &pb.Ask{ClusterId: h.cfg.ClusterID(), Node: h.calls.Node(), Incarnation: uint64(h.calls.Incarnation()), Revision: next.revision, Number: next.number}
	for _, s := range to {
		if s.node != h.calls.Node() {
			h.out.Ask, h.out.AskOf = m, append(h.out.AskOf, Peer{s.node, s.address})
		} else if promise := h.own.Asked(next.at, m); promise != nil {
			h.Promised(next.at, promise)
		}
	}
}

// Promised takes a promise. It counts from when its ask left, which is before the sponsor noted the time.
func (h *Holder) Promised(now mono.Instant, p *pb.Promise) {
	s := h.byBerth[berth{p.GetNode(), p.GetBerth()}]
	i := slices.IndexFunc(h.asks, func(a ask) bool { return a.number == p.GetAsk().GetNumber() })
	switch {
	case s == nil, i < 0, p.Ask.Incarnation != uint64(h.calls.Incarnation()), p.Ask.ClusterId != h.cfg.ClusterID():
		return
	case h.asks[i].number <= s.granted.number:
		return
	}
	s.granted = h.asks[i]
	for _, l := range s.leases {
		if from := l.backedFrom(); from > max(l.promisedFrom, l.renewedFrom) {
			l.promisedFrom = from
			h.book.Promised(now, l.Token, from)
		}
	}
}

// backedFrom returns the instant from which promises let the lease be counted. That is the earliest of the asks that its sponsors last
// granted. It is longAgo unless every sponsor's promise counts for this lease.
func (l *lease) backedFrom() mono.Instant {
	if l.changing {
		return mono.LongAgo
	}
	from := mono.Never
	for _, s := range l.sponsors {
		if s.granted.revision > l.revision { // The lease may have been revoked before then, and the sponsor may have retracted.
			return mono.LongAgo
		}
		from = min(from, s.granted.at)
	}
	return from
}
