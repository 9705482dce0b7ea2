package sidecar

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	pb "tenure/api/tenure/v1"
	"tenure/client"
	"tenure/internal/database"
	"tenure/internal/process/mailbox"
)

// tending is the part of a keeper that carries out what its standby decides.
type tending struct {
	noted mailbox.Bell
	guard guard
	// looked is when keepLooking last found the database to be a sound standby, as a client.Instant. looking is held meanwhile.
	looked  atomic.Int64
	looking sync.Mutex

	mu      sync.Mutex
	standby standby
	// era is a context that ends when the standby's era does. See standby.
	era    context.Context
	endEra context.CancelFunc
}

func (t *tending) init(h Hooks) {
	t.noted = mailbox.NewBell()
	t.standby = standby{follows: h.follows(), unproven: h.follows(), rebuilds: h.Rebuild != "", soonest: roundEvery}
	if h.Driven {
		t.standby.soonest = lookEvery
	}
	t.era, t.endEra = context.WithCancel(context.Background())
}

func (k *keeper) recall() standby {
	k.mu.Lock()
	defer k.mu.Unlock()
	return k.standby
}

// note is the only way in which the standby changes. It returns the standby afterwards, and a context that ends with its era.
func (k *keeper) note(news func(*standby)) (standby, context.Context) {
	k.mu.Lock()
	defer k.mu.Unlock()
	before := k.standby
	news(&k.standby)
	k.standby.judge(client.Now())
	if k.standby.era != before.era {
		k.endEra()
		k.era, k.endEra = context.WithCancel(k.life)
	}
	if k.standby.stance != before.stance {
		k.restand.Ring()
	}
	if k.standby.era != before.era || k.standby.following != before.following || (k.standby.trouble == nil) != (before.trouble == nil) {
		k.noted.Ring()
	}
	return k.standby, k.era
}

// tend does the standby's chores until the keeper's life ends.
func (k *keeper) tend() {
	k.note((*standby).forgetHolder) // This begins an era whose context ends with the keeper's life.
	var watched instance
	var said string
	for k.life.Err() == nil {
		if oldest := k.db.named.oldest(); oldest != watched {
			watched = oldest
			go k.awaitDeath(oldest)
		}
		var next chore
		var at client.Instant
		s, era := k.note(func(s *standby) { next, at = s.begin(client.Now()) })
		if next == noChore {
			select {
			case <-time.After(at.Sub(client.Now())):
			case <-k.noted:
			case <-k.life.Done():
			}
			continue
		}
		if !k.db.Driven && s.failingSince != 0 && client.Now().Sub(s.failingSince) > settleTime && !k.awaitRound(era.Done()) {
			return
		}
		e := k.do(era, next, s)
		after, _ := k.note(func(s *standby) { s.end(client.Now(), e) })
		if news := describe(e, after); news != "" && fmt.Sprint(news, e) != said {
			said = fmt.Sprint(news, e)
			k.logEnding(news, e)
		}
	}
}

// describe returns what is worth logging. A holder that has only just been granted the shard is often not ready to be followed.
func describe(e ending, after standby) string {
	switch {
	case errors.Is(e.err, database.ErrOtherShard):
		return "the database neither leads nor follows"
	case e.era != after.era || !after.follows || e.holder.Token == 0 || e.err == errPromoting:
		return ""
	case e.chore == rebuild && e.err == nil:
		return "the database has been rebuilt"
	case e.chore == rebuild:
		return "the database has not been rebuilt"
	case e.err == nil:
		return "following"
	case after.lost:
		return "the database needs a rebuild"
	case client.Now().Sub(after.failingSince) > checkEvery:
		return "not following yet"
	}
	return ""
}

func (k *keeper) logEnding(news string, e ending) {
	if log := k.db.under(e.holder.Token).log().With("holder", e.holder.Node); e.err == nil {
		log.Info(news)
	} else {
		log.Warn(news, "because", e.err)
	}
}

// awaitDeath tells the standby as soon as the database's process ends. If a restart were first noticed during a failover, the shard's
// quorum would have to wait.
func (k *keeper) awaitDeath(i instance) {
	if i.awaitEnd(k.life); k.life.Err() == nil {
		k.note(func(s *standby) { s.died(client.Now()) })
	}
}

var errNoHolder = errors.New("no other node holds the shard")

func (k *keeper) do(era context.Context, c chore, s standby) ending {
	e := ending{chore: c, era: s.era, holder: s.holder}
	if c == rebuild {
		e.err = k.rebuild(era, s.holder)
		return e
	}
	if s.unexamined {
		k.examine(s.leased)
	}
	if trouble := k.recall().trouble; errors.Is(trouble, database.ErrOtherShard) { // To follow would overwrite that data.
		e.err = trouble
		return e
	}
	if s.leased || !s.follows && (s.holder.Token != 0 || k.recall().trouble == nil) {
		return e
	}
	if e.holder, e.err = k.askHolder(era); e.err != nil || !s.follows {
		return e
	}
	if e.err = k.follow(era, e.holder, max(k.db.CheckTime, settleTime)); e.err == nil && k.db.Driven {
		k.guard.forget()
		if k.recall().trouble == nil { // Otherwise it is examined next.
			k.reconsider(era, k.verify(era)) // From here on it confirms writes, so a fall must show.
		}
	}
	return e
}

// reconsider takes what a look at a sound standby has found, unless something has happened to the shard meanwhile.
func (k *keeper) reconsider(era context.Context, trouble error) {
	k.note(func(s *standby) {
		if trouble != nil && era.Err() == nil {
			s.examined(client.Now(), trouble)
		}
	})
}

func (k *keeper) askHolder(ctx context.Context) (client.Route, error) {
	ctx, cancel := context.WithTimeout(ctx, callTime)
	defer cancel()
	route, err := k.node.Holder(ctx, k.db.Shard)
	if err != nil || route.Token == 0 || route.Node == k.db.Node {
		return client.Route{}, cmp.Or(err, errNoHolder)
	}
	if err := k.node.Check(ctx, k.db.Shard, route.Token); err != nil { // A lease is still shown while its end is waited out.
		return client.Route{}, err
	}
	return route, nil
}

// examineFirst is the examination at the keeper's start. It runs no position hook, since most databases are sound.
func (k *keeper) examineFirst() {
	err := cmp.Or(k.verify(k.life), k.db.findPids(k.life))
	k.note(func(s *standby) {
		s.examined(client.Now(), err)
		s.unexamined = s.unexamined || k.joined.happened() && k.db.hasPids() // Before the node has joined, its registration will tell the cluster of this instance.
	})
}

// examine finds out whether the database works, and tells the cluster if it has restarted. One that has the lease is read by its reign.
func (k *keeper) examine(leased bool) {
	k.note(func(s *standby) { s.unexamined = false })
	err := k.db.findPids(k.life)
	told := err == nil && k.noteInstance(k.life) == nil
	if !leased && k.db.Driven && k.tryTurn() { // It may have been set up to start as a primary.
		k.tryDemoteAfter(checkEvery)
		k.endTurn()
	}
	if !leased && (err == nil || k.db.Driven) { // A driver knows better why its database is down, and may start it.
		position, unread := k.db.askPosition(k.life, k.db.CheckTime)
		err = cmp.Or(unread, err, k.checkWhole(position))
	}
	if !leased && k.db.Driven { // A setting may be why it cannot be read.
		if found := k.verify(k.life); err == nil || errors.Is(found, database.ErrUnsuitable) {
			err = found
		}
	}
	k.note(func(s *standby) {
		s.examined(client.Now(), err)
		s.unexamined = s.unexamined || !told
	})
}

// steer runs do with the turn, so that it runs neither beside a promotion nor beside a reading for a vacancy. Each of those ends the era,
// and so interrupts do, before it takes the turn.
func (k *keeper) steer(era context.Context, do func() error) error {
	if !k.takeTurnUnless(era.Done()) {
		return era.Err()
	}
	defer k.endTurn()
	if k.inDoubt() { // The database must then be demoted again and again, and nothing may delay that.
		return errors.New("a promotion of this database may yet take effect")
	}
	if err := cmp.Or(era.Err(), k.obstacle()); err != nil {
		return err
	}
	defer k.stirred.Ring() // It may have left a stray.
	return do()
}

func (k *keeper) follow(era context.Context, holder client.Route, patience time.Duration) error {
	return k.steer(era, func() error {
		return k.db.ask(era, patience, func(ctx context.Context, d database.Database) error {
			if ctx.Err() != nil { // The era has ended while it queued.
				return ctx.Err()
			}
			k.blank.mayConfirm()
			defer k.blank.mayConfirm()
			return d.Follow(ctx, database.Holder{Route: holder, Quorum: k.wish().Quorum})
		})
	})
}

// rebuild destroys data, so it begins only once the holder leads, and the cluster has heard that this replica may lack anything.
// The hook has no limit, and is not interrupted for a failover.
func (k *keeper) rebuild(era context.Context, holder client.Route) error {
	answer, err := k.node.Do(era, pb.CallOf(&pb.GetLeaseRequest{Shard: k.db.Shard, Explain: true, AskHolder: true}))
	if lease := answer.GetLease(); err != nil || lease.Token != holder.Token {
		return cmp.Or(err, errNoHolder)
	} else if lease.Promoting {
		return errPromoting
	}
	if err := k.tellBlank(era); err != nil {
		return err
	}
	return k.steer(era, func() error {
		source := database.Holder{Route: holder, Quorum: k.wish().Quorum}
		var env []string
		err := k.db.ask(era, max(k.db.CheckTime, settleTime), func(ctx context.Context, d database.Database) (err error) {
			env, err = d.PrepareRebuild(ctx, source)
			return err
		})
		if err != nil {
			return err
		}
		k.db.log().Warn("rebuilding the database", "holder", holder.Node)
		err = hooks{db: k.db, place: noPlace}.runMarked(k.life, "rebuild", k.db.Rebuild, append(holderEnv(source), env...)...)
		if err = cmp.Or(err, k.change(func() error { return k.tellRestart(k.life) })); err != nil {
			return err
		}
		if position := k.offered.Swap(nil); k.db.Driven || position != nil && !position.Bare {
			return nil
		}
		return k.change(func() error { return k.node.Follows(k.life, k.db.Shard, holder.Token) }) // A replica that has no epoch can win again only once the cluster has heard this.
	})
}
