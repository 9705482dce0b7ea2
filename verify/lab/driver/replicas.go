package driver

import (
	"context"
	"errors"

	"golang.org/x/sync/errgroup"

	"tenure/client"
	"tenure/verify/lab/system"
	"tenure/verify/lab/workload"
)

var errUnwanted = errors.New("the node does not want the shard")

func (n *node) progress(ctx context.Context, name string) (client.Position, error) {
	shard, positions := number(shardPrefix, name), n.host.Plan().Positions
	if positions == workload.NoPositions {
		if !n.host.Wants(shard) {
			return client.Position{}, errUnwanted
		}
		return client.Position{}, client.ErrNoPosition
	}
	switch epoch, offset, ok := n.host.Position(shard, client.ForVacancy(ctx)); {
	case !ok:
		return client.Position{}, errUnwanted
	case positions == workload.Bare:
		return client.Position{Offset: offset, Bare: true}, nil
	default:
		return client.Position{Epoch: epoch, Offset: offset}, nil
	}
}

func (n *node) SetQuorums(ctx context.Context, leases []system.Lease) error {
	plan, quorums := n.host.Plan(), make(map[*client.Lease]client.Quorum, len(leases))
	for _, l := range leases {
		q := client.Quorum{Copies: plan.Copies()}
		for _, member := range plan.NodesOf(l.Shard) {
			q.Members = append(q.Members, name(nodePrefix, member))
		}
		if !n.awaitHandle(ctx, l.Token) {
			return ctx.Err()
		}
		quorums[n.grant(l.Token).handle] = q
	}
	return untilAnswered(ctx, func() error { return n.client.SetQuorums(ctx, quorums) })
}

// Follows makes its calls at once, so that the client gathers them into few requests.
func (n *node) Follows(ctx context.Context, leases []system.Lease) error {
	var calls errgroup.Group
	for _, l := range leases {
		calls.Go(func() error { return n.client.Follows(ctx, shardName(n.districts, l.Shard), l.Token) })
	}
	return calls.Wait()
}
