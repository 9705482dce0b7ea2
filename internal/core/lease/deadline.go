package lease

import (
	"slices"
	"time"

	"tenure/internal/core/mono"
	"tenure/internal/core/wire"
)

// This file says when a lease may be ended without its holder's word, and has the commands that bear on that.

// extend counts the lease's ttl from now, which is after the holder sent whatever asked for it.
func (s *Shard) extend(now mono.Instant) {
	s.ownDeadline = max(s.ownDeadline, now.Add(mono.AtLeast(s.ttl)))
}

// Deadline is when a lease may be ended without its holder's word. It is right on the leader, and for an
// unrenewable lease on every server.
func (t *Table) Deadline(s *Shard) mono.Instant {
	if t.unrenewable(s) {
		return s.ownDeadline
	}
	return max(s.ownDeadline, t.nodes[s.Holder].kept.Add(mono.AtLeast(s.ttl)))
}

// Suspected reports whether the log says that the node has fallen silent. It is granted nothing and renews
// nothing until the log has cleared it.
func (n *Node) Suspected() bool { return n.SuspectRemainingNs != 0 }

// unrenewable reports whether the log itself rules out renewing the lease, so that every server can count
// down its time, and elections do not keep a dead node's leases alive.
func (t *Table) unrenewable(s *Shard) bool {
	n := t.nodes[s.Holder]
	return n.Suspected() || !s.HeldBy(n)
}

// HasUnrenewable reports whether the log rules out renewing any of the node's leases.
func (n *Node) HasUnrenewable() bool { return len(n.Held) > n.usable || n.Suspected() && n.usable > 0 }

// startCountdown sets this server's deadlines for the node's leases, which are about to become unrenewable.
// The leader keeps the deadlines that it has: they are exact.
func (t *Table) startCountdown(now mono.Instant, n *Node, remaining time.Duration) {
	for _, id := range n.Held {
		t.countDown(now, t.Shard(id), remaining)
	}
}

func (t *Table) countDown(now mono.Instant, s *Shard, remaining time.Duration) {
	if t.unrenewable(s) {
		return
	}
	t.outdateReminder(t.nodes[s.Holder])
	if t.leaderState != nil {
		s.ownDeadline = t.Deadline(s)
		t.leaderState.promises.Unrenewable(t.nodes[s.Holder])
	} else {
		s.ownDeadline = now.Add(s.timeLeft(remaining))
	}
}

// timeLeft is how long a lease can last that will not be renewed, given how long the longest of its node's can.
func (s *Shard) timeLeft(longest time.Duration) time.Duration {
	return min(longest, mono.AtLeast(s.ttl))
}

// storedTimeLeft is how long a lease can last unless it is renewed, by what the log has last said.
func (t *Table) storedTimeLeft(s *Shard) time.Duration {
	n, left := t.nodes[s.Holder], mono.AtLeast(s.ttl)
	if n.Suspected() && s.HeldBy(n) {
		left = min(left, time.Duration(n.SuspectRemainingNs))
	}
	if n.RemindedRemainingNs != 0 && t.unrenewable(s) {
		left = min(left, time.Duration(n.RemindedRemainingNs))
	}
	return left
}

// ApplyWarn notes that a suspicion or an expiry may follow. See interim.go.
func (t *Table) ApplyWarn(m *wire.Warn) {
	if n := t.NodeNamed(m.Node); n != nil {
		t.EditNode(n).Warned = true
		n.visit.lookedAt = 0 // The sweep put off its last look at the node's leases until this warning was applied.
		t.reschedule(n)
	}
}

// ApplyClear lifts a warning, and any suspicion with it.
func (t *Table) ApplyClear(now mono.Instant, m *wire.Clear) {
	if n := t.NodeNamed(m.Node); n != nil {
		if n.Suspected() {
			t.NoteReturn(now, n)
		}
		t.EditNode(n).Warned = false
		n.SuspectRemainingNs = 0
		t.survey(n)
	}
}

// ApplySuspect makes a node's leases unrenewable, and starts their countdown.
func (t *Table) ApplySuspect(now mono.Instant, m *wire.Suspect) {
	n, refusal := t.Current(m.Node, m.Incarnation)
	if refusal == nil {
		t.prefetchGrants(n.Held)
	}
	// A grant that was on its way when the suspicion was decided is not covered by its remaining time.
	uncovered := func(id ShardID) bool { return t.Shard(id).Token > Token(m.AsOf) }
	if refusal != nil || n.Suspected() || slices.ContainsFunc(n.Held, uncovered) {
		return
	}
	t.startCountdown(now, n, time.Duration(m.RemainingNs))
	t.noteMissed(now, n)
	t.EditNode(n).SuspectRemainingNs = max(m.RemainingNs, 1)
	t.survey(n)
	if t.leaderState != nil {
		t.listDoomed(n)
	}
}

// ApplyExpire ends the leases that a leader has found to have run out.
func (t *Table) ApplyExpire(now mono.Instant, m *wire.Expire) {
	var room [Batch]ShardID
	var ids []ShardID
	for i, token := range m.Tokens {
		if i%Batch == 0 {
			ids = t.tokens.Shards(m.Tokens[i:min(i+Batch, len(m.Tokens))], room[:])
			t.Prefetch(ids)
		}
		if i > 0 {
			t.revision++ // A watcher may resume between any two changes.
		}
		if id := ids[i%Batch]; id != 0 && t.Shard(id).Token == Token(token) {
			t.vacate(now, id, Lost)
		}
	}
}
