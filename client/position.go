package client

import (
	"context"
	"errors"
	"time"

	"tenure/internal/core/holder"
	"tenure/internal/core/timing"
)

// A call of Position that has stood still for this long is given up (see readings.go), and the replica counts as down until another has returned.
const positionTimeout = 15 * time.Second

// read asks the application about a replica.
func (n *Node) read(ctx context.Context, shard string) holder.Reading {
	position, err := n.cfg.Position(ctx, shard)
	none := errors.Is(err, ErrNoPosition)
	return holder.Reading{Position: position, None: none, Failed: err != nil && !none, Following: n.cfg.Leading != nil && !n.cfg.Leading(shard)}
}

// readUnlessHung calls exactly one of answer and hung, even if Position ignores its context. A replica that is only slow may be the furthest.
func (n *Node) readUnlessHung(ctx context.Context, shard string, answer func(holder.Reading), hung func()) {
	ctx, end := n.readings.begin(ctx, shard)
	inTime := context.AfterFunc(ctx, hung)
	reading := n.read(ctx, shard)
	if ctx.Err() == nil && inTime() {
		answer(reading)
	}
	end(!reading.Failed)
}

func (n *Node) answerCanvass(now Instant, shards []string) {
	if !n.cfg.Tuning.Inline || len(shards) == 0 {
		for _, shard := range shards {
			go n.bid(shard)
		}
		return
	}
	for _, shard := range shards {
		n.core.Answer(shard, n.read(n.life, shard))
	}
	n.flush(now)
}

// bid ends a canvass exactly once.
func (n *Node) bid(shard string) {
	answer := func(r holder.Reading) { n.stepWithOthers(func(Instant) { n.core.Answer(shard, r) }) }
	n.readUnlessHung(n.life, shard, answer, func() {
		if n.Err() == nil {
			n.stepWithOthers(func(Instant) { n.core.Hung(shard) })
			n.bid(shard)
		}
	})
}

// tellLastPositions takes leases whose holders have stopped, and that are about to be released by plan. The node may be gone before
// it could be canvassed. If ctx has a deadline, this leaves some of the time for the releases.
func (n *Node) tellLastPositions(ctx context.Context, tokens ...holder.Token) {
	if n.cfg.Position == nil {
		return
	}
	if deadline, ok := ctx.Deadline(); ok {
		var cancel context.CancelFunc
		ctx, cancel = context.WithDeadline(ctx, deadline.Add(-min(time.Until(deadline)/2, timing.LastMoment)))
		defer cancel()
	}
	var reading []<-chan struct{}
	n.stepWithOthers(func(Instant) {
		for _, token := range tokens {
			switch g := n.grants[token]; {
			case g == nil:
			case n.cfg.Tuning.Inline:
				n.core.TellLast(token, n.read(ctx, g.shard))
			default:
				if g.lastRead == nil {
					g.lastRead = n.readLast(ctx, token, g.shard)
				}
				reading = append(reading, g.lastRead)
			}
		}
	})
	for _, read := range reading {
		if await(ctx, read) != nil {
			go n.cfg.Cluster.log().Warn("Close has too little time to read the last positions, so replicas that are behind may be chosen", "node", n.cfg.Name)
			return
		}
	}
}

// readLast takes only the values of ctx, since others may wait for the same reading.
func (n *Node) readLast(ctx context.Context, token holder.Token, shard string) (over <-chan struct{}) {
	ctx, end := context.WithCancel(context.WithoutCancel(ctx))
	go func() {
		defer end()
		defer context.AfterFunc(n.life, end)()
		n.readUnlessHung(ctx, shard, func(last holder.Reading) { n.stepWithOthers(func(Instant) { n.core.TellLast(token, last) }) }, end)
	}()
	return ctx.Done()
}
