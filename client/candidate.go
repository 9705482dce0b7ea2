package client

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"google.golang.org/protobuf/proto"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/holder/candidacy"
)

// A Candidacy offers the node as the holder of a shard that it has a replica of.
type Candidacy struct {
	Shard string
	// Priority decides between candidates at the same position. The highest wins.
	Priority int32
	// Unfit means that the node must not be chosen for now. It is still asked for its position if it is a member of a [Quorum].
	Unfit bool
	// Condition tells operators what is wrong with the replica. It bears on no choice.
	Condition ReplicaCondition
	// MaxLag, if set, keeps the shard from any replica whose [Config.Progress] is more than this behind the last that is known. The shard stays
	// unled instead, until a replica is near enough or an operator moves it. If candidates differ, the least applies to all.
	//
	// It gains a bound on the writes that a failover loses. It is off because the shard may then stay unled. Turn it on if losing writes is
	// worse than waiting. See journal/leases/choosing.md.
	MaxLag *uint64
	// Quorum, if set, is the one that the replica keeps to from its first write as the holder. Its members need not stand yet. While the cluster has
	// no quorum for the shard that it can trust, as at a first choice or after a restore, it waits for these members, and the grant logs the winner's.
	// A holder changes that with [Lease.SetQuorum]. A cluster at version 10 is told once it has been upgraded.
	Quorum Quorum
}

// A ReplicaCondition is what keeps a standby from being a full copy of its shard. The zero one says that nothing does.
type ReplicaCondition = pb.Replica_Condition

const (
	// Down says that the replica does not run.
	Down = pb.Replica_DOWN
	// NeedsRebuild says that it cannot follow the holder with the data that it has.
	NeedsRebuild = pb.Replica_NEEDS_REBUILD
	// Behind says that it runs, but does not receive the holder's writes, or receives them too slowly.
	Behind = pb.Replica_BEHIND
)

// ErrNoPosition is what a [Config.Progress] returns to say that the node can lead the shard, and that its replicas cannot lag.
// It is then never kept waiting for another candidate that might be further ahead.
var ErrNoPosition = errors.New("the replica has no position")

// ErrReplicaDown is what a [Config.Progress] returns for a replica that is known to have failed. It differs from other errors only
// for a last position: the shard then fails over as if the node had died, and does not wait for it.
var ErrReplicaDown = errors.New("the replica is down")

// Stand adds candidacies, or replaces those for the same shards. Whenever one of the shards is
// vacant, the cluster asks its candidates for their [Config.Progress], and the lease of the best
// arrives at its [Config.OnLease]. After [ErrNoAnswer], or if ctx ends, the change goes on regardless:
// call Stand again to wait for it.
//
// More than 4,096 go in parts. If the cluster has room for only some of those, the error also matches [ErrOutcomeUnknown].
func (n *Node) Stand(ctx context.Context, candidacies ...Candidacy) error {
	if n.cfg.OnLease == nil {
		return errors.New("a candidate needs Config.OnLease, where its leases arrive")
	}
	all, room := make([]*pb.Candidacy, len(candidacies)), make([]pb.Candidacy, len(candidacies))
	for i, c := range candidacies {
		room[i] = pb.Candidacy{Shard: c.Shard, Priority: c.Priority, Unfit: c.Unfit, Condition: c.Condition, Quorum: c.Quorum.message()}
		all[i] = &room[i]
		if (c.MaxLag != nil || all[i].Quorum != nil) && !n.cfg.positions() {
			return errors.New("a Candidacy with a MaxLag or a Quorum needs Config.Position or Config.Progress, by which replicas are compared")
		}
		if c.MaxLag != nil {
			all[i].MaxLag = new(*c.MaxLag)
		}
	}
	return n.changeCandidacies(ctx, all, nil)
}

// Withdraw ends candidacies. It does not release a lease that the node has. It goes on regardless, as Stand does.
func (n *Node) Withdraw(ctx context.Context, shards ...string) error {
	return n.changeCandidacies(ctx, nil, slices.Clone(shards))
}

// changeCandidacies makes a change in as many parts as it takes. They are checked together and started together, so that
// neither a bad name nor the end of ctx leaves it half done.
func (n *Node) changeCandidacies(ctx context.Context, candidacies []*pb.Candidacy, withdrawn []string) error {
	var parts []*pb.StandRequest
	for _, some := range candidacy.Parts(candidacies) {
		parts = append(parts, &pb.StandRequest{Node: n.Name(), Candidacies: some})
	}
	for some := range slices.Chunk(withdrawn, pb.MaxShards) {
		parts = append(parts, &pb.StandRequest{Node: n.Name(), Withdrawn: some})
	}
	for _, part := range parts {
		if refusal := pb.CallOf(part).Validate(); refusal != nil {
			return refusal
		}
	}
	var waiters []*waiter
	n.step(func(now Instant) {
		if n.closing || !n.lastChange.repeatedBy(parts) {
			n.lastChange = change{parts: parts}
			for _, part := range parts {
				n.lastChange.waiters = append(n.lastChange.waiters, n.waiterFor(n.core.Stand(now, part.Candidacies, part.Withdrawn)))
			}
		}
		waiters = n.lastChange.waiters
	})
	return n.finishAll(ctx, waiters)
}

// finishAll waits for the parts of a change.
func (n *Node) finishAll(ctx context.Context, waiters []*waiter) error {
	var first error
	effect, since := false, leaseClock.Now()
	for _, w := range waiters {
		_, err := n.finish(ctx, since, w)
		first = cmp.Or(first, err)
		effect = effect || err == nil || errors.Is(err, ErrOutcomeUnknown)
	}
	if first != nil && effect {
		return uncertain(first)
	}
	return first
}

// A change is a call of Stand or Withdraw, which has a waiter for each part.
type change struct {
	parts   []*pb.StandRequest
	waiters []*waiter
}

// finished forgets the change if op is its last part.
func (c *change) finished(op *Op) {
	if len(c.waiters) > 0 && c.waiters[len(c.waiters)-1].op == op {
		*c = change{}
	}
}

// repeatedBy reports whether the parts ask only for what is still under way. A caller that obeys its hints through an
// outage would otherwise queue a copy every 2 s.
func (c change) repeatedBy(parts []*pb.StandRequest) bool {
	underWay := len(c.waiters) > 0 && !c.waiters[len(c.waiters)-1].op.Done()
	return underWay && slices.EqualFunc(c.parts, parts, func(a, b *pb.StandRequest) bool { return proto.Equal(a, b) })
}
