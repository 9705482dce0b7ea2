package cli

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	pb "tenure/api/tenure/v1"
	"tenure/internal/cli/operator"
	"tenure/internal/core/mono"
	"tenure/internal/server/problems"
)

const lossAdvice = `Acknowledged writes may be missing, so no shard of those nodes' certificates is granted. If servers were put back to an earlier disk or image, stop them
and bring back those that have the rest. If that history is gone for good, run ` + "`tenure cluster accept-loss`" + `.
`

// describeLoss is empty unless nodes are barred.
func describeLoss(lost *pb.LostHistory) string {
	if lost == nil {
		return ""
	}
	if lost.Barred == 0 {
		return "\nHISTORY IS LOST: a certificate for all shards is shown which nodes are barred.\n"
	}
	var text strings.Builder
	fmt.Fprintf(&text, "\nHISTORY IS LOST: the cluster lacks what it once told %s, now barred from leases and writes:\n", count(lost.Barred, "node"))
	for _, n := range lost.Nodes {
		fmt.Fprintf(&text, "  %s was told of revision %d, and said so at revision %d\n", n.Name, n.SeenRevision, n.NoticedAt)
	}
	if more := int(lost.Barred) - len(lost.Nodes); more > 0 {
		fmt.Fprintf(&text, "  and %d more\n", more)
	}
	return text.String() + lossAdvice
}

func describeOtherHistories(status *pb.StatusResponse) string {
	addresses := status.OtherHistories
	if len(addresses) == 0 {
		return ""
	}
	return "\nHISTORY IS LOST: the cluster lacks what was committed at " + strings.Join(addresses, ", ") + ", so it grants no shard.\n" +
		"To keep that, and give up what was written since, stop every server and run `tenure recover` there.\n" +
		"To give it up, run `tenure cluster accept-loss`. If you only empty such a server, its tokens are issued again.\n"
}

type clusterAcceptLoss struct {
	// LeasesEnded gains the minute for which nothing is granted after an acceptance. It is off because a lease of the lost history
	// may still run. Turn it on when that history has been stopped for long enough, or a node has only lied. See journal/bugs/acceptance-has-gaps.md.
	LeasesEnded bool `env:"-" help:"Grant at once, and not after a minute. This is your word that the lost history has been stopped for your longest ttl and --promote-time, or never existed. A node with the failsafe leads on for longer, so each must be stopped, or have been restarted since."`
	// HadSponsors gains the wait for old nodes where the cluster has forgotten that it needs one. It is off because the cluster usually knows.
	// Turn it on if the failsafe was first used in the lost history. See journal/leases/failsafe.md.
	HadSponsors bool `env:"-" help:"Nodes had the failsafe in the lost history, so grant nothing until 'tenure cluster lift-embargo'."`
}

func (c clusterAcceptLoss) Validate() error {
	if c.LeasesEnded && c.HadSponsors {
		return errors.New("--leases-ended grants at once, and --had-sponsors waits for the old nodes to be stopped; give only one")
	}
	return nil
}

func (c clusterAcceptLoss) Run(ctx context.Context, p *program, o *operator.Operator) error {
	began := time.Now()
	status, err := o.Cluster.Status(ctx, &pb.StatusRequest{})
	if err != nil {
		return err
	}
	if status.LostHistory == nil && len(status.OtherHistories) == 0 {
		return errors.New("no node is barred, and no running server has another history, so there is no loss to accept; `tenure cluster status` says how the cluster is")
	}
	accepted, err := o.Cluster.AcceptLoss(ctx, &pb.AcceptLossRequest{IfNoneSince: status.Revision, LeasesEnded: c.LeasesEnded, HadSponsors: c.HadSponsors})
	if err != nil {
		return err
	}
	if !tookEffect(status, accepted, time.Since(began)) {
		return errors.New("the leader no longer saw a loss, and accepted none; keep the server that has the other history running, and ask again")
	}
	if err := o.AwaitEpoch(ctx, status); err != nil {
		return fmt.Errorf("the loss is accepted, but keep the servers of the lost history away until `tenure cluster status` shows a new configuration: %w", err)
	}
	text := fmt.Sprintf("every new token is above %d", accepted.Revision)
	if status.LostHistory != nil {
		text = count(status.LostHistory.Barred, "node") + " may register again, and " + text
	}
	switch {
	case c.LeasesEnded:
	case c.HadSponsors || status.Failsafe != nil:
		text += "\n" + problems.AwaitsOldNodes
	default:
		text += fmt.Sprintf("\nnothing is granted for %.0f s, until every lease of the lost history has run out", mono.AtLeast(pb.MaxTTL).Seconds())
	}
	return p.print(accepted, text)
}

// tookEffect tells an acceptance of a loss from a call that found nothing to accept. An acceptance makes the revision leap, and nothing
// else raises it by more than one in a microsecond.
func tookEffect(before *pb.StatusResponse, accepted *pb.AcceptLossResponse, took time.Duration) bool {
	return accepted.Nodes > 0 || accepted.Revision > before.Revision+uint64(took.Microseconds())
}
