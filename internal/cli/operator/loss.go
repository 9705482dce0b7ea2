package operator

import (
	"context"

	pb "tenure/api/tenure/v1"
)

// AwaitEpoch takes the status from before a loss was accepted. It waits until the configuration and the term have
// passed those of any lost history, which takes an election.
func (o *Operator) AwaitEpoch(ctx context.Context, before *pb.StatusResponse) error {
	ctx, cancel := o.withPatience(ctx)
	defer cancel()
	for {
		status, err := o.Cluster.Status(ctx, &pb.StatusRequest{})
		if err != nil || status.Config > max(before.Config, before.Revision) && status.Term > status.Config {
			return err
		}
		if err := Pause(ctx, PollEvery); err != nil {
			return err
		}
	}
}
