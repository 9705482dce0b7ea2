package requests

import (
	"time"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/backpressure"
	"tenure/internal/core/mono"
	"tenure/internal/core/timing"
)

// Load is what a server has seen of overload since it started, for the metrics.
type Load struct {
	Credit *pb.Credit
	// Lagging says that the gap in it is for this server's own sake, and not only its leader's.
	Lagging bool
	// Expired counts the calls that waited out their time, and TooLate the answers that were ready only after that.
	Expired, TooLate uint64
	// Relayed counts the calls that other servers have passed on, and RelayWait is their total time on the way.
	Relayed   [pb.Classes]uint64
	RelayWait [pb.Classes]time.Duration
}

// load follows how long calls take, and so what credit this server's sessions have.
type load struct {
	Load
	governor backpressure.Governor
	servedAt mono.Instant // When a call last succeeded.
	ledAt    mono.Instant // When we last won a term.

	// What our sessions send goes on to the leader, so they are held to its credit too.
	leaders   *pb.Credit
	leadersAt mono.Instant // When the leader last told us of it.
}

// Lagging takes how long calls are waiting in the host.
func (t *timeliness) Lagging(by time.Duration) { t.load.governor.Lagging(by) }

// Echoed takes how long an echo from another server has spent in the network's queues.
func (t *timeliness) Echoed(queued time.Duration) { t.load.governor.Echoed(queued) }

// Holding takes for how long the oldest write has been kept out of our log.
func (t *timeliness) Holding(oldest time.Duration) { t.load.governor.Holding(oldest) }

// Confirmed takes how long a majority took to confirm that we lead.
func (t *Table) Confirmed(roundTrip time.Duration) {
	t.load.governor.Confirmed(t.env.Now, roundTrip)
	t.overtime.confirmedAsOf = t.env.Now.Add(-roundTrip)
	t.answerUnconfirmed()
}

// took notes the wait of a call that has been served, or has waited in vain. A relay leaves that to the leader, which knows
// how long its disks take and is one round trip nearer. etcd's calls and offers wait for reasons of their own, which must not cost nodes their credit.
func (t *timeliness) took(c *Call) {
	if t.local != nil && c.GetKeyspace() == nil && c.GetAccept().GetOffer() == nil {
		t.load.governor.Took(c.Kind, t.env.Since(c.Arrived))
	}
}

func (t *timeliness) tickLoad() {
	l := &t.load
	l.governor.Tick(t.env.Now, t.disks.UsualCommit())
	if t.env.Since(l.leadersAt) > timing.CallTimeout {
		l.leaders = nil
	}
	l.Credit = backpressure.Tighter(l.governor.Credit(), l.leaders)
	l.Lagging = l.governor.Credit().Gap() > 0
}

// UnqueuedCommit is how long a commit takes that waits for nothing but disks and distance. A follower has that from its leader.
func (t *timeliness) UnqueuedCommit() time.Duration {
	if t.local == nil {
		return t.disks.UsualCommit()
	}
	return t.disks.UsualCommit() + t.RoundTrip()
}

// RoundTrip is the least time that a majority has lately taken to confirm this leader.
func (t *timeliness) RoundTrip() time.Duration { return t.load.governor.RoundTrip() }

// Starved reports whether this server has long had more messages than it can take.
func (t *timeliness) Starved() bool { return t.load.governor.Starved() }

// StillWanted refuses a call whose turn has come too late to be of use, and reports whether it is still open.
func (t *Table) StillWanted(c *Call) bool {
	if !c.Answered() && !c.retried() && t.tooOld(c) {
		t.expire(c)
	}
	return !c.Answered()
}

// Load has the credit that every delivery should carry.
func (t *timeliness) Load() Load { return t.load.Load }

// serving reports whether calls have been succeeding while this one waited, and were still towards the end.
func (t *timeliness) serving(c *Call) bool {
	return t.load.servedAt > c.Arrived.Add(t.env.Since(c.Arrived)/2)
}
