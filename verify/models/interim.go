// Package models searches every interleaving of a small model, where the simulator draws some of the real code's.
//
// The model is of a leader that renews before its first commit (internal/core/lease/interim.go). It has Raft's
// elections, commit rule and joint configuration, one node with one lease, and clocks that agree. It fails if any server
// applies the lease's expiry while the holder may still act.
//
// A renewal is sent, confirmed and answered in one step. That is the worst case: the holder counts from the sending, and
// servers that confirm a leader later would have done so then. An answer that withholds the lease is one that the holder does not count.
// Nothing crashes, since a server may do nothing for as long as it likes. A restart only changes where a server's count begins.
package models

import (
	"cmp"
	"fmt"
	"math/bits"
	"slices"
)

const (
	ttl        = 2 // In ticks.
	maxServers = 4
	maxEntries = 6
)

// A Flaw leaves out one part of the rule.
type Flaw int

const (
	Sound Flaw = iota
	ExpiryWithoutWarning
	SuspicionWithoutWarning
	LiftedWarningStands
	AppliedWarningIgnored
	LogNotRead
	NoPoll
	PollOfTheOldVoters
	CountBeginsAtElection
	RevocationHasNoTime
	ProposedRevocationNotWithheld
	LoggedRevocationNotWithheld
	ReminderFollowsAnything
	StoredReminderStands
)

// A Model is the bounds of one search.
type Model struct {
	Terms, Entries int8
	Commands       []kind // Those that leaders may propose.
	// Joint starts on the way from the voters A, B and C to D alone, so that the two majorities need not meet.
	// Otherwise there is no D.
	Joint bool
	// Restarts lets a server go back to the count that it has stored.
	Restarts bool
	Flaw     Flaw
}

type kind int8

const (
	first kind = iota + 1 // Of a term.
	warn
	suspect
	lift   // A Clear.
	revoke // Or the end of the incarnation.
	expire
	remind // Of how long the node's unrenewable leases have left. It may have others than this one.
	leave  // The joint configuration.
)

func (k kind) String() string {
	return [...]string{"", "its first entry", "a warning", "a suspicion", "a clearing", "a revocation", "the expiry", "a reminder", "the new configuration"}[k]
}

type entry struct {
	term int8
	kind kind
	left int8 // Of a suspicion or a reminder.
}

type log struct {
	entries [maxEntries]entry
	length  int8
}

// compare orders logs as an election does.
func (l *log) compare(other *log) int {
	return cmp.Or(cmp.Compare(l.lastTerm(), other.lastTerm()), cmp.Compare(l.length, other.length))
}

func (l *log) lastTerm() int8 { return l.entries[max(l.length, 1)-1].term }

// shared is how many entries two logs agree on.
func (l *log) shared(other *log) (n int8) {
	for n < min(l.length, other.length) && l.entries[n] == other.entries[n] {
		n++
	}
	return n
}

type server struct {
	log
	term, applied      int8
	commit             int8 // As far as a leader's own majority has shown.
	leads, leaderState bool

	// What it has applied, and how long the lease has left by its count.
	warned, suspected, revoked, expired, left bool
	remaining                                 int8
	forgiven                                  int8 // How much less than a ttl its stored reminder leaves.
}

func (s *server) pending(kinds ...kind) bool {
	return slices.ContainsFunc(s.entries[s.applied:s.length], func(e entry) bool { return slices.Contains(kinds, e.kind) })
}

func (s *server) unrenewable() bool { return s.suspected || s.revoked }

func (s *server) follow(term int8) {
	if s.term < term {
		s.term = term
		s.stepDown()
	}
}

func (s *server) stepDown() {
	s.leads, s.leaderState, s.commit = false, false, 0
}

type world struct {
	servers   [maxServers]server
	committed log
	holder    int8 // How long it may still act.
}

func (w *world) twoHolders() bool {
	return w.holder > 0 && slices.ContainsFunc(w.servers[:], func(s server) bool { return s.expired })
}

// A set has a bit for each server.
type set uint8

const oldVoters, newVoters set = 0b0111, 0b1000

func (s set) has(i int) bool { return s>>i&1 == 1 }
func (s set) majorityOf(of set) bool {
	return 2*bits.OnesCount8(uint8(s&of)) > bits.OnesCount8(uint8(of))
}

func (m Model) size() int {
	if m.Joint {
		return 4
	}
	return 3
}

func (m Model) those(w *world, test func(*server) bool) (those set) {
	for i := range m.size() {
		if test(&w.servers[i]) {
			those |= 1 << i
		}
	}
	return those
}

// quorum goes by the configuration that a server has applied.
func (m Model) quorum(by *server, of set) bool {
	if by.left {
		return of.majorityOf(newVoters)
	}
	return of.majorityOf(oldVoters) && (!m.Joint || of.majorityOf(newVoters))
}

// A step is one thing that can happen, in words.
type step struct {
	who  int
	does string
	what any
}

func (s step) String() string {
	if s.who < 0 {
		return s.does
	}
	if s.what == nil {
		return fmt.Sprintf("%c %s", 'A'+s.who, s.does)
	}
	return fmt.Sprintf("%c %s %v", 'A'+s.who, s.does, s.what)
}

func (s set) String() (names string) {
	for i := range 8 {
		if s.has(i) {
			names += string(rune('A' + i))
		}
	}
	return names
}

type emit func(world, step)

// next emits every world that can follow one. Each method below takes its own copy.
func (m Model) next(w world, out emit) {
	m.tick(w, out)
	for i := range m.size() {
		m.apply(w, i, out)
		m.restart(w, i, out)
		for voters := range set(1 << m.size()) {
			if m.justEnough(&w.servers[i], i, voters) {
				m.elect(w, i, voters, out)
			}
		}
		if s := &w.servers[i]; s.leads {
			m.lead(w, i, out)
		}
	}
}

func (m Model) lead(w world, i int, out emit) {
	for to := range m.size() {
		m.replicate(w, i, to, out)
	}
	switch s := &w.servers[i]; {
	case s.expired:
	case s.leaderState:
		m.renew(w, i, out)
		for _, k := range m.Commands {
			m.propose(w, i, k, out)
		}
	default:
		m.renewInInterim(w, i, out)
	}
}

func (m Model) tick(w world, out emit) {
	w.holder = max(0, w.holder-1)
	for i := range w.servers {
		w.servers[i].remaining = max(0, w.servers[i].remaining-1)
	}
	out(w, step{who: -1, does: "a tick passes"})
}

// justEnough leaves out elections with votes to spare. To have voted only stops a server from doing things.
func (m Model) justEnough(candidate *server, i int, voters set) bool {
	for j := range m.size() {
		if j != i && voters.has(j) && m.quorum(candidate, voters&^(1<<j)) {
			return false
		}
	}
	return voters.has(i) && m.quorum(candidate, voters)
}

func (m Model) elect(w world, i int, voters set, out emit) {
	s := &w.servers[i]
	term := 1 + slices.MaxFunc(w.servers[:], func(a, b server) int { return int(a.term - b.term) }).term
	if term > m.Terms || s.length == m.Entries {
		return
	}
	if voters&m.those(&w, func(voter *server) bool { return s.compare(&voter.log) < 0 }) != 0 {
		return
	}
	for j := range m.size() {
		if voters.has(j) {
			w.servers[j].follow(term)
		}
	}
	s.leads = true
	if m.Flaw == CountBeginsAtElection && !s.unrenewable() {
		s.remaining = ttl
	}
	m.add(&w, s, entry{term: term, kind: first})
	out(w, step{i, "is elected by", voters})
}

func (m Model) add(w *world, leader *server, e entry) {
	leader.entries[leader.length] = e
	leader.length++
	m.commit(w, leader)
}

// replicate gives a follower one more entry, in place of any that conflict.
func (m Model) replicate(w world, i, to int, out emit) {
	leader, follower := &w.servers[i], &w.servers[to]
	n := leader.shared(&follower.log)
	if follower.term > leader.term || n == leader.length {
		return
	}
	follower.follow(leader.term)
	clear(follower.entries[n:])
	follower.entries[n] = leader.entries[n]
	follower.length = n + 1
	m.commit(&w, leader)
	out(w, step{i, "copies an entry to", set(1 << to)})
}

func (m Model) commit(w *world, leader *server) {
	for n := leader.commit + 1; n <= leader.length; n++ {
		holders := m.those(w, func(s *server) bool { return leader.shared(&s.log) >= n })
		if leader.entries[n-1].term == leader.term && m.quorum(leader, holders) {
			leader.commit = n
		}
	}
	if leader.commit > w.committed.length {
		copy(w.committed.entries[:], leader.entries[:leader.commit])
		w.committed.length = leader.commit
	}
}

// apply lets a follower hear of any commit at any time, as by a hint. A leader hears only its own majority.
func (m Model) apply(w world, i int, out emit) {
	s := &w.servers[i]
	known := s.shared(&w.committed)
	if s.leads {
		known = s.commit
	}
	if s.applied >= known {
		return
	}
	e := s.entries[s.applied]
	s.applied++
	switch e.kind {
	case first:
		m.takeOffice(s, e)
	case warn:
		s.warned = true
	case suspect:
		m.countDown(s, e.left)
		s.suspected = true
	case lift:
		s.warned, s.suspected = false, false
	case revoke:
		m.countDown(s, m.revocationLeaves())
		s.revoked = true
	case expire:
		s.expired = true
	case remind:
		if m.Restarts {
			s.forgiven = ttl - e.left
		}
		if s.unrenewable() {
			s.remaining = min(s.remaining, e.left)
		}
	case leave:
		s.left = true
		if !newVoters.has(i) {
			s.stepDown()
		}
	}
	out(w, step{i, "applies", e.kind})
}

func (m Model) takeOffice(s *server, e entry) {
	if !s.leads || e.term != s.term {
		return
	}
	s.leaderState = true
	if !s.unrenewable() && m.Flaw != CountBeginsAtElection {
		s.remaining = ttl
	}
}

// countDown leaves a leader in office its own count, which is exact.
func (m Model) countDown(s *server, from int8) {
	if !s.unrenewable() && !s.leaderState {
		s.remaining = from
	}
	if !s.unrenewable() && m.Flaw != StoredReminderStands {
		s.forgiven = 0
	}
}

func (m Model) restart(w world, i int, out emit) {
	if s := &w.servers[i]; m.Restarts && s.unrenewable() {
		s.stepDown()
		s.remaining = ttl - s.forgiven
		out(w, step{who: i, does: "restarts"})
	}
}

func (m Model) revocationLeaves() int8 {
	if m.Flaw == RevocationHasNoTime {
		return 0
	}
	return ttl
}

// confirming returns the servers that would confirm a leader now.
func (m Model) confirming(w *world, leader *server) set {
	return m.those(w, func(s *server) bool { return s.term <= leader.term })
}

// renew is the LeaderState's. A heartbeat that keeps all does not wait for an expiry, and does not count once the lease has lapsed.
func (m Model) renew(w world, i int, out emit) {
	s := &w.servers[i]
	switch {
	case !m.quorum(s, m.confirming(&w, s)), s.unrenewable(), s.pending(suspect):
	case s.pending(revoke) && m.Flaw != ProposedRevocationNotWithheld:
		s.remaining = ttl // The leader counts the heartbeat for all of the node's leases.
		out(w, step{who: i, does: "withholds the lease"})
	case s.pending(expire) && w.holder == 0:
	default:
		w.holder, s.remaining = ttl, ttl
		out(w, step{who: i, does: "renews"})
	}
}

// renewInInterim counts even for a lease that has lapsed.
func (m Model) renewInInterim(w world, i int, out emit) {
	s := &w.servers[i]
	switch {
	case !m.polled(&w, s), s.revoked:
	case s.warned && m.Flaw != AppliedWarningIgnored:
	case s.pending(warn) && m.Flaw != LogNotRead:
	case s.pending(revoke) && m.Flaw != LoggedRevocationNotWithheld: // To withhold the lease changes nothing here.
	case s.suspected, s.pending(suspect, expire): // With the whole rule, a warning has been found already.
	default:
		w.holder = ttl
		out(w, step{who: i, does: "RENEWS IN ITS INTERIM"})
	}
}

func (m Model) polled(w *world, leader *server) bool {
	switch confirming := m.confirming(w, leader); m.Flaw {
	case NoPoll:
		return true
	case PollOfTheOldVoters:
		return confirming.majorityOf(oldVoters)
	default:
		return m.quorum(leader, confirming)
	}
}

// propose needs no majority, so a leader that has been deposed goes on doing it.
func (m Model) propose(w world, i int, k kind, out emit) {
	s := &w.servers[i]
	if s.length == m.Entries || s.pending(k, leave) || !m.mayPropose(s, k) {
		return
	}
	e := entry{term: s.term, kind: k}
	if k == suspect || k == remind && s.unrenewable() {
		e.left = s.remaining
	}
	m.add(&w, s, e)
	out(w, step{i, "proposes", k})
}

func (m Model) mayPropose(s *server, k kind) bool {
	forewarned := s.warned && (!s.pending(lift) || m.Flaw == LiftedWarningStands)
	switch k {
	case warn:
		return !s.warned
	case lift:
		return s.warned || s.suspected
	case suspect:
		return !s.unrenewable() && (forewarned || m.Flaw == SuspicionWithoutWarning)
	case revoke:
		return !s.revoked
	case remind:
		return !s.pending(suspect, revoke) || m.Flaw == ReminderFollowsAnything
	case expire:
		return s.remaining == 0 && (s.revoked || forewarned || m.Flaw == ExpiryWithoutWarning)
	}
	return !s.left
}

// Search returns how many states it has seen, and one of the shortest stories that end with two holders, if there is any.
func (m Model) Search() (states int, story string) {
	start := world{holder: ttl}
	for i := range start.servers {
		start.servers[i].term = 1
	}
	start.servers[0] = server{term: 1, leads: true, leaderState: true, remaining: ttl}

	next := func(w world, out func(world, step)) { m.next(w, out) }
	return search(start, next, m.essence, func(w world) bool { return w.twoHolders() })
}

// essence is the same for worlds that differ only in the names of the old voters, or in a count that will begin again.
func (m Model) essence(w world) world {
	for i := range w.servers {
		if s := &w.servers[i]; !s.leaderState && !s.unrenewable() && m.Flaw != CountBeginsAtElection {
			s.remaining = 0
		}
		if s := &w.servers[i]; !s.unrenewable() && m.Flaw != StoredReminderStands {
			s.forgiven = 0
		}
	}
	slices.SortFunc(w.servers[:3], func(a, b server) int {
		return cmp.Or(cmp.Compare(a.term, b.term), a.compare(&b.log), cmp.Compare(a.applied, b.applied), cmp.Compare(a.remaining, b.remaining))
	})
	return w
}
