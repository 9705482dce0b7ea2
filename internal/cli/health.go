package cli

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"

	pb "tenure/api/tenure/v1"
	"tenure/internal/cli/operator"
	"tenure/internal/server"
)

type health struct {
	Strict bool   `help:"Fail also if the cluster serves but is degraded."`
	Probe  string `enum:",live,ready" default:"" placeholder:"live|ready" help:"Only ask each of --servers for its /livez or /readyz. That needs no certificate."`
}

// A verdict is what health prints.
type verdict struct {
	Health   string   `json:"health"`
	Problems []string `json:"problems,omitempty"`
}

const (
	healthy     = "healthy"
	degraded    = "degraded"    // It serves, but something needs attention.
	unavailable = "unavailable" // It serves nobody.
)

func (v verdict) String() string {
	return strings.Join(append([]string{v.Health}, v.Problems...), "\n  ")
}

func (c *health) Run(ctx context.Context, p *program, o *operator.Operator) error {
	check := checkCluster
	if c.Probe != "" {
		check = c.probeServers
	}
	v, cause := check(ctx, p, o)
	switch err := p.print(v, v); {
	case cause != nil:
		return cause
	case c.Strict && v.Health == degraded:
		return errors.New("the cluster is degraded; `tenure cluster status` and `tenure lease list --unled` say more")
	default:
		return err
	}
}

// checkCluster asks for the status, which a leader gives only once a majority has confirmed that it leads.
func checkCluster(ctx context.Context, p *program, o *operator.Operator) (verdict, error) {
	status, err := o.Cluster.Status(ctx, &pb.StatusRequest{})
	if err != nil {
		return verdict{Health: unavailable}, p.explainNoLeader(ctx, o, err)
	}
	if problems := problemsIn(status); problems != nil {
		return verdict{degraded, problems}, nil
	}
	return verdict{Health: healthy}, nil
}

func problemsIn(s *pb.StatusResponse) (problems []string) {
	for _, progress := range s.Progress {
		if !progress.Live {
			problems = append(problems, progress.Name+" is not heard from")
		}
		if progress.Space.Short() {
			problems = append(problems, "the disk of "+progress.Name+" is nearly full")
		}
	}
	if s.Quota.Exceeded() {
		problems = append(problems, "puts are refused for want of room")
	}
	if s.Tolerates == 0 {
		problems = append(problems, "one more failure would stop the cluster")
	}
	if s.Unled > 0 {
		problems = append(problems, "it has "+count(s.Unled, "unled shard"))
	}
	return problems
}

func (c *health) probeServers(ctx context.Context, p *program, _ *operator.Operator) (verdict, error) {
	if len(p.Servers) == 0 {
		return verdict{Health: unavailable}, errors.New("say whom to probe with --servers")
	}
	ctx, cancel := context.WithTimeout(ctx, p.Timeout)
	defer cancel()
	var problems []string
	for _, address := range pb.WithPorts(p.Servers) {
		if err := probe(ctx, server.HTTPAddress(address)+"/"+c.Probe+"z"); err != nil {
			problems = append(problems, fmt.Sprintf("%s: %v", address, err))
		}
	}
	if problems != nil {
		return verdict{unavailable, problems}, fmt.Errorf("not every server is %s; `tenure cluster status` says more", c.Probe)
	}
	return verdict{Health: healthy}, nil
}

// A probe sends no secret and learns none, so it believes whoever answers, as a kubelet's does.
var prober = http.Client{Transport: &http.Transport{TLSClientConfig: &tls.Config{InsecureSkipVerify: true}, DisableKeepAlives: true}}

func probe(ctx context.Context, place string) error {
	err := get(ctx, "https://"+place)
	if errors.Is(err, http.ErrSchemeMismatch) {
		return get(ctx, "http://"+place)
	}
	return err
}

func get(ctx context.Context, url string) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return err
	}
	response, err := prober.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		body, _ := io.ReadAll(io.LimitReader(response.Body, 200))
		return fmt.Errorf("it answers %d, %q", response.StatusCode, strings.TrimSpace(string(body)))
	}
	return nil
}
