package client

import (
	"context"

	"tenure/internal/core/holder"
)

type lastKey struct{}

// LastUnder returns the token whose release waits for the call of [Config.Progress] or [Config.Position] that was given ctx, or zero for
// any other call. The answer is the holder's last word. A position binds the successor. [ErrReplicaDown] lets the shard go on without one,
// and suits a replica that has died or never led under that token. Any other error makes the shard wait for this node.
func LastUnder(ctx context.Context) uint64 {
	token, _ := ctx.Value(lastKey{}).(holder.Token)
	return uint64(token)
}

// tellLastPositions takes leases whose holders have stopped, and that are about to be released by plan. The node may be gone before
// it could be canvassed. If a reading fails, or has not returned by the last moment of Close, the cluster is told so,
// and gives the shard to no replica that may be behind.
func (n *Node) tellLastPositions(ctx context.Context, tokens ...holder.Token) {
	if !n.cfg.positions() {
		return
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(n.lastMoment, cancel)()
	var reading []<-chan struct{}
	n.stepWithOthers(func(Instant) {
		for _, token := range tokens {
			switch g := n.grants[token]; {
			case g == nil:
			case n.cfg.Tuning.Inline:
				n.core.TellLast(token, n.cfg.read(context.WithValue(ctx, lastKey{}, token), g.shard))
			default:
				if g.lastRead == nil {
					g.lastRead = make(chan struct{})
					go n.readLast(context.WithoutCancel(ctx), token, g, g.restarts, true) // Others may wait for the same reading.
				}
				reading = append(reading, g.lastRead)
			}
		}
	})
	for _, read := range reading {
		if await(ctx, read) != nil {
			n.stepWithOthers(func(Instant) { n.tellLast(holder.Reading{Failed: true}, tokens...) })
			return
		}
	}
}

// readLast reads the run of the replica that follows so many restarts. If another restart voids the first reading, the next run is read.
// That is done only once, since a Progress may itself report a restart at every call.
func (n *Node) readLast(ctx context.Context, token holder.Token, g *grant, restarts int, first bool) {
	tell := func(last holder.Reading) {
		n.stepWithOthers(func(Instant) {
			if g.restarts != restarts {
				if first {
					go n.readLast(ctx, token, g, g.restarts, false)
					return
				}
				last = holder.Reading{Failed: true}
			}
			n.tellLast(last, token)
			close(g.lastRead)
		})
	}
	reading, cancel := context.WithCancel(context.WithValue(ctx, lastKey{}, token))
	defer cancel()
	defer context.AfterFunc(n.life, cancel)()
	n.readUnlessHung(reading, g.shard, tell, func() { tell(holder.Reading{Failed: true}) })
}

// tellLast is called with the lock.
func (n *Node) tellLast(last holder.Reading, tokens ...holder.Token) {
	unread := 0
	for _, token := range tokens {
		if n.core.TellLast(token, last) && last.Unread() {
			unread++
		}
	}
	if unread > 0 {
		go n.cfg.Cluster.log().Warn("some last positions could not be read, so their shards will wait for this node", "node", n.cfg.Name, "shards", unread)
	}
}
