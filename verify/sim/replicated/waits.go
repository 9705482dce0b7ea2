package replicated

import (
	"slices"
	"strings"
	"time"

	pb "tenure/api/tenure/v1"
	"tenure/verify/sim/world"
)

const (
	isLed     = "a shard is led once its replicas are back"
	failsOver = "a healthy shard fails over at once"

	// A node may back off for 4 s, a choice may wait 10 s for others, and a pause or a lease may have to run out first.
	recoveryTime = 25 * time.Second
)

func (s *shard) unled() bool { return s.primary() == nil }

func (r *run) awaitLed(limit time.Duration, shards []*shard) (unled []*shard) {
	unled = slices.Clone(shards)
	r.await(limit, func() bool {
		unled = slices.DeleteFunc(unled, func(s *shard) bool { return !s.unled() })
		return len(unled) == 0
	})
	return unled
}

func (r *run) require(promise string, limit time.Duration, shards ...*shard) {
	for _, s := range r.awaitLed(limit, shards) {
		r.Violate(promise, "%s is not within %v: %s", s.name, limit, s.whyUnled())
	}
}

func (s *shard) whyUnled() (why string) {
	s.ask(&pb.GetLeaseRequest{Shard: s.name}, func(a *pb.Answer) { why = a.GetLease().GetWhyUnled() })
	s.RunUntil(world.Promptly, func() bool { return why != "" })
	return why
}

// requireRecovery takes shards whose faults have all been lifted. One may wait for an operator only if the truth shows that it could not
// safely be led. It must then say so as well, and be led once the loss is accepted.
func (r *run) requireRecovery() {
	waiting := r.awaitLed(recoveryTime, r.shards)
	for _, s := range waiting {
		if r.Err() != nil {
			return
		}
		if why, safe := s.whyUnled(), s.safeChoice(); safe != nil {
			r.Violate(isLed, "%s is not within %v, though %s could lead at %v: %s", s.name, recoveryTime, safe, safe.log, why)
		} else if !strings.Contains(why, "accept") {
			r.Violate(isLed, "%s waits, and does not say for what: %s", s.name, why)
		}
		r.tally.Waits++
		s.acceptLoss()
	}
	r.require(isLed, recoveryTime, waiting...)
}

// safeChoice returns a replica that can be shown to be safe once all of them have answered, or nil. It must have all that any has
// ever told of. A bare number shows that only of a replica that has been heard to lead or follow under the last token, or that was
// granted it when it followed the one before. The record must be whole, too.
func (s *shard) safeChoice() *replica {
	for _, each := range s.replicas {
		proven := !s.bare || !s.unrecorded && (each == s.grantee && each.vouched == s.priorToken || each.vouched == s.lastToken)
		if !each.unfit && proven && !s.misled && !each.log.Below(s.furthestTold) {
			return each
		}
	}
	return nil
}

// requireFailover lets the fleet settle and then takes a holder away. Each of its shards must fail over, if the others are enough to choose from.
func (r *run) requireFailover() {
	r.idle, r.diligence = true, 1
	defer func() { r.idle = false }()
	r.Run(settlingTime)
	p := pick(r, r.shards...).primary()
	if p == nil || r.Now() < r.pausedUntil {
		return
	}
	var due []*shard
	for _, each := range p.node.replicas {
		if each == each.primary() && r.Now()-each.grantedAt >= settlingTime && each.canSpare(each) {
			due = append(due, each.shard)
		}
	}
	r.tally.Timed += len(due)
	r.crash(p, r.ttl+2*world.Promptly)
	r.require(failsOver, r.ttl+world.Promptly, due...)
}

// canSpare goes by the manual, in which an empty replica counts towards a quorum only if every member answers.
func (s *shard) canSpare(p *replica) bool {
	needed := func(q *pb.Quorum) bool {
		votes := 0
		for _, each := range s.replicas {
			if each != p && each.log != s.empty && slices.Contains(q.Members, each.node.name) {
				votes++
			}
		}
		return votes <= len(q.Members)-int(q.Copies) && slices.Contains(q.Members, p.node.name)
	}
	level := func(each *replica) bool { return each != p && !each.unfit && each.log == p.log }
	return !slices.ContainsFunc(s.awaited, needed) && slices.ContainsFunc(s.replicas, level)
}
