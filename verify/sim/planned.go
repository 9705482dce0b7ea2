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
	t.requirePrimary(t.ttl + returnTime)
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
	primary.Do((*holder.Node).Close)
	t.Run(world.Promptly)
	primary.Position = 0
	t.start(primary, primary.Name, 0)
	t.mayElect(world.Promptly)
	t.Run(t.ttl + returnTime)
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
		t.ask(&pb.ForgetRequest{Node: primary.Name})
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
