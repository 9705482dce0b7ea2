package lease

import (
	"time"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/mono"
	"tenure/internal/core/timing"
)

// A process does not take a name from a live one. It may be a copy of the machine with old data, and it would depose the primary.
// So the leader keeps its registration out of the log until the old process is known to have gone: it has missed two heartbeats, has been
// deregistered, or has given up all that it had. A copy may come during any silence, so a process that cannot be the holder's restart also
// waits until the holder's leases have nearly run out. If the old one is heard again meanwhile, the registration is refused for good.
//
// Exclusion does not rest on this, since the leases of a superseded process are waited out.

// A process's last calls may arrive this long after it has died or left, so they do not show that it lives.
const stragglers = 2 * maxCredit

// A Contest is one registration's wait for a name. It lasts through the request's retries, and ends with the term.
type Contest struct {
	node        *Node
	incarnation uint64
	request     uint64
	nameLock    uint64
	began       mono.Instant
	firstBeat   mono.Instant // The first since then that has been seen.
}

// A presence is what this leader knows of a process, beyond when it was last heard.
type presence uint8

const (
	unknown presence = iota // It has not been heard since it registered, or since the election. Only its silence can show that it has gone.
	present
	parted // It has nothing, by its own doing, and has not been heard since.
)

// tenancy is what a server knows of the process that has a name. It is not replicated.
type tenancy struct {
	presence presence
	// When it last sent a call that only the process itself sends.
	beat mono.Instant
	// A call that comes before this instant may have been sent before the process parted.
	leavingUntil mono.Instant
	// When a process that waits for the name last asked for it, or will ask again. The node counts as heard until then. Otherwise it would
	// seem dead in the middle of a restart, and a replica that is behind could be chosen in its place.
	awaited mono.Instant
	contest *Contest // The latest.
}

// newTenancy is that of a process that has just registered. One that has named no interval has promised no heartbeat, and has nothing yet.
func newTenancy(n *Node) tenancy {
	if n.HeartbeatIntervalNs == 0 {
		return tenancy{presence: parted}
	}
	return tenancy{}
}

// onTakingOffice keeps only what the Interim has heard. A follower hears no heartbeat, so a parting that it has applied may be long over.
func (t tenancy) onTakingOffice() tenancy {
	if t.presence == present {
		return tenancy{presence: present}
	}
	return tenancy{}
}

// NoteParting records that a node has just released a lease or changed its candidacies, and so may be stopping.
func (n *Node) NoteParting(now mono.Instant) {
	if n.idle() {
		n.presence = parted
		n.leavingUntil = now.Add(stragglers)
	}
}

// NoteAsking records that a node asks for a lease, and so is not stopping.
func (n *Node) NoteAsking() {
	n.presence = present
	n.leavingUntil = 0
}

func (n *Node) idle() bool {
	standing, _ := n.Candidacies()
	return n.usable == 0 && standing == 0
}

// noteLife records that a call has come from the node's current incarnation.
func (n *Node) noteLife(now mono.Instant) {
	n.heard = now
	if now >= n.leavingUntil {
		n.presence = present
	}
	// A candidate sends heartbeats, and only those are surely its own: the watchdog of `tenure hold` renews by name for one that has died.
	if standing, kept := n.Candidacies(); n.HeartbeatIntervalNs == 0 || standing+kept == 0 {
		n.beat = now
	}
}

// reservedUntil is when a holder's name may go to a process with another lock than the holder's, which may be a copy beside it. That
// leaves the process two heartbeats in which to stand before the shards fall vacant, as it must if it is the holder after a reboot.
func (o *LeaderState) reservedUntil(n *Node, nameLock uint64) mono.Instant {
	if n.usable > 0 && n.NameLock != 0 && nameLock != 0 && nameLock != n.NameLock {
		for _, id := range n.Held {
			if s := o.Shard(id); s.HeldBy(n) {
				return o.Deadline(s).Add(-n.patience())
			}
		}
	}
	return mono.LongAgo
}

// keepsName is the rule for whether the node's current process counts as live against a successor.
func (o *LeaderState) keepsName(now mono.Instant, n *Node, nameLock uint64) bool {
	switch {
	case n.Deregistered, n.idle() && n.presence == parted:
		return false
	case o.heardThrough(now, n) <= o.reservedUntil(n, nameLock):
		return true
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
	return n != nil && n.ToldOf(r) == nil && o.keepsName(now, n, r.NameLock)
}

// Contest begins the wait of a registration that is Contested, or resumes that of an earlier copy.
func (o *LeaderState) Contest(now mono.Instant, r *pb.RegisterRequest) *Contest {
	n := o.NodeNamed(r.Node)
	if c := n.contest; c == nil || c.request != r.RequestId || c.nameLock != r.NameLock || now.Sub(n.awaited) > timing.Promise {
		n.contest = &Contest{node: n, incarnation: n.Incarnation, request: r.RequestId, nameLock: r.NameLock, began: now}
	}
	return n.contest
}

// Settle returns how much longer a contest lasts if the old process stays silent, or else the refusal that ends it.
// If it returns neither, the registration must be judged afresh.
func (o *LeaderState) Settle(now mono.Instant, c *Contest) (left time.Duration, refusal *pb.Refusal) {
	n := c.node
	switch {
	case n.Incarnation != c.incarnation || !o.keepsName(now, n, c.nameLock):
		return 0, nil
	case o.provesLife(c):
		n.contest = nil
		return 0, pb.Refuse(pb.Reason_STALE_INCARNATION, "another process is running as node %s%s, and keeps the name; "+
			"stop that one first, or give this one a name of its own", n.Name, atAddress(n.Address))
	}
	c.Await(now)
	return max(timing.Tick, max(n.heard.Add(n.patience()), o.reservedUntil(n, c.nameLock)).Sub(now)), nil
}

// provesLife reports whether the old process has shown that it runs beside the new one. Its last calls may have lain at a server that was
// paused, and then come late, but together. And one whose lock the new process has is dead, whatever comes.
func (o *LeaderState) provesLife(c *Contest) bool {
	n := c.node
	if c.firstBeat == 0 && n.beat > c.began {
		c.firstBeat = n.beat
	}
	dead := c.nameLock != 0 && c.nameLock == n.NameLock
	return !dead && n.beat.Add(-o.behind) > c.began.Add(stragglers) && n.beat.Sub(c.firstBeat) > maxCredit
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
