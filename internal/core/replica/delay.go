package replica

import (
	"slices"
	"time"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/membership"
	"tenure/internal/core/mono"
)

const (
	// A disk that keeps a server waiting for this long puts the 2 s promise at risk.
	stallTime = 500 * time.Millisecond
	// One server is slower than another only if it waits this many times as long. Equal disks can differ by
	// two: a write that just misses one sync waits for it, and then for its own.
	slowerBy = 4
)

// syncTimes remembers how long the last few writes to the log took.
type syncTimes struct {
	recent  [9]time.Duration // The newest first.
	endedAt mono.Instant
	// The median, which a stall or two does not move.
	usual time.Duration
}

func newSyncTimes(usual time.Duration) syncTimes {
	s := syncTimes{usual: usual}
	for i := range s.recent {
		s.recent[i] = usual
	}
	return s
}

func (s *syncTimes) add(now mono.Instant, took time.Duration) {
	copy(s.recent[1:], s.recent[:])
	s.recent[0] = took
	s.endedAt = now
	sorted := s.recent
	slices.Sort(sorted[:])
	s.usual = sorted[len(sorted)/2]
}

// expected counts a write that has only just ended, or the first of several equally slow disks to finish
// would look quick to those that have not.
func (s *syncTimes) expected(now mono.Instant) time.Duration {
	if now.Sub(s.endedAt) < stallTime {
		return max(s.usual, s.recent[0])
	}
	return s.usual
}

// syncWait is how long the oldest write to the log has been under way.
func (r *Replica) syncWait() time.Duration {
	if len(r.appends) == 0 {
		return 0
	}
	return r.now.Sub(r.appends[0].since)
}

// logWait counts reads too. A leader that cannot read its log for a follower may commit nothing, and then
// have nothing to write.
func (r *Replica) logWait() time.Duration {
	if r.log == nil || len(r.log.fetching) == 0 {
		return r.syncWait()
	}
	return max(r.syncWait(), r.now.Sub(r.fetchedAt))
}

func (r *Replica) diskWait() time.Duration {
	wait := r.logWait()
	if len(r.updates) > 0 {
		wait = max(wait, r.now.Sub(r.updates[0].since))
	}
	if len(r.queries) > 0 {
		wait = max(wait, r.now.Sub(r.queriedAt))
	}
	return wait
}

// stuck tells a log that has stopped from one that is slow.
func (r *Replica) stuck() bool { return r.logWait() > stallTime+slowerBy*r.syncs.usual }

// delay is how long this server may well keep a write waiting. It is what others must beat.
func (r *Replica) delay() time.Duration {
	return max(r.diskWait(), r.syncs.expected(r.now), r.provenDelay())
}

// provenDelay is what may be held against this server. A wait counts only while the process runs, since its
// end may be waiting to be read. One that is stopping is as good as stalled.
func (r *Replica) provenDelay() time.Duration {
	if r.stopping {
		return stallTime + r.now.Sub(r.stoppingSince)
	}
	return min(r.diskWait(), r.watchedWait)
}

// watchDisk takes the time since the last tick.
func (r *Replica) watchDisk(gap time.Duration) {
	r.watchedWait = min(r.diskWait(), r.watchedWait+min(gap, 4*TickEvery))
}

func (r *Replica) delayOf(id uint64) time.Duration {
	if id == r.id {
		return r.delay()
	}
	return time.Duration(r.peer(id).gossip.GetDelayNanos())
}

// quorumDelay is how long a write would wait for the disks of a majority, drawn from the given servers.
func (r *Replica) quorumDelay(config *pb.Configuration, among func(id uint64) bool) time.Duration {
	return membership.QuorumWait(config, func(id uint64) time.Duration {
		if !among(id) {
			return membership.Forever
		}
		return r.delayOf(id)
	})
}

// outclassed is the one reason to pass over a server that is there and willing to lead: it would keep
// writes waiting for longer than can be tolerated, and a majority without it would do much better. When
// all are slow alike, nobody is outclassed. The newest configuration counts, since such a server may
// never bring us up to it.
func (r *Replica) outclassed(id uint64, delay, tolerated time.Duration) bool {
	others := func(other uint64) bool { return other != id && r.inTouch(other) }
	return delay > tolerated && delay/slowerBy > r.quorumDelay(r.known, others)
}

// usualCommit is how long a write usually waits for disks: the leader's, and a majority's.
func (r *Replica) usualCommit() time.Duration {
	if r.state == nil {
		return 0
	}
	usual := func(id uint64) time.Duration {
		switch {
		case id == r.id:
			return r.syncs.usual
		case r.live(id):
			return time.Duration(r.peer(id).gossip.GetSyncNanos())
		}
		return membership.Forever
	}
	wait := membership.QuorumWait(r.state.Members.Config(), usual)
	if r.leader != 0 {
		wait = max(wait, usual(r.leader))
	}
	if wait == membership.Forever {
		return 0 // Nothing will commit, and there is no use in waiting for it.
	}
	return wait
}
