package lease

import (
	"time"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/mono"
	"tenure/internal/core/timing"
)

// A process does not take a name from a live one. It may be a copy of the machine with old data, and it would depose the primary.
// So the leader keeps its registration out of the log until the old process has missed two heartbeats, has been deregistered, or
// has given up all that it had. If the old one is heard again meanwhile, the registration is refused for good.
//
// Exclusion does not rest on this, since the leases of a superseded process are waited out.

// A process's last calls may arrive this long after it has died or left, so they do not show that it lives.
const stragglers = 2 * maxCredit

// A Contest is one registration's wait for a name. It lasts through the request's retries, and ends with the term.
type Contest struct {
	node        *Node
	incarnation uint64
	request     uint64
	began       mono.Instant
}

// tenancy is what a server knows of the process that has a name, beyond when it was last heard. It is not replicated.
type tenancy struct {
	// When it last sent a call that only the process itself sends. A watchdog renews by name for one that has died.
	beat mono.Instant
	// This leader has heard the process since it registered, and since leavingUntil.
	stays bool
	// The process has released a lease or changed its candidacies. A call that comes before this instant may have been sent before it left.
	leavingUntil mono.Instant
	// When a process that waits for the name last asked for it, or will ask again. The node counts as heard until then. Otherwise it would
	// seem dead in the middle of a restart, and a replica that is behind could be chosen in its place.
	awaited mono.Instant
	contest *Contest // The latest.
}

// NoteParting records that a node has just released a lease or changed its candidacies, and so may be stopping.
func (n *Node) NoteParting(now mono.Instant) {
	if n.idle() {
		n.stays = false
		n.leavingUntil = now.Add(stragglers)
	}
}

// NoteAsking records that a node asks for a lease, and so is not stopping.
func (n *Node) NoteAsking() {
	n.stays = true
	n.leavingUntil = 0
}

func (n *Node) idle() bool {
	standing, _ := n.Candidacies()
	return n.usable == 0 && standing == 0
}

// noteLife records that a call has come from the node's current incarnation.
func (n *Node) noteLife(now mono.Instant) {
	n.heard = now
	n.stays = now >= n.leavingUntil
	if n.HeartbeatIntervalNs == 0 { // It has promised no heartbeats.
		n.beat = now
	}
}

// keepsName is the rule for whether the node's current process counts as live against a successor.
func (o *LeaderState) keepsName(now mono.Instant, n *Node) bool {
	switch {
	case n.Deregistered, n.idle() && !n.stays:
		return false
	case n.usable > 0 && now <= n.kept.Add(n.patience()): // An inherited silence is hearsay: the last leader may have heard it since.
		return true
	case n.Suspected() && o.warning[n.Name] == 0: // Otherwise it has been heard, and is about to be cleared.
		return false
	}
	// Without a warning, the next leader could renew for a holder while the registration lies in a log that is yet to come back (interim.go).
	return o.heardThrough(now, n) <= n.heard.Add(n.patience()) || n.usable > 0 && !o.forewarn(n)
}

// Contested reports whether a registration must wait for the name's current process. A copy of a registration that has taken effect never waits.
func (o *LeaderState) Contested(now mono.Instant, r *pb.RegisterRequest) bool {
	n := o.NodeNamed(r.Node)
	return n != nil && n.ToldOf(r) == nil && o.keepsName(now, n)
}

// Contest begins the wait of a registration that is Contested, or resumes that of an earlier copy.
func (o *LeaderState) Contest(now mono.Instant, r *pb.RegisterRequest) *Contest {
	n := o.NodeNamed(r.Node)
	if c := n.contest; c == nil || c.request != r.RequestId || now.Sub(n.awaited) > timing.Promise {
		n.contest = &Contest{node: n, incarnation: n.Incarnation, request: r.RequestId, began: now}
	}
	return n.contest
}

// Settle returns how much longer a contest lasts if the old process stays silent, or else the refusal that ends it.
// If it returns neither, the registration must be judged afresh.
func (o *LeaderState) Settle(now mono.Instant, c *Contest) (left time.Duration, refusal *pb.Refusal) {
	n := c.node
	switch {
	case n.Incarnation != c.incarnation || !o.keepsName(now, n):
		return 0, nil
	case n.beat.Add(-o.behind) > c.began.Add(stragglers):
		n.contest = nil
		return 0, pb.Refuse(pb.Reason_STALE_INCARNATION, "another process is running as node %s%s, and keeps the name; "+
			"stop that one first, or give this one a name of its own", n.Name, atAddress(n.Address))
	}
	c.Await(now)
	return max(timing.Tick, n.heard.Add(n.patience()).Sub(now)), nil
}

// Await notes that the registration is still wanted at an instant, which may be that of its next copy.
func (c *Contest) Await(at mono.Instant) { c.node.awaited = max(c.node.awaited, at) }

func atAddress(address string) string {
	if address == "" {
		return ""
	}
	return " at " + address
}

// ToldOf returns the answer that a copy of the request is remembered to have had, or nil.
func (n *Node) ToldOf(r *pb.RegisterRequest) *pb.RegisterResponse {
	for _, earlier := range n.Registrations {
		if earlier.RequestId == r.RequestId {
			return &pb.RegisterResponse{Incarnation: earlier.Incarnation, Kept: earlier.Kept}
		}
	}
	return nil
}
