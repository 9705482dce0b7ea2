package models

// This is the model of a new leader that goes on with a node's count (internal/core/replica/lastseen). It fails if a leader can commit the
// lease's expiry while the holder may still act.
//
// A leads at first. Any server may be elected in any later term, and of the log there is only what the rule looks at: the last committed
// entry's term, whether that entry is settled, and one change of seats that gives C's to D, which stands for a reshape too.
// C does nothing from then on. The other servers learn of that change at once, and the leader that made it only later. A renewal is sent, confirmed and answered in one step.
//
// One server's record may be put back once, as from an image of its memory that is at least a tick old. Its term and its log are
// left alone, since to lose those is another harm.

// A CountFlaw leaves out one part of the rule.
type CountFlaw int

const (
	SoundCount CountFlaw = iota
	RelayNotesNothing
	MissedNamesUnnoticed
	InterimNotesNothing
	LeaderKeepsItsRecord
	RestartKeepsNoDoubt
	MinorityOfReports
	SkippedTermInherits
	InterimIsSettled
	ChangeIsSettled
	ResumedReporterBelieved
	ResumedLeaderBelieved
)

// A CountModel is the bounds of one search.
type CountModel struct {
	Terms  int8
	Change bool // The seats may change. Otherwise there is no D.
	Image  bool // A server may be resumed from one.
	Flaw   CountFlaw
}

const seatsBefore, seatsAfter set = 0b0111, 0b1011

type witness struct {
	term, stored int8
	age          int8 // Of the last renewal that it may have confirmed, up to a ttl.
	leads        bool
	office       bool
	stale        bool // It has committed the change, and not applied it.

	reports   set  // To it, in its term...
	reported  int8 // ...and the least age in those.
	inherits  bool
	remaining int8
}

type countWorld struct {
	servers   [maxServers]witness
	holder    int8
	lastTerm  int8 // Of the last committed entry...
	unsettled bool // ...which is a term's first, or the change.
	settled   int8 // The age of the last entry that followed such a one.
	changedIn int8 // The term, if the seats have changed.
	expired   bool
	image     image
}

// An image is of one server's memory. Nothing in it grows older.
type image struct {
	of      set
	age     int8 // The witness's.
	old     bool // Time has passed since it was taken.
	resumed bool
	hole    int8 // How long ago it was resumed.
}

// company is for how long a leader and a reporter have heard each other's clocks without a hole.
func (m CountModel) company(w *countWorld, leader, reporter int) int8 {
	noticed := w.image.of.has(reporter) && m.Flaw != ResumedReporterBelieved || w.image.of.has(leader) && m.Flaw != ResumedLeaderBelieved
	if w.image.resumed && noticed {
		return w.image.hole
	}
	return ttl
}

func (s *witness) seats(w *countWorld) set {
	if w.changedIn != 0 && s.term >= w.changedIn && !s.stale {
		return seatsAfter
	}
	return seatsBefore
}

// Search is as Model.Search.
func (m CountModel) Search() (states int, story string) {
	start := countWorld{lastTerm: 1, settled: ttl}
	for i := range start.servers {
		start.servers[i] = witness{term: 1, stored: 1, age: ttl}
	}
	start.servers[0].leads, start.servers[0].office, start.servers[0].remaining = true, true, ttl
	return search(start, m.next, func(w countWorld) countWorld { return w }, func(w countWorld) bool { return w.expired && w.holder > 0 })
}

func (m CountModel) size() int {
	if m.Change {
		return 4
	}
	return 3
}

func (m CountModel) next(w countWorld, out func(countWorld, step)) {
	if w.expired {
		return
	}
	out(m.tick(w), step{-1, "time passes", nil})
	for i := range m.size() {
		m.follow(w, i, out)
		m.putBack(w, i, out)
		for j := range m.size() {
			if pair := set(1<<i | 1<<j); j != i && (w.changedIn == 0 || !pair.has(2)) && pair.majorityOf(w.servers[i].seats(&w)) {
				m.lead(w, i, j, out)
			}
		}
	}
}

func (m CountModel) tick(w countWorld) countWorld {
	older := func(age *int8) { *age = min(*age+1, ttl) }
	w.holder = max(w.holder-1, 0)
	older(&w.settled)
	if w.image.resumed {
		older(&w.image.hole)
	} else {
		w.image.old = w.image.of != 0
	}
	for i := range m.size() {
		s := &w.servers[i]
		older(&s.age)
		if s.leads {
			older(&s.reported)
		}
		s.remaining = max(s.remaining-1, 0)
	}
	return w
}

// become ends any term that the server leads.
func (m CountModel) become(s *witness, term int8) {
	if s.leads && m.Flaw != LeaderKeepsItsRecord {
		s.age = 0
	}
	*s = witness{term: term, stored: s.stored, age: s.age}
}

// follow has what a server may do by itself.
func (m CountModel) follow(w countWorld, i int, out func(countWorld, step)) {
	try := func(does string, what any, change func(*witness)) {
		next := w
		change(&next.servers[i])
		out(next, step{i, does, what})
	}
	for term := w.servers[i].term + 1; term <= m.Terms; term++ {
		try("hears of term", term, func(s *witness) { m.become(s, term) })
	}
	try("stores its term", nil, func(s *witness) { s.stored = s.term })
	try("applies the change", nil, func(s *witness) { s.stale = false })
	try("restarts", nil, func(s *witness) {
		m.become(s, s.stored)
		if s.age = 0; m.Flaw == RestartKeepsNoDoubt {
			s.age = ttl
		}
	})
}

// putBack has what may be done to a follower's machine.
func (m CountModel) putBack(w countWorld, i int, out func(countWorld, step)) {
	switch s := &w.servers[i]; {
	case !m.Image || s.leads:
	case w.image.of == 0:
		w.image = image{of: 1 << i, age: s.age}
		out(w, step{i, "is imaged", nil})
	case w.image.of.has(i) && w.image.old:
		s.age, w.image = w.image.age, image{of: 1 << i, resumed: true}
		out(w, step{i, "is resumed from its image", nil})
	}
}

// lead has what server i may do with the help of j, with whom it makes a majority.
func (m CountModel) lead(w countWorld, i, j int, out func(countWorld, step)) {
	try := func(does string, change func(w *countWorld, s, other *witness)) {
		next := w
		change(&next, &next.servers[i], &next.servers[j])
		out(next, step{i, does, set(1 << j)})
	}
	s, other := w.servers[i], w.servers[j]
	if term := max(s.term, other.term) + 1; term <= m.Terms && term > w.lastTerm {
		try("is elected by", func(_ *countWorld, s, other *witness) {
			m.become(s, term)
			m.become(other, term)
			s.stored, other.stored, s.leads, s.reported = term, term, true, ttl
		})
	}
	if !s.leads || other.term != s.term {
		return
	}
	m.renew(s, try)
	if other.stored == s.term {
		try("has a report from", func(_ *countWorld, s, other *witness) {
			s.reports, s.reported = s.reports|1<<j, min(s.reported, other.age, m.company(&w, i, j))
		})
	}
	if s.inherits && ((s.reports | 1<<i).majorityOf(s.seats(&w)) || m.Flaw == MinorityOfReports) {
		try("goes on with the count, beside", func(_ *countWorld, s, _ *witness) { s.remaining, s.inherits = min(s.remaining, ttl-s.reported), false })
	}
	if other.stored == s.term && !s.stale && s.term >= w.lastTerm {
		m.commit(w, s, try)
	}
}

type attempt func(does string, change func(w *countWorld, s, other *witness))

func (m CountModel) renew(leader witness, try attempt) {
	by := func(does string, leaderNotes, otherNotes bool) {
		try(does, func(w *countWorld, s, other *witness) {
			w.holder, s.inherits = ttl, false
			if s.office {
				s.remaining = ttl
			}
			if leaderNotes {
				s.age = 0
			}
			if otherNotes {
				other.age = 0
			}
		})
	}
	if !leader.office {
		by("renews in the interim, confirmed by", m.Flaw != InterimNotesNothing, false)
		return
	}
	by("renews, and names the node to", false, true)
	by("renews, though the name is lost on its way to", false, m.Flaw != MissedNamesUnnoticed)
	by("renews a call that is relayed by", false, m.Flaw != RelayNotesNothing)
}

func (m CountModel) commit(w countWorld, leader witness, try attempt) {
	entry := func(does string, unsettles bool, change func(*countWorld, *witness)) {
		try(does, func(w *countWorld, s, _ *witness) {
			if w.unsettled {
				w.settled = 0
			}
			change(w, s)
			w.lastTerm, w.unsettled = s.term, unsettles
		})
	}
	if !leader.office {
		entry("takes office with", m.Flaw != InterimIsSettled, func(w *countWorld, s *witness) {
			s.office, s.remaining = true, ttl
			s.inherits = s.term == w.lastTerm+1 || m.Flaw == SkippedTermInherits
			s.reported = min(s.reported, s.age, w.settled)
		})
		return
	}
	entry("commits an entry with", false, func(*countWorld, *witness) {})
	if m.Change && w.changedIn == 0 {
		entry("gives C's seat to D, with", m.Flaw != ChangeIsSettled, func(w *countWorld, s *witness) { w.changedIn, s.stale, s.inherits = s.term, true, false })
	}
	if leader.remaining == 0 {
		entry("commits the expiry with", false, func(w *countWorld, _ *witness) { w.expired = true })
	}
}
