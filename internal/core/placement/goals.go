package placement

import (
	"slices"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/lease"
	"tenure/internal/core/mono"
	"tenure/internal/core/timing"
)

// After a handover the standbys usually lack the last few writes. So the canvass names the final position as their goal, and each
// that is short of it answers a second time when it has got there. The other answers stand meanwhile, and the shard is granted at once.

// goalOf takes a vacancy that has a final position. Writes that have not arrived after some seconds are not worth watching for.
func (c *Chooser) goalOf(now mono.Instant, v *vacancy) *pb.Goal {
	if now.Sub(c.leaderState.Shard(v.shard).VacatedAt()) >= timing.ReplicaWait {
		return &pb.Goal{}
	}
	known := c.leaderState.Gist(v.shard).Known
	return &pb.Goal{Epoch: known.Epoch, Position: known.Offset}
}

func (b bid) closingIn() bool { return b.stage == offered && b.catchingUp }

// endRest begins the next canvass. A vacancy whose bids have stood has its candidates already, and may have gone on since.
func (c *Chooser) endRest(now mono.Instant, v *vacancy) {
	switch {
	case !v.lingers:
		c.gather(now, v)
	case !v.has(asked) && !v.has(invited):
		v.lingers = false
		c.dismiss(v)
		c.canvass(now, v)
	}
}

// concludeEarly takes a canvass that still lacks some answers. No replica has more than one at the final position, so the others
// could only even out the load. They are waited for unless they are restarting, or have had their time.
func (c *Chooser) concludeEarly(now mono.Instant, v *vacancy, s *lease.Shard) {
	worthAWait := func(b bid) bool {
		return b.stage == asked && (b.node == s.Successor || b.lost == 0 && !v.hurried && !c.aboutToStand(now, s, *s.Candidate(b.node)))
	}
	if !c.leaderState.Gist(v.shard).Final || slices.ContainsFunc(v.bids, worthAWait) {
		return
	}
	all := c.ballotOf(now, v, v.bids, nil)
	verdict := all.Choose()
	best := pick(all.offers, verdict)
	if best == nil || best.standing > sound || best.heldLast || best.failures > 0 || !all.HasEveryWrite(all.of(best.node)) {
		return
	}
	if why, _ := c.obstacleTo(now, v, all, verdict, best); why == noObstacle {
		v.obstacle = noObstacle
		c.enter(now, v, v.bid(best.node), invited)
	}
}
