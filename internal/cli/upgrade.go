package cli

import (
	"context"
	"fmt"
	"slices"

	pb "tenure/api/tenure/v1"
	"tenure/internal/cli/operator"
)

type clusterUpgrade struct {
	Version uint32 `arg:"" optional:"" help:"The version wanted (default: the newest that any server knows)."`
	DryRun  bool   `help:"Only say whether it could be done."`
}

func (c *clusterUpgrade) Run(ctx context.Context, p *program, o *operator.Operator) error {
	before, err := o.Cluster.Status(ctx, &pb.StatusRequest{})
	if err != nil {
		return err
	}
	if c.Version == 0 {
		c.Version, _ = newestVersion(before)
	}
	if c.Version < before.Version {
		return fmt.Errorf("the cluster is at version %d, and cannot go back; restore a backup of version %d into a new one", before.Version, c.Version)
	}
	response, err := o.Cluster.Upgrade(ctx, &pb.UpgradeRequest{Version: c.Version, DryRun: c.DryRun})
	switch {
	case err != nil:
		return err
	case response.Version < c.Version:
		return p.print(response, fmt.Sprintf("every server knows version %d; the cluster stays at version %d", c.Version, response.Version))
	case response.Version == before.Version:
		return p.print(response, fmt.Sprintf("the cluster is at version %d already", response.Version))
	}
	return p.print(response, fmt.Sprintf("the cluster is at version %d; builds that do not know it can no longer take part", response.Version))
}

// newestVersion returns the newest that any server knows, and how many do.
func newestVersion(s *pb.StatusResponse) (version uint32, servers int) {
	version = s.Version
	for _, p := range s.Progress {
		version = max(version, p.Build.GetNewest())
	}
	for _, p := range s.Progress {
		if p.Build.Runs(version) {
			servers++
		}
	}
	return version, servers
}

func versionSummary(s *pb.StatusResponse) string {
	switch newest, ready := newestVersion(s); {
	case newest == s.Version:
		return fmt.Sprintf("version %d\n", s.Version)
	case ready < len(s.Servers):
		return fmt.Sprintf("version %d; version %d is known to %d of the %d servers\n", s.Version, newest, ready, len(s.Servers))
	default:
		return fmt.Sprintf("version %d; every server knows version %d, and `tenure cluster upgrade` turns it on for good\n", s.Version, newest)
	}
}

func buildOf(s *pb.StatusResponse, server *pb.Server) *pb.Build {
	if i := slices.IndexFunc(s.Progress, func(p *pb.Progress) bool { return p.Id == server.Id }); i >= 0 {
		return s.Progress[i].Build
	}
	return nil
}

func describeBuild(b *pb.Build) string {
	if b == nil {
		return ""
	}
	return fmt.Sprintf("%s, %s", b.Versions(), b.Release)
}
