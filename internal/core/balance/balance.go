// Package balance gives leases back to nodes that have been away, and to the candidates with the highest priority.
//
// It works in rounds. A survey copies the table, and finds the most even spread that the candidacies allow (survey.go,
// spread.go). The difference is a list of moves, which are begun at a bounded rate. Each first checks that its target has
// caught up, and only then asks the holder to yield (moves.go). Nothing is begun during a storm (weather.go).
//
// It comes to rest. A round is planned only to honour a priority or to make the loads strictly more even. Either it does that,
// or some move fails, and that shard is left out of later rounds. Such a move is retried ever more rarely, and by itself: were
// it part of a chain again, the other links would be made, and then undone, each time.
//
// It only asks: a holder releases, and package placement fills the vacancy as it does any other. So nothing here can make two
// holders, and a new leader simply starts again from what the operator asked for. No call does work that grows with the
// number of shards. Every instant is a reading of the lease.Clock.
package balance

import (
	"time"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/lease"
	"tenure/internal/core/mono"
	"tenure/internal/core/placement"
	"tenure/internal/core/wire"
)

const (
	// From the end of a round to the next survey, and from a survey that found nothing to do to the next.
	roundGap = 250 * time.Millisecond
	idleGap  = 10 * time.Second
)

// A Balancer rebalances during one leader's term.
type Balancer struct {
	office  *lease.Office
	chooser *placement.Chooser
	weather weather
	mover   mover

	askedAt  uint64  // Of the operator's request that it is following.
	survey   *survey // Nil unless one is under way.
	dry      bool    // That survey is only for a dry run.
	surveyAt mono.Instant
	latest   *report // Of the last that was finished.
}

// New returns a Balancer that does nothing until the table, or Plan, asks it to.
func New(office *lease.Office, chooser *placement.Chooser) *Balancer {
	b := &Balancer{office: office, chooser: chooser, weather: weather{office: office}}
	b.mover = newMover(office, chooser, &b.weather)
	return b
}

// Tick does a slice of whatever is to be done. While the leader is busy, that is only to follow the moves under way.
func (b *Balancer) Tick(now mono.Instant, busy bool) {
	b.mover.follow(now)
	b.weather.observe(now, b.chooser.Progress(now), b.mover.moved+b.mover.diverted, busy)
	if askedAt := b.office.Rebalancing().GetAskedAt(); askedAt != b.askedAt {
		b.askedAt = askedAt
		b.mover.forgive()
		b.startOver(now)
	}
	if b.weather.stormy(now) {
		b.startOver(now)
	}
	if b.weather.paused(now) {
		return
	}
	if b.rate() > 0 {
		b.rebalance(now)
	}
	if b.survey != nil {
		b.continueSurvey(now)
	}
}

func (b *Balancer) rate() int {
	asked := b.office.Rebalancing()
	if asked.GetOnceRate() > 0 {
		return int(asked.OnceRate)
	}
	return int(asked.GetAutomaticRate())
}

// startOver drops what was worked out for a fleet, or a request, that has since changed.
func (b *Balancer) startOver(now mono.Instant) {
	b.mover.stop()
	b.survey = nil
	b.surveyAt = now
}

// rebalance lets each round end before it plans the next. Until then it is not known where the moves under way will leave the loads.
// Only an overdue move is not waited for, and the survey allows for it.
func (b *Balancer) rebalance(now mono.Instant) {
	switch {
	case !b.mover.roundOver(now):
		b.mover.begin(now, b.rate())
		b.surveyAt = now.Add(roundGap)
	case b.survey == nil && now >= b.surveyAt:
		b.beginSurvey(now)
	}
}

func (b *Balancer) beginSurvey(now mono.Instant) {
	b.survey = newSurvey(now, b.office, &b.mover)
	b.dry = b.rate() == 0 || !b.mover.roundOver(now)
}

func (b *Balancer) continueSurvey(now mono.Instant) {
	if done := b.survey.advance(now); !done {
		return
	}
	s := b.survey
	b.survey = nil
	b.latest = s.report
	switch {
	case b.dry:
	case s.worthwhile:
		b.mover.adopt(now, s.plan)
	case len(s.retries) > 0:
		b.mover.adopt(now, plan{moves: s.retries})
	case len(b.mover.underWay) > 0: // It may yet fail, and leave more to do.
		b.surveyAt = now.Add(overdueAfter)
	default:
		b.surveyAt = now.Add(idleGap)
		b.finish()
	}
}

// finish ends a single run.
func (b *Balancer) finish() {
	if b.office.Rebalancing().GetOnceRate() > 0 {
		b.office.Propose(&wire.Command{Kind: &wire.Command_Rebalanced{Rebalanced: &wire.Rebalanced{AskedAt: b.askedAt}}})
	}
}

// Plan answers a dry run. If no survey began within maxAge, it sees to one, and the answer is empty.
func (b *Balancer) Plan(now mono.Instant, maxAge time.Duration) *pb.PlanRebalanceResponse {
	if b.latest != nil && now.Sub(b.latest.began) <= maxAge {
		return b.latest.response
	}
	if b.survey == nil && !b.weather.stormy(now) {
		b.beginSurvey(now)
	}
	return &pb.PlanRebalanceResponse{}
}

// Bid takes a node's answers to canvasses, some of which may be ours.
func (b *Balancer) Bid(now mono.Instant, n *lease.Node, bids []*pb.BidRequest_Bid) {
	b.mover.bid(now, n.ID, bids)
}

// TakeNotices hands over what is to be said to nodes. The rate bounds that, so it needs no window.
func (b *Balancer) TakeNotices(send func(lease.NodeID, *pb.Notice)) {
	for _, l := range b.mover.outbox {
		send(l.to, l.notice)
	}
	b.mover.outbox = nil
}

// Status is for the cluster's status.
func (b *Balancer) Status(now mono.Instant) *pb.Rebalancing {
	asked, m := b.office.Rebalancing(), &b.mover
	status := &pb.Rebalancing{
		AutomaticRate: asked.GetAutomaticRate(), OnceRate: asked.GetOnceRate(), Paused: b.weather.paused(now),
		Remaining: uint32(len(m.plan.moves) + len(m.underWay)), Moved: m.moved, Abandoned: m.abandoned, Diverted: m.diverted,
	}
	if b.latest != nil {
		status.Balance = b.latest.response.Balance
	}
	return status
}
