package cli

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	pb "tenure/api/tenure/v1"
	"tenure/internal/cli/operator"
)

// findLeases returns the leases in order of name. The pages come in another order, and are good only while one server leads.
func findLeases(ctx context.Context, p *program, o *operator.Operator, request *pb.FindLeasesRequest) (all []*pb.Lease, err error) {
	progress := narrator{program: p}
	for began := time.Now(); ; {
		page, err := o.Leases.Find(ctx, request)
		if pb.RefusalOf(err).GetReason() == pb.Reason_CONFLICT {
			all, request.After = nil, ""
			continue
		} else if err != nil {
			return nil, err
		}
		all = append(all, page.Leases...)
		if request.After = page.Next; page.Next == "" {
			slices.SortFunc(all, func(a, b *pb.Lease) int { return strings.Compare(a.Shard, b.Shard) })
			return all, nil
		}
		if time.Since(began) > time.Second/2 {
			progress.update("searching", ": "+count(len(all), "shard")+" so far")
		}
	}
}

func (c *leaseList) find(ctx context.Context, p *program, o *operator.Operator) error {
	leases, err := findLeases(ctx, p, o, &pb.FindLeasesRequest{Prefix: c.Prefix, Unled: c.Unled, AtRisk: c.AtRisk, Degraded: c.Degraded, Node: c.Node})
	switch {
	case err != nil:
		return err
	case p.JSON, c.Node != "":
		return p.print(&pb.ListLeasesResponse{Leases: leases}, stringer(func() string { return leaseTable(leases...).String() }))
	case c.AtRisk, c.Degraded:
		t := newTable("SHARD", "HOLDER", "WHY")
		for _, l := range leases {
			t.add(l.Shard, l.Holder, l.WhyAtRisk+l.WhyDegraded)
		}
		return p.print(nil, t)
	}
	t := newTable("SHARD", "LAST HOLDER", "VACANT SINCE", "WHY")
	for _, l := range leases {
		t.add(l.Shard, l.Holder+l.LastHolder, clockTime(l.Failover.GetAt()), l.WhyUnled)
	}
	return p.print(nil, t)
}

// A stringer is a part of the output that is made only if it is printed.
type stringer func() string

func (s stringer) String() string { return s() }

// explainVacancy returns the lines that follow a shard's table. A vacant shard that the leader knows nothing of may still have metadata.
func explainVacancy(ctx context.Context, o *operator.Operator, l *pb.Lease) (lines []any, err error) {
	if l.Unknown {
		page, err := o.Meta.List(ctx, &pb.ListMetaRequest{Shard: l.Shard, Limit: 1})
		if err != nil {
			return nil, err
		}
		if l.Unknown = len(page.Items) == 0 && page.Next == ""; l.Unknown {
			return []any{"\nUnknown: no shard of that name has a holder, a candidate or metadata. Check the name with `tenure lease list --prefix`."}, nil
		}
	}
	switch f := l.Failover; {
	case f != nil:
		lines = append(lines, fmt.Sprintf("\nIts last holder was %s, until %s: %s.", l.LastHolder, clockTime(f.At), causes[f.Cause]))
	case l.LastHolder != "":
		lines = append(lines, fmt.Sprintf("\nIts last holder was %s.", l.LastHolder))
	}
	switch {
	case l.Retired:
		lines = append(lines, "\nRetired: it is granted to nobody. `tenure lease retire --undo` lets the name be used again.")
	case l.WhyUnled != "":
		lines = append(lines, "\nUnled: "+l.WhyUnled+".")
	}
	return lines, nil
}

var causes = map[pb.Failover_Cause]string{
	pb.Failover_EXPIRED:      "it stopped renewing",
	pb.Failover_RESTARTED:    "it restarted, and the lease ran out",
	pb.Failover_DEREGISTERED: "its process ended",
	pb.Failover_TOO_LATE:     "its answers came too late",
	pb.Failover_REVOKED:      "an operator revoked the lease",
	pb.Failover_RELEASED:     "it released the lease, and gave no reason",
	pb.Failover_REPLICA_DOWN: "its replica stopped",
	pb.Failover_NEVER_LED:    "its promotion failed",
	pb.Failover_HANDED_OVER:  "it handed the shard over",
}

func clockTime(t *timestamppb.Timestamp) string {
	if t == nil {
		return ""
	}
	return t.AsTime().Format("2006-01-02T15:04:05.000Z")
}

type leaseFailovers struct {
	Shard   string `arg:"" optional:"" help:"Show this shard's failovers and handovers. Without one, each line is all that one node lost at once."`
	Planned bool   `help:"With no shard, show the handovers instead."`
	Limit   uint32 `default:"50" help:"Show the latest so many, up to 1,000."`
	Follow  bool   `env:"-" help:"Print a line for each from now on, as it is granted, until interrupted. With --json each is one object."`
}

func (c *leaseFailovers) Run(ctx context.Context, p *program, o *operator.Operator) error {
	if c.Limit < 1 || c.Limit > pb.MaxPage {
		return fmt.Errorf("--limit must be from 1 to %d", pb.MaxPage)
	}
	response, err := o.Leases.Failovers(ctx, &pb.FailoversRequest{Shard: c.Shard, Planned: c.Planned, Limit: c.Limit})
	if err != nil {
		return err
	}
	if c.Shard != "" && len(response.Failovers) == 0 {
		if err := requireShard(ctx, o, c.Shard); err != nil {
			return err
		}
	}
	if c.Follow {
		return c.follow(ctx, p, o, response)
	}
	if !p.JSON && len(response.Failovers) == 0 && response.Since != nil {
		p.say("the leader remembers none; its memory begins at %s", clockTime(response.Since))
	}
	return p.print(response, failoverTable(response.Failovers, c.Shard != ""))
}

func requireShard(ctx context.Context, o *operator.Operator, shard string) error {
	lease, err := o.Leases.Get(ctx, &pb.GetLeaseRequest{Shard: shard, Explain: true})
	if err == nil {
		_, err = explainVacancy(ctx, o, lease)
	}
	if err == nil && lease.Unknown {
		return unknownShard(shard)
	}
	return err
}

func unknownShard(shard string) error {
	return pb.Refuse(pb.Reason_NOT_FOUND, "shard %s has no holder, no candidate and no metadata; check its name", shard)
}

func failoverTable(failovers []*pb.Failover, ofOneShard bool) *table {
	if ofOneShard {
		t := newTable("ENDED", "CAUSE", "FROM", "TO", "TTL WAITED", "VACANT FOR", "WHY THAT ONE")
		for _, f := range failovers {
			to := f.To
			if f.LedAgain == 0 {
				to = "(vacant)"
			}
			t.add(clockTime(f.At), strings.ToLower(f.Cause.String()), f.From, to, span(f.Waited), span(f.Vacant), whyWon(f))
		}
		return t
	}
	t := newTable("ENDED", "CAUSE", "FROM", "ZONE", "FIRST SHARD", "SHARDS", "LED AGAIN", "TTL WAITED", "VACANT FOR", "FIRST TO", "WHY THAT ONE")
	for _, f := range failovers {
		t.add(clockTime(f.At), strings.ToLower(f.Cause.String()), f.From, f.Zone, f.Shard, f.Shards, f.LedAgain, span(f.Waited), span(f.Vacant), f.To, whyWon(f))
	}
	return t
}

func span(d *durationpb.Duration) string {
	if d == nil {
		return ""
	}
	return d.AsDuration().String()
}

// describeFleet has a line for the silent nodes, and one for each pause.
func describeFleet(s *pb.StatusResponse) (text string) {
	const few = 5
	if silent := s.Fleet.GetSomeSilent(); len(silent) > 0 {
		var names []string
		for _, n := range silent[:min(len(silent), few)] {
			names = append(names, n.Name)
		}
		if s.Fleet.Silent > few {
			names = append(names, "...")
		}
		text += fmt.Sprintf("%s: %s\n", count(s.Fleet.Silent, "silent node"), strings.Join(names, " "))
	}
	for _, pause := range s.Pauses {
		text += describePause(pause) + "\n"
	}
	return text
}
