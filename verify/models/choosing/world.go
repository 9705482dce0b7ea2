// Package choosing runs the real rule of package succession against three replicas that have real logs. They fork, crash, fail
// promotions, hand over, are paused, and return on old, empty or foreign disks, and Tenure is restored under them.
//
// It leaves out time and lost messages: a canvass and its grant are one step, and any replica may be dead, unfit or out of tries
// at any canvass. A drain or a move only picks among the rule's winners, and the search tries every winner.
package choosing

import (
	"fmt"
	"math/bits"

	"tenure/internal/core/succession"
)

const replicas = 3

var names = [replicas]string{"A", "B", "C"}

// A Set is of replicas.
type Set uint8

const everybody Set = 1<<replicas - 1

func only(r int) Set         { return 1 << r }
func (s Set) has(r int) bool { return s&only(r) != 0 }
func (s Set) size() int      { return bits.OnesCount8(uint8(s)) }

func (s Set) names() (some []string) {
	for r, name := range names {
		if s.has(r) {
			some = append(some, name)
		}
	}
	return some
}

// A Log is a set of entries. An entry is written once, after just one history, and later entries have higher bits.
// So a&b is what two logs share, and a is a prefix of b if that is all of a.
type Log uint32

func (l Log) within(m Log) bool { return l&m == l }
func (l Log) length() int       { return bits.OnesCount32(uint32(l)) }
func (l Log) first() Log        { return l & -l }
func (l Log) last() int         { return bits.Len32(uint32(l)) - 1 }

// A Quorum is so many copies among the members.
type Quorum struct {
	Members Set
	Copies  int8
}

// implies reports whether whatever satisfies q satisfies the claim.
func (q Quorum) implies(claim Quorum) bool {
	return int(q.Copies)-(q.Members&^claim.Members).size() >= int(claim.Copies)
}

func (q Quorum) logged() succession.Quorum {
	return succession.Quorum{Members: q.Members.names(), Copies: int(q.Copies)}
}

// A Budget is how often each thing may still happen.
type Budget struct {
	Grants, Writes, Losses, Restarts, Readings, Stops, Accepts, Restores, Words int8
}

// A Setting is a kind of shard.
type Setting struct {
	Name string
	Budget
	MaxLag  *uint64
	Quorum  Quorum
	Changes bool // The quorum may change.
	Bare    Set  // These replicas give no epoch...
	Upgrade bool // ...but may begin to.
	Relapse bool // Any replica may cease to.
	Strays  bool // A replica may copy from one that does not hold the shard.
	Forgets bool // A standby that crashes may be unsure of its offset.
	Foreign bool // A replica may return with another shard's data.
	Paused  bool // Only the last holder may have the shard.
	Flaw    Flaw
	Seek    string // If set, no other broken property ends the search.
}

// A World is the truth, and what Tenure has logged.
type World struct {
	truth
	record, backedUp succession.Record
}

type truth struct {
	logs           [replicas]Log
	marks          Log           // The entries that store a token...
	tokens         [32]uint8     // ...and which.
	idle           [replicas]Log // The marks of each replica's own promotions that took no write.
	entries        uint8
	tells, foreign Set
	doubts         [replicas]doubt
	image          struct {
		of  uint8 // It counts from one.
		log Log
	}
	acks, claim Quorum // What the database waits for, and what Tenure has been told.

	holder, lastHolder, zombie int8 // Negative for none.
	token                      uint8
	stored, leads, continuous  bool
	restarted                  Set // Since the known position was read.
	reading                    reading
	backup                     backup

	kept      Log   // The writes that have never been given up.
	confirmed Log   // Under a quorum.
	owed      Log   // Those that a holder handed over by plan, or a forced successor had.
	measured  Log   // Those that the holder had at its last report under a max_lag.
	known     Log   // The log that the known position describes.
	reign     Log   // The last holder's, when its lease ended.
	lost      Set   // Those that have lost their disks since the known position was read.
	bareUntil uint8 // The last grant before epochs took over.
	left      Budget
}

// A doubt is that of a replica which knows only that it has all of one log, and no more than another. It lasts while its log stays as it was.
type doubt struct{ of, least, most Log }

// bounds returns the least and the most that a replica may have, as far as it can tell.
func (w *World) bounds(r int) (least, most Log) {
	if d := w.doubts[r]; d != (doubt{}) {
		return d.least, d.most
	}
	return w.logs[r], w.logs[r]
}

// A reading is a holder's answer, on its way to Tenure's log.
type reading struct {
	open            bool
	restarted, lost Set
	succession.Reading
	quorum Quorum
	log    Log
}

type backup struct {
	taken                 bool
	lost                  Set
	token                 uint8
	readings              int8
	claim                 Quorum
	owed, measured, known Log
}

// A Step is something that happens.
type Step struct {
	what   string
	who    int
	roles  string // Of a canvass.
	quorum Quorum
}

func (s Step) String() string {
	text := s.what
	if s.who >= 0 {
		text = names[s.who] + " " + text
	}
	if s.roles != "" {
		text += " (" + s.roles + ")"
	}
	if s.quorum.Copies != 0 {
		text += fmt.Sprintf(" (%d of %v)", s.quorum.Copies, s.quorum.Members.names())
	}
	return text
}

// A visit takes a step, the world after it, and the property that it has broken, if any.
type visit func(Step, *World, string)

func (s *Setting) start() World {
	w := World{truth: truth{holder: -1, lastHolder: -1, zombie: -1, tells: everybody &^ s.Bare, acks: s.Quorum, claim: s.Quorum, left: s.Budget}}
	if s.Quorum.Copies > 0 {
		w.record = succession.Record{Kind: succession.Paired, Quorum: s.Quorum.logged()}
	}
	return w
}

func (w *World) write(r int) Log {
	entry := Log(1) << w.entries
	w.entries++
	w.logs[r] |= entry
	w.leads = true
	return entry
}

// confirm confirms each write of this reign that enough replicas have, and with it all that came before.
func (w *World) confirm(h int) {
	for log := w.logs[h]; w.acks.Copies > 0 && log != 0 && w.stored && w.epoch(log) == w.token && w.marks>>log.last()&1 == 0; log &^= 1 << log.last() {
		var have Set
		for r := range replicas {
			if log.within(w.logs[r]) {
				have |= only(r)
			}
		}
		if (have & w.acks.Members).size() >= int(w.acks.Copies) {
			w.confirmed |= log &^ w.marks
			return
		}
	}
}

// excuse has the limit of a quorum of k copies. Once k members have lost their disks, only what the known position covers is still promised.
func (w *World) excuse(some Set) {
	if w.claim.Copies == 0 {
		return
	}
	if w.reading.open {
		w.reading.lost |= some
	}
	if w.backup.taken {
		w.backup.lost |= some
	}
	if w.lost |= some; (w.lost & w.claim.Members).size() >= int(w.claim.Copies) {
		w.confirmed &= w.owed
		w.lost = 0
	}
}

func (w *World) vacate(planned bool) {
	if w.holder >= 0 {
		w.record.Ended(planned)
		w.lastHolder, w.continuous, w.reign = w.holder, true, w.logs[w.holder]
	}
	w.holder, w.stored, w.leads, w.reading = -1, false, false, reading{}
}

func (w *World) restart(some Set) {
	if w.lastHolder >= 0 && some.has(int(w.lastHolder)) {
		w.continuous = false
	}
	if w.claim.Copies == 0 {
		return
	}
	if w.restarted |= some; w.reading.open {
		w.reading.restarted |= some
	}
}

func (w *World) epoch(log Log) uint8 {
	if log&w.marks == 0 {
		return 0
	}
	return w.tokens[(log & w.marks).last()]
}

// read returns what a replica says of a log.
func (w *World) read(r int, log Log) succession.Reading {
	reading := succession.Reading{Kind: succession.Paired, Position: succession.Position{Epoch: uint64(w.epoch(log)), Offset: uint64(log.length())}}
	switch {
	case w.foreign.has(r):
		reading.Epoch = 99
	case !w.tells.has(r):
		reading.Kind, reading.Epoch = succession.Bare, 0
	}
	return reading
}
