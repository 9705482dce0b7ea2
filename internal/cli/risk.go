package cli

import (
	"context"
	"errors"
	"fmt"
	"strings"

	pb "tenure/api/tenure/v1"
	"tenure/internal/cli/operator"
)

const waitingAdvice = `A waiting server has been rebooted or moved, and cannot tell whether its disk was rolled back. The servers that it waits for
may have the only copy of a write. Start them, and the cluster resumes by itself. If they will not return, and you are sure
that no disk has been rolled back or restored from a snapshot, run ` + "`tenure cluster accept-risk`" + `.
`

func awaitsOthers(f operator.Finding) bool { return len(f.GetAwaits()) > 0 }

type clusterAcceptRisk struct{}

func (clusterAcceptRisk) Run(ctx context.Context, p *program, o *operator.Operator) error {
	var told []string
	for _, f := range o.Survey(ctx, surveyPatience) {
		if !awaitsOthers(f) {
			continue
		}
		if err := o.AcceptRisk(ctx, f.Address); err != nil {
			return fmt.Errorf("tell %s: %w", f.Server.Name, err)
		}
		told = append(told, f.Server.Name)
	}
	if len(told) == 0 {
		return errors.New("no server that answers is waiting for others; `tenure cluster status` says what each is doing")
	}
	return p.print(&pb.AcceptRiskResponse{}, strings.Join(told, " ")+" will stop waiting for the missing servers, for this start only")
}
