package lease

import (
	"container/heap"
	"slices"
	"time"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/mono"
	"tenure/internal/core/wire"
)

// The sweep goes by nodes. Each is visited when it may have fallen silent or a lease of its may have run out, and
// its leases are looked at only in the second case, which never comes for a node whose heartbeats keep them all.
// Only Table.Deadline says that a lease has run out, so a visit at the wrong time costs time and nothing more.

const (
	// A sweep stops once it has looked at this many leases, which is a few milliseconds' work. The next goes on.
	MaxSwept = 16_384
	// It also stops while this many are on their way to expiring, since every write, grant and cleared suspicion waits
	// behind those in the log. If a commit takes 50 ms, this allows a million a second.
	MaxExpiring = 49_152
	// A node's leases are looked at no more than this many times in a ttl, although each may run out by itself.
	looksPerTTL = 100
)

// A horizon bounds the deadlines of a node's leases from below. Renewals only leave it too low.
type horizon struct {
	unrenewable, renewable mono.Instant // The earliest ownDeadline of each sort.
	shortestTTL            time.Duration
}

var noHorizon = horizon{mono.Never, mono.Never, pb.MaxTTL}

func (t *Table) include(n *Node, s *Shard) {
	h := &n.horizon
	h.shortestTTL = min(h.shortestTTL, s.ttl)
	if t.unrenewable(s) {
		h.unrenewable = min(h.unrenewable, s.ownDeadline)
	} else {
		h.renewable = min(h.renewable, s.ownDeadline)
	}
}

// survey finds a node's horizon afresh. It is needed whenever its leases have become renewable or ceased to be.
func (t *Table) survey(n *Node) {
	n.horizon = noHorizon
	for _, id := range n.Held {
		t.include(n, t.Shard(id))
	}
	if !n.Suspected() {
		n.visit.doomed = doomed{}
	}
	t.reschedule(n)
}

// A doomed list has all the leases of a node that has been suspected. Until it is cleared it gains none, and no deadline of theirs rises.
// So the leader lists them while it waits, and when a zone's leases run out together, it need not look at any.
type doomed struct {
	tokens []uint64     // In order.
	by     mono.Instant // The last of their deadlines.
}

func (t *Table) listDoomed(n *Node) {
	d := doomed{tokens: make([]uint64, len(n.Held))}
	for i, id := range n.Held {
		s := t.Shard(id)
		d.tokens[i], d.by = uint64(s.Token), max(d.by, t.Deadline(s))
	}
	slices.Sort(d.tokens)
	n.visit.doomed = d
}

// nextLook is when the node's leases should next be looked at. None runs out sooner, unless that was done just now.
func (n *Node) nextLook() mono.Instant {
	h := n.horizon
	renewable := max(h.renewable, n.kept.Add(mono.AtLeast(h.shortestTTL)))
	return max(min(h.unrenewable, renewable), n.visit.lookedAt.Add(n.rest()))
}

// rest is the least time between two looks. A few short leases among very many must not keep the leader looking at them all.
func (n *Node) rest() time.Duration {
	return max(n.horizon.shortestTTL/looksPerTTL, LookCost*time.Duration(len(n.Held)))
}

func (n *Node) nextVisit() mono.Instant {
	switch {
	case n.visit.remind:
		return 0
	case !n.Expected():
		return n.nextLook()
	case n.Warned: // It is about to be suspected or cleared.
		return 0
	}
	return min(n.nextLook(), n.silentAfter())
}

// reschedule brings a node's visit forward if need be. Putting it back is left to the visit, so that a
// heartbeat does not touch the agenda.
func (t *Table) reschedule(n *Node) {
	switch at := n.nextVisit(); {
	case t.leaderState == nil:
	case !n.visit.booked:
		heap.Push(&t.leaderState.agenda, appointment{at, n})
	case at < t.leaderState.agenda[n.visit.index].at:
		t.leaderState.agenda.move(n, at)
	}
}

// Sweep proposes the expiries and suspicions that are due, the warnings that must come before them, and the
// lifting of warnings that have served.
//
// While the log is slow it suspects only those that are long gone. The silence may be our own lateness, and a live node that is
// suspected cannot renew until two entries have committed. For a holder, suspicion only saves time.
func (o *LeaderState) Sweep(now mono.Instant, slowLog bool) {
	for swept := 0; swept < MaxSwept && o.expiringLeases < MaxExpiring && o.agenda.due(now); {
		n := o.agenda[0].node
		heard := o.heardThrough(now, n)
		if heard > n.nextLook() && o.expiring[n.Name] == nil {
			o.proposeExpiry(now, heard, n)
			swept += len(n.Held)
		}
		if n.visit.remind && !slowLog {
			o.proposeReminder(now, n)
			swept += len(n.Held)
		}
		n.visit.remind, n.visit.awaited = false, false
		switch {
		case !n.Expected(), o.inFlux(n.Name, n.Incarnation):
		case !n.silent(heard):
			n.visit.outlasted = false
			o.proposeClear(n)
		case (!slowLog || n.longGone(heard) || n.visit.outlasted) && o.forewarn(n):
			o.proposeSuspect(now, n)
			swept += len(n.Held)
		}
		o.agenda.move(n, max(now, o.onceHeard(now, n, n.nextVisit())))
	}
	o.sweeping = o.expiringLeases >= MaxSwept/2 && o.agenda.due(now) || o.sweeping && o.expiringLeases >= MaxSwept/16
}

// longGone reports whether a node has nothing to lose by being suspected, and has been silent for longer than any lateness of ours.
// Until it is suspected it can be neither forgotten nor evicted.
func (n *Node) longGone(heard mono.Instant) bool {
	return len(n.Held) == 0 && n.silent(heard.Add(-OneReturn))
}

// proposeExpiry ends all of a node's leases that have run out. That is one command, unless applying it would take
// longer than applying the largest accept.
//
// A silent node that loses all its leases is suspected first, however slow the log is. Its shards could otherwise not be auctioned,
// and a canvass by name costs ten times as much, so a leader that was slightly behind would fall far behind.
func (o *LeaderState) proposeExpiry(now, heard mono.Instant, n *Node) {
	d := n.visit.doomed
	n.visit.doomed, n.visit.lookedAt = doomed{}, heard
	allRunOut := len(d.tokens) > 0 && len(d.tokens) == len(n.Held) && heard > d.by && heard > o.promises.AllRunOutBy(n)
	released := func(token uint64) bool { return o.ending[Token(token)] > 0 }
	if !allRunOut || slices.ContainsFunc(d.tokens, released) || !n.Warned || !o.forewarn(n) {
		d.tokens = o.runOut(heard, n)
		o.survey(n)
	}
	losesAll := len(d.tokens) > 0 && len(d.tokens) == len(n.Held)
	if losesAll && n.Expected() && n.silent(heard) && !o.inFlux(n.Name, n.Incarnation) && o.forewarn(n) {
		o.proposeSuspect(now, n)
	}
	for some := range slices.Chunk(d.tokens, pb.MaxShards) {
		o.Propose(&wire.Command{Kind: &wire.Command_Expire{Expire: &wire.Expire{Node: n.Name, Tokens: some}}})
	}
}

// runOut looks at each of the node's leases, and returns in order the tokens of those that may be expired.
func (o *LeaderState) runOut(now mono.Instant, n *Node) (tokens []uint64) {
	o.prefetchGrants(n.Held)
	promised := false
	for i, id := range n.Held {
		switch s := o.Shard(id); {
		case now <= o.Deadline(s), o.ending[s.Token] > 0:
		case now <= o.PromisedUntil(n, s):
			promised = true
		case !s.HeldBy(n), o.forewarn(n): // No Interim renews a lease that the log has taken from its node.
			tokens = append(slices.Grow(tokens, len(n.Held)-i), uint64(s.Token))
		}
	}
	if promised {
		o.awaitPromises(now, n)
	}
	slices.Sort(tokens)
	return tokens
}

// countExpiry follows a command from its proposal until it is applied, at a cost that does not depend on its tokens.
func (o *LeaderState) countExpiry(m *wire.Expire, by int) {
	o.expiringLeases += by * len(m.Tokens)
	switch all := o.expiring[m.Node]; {
	case by > 0:
		o.expiring[m.Node] = append(all, m)
	case len(all) == 1:
		delete(o.expiring, m.Node)
	default:
		o.expiring[m.Node] = all[1:] // The log keeps their order.
	}
}

// Ends reports whether a proposal that is not yet applied may end or revoke the lease.
func (o *LeaderState) Ends(token Token) bool {
	if o.ending[token] > 0 {
		return true
	}
	return len(o.expiring) > 0 && slices.ContainsFunc(o.expiring[o.NameOf(o.Shard(o.tokens.Shard(uint64(token))).Holder)], func(m *wire.Expire) bool {
		_, named := slices.BinarySearch(m.Tokens, uint64(token))
		return named
	})
}

// Weight is the pb.Kind.Weight of a command that is no call. Ending a lease costs about as much as accepting one.
func Weight(cmd *wire.Command) int {
	return 1 + (len(cmd.GetExpire().GetTokens())+len(cmd.GetRevoke().GetTokens()))/4
}

func (o *LeaderState) proposeSuspect(now mono.Instant, n *Node) {
	var remaining time.Duration
	o.prefetchGrants(n.Held)
	for _, id := range n.Held {
		if s := o.Shard(id); s.HeldBy(n) {
			remaining = max(remaining, o.Deadline(s).Sub(now))
		}
	}
	o.Propose(&wire.Command{Kind: &wire.Command_Suspect{Suspect: &wire.Suspect{
		Node: n.Name, Incarnation: n.Incarnation, RemainingNs: int64(remaining), AsOf: o.Revision(),
	}}})
}

// A visit is a node's place in the agenda of the present LeaderState.
type visit struct {
	lookedAt        mono.Instant
	doomed          doomed
	index           int
	booked          bool
	remind, awaited bool // See LeaderState.Remind.
	outlasted       bool // It is silent, and has a lease that cannot expire until it is suspected. See promises.go.
}

// An agenda is a heap of all the nodes, the next to be visited first. It has their times, so that to compare two misses no cache.
type agenda []appointment

type appointment struct {
	at   mono.Instant
	node *Node
}

func (a agenda) due(now mono.Instant) bool { return len(a) > 0 && a[0].at < now }

func (a *agenda) move(n *Node, to mono.Instant) {
	(*a)[n.visit.index].at = to
	heap.Fix(a, n.visit.index)
}

func (a agenda) Len() int           { return len(a) }
func (a agenda) Less(i, j int) bool { return a[i].at < a[j].at }

func (a agenda) Swap(i, j int) {
	a[i], a[j] = a[j], a[i]
	a[i].node.visit.index = i
	a[j].node.visit.index = j
}

func (a *agenda) Push(booked any) {
	b := booked.(appointment)
	b.node.visit.index = len(*a)
	b.node.visit.booked = true
	*a = append(*a, b)
}

func (a *agenda) Pop() any { panic("a node leaves the agenda") }

// Sweeping reports whether more leases have run out than one sweep could take, until nearly all of them have ended.
func (o *LeaderState) Sweeping() bool { return o.sweeping }
