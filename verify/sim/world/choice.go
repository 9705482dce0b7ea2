package world

import (
	"slices"
	"time"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/holder"
	"tenure/internal/core/mono"
)

const (
	furthestChosen = "the furthest replica is chosen"
	boundedLoss    = "no loss beyond max_lag"
	pacedGrants    = "a shard that fails is granted ever more slowly"
	everyoneTries  = "each replica is tried before an equal is tried again"
)

const (
	// A replica has had its tries when it has failed so often, over so long.
	fewestTries, shortestTrial = 3, 5 * time.Second
	// One leader grants a shard to one replica no more often than this.
	mostGrants, grantsWithin = 8, 10 * time.Second
)

// A Database is a shard whose replicas have true positions. Each grant of it is held to the rules for choosing a holder.
type Database struct {
	Shard    string
	Replicas []*Replica
	MaxLag   *uint64
	// Ordered says that the replicas call their numbers that.
	Ordered bool
	// Known is a position that the cluster has had time to learn.
	Known uint64
	// Named is the replica that an operator has chosen, if any.
	Named *Replica
}

// A Replica is one node's copy of a Database, and the application that steers it.
type Replica struct {
	*Node
	Position uint64
	Priority int32
	// Gone means that it is out of reach, and is not about to come back. Nobody need wait for it.
	Gone bool
	// Down means that it declines, and will be back. Abandoned means that its position is in a history that was given up.
	Down, Abandoned bool
	// Demotion is for how long it is down once it has yielded.
	Demotion time.Duration
	// While it is sick it gives up each lease after FailsAfter, and if it is Mute it declines too.
	FailsAfter time.Duration
	Mute       bool
	// Rest is for how long it declines after each failure.
	Rest time.Duration
	// Slowness is how long it takes to find its position.
	Slowness time.Duration

	db               *Database
	sick             bool
	grants, failures []Time
	failedIn         uint64 // The term of its last failure.
}

// NewDatabase adds a Database with no replicas.
func (w *World) NewDatabase(shard string, maxLag *uint64) *Database {
	db := &Database{Shard: shard, MaxLag: maxLag}
	w.databases = append(w.databases, db)
	return db
}

// Start starts a process for a replica, which stands for the shard so long after it has registered.
func (db *Database) Start(w *World, r *Replica, cfg holder.Config, standAfter time.Duration) {
	cfg.Positions = true
	n := w.StartNode(cfg, 0)
	n.replica = r
	r.Node, r.db = n, db
	if !slices.Contains(db.Replicas, r) {
		db.Replicas = append(db.Replicas, r)
	}
	n.OnceRegistered(func() {
		w.After(standAfter, func() {
			n.Do(func(h *holder.Node, now mono.Instant) {
				h.Stand(now, []*pb.Candidacy{{Shard: db.Shard, Priority: r.Priority, MaxLag: db.MaxLag}}, nil)
			})
		})
	})
}

// Stop ends a replica's process in good order, as the client package does.
func (r *Replica) Stop() {
	r.Do(func(h *holder.Node, now mono.Instant) {
		for _, t := range r.Acting() {
			h.TellLast(holder.Token(t.Token), r.reading())
		}
		h.Close(now)
	})
}

func (r *Replica) reading() holder.Reading {
	return holder.Reading{Position: r.Position, Ordered: r.db.Ordered}
}

// demote takes a replica, which may be nil, that is about to yield.
func (r *Replica) demote(h *holder.Node, token uint64) {
	if r != nil && r.Demotion > 0 && !r.Down {
		h.TellLast(holder.Token(token), r.reading())
		r.Down = true
		r.w.After(r.Demotion, func() { r.Down = false })
	}
}

// Primary is the replica that leads and is well, or nil.
func (db *Database) Primary() *Replica {
	for _, r := range db.Replicas {
		if len(r.Acting()) > 0 && !r.sick {
			return r
		}
	}
	return nil
}

// Sicken makes the replica unable to lead, until Cure. It gives up at once any lease that it has.
func (r *Replica) Sicken() {
	r.logf("sickens")
	r.sick = true
	for _, t := range r.Acting() {
		r.fail(t.Token)
	}
}

func (r *Replica) Cure() {
	r.logf("is well")
	r.sick = false
}

func (r *Replica) promote(token uint64) {
	if r.sick {
		r.w.After(r.FailsAfter, func() { r.fail(token) })
	}
}

func (r *Replica) fail(token uint64) {
	r.failures = append(r.failures, r.w.now)
	if leader := r.w.Leader(); leader != nil {
		r.failedIn = leader.Term()
	}
	r.Do(func(h *holder.Node, now mono.Instant) { h.Release(now, holder.Token(token)) })
}

func (r *Replica) willing() bool {
	resting := len(r.failures) > 0 && r.w.now < r.failures[len(r.failures)-1]+r.Rest
	return !resting && !r.Down && !(r.sick && r.Mute)
}

func (r *Replica) hadItsTries(now Time) bool {
	return len(r.failures) >= fewestTries && now-r.failures[0] >= shortestTrial
}

// checkChoice takes a grant as it commits.
func (w *World) checkChoice(lease *pb.Lease, at *Server) {
	for _, db := range w.databases {
		for _, chosen := range db.Replicas {
			if db.Shard == lease.Shard && chosen.Name == lease.Holder && chosen != db.Named {
				w.checkChosen(db, chosen, at.Term())
			}
		}
	}
}

func (w *World) checkChosen(db *Database, chosen *Replica, term uint64) {
	for _, other := range db.Replicas {
		switch {
		case other.Gone, other.Abandoned:
		case other.Position > chosen.Position && !(other.hadItsTries(w.now) && db.MaxLag != nil && other.Position-chosen.Position <= *db.MaxLag):
			w.Violate(furthestChosen, "%s goes to %s at position %d, past %s at %d", db.Shard, chosen, chosen.Position, other, other.Position)
		case other.Position == chosen.Position && len(other.failures) == 0 && chosen.failedIn == term:
			w.Violate(everyoneTries, "%s goes to %s again, past %s", db.Shard, chosen, other)
		}
	}
	if chosen.Abandoned {
		w.Violate(furthestChosen, "%s goes to %s, whose writes were given up", db.Shard, chosen)
	}
	if db.MaxLag != nil && chosen.Position+*db.MaxLag < db.Known {
		w.Violate(boundedLoss, "%s goes to %s at position %d, more than %d behind %d", db.Shard, chosen, chosen.Position, *db.MaxLag, db.Known)
	}
	if chosen.failedIn != term {
		chosen.grants = nil
	}
	chosen.grants = append(chosen.grants, w.now)
	if count := len(chosen.grants); count > mostGrants && w.now-chosen.grants[count-1-mostGrants] < grantsWithin {
		w.Violate(pacedGrants, "%s went to %s at %v", db.Shard, chosen, chosen.grants)
	}
}
