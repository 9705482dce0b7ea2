package replica_test

import (
	"cmp"
	"slices"
	"strings"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"tenure/internal/core/mono"
	"tenure/internal/core/replica"
	"tenure/internal/core/timing"
	"tenure/internal/core/wire"
	"tenure/verify/sim/world"
)

// network is what a script does to envelopes. It takes each apart, so that a rule can pick out one
// Raft message and leave the gossip that travels with it.
type network struct {
	rules []*rule
	kept  []part            // By hold and copy, until release.
	steps map[string]uint64 // The index of the latest configuration entry of each kind.
}

func newNetwork() network { return network{steps: map[string]uint64{}} }

// A part is an envelope with one thing in it.
type part struct {
	from, to *world.Server
	kind     string // "gossip", "probe", "tail", "calls", "replies", or the type of a Raft message.
	envelope *wire.Envelope
	raft     *raftpb.Message
}

// A rule applies its verb to the parts that pass its FILTER, which is any of:
//
//	from=SERVER,... to=SERVER,... kind=KIND,...
//	kind=candidacy  in drop: the sender's word that it could be elected, and the pre-votes that it is given
//	entry=STEP    appends that carry that configuration entry
//	over=BYTES    Raft messages larger than that
//	after=STEP    appends that carry a later entry
//	news=STEP     whatever says that it has committed, be it a commit index or a hint
//	for=DURATION  and not until heal
type rule struct {
	command
	until world.Time
	hits  int
}

func (r *rule) hit() bool { return r.hits > 0 }

func (s *script) disturb(c command) {
	switch c.verb {
	case "isolate": // SERVER...: they hear only each other.
		s.rules = append(s.rules, &rule{command: c})
	case "drop", "hold", "copy", "garble": // FILTER. To garble is to cut a message's context short.
		r := &rule{command: c}
		if d := c.options["for"]; d != "" {
			r.until = s.Now() + s.duration(d)
		}
		s.rules = append(s.rules, r)
	case "release": // What was held or copied arrives.
		for _, p := range s.kept {
			p.to.Do(func(r *replica.Replica, now mono.Instant) { r.Receive(now, p.envelope) })
		}
		s.kept = nil
	case "count": // FILTER. It shows how many parts pass it when all that was held is released, or within=DURATION.
		spy := s.spy(c)
		s.disturb(command{verb: "release"})
		s.Run(max(timing.Tick, s.duration(cmp.Or(c.options["within"], "0"))))
		s.say("%d sent", spy.hits)
	case "heal":
		s.rules = nil
	}
}

func (s *script) spy(c command) *rule {
	s.rules = append(s.rules, &rule{command: c})
	return s.rules[len(s.rules)-1]
}

func (s *script) intercept(m *world.Message) world.Fate {
	passed, some := emptied(m.Envelope), false
	for _, p := range s.takeApart(m) {
		if s.passes(p) {
			proto.Merge(passed, p.envelope)
			some = true
		}
	}
	if m.Envelope = passed; !some {
		return world.Drop
	}
	return world.Pass
}

func emptied(e *wire.Envelope) *wire.Envelope {
	return &wire.Envelope{ClusterId: e.ClusterId, From: e.From, To: e.To, Config: e.Config, Boot: e.Boot, Lane: e.Lane, Clock: e.Clock, Window: e.Window, GapMs: e.GapMs, Applied: e.Applied, Stamp: e.Stamp}
}

func (s *script) takeApart(m *world.Message) (parts []part) {
	add := func(kind string, raft *raftpb.Message) *wire.Envelope {
		parts = append(parts, part{m.From, m.To, kind, emptied(m.Envelope), raft})
		return parts[len(parts)-1].envelope
	}
	for i, raft := range m.Raft() {
		s.noteSteps(raft.Entries)
		add(raft.GetType().String(), raft).Raft = []*wire.Raft{m.Envelope.Raft[i]}
	}
	if m.Envelope.Gossip != nil {
		add("gossip", nil).Gossip = m.Envelope.Gossip
	}
	if m.Envelope.Tail != nil {
		add("tail", nil).Tail = m.Envelope.Tail
	}
	if m.Envelope.Padding != nil {
		add("probe", nil).Padding = m.Envelope.Padding
	}
	calls, replies := m.Envelope.Relayed()
	if calls > 0 {
		e := add("calls", nil)
		e.Calls, e.Renewals, e.Run = m.Envelope.Calls, m.Envelope.Renewals, m.Envelope.Run
	}
	if replies > 0 {
		e := add("replies", nil)
		e.Replies, e.Renewed = m.Envelope.Replies, m.Envelope.Renewed
	}
	return parts
}

func (s *script) noteSteps(entries []*raftpb.Entry) {
	for _, e := range entries {
		var change raftpb.ConfChangeV2
		var step wire.Step
		if e.GetType() == raftpb.EntryConfChangeV2 && proto.Unmarshal(e.Data, &change) == nil && proto.Unmarshal(change.Context, &step) == nil {
			s.steps[step.Kind.String()] = e.GetIndex()
		}
	}
}

func (s *script) passes(p part) bool {
	for _, r := range s.rules {
		if r.options["kind"] == "candidacy" && p.kind == "gossip" {
			s.bar(r, p)
		}
		if !s.matches(r, p) {
			continue
		}
		switch r.hits++; {
		case r.verb == "hold" || r.verb == "copy":
			s.kept = append(s.kept, p)
		case r.verb == "garble":
			p.raft.Context = []byte{1}
			p.envelope.Raft[0] = wire.RaftOf(p.raft)
		case r.options["news"] != "" && p.kind == "gossip": // The rest of it is no news.
			p.envelope.Gossip = proto.CloneOf(p.envelope.Gossip)
			p.envelope.Gossip.CommitHint = nil
			continue
		}
		if r.verb == "isolate" || r.verb == "drop" || r.verb == "hold" {
			return false
		}
	}
	return true
}

// bar keeps servers from being elected, and leaves the rest of the gossip as it is.
func (s *script) bar(r *rule, p part) {
	if r.until != 0 && s.Now() >= r.until {
		return
	}
	barred, g := strings.Split(r.options["from"], ","), proto.CloneOf(p.envelope.Gossip)
	if slices.Contains(barred, p.from.Name) && g.Claim == wire.Gossip_ELECTABLE {
		g.Claim = wire.Gossip_CLAIM_UNSPECIFIED
	}
	if slices.Contains(barred, p.to.Name) {
		g.PreVote = 0
	}
	p.envelope.Gossip = g
}

func (s *script) matches(r *rule, p part) bool {
	if r.verb == "isolate" {
		return r.has(p.from.Name) != r.has(p.to.Name)
	}
	among := func(option, value string) bool {
		return r.options[option] == "" || slices.Contains(strings.Split(r.options[option], ","), value)
	}
	step := func(option string, test func(index uint64) bool) bool {
		index, proposed := s.steps[r.options[option]]
		return r.options[option] == "" || proposed && test(index)
	}
	before, last := p.raft.GetIndex(), p.raft.GetIndex()+uint64(len(p.raft.GetEntries()))
	return (r.until == 0 || s.Now() < r.until) &&
		among("from", p.from.Name) && among("to", p.to.Name) && among("kind", p.kind) &&
		(r.options["over"] == "" || uint64(proto.Size(p.raft)) > s.number(r.options["over"])) &&
		step("entry", func(index uint64) bool { return before < index && index <= last }) &&
		step("after", func(index uint64) bool { return before < last && index < last }) &&
		step("news", func(index uint64) bool {
			return max(p.raft.GetCommit(), p.envelope.Gossip.GetCommitHint().GetIndex()) >= index
		})
}
