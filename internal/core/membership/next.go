package membership

import (
	"slices"
	"time"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/mono"
	"tenure/internal/core/wire"
)

const (
	// A server keeps up while what it has stored and applied trails the commit index by at most this.
	// It is a time and not a share of the log: a tenth of a day's log is hours of lag.
	MaxLag = 500 * time.Millisecond
	// A learner gets a vote after keeping up for this long without a break.
	SettleTime = 2 * time.Second
)

// Health is the leader's view of one server.
type Health struct {
	// When its present stretch of keeping up began; mono.Never if it is down or behind.
	KeepingUpSince mono.Instant
	// The spare that answers at its address, if it has lost its data.
	Spare *pb.Server
}

func (h Health) KeepingUp() bool { return h.KeepingUpSince != mono.Never }

// MayVote reports whether a learner has kept up for long enough to be counted on.
func (h Health) MayVote(now mono.Instant) bool {
	return h.KeepingUp() && now.Sub(h.KeepingUpSince) >= SettleTime
}

// Next returns the step that the leader should propose now, or nil. If instead it reports handOver,
// leadership must first move into the new set: a leader that has left cannot propose the last barrier.
func (s State) Next(now mono.Instant, leader uint64, health func(id uint64) Health) (step *wire.Step, handOver bool) {
	c := s.Change()
	switch c.GetPhase() {
	case pb.Change_PHASE_UNSPECIFIED:
		return s.replaceLost(wire.Step_BEGIN, s.Config().Servers, health), false
	case pb.Change_CATCHING_UP:
		if step := s.replaceLost(wire.Step_RETARGET, c.To, health); step != nil || !mayEnter(now, c, health) {
			return step, false
		}
		return s.Step(wire.Step_ENTER), false
	case pb.Change_HANDING_OVER:
		if !contains(c.To, leader) {
			return nil, true
		}
		return s.Step(wire.Step_LEAVE), false
	}
	return s.Step(wire.Step_BARRIER), false
}

// mayEnter is the health check before the point of no return. The joint configuration commits on the
// old majority alone, and if the new one is not there, nothing ever commits again.
func mayEnter(now mono.Instant, c *pb.Change, health func(id uint64) Health) bool {
	unready := func(s *pb.Server) bool { return !health(s.Id).MayVote(now) }
	keepingUp := func(id uint64) bool { return health(id).KeepingUp() }
	return !slices.ContainsFunc(without(c.To, c.From), unready) && Margin(keepingUp, c.From, c.To) >= 0
}

// replaceLost returns a step that swaps each server that lost its data for the spare in its place.
func (s State) replaceLost(kind wire.Step_Kind, servers []*pb.Server, health func(id uint64) Health) *wire.Step {
	to := slices.Clone(servers)
	for i, server := range servers {
		if spare := health(server.Id).Spare; spare != nil && s.Config().Server(spare.Id) == nil {
			to[i] = spare.ReachedAt(server.Address)
		}
	}
	if slices.Equal(to, servers) || !validVoters(to) {
		return nil
	}
	step := s.Step(kind)
	step.To, step.Repair = asVoters(to), kind == wire.Step_BEGIN
	return step
}
