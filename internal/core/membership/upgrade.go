package membership

import (
	"fmt"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/wire"
)

// PlanUpgrade returns the step that raises the cluster's version, or nil if it is at that version already.
//
// Every member must be running a build that knows the version, because any that does not will stop. The step applies only
// to this configuration, with no change in flight, so nobody can join between the looking and the raising. Whoever
// joins afterwards is held to the new version.
//
// Nothing safe depends on this. A server that has gone back to an older build since we heard from it stops at the step.
func (s State) PlanUpgrade(version uint32, health func(id uint64) Health) (*wire.Step, *pb.Refusal) {
	switch at, c := s.Version(), s.Change(); {
	case version == at:
		return nil, nil
	case version < at:
		return nil, pb.Refuse(pb.Reason_INVALID, "the cluster is at version %d, and cannot go back to %d", at, version)
	case c != nil:
		return nil, refuseBeside(c)
	}
	for _, server := range s.Config().Servers {
		switch h := health(server.Id); {
		case h.Silence > 0 || h.Build == nil:
			return nil, pb.Refuse(pb.Reason_UNSUPPORTED, "%s does not answer, and may not know version %d; start it, or replace it", server.Name, version)
		case !h.Build.Knows(version):
			return nil, pb.Refuse(pb.Reason_UNSUPPORTED, "%s knows only %s; restart it with a build that knows version %d", server.Name, h.Build.Versions(), version)
		}
	}
	return s.upgradeTo(version), nil
}

// Outdated reports whether the cluster's version is older than any that this build serves in. Until it is raised, a leader only
// renews leases and ends a change that is in flight, so that no call is carried out in an old and less safe way.
func (s State) Outdated() bool { return s.Version() < wire.Oldest }

// OverdueUpgrade returns the step that raises an outdated cluster, or nil if that is not due. It waits for no member, since a
// build that cannot follow it has no version in common with ours, and so takes no part.
func (s State) OverdueUpgrade() *wire.Step {
	if !s.Outdated() || s.Change() != nil {
		return nil
	}
	return s.upgradeTo(wire.Oldest)
}

func (s State) upgradeTo(version uint32) *wire.Step {
	step := s.Step(wire.Step_UPGRADE)
	step.Version = version
	return step
}

// Version returns the cluster's version.
func (s State) Version() uint32 { return s.Config().VersionInForce() }

// Misfit says, of a server whose name comes before it, why its build cannot serve in a cluster.
func Misfit(b *pb.Build, version uint32) string {
	return fmt.Sprintf("knows %s, and the cluster is at version %d; run a build there that knows version %d", b.Versions(), version, wire.ServedAt(version))
}
