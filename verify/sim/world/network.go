package world

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"tenure/internal/core/wire"
)

// The transport dials this often, and learns each time if a stranger answers.
const redialEvery = 150 * time.Millisecond

// A Link is one direction between two machines. The zero Link is healthy.
type Link struct {
	Cut   bool
	Loss  float64
	Delay Range // On top of the latency.
	// Larger envelopes are lost, unless it is zero.
	MaxBytes int
	// The log's entries are lost, and nothing else.
	NoEntries bool
	// What each lane but Control can carry, unless it is zero. The rest queues.
	BytesPerSecond int
	// What each of those can carry in its first round trip, unless it is zero. As in TCP's slow start, all that it has carried adds to that.
	FirstWindow int

	carried           [wire.Lanes]int
	freeAt, arrivesAt [wire.Lanes]Time
}

func (l *Link) sound() bool  { return !l.Cut && !l.NoEntries && l.steady() }
func (l *Link) steady() bool { return l.Loss == 0 && l.Delay.Max == 0 }

func (l *Link) filters(m *Message) bool {
	return l.NoEntries && m.Lane == wire.Entries || l.MaxBytes > 0 && proto.Size(m.Envelope) > l.MaxBytes
}

// queue returns how long an envelope waits for those before it, and takes to cross.
func (l *Link) queue(now Time, m *Message) time.Duration {
	if l.BytesPerSecond == 0 && l.FirstWindow == 0 || m.Lane == wire.Control {
		return 0
	}
	l.freeAt[m.Lane] = max(now, l.freeAt[m.Lane]) + l.crossing(m.Lane, proto.Size(m.Envelope))
	return l.freeAt[m.Lane] - now
}

func (l *Link) crossing(lane wire.Lane, bytes int) time.Duration {
	if l.BytesPerSecond != 0 {
		return time.Duration(bytes) * time.Second / time.Duration(l.BytesPerSecond)
	}
	roundTrips := math.Log2(1 + float64(bytes)/float64(l.FirstWindow+l.carried[lane]))
	l.carried[lane] += bytes
	return time.Duration(roundTrips * float64(2*l.Delay.Min))
}

// To returns the link from m to another machine.
func (m *Machine) To(other *Machine) *Link {
	if len(m.links) <= other.index {
		m.links = append(m.links, make([]Link, m.w.machines-len(m.links))...)
	}
	return &m.links[other.index]
}

// reaches reports whether a connection could be made.
func (m *Machine) reaches(other *Machine) bool { return !m.To(other).Cut && !other.To(m).Cut }

// Cut loses all that one machine sends to another, and what is already on its way.
func (w *World) Cut(from, to *Machine) { from.To(to).Cut = true }

// Mend makes a link healthy.
func (w *World) Mend(from, to *Machine) { *from.To(to) = Link{} }

// A Message is an envelope on its way. Intercept may put another in its place, but not change it.
type Message struct {
	From, To *Server
	Lane     wire.Lane
	Envelope *wire.Envelope
}

// A Fate is what Intercept decides.
type Fate int

const (
	Pass Fate = iota // To the network, which may yet lose it.
	Drop
	Hold // Until Release.
)

// Release sends on, in order, the held messages that match. It returns how many did.
func (w *World) Release(match func(*Message) bool) (released int) {
	w.held = slices.DeleteFunc(w.held, func(m *Message) bool {
		if !match(m) {
			return false
		}
		w.carry(m)
		released++
		return true
	})
	return released
}

func (w *World) send(m *Message) {
	if m.From.Forgetful() {
		m.From.host.judgeForgetful(m)
	}
	fate := Pass
	if w.Intercept != nil {
		gossip := m.Envelope.Gossip != nil
		if fate = w.Intercept(m); gossip && fate == Drop && m.To.Up() { // It cannot be told of a record, though the link is sound.
			m.To.host.uncontradictedAt[m.From] = w.now
		}
	}
	switch link := m.From.To(&m.To.Machine); {
	case fate == Drop:
	case fate == Hold:
		w.held = append(w.held, m)
	case link.Cut || link.filters(m) || w.Chance(w.Loss+link.Loss):
		w.lose(m)
	case w.Chance(w.Duplication):
		w.carry(m)
		w.carry(&Message{m.From, m.To, m.Lane, proto.CloneOf(m.Envelope)})
	default:
		w.carry(m)
	}
}

func (w *World) carry(m *Message) {
	link := m.From.To(&m.To.Machine)
	late, purges := w.Draw(link.Delay)+link.queue(w.now, m), w.purges
	if w.Chance(w.Straggling) {
		late += w.Draw(w.Straggle)
	}
	takes := w.Draw(w.Latency) + late
	if w.InOrder {
		takes = max(takes, link.arrivesAt[m.Lane]-w.now)
		link.arrivesAt[m.Lane] = w.now + takes
	}
	w.After(takes, func() {
		if late == 0 || purges == w.purges {
			w.arrive(m)
		}
	})
}

// LoseLate loses the envelopes on their way that were to come late, and ends the reads of logs that were to.
func (w *World) LoseLate() {
	w.purges++
	for _, hurry := range w.hurries {
		hurry()
	}
	w.hurries = nil
}

func (w *World) arrive(m *Message) {
	switch h := m.To.host; {
	case m.To.paused:
		m.To.awake(func() { w.arrive(m) })
	case h == nil || m.From.To(&m.To.Machine).Cut:
		w.lose(m)
	case m.To.ID() != m.Envelope.To:
		w.lose(m)
		w.meetStranger(m)
	default:
		if w.Verbose {
			m.To.logf("<- %v", m)
		}
		h.receive(m.Envelope)
	}
}

func (h *host) receive(e *wire.Envelope) {
	h.w.upkeep.hear(h, e)
	if h.loop != nil {
		h.loop.receive(e)
		return
	}
	h.replica.Receive(h.Clock(), e)
	h.stir()
}

// lose tells the sender of lost entries, as the transport does.
func (w *World) lose(m *Message) {
	if h := m.From.host; h != nil && m.Lane == wire.Entries {
		h.after(w.Draw(w.Latency), func() { h.replica.Unreachable(m.Envelope.To) })
	}
}

func (w *World) meetStranger(m *Message) {
	h := m.From.host
	if h != nil && w.now >= h.dialAt[m.Envelope.To] && m.From.reaches(&m.To.Machine) {
		h.dialAt[m.Envelope.To] = w.now + redialEvery
		found := m.To.Status().Description
		found.Asides = m.To.disk.asides
		h.after(w.Draw(w.Latency), func() { h.replica.Stranger(m.From.Clock(), m.Envelope.To, found) })
		if callee, dialer := m.To.host, m.From.Status().Description; dialer.Configuration.GetClusterId() == found.Configuration.GetClusterId() {
			callee.post(func() { callee.replica.Introduced(m.To.Clock(), dialer) })
		}
	}
}

// pulse does what the links do all the time. It is simulated only while the loop is busy, since the loop's own
// envelopes say as much otherwise.
func (s *Server) pulse() {
	for _, other := range s.w.Servers {
		out, h, id := s.To(&other.Machine), other.host, s.ID()
		if h == nil || other == s || !s.reaches(&other.Machine) || s.w.Chance(s.w.Loss+out.Loss) {
			continue
		}
		h.after(s.w.Draw(s.w.Latency.plus(out.Delay)), func() { h.replica.Pulsed(id) })
	}
}

// Disconnect tells one server that its connection from another has closed, as if that one had died.
func (w *World) Disconnect(from, at *Server) {
	if h, id := at.host, from.ID(); h != nil && !from.To(&at.Machine).Cut {
		h.after(w.Draw(w.Latency), func() { h.replica.Disconnected(at.Clock(), id) })
	}
}

// Raft returns the Raft messages in the envelope.
func (m *Message) Raft() (messages []*raftpb.Message) {
	for _, sent := range m.Envelope.Raft {
		messages = append(messages, sent.Message())
	}
	return messages
}

func (m *Message) String() string {
	var parts []string
	for _, r := range m.Raft() {
		part := fmt.Sprintf("%v term=%d log=%d/%d commit=%d", r.GetType(), r.GetTerm(), r.GetIndex(), r.GetLogTerm(), r.GetCommit())
		if len(r.Entries) > 0 {
			part += fmt.Sprintf(" entries=%d", len(r.Entries))
		}
		if r.GetReject() {
			part += " rejected"
		}
		parts = append(parts, part)
	}
	e := m.Envelope
	if g := e.Gossip; g != nil {
		parts = append(parts, fmt.Sprintf("gossip %v config=%d stored=%d hint=%d leads=%d trimmed=%d removed=%t",
			g.Stage, e.Config, g.Stored, g.CommitHint.GetIndex(), g.LeaderTerm, g.Trimmed, g.Removed))
		parts = append(parts, fmt.Sprintf("term=%d log=%d/%d claim=%v pre-vote=%d turns=%x hears=%x refuses=%t out-of-reach=%t delay=%v wait=%v",
			g.Term, g.LogEnd.GetIndex(), g.LogEnd.GetTerm(), g.Claim, g.PreVote, g.Turns, g.Hears, g.Refuses, g.OutOfReach,
			time.Duration(g.DelayNanos), time.Duration(g.WaitNanos)))
	}
	if e.Padding != nil {
		parts = append(parts, "a probe")
	}
	if e.Tail != nil {
		parts = append(parts, "its tail")
	}
	if calls, replies := e.Relayed(); calls+replies > 0 {
		parts = append(parts, fmt.Sprintf("%d calls, %d replies", calls, replies))
	}
	return m.From.Name + ": " + strings.Join(parts, "; ")
}
