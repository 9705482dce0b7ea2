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
	switch late := since(r.IfNoneSince, s.orders.sparesAt); {
	case late && s.doneAt(r) == s.orders.sparesAt:
		return outcome{allows: succeeded}
	case late:
		return refusedAs(pb.Reason_TOO_OLD)
	case slices.ContainsFunc(s.Members, named):
		return refusedAs(pb.Reason_INVALID)
	}
	s.orders.sparesAt = s.latest().revision
	return s.carriedOut(r)
}
