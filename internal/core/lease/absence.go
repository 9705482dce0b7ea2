package lease

import (
	"time"

	"tenure/internal/core/mono"
	"tenure/internal/core/timing"
)

// To choose a holder, a leader needs to know how the last lease ended, and which nodes have just come back. Every server notes
// that as it applies the log, so an election loses none of it. It is not stored, and none of it bears on safety.

// An Ending is how a vacant shard's last lease ended.
type Ending uint8

const (
	Unknown     Ending = iota // The shard has had no lease, or this server has restarted since.
	Lost                      // It ran out, or its holder was proven dead.
	TooLate                   // It was revoked because its holder's answers came too late.
	Released                  // Its holder released it, and gave no reason.
	ReplicaDown               // It was released because the replica had stopped.
	NeverLed                  // It was released because the promotion had failed.
	HandedOver                // It was released by plan, or for a move.
	Ousted                    // An operator revoked it.
)

// VacatedAt is when the last lease of a vacant shard ended, if its Ending is known.
func (s *Shard) VacatedAt() mono.Instant { return s.ownDeadline }

// An Absence is a time in which a node could not be heard, and that is over.
type Absence struct {
	Ended  mono.Instant
	Length time.Duration // By the true clock, since a Clock stands still while the servers are away.
}

// A Restart is a registration of a node that has had one before. A node that stops in good order, or is proven dead, stands for nothing,
// so that it is missing shows only in the number of a shard's candidates.
type Restart struct {
	At      mono.Instant
	Company int // The most candidates that any of its shards had, or the greatest int if this server never saw it stand. Zero if there was no restart.
}

// A fleet that has been away is all back within about this long, so absences that end within it are one event.
const OneReturn = 10 * time.Second

// followedBy returns the absence to remember after another one. A short absence just after a long one must not hide the long one.
func (a Absence) followedBy(next Absence) Absence {
	if next.Length == 0 || next.Length < a.Length && next.Ended.Sub(a.Ended) < OneReturn {
		return a
	}
	return next
}

// returns is what is known of the whole fleet's absences.
type returns struct {
	outage Absence // The last time in which the servers were away.
	// When a node last came back, how many had done so in quick succession, and when that last made a crowd.
	latest    mono.Instant
	inARow    int
	crowdedAt mono.Instant
}

// NoteOutage records a time in which the cluster did not serve.
func (t *Table) NoteOutage(a Absence) {
	t.returns.outage = t.returns.outage.followedBy(a)
}

// Outage is the last time in which no node could be heard, because the servers were away.
func (t *Table) Outage() Absence { return t.returns.outage }

// CrowdReturnedAt is when a node last came back as one of a crowd.
func (t *Table) CrowdReturnedAt() mono.Instant { return t.returns.crowdedAt }

// Returning reports whether nodes are still coming back from an outage of the servers that was longer than any election.
// Those that are back within a second have not been missed, so it is true for that long in any case.
func (t *Table) Returning(now mono.Instant) bool {
	r := &t.returns
	return r.outage.Length > timing.Promise && now.Sub(r.outage.Ended) < OneReturn && now.Sub(max(r.outage.Ended.Add(crowdGap), r.latest)) < crowdGap
}

// So many nodes, each coming back within crowdGap of the last, may be holding up others by their handshakes.
const crowdSize, crowdGap = 32, time.Second

func (r *returns) count(now mono.Instant) {
	if now.Sub(r.latest) > crowdGap {
		r.inARow = 0
	}
	r.latest = now
	r.inARow++
	if r.inARow >= crowdSize {
		r.crowdedAt = now
	}
}

// LastHeard is when the node last gave a sign of life, or else about when this leader took office.
func (n *Node) LastHeard() mono.Instant {
	if n.Expected() {
		return max(n.heard, n.awaited)
	}
	return n.missedSince
}

// noteMissed records when a node was last heard. It is called just before the log suspects the node, or ends its incarnation.
func (t *Table) noteMissed(now mono.Instant, n *Node) {
	switch {
	case !n.Expected():
	case t.leaderState != nil:
		n.missedSince = n.heard
	default:
		n.missedSince = now.Add(-n.patience())
	}
}

// NoteReturn records that a node is back from an absence, if it was away. It must be called before the sign of life changes the node.
func (t *Table) NoteReturn(now mono.Instant, n *Node) {
	if length := now.Sub(n.LastHeard()) - n.patience(); length > 0 && (t.leaderState != nil || !n.Expected()) {
		n.Absence = n.Absence.followedBy(Absence{now, length})
		t.returns.count(now)
	}
}

// HeardAt is LastHeard by this server's own count, whatever the log says.
func (n *Node) HeardAt() mono.Instant { return n.heard }
