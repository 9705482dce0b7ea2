package cli

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	pb "tenure/api/tenure/v1"
	"tenure/internal/cli/operator"
	"tenure/internal/core/timing"
)

// Each look is a command that goes through all the nodes, so a zone is looked at less often than a node.
const zonePoll = 250 * time.Millisecond

// drainZone drains all of a zone's nodes in one step, so that none is given another's shards.
func (c *nodeDrain) drainZone(ctx context.Context, p *program, o *operator.Operator, status *pb.StatusResponse) error {
	began := status.Revision
	request := &pb.DrainRequest{Zone: c.Zone, Undo: c.Undo, IfNoneSince: &began} // Dated, so that to repeat it changes nothing.
	left, err := o.Nodes.Drain(ctx, request)
	if err != nil {
		return err
	}
	zone := fmt.Sprintf("zone %s (%s)", c.Zone, count(left.Nodes, "node"))
	switch {
	case c.Undo:
		return p.print(left, zone+" may hold shards again; `tenure lease rebalance` gives it some")
	case c.NoWait:
		return p.print(left, fmt.Sprintf("%s is draining: it holds %s", zone, count(left.Leases, "shard")))
	}
	progress := narrator{program: p}
	var countedAt, promotingAt time.Time
	for movedAt := time.Now(); ; {
		progress.update("draining "+zone, ": "+count(left.Leases, "shard")+" left")
		if err := operator.Pause(ctx, zonePoll); err != nil {
			return fmt.Errorf("the drain goes on without this command: %w", err)
		}
		before := left.Leases
		if left, err = o.Nodes.Drain(ctx, request); pb.RefusalOf(err).GetReason() == pb.Reason_TOO_OLD {
			return fmt.Errorf("a node of zone %s is not drained: it is new there, or somebody undid its drain; run this again", c.Zone)
		} else if err != nil {
			return err
		}
		if left.Leases < before {
			movedAt = time.Now()
		}
		// Only a node's own drain gives exact counts. That is a call for each, so it is made only while nothing is moving, and ever more rarely.
		emptied := left.Leases == 0
		if time.Since(countedAt) < countedAt.Sub(movedAt)/2 || time.Since(movedAt) < time.Second && (!emptied || left.Vacant > 0) {
			continue
		}
		keepers, err := c.account(ctx, o, began, left)
		switch countedAt = time.Now(); {
		case err != nil:
			return err
		case left.Leases == 0 && left.Vacant == 0:
			if err := c.requireSafeStop(ctx, p, o); err != nil {
				return err
			}
			return p.print(left, fmt.Sprintf("%s holds no shard, and is given one only if no other node takes it or the others are behind; `tenure node drain --zone %s --undo` lets it again", zone, c.Zone))
		case left.Promoting > 0:
			promotingAt = time.Now()
		case emptied && min(time.Since(movedAt), time.Since(promotingAt)) > p.Timeout+timing.ReplicaWait:
			return fmt.Errorf("%s holds no shard, but no other node has taken some that it left or stands for; the drain goes on without this command", zone)
		case left.Leases > 0 && left.Leases == left.Stranded:
			return fmt.Errorf("%s keeps %s that no live candidate outside it can take, on %s, such as %s\n"+
				"Each moves as soon as another node stands for it. `tenure node drain NODE` names a node's",
				zone, count(left.Stranded, "stranded shard"), count(len(keepers), "node"), strings.Join(keepers[:min(len(keepers), maxNamed)], " "))
		}
	}
}

// account sums what each node's drain says, and returns the nodes that have stranded shards. The calls are dated before the zone's, so they change nothing.
func (c *nodeDrain) account(ctx context.Context, o *operator.Operator, began uint64, sum *pb.DrainResponse) (keepers []string, err error) {
	nodes, err := allPages((*pb.ListNodesResponse).GetNodes, func(after string) (*pb.ListNodesResponse, error) {
		return o.Nodes.List(ctx, &pb.ListNodesRequest{After: after})
	})
	if err != nil {
		return nil, err
	}
	// Vacant shards matter only once the zone holds nothing.
	nodes = slices.DeleteFunc(nodes, func(n *pb.ListNodesResponse_Node) bool {
		return n.Zone != c.Zone || !n.Drained || sum.Leases > 0 && n.Leases == 0
	})
	vacant := min(sum.Leases, 1) // So if the last lease goes meanwhile, the zone is looked at again.
	sum.Leases, sum.Stranded, sum.Vacant = 0, 0, vacant
	var mu sync.Mutex
	asking, ctx := errgroup.WithContext(ctx)
	asking.SetLimit(callsAtOnce)
	for _, node := range nodes {
		asking.Go(func() error {
			left, err := o.Nodes.Drain(ctx, &pb.DrainRequest{Node: node.Name, IfNoneSince: &began})
			mu.Lock()
			defer mu.Unlock()
			sum.Leases += left.GetLeases()
			sum.Stranded += left.GetStranded()
			sum.Promoting += left.GetPromoting()
			sum.Vacant += left.GetVacant()
			if left.GetStranded() > 0 {
				keepers = append(keepers, node.Name)
			}
			return err
		})
	}
	err = asking.Wait()
	slices.Sort(keepers)
	return keepers, err
}
