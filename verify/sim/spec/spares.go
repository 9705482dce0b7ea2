package spec

import (
	"slices"

	pb "tenure/api/tenure/v1"
)

// setSpares has no effect on what callers can read. The ledger holds healing to the spares that are named.
func (s *Spec) setSpares(r *pb.SetSparesRequest) outcome {
	named := func(member *pb.Server) bool {
		return member.Role == pb.Voter && slices.Contains(r.Spares, member.Address)
	}
	if slices.ContainsFunc(s.Members, named) {
		return refusedAs(pb.Reason_INVALID)
	}
	return outcome{true, succeeded}
}
