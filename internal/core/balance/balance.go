// Package balance gives leases back to nodes that have been away, and to the candidates that rank highest.
//
// It works in rounds. A survey copies the table, and finds the most even spread that the candidacies allow (survey.go,
// spread.go). The difference is a list of moves, which are begun at a bounded rate. Each first checks that its target has
// caught up, and only then asks the holder to yield (moves.go). Nothing is begun during a storm (weather.go),
// and a node that keeps going away is left out (flapping.go).
//
// It comes to rest. A round is planned only to honour a rank or to make the loads strictly more even. Either it does that,
// or some move fails, and that shard is left out of later rounds. Such a move is retried ever more rarely, and by itself: were
// it part of a chain again, the other links would be made, and then undone, each time.
//
// It only asks: a holder releases, and package placement fills the vacancy as it does any other. So nothing here can make two
// holders, and a new leader starts again from what the operator asked for. No call does work that grows with the
// number of shards. Every instant is a reading of the lease.Clock.
package balance

import (
	"cmp"
	"time"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/lease"
	"tenure/internal/core/mono"
	"tenure/internal/core/placement"
	"tenure/internal/core/registry"
	"tenure/internal/core/wire"
)

const (
	// After a survey that found nothing to do, the next waits this long, and ten times as long as that one took.
	idleGap = 10 * time.Second

	// The default rate moves a third of the leases in 20 s, and is at least leastRate.
	leasesPerRate, leastRate = 60, 100
)

// A Balancer rebalances during one leader's term.
type Balancer struct {
	leaderState *registry.LeaderState
	weather     weather
	mover       mover

	askedAt  uint64  // Of the operator's request that it is following.
	survey   *survey // For the next round. Nil unless one is under way.
	surveyAt mono.Instant
	latest   *pb.Balance

	trial *survey // For a dry run. Nil unless one is under way.
	tried *report // The last of those.
}

// New returns a Balancer that does nothing until the table, or DryRun, asks it to.
func New(now mono.Instant, leaderState *registry.LeaderState, chooser *placement.Chooser) *Balancer {
	return &Balancer{leaderState: leaderState, weather: newWeather(now, leaderState, chooser), mover: newMover(leaderState, chooser)}
}

// Tick does a slice of whatever is to be done. While the leader is busy, that is only to follow the moves under way.
func (b *Balancer) Tick(now mono.Instant, busy bool) {
	if askedAt := b.leaderState.Rebalancing().GetAskedAt(); askedAt != b.askedAt {
		b.askedAt = askedAt
		b.mover.forgive(now)
		b.startOver(now)
	}
	b.mover.follow(now)
	b.weather.observe(now, b.mover.moved+b.mover.diverted, busy)
	if b.weather.stormy(now) {
		b.startOver(now)
		b.trial = nil
	}
	if !b.weather.fair(now) {
		return
	}
	if b.trial != nil && b.trial.advance(now) {
		b.tried, b.trial = b.trial.report, nil
		b.latest = b.tried.response.Balance
	}
	if policy := b.policy(); policy != nil {
		b.rebalance(now, policy)
	}
}

// policy is nil while rebalancing is off.
func (b *Balancer) policy() *pb.Rebalancing_Policy {
	return cmp.Or(b.leaderState.Rebalancing().GetOnce(), b.leaderState.Rebalancing().GetAutomatic())
}

// startOver drops what was worked out for a fleet, or a request, that has since changed.
func (b *Balancer) startOver(now mono.Instant) {
	b.mover.stop()
	b.survey = nil
	b.surveyAt = now
}

// rebalance lets each round end before it plans the next. Until then it is not known where the moves under way will leave the loads.
// Only an overdue move is not waited for, and the survey allows for it.
func (b *Balancer) rebalance(now mono.Instant, policy *pb.Rebalancing_Policy) {
	switch {
	case b.survey != nil:
		if b.survey.advance(now) {
			b.conclude(now)
		}
	case !b.mover.roundOver(now):
		b.mover.begin(now, cmp.Or(int(policy.Rate), min(max(b.leaderState.Leases()/leasesPerRate, leastRate), pb.MaxRebalanceRate)))
	case now >= b.surveyAt:
		b.survey = newSurvey(now, b.leaderState, &b.mover, policy.PreferZone)
	}
}

func (b *Balancer) conclude(now mono.Instant) {
	s := b.survey
	b.survey = nil
	b.latest = s.report.response.Balance
	switch {
	case len(s.plan.moves) > 0:
		b.mover.adopt(now, s.plan)
	case len(b.mover.underWay) > 0: // It may yet fail, and leave more to do.
		b.surveyAt = now.Add(overdueAfter)
	default:
		b.surveyAt = now.Add(max(idleGap, 10*now.Sub(s.report.began)))
		if b.leaderState.Rebalancing().GetOnce() != nil {
			b.leaderState.Propose(&wire.Command{Kind: &wire.Command_Rebalanced{Rebalanced: &wire.Rebalanced{AskedAt: b.askedAt}}})
		}
	}
}

// DryRun answers with a plan that was begun within maxAge. If there is none it sees to one, and the answer has no balance.
func (b *Balancer) DryRun(now mono.Instant, zone string, maxAge time.Duration) *pb.RebalanceResponse {
	if b.tried != nil && b.tried.zone == zone && now.Sub(b.tried.began) <= maxAge {
		return b.tried.response
	}
	if b.trial == nil && b.weather.fair(now) {
		b.trial = newSurvey(now, b.leaderState, &b.mover, zone)
	}
	return &pb.RebalanceResponse{Progress: cmp.Or(b.weather.describe(now), b.trial.describe())}
}

// Bid takes a node's answers to canvasses, some of which may be ours.
func (b *Balancer) Bid(now mono.Instant, n *lease.Node, bids []*pb.BidRequest_Bid) {
	b.mover.bid(now, n.ID, bids)
}

// Status is for the cluster's status. It is nil if there is nothing to tell.
func (b *Balancer) Status(now mono.Instant) *pb.Rebalancing {
	asked, m := b.leaderState.Rebalancing(), &b.mover
	if asked == nil && b.latest == nil {
		return nil
	}
	status := &pb.Rebalancing{
		Automatic: asked.GetAutomatic(), Once: asked.GetOnce(), Balance: b.latest,
		Remaining: uint32(len(m.plan.moves) + len(m.underWay)), Moved: m.moved, Abandoned: m.abandoned, Diverted: m.diverted,
	}
	if b.policy() != nil {
		status.Progress = cmp.Or(b.weather.describe(now), b.survey.describe())
	}
	return status
}
