package cli

import (
	"context"
	"errors"
	"strings"

	pb "tenure/api/tenure/v1"
	"tenure/internal/cli/operator"
)

type health struct {
	// Strict gains an exit code for "all is well"; there is nothing to measure. It is off because a cluster that serves is not down. Turn it
	// on before stopping a server. See journal/packages.md.
	Strict bool `help:"Fail also if the cluster serves but is degraded. If this succeeds, any one server may be stopped."`
}

// A verdict is what health prints.
type verdict struct {
	Health   string   `json:"health"`
	Problems []string `json:"problems,omitempty"`
}

const (
	healthy     = "healthy"
	degraded    = "degraded"    // It serves, but something needs attention.
	unavailable = "unavailable" // It does not serve this caller.
)

func (v verdict) String() string {
	return strings.Join(append([]string{v.Health}, v.Problems...), "\n  ")
}

// Run asks for the status, which a leader gives only once a majority has confirmed that it leads.
func (c *health) Run(ctx context.Context, p *program, o *operator.Operator) error {
	v := verdict{Health: healthy}
	status, err := o.Cluster.Status(ctx, &pb.StatusRequest{})
	if err != nil {
		err = p.explainNoLeader(ctx, o, err)
		v = verdict{unavailable, []string{explain(err)}}
	} else if problems := problemsIn(status); problems != nil {
		v = verdict{degraded, problems}
	}
	if c.Strict && v.Health == degraded {
		err = errors.New("the cluster is degraded; `tenure cluster status` says more")
	}
	return errors.Join(err, p.print(v, v))
}

func problemsIn(s *pb.StatusResponse) (problems []string) {
	if s.LostHistory != nil {
		problems = append(problems, "history is lost, which bars "+count(s.LostHistory.Barred, "node"))
	}
	for _, address := range s.OtherHistories {
		problems = append(problems, "the server at "+address+" has history that the cluster has lost")
	}
	for _, progress := range s.Progress {
		switch {
		case !progress.Live && !progress.Deaf:
			problems = append(problems, progress.Name+" is not heard from")
		case !progress.Ready:
			problems = append(problems, progress.Name+" cannot be counted on: "+progress.Reason)
		}
	}
	if s.Tolerates == 0 {
		problems = append(problems, "one more failure would stop the cluster")
	}
	if s.Change != nil {
		problems = append(problems, "a reshape is in flight: "+describeChange(s.Change))
	}
	if s.Unled > 0 {
		problem := "it has " + count(s.Unled, "unled shard")
		if len(s.SomeUnled) > 0 {
			problem += " (" + s.SomeUnled[0].Shard + ": " + s.SomeUnled[0].Why + ")"
		}
		problems = append(problems, problem)
	}
	return problems
}
