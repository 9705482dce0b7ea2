package client

import (
	"context"
	"errors"
	"math"
	"slices"
	"strings"

	pb "tenure/api/tenure/v1"
)

// A Quorum says that every write which a shard's holder confirms is on Copies of the Members, which are the names of nodes that
// stand for the shard. The holder's own copy counts, if it is a member. A failover then waits until it can lose none of those writes.
type Quorum struct {
	Members []string
	Copies  int
}

// message returns nil for the zero Quorum.
func (q Quorum) message() *pb.Quorum {
	if q.Copies == 0 && len(q.Members) == 0 {
		return nil
	}
	return &pb.Quorum{Members: slices.Clone(q.Members), Copies: uint32(min(max(q.Copies, 0), math.MaxInt32))}
}

var errTooOld = pb.Refuse(pb.Reason_TOO_OLD, "")

// SetQuorum tells the cluster the shard's Quorum, which outlasts this lease. The zero Quorum removes it. The cluster calls
// [Config.Progress] meanwhile, which must give an epoch or an [Config.Ordered] number.
//
// What the cluster has been told must be true at every moment. So to weaken a quorum, wait for this call to succeed before telling
// the database. To strengthen one, tell the database first. A call that has failed can be repeated.
func (l *Lease) SetQuorum(ctx context.Context, quorum Quorum) error {
	return l.node.SetQuorums(ctx, map[*Lease]Quorum{l: quorum})
}

// SetQuorums is [Lease.SetQuorum] for many of the node's leases, in few calls. If it fails, some quorums may have been set.
func (n *Node) SetQuorums(ctx context.Context, quorums map[*Lease]Quorum) error {
	shards := make([]*pb.QuorumRequest_Shard, 0, len(quorums))
	for l, q := range quorums {
		if l == nil || l.node != n {
			return pb.Refuse(pb.Reason_INVALID, "SetQuorums takes only leases of node %s", n.Name())
		}
		shards = append(shards, &pb.QuorumRequest_Shard{Shard: l.shard, Token: l.Token(), Quorum: q.message()})
	}
	slices.SortFunc(shards, func(a, b *pb.QuorumRequest_Shard) int { return strings.Compare(a.Shard, b.Shard) })
	parts := pb.QuorumParts(shards)
	for _, part := range parts {
		if refusal := n.quorumCall(part, 0).Validate(); refusal != nil {
			return refusal
		}
	}
	done, err := n.awaitQuorumTurn(ctx, shards)
	if err != nil {
		return err
	}
	defer done()
	for i, part := range parts {
		if err := n.setQuorums(ctx, part); err != nil {
			return failure(err, i > 0)
		}
	}
	return nil
}

func (n *Node) quorumCall(shards []*pb.QuorumRequest_Shard, date uint64) *pb.Call {
	return pb.CallOf(&pb.QuorumRequest{Shards: shards, Node: n.Name(), Incarnation: n.Incarnation(), IfNoneSince: &date})
}

// setQuorums asks again under a newer if_none_since only while its caller still waits. So a copy that is left behind can never undo a later
// call.
func (n *Node) setQuorums(ctx context.Context, shards []*pb.QuorumRequest_Shard) error {
	for date, inDoubt := n.revision(), false; ; {
		_, err := n.do(ctx, n.quorumCall(shards, date))
		if err == nil {
			return nil
		}
		inDoubt = inDoubt || errors.Is(err, ErrOutcomeUnknown)
		if !errors.Is(err, errTooOld) || n.revision() == date {
			return failure(err, inDoubt && !errors.Is(err, ErrOutcomeUnknown))
		}
		date = n.revision()
	}
}

func (n *Node) revision() uint64 {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.core.Revision()
}

// awaitQuorumTurn waits until no other call is setting a quorum of the shards, and keeps others waiting until done is called.
func (n *Node) awaitQuorumTurn(ctx context.Context, shards []*pb.QuorumRequest_Shard) (done func(), err error) {
	n.mu.Lock()
	defer n.mu.Unlock()
	for {
		i := slices.IndexFunc(shards, func(s *pb.QuorumRequest_Shard) bool { return n.quorums[s.Shard] != nil })
		if i < 0 {
			break
		}
		other := n.quorums[shards[i].Shard]
		n.mu.Unlock()
		err := await(ctx, other)
		n.mu.Lock()
		if err != nil {
			return nil, err
		}
	}
	ours := make(chan struct{})
	for _, s := range shards {
		n.quorums[s.Shard] = ours
	}
	return func() {
		n.mu.Lock()
		defer n.mu.Unlock()
		for _, s := range shards {
			delete(n.quorums, s.Shard)
		}
		close(ours)
	}, nil
}
