package certs

import (
	"cmp"

	pb "tenure/api/tenure/v1"
)

// Authorize refuses a call that is not the caller's to make, and confines any other to the caller's prefixes. Every call from outside goes
// through it once, at the server that has the caller's connection. Checks that need the replicated state are left to
// core/replica/leader/fence.go.
func (c Caller) Authorize(call *pb.Call) *pb.Refusal {
	if refusal := c.May(call); refusal != nil {
		return refusal
	}
	call.Certificate = c.Certificate
	if c.Prefixes().All() {
		return nil
	}
	return c.confine(call)
}

// confine says, for each call, which shards it reaches, and refuses one that reaches beyond the caller's prefixes. It also refuses a call
// that it does not list.
func (c Caller) confine(call *pb.Call) (refusal *pb.Refusal) {
	switch r := call.Request.(type) {
	case *pb.Call_Heartbeat, *pb.Call_Leave, *pb.Call_Register, *pb.Call_Deregister, *pb.Call_ListNodes, *pb.Call_Status: // They name no shard.
	case *pb.Call_Sponsor, *pb.Call_Retract: // They bear only on shards that the node holds or has stood for.
	case *pb.Call_History: // It is of the servers alone.
	case *pb.Call_Renew:
		return reachEach(c, r.Renew.GetLeases(), (*pb.RenewRequest_Held).GetShard)
	case *pb.Call_Stand: // For a digest, see candidacy/kept.go.
		return cmp.Or(reachEach(c, r.Stand.GetCandidacies(), (*pb.Candidacy).GetShard), c.reach(r.Stand.GetWithdrawn()...), c.reach(r.Stand.GetRestarted()...))
	case *pb.Call_Bid:
		return reachEach(c, r.Bid.GetBids(), (*pb.BidRequest_Bid).GetShard)
	case *pb.Call_Quorum:
		return reachEach(c, r.Quorum.GetShards(), (*pb.QuorumRequest_Shard).GetShard)
	case *pb.Call_Follows:
		return c.reach(r.Follows.GetShards()...)
	case *pb.Call_Accept:
		return c.reach(r.Accept.GetShards()...)
	case *pb.Call_Acquire:
		return c.reach(r.Acquire.GetShard())
	case *pb.Call_Release:
		return c.reach(r.Release.GetShard())
	case *pb.Call_ReleaseMany:
		return c.reach(r.ReleaseMany.GetShards()...)
	case *pb.Call_GetLease:
		if r.GetLease.GetShard() == pb.ProbeShard && !c.Prefixes().Cover(pb.ProbeShard) {
			r.GetLease.Shard = c.Prefixes()[0]
		}
		return c.reach(r.GetLease.GetShard())
	case *pb.Call_Check:
		return c.reach(r.Check.GetShard())
	case *pb.Call_Put:
		return c.reach(r.Put.GetShard())
	case *pb.Call_Delete:
		return c.reach(r.Delete.GetShard())
	case *pb.Call_GetMeta:
		return c.reach(r.GetMeta.GetShard())
	case *pb.Call_ListMeta:
		return c.reach(r.ListMeta.GetShard())
	case *pb.Call_ListLeases:
		r.ListLeases.Prefix, refusal = c.Narrow(r.ListLeases.Prefix)
	case *pb.Call_FindLeases:
		r.FindLeases.Prefix, refusal = c.Narrow(r.FindLeases.Prefix)
	case *pb.Call_Failovers:
		if r.Failovers.GetShard() == "" {
			return c.MayReadAll()
		}
		return c.reach(r.Failovers.GetShard())
	default:
		return c.MayReadAll()
	}
	return refusal
}

func (c Caller) reach(shards ...string) *pb.Refusal {
	for _, shard := range shards {
		if !c.Prefixes().Cover(shard) {
			return c.outside("shard", shard)
		}
	}
	return nil
}

func reachEach[T any](c Caller, items []T, shard func(T) string) *pb.Refusal {
	for _, item := range items {
		if refusal := c.reach(shard(item)); refusal != nil {
			return refusal
		}
	}
	return nil
}

// outside makes the refusal of a name beyond the caller's prefixes. It cuts the name short, since that has not been validated and may have
// megabytes.
func (c Caller) outside(what, name string) *pb.Refusal {
	return pb.Refuse(pb.Reason_FORBIDDEN, "the %s %.255q is outside the prefixes of %v, whose certificate is for %v", what, name, c, c.Prefixes())
}

// Narrow returns the prefix that a list or a watch is served with. One that names no prefix asks for the certificate's.
// One that names more than the certificate has is refused, since it would take the shards that it cannot see for vacant.
func (c Caller) Narrow(asked string) (string, *pb.Refusal) {
	switch own := c.Prefixes(); {
	case own.Cover(asked):
		return asked, nil
	case asked != "":
		return asked, c.outside("prefix", asked)
	case len(own) == 1:
		return own[0], nil
	}
	return asked, pb.Refuse(pb.Reason_FORBIDDEN, "the certificate of %v is for %v; list or watch one of those prefixes at a time", c, c.Prefixes())
}
