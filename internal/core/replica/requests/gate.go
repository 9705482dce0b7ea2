package requests

import (
	pb "tenure/api/tenure/v1"
	"tenure/internal/core/wire"
)

// gate turns away the calls that need a later version than the cluster's. It stands where a call comes in, since a leader
// with an older build would not know what it was relayed. The version that this server has heard of is committed, and never falls.
func (t *timeliness) gate(c *Call) *pb.Refusal {
	known := t.peers.Known()
	if known == nil { // A spare serves nothing.
		return nil
	}
	version, needs := known.VersionInForce(), c.NeedsVersion
	if version < t.env.Build.Newest || c.mayLogAnEnum() {
		t.encoded = wire.Append(t.encoded[:0], c.Call)
		found, err := wire.Needs(t.encoded, c.Call)
		if err != nil {
			return pb.Refuse(pb.Reason_UNSUPPORTED, "%v", err)
		}
		needs = max(needs, found)
	}
	if needs > version {
		return pb.Refuse(pb.Reason_UNSUPPORTED, "the call needs version %d, and the cluster is at version %d; see `tenure cluster upgrade`", needs, version)
	}
	return nil
}

// mayLogAnEnum reports whether a call needs a look even at our newest version. Hosts drop unknown fields, but not unknown enum
// values, at which another build would stop.
func (c *Call) mayLogAnEnum() bool {
	return c.Kind.Is(pb.Logged) && (c.Kind.By != pb.ByNode || c.GetRelease() != nil || c.GetReleaseMany() != nil)
}

// awaitsUpgrade reports whether a call must wait for the first leader to raise an outdated cluster (membership.State.Outdated).
// Leases are renewed meanwhile, and an operator can see and cancel a reshape that holds the upgrade up.
func (t *timeliness) awaitsUpgrade(c *Call) bool {
	known := t.peers.Known()
	if known == nil || known.VersionInForce() >= wire.Oldest {
		return false
	}
	return c.Kind.Class != pb.Renewals && (!c.Kind.Is(pb.AboutCluster) || c.Kind.Is(pb.Dated))
}
