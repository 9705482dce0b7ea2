package replicated

import (
	"time"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/holder"
	"tenure/verify/sim/world"
)

// The clients give up a reading that has hung for this long.
const hangTime = 15 * time.Second

// A replica is a database, which its node steers as the manual asks.
type replica struct {
	*shard
	trouble
	node      *node
	unfit     bool
	maxLag    *uint64
	withdrawn bool
	stands    bool // The cluster has answered its Stand, and it has not withdrawn or been forgotten since.

	log, snapshot *entry
	runs          int // It rises whenever the database restarts.
	down, mute    int // So many faults keep it from running, and fail its readings.
	untold        int // So many restarts have yet to be reported, and the node declines meanwhile.
	// Until then its readings are slow, and they hang.
	slowUntil, hungUntil world.Time

	token        uint64 // Of the lease that it has, or zero.
	grantedInRun int
	leads        bool
	hasLed       bool // Under that token.
	demoting     bool

	source         *replica // The holder that it last followed.
	laggard, stuck bool     // It copies nothing beyond lagsFrom, and nothing for now.
	lagsFrom       uint64
	sick           bool   // Its promotions fail.
	said, vouched  uint64 // The last token that it has said that it follows, and that it has been heard to.
	astrayUntil    world.Time
	failedAt       world.Time

	had     *entry // Its log when the shard was last led.
	emptied bool   // It has lost data, and has not caught up with a holder since.
}

func (r *replica) String() string { return r.node.name }

func (r *replica) logf(format string, args ...any) {
	if r.Trace != nil {
		r.Logf(r.node.name, r.shard.name+" "+format, args...)
	}
}

func (r *replica) reading() holder.Reading {
	if r.down+r.mute+r.untold > 0 {
		return holder.Reading{Failed: true, Following: !r.leads}
	}
	if r.furthestTold.Below(r.log.Position) {
		r.furthestTold = r.log.Position
	}
	return holder.Reading{Position: r.log.Offset, Epoch: r.log.Epoch, HasEpoch: !r.bare, Following: !r.leads}
}

// read finds the position, and gives it a while later. A bare number is good for a vacancy only if the replica then receives no more.
func (r *replica) read(p process, vacant bool, give func(holder.Reading), hung func()) {
	before, after := r.between(0, r.slowness), r.between(0, r.slowness)
	if slow := r.slowUntil - r.Now(); slow > 0 {
		before, after = r.between(0, min(slow, hangTime)/3), r.between(0, min(slow, hangTime)/3)
	}
	if r.hungUntil-r.Now() > hangTime {
		r.After(hangTime, hung)
		return
	}
	r.After(max(before, r.hungUntil-r.Now()), func() {
		if r.node.process != p {
			return
		}
		if vacant && r.bare {
			r.source = nil
		}
		reading := r.reading()
		r.logf("reads %v; failed: %t", r.log, reading.Failed)
		r.After(after, func() { give(reading) })
	})
}

func (r *replica) asked(p process, vacant bool) {
	r.read(p, vacant, func(reading holder.Reading) { p.answer(r.shard.name, reading) }, func() { p.hung(r.shard.name) })
}

// told takes a change of a lease. It is called in mid-step.
func (r *replica) told(event holder.LeaseEvent) {
	later := func(most time.Duration, do func()) {
		r.After(r.between(0, most), func() {
			if r.token == event.Token {
				do()
			}
		})
	}
	switch {
	case event.Change == holder.Granted:
		r.drop()
		if r.token, r.grantedInRun = event.Token, r.runs; r.down+r.untold > 0 {
			r.grantedInRun--
		}
		later(r.promotion, r.promote)
	case event.Token != r.token:
	case event.Change == holder.Resumed:
		later(r.promotion, r.promote)
	case event.Change == holder.Lapsed:
		r.leads = false
	case event.Change == holder.Yield:
		later(r.slowness, func() { r.handOver(false) })
	case event.Change == holder.Lost, event.Change == holder.Dropped, event.Change == holder.Released:
		r.drop()
	}
}

func (r *replica) drop() { r.token, r.leads, r.hasLed, r.demoting = 0, false, false, false }

func (r *replica) acting() bool { return r.token != 0 && r.node.process.acts(r.token) }

// promote may fail before the token is stored, or after. If the lease has lapsed meanwhile, it waits for that to resume.
func (r *replica) promote() {
	switch {
	case r.leads || r.demoting || !r.acting():
		return
	case r.node.closing || r.withdrawn:
		r.handOver(true)
		return
	case r.runs != r.grantedInRun, r.sick && (r.bare || r.hasLed || r.Chance(0.5)):
		r.fail()
		return
	}
	r.judge(r)
	if !r.bare && !r.hasLed {
		r.log = r.log.append(r.Now(), r.token, false)
	}
	if r.sick {
		r.fail()
		return
	}
	r.leads, r.hasLed = true, true
	if token := r.token; r.declared != nil {
		r.After(r.between(0, time.Second), func() { r.vouchForQuorum(token) })
	}
}

func (r *replica) vouchForQuorum(token uint64) {
	if p := r.node.process; r.token == token {
		shards := []*pb.QuorumRequest_Shard{{Shard: r.shard.name, Token: token, Quorum: r.declared}}
		p.submit(&pb.QuorumRequest{Shards: shards, Node: r.node.name, Incarnation: p.Incarnation(), IfNoneSince: r.date()}, func() {})
	}
}

func (r *replica) fail() {
	if r.token != 0 {
		r.failedAt = r.Now()
	}
	if r.hasLed {
		r.release(nil, pb.ReleaseRequest_WHY_UNSPECIFIED)
	} else {
		r.release(nil, pb.ReleaseRequest_NEVER_LED)
	}
}

func (r *replica) release(last *holder.Reading, why pb.ReleaseRequest_Why) {
	token := r.token
	if r.drop(); token == 0 {
		return
	}
	r.logf("releases token %d: %v", token, why)
	r.node.process.release(r.shard.name, token, last, why, func() {
		r.handover.released = r.handover.released || r.handover.token == token
	})
	r.node.closeOnceReleased()
}

// handOver gives the shard up by plan, if the replica has it.
func (r *replica) handOver(unasked bool) {
	switch {
	case r.demoting:
		r.handover.unasked = r.handover.unasked || unasked
	case !r.hasLed || r.runs != r.grantedInRun:
		r.fail()
	default:
		r.logf("stops writing at %v", r.log)
		r.leads, r.demoting = false, true
		r.handover = handover{by: r, token: r.token, log: r.log, unasked: unasked}
		r.readLast(r.token)
	}
}

// readLast reads again if a restart has voided the reading.
func (r *replica) readLast(token uint64) {
	runs := r.runs
	give := func(last holder.Reading) {
		switch {
		case r.token != token:
		case r.runs != runs:
			r.readLast(token)
		default:
			if last.Down = last.Failed && r.down > 0 && r.Chance(0.5); last.Down {
				r.handover = handover{}
			}
			r.handover.unread = r.handover.unread || last.Failed
			r.release(&last, pb.ReleaseRequest_PLANNED)
		}
	}
	r.read(r.node.process, false, give, func() { give(holder.Reading{Failed: true}) })
}

// restartDatabase has it come back with a log, which may be another than it had. A lease that has lapsed may be kept until it resumes.
func (r *replica) restartDatabase(log *entry) {
	r.logf("restarts its database, from %v to %v", r.log, log)
	r.restarts(r, log)
	r.emptied = r.emptied || !log.has(r.log)
	r.log, r.had, r.source = log, shared(r.had, log), nil
	r.runs++
	r.node.generation++
	r.untold++
	p := r.node.process
	r.node.onceRegistered(func() { p.restarted(r.shard.name, func() { r.untold-- }) })
	if r.leads || !r.demoting && r.Chance(0.5) {
		r.release(nil, pb.ReleaseRequest_REPLICA_DOWN)
	}
}

// follow takes a step after the holder, which may be nil. A replica with a fork is rewound first.
func (r *replica) follow(primary *replica) {
	if r.down > 0 || r.token != 0 && r.node.process.Up() || r.Now() < r.astrayUntil || !r.Chance(r.diligence) {
		return
	}
	if primary != nil {
		if !primary.log.has(r.log) {
			r.logf("is rewound from %v", r.log)
			r.log = shared(r.log, primary.log)
		}
		r.source = primary
		r.sayFollows(primary.token)
	}
	from := r.source
	if !r.bare && r.Chance(r.straying) {
		from = pick(r.run, r.replicas...)
	} else if from != r.lastLeader {
		return
	}
	if from != nil && !r.stuck && !(r.laggard && r.log.Offset >= r.lagsFrom) && from.down == 0 && from.log.has(r.log) {
		r.log = from.log.upTo(r.log.Offset + 1 + r.Rand.Uint64N(8))
	}
}

// sayFollows gives the word that ends a mark. It repeats that now and then, since a call may be lost with its process.
func (r *replica) sayFollows(token uint64) {
	p := r.node.process
	if !r.bare || r.said == token || r.vouched == token || p.Incarnation() == 0 {
		return
	}
	r.said = token
	p.submit(&pb.FollowsRequest{Node: r.node.name, Incarnation: p.Incarnation(), Shards: []string{r.shard.name}, Tokens: []uint64{token}}, func() {
		if live, _ := r.Lease(r.shard.name); live == token {
			r.vouched = token
		}
	})
	r.After(2*time.Second, func() { r.said = 0 })
}
