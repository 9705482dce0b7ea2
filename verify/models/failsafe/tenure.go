package failsafe

import (
	"slices"

	"tenure/internal/core/mono"
)

// A table is what the log has committed. A copy of it is a backup.
type table struct {
	revision     uint64
	current      [names]*process
	incarnations [names]uint64

	token       uint64 // Zero if the shard is vacant.
	vacantSince uint64
	holder      *process
	holderAs    uint64 // Its incarnation.
	sponsors    sponsors
	// Either makes the lease unrenewable. Every server then counts down to endsAt.
	suspected, revoked bool
	endsAt             instant
}

func (t *table) unrenewable() bool { return t.suspected || t.revoked }

// An office is what only the leader has.
type leaderState struct {
	proposed []message
	deadline instant // Today's, which knows of no promise.
	// round is the revision of the rosters that are out for the holder, or zero. By quietAt some sponsor has no promise left.
	round   uint64
	quietAt instant
	offers  [replicas]*message
}

type tenure struct {
	table
	leaderState
	past
	serverRate float64
}

func (w *world) serverClock() instant { return w.clock(w.serverRate) }

func (w *world) propose(m message) { w.proposed = append(w.proposed, m) }

func (w *world) proposing(kinds ...kind) bool {
	return slices.ContainsFunc(w.proposed, func(m message) bool { return slices.Contains(kinds, m.kind) })
}

func (w *world) tell(p *process, m message) {
	m.to, m.history, m.revision = p, w.history, w.revision
	w.send(m)
}

func (w *world) serve(m message) {
	switch p := m.from; {
	case w.estranged(p):
	case m.kind == register:
		w.propose(m)
	case w.current[p.name] != p:
	case m.kind == heartbeat:
		w.renew(m)
	case m.kind == retraction:
		w.takeRetraction(m)
	case m.kind == offer:
		w.takeOffer(m)
	default:
		w.propose(m)
	}
}

// renew is as today. An answer that does not renew this lease may have kept the node's others.
func (w *world) renew(m message) {
	ours := w.token != 0 && w.holder == m.from && !w.revoked && !w.proposing(suspect, unsuspect, expire)
	switch {
	case ours && w.suspected:
		m.kind = unsuspect
		w.propose(m)
	case ours && m.token == w.token:
		w.deadline = w.serverClock() + mono.AtLeast(ttl)
		w.tell(m.from, message{kind: answer, token: w.token, sent: m.sent, renews: true})
	default:
		w.tell(m.from, message{kind: answer, renews: true})
	}
}

func (w *world) suspectHolder() {
	if w.token != 0 && !w.unrenewable() && !w.proposing(suspect) {
		w.propose(message{kind: suspect, token: w.token})
	}
}

// sendRoster is line 7.
func (w *world) sendRoster(p *process) {
	early := w.Flaw == RosterBeforeTheSuspicion && w.proposing(suspect)
	if w.token == 0 || !w.unrenewable() && !early || len(w.sponsors.berths) == 0 && !w.Quorum {
		return
	}
	if w.round == 0 {
		w.round = w.revision
	}
	w.send(message{kind: roster, to: p, history: w.history, revision: w.round, holder: w.holderAs})
}

// takeRetraction is line 9.
func (w *world) takeRetraction(m message) {
	switch {
	case w.round == 0, m.holder != w.holderAs:
		return
	case m.revision != w.round && w.Flaw != AnyRoundCounts:
		return
	case !slices.Contains(w.sponsors.berths, m.from.berth) && w.Flaw != AnybodyMayRetract:
		return
	}
	left := mono.AtLeast(ttl) - m.age
	switch w.Flaw {
	case PromiseIsNotWaitedOut:
		left = 0
	case LeaderIgnoresDrift:
		left = ttl - m.age
	}
	w.quietAt = min(w.quietAt, w.serverClock()+left)
}

// expiresAt is line 10.
func (w *world) expiresAt() instant {
	switch {
	case w.token == 0:
		return never
	case len(w.sponsors.berths) == 0, w.Flaw == NoRetractions:
		return w.deadline
	case w.Flaw == RetractionEndsTheLease:
		return w.quietAt
	}
	return max(w.deadline, w.quietAt)
}

// sweep proposes no expiry behind a clearing, as today.
func (w *world) sweep() {
	if w.serverClock() > w.expiresAt() && !w.proposing(expire, unsuspect) {
		w.propose(message{kind: expire, token: w.token})
	}
}

func (w *world) endRound() { w.round, w.quietAt = 0, never }

// elect gives the office to a server that has only the first so many of the proposals.
func (w *world) elect(kept int) {
	w.note("an election keeps %d of %d proposals", kept, len(w.proposed))
	w.leaderState = leaderState{proposed: w.proposed[:kept], deadline: w.serverClock() + mono.AtLeast(ttl), quietAt: never}
	if w.unrenewable() {
		w.deadline = w.endsAt
	}
	for len(w.proposed) > 0 {
		w.commit()
	}
}

// commit applies the oldest proposal.
func (w *world) commit() {
	m := w.proposed[0]
	w.proposed = w.proposed[1:]
	w.revision++
	w.note("%s is entry %d", m.kind, w.revision)
	switch {
	case m.kind == register:
		w.register(m.from)
	case m.kind == acquire:
		w.grant(m)
	case w.token == 0 || m.token != w.token:
	case m.kind == sponsor:
		w.setSponsors(m)
	case m.kind == suspect:
		w.suspected, w.endsAt = true, w.deadline
	case m.kind == revoke:
		w.revoked, w.endsAt = true, w.deadline
	case m.kind == unsuspect:
		w.suspected = false
		if w.Flaw != RoundOutlastsAClearing {
			w.endRound()
		}
		w.renew(m)
	case m.kind == sayItsEnded: // Line 12.
		if w.Flaw != WordEndsTheLeaseAtOnce {
			w.deadline = w.serverClock() + mono.AtLeast(ttl)
		}
		w.revoked, w.endsAt, w.sponsors.berths = true, w.deadline, nil
		w.tally.Words++
	default:
		w.vacate(m.kind)
	}
}

func (w *world) register(p *process) {
	if w.current[p.name] == nil || w.current[p.name].number < p.number {
		w.current[p.name], w.incarnations[p.name] = p, w.revision
		if w.token != 0 && w.holder.name == p.name {
			w.revoked, w.endsAt = true, w.deadline
		}
	}
	if w.current[p.name] == p {
		w.tell(p, message{kind: answer, registers: true, holder: w.incarnations[p.name]})
	}
}

// grant is as today: a lease begins with no sponsors.
func (w *world) grant(m message) {
	p := m.from
	if w.token != 0 || w.current[p.name] != p || p.incarnation == 0 || w.serverClock() < w.embargoEnds {
		return
	}
	w.token, w.holder, w.holderAs = w.revision, p, p.incarnation
	w.deadline, w.offers = w.serverClock()+mono.AtLeast(ttl), [replicas]*message{}
	w.tally.Grants++
	w.tell(p, message{kind: answer, token: w.token, sent: m.sent, grants: true, renews: true})
}

// setSponsors is line 3.
func (w *world) setSponsors(m message) {
	fresh := m.sponsors.setAt == w.sponsors.setAt || w.Flaw == LateChangeCounts
	if fresh && (!w.unrenewable() || w.Flaw == ChangeWhileUnrenewable) {
		w.sponsors = w.listSponsors()
	}
	w.tell(m.from, message{kind: answer, token: w.token, sponsors: w.sponsors})
}

func (w *world) listSponsors() sponsors {
	list := sponsors{setAt: w.revision}
	for _, p := range w.current {
		if p != nil && p != w.holder && p.berth != 0 && w.lists(p) {
			list.berths = append(list.berths, p.berth)
		}
	}
	if len(list.berths) > 0 {
		list.berths = append(list.berths, w.holder.berth)
	}
	return list
}

func (w *world) vacate(by kind) {
	if by == expire && len(w.sponsors.berths) > 0 {
		w.tally.Retracted++
	} else if by == release {
		w.tally.Releases++
	}
	w.token, w.vacantSince, w.sponsors, w.suspected, w.revoked = 0, w.revision, sponsors{}, false, false
	w.endRound()
}
