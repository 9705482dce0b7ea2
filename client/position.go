package client

import (
	"context"
	"errors"

	"tenure/internal/core/holder"
)

// A Position says how far a replica has got. The highest Epoch is the furthest, and then the highest Offset. Both cover all
// that the replica has received, whether or not it has applied that yet.
type Position struct {
	// Epoch is the last token that the replica's data holds, or zero if it has none yet. A holder stores its [Lease.Token] in the
	// replicated data before any other write.
	Epoch  uint64
	Offset uint64
	// Unsure is how far beyond the Offset the replica may be, if it cannot tell, as after a crash. A quorum then counts it only
	// for a winner that is sure to have all of that.
	Unsure uint64
	// Bare means that the Offset is a bare number, with no Epoch. See [Config.Ordered] and [Node.Follows].
	Bare bool
}

type vacancyKey struct{}

// ForVacancy reports whether the call of [Config.Progress] or [Config.Position] that was given ctx is for a vacant shard. If its
// positions are bare numbers, or a holder may outlast its lease, the replica must then stop receiving writes before it is read.
func ForVacancy(ctx context.Context) bool { return ctx.Value(vacancyKey{}) != nil }

// read asks the application about a replica.
func (c *Config) read(ctx context.Context, shard string) holder.Reading {
	position, err := c.progress(ctx, shard)
	none := errors.Is(err, ErrNoPosition)
	return holder.Reading{
		Position: position.Offset, Unsure: position.Unsure, Epoch: position.Epoch,
		HasEpoch: !position.Bare, Ordered: position.Bare && c.Ordered, OwnsQuorum: c.OwnsQuorums,
		None: none, Failed: err != nil && !none, Down: errors.Is(err, ErrReplicaDown), Following: c.Leading != nil && !c.Leading(shard),
	}
}

// readUnlessHung calls exactly one of answer and hung, even if Progress ignores its context.
func (n *Node) readUnlessHung(ctx context.Context, shard string, answer func(holder.Reading), hung func()) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	ours := n.readings.begin(func() {
		cancel(context.DeadlineExceeded)
		hung()
	})
	if reading := n.cfg.read(ctx, shard); n.readings.end(ours) {
		answer(reading)
	}
}

func (n *Node) answerCanvass(now Instant, shards []string) {
	if len(shards) == 0 || n.core.Err() != nil {
		return
	}
	vacancy := context.WithValue(n.life, vacancyKey{}, true)
	var readings []func()
	for _, shard := range shards {
		ctx := n.life
		if n.core.ForVacancy(shard) {
			ctx = vacancy
		}
		if n.cfg.Tuning.Inline {
			n.core.Answer(shard, n.cfg.read(ctx, shard))
		} else {
			readings = append(readings, func() { n.bid(ctx, shard) })
		}
	}
	if n.cfg.Tuning.Inline {
		n.flush(now)
	} else {
		go inChain(readings)
	}
}

// inChain gives each job a goroutine, which the one before starts. None waits for another. But Go runs goroutines in the order in which
// they become ready, so if thousands were started at once, the answer to a heartbeat would wait for them all.
func inChain(jobs []func()) {
	if len(jobs) > 1 {
		go inChain(jobs[1:])
	}
	jobs[0]()
}

// bid ends a reading that the core has asked for, exactly once.
func (n *Node) bid(ctx context.Context, shard string) {
	n.readUnlessHung(ctx, shard,
		func(r holder.Reading) { n.postWithOthers(func(Instant) { n.core.Answer(shard, r) }) },
		func() { n.stepWithOthers(func(Instant) { n.core.Hung(shard) }) })
}
