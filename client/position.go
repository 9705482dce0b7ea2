package client

import (
	"context"
	"errors"
	"sync"
	"time"

	"tenure/internal/core/holder"
)

const (
	// A call of Position that has stood still for this long is given up (see readings.go), and the replica counts as down until another has returned.
	positionTimeout = 15 * time.Second
	// A planned release waits this long for the next of the last positions. The shard is unled meanwhile.
	lastPositionTimeout = time.Second
)

// read asks the application about a replica.
func (n *Node) read(ctx context.Context, shard string) holder.Reading {
	position, err := n.cfg.Position(ctx, shard)
	none := errors.Is(err, ErrNoPosition)
	return holder.Reading{Position: position, None: none, Failed: err != nil && !none, Following: n.cfg.Leading != nil && !n.cfg.Leading(shard)}
}

func (n *Node) readIn(ctx context.Context, r *round, shard string) holder.Reading {
	reading := n.read(ctx, shard)
	if !reading.Failed {
		r.succeed()
	}
	return reading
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

// bid ends a canvass exactly once, even if Position ignores its context. A replica that is only slow may be the furthest, so that is no decline.
func (n *Node) bid(shard string) {
	round := n.readings.begin()
	ctx, cancel := round.whileMoving(n.life, positionTimeout)
	defer cancel()
	inTime := context.AfterFunc(ctx, func() {
		if n.Err() == nil {
			n.step(func(Instant) { n.core.Hung(shard) })
			n.bid(shard)
		}
	})
	if reading := n.readIn(ctx, round, shard); ctx.Err() == nil && inTime() {
		n.step(func(Instant) { n.core.Answer(shard, reading) })
	}
}

// tellLastPositions takes leases whose holders have stopped, and that are about to be released by plan. The node may be gone before
// it could be canvassed. This leaves at least half of ctx's time for the releases.
func (n *Node) tellLastPositions(ctx context.Context, tokens ...holder.Token) {
	if n.cfg.Position == nil {
		return
	}
	if deadline, ok := ctx.Deadline(); ok {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, time.Until(deadline)/2)
		defer cancel()
	}
	round := n.readings.begin()
	ctx, cancel := round.whileMoving(ctx, lastPositionTimeout)
	defer cancel()
	var reading sync.WaitGroup
	n.step(func(Instant) {
		for _, token := range tokens {
			switch g := n.grants[token]; {
			case g == nil:
			case n.cfg.Tuning.Inline:
				n.core.TellLast(token, n.read(ctx, g.shard))
			default:
				reading.Go(func() {
					g.lastPosition.Do(func() {
						last := n.readIn(ctx, round, g.shard)
						n.step(func(Instant) { n.core.TellLast(token, last) })
					})
				})
			}
		}
	})
	go func() {
		reading.Wait()
		cancel()
	}()
	<-ctx.Done()
}
