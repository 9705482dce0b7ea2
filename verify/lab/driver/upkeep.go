package driver

import (
	"context"
	"errors"
	"slices"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	pb "tenure/api/tenure/v1"
	"tenure/verify/lab/system"
)

func (c *contact) Upgrade(ctx context.Context) error {
	d, err := c.cluster.Describe(ctx, &pb.DescribeRequest{})
	if err == nil {
		_, err = c.cluster.Upgrade(ctx, &pb.UpgradeRequest{Version: d.Build.GetOldest() + 1})
	}
	return err
}

func (c *contact) Heal(ctx context.Context, spare system.Server, deadAfter time.Duration) (system.Change, error) {
	address := spare.Address.String()
	status, err := c.cluster.Status(ctx, &pb.StatusRequest{})
	if slices.Contains(status.GetChange().GetSpares(), address) {
		return system.Change(status.Change.Id), nil
	}
	if err == nil && !slices.ContainsFunc(status.Healing.GetSpares(), func(s *pb.Healing_Spare) bool { return s.Address == address }) {
		wait := durationpb.New(deadAfter)
		_, err = c.cluster.SetSpares(ctx, &pb.SetSparesRequest{Spares: []string{address}, DeadAfter: wait, AtMostEvery: wait})
	}
	return 0, errors.Join(err, errors.New("the spare has not been brought in"))
}
