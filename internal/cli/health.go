package cli

import (
	"context"
	"errors"
	"slices"
	"strings"

	pb "tenure/api/tenure/v1"
	"tenure/internal/cli/operator"
	"tenure/internal/network/certs"
	"tenure/internal/server/problems"
)

type health struct {
	// Strict gains an exit code for "all is well"; there is nothing to measure. It is off because a cluster that serves is not down. Turn it
	// on before stopping a server. See journal/code/packages.md.
	Strict bool `help:"Fail also if the cluster serves but is degraded. If this succeeds, any one server may be stopped."`
	// OnlyServers gains a check that a large fleet can pass, where some standby is always down. It is off so that "healthy" covers the
	// databases too. Turn it on in a script that restarts Tenure's own servers. See journal/leases/seeing-replicas.md.
	OnlyServers bool `help:"Leave out the shards and their replicas."`
}

// A verdict is what health prints.
type verdict struct {
	Health   string   `json:"health"`
	Problems []string `json:"problems,omitempty"`
	// OutageWouldStop counts shards. It is nil unless some node has had the failsafe.
	OutageWouldStop *uint32 `json:"outage_would_stop,omitempty"`
	exposure        string
}

const (
	healthy     = "healthy"
	degraded    = "degraded"    // It serves, but something needs attention.
	unavailable = "unavailable" // It does not serve this caller.
)

func (v verdict) String() string {
	return strings.TrimSpace(strings.Join(slices.Concat([]string{v.Health}, v.Problems, []string{v.exposure}), "\n  "))
}

func (c *health) Run(ctx context.Context, p *program, o *operator.Operator) error {
	v := verdict{Health: healthy}
	status, err := examine(ctx, p, o)
	if err == nil && c.OnlyServers {
		status.Unled, status.Risks, status.Failsafe = 0, &pb.Risks{}, nil
	}
	if err != nil {
		v = verdict{Health: unavailable, Problems: []string{explain(err)}}
	} else if found := problems.In(status); found != nil {
		v = verdict{Health: degraded, Problems: found}
	}
	if f := status.GetFailsafe(); f != nil && !status.TotalsWithheld {
		if v.exposure = problems.Exposure(f); !f.Counting {
			v.OutageWouldStop = &f.Exposed
		}
	}
	if c.Strict && v.Health == degraded {
		err = errors.New("the cluster is degraded; `tenure cluster status` says more")
	}
	return errors.Join(err, p.print(v, v))
}

// examine asks for the status, which a leader gives only once a majority has confirmed that it leads. A certificate for some prefixes
// is not told the totals, so its own shards that need attention are sought.
func examine(ctx context.Context, p *program, o *operator.Operator) (*pb.StatusResponse, error) {
	status, err := o.Cluster.Status(ctx, &pb.StatusRequest{})
	if err != nil {
		return nil, p.explainNoLeader(ctx, o, err)
	}
	if !status.TotalsWithheld {
		return status, nil
	}
	own, err := certs.Load(p.Certs)
	if err != nil {
		return nil, err
	}
	status.Risks = &pb.Risks{}
	for _, prefix := range own.Owner().Prefixes() {
		unled, err := findLeases(ctx, p, o, &pb.FindLeasesRequest{Prefix: prefix, Unled: true})
		if err != nil {
			return nil, err
		}
		for _, l := range unled {
			status.Unled++
			status.SomeUnled = append(status.SomeUnled, &pb.StatusResponse_Unled{Shard: l.Shard, Why: l.WhyUnled})
		}
		for _, question := range []*pb.FindLeasesRequest{{Prefix: prefix, AtRisk: true}, {Prefix: prefix, Degraded: true}} {
			found, err := findLeases(ctx, p, o, question)
			if err != nil {
				return nil, err
			}
			count, some := &status.Risks.Shards, &status.Risks.Some
			if question.Degraded {
				count, some = &status.Risks.Degraded, &status.Risks.SomeDegraded
			}
			for _, l := range found {
				*count++
				*some = append(*some, &pb.Risks_Shard{Shard: l.Shard, Why: l.WhyAtRisk + l.WhyDegraded})
			}
		}
	}
	return status, nil
}
