// Package failsafe is a model of the protocol by which a holder leads on through an outage of Tenure. journal/leases/failsafe.md has the
// protocol, and the numbers in comments are its lines. The product has none of it yet.
//
// One shard has three replicas and a stranger. Messages are lost, repeated and reordered, clocks drift, processes restart or are
// replaced while they run, leaders lose their memory and their proposals, and history is lost. The holder's other shards appear only
// as answers that raise its revision. The model leaves out what a leader renews before it takes office, which package models searches.
package failsafe

import (
	"fmt"
	"math"
	"math/rand/v2"
	"time"
)

const (
	ttl      = 3 * time.Second
	replicas = 3
	names    = replicas + 1 // The last is a stranger's, which has no replica.
	never    = instant(math.MaxInt64 / 2)
)

// An instant is a reading of some clock.
type instant = time.Duration

// A Setting says what kind of shard is searched, and what is wrong with the protocol or its surroundings.
type Setting struct {
	Name string
	// Quorum makes each confirmed write be on two of the three replicas. Otherwise any node may acquire the shard.
	Quorum bool
	// LosesHistory lets Tenure be restored, or its disks be put back.
	LosesHistory bool
	Flaw         Flaw
}

// A kind is that of a message, or of the entry that it causes in the log.
type kind string

const (
	register    kind = "register"
	heartbeat   kind = "heartbeat"
	acquire     kind = "acquire"
	release     kind = "release"
	sponsor     kind = "sponsor"
	answer      kind = "answer"
	ask         kind = "ask"
	promise     kind = "promise"
	roster      kind = "roster"
	retraction  kind = "retraction"
	read        kind = "read"
	offer       kind = "offer"
	suspect     kind = "suspect"
	unsuspect   kind = "clear"
	revoke      kind = "revoke"
	expire      kind = "expire"
	sayItsEnded kind = "holder-is-stopped"
)

// kinds are those that are sent.
var kinds = []kind{register, heartbeat, acquire, release, sponsor, answer, ask, promise, roster, retraction, read, offer}

// A message has the fields that its kind needs.
type message struct {
	kind     kind
	from, to *process // Nil is Tenure.
	history  *history // Whose revisions Tenure speaks of.
	revision uint64
	token    uint64
	holder   uint64  // An incarnation.
	sent     instant // By the clock of the node that asked.
	age      time.Duration
	sponsors sponsors
	log      dataLog // A reading.
	// An answer may do any of these.
	registers, grants, renews bool

	arrives instant // In a story. A search delivers in any order.
}

type world struct {
	Setting
	random    *rand.Rand
	now       instant
	margin    time.Duration
	processes []*process
	network   []message
	berths    berth
	tenure
	data
	// route may lose a message, or say when it arrives.
	route func(*message) (arrives bool)
	// lists says which processes the table makes sponsors. The protocol is safe whichever it takes.
	lists func(*process) bool

	tally Tally
	story *[]string // Nil unless the run is being told.
}

// newWorld has every node registered, and the shard vacant.
func newWorld(s Setting, seed uint64) *world {
	w := &world{Setting: s, random: rand.New(rand.NewPCG(seed, 0)), route: func(*message) bool { return true }}
	w.serverRate, w.history, w.quietAt = w.drawRate(), &history{endsAt: math.MaxUint64}, never
	for name := range names {
		w.call(register, w.start(name, w.newBerth()))
	}
	w.settle()
	w.now = 10 * ttl
	return w
}

func (w *world) drawRate() float64 { return 1 + 0.0099*float64(w.random.IntN(3)-1) }

func (w *world) clock(rate float64) instant { return instant(float64(w.now) * rate) }

func (w *world) newBerth() berth {
	w.berths++
	return w.berths
}

func (w *world) send(m message) {
	if w.route(&m) {
		w.network = append(w.network, m)
	}
}

func (w *world) deliver(m message) {
	if w.story != nil {
		w.note("%s from %v to %v, of token %d at revision %d", m.kind, m.from, m.to, m.token, m.revision)
	}
	switch {
	case m.to == nil:
		w.serve(m)
	case !m.to.dead:
		w.receive(m.to, m)
	}
}

// deliverAll also delivers what those messages cause.
func (w *world) deliverAll() {
	for i := 0; i < len(w.network); i++ {
		w.deliver(w.network[i])
	}
	w.network = w.network[:0]
}

// settle goes on until nothing is left to deliver or to commit.
func (w *world) settle() {
	for w.deliverAll(); len(w.proposed) > 0; w.deliverAll() {
		w.commit()
	}
}

// begin gives the first node the shard, and then sponsors.
func (w *world) begin() {
	w.call(acquire, w.processes[0])
	w.settle()
	w.askForSponsors(w.processes[0])
	w.settle()
}

func (w *world) note(format string, args ...any) {
	if w.story != nil {
		*w.story = append(*w.story, fmt.Sprintf("%7.3f ", w.now.Seconds())+fmt.Sprintf(format, args...))
	}
}

// What must never happen.
const (
	twoHolders    = "two holders"
	staleLeads    = "a token leads that the log has ended"
	lostConfirmed = "a confirmed write is lost"
)

// broken returns each property that does not hold. A lost history voids them all until its embargo is over, with or without the failsafe.
func (w *world) broken() (all []string) {
	if w.harmed() {
		return nil
	}
	acting := 0
	for _, p := range w.processes {
		if !w.acts(p) {
			continue
		}
		acting++
		if p.lease.token != w.token {
			all = append(all, staleLeads)
		}
		if w.Quorum && !w.logs[p.name].has(w.confirmed) {
			all = append(all, lostConfirmed)
		}
	}
	if acting > 1 {
		all = append(all, twoHolders)
	}
	return all
}
