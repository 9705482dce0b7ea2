package peers

import (
	"slices"
	"time"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/membership"
	"tenure/internal/core/timing"
)

// Whether a server is there is asked in two ways. InTouch is for what can be done this moment, and is quick to say no.
// Live is for what is costly to give up, such as a log that is kept or a server that is waited for, and errs towards yes.

// A late tick counts for no more than this. We were not running, and what we would have heard may be waiting to be
// read. It counts for something, so that a server which runs in slices notices a death in a few of them.
const maxTickGap = 4 * timing.Tick

// A mass event is one that changes shards more often than this.
const perShard = 250 * time.Microsecond

// Woke takes the time since the last tick.
func (t *Table) Woke(gap time.Duration) {
	t.ran += min(gap, maxTickGap)
	t.tickedAt = t.env.Now
	if gap >= timing.Live {
		t.thawsUntil = t.env.Now.Add(2 * timing.Gossip)
	}
}

// Thawing reports whether we have only just woken from a long pause, so that what we read may be of any age.
func (t *Table) Thawing() bool {
	return t.env.Since(t.tickedAt) >= timing.Live || t.env.Now < t.thawsUntil
}

// Ran is for how long this replica has been running. Silences are measured on this clock.
func (t *Table) Ran() time.Duration { return t.ran }

// JustWoken reports whether a tick is overdue, in which case much may be waiting to be read.
func (t *Table) JustWoken() bool { return t.env.Since(t.tickedAt) > maxTickGap }

// Pulsed takes a sign of life from a server's links, which wait for no loop. So a long turn is not a death. But a loop that
// has said nothing for as long as a leader may stall is of no use, however well the rest of its process runs.
func (t *Table) Pulsed(id uint64) {
	if p := t.peers[id]; p != nil && t.ran-p.spokeAt < t.Stall()<<t.doublings+t.Burden() {
		p.signAt = t.ran
	}
}

// Stall is timing.Stall, unless the operator has asked for so long a timeout that this would cut it short.
func (t *Table) Stall() time.Duration { return max(timing.Stall, 2*t.timeout) }

// HungUp notes that a server has closed its connection.
func (t *Table) HungUp(id uint64) { t.Get(id).hungUp = true }

// Silence is for how long we have run without a sign of a server.
func (t *Table) Silence(id uint64) time.Duration {
	switch p := t.Get(id); {
	case id == t.env.ID:
		return 0
	case !p.Heard || p.hungUp:
		return membership.Forever
	default:
		return t.ran - p.signAt
	}
}

// SetDoublings takes how many times the election has doubled its limit on silence. A server that was already given up stays so until it
// speaks. A longer limit would otherwise bring it back to life, to be backed and accused again, which would double the limit again.
func (t *Table) SetDoublings(n int) {
	if n > t.doublings {
		for _, p := range t.others {
			p.hungUp = t.Silence(p.ID) > t.Timeout(p.ID)
		}
	}
	t.doublings = n
}

// SetLateness takes how late this process has lately been to send or read a pulse, for being busy.
func (t *Table) SetLateness(late time.Duration) { t.lateness = late }

// Saturation is the time to allow a server for having more work than CPU. A successor would have the same work, so that is no reason
// to replace it. The next pulse may well be later than the last, and we may be as late in reading it.
func (t *Table) Saturation(id uint64) time.Duration {
	return min(3*max(t.lateness, time.Duration(t.Get(id).Gossip.GetLatenessNanos())), timing.Stall)
}

// Changed takes how many shards the entries that have just been applied have changed.
func (t *Table) Changed(shards int) {
	t.burdenedUntil = min(max(t.burdenedUntil, t.env.Now).Add(time.Duration(shards)*perShard), t.env.Now.Add(timing.Promise))
}

// Burden is the time to allow every server for a mass event, such as a drain or a lost zone. That makes turns long and fills the log's
// queues, and a successor would have to begin the same work again. It goes by the log, so all agree, and no ill server can claim it.
func (t *Table) Burden() time.Duration {
	return min(max(0, t.burdenedUntil.Sub(t.env.Now)), timing.Stall)
}

// Timeout is how long a server may be silent. One that runs in slices says how long it is frozen between them, and may gossip only once in a slice.
func (t *Table) Timeout(id uint64) time.Duration { return t.timeoutAfter(id, t.doublings) }

func (t *Table) timeoutAfter(id uint64, doublings int) time.Duration {
	return max(t.timeout<<doublings, time.Duration(t.Get(id).Gossip.GetPauseNanos())*3/2+timing.Gossip, t.Saturation(id))
}

// hears returns the servers to name in gossip as heard. It allows for a round of that to be lost.
func (t *Table) hears() (ids []uint64) {
	for _, p := range t.others {
		if t.Silence(p.ID) <= t.Timeout(p.ID)+timing.Gossip {
			ids = append(ids, p.ID)
		}
	}
	return ids
}

// HearsUs reports whether a server was a member, and had heard from us, when it last said.
func (t *Table) HearsUs(id uint64) bool {
	g := t.Get(id).Gossip
	return id == t.env.ID || g.GetStage() == pb.Description_MEMBER && slices.Contains(g.Hears, t.env.ID)
}

// InTouch reports whether a server is a member that we could count on at this moment.
func (t *Table) InTouch(id uint64) bool { return t.Silence(id) <= t.Timeout(id) && t.HearsUs(id) }

// Outdated reports whether another server's last gossip is older than its silence may be. Any envelope puts it in touch again after a cut.
func (t *Table) Outdated(id uint64) bool {
	return id != t.env.ID && t.ran-t.Get(id).gossipedAt > t.Timeout(id)
}

// Live reports whether a server is probably running.
func (t *Table) Live(id uint64) bool {
	p := t.Get(id)
	return id == t.env.ID || p.Heard && t.ran-p.spokeAt < max(timing.Live, 2*t.Timeout(id))
}

// WorthAwaiting is Live, but for the doublings since the server last spoke. Its own silence may have caused those.
func (t *Table) WorthAwaiting(id uint64) bool {
	p := t.Get(id)
	return t.Live(id) && t.ran-p.spokeAt < max(timing.Live, 2*t.timeoutAfter(id, p.doublingsThen))
}

// Linked reports whether two servers hear each other, by the word of both.
func (t *Table) Linked(a, b uint64) bool {
	hears := func(id, other uint64) bool {
		if id == t.env.ID {
			return t.Live(other)
		}
		return t.Live(id) && slices.Contains(t.Get(id).Gossip.GetHears(), other)
	}
	return a == b || hears(a, b) && hears(b, a)
}
