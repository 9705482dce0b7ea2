package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	pb "tenure/api/tenure/v1"
	"tenure/internal/cli/operator"
)

// These commands give an operator's word on which replica may lead a shard next. docs/operate/choosing.md has the rule.

type leaseAcceptLoss struct {
	Prefix *string `env:"-" help:"Required: how the shards' names begin. An empty one is for all shards."`
	DryRun bool    `help:"Only list the shards that wait."`
}

type lossAccepted struct {
	Given   []shardGiven `json:"given,omitempty"`
	Left    []shardLeft  `json:"left,omitempty"`
	Waiting []shardLeft  `json:"waiting,omitempty"` // In a dry run.
}

type shardGiven struct {
	Shard string `json:"shard"`
	Node  string `json:"node"`
}

func (c *leaseAcceptLoss) Validate() error {
	if c.Prefix == nil {
		return errors.New(`give --prefix, or --prefix "" for all shards; for one shard, use: tenure lease move SHARD NODE --accept-loss`)
	}
	return nil
}

// Run dates every call from before the listing, so a shard that has been led since then loses nothing.
func (c *leaseAcceptLoss) Run(ctx context.Context, p *program, o *operator.Operator) error {
	before, err := o.Cluster.Status(ctx, &pb.StatusRequest{})
	if err != nil {
		return err
	}
	waiting, err := c.waiting(ctx, p, o)
	switch {
	case err != nil:
		return err
	case len(waiting) == 0:
		return p.print(lossAccepted{}, "no shard of that prefix waits for a holder")
	case c.DryRun:
		t := newTable("SHARD", "WHY IT WAITS")
		for _, w := range waiting {
			t.add(w.Shard, w.Why)
		}
		return p.print(lossAccepted{Waiting: waiting}, t, "without --dry-run, each goes to the best replica that has answered, whatever that lacks")
	}
	var done lossAccepted
	for some := range slices.Chunk(waiting, pb.MaxShards) {
		if err = done.accept(ctx, o, some, before.Revision); err != nil {
			return errors.Join(done.print(p), err)
		}
	}
	if len(done.Left) > 0 { // Those that have been led meanwhile are no failure.
		if waiting, err = c.waiting(ctx, p, o); err != nil {
			return errors.Join(done.print(p), err)
		}
	}
	stillWait := 0
	for i, left := range done.Left {
		if j, waits := slices.BinarySearchFunc(waiting, left.Shard, func(w shardLeft, shard string) int { return strings.Compare(w.Shard, shard) }); waits {
			done.Left[i] = waiting[j]
			stillWait++
		} else {
			done.Left[i].Why = "it has been led since"
		}
	}
	if stillWait > 0 {
		err = fmt.Errorf("it found no heir for %s; start a replica of each, or end its pause, and run the same command again", count(stillWait, "shard"))
	}
	return errors.Join(done.print(p), err)
}

// waiting lists the vacant shards, in order of name.
func (c *leaseAcceptLoss) waiting(ctx context.Context, p *program, o *operator.Operator) (waiting []shardLeft, err error) {
	unled, err := findLeases(ctx, p, o, &pb.FindLeasesRequest{Prefix: *c.Prefix, Unled: true})
	for _, l := range unled {
		if l.Holder == "" {
			waiting = append(waiting, shardLeft{l.Shard, l.WhyUnled})
		}
	}
	return waiting, err
}

func (done *lossAccepted) accept(ctx context.Context, o *operator.Operator, waiting []shardLeft, date uint64) error {
	request := &pb.AcceptShardLossRequest{IfNoneSince: &date}
	for _, w := range waiting {
		request.Shards = append(request.Shards, w.Shard)
	}
	response, err := o.Leases.AcceptLoss(ctx, request)
	if err != nil {
		return err
	}
	for i, w := range waiting {
		if i < len(response.Heirs) && response.Heirs[i] != "" {
			done.Given = append(done.Given, shardGiven{w.Shard, response.Heirs[i]})
		} else {
			done.Left = append(done.Left, w)
		}
	}
	return nil
}

func (done *lossAccepted) print(p *program) error {
	var parts []any
	if len(done.Given) > 0 {
		t := newTable("SHARD", "GIVEN TO")
		for _, g := range done.Given {
			t.add(g.Shard, g.Node)
		}
		parts = append(parts, t, "")
	}
	if len(done.Left) > 0 {
		parts = append(parts, leftTable(done.Left), "")
	}
	return p.print(done, append(parts, fmt.Sprintf("accepted the loss for %s, and left %d alone", count(len(done.Given), "shard"), len(done.Left)))...)
}

type leasePolicy struct {
	Prefix     *string  `arg:"" optional:"" help:"How the shards' names begin. An empty one is for all shards."`
	PreferZone *string  `env:"-" placeholder:"ZONE" help:"Among candidates at the same position and priority, choose one in this zone. An empty name ends that."`
	NeverZone  []string `env:"-" sep:"none" placeholder:"ZONE" help:"Choose no candidate in this zone, even if the shard must then wait. Repeat it for more zones. An empty name ends that."`
	Ordered    *bool    `env:"-" help:"Their bare numbers never fork: a replica with a higher one has every write that is worth keeping. --ordered=false ends that."`
	Remove     bool     `env:"-" help:"Remove the policy of just this prefix."`
}

func (c *leasePolicy) sets() bool {
	return c.Ordered != nil || c.PreferZone != nil || c.NeverZone != nil
}

func (c *leasePolicy) Validate() error {
	switch {
	case c.Remove && c.sets():
		return errors.New("give what the policy is to say or --remove, and not both")
	case c.Prefix == nil && (c.Remove || c.sets()):
		return errors.New(`name a prefix, or "" for all shards`)
	}
	return nil
}

func (c *leasePolicy) Run(ctx context.Context, p *program, o *operator.Operator) error {
	status, err := o.Cluster.Status(ctx, &pb.StatusRequest{})
	if err == nil {
		err = c.refuseLists(status.Fleet.GetZones())
	}
	if err == nil && (c.Remove || c.sets()) {
		if _, err = o.Leases.Policy(ctx, &pb.PolicyRequest{Policy: c.wanted(status.Policies), Remove: c.Remove, IfNoneSince: &status.Revision}); err == nil {
			status, err = o.Cluster.Status(ctx, &pb.StatusRequest{})
		}
	}
	if err != nil {
		return err
	}
	c.warnOfUnknownZones(p, status.Fleet.GetZones())
	t, shown := newTable("PREFIX", "ORDERED", "PREFER ZONE", "NEVER ZONES"), &pb.StatusResponse{}
	for _, policy := range status.Policies {
		if c.Prefix == nil || strings.HasPrefix(*c.Prefix, policy.Prefix) || strings.HasPrefix(policy.Prefix, *c.Prefix) {
			shown.Policies = append(shown.Policies, policy)
			t.add(cmp.Or(policy.Prefix, `""`), policy.Ordered, policy.PreferZone, strings.Join(policy.NeverZones, ","))
		}
	}
	return p.print(shown, t)
}

// wanted changes only what the flags name, of the policy that has applied to the prefix so far.
func (c *leasePolicy) wanted(inForce []*pb.Policy) *pb.Policy {
	policy := &pb.Policy{}
	for _, each := range inForce { // The longest prefix comes last.
		if strings.HasPrefix(*c.Prefix, each.Prefix) && !c.Remove {
			policy = proto.CloneOf(each)
		}
	}
	policy.Prefix = *c.Prefix
	if c.Ordered != nil {
		policy.Ordered = *c.Ordered
	}
	if c.PreferZone != nil {
		policy.PreferZone = *c.PreferZone
	}
	if c.NeverZone != nil {
		policy.NeverZones = slices.DeleteFunc(slices.Compact(slices.Sorted(slices.Values(c.NeverZone))), func(zone string) bool { return zone == "" })
	}
	return policy
}

// refuseLists refuses several zones in one word. They would forbid nothing, and the table would show them just as if they did.
func (c *leasePolicy) refuseLists(known []*pb.Fleet_Zone) error {
	for _, zone := range c.NeverZone {
		if strings.Contains(zone, ",") && !isAmong(known, zone) {
			return fmt.Errorf("%q would be one zone, with a comma in its name; give --never-zone once for each", zone)
		}
	}
	return nil
}

func isAmong(known []*pb.Fleet_Zone, zone string) bool {
	return slices.ContainsFunc(known, func(z *pb.Fleet_Zone) bool { return z.Name == zone })
}

// warnOfUnknownZones does not refuse them, since a zone is best forbidden before its first node starts.
func (c *leasePolicy) warnOfUnknownZones(p *program, known []*pb.Fleet_Zone) {
	for _, zone := range append(slices.Clone(c.NeverZone), *cmp.Or(c.PreferZone, new(""))) {
		if zone != "" && !isAmong(known, zone) {
			p.say("warning: the status shows no node in zone %q; check the name with `tenure node list`", zone)
		}
	}
}

type nodeRebuilt struct {
	Node string `arg:""`
	prefixFlag
}

func (c *nodeRebuilt) Run(ctx context.Context, p *program, o *operator.Operator) error {
	before, err := o.Cluster.Status(ctx, &pb.StatusRequest{})
	if err != nil {
		return err
	}
	response, err := o.Nodes.Rebuilt(ctx, &pb.RebuiltRequest{Node: c.Node, Prefix: c.Prefix, IfNoneSince: &before.Revision})
	if err != nil {
		return err
	}
	return p.print(response, fmt.Sprintf("ended the marks of %s in %s; `tenure lease list --at-risk` shows any that could still not fail over", c.Node, count(response.Shards, "shard")))
}

// describeSuccession returns the lines of `lease get` that say what the next holder must have.
func describeSuccession(l *pb.Lease) (lines []any) {
	known := fmt.Sprint(l.KnownPosition)
	if l.KnownEpoch > 0 {
		known += fmt.Sprintf(" in epoch %d", l.KnownEpoch)
	}
	if l.MaxLag != nil {
		lines = append(lines, fmt.Sprintf("\nThe last known position is %s, and max_lag is %d.", known, *l.MaxLag))
	} else if known != "0" {
		lines = append(lines, fmt.Sprintf("\nThe last known position is %s.", known))
	}
	if l.Quorum != nil {
		lines = append(lines, fmt.Sprintf("\nQuorum: each confirmed write is on %s.", describeQuorum(l.Quorum)))
	}
	if l.WhyDegraded != "" {
		lines = append(lines, "\nDegraded: "+l.WhyDegraded+".")
	}
	if l.WhyAtRisk != "" {
		lines = append(lines, atRisk(l))
	}
	return lines
}

// atRisk has a line of its own, or is empty.
func atRisk(l *pb.Lease) string {
	if l.WhyAtRisk == "" {
		return ""
	}
	return "\nAt risk: " + l.WhyAtRisk + "."
}
