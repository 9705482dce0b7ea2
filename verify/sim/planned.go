package sim

import (
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/holder"
	"tenure/verify/sim/world"
)

// These mishaps mix an operator's commands with faults and restarts. None accepts a loss, so the true positions decide each grant.

// handOver drains the primary or moves its shard, and then perhaps the primary dies, or the target catches up.
func (t *trial) handOver() {
	primary, target := t.db.Replicas[0], pick(t.run, t.db.Replicas[1:]...)
	primary.Demotion = pick(t.run, 0, 8*time.Second)
	if t.Chance(0.5) {
		t.ask(&pb.DrainRequest{Node: primary.Name})
	} else {
		t.ask(&pb.MoveRequest{Shard: t.db.Shard, Node: target.Name})
	}
	t.mayElect(2 * time.Second)
	switch t.Rand.IntN(3) {
	case 0:
		primary.Gone = true
		primary.Kill()
	case 1:
		t.Run(time.Second)
		target.Position = primary.Position
	}
	t.Run(world.Promptly)
	t.requirePrimary(t.ttl + primary.Demotion + returnTime)
}

// slowDown takes the primary while the next replica is slow to find its position.
func (t *trial) slowDown() {
	primary, next := t.db.Replicas[0], t.db.Replicas[1]
	next.Slowness = t.between(time.Second, 8*time.Second)
	primary.Gone = true
	primary.Kill()
	t.mayElect(t.ttl + next.Slowness)
	t.requirePrimary(2*t.ttl + 2*next.Slowness + returnTime)
}

// emptyPausedPrimary restarts the primary on an empty disk while failovers are paused.
func (t *trial) emptyPausedPrimary() {
	primary := t.db.Replicas[0]
	t.ask(&pb.PauseRequest{Prefix: t.db.Shard, Duration: durationpb.New(time.Hour)})
	others, down := t.db.Replicas[1:], t.Chance(0.5)
	others[0].Position = primary.Position
	for _, r := range others {
		r.Down = down
	}
	if down || t.Chance(0.5) {
		primary.Stop()
	} else {
		primary.Do((*holder.Node).Close) // It gives no last position.
	}
	t.Run(world.Promptly)
	primary.Position = 0
	t.start(primary, primary.Name, 0)
	t.mayElect(world.Promptly)
	t.Run(t.ttl + returnTime)
	for _, r := range others {
		r.Down = false
	}
	t.ask(&pb.ResumeRequest{Prefix: t.db.Shard})
	t.requirePrimary(returnTime)
}

// tidyUp stops every replica, removes the primary or the shard for a moment, and starts the laggards.
func (t *trial) tidyUp() {
	primary, others := t.db.Replicas[0], t.db.Replicas[1:]
	for _, r := range t.db.Replicas {
		r.Do((*holder.Node).Close)
	}
	primary.Gone = true
	t.Run(t.ttl + rejoinTime)
	if t.Chance(0.5) {
		t.ask(&pb.ForgetRequest{Node: primary.Name, IfNoneSince: new(t.Spec().Revision())})
	} else {
		t.ask(&pb.RetireRequest{Shards: []string{t.db.Shard}, KeepMetadata: true})
		t.ask(&pb.RetireRequest{Shards: []string{t.db.Shard}, Undo: true})
	}
	for _, r := range others {
		t.start(r, r.Name, 0)
	}
	t.Run(returnTime)
	t.requireUnled(time.Second, "max_lag")
}

// restartSlowly stops the primary in good order, and starts it again after any time.
func (t *trial) restartSlowly() {
	primary := t.db.Replicas[0]
	t.mayElect(pick(t.run, 20*ms, 8*time.Second))
	primary.Stop()
	t.Run(t.between(world.Promptly, 20*time.Second))
	t.start(primary, primary.Name, 0)
	t.requirePrimary(returnTime)
}

// moveTooLate has a planned move to a laggard arrive at about the time that a dead primary's lease runs out.
func (t *trial) moveTooLate() {
	primary, next, laggard := t.db.Replicas[0], t.db.Replicas[1], t.db.Replicas[2]
	next.Slowness = time.Second
	primary.Gone = true
	primary.Kill()
	if t.Chance(0.3) {
		t.ask(&pb.RevokeRequest{Shard: t.db.Shard, Token: t.ask(&pb.GetLeaseRequest{Shard: t.db.Shard}).GetLease().GetToken()})
	}
	t.Run(t.between(t.ttl-time.Second, t.ttl+500*ms))
	t.ask(&pb.MoveRequest{Shard: t.db.Shard, Node: laggard.Name, AcceptLoss: new(false)})
	t.mayElect(time.Second)
	t.requirePrimary(2*t.ttl + returnTime)
}

// bringBackAbandoned has a primary come back with the writes that a failover gave up, and then takes its successor.
func (t *trial) bringBackAbandoned() {
	first, second, third := t.db.Replicas[0], t.db.Replicas[1], t.db.Replicas[2]
	first.Abandoned = true
	first.Kill()
	t.mayElect(t.ttl + time.Second)
	t.requirePrimary(2*t.ttl + returnTime)
	t.mayElect(pick(t.run, 0, world.Promptly))
	second.Position, third.Position = 950, 950
	t.Run(world.Promptly)
	t.start(first, first.Name, 0)
	t.Run(rejoinTime)
	second.Position, third.Position = 960, 960
	t.Run(rejoinTime)
	t.mayElect(t.ttl)
	switch t.Rand.IntN(3) {
	case 0:
		t.ask(&pb.DrainRequest{Node: second.Name})
	case 1:
		second.Stop()
	case 2:
		second.Kill()
		t.Run(3*t.ttl + returnTime)
		t.requireUnled(time.Second, "an earlier failover gave up") // A rebuilt replica beside an old reading would look the same.
		t.ask(&pb.DrainRequest{Node: first.Name})
		t.requireUnled(time.Second, "an earlier failover gave up") // A drain does not say which it is.
		first.Gone = true
		first.Kill()
	}
	t.Run(world.Promptly)
	t.requirePrimary(2*t.ttl + returnTime)
}
