package leader

import (
	"log/slog"
	"math"
	"slices"
	"strings"
	"time"

	"tenure/internal/core/backpressure"
	"tenure/internal/core/membership"
	"tenure/internal/core/mono"
	"tenure/internal/core/timing"
)

const (
	// A byte that is put takes up to four of a server's room: in the log's write-ahead log, in the log, in the state, and
	// in what is kept free for a copy of that. What we know of a disk may be two periods old. So each period may spend an eighth of
	// the room, and puts slow down as disks fill instead of overshooting. With a gigabyte that is more than any cluster can write.
	roomPeriod, roomShare = 2 * timing.Gossip, 8
	// Servers that run out cut their logs and compact their states. Puts are asked to wait this long for that.
	reclaimTime = time.Second
	// Leases and candidacies are paid for from the reserve. But one node's share of the table can take 200 MB, so once this much
	// of it has gone, a node that has thousands of either gets no more.
	maxOverdraft = 64 << 20
	// Beyond that, a leader still pays for some twenty thousand failovers under `tenure hold`: it may be anything that has filled
	// the disks. There is a limit because an intent for each shard that there has ever been could use up the rest.
	lastIntents = 8 << 20
)

// room keeps puts from filling the servers' disks. Every server stores the same, so they would all stop together, and
// none could start again in order to delete anything. Each says how much it has beyond its reserve, which is for leases,
// deletes and restarts. None of this is replicated: the leader's verdict goes in the log with the put.
type room struct {
	*Post
	budget    int64 // What is left for this period.
	renewedAt mono.Instant
	spentAt   mono.Instant // Since when there has been no room, or mono.Never.
	full      bool         // For so long that puts are refused.
	overdrawn bool
	onIntents int                         // How many bytes have gone on them since it was last not overdrawn.
	intentsBy backpressure.Buffer[string] // The same, by node.
}

func newRoom(p *Post) room {
	r := room{Post: p, spentAt: mono.Never}
	r.renew()
	return r
}

func (r *room) tick() {
	if r.Env.Since(r.renewedAt) >= roomPeriod {
		r.renew()
	}
}

func (r *room) renew() {
	r.renewedAt = r.Env.Now
	left := r.ofMajority()
	r.overdrawn = left < -maxOverdraft
	if !r.overdrawn {
		r.onIntents, r.intentsBy = 0, backpressure.Buffer[string]{}
	}
	r.budget = left / roomShare
	if r.budget > 0 {
		r.spentAt = mono.Never
	} else {
		r.spentAt = min(r.spentAt, r.Env.Now)
	}
	was := r.full
	r.full = r.spentAt <= r.Env.Now.Add(-reclaimTime)
	switch {
	case r.full && !was:
		r.Env.Note(slog.LevelError, "refusing puts: no majority has room on its disks; delete metadata, or enlarge the disks")
	case was && !r.full:
		r.Env.Note(slog.LevelInfo, "taking puts again")
	}
}

// spend reports whether a put of so many bytes may go in the log now.
func (r *room) spend(bytes int) bool {
	if r.budget <= 0 {
		return false
	}
	r.budget -= int64(bytes)
	return true
}

// spendOnIntent reports whether the reserve pays for one of so many bytes. A node may take as much as it leaves to the others.
func (r *room) spendOnIntent(node string, bytes int) bool {
	if !r.overdrawn {
		return true
	}
	if !r.intentsBy.Take(strings.Clone(node), bytes, lastIntents-r.onIntents) { // The name points into a message.
		return false
	}
	r.onIntents += bytes
	return true
}

// ofMajority is the most that a majority of the voters has, among those that are up. One full disk is a minority's fault like
// any other, and stops nobody's writes until the cluster depends on it.
func (r *room) ofMajority() int64 {
	least := int64(math.MaxInt64)
	for _, voters := range membership.Deciders(r.State.Members.Config()) {
		var rooms []int64
		for _, s := range voters {
			if r.Peers.Live(s.Id) {
				rooms = append(rooms, r.ofServer(s.Id))
			}
		}
		if len(rooms) > 0 { // With less than a majority in sight, the others may be back at any moment, and no emptier.
			slices.Sort(rooms)
			least = min(least, rooms[max(0, len(rooms)-(len(voters)/2+1))])
		}
	}
	return least
}

// leansOnOthers reports whether puts go on only because the other voters have room, so that they might end if one of those were stopped.
// Once they have ended it is false: if every server were unready, nobody could be sent a delete.
func (r *room) leansOnOthers(id uint64) bool { return r.ofServer(id) <= 0 && r.ofMajority() > 0 }

// ofServer takes a server that cannot measure its disk to have room.
func (r *room) ofServer(id uint64) int64 {
	said := r.Room
	if id != r.Env.ID {
		said = nil
		if g := r.Peers.Get(id).Gossip; g != nil {
			said = g.Room
		}
	}
	if said == nil {
		return math.MaxInt64
	}
	return *said
}
