package lease

import (
	"slices"
	"time"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/index"
	"tenure/internal/core/mono"
	"tenure/internal/core/wire"
)

// A lease is revoked by an operator, or because its holder's answers come too late for it to lead. Revoking takes no
// time from a holder, which may never hear of it. It only ends the renewals, and the lease expires as any other does:
//
//   - from when it is proposed no answer renews the lease (LeaderState.count), so none is later than the command;
//   - from when it is applied the lease is not its node's (Shard.HeldBy), just as if the incarnation had been superseded.
//     Its token is stale, and every server counts its time down, so that elections do not prolong it;
//   - from the proposal until it has expired, each heartbeat that keeps its node's leases withholds it (Node.mayKeep).
//
// A holder counts no answer for a lease that it withholds. So to that lease the answer is as one that was lost, and to every
// other lease it is a heartbeat like any. The node's others thus wait for no disk, and for no second round trip.

// maxWithheld keeps a heartbeat cheap. A node with more revoked leases, as when it is late, has to name any others.
const maxWithheld = 256

// A tokenSet may be nil.
type tokenSet map[Token]bool

func (s tokenSet) with(token Token) tokenSet {
	if s == nil {
		s = tokenSet{}
	}
	s[token] = true
	return s
}

// ApplyRevoke makes the leases that the command names unrenewable, and starts their countdown.
func (t *Table) ApplyRevoke(now mono.Instant, m *wire.Revoke) {
	n := t.NodeNamed(m.Node)
	if n == nil {
		return // It has been forgotten, so its leases have ended.
	}
	for _, token := range m.Tokens {
		id := t.tokens.Shard(token)
		if id == 0 || t.Shard(id).revoked {
			continue
		}
		s := t.EditShard(id)
		t.countDown(now, s, mono.AtLeast(s.ttl))
		n.disown(s)
		t.markRevoked(n, s)
		s.late = m.Late
		t.observer.LeaseRevoked(id)
	}
	t.survey(n)
}

func (t *Table) markRevoked(n *Node, s *Shard) {
	s.revoked = true
	n.revoked = n.revoked.with(s.Token)
	t.revoked++
}

// mayKeep reports whether a heartbeat may keep the node's leases, and which it must then withhold: those that are revoked, and
// those that the log may yet revoke, since another server may have applied that already and be counting down. The holder counts
// the heartbeat for every other lease that has not lapsed, even one whose grant is still on its way.
func (n *Node) mayKeep(r *pb.HeartbeatRequest, revoking tokenSet) (withheld []uint64, may bool) {
	switch doomed := len(n.revoked) + len(revoking); {
	case !r.KeepAll, r.IfTokenSum != nil && *r.IfTokenSum != n.tokenSum:
		return nil, false
	case doomed == 0:
		return nil, true
	case !r.InPart, doomed > maxWithheld:
		return nil, false
	}
	for _, tokens := range []tokenSet{n.revoked, revoking} {
		for token := range tokens {
			withheld = append(withheld, uint64(token))
		}
	}
	return withheld, true
}

// inOrder returns the tokens of both lists, each once.
func inOrder(some, more []uint64) []uint64 {
	all := append(some, more...)
	slices.Sort(all)
	return slices.Compact(all)
}

// countRevocation follows a command from its proposal until it is applied. No two at once have a token in common.
func (o *LeaderState) countRevocation(m *wire.Revoke, by int) {
	for _, token := range m.Tokens {
		index.Count(o.ending, Token(token), by)
		if by > 0 {
			o.revoking[m.Node] = o.revoking[m.Node].with(Token(token))
		} else {
			delete(o.revoking[m.Node], Token(token))
		}
	}
	if len(o.revoking[m.Node]) == 0 {
		delete(o.revoking, m.Node)
	}
}

// Revoke answers an operator. It returns nil if the call must wait for a proposal, which it may have made.
func (o *LeaderState) Revoke(r *pb.RevokeRequest) *pb.Answer {
	s := o.Shard(o.ShardNamed(r.Shard))
	switch holder := o.Node(s.Holder); {
	case r.Token == 0 || s.Token != Token(r.Token):
		return pb.Refuse(pb.Reason_STALE_TOKEN, "shard %s has no lease with token %d", r.Shard, r.Token).Answer()
	case s.revoked && !(r.HolderStopped && o.promises.Sponsored(holder, s)):
		return &pb.Answer{}
	case !o.revoking[holder.Name][s.Token]: // Otherwise a copy of this call has proposed it already.
		o.Propose(&wire.Command{Kind: &wire.Command_Revoke{Revoke: &wire.Revoke{Node: holder.Name, Tokens: []uint64{r.Token}, HolderStopped: r.HolderStopped}}})
	}
	return nil
}

// revokeLate proposes to revoke leases that their node does not renew in time.
func (o *LeaderState) revokeLate(n *Node, tokens []uint64) {
	for some := range slices.Chunk(tokens, pb.MaxShards) {
		o.Propose(&wire.Command{Kind: &wire.Command_Revoke{Revoke: &wire.Revoke{Node: n.Name, Tokens: some, Late: true}}})
	}
}

// The rest of this file decides only when to revoke, and does not bear on safety.
//
// A node that has had no answer in time cannot tell a fault of its own from an outage, after which it should resume. So it
// only says that it is late. The Clock stands still in an outage, and a second of good answers ends the lateness.

const (
	// A cluster that is serving answers within 2 s, and a node is late for a second after that. One that still is has a bad path.
	lateGrace = 3 * time.Second
	// If a whole fleet is late, the fault is more likely ours, and a storm of grants would not mend it. So the leader revokes
	// the leases of one node at a time: a rack of 40 takes 10 s.
	revokeEvery = 250 * time.Millisecond
)

// lateness has the nodes whose last heartbeat said that they were late.
type lateness struct {
	nodes      map[NodeID]lateNode
	nextRevoke mono.Instant
}

type lateNode struct {
	incarnation Incarnation
	lateFor     time.Duration // How long it had been late...
	saidAt      mono.Instant  // ...when it last said so.
}

// by returns for how long the node has been late. A silence counts only until it is noticed: the node's cable may be out, and
// it would resume when that is mended. But a second always counts, since a node that waits for its answers sends nothing meanwhile.
func (l lateNode) by(now mono.Instant, n *Node) time.Duration {
	return l.lateFor + min(now.Sub(l.saidAt), max(n.patience(), time.Second))
}

func (l *lateness) note(now mono.Instant, n *Node, late bool) {
	switch {
	case !late:
		delete(l.nodes, n.ID)
	case l.nodes[n.ID].incarnation != n.newest():
		l.nodes[n.ID] = lateNode{n.newest(), 0, now}
	default:
		l.nodes[n.ID] = lateNode{n.newest(), l.nodes[n.ID].by(now, n), now}
	}
}

// ForgiveLateness is for a leader that is behind with its work. Nodes are then late through no fault of their paths, and
// would resume as soon as it has caught up. A revoked lease would leave its shard unled for a ttl after that.
func (o *LeaderState) ForgiveLateness() { clear(o.lateness.nodes) }

// Late reports whether the node's answers have been coming too late for so long that it should hold nothing.
func (o *LeaderState) Late(now mono.Instant, n *Node) bool {
	late, found := o.lateness.nodes[n.ID]
	return found && late.incarnation == n.newest() && late.by(now, n) > lateGrace
}

// revokeIfLate notes whether a heartbeat says that its node is late, and proposes to revoke the leases of a node that has been late for too long.
func (o *LeaderState) revokeIfLate(now mono.Instant, n *Node, late bool) {
	o.lateness.note(now, n, late)
	if !o.Late(now, n) || now < o.lateness.nextRevoke || n.usable == 0 || len(o.revoking[n.Name]) > 0 {
		return
	}
	var tokens []uint64
	for _, id := range n.Held {
		if s := o.Shard(id); s.HeldBy(n) {
			tokens = append(tokens, uint64(s.Token))
		}
	}
	slices.Sort(tokens)
	o.revokeLate(n, tokens)
	o.lateness.nextRevoke = now.Add(revokeEvery)
}

// Unusable counts the leases under which nobody can go on leading: those that are revoked, or are about to be.
func (o *LeaderState) Unusable(now mono.Instant) int {
	count := o.revoked
	for id := range o.lateness.nodes {
		if n := o.Node(id); o.Late(now, n) {
			count += len(n.Held) - len(n.revoked)
		}
	}
	return count
}
