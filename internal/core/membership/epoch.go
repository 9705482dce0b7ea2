package membership

import (
	pb "tenure/api/tenure/v1"
	"tenure/internal/core/wire"
)

// Servers and nodes take the configuration with the highest number, and the leader of the highest term. A lost history may have got
// further in both than the cluster has. So when its loss is accepted, both go on from just above the revision at which that was done, which
// no history has reached by any count (lease.RevisionAfter). That number is the epoch.

// NextEpoch returns the step that begins the epoch of the last loss to be accepted, or nil if that is not due. A change that is past
// its point of no return ends first.
func (s State) NextEpoch(acceptedAt uint64) *wire.Step {
	epoch := acceptedAt + wire.EpochLead
	if acceptedAt == 0 || !s.mayBeginEpoch(epoch) {
		return nil
	}
	step := s.Step(wire.Step_EPOCH)
	step.Epoch = epoch
	return step
}

func (s State) mayBeginEpoch(epoch uint64) bool {
	steady := s.Change() == nil || s.Change().Phase == pb.Change_CATCHING_UP
	return epoch > s.Config().Epoch && steady && !s.Outdated()
}

func (s State) inEpoch(epoch uint64) State {
	next := s.configured(s.Config().Servers, false)
	config := next.Config()
	config.Number = max(config.Number, epoch)
	config.Epoch = config.Number
	return next
}
