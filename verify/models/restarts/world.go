// Package restarts is a small model of the rule by which a server that may have forgotten something comes to count again: runs, seats
// and the census (internal/core/membership). It fails if a term has two leaders, if two histories are committed, if a leader lacks a
// committed entry, or if a majority would still confirm a leader after a later one has committed.
//
// The rule is in rule.go, which a test holds to the real functions. What servers do with it is in raft.go and census.go, and what can
// happen to their disks is in faults.go. Wherever the real code waits or holds back for the sake of progress, the model need not.
//
// A request and its answer are one step. Nothing else is timely: a machine may do nothing for as long as it likes, with votes or
// acknowledgements in hand, and a census stays open for ever. journal/consensus/restarts-model.md says what is left out.
package restarts

import (
	"iter"
	"math/bits"
)

const (
	maxServers  = 5
	maxMachines = 2 * maxServers
	maxTerm     = 6
	perTerm     = 6 // Entries.
	maxCensuses = 4
)

// A model says what may happen, and how often.
type model struct {
	voters   set
	reshaped set // The voters after a reshape, if there may be one. The newcomers are learners from the start.

	terms    uint8 // The last.
	entries  uint8 // Beside each term's first, and the SEAT that follows a census.
	censuses uint8
	faults   uint8

	aging     set  // The servers whose disks may be rolled back,
	copied    set  // started on a second machine,
	spoiling  set  // or set aside.
	vacates   bool // A leader may make a seat vacant.
	pipelines bool // It may propose empty entries, and need wait only for a configuration entry to commit before it proposes more.
	late      bool // Tails are passed on, and appends and votes may arrive long after they were sent.
	vouched   set  // The servers for which an operator has accepted the risk.

	flaw       flaw
	unreduced  bool // See reduce.go.
	writesOnly bool // The only harm is the loss of a confirmed write.
}

func (m *model) servers() set { return m.voters | m.reshaped }

// A set is of servers or of machines. Server s begins on machine s, and its other machine is s+maxServers.
type set uint16

func one(i int) set                { return 1 << i }
func (s set) has(i int) bool       { return s&one(i) != 0 }
func (s set) size() int            { return bits.OnesCount16(uint16(s)) }
func (s set) mostOf(of set) bool   { return 2*(s&of).size() > of.size() }
func (s set) machines() set        { return s | s<<maxServers }
func (s set) servers() set         { return (s | s>>maxServers) & (one(maxServers) - 1) }
func serverOf(machine int) int     { return machine % maxServers }
func otherMachine(machine int) int { return (machine + maxServers) % maxMachines }

func (s set) each() iter.Seq[int] {
	return func(yield func(int) bool) {
		for rest := s; rest != 0 && yield(bits.TrailingZeros16(uint16(rest))); {
			rest &= rest - 1
		}
	}
}

// subsets leaves out the empty one.
func (s set) subsets() iter.Seq[set] {
	return func(yield func(set) bool) {
		for subset := s; subset != 0 && yield(subset); {
			subset = (subset - 1) & s
		}
	}
}

// A run is numbered within its server.
type run uint8

const (
	firstRun run = iota
	noRun
	vacant
	firstDrawn
)

// A pos names an entry, and so the log that ends with it. The order of the numbers is Raft's order of logs.
type pos uint8

const founding pos = perTerm

func firstOf(term uint8) pos { return pos(term * perTerm) }
func (p pos) term() uint8    { return uint8(p) / perTerm }

type kind uint8

const (
	empty kind = iota
	write
	seating // This and the next are configuration entries.
	reshaping
)

type phase uint8

const (
	before phase = iota
	joint
	after
)

// An entry has the membership that results from applying it.
type entry struct {
	kind   kind
	phase  phase
	seated pos // The last SEAT.
	seats  [maxServers]run
}

type role uint8

const (
	follower role = iota
	candidate
	leader
)

type machine struct {
	disk
	run run
	// A restart loses the rest.
	census uint8 // The one whose answer began this run, counting from 1.
	closed bool
	led    uint8 // A bit for each term.
	leaderState
}

type disk struct {
	term uint8
	log  pos
	vote set // A server, and not a run.
}

// An office is what a candidate or a leader has. A follower has no applied entry: it turns out to have any that it could, when that matters.
type leaderState struct {
	role    role
	applied pos // For a leader, also the commit index.
	votes   set
	match   [maxServers + 1]pos // Only what is not yet applied. The last is padding, without which a world hashes slowly.
}

type census struct {
	asked, answered set
	runs            [maxServers]run
	basis           basis
	answers         [maxServers]answer
	forebears       [maxServers]runs // Of the runs that it asks. None is ever left out, as the real ones may be.
}

// runs has a bit for each of some runs of one server.
type runs uint16

// descends reports whether the run that is asked is the given one, or a continued run of it.
func (c *census) descends(s int, from run) bool {
	return c.asked.has(s) && (c.runs[s] == from || c.forebears[s]&(1<<from) != 0)
}

// A basis is the seats as they were to the server that opened a census.
type basis struct {
	applied, logged pos // The last SEAT of each kind.
	passing         set
}

type answer struct {
	run       run
	term, led uint8
	end       pos
	doubted   [maxServers]runs
}

// A ballot is a vote that has yet to be sent. It will name whichever machine of its candidate has asked last (consensus/seats.go).
// It has been sent before its voter acknowledges anything of a later term.
type ballot struct {
	candidate set
	run       run
	log       pos
}

type world struct {
	// All logs are paths in one tree.
	entries [(maxTerm + 1) * perTerm]entry
	terms   [maxTerm + 1]struct {
		found pos // The end of its leader's log when it won.
		end   pos // Zero if nobody has led it.
		kept  pos // What its leader found, or has committed.
	}
	committed   pos
	confirmed   pos   // The last committed write,
	confirmedIn uint8 // and the term that committed it.

	machines [maxMachines]machine
	running  set
	censuses [maxCensuses + 1]census
	ballots  [maxTerm + 1][maxServers]ballot

	bad, aside set // Of servers; see faults.go.
	home       set // The machine of each server that was last seated.

	prelude                  prelude
	proposed, opened, faults uint8
	harm                     harm
}

// start has the first server in office.
func (m *model) start() world {
	w := world{committed: founding, running: m.servers(), home: m.servers()}
	w.terms[1].end, w.terms[1].kept = founding, founding
	for i := range w.running.each() {
		w.machines[i].disk = disk{term: 1, log: founding}
	}
	w.machines[0].leaderState = leaderState{role: leader, applied: founding}
	w.machines[0].led = 1 << 1
	return w
}

func (w *world) parent(p pos) pos {
	if p == firstOf(p.term()) {
		return w.terms[p.term()].found
	}
	return p - 1
}

func (w *world) holds(log, p pos) bool {
	for log.term() > p.term() {
		log = w.terms[log.term()].found
	}
	return log.term() == p.term() && log >= p
}

// logs returns all that there have ever been.
func (w *world) logs() iter.Seq[pos] {
	return func(yield func(pos) bool) {
		for term := uint8(1); term <= maxTerm; term++ {
			for p := firstOf(term); p <= w.terms[term].end; p++ {
				if !yield(p) {
					return
				}
			}
		}
	}
}

// mayHaveApplied returns an entry for each membership that a server with this log may go by. It has applied every configuration entry
// that more than empty ones follow (consensus/steps.go). It may or may not know that the last is committed.
func (w *world) mayHaveApplied(log pos) iter.Seq[pos] {
	return func(yield func(pos) bool) {
		last := log
		for last != founding && w.entries[last].kind == empty {
			last = w.parent(last)
		}
		if last != founding && !yield(w.parent(last)) {
			return
		}
		if w.entries[last].kind != write && w.holds(w.committed, last) {
			yield(last)
		}
	}
}

// beginRun gives a machine a run that nothing names. Numbers are used again, so that worlds which differ only in them are few.
func (w *world) beginRun(i int) {
	s := serverOf(i)
	named := uint64(1)<<firstDrawn - 1 | 1<<w.machines[otherMachine(i)].run
	for p := range w.logs() {
		named |= 1 << w.entries[p].seats[s]
	}
	for _, c := range &w.censuses {
		named |= 1<<c.runs[s] | 1<<c.answers[s].run | uint64(c.forebears[s])
	}
	for _, ballots := range &w.ballots {
		named |= 1 << ballots[s].run
	}
	w.machines[i].run = run(bits.TrailingZeros64(^named))
}

// follow gives up any office, and enters the term if it is a later one.
func (p *machine) follow(term uint8) {
	p.leaderState = leaderState{}
	if term > p.term {
		p.term, p.vote = term, 0
	}
}
