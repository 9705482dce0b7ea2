package quota

import (
	"math"
	"slices"
	"time"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/membership"
	"tenure/internal/core/mono"
	"tenure/internal/core/timing"
)

const (
	// A byte that is put takes three on disk before any is given back: in the log's write-ahead log, in the log and in the
	// state. What we know of a disk may be two periods old. So each period may spend an eighth of the headroom, and puts slow
	// down as a disk fills instead of overshooting. With a gigabyte free that is more than any cluster can write.
	period, share = 2 * timing.Gossip, 8
	// Servers that are short cut their logs and compact their states. Puts wait this long for that before they are refused.
	reclaimTime = time.Second
)

// A reserve paces puts by the room that disks have beyond their reserves, which are kept for leases and deletes.
type reserve struct {
	budget    int64 // What is left for this period.
	renewedAt mono.Instant
	spentAt   mono.Instant // Since when there has been no headroom, or mono.Never.
}

func (r *reserve) tick(now mono.Instant, headroom func() int64) {
	if now.Sub(r.renewedAt) < period {
		return
	}
	r.renewedAt = now
	r.budget = headroom() / share
	if r.budget > 0 {
		r.spentAt = mono.Never
	} else if r.spentAt == mono.Never {
		r.spentAt = now
	}
}

func (r *reserve) spent(now mono.Instant) bool {
	return r.spentAt != mono.Never && now.Sub(r.spentAt) >= reclaimTime
}

func (r *reserve) spend(now mono.Instant, growth int64) Verdict {
	switch {
	case r.spent(now):
		return Refuse
	case r.budget <= 0:
		return Wait
	}
	r.budget -= growth
	return Accept
}

// headroom is the most that a majority of the voters has, among those that are up. One full disk is a minority's fault like
// any other, and stops nobody's writes until the cluster depends on it.
func (m *Meter) headroom() int64 {
	least := int64(math.MaxInt64)
	for _, voters := range membership.Deciders(m.state.Members.Config()) {
		var rooms []int64
		for _, s := range voters {
			if m.peers.Live(s.Id) {
				rooms = append(rooms, headroomOf(m.Space(s.Id)))
			}
		}
		slices.Sort(rooms)
		if spare := len(rooms) - (len(voters)/2 + 1); spare >= 0 {
			least = min(least, rooms[spare])
		}
	}
	return least
}

func headroomOf(s *pb.Space) int64 {
	if s.GetDiskBytes() == 0 {
		return math.MaxInt64
	}
	return s.FreeBytes - s.ReserveBytes
}
