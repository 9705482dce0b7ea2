package client

import (
	"context"
	"errors"
	"slices"
	"time"

	pb "tenure/api/tenure/v1"
)

// A Candidacy offers the node as the leader of a shard that it has a replica of.
type Candidacy struct {
	Shard string
	// Priority decides between candidates at the same position. The highest wins.
	Priority int32
	// Unfit means that the node must not be chosen for now.
	Unfit bool
}

// Stand adds candidacies, or replaces those for the same shards. Whenever one of the shards is
// vacant, the cluster asks its candidates for their [Config.Position], and the lease of the best
// arrives at its [Config.OnLease]. If ctx ends, the change goes on regardless.
func (n *Node) Stand(ctx context.Context, candidacies ...Candidacy) error {
	if n.cfg.OnLease == nil {
		return errors.New("a candidate needs Config.OnLease, where its leases arrive")
	}
	all := make([]*pb.Candidacy, len(candidacies))
	for i, c := range candidacies {
		all[i] = &pb.Candidacy{Shard: c.Shard, Priority: c.Priority, Unfit: c.Unfit}
	}
	for some := range slices.Chunk(all, pb.MaxShards) {
		if _, err := n.insist(ctx, func(now Instant) *Op { return n.core.Stand(now, some, nil) }); err != nil {
			return err
		}
	}
	return nil
}

// Withdraw ends candidacies. It does not release a lease that the node has.
func (n *Node) Withdraw(ctx context.Context, shards ...string) error {
	for some := range slices.Chunk(slices.Clone(shards), pb.MaxShards) {
		if _, err := n.insist(ctx, func(now Instant) *Op { return n.core.Stand(now, nil, some) }); err != nil {
			return err
		}
	}
	return nil
}

// positionTimeout bounds how long a replica that hangs can keep its shard's other candidates waiting.
const positionTimeout = time.Second

// bid answers a canvass exactly once, even if Position ignores its context.
func (n *Node) bid(shard string) {
	go func() {
		ctx, cancel := context.WithTimeout(n.life, positionTimeout)
		defer cancel()
		inTime := context.AfterFunc(ctx, func() { n.step(func(Instant) { n.core.Bid(shard, 0, false) }) })
		position, err := n.cfg.Position(ctx, shard)
		if inTime() {
			n.step(func(Instant) { n.core.Bid(shard, position, err == nil) })
		}
	}()
}
