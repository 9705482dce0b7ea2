package cli

import (
	"context"
	"fmt"
	"strings"
	"time"

	pb "tenure/api/tenure/v1"
	"tenure/internal/cli/operator"
)

type nodeCommands struct {
	List  nodeList  `cmd:"" help:"List the database nodes."`
	Drain nodeDrain `cmd:"" help:"Move every shard off a node, and grant it no more."`
}

type nodeList struct{ prefixFlag }

func (c *nodeList) Run(ctx context.Context, p *program, o *operator.Operator) error {
	nodes, err := allPages((*pb.ListNodesResponse).GetNodes, func(after string) (*pb.ListNodesResponse, error) {
		return o.Nodes.List(ctx, &pb.ListNodesRequest{Prefix: c.Prefix, After: after})
	})
	if err != nil {
		return err
	}
	t := newTable("NODE", "STATE", "LEASES", "CANDIDACIES", "INCARNATION", "ZONE", "ADDRESS")
	for _, n := range nodes {
		state := "silent"
		if n.Live {
			state = "live"
		}
		if n.Drained {
			state += ",drained"
		}
		t.add(n.Name, state, n.Leases, n.Candidacies, n.Incarnation, n.Zone, n.Address)
	}
	return p.print(&pb.ListNodesResponse{Nodes: nodes}, t)
}

type nodeDrain struct {
	Node string `arg:""`
	Undo bool   `help:"Let the node hold shards again."`
	// NoWait gains a prompt return, which was not measured. It is off so that success means that the node may be switched off. Turn it on in
	// a script that follows the outcome itself. There is no journal entry.
	NoWait bool `help:"Return once the drain is logged."`
}

func (c *nodeDrain) Run(ctx context.Context, p *program, o *operator.Operator) error {
	var held []string
	if !c.Undo && !c.NoWait {
		var err error
		if held, err = c.shards(ctx, o); err != nil {
			return err
		}
	}
	left, err := o.Nodes.Drain(ctx, &pb.DrainRequest{Node: c.Node, Undo: c.Undo})
	switch {
	case err != nil:
		return err
	case c.Undo:
		return p.print(left, c.Node+" may hold shards again")
	case c.NoWait:
		return p.print(left, fmt.Sprintf("%s is draining: it holds %s, %d of them stranded", c.Node, count(left.Leases, "shard"), left.Stranded))
	}
	if left, err = c.await(ctx, p, o, left, held); err != nil {
		return err
	}
	if left.Leases > 0 {
		return c.explainStranded(ctx, o)
	}
	return p.print(left, fmt.Sprintf("%s holds no shard; `tenure node drain %[1]s --undo` lets it again", c.Node))
}

// await returns when the node holds only shards that have nowhere to go, and the rest have arrived. Only Drain can say how many
// the first are, but it is logged and would override an undo, so the routine check is a read.
func (c *nodeDrain) await(ctx context.Context, p *program, o *operator.Operator, left *pb.DrainResponse, moving []string) (*pb.DrainResponse, error) {
	progress := narrator{program: p}
	for askedAt := time.Now(); left.Leases > left.Stranded || left.Leases == 0 && len(moving) > 0; {
		if left.Leases > 0 {
			progress.update("draining "+c.Node, ": "+count(left.Leases, "shard")+" left")
		} else {
			progress.update("waiting for another node to take", " "+moving[0])
		}
		err := operator.Pause(ctx, pollEvery)
		if err != nil {
			return nil, fmt.Errorf("the drain goes on without this command: %w", err)
		}
		if left.Leases == 0 {
			if moving, err = c.notYetTaken(ctx, o, moving); err != nil {
				return nil, err
			}
		}
		page, err := o.Nodes.List(ctx, &pb.ListNodesRequest{Prefix: c.Node, Limit: 1})
		if err != nil {
			return nil, err
		}
		if len(page.Nodes) == 0 || !page.Nodes[0].Drained {
			return nil, fmt.Errorf("somebody undid the drain of %s", c.Node)
		}
		left.Leases = page.Nodes[0].Leases
		if node := page.Nodes[0]; left.Leases == 0 && (!node.Live || node.Candidacies == 0) { // Nothing can come back to it.
			break
		}
		if left.Leases > 0 && time.Since(askedAt) > time.Second {
			if left, err = o.Nodes.Drain(ctx, &pb.DrainRequest{Node: c.Node}); err != nil {
				return nil, err
			}
			askedAt = time.Now()
		}
	}
	return left, nil
}

// notYetTaken drops shards from the front while other nodes hold them. To be released is not enough: a shard that all the others
// decline goes back to the drained node, just as somebody switches that off.
func (c *nodeDrain) notYetTaken(ctx context.Context, o *operator.Operator, shards []string) ([]string, error) {
	for ; len(shards) > 0; shards = shards[1:] {
		lease, err := o.Leases.Get(ctx, &pb.GetLeaseRequest{Shard: shards[0]})
		if err != nil || lease.Holder == c.Node {
			return shards, err
		}
		if lease.Holder != "" {
			continue
		}
		// It may be vacant because nobody stands for it.
		if status, err := o.Cluster.Status(ctx, &pb.StatusRequest{}); err != nil || status.Unled > 0 {
			return shards, err
		}
	}
	return nil, nil
}

func (c *nodeDrain) shards(ctx context.Context, o *operator.Operator) (held []string, err error) {
	leases, err := listLeases(ctx, o, "")
	for _, l := range leases {
		if l.Holder == c.Node {
			held = append(held, l.Shard)
		}
	}
	return held, err
}

func (c *nodeDrain) explainStranded(ctx context.Context, o *operator.Operator) error {
	stranded, err := c.shards(ctx, o)
	if err != nil {
		return err
	}
	return fmt.Errorf("%s keeps %s that no other live candidate can take: %s\nEach moves as soon as another node stands for it",
		c.Node, count(len(stranded), "stranded shard"), strings.Join(stranded, " "))
}
