package cli

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	pb "tenure/api/tenure/v1"
	"tenure/internal/cli/operator"
	"tenure/internal/sleep"
)

type clusterSpares struct {
	// To name spares gains healing: one had a dead voter's place after 12.7 s, of which 5 were --dead-after. It is off because only the
	// operator knows which machines may be taken. Turn it on if you can keep a server idle. See journal/healing.md.
	Addresses   []string       `arg:"" optional:"" type:"addresses" name:"addr" help:"All the spares, in place of those named before. With no arguments they are listed."`
	DeadAfter   *time.Duration `placeholder:"DURATION" help:"Replace a voter that no server has heard from for this long (at first 5m)."`
	AtMostEvery *time.Duration `placeholder:"DURATION" help:"The least time between two replacements (at first 30m)."`
	Off         bool           `help:"Forget the spares, so that no voter is replaced automatically."`
}

func (c *clusterSpares) Run(ctx context.Context, p *program, o *operator.Operator) error {
	request := &pb.SetSparesRequest{Spares: c.Addresses, DeadAfter: durationIfGiven(c.DeadAfter), AtMostEvery: durationIfGiven(c.AtMostEvery), Off: c.Off}
	if request.SizeVT() > 0 {
		if _, err := o.Cluster.SetSpares(ctx, request); err != nil {
			return err
		}
	}
	for {
		status, err := o.Cluster.Status(ctx, &pb.StatusRequest{})
		switch {
		case err != nil:
			return err
		case status.Healing == nil:
			return p.print(&pb.Healing{}, "no spares are named, so a dead voter stays until it is replaced by hand")
		case !slices.ContainsFunc(status.Healing.Spares, notLookedAt):
			return p.print(status.Healing, describeHealing(status), spareTable(status.Healing))
		}
		if err := sleep.For(ctx, 20*time.Millisecond); err != nil {
			return err
		}
	}
}

func durationIfGiven(d *time.Duration) *durationpb.Duration {
	if d == nil {
		return nil
	}
	return durationpb.New(*d)
}

func notLookedAt(s *pb.Healing_Spare) bool { return !s.Ready && s.Reason == "" }

func spareTable(h *pb.Healing) *table {
	t := newTable("SPARE", "ADDRESS", "ZONE", "STATE")
	for _, s := range h.Spares {
		t.add(s.Name, s.Address, s.Zone, cmp.Or(wrapping.ReplaceAllString(s.Reason, ""), "ready"))
	}
	return t
}

func describeHealing(s *pb.StatusResponse) string {
	h := s.Healing
	if h == nil {
		return ""
	}
	after := h.DeadAfter.AsDuration()
	lines := fmt.Sprintf("%d of %s ready; a voter that is dead for %v is replaced, at most once in %v\n",
		h.Ready(), count(len(h.Spares), "spare"), after, h.AtMostEvery.AsDuration())
	for i, dead := range h.Dead {
		silence := dead.Silence.AsDuration()
		outlook := fmt.Sprintf("it will be replaced in %v", max(after-silence, h.RestsFor.AsDuration()).Round(time.Second))
		switch {
		case s.Change != nil:
			outlook = "a change is in flight"
		case i >= h.Ready():
			outlook = "no spare is ready for it"
		case i > 0:
			outlook = h.Dead[0].Name + " comes first"
		}
		lines += fmt.Sprintf("%s has been silent for %v; %s\n", dead.Name, silence.Round(time.Second), outlook)
	}
	return lines
}
