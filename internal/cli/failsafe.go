package cli

import (
	"context"
	"errors"
	"fmt"
	"strings"

	pb "tenure/api/tenure/v1"
	"tenure/internal/cli/operator"
	"tenure/internal/core/mono"
)

// describeCover returns the lines of `lease get` about the failsafe.
func describeCover(l *pb.Lease) (lines []any) {
	var sponsors []string
	for _, s := range l.Cover.GetSponsors() {
		switch {
		case s.Retracted:
			sponsors = append(sponsors, s.Node+" (retracted)")
		case !s.Live:
			sponsors = append(sponsors, s.Node+" (silent)")
		default:
			sponsors = append(sponsors, s.Node)
		}
	}
	if sponsors != nil {
		lines = append(lines, "\nSponsors: "+strings.Join(sponsors, ", ")+".")
	}
	if why := l.Cover.GetWhyExposed(); why != "" && !l.Cover.Stuck {
		lines = append(lines, "\nAn outage of Tenure would stop it: "+why+".")
	}
	return lines
}

type clusterLiftEmbargo struct {
	OldNodesStopped bool `env:"-" help:"Your word that every node which ran with the failsafe before the restore or the loss is stopped, or has been restarted since."`
}

func (c clusterLiftEmbargo) Validate() error {
	if !c.OldNodesStopped {
		return errors.New("a node of the old cluster may still lead on its standbys' promises; stop or restart every one, and then give --old-nodes-stopped")
	}
	return nil
}

func (clusterLiftEmbargo) Run(ctx context.Context, p *program, o *operator.Operator) error {
	status, err := o.Cluster.Status(ctx, &pb.StatusRequest{})
	if err != nil {
		return err
	}
	if !status.Failsafe.GetAwaitsOldNodes() {
		return errors.New("the cluster is not waiting for that word; `tenure cluster status` says how it is")
	}
	response, err := o.Cluster.OldNodesStopped(ctx, &pb.OldNodesStoppedRequest{IfNoneSince: &status.Revision})
	if err != nil {
		return err
	}
	return p.print(response, fmt.Sprintf("grants begin in %.0f s, when every old lease has run out", mono.AtLeast(pb.MaxTTL).Seconds()))
}
