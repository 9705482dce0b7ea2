package history

import pb "tenure/api/tenure/v1"

// OutcomeOf is what an answer of Tenure's means, or its absence.
func OutcomeOf(a *pb.Answer) Outcome {
	switch reason := a.GetRefusal().GetReason(); {
	case a == nil || reason == pb.Reason_OUTCOME_UNKNOWN:
		return Unknown
	case a.GetRefusal() == nil || reason == pb.Reason_NOT_FOUND:
		return OK
	case reason == pb.Reason_STALE_TOKEN:
		return Stale
	case reason == pb.Reason_HELD:
		return Held
	}
	return Refused
}
