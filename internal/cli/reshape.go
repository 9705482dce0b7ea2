package cli

import (
	"context"
	"fmt"
	"slices"
	"strings"

	pb "tenure/api/tenure/v1"
	"tenure/internal/cli/operator"
)

type reshapeFlags struct {
	DryRun bool `help:"Say what would happen, and what may fail meanwhile, but change nothing."`
	// NoWait gains a prompt return, which was not measured. It is off so that success means that the old servers may be switched off. Turn it
	// on in a script that follows the outcome itself. There is no journal entry.
	NoWait bool `help:"Return once the change is logged. The old servers are needed until it is done."`
	// IfConfig gains a refusal if somebody else has changed the cluster since it was looked at; there is nothing to measure. It is off
	// because only the caller knows what it saw. Turn it on in scripts, and after --dry-run. See journal/bugs/if-config-across-a-restore.md.
	IfConfig uint64 `placeholder:"N" help:"Begin only from this configuration."`
}

type clusterReshape struct {
	Voters []string `arg:"" type:"addresses" name:"addr" help:"All 3 to 7 voters. Those that are not members must be running spares."`
	reshapeFlags
}

func (c *clusterReshape) Run(ctx context.Context, p *program, o *operator.Operator) error {
	begun, err := o.Cluster.Reshape(ctx, &pb.ReshapeRequest{Voters: c.Voters, DryRun: c.DryRun, IfConfig: c.IfConfig})
	if err != nil {
		return err
	}
	return c.follow(ctx, p, o, begun)
}

type clusterReplace struct {
	Old     string `arg:"" help:"The name or address of the voter to remove."`
	Address string `arg:"" type:"address" name:"addr" help:"The spare to take its place."`
	reshapeFlags
}

func (c *clusterReplace) Run(ctx context.Context, p *program, o *operator.Operator) error {
	return c.amend(ctx, p, o, operator.Edit{Remove: []string{c.Old}, Add: []string{c.Address}})
}

type clusterAdd struct {
	Addresses []string `arg:"" type:"addresses" name:"addr"`
	reshapeFlags
}

func (c *clusterAdd) Run(ctx context.Context, p *program, o *operator.Operator) error {
	return c.amend(ctx, p, o, operator.Edit{Add: c.Addresses})
}

type clusterRemove struct {
	Names []string `arg:"" type:"names" name:"name"`
	reshapeFlags
}

func (c *clusterRemove) Run(ctx context.Context, p *program, o *operator.Operator) error {
	return c.amend(ctx, p, o, operator.Edit{Remove: c.Names})
}

func (f *reshapeFlags) amend(ctx context.Context, p *program, o *operator.Operator, edit operator.Edit) error {
	added := o.AwaitStarting(ctx, edit.Add)
	if err := o.RefuseSquatters(ctx, edit, surveyPatience); err != nil {
		return err
	}
	begun, err := o.Amend(ctx, edit, f.DryRun, f.IfConfig)
	if err == nil {
		err = edit.Unmade(begun.Change, added)
	}
	if err != nil {
		return err
	}
	return f.follow(ctx, p, o, begun)
}

// follow takes a reshape from the leader's first answer to its end.
func (f *reshapeFlags) follow(ctx context.Context, p *program, o *operator.Operator, r *pb.ReshapeResponse) (err error) {
	for _, warning := range r.Warnings {
		p.say("warning: %s", warning)
	}
	switch {
	case !r.Change.InFlight():
		return p.print(r, "the voters already are "+names(r.Change.GetTo()))
	case f.DryRun:
		return p.print(r, "would change "+r.Change.Describe()+"\n", toleranceTable(r))
	case f.NoWait:
		return p.print(r, fmt.Sprintf("change %d has begun: %s", r.Change.Id, r.Change.Describe()))
	}
	p.say("change %d: %s", r.Change.Id, r.Change.Describe())
	progress := narrator{program: p}
	r.Change, err = o.Await(ctx, r.Change, func(status *pb.StatusResponse, err error) {
		if err != nil {
			progress.update("waiting for a leader", ": "+explain(err))
		} else {
			progress.update(words(status.Change.Phase), newcomers(status))
		}
	})
	if err != nil {
		return err
	}
	result := "done: the voters are " + r.Change.Names(r.Change.To)
	if removed := removedBy(r.Change); len(removed) > 0 {
		result += "\nsafe to switch off now: " + r.Change.Names(removed)
	}
	return p.print(r, result)
}

func toleranceTable(r *pb.ReshapeResponse) *table {
	t := newTable("WHEN", "SERVERS THAT MAY FAIL", "OR ANY ONE OF THESE ZONES")
	t.add("before", r.Before.GetServers(), strings.Join(r.Before.GetZones(), " "))
	t.add("during", r.During.GetServers(), strings.Join(r.During.GetZones(), " "))
	t.add("after", r.After.GetServers(), strings.Join(r.After.GetZones(), " "))
	return t
}

// newcomers has a line for each server that is still a learner.
func newcomers(status *pb.StatusResponse) (lines string) {
	for _, s := range status.Servers {
		if s.Role == pb.Learner {
			lines += fmt.Sprintf("\n  %s: %s", s.Name, stateOf(status, s))
		}
	}
	return lines
}

// removedBy goes by address, since a server that lost its data stays on under a new id.
func removedBy(c *pb.Change) []*pb.Server {
	return slices.DeleteFunc(slices.Clone(c.From), func(old *pb.Server) bool {
		return slices.ContainsFunc(c.To, func(kept *pb.Server) bool { return operator.SamePlace(kept.Address, old.Address) })
	})
}
