package failsafe

import (
	"fmt"
	"slices"

	"tenure/internal/core/mono"
)

// A berth is a number in a locked file, so that only one process at a time has it. Zero is none, as for a node without the failsafe.
type berth int

// sponsors are the berths whose promises a lease needs. With none it is an ordinary lease.
type sponsors struct {
	berths []berth
	setAt  uint64 // The revision.
}

// A process is one run of a node. Its database may outlive it, and leads until the lease's deadline.
type process struct {
	number, name int
	berth        berth
	rate         float64
	dead         bool
	incarnation  uint64
	revision     uint64              // The highest at which any lease of its has been renewed.
	told         map[*history]uint64 // The highest that it has been told of, in each history.
	lastToken    uint64
	lease        *lease

	// It keeps these as a sponsor. The maps go by the holder's incarnation.
	startedAt  instant
	fences     map[uint64]uint64
	promisedAt map[uint64]instant
}

type lease struct {
	token    uint64
	revision uint64 // That of the last answer which renewed it.
	// Its deadline is the later of the two.
	renewedUntil, promisedUntil instant
	sponsors                    sponsors
	changing                    bool // It has asked for other sponsors, and has yet to hear which they are.
	promises                    map[berth]instant
}

func (l *lease) deadline() instant { return max(l.renewedUntil, l.promisedUntil) }

func (p *process) String() string {
	if p == nil {
		return "Tenure"
	}
	return fmt.Sprintf("%c%d", 'A'+p.name, p.number)
}

func (w *world) start(name int, b berth) *process {
	p := &process{
		number: len(w.processes), name: name, berth: b, rate: w.drawRate(),
		told: map[*history]uint64{}, fences: map[uint64]uint64{}, promisedAt: map[uint64]instant{},
	}
	if w.Flaw == SponsorsAreNames {
		p.berth = berth(name + 1)
	}
	p.startedAt = w.clock(p.rate)
	w.processes = append(w.processes, p)
	return p
}

func (w *world) acts(p *process) bool {
	return p.lease != nil && w.clock(p.rate) < p.lease.deadline()-w.margin
}

func (w *world) call(k kind, p *process) {
	m := message{kind: k, from: p, sent: w.clock(p.rate)}
	if p.lease != nil {
		m.token, m.sponsors = p.lease.token, p.lease.sponsors
	}
	w.send(m)
}

func (w *world) receive(p *process, m message) {
	if m.from == nil {
		p.told[m.history] = max(p.told[m.history], m.revision)
	}
	switch m.kind {
	case answer:
		w.takeAnswer(p, m)
	case promise:
		w.takePromise(p, m)
	case ask:
		w.takeAsk(p, m)
	case roster:
		w.retract(p, m)
	case read:
		w.send(message{kind: offer, from: p, revision: m.revision, sent: w.clock(p.rate), log: w.logs[p.name]})
	}
}

// The holder.

func (w *world) takeAnswer(p *process, m message) {
	if m.registers {
		p.incarnation = m.holder
	}
	if m.renews {
		p.revision = max(p.revision, m.revision)
	}
	if m.grants && m.token > p.lastToken {
		p.lastToken, p.lease = m.token, &lease{token: m.token, promises: map[berth]instant{}}
	}
	l := p.lease
	if l == nil || l.token != m.token {
		return
	}
	if m.renews {
		l.revision, l.renewedUntil = max(l.revision, m.revision), max(l.renewedUntil, m.sent+mono.AtMost(ttl))
	}
	if m.sponsors.setAt > l.sponsors.setAt {
		l.sponsors, l.changing = m.sponsors, false
	}
}

// askForSponsors is line 2, and may repeat an earlier call.
func (w *world) askForSponsors(p *process) {
	l := p.lease
	if p.berth == 0 || l.promisedUntil > l.renewedUntil && w.Flaw != ChangeWhileLeaning {
		return
	}
	l.changing = true
	w.call(sponsor, p)
}

// askForPromises is line 4. An ask goes to an address, so any process of a sponsor's name may get it.
func (w *world) askForPromises(p *process) {
	for _, other := range w.processes {
		if !other.dead && len(p.lease.sponsors.berths) > 0 {
			w.send(message{kind: ask, from: p, to: other, holder: p.incarnation, revision: p.revision, sent: w.clock(p.rate)})
		}
	}
}

// takePromise is line 6.
func (w *world) takePromise(p *process, m message) {
	l := p.lease
	switch {
	case l == nil, len(l.sponsors.berths) == 0:
		return
	case !w.acts(p) && w.Flaw != PromisesRevive:
		return
	case m.revision > l.revision && w.Flaw != AnyLeaseCounts:
		return
	case l.changing && w.Flaw != PromisesCountInAChange:
		return
	case w.Flaw == CountsFromThePromise:
		m.sent = w.clock(p.rate)
	}
	until := m.sent + mono.AtMost(ttl)
	if w.Flaw == HolderIgnoresDrift {
		until = m.sent + ttl
	}
	l.promises[m.from.berth] = max(l.promises[m.from.berth], until)
	var ends []instant
	for _, b := range l.sponsors.berths {
		ends = append(ends, l.promises[b])
	}
	if slices.Sort(ends); w.Flaw == OnePromiseFewer {
		ends = ends[1:]
	}
	l.promisedUntil = max(l.promisedUntil, ends[0])
}

// giveUp is line 11.
func (w *world) giveUp(p *process) {
	w.call(release, p)
	if w.Flaw == ReleasedLeaseIsKept {
		p.lease.renewedUntil, p.lease.revision = 0, p.revision
		return
	}
	p.lease = nil
}

// A sponsor.

// takeAsk is line 5.
func (w *world) takeAsk(p *process, m message) {
	fenced := m.revision < p.fences[m.holder] && w.Flaw != NoFence
	tooOld := (p.incarnation == 0 || m.revision < p.incarnation) && w.Flaw != NewProcessPromisesAtOnce
	if p.berth == 0 || fenced || tooOld {
		return
	}
	p.promisedAt[m.holder] = w.clock(p.rate)
	w.send(message{kind: promise, from: p, to: m.from, revision: m.revision, sent: m.sent})
}

// retract is line 8.
func (w *world) retract(p *process, m message) {
	p.fences[m.holder] = max(p.fences[m.holder], m.revision)
	last := p.promisedAt[m.holder]
	if w.Flaw != NewProcessHasPromisedNothing {
		last = max(last, p.startedAt) // An earlier process on the berth may have promised until then.
	}
	w.send(message{kind: retraction, from: p, holder: m.holder, revision: m.revision, age: w.clock(p.rate) - last})
	if w.Flaw == ReadsWithTheRetraction {
		w.send(message{kind: offer, from: p, revision: m.revision, sent: w.clock(p.rate), log: w.logs[p.name]})
	}
}
