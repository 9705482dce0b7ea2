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
	ProbationTime = 2 * time.Second

	// Nobody has asked for a repair, so nobody will cancel one. It lets go of a newcomer that has been silent
	// for the first of these, or has kept another waiting for the second.
	abandonTime, holdUpTime = 5 * time.Second, time.Minute
)

// Health is the leader's view of one server.
type Health struct {
	// When the server's present stretch of keeping up began, or mono.Never if it is down or behind.
	KeepingUpSince mono.Instant
	// The lag that it is allowed, if disks or servers are too slow for the usual.
	MaxLag time.Duration
	// The leader has heard from it lately, and since the last step.
	Live bool
	// The spare that answers at its address and under its name, if it has lost its data.
	Spare *pb.Server
	// The build that the server ran when it was last heard, or nil.
	Build *pb.Build
	// For how long the leader has expected to hear from it, and has not.
	Silence time.Duration
	// The voters, old and new, with which it has no link that carries packets of any size both ways.
	CutFrom []*pb.Server
	// The voters with which it has had such a link for less than the ProbationTime.
	NewlyLinked []*pb.Server
}

func (h Health) KeepingUp() bool { return h.KeepingUpSince != mono.Never }

// MayVote reports whether a learner has kept up for long enough to be counted on.
func (h Health) MayVote(now mono.Instant) bool {
	return h.KeepingUp() && now.Sub(h.KeepingUpSince) >= max(ProbationTime, 2*h.MaxLag)
}

// Reaches reports whether a server has links to a majority of every set, and so could lead them.
func (h Health) Reaches(sets ...[]*pb.Server) bool {
	return Margin(func(id uint64) bool { return !contains(h.CutFrom, id) }, sets...) >= 0
}

// Next returns the step that the leader should propose now, or nil. If instead it reports handOver,
// leadership must first move into the new set: a leader that has left cannot propose the last barrier.
func (s State) Next(now mono.Instant, leader uint64, health func(id uint64) Health) (step *wire.Step, handOver bool) {
	c := s.Change()
	switch c.GetPhase() {
	case pb.Change_PHASE_UNSPECIFIED:
		return s.aim(wire.Step_BEGIN, s.Config().Servers, s.replaceLost(s.Config().Servers, health)), false
	case pb.Change_CATCHING_UP:
		return s.nextWhileCatchingUp(now, health), false
	case pb.Change_HANDING_OVER:
		if !contains(c.To, leader) {
			return nil, true
		}
		return s.Step(wire.Step_LEAVE), false
	}
	return s.Step(wire.Step_BARRIER), false
}

func (s State) nextWhileCatchingUp(now mono.Instant, health func(id uint64) Health) *wire.Step {
	c := s.Change()
	to := s.replaceLost(c.To, health)
	if slices.Equal(to, c.To) {
		to = letGo(now, c, health)
	}
	if sameIDs(to, c.From) {
		return s.Step(wire.Step_CANCEL)
	}
	if step := s.aim(wire.Step_RETARGET, c.To, to); step != nil || !mayEnter(now, c.From, c.To, health) {
		return step
	}
	return s.Step(wire.Step_ENTER)
}

// mayEnter is the health check before the point of no return. The joint configuration commits on the
// old majority alone, and if the new one is not there, nothing ever commits again. That the leader
// reaches the new voters is not enough, since they will have to do without it.
func mayEnter(now mono.Instant, from, to []*pb.Server, health func(id uint64) Health) bool {
	linked := func(id uint64, sets ...[]*pb.Server) bool {
		h := health(id)
		return Margin(func(other uint64) bool { return !contains(h.CutFrom, other) && !contains(h.NewlyLinked, other) }, sets...) >= 0
	}
	unready := func(s *pb.Server) bool { return !health(s.Id).MayVote(now) || !linked(s.Id, from, to) }
	keepingUp := func(id uint64) bool { return health(id).KeepingUp() }
	connected := func(id uint64) bool { return keepingUp(id) && linked(id, to) }
	return !slices.ContainsFunc(without(to, from), unready) && Margin(keepingUp, from) >= 0 && Margin(connected, to) >= 0
}

// replaceLost swaps each server that lost its data for the spare in its place.
func (s State) replaceLost(servers []*pb.Server, health func(id uint64) Health) []*pb.Server {
	to := slices.Clone(servers)
	for i, server := range servers {
		spare := health(server.Id).Spare
		if spare != nil && s.Config().Server(spare.Id) == nil {
			to[i] = spare.ReachedAt(server.Address)
		}
	}
	return to
}

// letGo returns the voters to aim for, without the stand-ins that hold a change up. A stand-in is a newcomer
// at the address of a voter that it replaces, and that voter gets its place back. If the stand-in is still
// there it becomes a spare again, and has a repair of its own.
func letGo(now mono.Instant, c *pb.Change, health func(id uint64) Health) []*pb.Server {
	reverting := func(unwanted func(standIn, voter Health) bool) []*pb.Server {
		to := slices.Clone(c.To)
		for _, voter := range without(c.From, c.To) {
			i := slices.IndexFunc(to, func(s *pb.Server) bool { return s.Address == voter.Address })
			if i >= 0 && unwanted(health(to[i].Id), health(voter.Id)) {
				to[i] = voter
			}
		}
		return to
	}
	keptWaiting := func(s *pb.Server) bool { return health(s.Id).MayVote(now.Add(-holdUpTime)) }
	ready := reverting(func(standIn, voter Health) bool { return !standIn.MayVote(now) || voter.Live })
	if c.Repair && slices.ContainsFunc(without(c.To, c.From), keptWaiting) && mayEnter(now, c.From, ready, health) {
		return ready
	}
	return reverting(func(standIn, voter Health) bool {
		gone := standIn.Silence >= abandonTime
		if c.Repair {
			return gone || voter.Live // A voter that speaks under its own id has not lost its data.
		}
		return gone && voter.KeepingUp() // An operator asked for a server at that address, so their change waits unless the voter is back.
	})
}

// aim returns a step that gives a change other voters to aim for. It returns nil if they are the same as before, or are not a valid set.
func (s State) aim(kind wire.Step_Kind, was, to []*pb.Server) *wire.Step {
	if sameIDs(was, to) || !validVoters(to) {
		return nil
	}
	step := s.Step(kind)
	step.To = asVoters(to)
	step.Repair = kind == wire.Step_BEGIN
	return step
}
