package lastseen

import (
	"time"

	"tenure/internal/core/mono"
	"tenure/internal/core/timing"
	"tenure/internal/core/wire"
)

// A server that is resumed from an image of its memory has forgotten the renewals that it confirmed since, and cannot tell that by itself.
// But two servers that hear each other's clocks can. If the resumed one's clock was put right, it finds that it has heard nothing for
// the age of the image. If not, the other finds it that much behind. So a report, and the record of the leader that takes it, count only
// for the time in which those two have kept company. Every majority has one server that was not resumed.
//
// A younger image shows too, if any gossip was heard between its taking and its return: the server tells of that time twice.

// maxHole is ten rounds of gossip, so that a busy loop is no hole. An image that is younger than this when it is
// resumed, and was not overheard, looks like a delay. Nothing can tell the two apart: see journal/bug-resumed-server-forgets-renewals.md.
const maxHole = 500 * time.Millisecond

// A company follows another server's clock.
type company struct {
	boot   uint64
	theirs mono.Instant // Its latest reading.
	ours   mono.Instant // What our own clock read then, at the latest.
	since  mono.Instant // On the lease.Clock: when there last was a hole.
	rounds rounds
}

// rounds adds up the intervals between a server's gossip. In whatever order that comes, they come to its latest clock, unless some
// time has been told of twice or not at all.
type rounds struct {
	latest, sum mono.Instant
	unevenSince mono.Instant
}

func (r *rounds) even() bool { return r.sum == r.latest }

// hear reports a hole once gossip that was merely overtaken has had time to come.
func (r *rounds) hear(now, theirs mono.Instant, interval time.Duration) (hole bool) {
	if theirs == r.latest { // A copy.
		return false
	}
	if r.even() {
		r.unevenSince = now
	}
	r.latest = max(r.latest, theirs)
	r.sum = r.sum.Add(interval)
	if hole = !r.even() && now.Sub(r.unevenSince) >= timing.Gossip; hole {
		r.sum = r.latest
	}
	return hole
}

// hear takes a reading, and reports whether either server may have lost some time since the last.
func (c *company) hear(now mono.Instant, boot uint64, theirs mono.Instant) (hole bool) {
	sentBy := c.ours.Add(mono.AtLeast(theirs.Sub(c.theirs))) // Drift must not add up to a hole.
	switch {
	case boot != c.boot, max(now, sentBy).Sub(min(c.ours, sentBy)) > maxHole:
		c.boot, c.theirs, c.ours = boot, theirs, now
		c.rounds = rounds{latest: theirs, sum: theirs}
		return true
	case theirs > c.theirs:
		c.theirs, c.ours = theirs, min(sentBy, now)
	}
	return false
}

// KeepCompany takes every envelope, before anything in it.
func (r *Record) KeepCompany(e *wire.Envelope) {
	c, theirs := r.companyOf(e.From), mono.Instant(e.Clock)
	if c.hear(r.env.Now, e.Boot, theirs) || e.Gossip != nil && c.rounds.hear(r.env.Now, theirs, time.Duration(e.Gossip.IntervalNanos)) {
		c.since = r.state.LeaseTime()
	}
}

// companySince is when there last may have been a hole.
func (r *Record) companySince(id uint64) mono.Instant {
	if c := r.companyOf(id); c.rounds.even() {
		return c.since
	}
	return r.state.LeaseTime()
}

func (r *Record) companyOf(id uint64) *company {
	if r.companies[id] == nil {
		r.companies[id] = &company{since: r.state.LeaseTime()}
	}
	return r.companies[id]
}
