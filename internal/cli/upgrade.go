package cli

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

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
		c.Version, _ = before.NewestVersion()
	}
	response, err := o.Cluster.Upgrade(ctx, &pb.UpgradeRequest{Version: c.Version, DryRun: c.DryRun})
	if err != nil {
		return err
	}
	for _, spare := range before.Healing.GetSpares() {
		if spare.Build != nil && !spare.Build.Knows(c.Version) {
			p.say("warning: the spare %s knows only %s, and is of no use at version %d", spare.Address, spare.Build.Versions(), c.Version)
		}
	}
	switch {
	case response.Version < c.Version:
		return p.print(response, fmt.Sprintf("every server knows version %d; the cluster stays at version %d", c.Version, response.Version))
	case response.Version == before.Version:
		return p.print(response, fmt.Sprintf("the cluster is at version %d already", response.Version))
	}
	return p.print(response, fmt.Sprintf("the cluster is at version %d; builds that do not know it can no longer take part", response.Version))
}

// describeVersions says nothing while every server runs one build, and the cluster is at that build's newest version.
func describeVersions(s *pb.StatusResponse) (lines string) {
	switch newest, knownBy := s.NewestVersion(); {
	case newest == s.Version:
	case knownBy < len(s.Servers):
		lines = fmt.Sprintf("version %d; version %d is known to %d of the %d servers\n", s.Version, newest, knownBy, len(s.Servers))
	default:
		lines = fmt.Sprintf("version %d; every server knows version %d, and `tenure cluster upgrade` turns it on for good\n", s.Version, newest)
	}
	running := map[string][]string{}
	for _, p := range s.Progress {
		if p.Build != nil {
			build := fmt.Sprintf("%s, %s", p.Build.Release, p.Build.Versions())
			running[build] = append(running[build], p.Name)
		}
	}
	if len(running) < 2 {
		return lines
	}
	for _, build := range slices.Sorted(maps.Keys(running)) {
		slices.Sort(running[build])
		lines += fmt.Sprintf("build %s: %s\n", build, strings.Join(running[build], " "))
	}
	return lines
}
