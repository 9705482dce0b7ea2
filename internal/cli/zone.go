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
)

const (
	// To list 20,000 nodes takes 20 calls, so a zone is looked at less often than a node.
	zonePoll = 250 * time.Millisecond
	// So many of a zone's nodes are asked about at once.
	nodesAtOnce = 32
	// An error names so many nodes.
	nodesNamed = 10
)

// drainZone drains all of a zone's nodes in one step, so that none is given another's shards.
func (c *nodeDrain) drainZone(ctx context.Context, p *program, o *operator.Operator, began uint64) error {
	left, err := o.Nodes.Drain(ctx, &pb.DrainRequest{Zone: c.Zone, Undo: c.Undo, IfNoneSince: &began})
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
	for movedAt := time.Now(); ; {
		nodes, leases, err := c.nodesOfZone(ctx, o)
		if err != nil {
			return err
		}
		if leases < left.Leases {
			movedAt = time.Now()
		}
		left.Leases = leases
		progress.update("draining "+zone, ": "+count(leases, "shard")+" left")
		// Only a node's own drain counts its stranded and vacant shards. That is logged, so it is asked for only once nothing is moving.
		if leases == 0 || time.Since(movedAt) > time.Second {
			keepers, err := account(ctx, o, nodes, began, left)
			switch {
			case err != nil:
				return err
			case left.Leases == 0 && left.Vacant == 0:
				return p.print(left, fmt.Sprintf("%s holds no shard, and is given one only if no other node takes it; `tenure node drain --zone %s --undo` lets it again", zone, c.Zone))
			case left.Leases == 0 && time.Since(movedAt) > p.Timeout:
				return fmt.Errorf("%s holds no shard, but no other node has taken some that it left or stands for; the drain goes on without this command", zone)
			case left.Leases > 0 && left.Leases == left.Stranded:
				return fmt.Errorf("%s keeps %s that no live candidate outside it can take, on %s, such as %s\n"+
					"Each moves as soon as another node stands for it. `tenure node drain NODE` names a node's",
					zone, count(left.Stranded, "stranded shard"), count(len(keepers), "node"), strings.Join(keepers[:min(len(keepers), nodesNamed)], " "))
			}
		}
		if err := operator.Pause(ctx, zonePoll); err != nil {
			return fmt.Errorf("the drain goes on without this command: %w", err)
		}
	}
}

func (c *nodeDrain) nodesOfZone(ctx context.Context, o *operator.Operator) (names []string, leases uint32, err error) {
	nodes, err := allPages((*pb.ListNodesResponse).GetNodes, func(after string) (*pb.ListNodesResponse, error) {
		return o.Nodes.List(ctx, &pb.ListNodesRequest{After: after})
	})
	for _, n := range nodes {
		switch {
		case n.Zone != c.Zone:
		case !n.Drained:
			return nil, 0, fmt.Errorf("%s is in zone %s, and is not drained: it is new there, or somebody undid its drain; run this again", n.Name, c.Zone)
		default:
			names = append(names, n.Name)
			leases += n.Leases
		}
	}
	return names, leases, err
}

// account sums what each node's drain says, and returns the nodes that have stranded shards. The calls are dated before the zone's, so they change nothing.
func account(ctx context.Context, o *operator.Operator, nodes []string, began uint64, sum *pb.DrainResponse) (keepers []string, err error) {
	sum.Leases, sum.Stranded, sum.Vacant = 0, 0, 0
	var mu sync.Mutex
	asking, ctx := errgroup.WithContext(ctx)
	asking.SetLimit(nodesAtOnce)
	for _, node := range nodes {
		asking.Go(func() error {
			left, err := o.Nodes.Drain(ctx, &pb.DrainRequest{Node: node, IfNoneSince: &began})
			mu.Lock()
			defer mu.Unlock()
			sum.Leases += left.GetLeases()
			sum.Stranded += left.GetStranded()
			sum.Vacant += left.GetVacant()
			if left.GetStranded() > 0 {
				keepers = append(keepers, node)
			}
			return err
		})
	}
	err = asking.Wait()
	slices.Sort(keepers)
	return keepers, err
}
