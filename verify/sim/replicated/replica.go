package replicated

import (
	"time"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/holder"
	"tenure/internal/core/mono"
	"tenure/verify/sim/world"
)

// A replica is a database, and the node that steers it as the manual asks.
type replica struct {
	*run
	name  string
	node  *world.Node
	unfit bool

	log, snapshot *entry
	generation    uint64 // It rises whenever the database restarts.
	down          bool
	untold        int // So many restarts have yet to be reported, and the node declines meanwhile.

	token  uint64 // Of the lease that it has, or zero.
	leads  bool
	source *replica // The holder that it last followed.
	stuck  bool     // It copies nothing.
	sick   bool     // Its promotions fail.
	said   uint64   // The last token that it has said that it follows.

	astrayUntil world.Time // It follows nobody before then.

	had       *entry     // Its log when the shard was last led.
	quietFrom world.Time // Tenure must count it as live from then on.
	faults    int        // Those that have yet to be lifted.
	emptied   bool       // It has lost data, and has not caught up with a holder since.
}

func (r *replica) String() string { return r.name }

func (r *replica) start() {
	cfg := holder.Config{Name: r.name, Zone: r.name, Known: r.Config(), TTL: r.ttl, Positions: true}
	if r.generations {
		cfg.Generation = r.generation
	}
	n := r.StartNode(cfg, pick[int64](r.run, -world.MaxDrift, 0, world.MaxDrift))
	r.node, n.Application = n, r
	r.token, r.leads, r.untold, r.said = 0, false, 0, 0
	n.OnceRegistered(func() {
		n.Do(func(h *holder.Node, now mono.Instant) {
			h.Stand(now, []*pb.Candidacy{{Shard: shard, Unfit: r.unfit}}, nil)
		})
	})
}

func (r *replica) reading() holder.Reading {
	if r.down || r.untold > 0 {
		return holder.Reading{Failed: true, Following: true}
	}
	if r.furthestTold.Below(r.log.Position) {
		r.furthestTold = r.log.Position
	}
	return holder.Reading{Position: r.log.Offset, Epoch: r.log.Epoch, HasEpoch: r.mode != Bare, Following: !r.leads}
}

// Asked reads the position, and answers a little later. A bare number is good for a vacancy only if the replica then receives no more.
func (r *replica) Asked(n *world.Node, vacant bool) {
	r.After(r.between(0, r.slowness), func() {
		if r.node != n {
			return
		}
		if vacant && r.mode == Bare {
			r.source = nil
		}
		reading := r.reading()
		r.Logf(r.name, "reads %v: %+v", r.log, reading)
		r.After(r.between(0, r.slowness), func() {
			n.Do(func(h *holder.Node, _ mono.Instant) { h.Answer(shard, reading) })
		})
	})
}

// Told takes a change of a lease.
func (r *replica) Told(n *world.Node, event holder.LeaseEvent) {
	switch {
	case r.node != n:
	case event.Change == holder.Granted:
		r.token, r.leads = event.Token, false
		generation, sound := r.generation, !r.down && r.untold == 0
		r.After(r.between(0, r.promotion), func() {
			if r.token == event.Token {
				r.promote(sound && generation == r.generation)
			}
		})
	case event.Token != r.token:
	case event.Change == holder.Yield:
		r.After(r.between(0, r.slowness), func() {
			if r.token == event.Token {
				r.handOver()
			}
		})
	case event.Change == holder.Lost, event.Change == holder.Dropped, event.Change == holder.Released:
		r.token, r.leads = 0, false
	}
}

func (r *replica) acting() bool { return r.token != 0 && len(r.node.Acting()) > 0 }

// promote may fail before the token is stored, or after.
func (r *replica) promote(sound bool) {
	if !sound || !r.acting() || r.sick && (r.mode == Bare || r.Chance(0.5)) {
		r.release(pb.ReleaseRequest_NEVER_LED)
		return
	}
	r.judge(r)
	if r.mode != Bare {
		r.log = r.log.append(r.token, false)
	}
	if r.sick {
		r.release(pb.ReleaseRequest_NEVER_LED)
		return
	}
	r.leads = true
}

func (r *replica) release(why pb.ReleaseRequest_Why) {
	token := holder.Token(r.token)
	r.token, r.leads = 0, false
	if token != 0 {
		r.node.Do(func(h *holder.Node, now mono.Instant) { h.ReleaseAs(now, token, why) })
	}
}

// handOver gives the shard up by plan, if the replica has it.
func (r *replica) handOver() {
	if !r.leads {
		r.release(pb.ReleaseRequest_NEVER_LED)
		return
	}
	token, last := holder.Token(r.token), r.reading()
	r.Logf(r.name, "stops writing at %v", r.log)
	r.handover = handover{r, r.token, r.log}
	r.node.Do(func(h *holder.Node, _ mono.Instant) { h.TellLast(token, last) })
	r.release(pb.ReleaseRequest_PLANNED)
}

// restartDatabase has it come back with a log, which may be another than it had.
func (r *replica) restartDatabase(log *entry) {
	r.Logf(r.name, "restarts its database, from %v to %v", r.log, log)
	if r.handover.by == r && r.Spec().Lease(shard).Token == r.handover.token {
		r.handover = handover{} // The node takes its last position back.
	}
	r.emptied = r.emptied || !log.has(r.log)
	r.log, r.had, r.source = log, shared(r.had, log), nil
	r.generation++
	r.untold++
	n := r.node
	n.OnceRegistered(func() {
		n.Do(func(h *holder.Node, now mono.Instant) {
			h.Restarted(now, []string{shard})
			r.untold--
		})
	})
	r.release(pb.ReleaseRequest_REPLICA_DOWN)
}

// follow takes a step after the holder, which may be nil. A replica with a fork is rewound first.
func (r *replica) follow(primary *replica) {
	if r.down || r.token != 0 || r.Now() < r.astrayUntil || !r.Chance(r.diligence) {
		return
	}
	if primary != nil {
		if !primary.log.has(r.log) {
			r.Logf(r.name, "is rewound from %v", r.log)
			r.log = shared(r.log, primary.log)
		}
		r.source = primary
		r.sayFollows(primary.token)
	}
	from := r.source
	if r.mode != Bare && r.Chance(r.straying) {
		from = pick(r.run, r.replicas...)
	} else if from != r.lastLeader {
		return
	}
	if from != nil && !r.stuck && !from.down && from.log.has(r.log) {
		r.log = from.log.upTo(r.log.Offset + 1 + r.Rand.Uint64N(8))
	}
}

// sayFollows gives the word that ends a mark. It repeats that now and then, since a call may be lost with its process.
func (r *replica) sayFollows(token uint64) {
	if r.mode != Bare || r.said == token || r.node.Incarnation() == 0 {
		return
	}
	r.said = token
	call := pb.CallOf(&pb.FollowsRequest{Node: r.name, Incarnation: r.node.Incarnation(), Shards: []string{shard}, Tokens: []uint64{token}})
	r.node.Do(func(h *holder.Node, now mono.Instant) { h.Submit(now, &holder.Op{Call: call}) })
	r.After(2*time.Second, func() { r.said = 0 })
}
