package client

import (
	"cmp"
	"context"
	"slices"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/holder"
)

// Restarted says that the replicas of some shards have restarted under this Node, and so may have lost data. Call it before they can be read
// again. Nothing that was read before counts, and the node declines those shards until the cluster has heard. A replica that has restarted
// counts towards no [Quorum] until its holder has been read again.
//
// It takes effect at once, whatever it returns, and the telling goes on as that of Stand does. That is so until the Node has ended, even
// while it closes.
//
// It does not end a token's first Lease once the program has been given that, since a promotion may restart its replica on purpose. So release
// that Lease if the replica has led under it. Any other use of the token would rest on the run before, so a Lease that has resumed ends, none
// resumes later, and the token is released.
func (n *Node) Restarted(ctx context.Context, shards ...string) error {
	var invalid error
	var valid []string
	restarted := make(map[string]bool, len(shards))
	for _, shard := range shards {
		if refusal := pb.ValidName("shard", shard); refusal != nil {
			invalid = refusal
		} else if !restarted[shard] {
			restarted[shard] = true
			valid = append(valid, shard)
		}
	}
	var waiters []*waiter
	n.step(func(now Instant) {
		for some := range slices.Chunk(valid, pb.MaxShards) {
			waiters = append(waiters, n.waiterFor(n.core.Restarted(now, some)))
		}
		for token, g := range n.grants {
			if !restarted[g.shard] {
				continue
			}
			if g.restarts++; g.unclaimed || g.resumed && g.current != nil {
				n.forfeit(token, g)
			}
		}
	})
	return cmp.Or(n.finishAll(ctx, waiters), invalid)
}

// forfeit gives up a token whose replica has restarted, in place of a promotion which no choice
// has checked. The release waits for the shard's OnLease to return, since that may still be demoting.
func (n *Node) forfeit(token holder.Token, g *grant) {
	if g.retired != nil || n.grants[token] != g {
		return
	}
	g.retire(ErrReleased)
	unused, returned := &Lease{node: n, shard: g.shard, token: token}, n.handlers[g.shard]
	go n.cfg.Cluster.log().Warn("releasing a lease whose replica has restarted", "node", n.cfg.Name, "shard", g.shard)
	go func() {
		if returned == nil || await(n.life, returned) == nil {
			_ = unused.Release(context.Background()) // It goes on by itself.
		}
	}()
}
