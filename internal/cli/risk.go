package cli

import (
	"context"
	"errors"
	"fmt"
	"strings"

	pb "tenure/api/tenure/v1"
	"tenure/internal/cli/operator"
)

const waitingAdvice = `A server that is waiting has restarted, and nothing vouches that its disk is not an older one. Those that it waits for may have
the only copy of what it has forgotten. Start them, and the cluster carries on by itself. If they will not return, and you are sure
that no disk here has been rolled back or put back from a snapshot, run ` + "`tenure cluster accept-risk`" + `. Servers that have moved
at once wait for their earlier volumes: run it when you are sure that those have no later writes, and will never start again.
`

func awaitsOthers(f operator.Finding) bool { return len(f.GetAwaits()) > 0 }

type clusterAcceptRisk struct{}

func (clusterAcceptRisk) Run(ctx context.Context, p *program, o *operator.Operator) error {
	found := o.Survey(ctx, surveyPatience)
	if ids := operator.Clusters(found); len(ids) > 1 {
		return fmt.Errorf("nothing was done: the servers are of different clusters, %s; give only the addresses of one", strings.Join(ids, " and "))
	}
	var told []string
	for _, f := range found {
		if !awaitsOthers(f) {
			continue
		}
		if err := o.AcceptRisk(ctx, f); err != nil {
			return fmt.Errorf("tell %s: %w", f.Server.Name, err)
		}
		told = append(told, f.Server.Name)
	}
	if len(told) == 0 {
		return errors.New("no server that answers is waiting for others; `tenure cluster status` says what each is doing")
	}
	return p.print(&pb.AcceptRiskResponse{}, strings.Join(told, " ")+" will settle for a bare majority, for this start only")
}
