package replicated

import (
	"slices"
	"strings"
	"time"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/succession"
	"tenure/verify/sim/world"
)

const (
	keepsConfirmed = "no confirmed write is lost under a quorum"
	keepsLive      = "the winner has every write that a live replica has"
	keepsPlanned   = "planned work loses nothing"
	isLed          = "a shard is led once its replicas are back"
	failsOver      = "a healthy shard fails over at once"

	// A node may back off for 4 s, a choice may wait 10 s for others, and a pause or a lease may have to run out first.
	recoveryTime = 25 * time.Second
)

// truth is what the replicas' history really is. Tenure is never asked for its opinion of it.
type truth struct {
	empty      *entry
	lastLeader *replica // The last to be promoted, until the shard is granted again.
	history    *entry   // The log of the last to be promoted.
	ledAt      world.Time
	ledToken   uint64

	confirmed, owed *entry // Under a quorum, and by planned work.
	handover        handover
	accepted        bool // An operator has accepted a loss since the last promotion.
	furthestTold    succession.Position
}

// A handover is owed to the next holder, unless its lease runs out first.
type handover struct {
	by    *replica
	token uint64
	log   *entry
}

func (r *run) primary() *replica {
	for _, each := range r.replicas {
		if each.leads && each.acting() {
			return each
		}
	}
	return nil
}

// work has the holder take a write and the others follow, and confirms the writes that enough of them have.
func (r *run) work() {
	p := r.primary()
	if p != nil && !r.idle && r.Chance(0.6) {
		r.write(p)
	}
	for _, each := range r.replicas {
		each.follow(p)
	}
	if p == nil {
		return
	}
	r.ledAt = r.Now()
	for _, each := range r.replicas {
		each.had = each.log
	}
	for e := p.log; r.mode == Quorum && e.write && e != r.confirmed; e = e.parent {
		if !slices.ContainsFunc(r.awaited, func(q *pb.Quorum) bool { return r.copiesOf(e, q) < q.Copies }) {
			r.tally.Confirmed += int(e.Offset - shared(e, r.confirmed).Offset)
			r.confirmed = e
			break
		}
	}
	for _, each := range r.replicas {
		each.emptied = each.emptied && !each.log.has(r.confirmed)
	}
}

func (r *run) write(p *replica) {
	p.log = p.log.append(p.log.Epoch, true)
	r.history = p.log
}

func (r *run) copiesOf(e *entry, q *pb.Quorum) (copies uint32) {
	for _, each := range r.replicas {
		if slices.Contains(q.Members, each.name) && each.log.has(e) {
			copies++
		}
	}
	return copies
}

// judge takes a replica that is about to be promoted, which gives up all that it lacks.
func (r *run) judge(winner *replica) {
	r.Logf(winner.name, "is promoted at %v", winner.log)
	if h := r.handover; h.token == r.ledToken && h.token != 0 && !r.Spec().Expired(h.token) {
		r.owed = h.log
		r.tally.Handovers++
	} else if r.ledToken != 0 {
		r.tally.Failovers++
	}
	if r.accepted {
		r.confirmed, r.owed = r.empty, r.empty
	}
	if e := winner.log.lacks(r.confirmed, true); e != nil {
		r.Violate(keepsConfirmed, "%s is promoted at %v, without the write %v", winner, winner.log, e)
	}
	if e := winner.log.lacks(r.owed, true); e != nil {
		r.Violate(keepsPlanned, "%s is promoted at %v, without the write %v", winner, winner.log, e)
	}
	for _, other := range r.replicas {
		live := other.node.Up() && other.faults == 0 && other.quietFrom <= r.ledAt && !other.unfit
		if e := winner.log.lacks(other.had, false); e != nil && live && r.mode != Quorum && !r.accepted {
			r.Violate(keepsLive, "%s is promoted at %v, without the write %v that %s has", winner, winner.log, e, other)
		}
	}
	if winner.log.lacks(r.history, false) != nil {
		r.tally.Forks++
	}
	for e, common := r.history, shared(r.history, winner.log); e != common; e = e.parent {
		e.givenUp = true
	}
	if r.mode == Bare { // Bare numbers may start again, so a final position binds only the next holder.
		r.owed = r.empty
	}
	r.lastLeader, r.history, r.ledToken, r.accepted = winner, winner.log, winner.token, false
}

func (r *run) led() bool { return r.primary() != nil }

func (r *run) require(promise string, limit time.Duration) {
	if !r.RunUntil(limit, r.led) {
		why := r.whyUnled()
		r.Violate(promise, "not within %v: %s", limit, why)
	}
}

func (r *run) whyUnled() (why string) {
	r.ask(&pb.GetLeaseRequest{Shard: shard}, func(a *pb.Answer) { why = a.GetLease().GetWhyUnled() })
	r.RunUntil(world.Promptly, func() bool { return why != "" })
	return why
}

// requireRecovery takes a shard whose faults have all been lifted. It may wait for an operator only if every replica that could lead
// has lost what one had told of, or if bare numbers leave a doubt. It must then say so, and be led once the loss is accepted.
func (r *run) requireRecovery() {
	if r.RunUntil(recoveryTime, r.led) || r.Err() != nil {
		return
	}
	reached := slices.ContainsFunc(r.replicas, func(each *replica) bool { return !each.unfit && !each.log.Below(r.furthestTold) })
	if why := r.whyUnled(); reached && r.mode != Bare || !strings.Contains(why, "accept") {
		r.Violate(isLed, "not within %v: %s", recoveryTime, why)
	}
	r.tally.Waits++
	r.acceptLoss()
	r.require(isLed, recoveryTime)
}

// requireFailover lets a healthy shard settle and then takes its holder away, if the others are enough to choose from.
func (r *run) requireFailover() {
	r.idle, r.diligence = true, 1
	defer func() { r.idle = false }()
	r.Run(settlingTime)
	p := r.primary()
	if p == nil || r.Now()-r.grantedAt < settlingTime || r.Spec().Paused() || !r.canSpare(p) {
		return
	}
	r.tally.Timed++
	r.crash(p, r.ttl+2*world.Promptly)
	r.require(failsOver, r.ttl+world.Promptly)
}

func (r *run) canSpare(p *replica) bool {
	needed := func(q *pb.Quorum) bool { return q.Copies == 1 && slices.Contains(q.Members, p.name) }
	level := func(each *replica) bool { return each != p && !each.unfit && each.log == p.log }
	return !slices.ContainsFunc(r.awaited, needed) && slices.ContainsFunc(r.replicas, level)
}
