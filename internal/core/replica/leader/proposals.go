package leader

import (
	"fmt"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/lease"
	"tenure/internal/core/mono"
	"tenure/internal/core/queue"
	"tenure/internal/core/registry"
	"tenure/internal/core/replica/requests"
	"tenure/internal/core/timing"
	"tenure/internal/core/wire"
)

const (
	// An entry ends after this much, by pb.Kind.Weight. It is applied in one go, and this is a few milliseconds' work.
	maxEntryKiB = 256
	// An entry costs every server a sync and wakes a dozen threads, whatever it holds. So after one that served a crowd
	// of sessions, writes of metadata gather for this long (group commit). Nothing else waits for them.
	gatherWrites = timing.Tick
)

// proposals packs commands into entries, and remembers the call behind each until it is applied.
type proposals struct {
	*Post
	term         uint64
	waiting      []proposal   // Until they are in an entry. They are in the leader state's queue too, in this order, among its own.
	writes, kib  int          // How many of those are writes, and what they weigh.
	entries      []entry      // Until they are applied.
	backlogBytes int          // Of all those.
	encoded      []byte       // Room for the next entry.
	proposedAt   mono.Instant // The last of them.
	gathering    gathering
}

// A proposal is a call, and the form in which it goes into the log.
type proposal struct {
	call    *requests.Call
	command *wire.Command
}

type entry struct {
	index      uint64
	proposedAt mono.Instant
	batch      *wire.Batch      // As it was encoded, so nothing in it may change. Nil if the entry is no commands of the leader state's.
	calls      []*requests.Call // One for each command; nil where nobody waits.
	bytes      int
}

func (p *proposals) none() bool { return len(p.entries) == 0 }

// wait is how long the oldest entry has waited to be applied.
func (p *proposals) wait() time.Duration {
	if p.none() {
		return 0
	}
	return p.Env.Since(p.entries[0].proposedAt)
}

// uncommittedFor is how long the oldest entry has waited for a majority, beyond what its size explains.
func (p *proposals) uncommittedFor() time.Duration {
	committed := p.Raft.Hard().GetCommit() - p.State.Applied.Index
	if committed >= uint64(len(p.entries)) {
		return 0
	}
	oldest := p.entries[committed]
	return max(0, p.Env.Since(oldest.proposedAt)-timing.Carriage(oldest.bytes))
}

// add queues a call for the log, in the form given.
func (p *proposals) add(leaderState *registry.LeaderState, c *requests.Call, cmd *wire.Command) {
	p.waiting = append(p.waiting, proposal{c, cmd})
	p.count(c, +1)
	p.gathering.add(p.none())
	leaderState.Propose(cmd)
}

func (p *proposals) count(c *requests.Call, by int) {
	if c.Kind.Is(pb.Write) {
		p.writes += by
		p.kib += by * c.Kind.Weight
	}
}

// behind takes the leader state's commands in order, and returns the call behind each, or nil for one of its own.
func (p *proposals) behind(cmd *wire.Command) *requests.Call {
	if len(p.waiting) == 0 || p.waiting[0].command != cmd {
		return nil
	}
	c := queue.Shift(&p.waiting).call
	p.count(c, -1)
	return c
}

func (p *proposals) withdrawRefused(leaderState *registry.LeaderState) {
	if !slices.ContainsFunc(p.waiting, func(w proposal) bool { return w.call.Answered() }) {
		return
	}
	refused := map[*wire.Command]bool{}
	p.waiting = slices.DeleteFunc(p.waiting, func(w proposal) bool {
		if w.call.Answered() {
			refused[w.command] = true
			p.count(w.call, -1)
		}
		return w.call.Answered()
	})
	leaderState.Withdraw(func(cmd *wire.Command) bool { return refused[cmd] })
}

// flush proposes all that the leader state has queued, unless that is only a few writes, and more are expected.
func (p *proposals) flush(leaderState *registry.LeaderState) {
	if p.gathering.goesOn(p.Env.Now) && p.writes == len(leaderState.Queued()) && p.kib < maxEntryKiB {
		return
	}
	room := p.waiting[:0]
	defer func() { p.waiting = append(room, p.waiting...) }()
	for commands := leaderState.TakeProposals(); len(commands) > 0; {
		calls := p.fill(commands)
		batch := &wire.Batch{Commands: commands[:len(calls)], Rules: p.State.Rules(), Schema: wire.Schema, UnixMs: p.Wall().UnixMilli(), Proposer: p.Env.Boot}
		p.encoded = wire.Append(p.encoded[:0], batch)
		p.checkVersion(p.encoded, batch)
		p.Raft.Propose(p.encoded)
		afterLull := p.Env.Since(p.proposedAt) > timing.RaftHeartbeat
		p.proposedAt = p.Env.Now
		p.record(batch, calls, len(p.encoded))
		commands = commands[len(calls):]
		if fromCrowd(calls) {
			p.gathering.begin(p.Env.Now, gatherWrites, len(calls))
		} else if afterLull || slices.ContainsFunc(calls, ofKeyspace) {
			p.Raft.Announce(p.lastIndex())
		}
	}
}

// ofKeyspace reports whether a call is of etcd's API, whose caller may wait for its event at a follower before it writes again.
func ofKeyspace(c *requests.Call) bool { return c != nil && c.GetKeyspace() != nil }

// fromCrowd tells a fleet from a few callers with many calls each. Those may be waiting for their answers before
// they send more, and would only be slowed. A session's calls come together, so it is enough to count the changes.
func fromCrowd(calls []*requests.Call) bool {
	var last requests.Origin
	sessions := 0
	for _, c := range calls {
		if c != nil && c.Origin() != last {
			last = c.Origin()
			sessions++
		}
	}
	return sessions >= crowd
}

// fill takes as many commands as make an entry, and returns the call behind each.
func (p *proposals) fill(commands []*wire.Command) (calls []*requests.Call) {
	calls = make([]*requests.Call, 0, min(len(commands), maxEntryKiB))
	for kib := 0; len(calls) < len(commands) && kib < maxEntryKiB; {
		cmd := commands[len(calls)]
		c := p.behind(cmd)
		calls = append(calls, c)
		if c == nil {
			kib += lease.Weight(cmd)
			continue
		}
		c.InDoubt = true // From here on it may take effect without our hearing of it.
		kib += c.Kind.Weight
	}
	return calls
}

// step proposes a step of a reshape, in an entry of its own.
func (p *proposals) step(step *wire.Step) {
	p.checkVersion(wire.Encode(step), step)
	if step.Kind == wire.Step_BARRIER {
		p.Raft.Propose(wire.Encode(&wire.Batch{Commands: []*wire.Command{{Kind: &wire.Command_Step{Step: step}}}}))
	} else {
		p.Raft.ProposeStep(step)
	}
	p.record(nil, nil, 0)
}

// empty proposes an entry that does nothing, and returns its index.
func (p *proposals) empty() uint64 {
	p.Raft.Propose(nil)
	p.record(nil, nil, 0)
	return p.entries[len(p.entries)-1].index
}

func (p *proposals) lastIndex() uint64 { return p.State.Applied.Index + uint64(len(p.entries)) }

func (p *proposals) record(batch *wire.Batch, calls []*requests.Call, bytes int) {
	index := p.lastIndex() + 1
	p.entries = append(p.entries, entry{index, p.Env.Now, batch, calls, bytes})
	p.backlogBytes += bytes
}

// take returns the batch in an entry that is about to be applied, and the calls behind it. In office, every entry is ours.
func (p *proposals) take(e *raftpb.Entry) (*wire.Batch, []*requests.Call) {
	if p.none() || p.entries[0].index != e.GetIndex() || e.GetTerm() != p.term {
		panic(fmt.Sprintf("the leader of term %d did not propose entry %d of term %d", p.term, e.GetIndex(), e.GetTerm()))
	}
	taken := queue.Shift(&p.entries)
	p.backlogBytes -= taken.bytes
	return taken.batch, taken.calls
}

// calls returns every call that is in an entry or waiting for one, and empties the leader state's queue.
func (p *proposals) calls(leaderState *registry.LeaderState) (calls []*requests.Call) {
	for _, e := range p.entries {
		calls = append(calls, e.calls...)
	}
	for _, cmd := range leaderState.TakeProposals() {
		calls = append(calls, p.behind(cmd))
	}
	return calls
}
