package cli

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/alecthomas/kong"

	pb "tenure/api/tenure/v1"
	"tenure/internal/cli/operator"
)

type keepFlag struct {
	Keep uint32 `env:"TENURE_KEEP_REPLICAS" default:"1" placeholder:"N" help:"How many sound replicas each shard must be left with. A shard with a quorum also keeps its copies."`
}

// Validate also refuses a second zone. Only the last would count, and success would seem to say that both may be switched off.
func (f keepFlag) Validate(parsed *kong.Context) error {
	zones := 0
	for _, each := range parsed.Path {
		if each.Flag != nil && each.Flag.Name == "zone" && !each.Resolved {
			zones++
		}
	}
	switch {
	case f.Keep == 0:
		return errors.New("--keep must be at least 1")
	case zones > 1:
		return errors.New("--zone takes one zone; drain several in turn, or give `tenure node can-stop` the names of all their nodes")
	}
	return nil
}

type nodeCanStop struct {
	Nodes []string `arg:"" optional:"" name:"node" help:"The nodes that are to be switched off together."`
	Zone  string   `env:"TENURE_CAN_STOP_ZONE" help:"In place of nodes: all that have registered in this zone."`
	keepFlag
}

// A stopVerdict is what can-stop prints.
type stopVerdict struct {
	CanStop bool        `json:"can_stop"`
	Shards  []shardLeft `json:"shards,omitempty"`
}

func (c *nodeCanStop) Run(ctx context.Context, p *program, o *operator.Operator) error {
	if (len(c.Nodes) == 0) == (c.Zone == "") {
		return errors.New("name some nodes, or else a zone with --zone")
	}
	p.sayIfNarrowed("")
	stop := &pb.Stop{Nodes: c.Nodes, Zone: c.Zone, Keep: c.Keep}
	harmed, err := findLeases(ctx, p, o, &pb.FindLeasesRequest{Stop: stop})
	if err != nil {
		return err
	}
	if len(harmed) == 0 {
		return p.print(stopVerdict{CanStop: true}, "it is safe to stop "+describeStop(stop)+"; a drain first moves any leases without a failover")
	}
	verdict, t := stopVerdict{}, newTable("SHARD", "HOLDER", "WHY NOT")
	for _, l := range harmed {
		verdict.Shards = append(verdict.Shards, shardLeft{l.Shard, l.WhyAtRisk})
		t.add(l.Shard, l.Holder, l.WhyAtRisk)
	}
	return errors.Join(p.print(verdict, t),
		fmt.Errorf("it is not safe to stop %s, because of %s; mend or add replicas, and ask again", describeStop(stop), count(len(harmed), "shard")))
}

func describeStop(stop *pb.Stop) string {
	if stop.Zone != "" {
		return "zone " + stop.Zone
	}
	return strings.Join(stop.Nodes, " ")
}

// requireSafeStop is the last step of a drain that has left its nodes with no lease. They may still have replicas that their shards need.
func (c *nodeDrain) requireSafeStop(ctx context.Context, p *program, o *operator.Operator) error {
	stop, argument := &pb.Stop{Nodes: []string{c.Node}, Keep: c.Keep}, c.Node
	if c.Zone != "" {
		stop.Nodes, stop.Zone, argument = nil, c.Zone, "--zone "+c.Zone
	}
	harmed, err := findLeases(ctx, p, o, &pb.FindLeasesRequest{Stop: stop})
	if err != nil || len(harmed) == 0 {
		return err
	}
	return fmt.Errorf("%s is drained and holds no shard, but it is not safe to switch off, because of %s (%s: %s); `tenure node can-stop %s --keep %d` lists them",
		describeStop(stop), count(len(harmed), "shard"), harmed[0].Shard, harmed[0].WhyAtRisk, argument, c.Keep)
}
