package leader

import (
	"fmt"
	"slices"
	"time"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/lease"
	"tenure/internal/core/lineage"
	"tenure/internal/core/mono"
	"tenure/internal/core/queue"
	"tenure/internal/core/replica/applier"
	"tenure/internal/core/replica/consensus"
	"tenure/internal/core/replica/effects"
	"tenure/internal/core/replica/requests"
	"tenure/internal/core/state"
	"tenure/internal/core/timing"
)

const (
	// A flush reads this much of the log, which is a few milliseconds' work. Decoding is quicker than applying, so it is
	// done before a leader that has much to apply could have taken office.
	maxForeseenBytes = 512 << 10
	// A healthy majority commits the first entry in far less than this. Until then other calls wait, and afterwards they are
	// refused at once. Left to time out, they would make a node doubt the very sessions on which its renewals are answered.
	briefInterim = 500 * time.Millisecond
)

// An interim serves from the election until the leader takes office. It keeps the two rules of a lease.Interim, and
// parks every call that that does not answer.
type interim struct {
	env      *effects.Env
	raft     *consensus.Node
	state    *applier.Applier
	requests *requests.Table

	began    mono.Instant
	leases   *lease.Interim
	history  *lineage.Outlook
	foreseen uint64 // The last entry that those have been shown.

	entries, bytes uint64 // The most that watch has been told of.
	advancedAt     mono.Instant

	next     []*requests.Call
	polled   []poll // Oldest first.
	polledAt mono.Instant
	routes   map[string]route // Where each node's last renewal came from.
}

type poll struct {
	number uint64
	calls  []*requests.Call // All arrived before it began.
}

func newInterim(env *effects.Env, raft *consensus.Node, state *applier.Applier, open *requests.Table) *interim {
	return &interim{env: env, raft: raft, state: state, requests: open, began: env.Now, advancedAt: env.Now, routes: map[string]route{}}
}

func (i *interim) serve(c *requests.Call) {
	if c.Kind.Class == pb.Renewals {
		i.next = append(i.next, c)
	} else {
		i.requests.Park(c)
	}
}

func (i *interim) flush() {
	whole := i.foresee()
	for whole && len(i.polled) > 0 && i.raft.Polled(i.polled[0].number) {
		for _, c := range queue.Shift(&i.polled).calls {
			i.decide(c)
		}
	}
	i.poll()
	if i.env.Since(i.began) > briefInterim {
		i.refuseParked()
	}
}

func (i *interim) refuseParked() {
	for _, c := range i.requests.TakeParked() {
		refusal := pb.Refuse(pb.Reason_OVERLOADED, "the new leader only renews leases, until a majority has caught up with its log")
		i.requests.Refuse(c, refusal.After(i.requests.Policy.RetryHint()))
	}
}

// watch takes how much of our log the voters have. While that rises we are getting something done, and another leader
// would have to wait for them too. It cannot rise for ever, since the log does not grow. Polls do not count: a leader that
// loses only its large packets has those.
func (i *interim) watch(entries, bytes uint64) {
	if entries > i.entries || bytes > i.bytes {
		i.advancedAt = i.env.Now
	}
	i.entries = max(i.entries, entries)
	i.bytes = max(i.bytes, bytes)
}

// foresee reads on in the log, and reports whether it has come to our own entry, which is the last.
func (i *interim) foresee() (whole bool) {
	if applied := i.state.Applied.Index; i.leases == nil || applied > i.foreseen {
		i.leases = i.state.Leases.BeginInterim()
		i.history = i.state.Lineage.Outlook()
		i.foreseen = applied
	}
	for _, e := range i.raft.Unapplied(i.foreseen+1, maxForeseenBytes) {
		batch, err := state.BatchIn(e)
		if err != nil {
			panic(fmt.Sprintf("read the log: %v", err))
		}
		for _, cmd := range batch.Commands {
			i.leases.Foresee(cmd)
		}
		i.history.Foresee(e, batch.Rules)
		i.foreseen = e.GetIndex()
	}
	return i.raft.IDAt(i.foreseen).Term == i.raft.Role().Term
}

// poll begins one for the calls that have gathered, or in case the last was lost.
func (i *interim) poll() {
	switch since := i.env.Since(i.polledAt); {
	case len(i.next) > 0 && since >= batchOverlap:
		i.polled = append(i.polled, poll{i.raft.Poll(), i.next})
		i.next = nil
	case len(i.polled) > 0 && since >= timing.RaftHeartbeat:
		i.raft.Poll()
	default:
		return
	}
	i.polledAt = i.env.Now
}

func (i *interim) decide(c *requests.Call) {
	if c.Answered() {
		return
	}
	if refuseCertificate(i.state, c) != nil { // By a state that may be behind, so it is for the dispatcher to say.
		i.requests.Park(c)
		return
	}
	answer := i.leases.Renew(c.Call)
	if answer == nil || len(c.Stamp) > 0 && !i.history.Includes(c.Stamp) { // Our log may have lost data.
		i.requests.Park(c)
		return
	}
	if node, _ := c.Actor(); !c.Unary {
		i.routes[node] = route{session: c.Origin(), rosters: c.TakesRosters}
	}
	i.requests.AnswerAsItIs(c, answer)
}

// end parks the calls that it still has.
func (i *interim) end() {
	for _, p := range slices.Concat(i.polled, []poll{{calls: i.next}}) {
		for _, c := range p.calls {
			i.requests.Park(c)
		}
	}
}
