package leader

import (
	"slices"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/bans"
	"tenure/internal/core/lease"
	"tenure/internal/core/registry"
	"tenure/internal/core/replica/applier"
	"tenure/internal/core/replica/requests"
)

// refuseCertificate is all that a leader asks of a call's certificate, in office or not. Package certs has checked the shards that the call names.
//
// The server that took the call may not have heard of a ban. And a node must not renew, or hear of, shards that its certificate is no
// longer for. It cannot give them up either, so it is told to start a new incarnation.
func refuseCertificate(state *applier.Applier, c *requests.Call) *pb.Refusal {
	if c.Certificate == nil || c.GetBan() != nil { // The log judges a ban.
		return nil
	}
	if state.Bans.Covers(c.Certificate) {
		return bans.Refusal(c.Certificate)
	}
	if c.Within().All() || c.Renews() == 0 && c.GetAccept().GetOffer() == nil {
		return nil
	}
	n, stale := state.Leases.Current(c.Actor())
	if stale != nil || !state.Leases.Strays(n, c.Within()) {
		return nil
	}
	return pb.Refuse(pb.Reason_STALE_INCARNATION, "the certificate of node %s is now for %v, and the node holds or stands for others; it must register again", n.Name, c.Within())
}

// refuseDeregister keeps a certificate from releasing leases that a wider one was granted, to any incarnation. The call has paid for the walk.
func refuseDeregister(table *registry.Table, c *pb.Call) *pb.Refusal {
	if c.Within().All() || c.GetDeregister().GetRelease() == nil {
		return nil
	}
	outside := func(id lease.ShardID) bool { return !c.Within().Cover(table.Shard(id).Name) }
	if n := table.NodeNamed(c.GetDeregister().Node); n != nil && slices.ContainsFunc(n.Held, outside) {
		return pb.Refuse(pb.Reason_FORBIDDEN, "the certificate of node %s is for %v, and the node holds others; its leases will run out", n.Name, c.Within())
	}
	return nil
}

// loggedCertificate returns nil unless the call is applied by its certificate.
func loggedCertificate(c *pb.Call) *pb.Certificate {
	if c.GetBan() != nil || !c.Within().All() && (c.GetRegister() != nil || c.GetStand().GetAsBefore() != nil) {
		return c.Certificate
	}
	return nil
}

// shows reports whether a list of nodes may have this one in it.
func shows(c *pb.Call, n *lease.Node) bool {
	return c.Within().Include(n.Prefixes) || c.Certificate.Name == n.Name && c.Certificate.Role == "node"
}

// withoutTotals takes out of a status what it tells of other teams' shards.
func withoutTotals(s *pb.StatusResponse, within pb.Prefixes) *pb.StatusResponse {
	outside := func(prefix string) bool {
		return !within.Cover(prefix) && !slices.ContainsFunc(within, pb.Prefixes{prefix}.Cover)
	}
	pauses := slices.DeleteFunc(s.Pauses, func(p *pb.Pause) bool { return outside(p.Prefix) })
	policies := slices.DeleteFunc(slices.Clone(s.Policies), func(p *pb.Policy) bool { return outside(p.Prefix) })
	return &pb.StatusResponse{
		ClusterId: s.ClusterId, Config: s.Config, Leader: s.Leader, Servers: s.Servers, Change: s.Change, Progress: s.Progress,
		Term: s.Term, Revision: s.Revision, Tolerates: s.Tolerates, TotalsWithheld: true, Pauses: pauses, Policies: policies, Version: s.Version,
		Healing: s.Healing, LeaderId: s.LeaderId, DisksFull: s.DisksFull, Warnings: s.Warnings, OtherHistories: s.OtherHistories, EtcdShut: s.EtcdShut,
	}
}
