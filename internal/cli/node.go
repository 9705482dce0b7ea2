package cli

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	pb "tenure/api/tenure/v1"
	"tenure/internal/cli/operator"
	"tenure/internal/core/timing"
)

type nodeCommands struct {
	List    nodeList    `cmd:"" help:"List the database nodes."`
	Drain   nodeDrain   `cmd:"" help:"Move every shard off a node or a zone, and grant it only those that no other takes."`
	CanStop nodeCanStop `cmd:"" help:"Say whether some nodes or a zone may be switched off, and fail if that would stop a shard."`
	Forget  nodeForget  `cmd:"" help:"Remove a node that has stopped for good, with its candidacies."`
	Rebuilt nodeRebuilt `cmd:"" help:"Say that a node's replicas, which give bare numbers, follow their present holders and have no other writes."`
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
	Node string `arg:"" optional:""`
	Zone string `env:"TENURE_DRAIN_ZONE" help:"In place of a node: all that have registered in this zone."`
	Undo bool   `help:"Let the node hold shards again."`
	keepFlag
	// NoWait gains a prompt return, which was not measured. It is off so that success means that the node may be switched off. Turn it on in
	// a script that follows the outcome itself. There is no journal entry.
	NoWait bool `help:"Return once the drain is logged."`
}

func (c *nodeDrain) Run(ctx context.Context, p *program, o *operator.Operator) error {
	if (c.Node == "") == (c.Zone == "") {
		return errors.New("name one node, or else a zone with --zone")
	}
	before, err := o.Cluster.Status(ctx, &pb.StatusRequest{})
	if err != nil {
		return err
	}
	if c.Zone != "" {
		return c.drainZone(ctx, p, o, before)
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
	if left, err = c.await(ctx, p, o, before.Revision, left); err != nil {
		return err
	}
	if left.Leases > 0 {
		return c.explainStranded(ctx, p, o)
	}
	if err := c.requireSafeStop(ctx, p, o); err != nil {
		return err
	}
	return p.print(left, fmt.Sprintf("%s holds no shard, and is given one only if no other node takes it or the others are behind; `tenure node drain %[1]s --undo` lets it again", c.Node))
}

// await returns when the node holds only shards that have nowhere to go, and the rest are led by other nodes. It is not enough that a shard
// has been released or granted: if the others decline it or fail to lead it, it comes back, just as somebody switches the node off. Only a
// call of Drain counts those shards. That call is logged, so between such calls await checks with a read.
//
// began is a revision from before the first call of Drain. Each later call is dated with it, so that none can override an undo. It must be
// this command's own: on slow disks a server keeps an answer for an equal request, and an earlier command's answer could say that the node
// holds nothing.
func (c *nodeDrain) await(ctx context.Context, p *program, o *operator.Operator, began uint64, left *pb.DrainResponse) (*pb.DrainResponse, error) {
	progress := narrator{program: p}
	movedAt := time.Now()
	for askedAt := time.Now(); left.Leases > left.Stranded || left.Leases == 0 && left.Vacant > 0; {
		switch {
		case left.Leases > 0:
			movedAt = time.Now()
			progress.update("draining "+c.Node, ": "+count(left.Leases, "shard")+" left")
		case left.Promoting > 0:
			movedAt = time.Now()
			progress.update("waiting for other nodes to be promoted", " for "+count(left.Promoting, "shard"))
		case time.Since(movedAt) > p.Timeout+timing.ReplicaWait:
			return nil, fmt.Errorf("%s holds no shard, but no other node has taken %s that it left or stands for; "+
				"see `tenure lease list --unled`; the drain goes on without this command", c.Node, count(left.Vacant, "vacant shard"))
		default:
			progress.update("waiting for other nodes to take", " "+count(left.Vacant, "vacant shard"))
		}
		if err := operator.Pause(ctx, operator.PollEvery); err != nil {
			return nil, fmt.Errorf("the drain goes on without this command: %w", err)
		}
		page, err := o.Nodes.List(ctx, &pb.ListNodesRequest{Prefix: c.Node, Limit: 1})
		if err != nil {
			return nil, err
		}
		if len(page.Nodes) == 0 || !page.Nodes[0].Drained {
			return nil, fmt.Errorf("somebody undid the drain of %s", c.Node)
		}
		emptied := left.Leases > 0 && page.Nodes[0].Leases == 0
		left.Leases = page.Nodes[0].Leases
		if since := time.Since(askedAt); emptied || since > time.Second || left.Leases == 0 && since > zonePoll {
			vacant := left.Vacant
			if left, err = o.Nodes.Drain(ctx, &pb.DrainRequest{Node: c.Node, IfNoneSince: &began}); err != nil {
				return nil, err
			}
			if left.Vacant < vacant {
				movedAt = time.Now()
			}
			askedAt = time.Now()
		}
	}
	return left, nil
}

func (c *nodeDrain) explainStranded(ctx context.Context, p *program, o *operator.Operator) error {
	leases, err := findLeases(ctx, p, o, &pb.FindLeasesRequest{Node: c.Node})
	if err != nil {
		return err
	}
	var stranded []string
	for _, l := range leases {
		stranded = append(stranded, l.Shard)
	}
	return fmt.Errorf("%s keeps %s that no other live candidate can take: %s\nEach moves as soon as another node stands for it, unless it is paused. "+
		"One that the others have declined is offered again after 10 s, and ever more seldom, up to an hour; to offer it now, undo the drain and drain again",
		c.Node, count(len(stranded), "stranded shard"), strings.Join(stranded, " "))
}
