package sidecar

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"tenure/client"
	"tenure/internal/database"
)

// A reign is one promotion of the database, and its demotion. A lease that lapses and resumes has several. It has the keeper's turn.
type reign struct {
	keeper *keeper
	db     replica
	lease  *client.Lease

	// These are set once the database leads. over ends, with the reason, when the database has to be demoted. served ends when the demotion
	// begins.
	over, served context.Context
	end          context.CancelCauseFunc
	// unmeasured counts the failures in a row to give a position. A hook that is late counts as checkTries.
	unmeasured    atomic.Int32
	firstPosition atomic.Pointer[client.Position]
	// quorum is the one that the cluster may be relying on, for a driver's shard.
	quorum client.Quorum
	// lacksQuorum is set while the shard is to have a quorum, and has had none since the reign began. No writer is sent to it meanwhile.
	lacksQuorum atomic.Bool
	// sound has the database's processes as of the last check that it passed. died is set if they had all ended before its demotion.
	sound named
	died  bool
}

// run promotes the database and in the end demotes it. It returns the reason for that.
func (r *reign) run() error {
	k, db, lease := r.keeper, r.db, r.lease
	if err := r.checkResumable(); err != nil {
		return err
	}
	if err := k.declare(k.life, db, lease); err != nil {
		return err
	}
	if err := cmp.Or(r.findQuorum(), db.findPids(lease.Context())); err != nil {
		return err
	}
	tied := db.presentInstance()
	place := db.queue.enter(lease.Context(), nil)
	defer place()
	promoter, err := db.startPromoter()
	if err != nil {
		return fmt.Errorf("start the promoter: %w", err)
	}
	defer promoter.close()
	go place.keepWhileBusy(lease.Context(), promoter.pid)
	c := charge{DoubtUntil: client.Instant(k.doubtUntil.Load()), Intent: k.intents.ours}
	if k.certs != nil {
		c.Certs = new(k.certs.Copy())
	}
	dog, err := db.startWatchdog(k.watchdog, k.node, lease, promoter, c)
	if err != nil {
		return err
	}
	k.dismissRearguard()
	k.outwaitObstacle(lease) // The rearguard may have left a demotion running.
	defer func() {
		if k.inDoubt() {
			dog.standGuard()
			k.rearguard = dog
		} else {
			dog.dismiss()
		}
	}()
	// Only now that the watchdog could abort it may the hook begin. Otherwise, were we frozen, it could
	// promote the database after the watchdog had stopped it. The declaration or the wait may have taken long.
	if err := cmp.Or(db.checkFuse(), k.instance.checkUnchanged(), k.obstacle(), lease.Err(), askedToGo(k.life, lease)); err != nil {
		return err
	}
	_, stirred := db.demotions.look()
	why := r.promote(promoter, tied)
	if why == nil {
		db.log().Info("leading")
		k.instance.wasRead(db.presentInstance())
		monitored, killMonitor := db.startMonitor(lease)
		defer killMonitor() // Only after the demotion, since the hook may have tied the database's life to its own.
		k.last.leads(lease.Token())
		why = r.serve(monitored, promoter, dog, stirred)
	} else if k.last.ledUnder != lease.Token() { // Otherwise the lease has resumed after a lapse.
		why = failedPromotion{why}
	}
	db.log().Info("stepping down", "because", why)
	r.stepDown(promoter, why)
	k.demotedAt = client.Now()
	return why
}

// promote returns nil if the database leads, and has every write that it was chosen for. tied is the instance that the watchdog would kill.
func (r *reign) promote(p *promoter, tied instance) error {
	k, db, lease := r.keeper, r.db, r.lease
	offered := *cmp.Or(k.offered.Load(), &client.Position{Bare: true})
	order := database.Promotion{Token: db.Token, Offered: offered, Quorum: r.quorum, Held: func() error {
		if !tied.runs() {
			return errRestarted
		}
		return lease.Err()
	}}
	if order.Quorum.Copies == 0 {
		order.Quorum = k.wish().Quorum
	}
	ctx, cutShort := context.WithCancelCause(lease.Context())
	defer cutShort(nil)
	// A hook that went on in the restarted database would store the token in a history that may have lost its end. It has a moment
	// to fail by itself, which spares the wait for a promotion that was cut short.
	if tied.pid != 0 && !offered.Bare && !db.PromoteRestarts && !db.Driven {
		go func() {
			tied.awaitEnd(ctx)
			_ = pause(ctx, abortTime)
			cutShort(fmt.Errorf("%w; if the promote hook does that on purpose, see --promote-restarts", errRestarted))
		}()
	}
	enoughPids := db.keepFindingPids(lease.Context())
	err := p.promote(ctx, order)
	enoughPids()
	restarted := tied.pid != 0 && !tied.runs()
	if restarted && !offered.Bare {
		k.shortfall.Store(&shortfall{db.Token, offered})
	}
	if err == nil {
		err = db.findPids(lease.Context())
	}
	if err != nil || !restarted {
		return err
	}
	present, err := db.askPosition(lease.Context(), db.CheckTime)
	if err == nil && present.Offset < offered.Offset {
		return cmp.Or(k.checkWhole(present), database.ErrBehind)
	}
	return err
}

// serve returns when the database has to be demoted, with the reason. stirred is when a stray last ran before the promotion.
func (r *reign) serve(monitored context.Context, p *promoter, dog *watchdog, stirred client.Instant) error {
	k, db := r.keeper, r.db
	r.over, r.end = context.WithCancelCause(monitored)
	var chores sync.WaitGroup
	defer chores.Wait()
	served, enough := context.WithCancel(r.lease.Context())
	defer enough()
	r.served = served
	r.sound.all.Store(db.named.all.Load())
	r.lacksQuorum.Store(k.db.Driven && k.wish().Quorum.Copies > 0 && r.quorum.Copies == 0)
	k.serving.Store(r)
	defer k.serving.Store(nil)
	chores.Go(func() { k.withdrawWhenSettled(served, r.lease, p) })
	if chosenAt := k.offered.Load(); chosenAt != nil && chosenAt.Bare {
		r.firstPosition.CompareAndSwap(nil, chosenAt)
	} else {
		chores.Go(func() { _, _ = r.measure(r.over) }) // It shows at once whether the token has been stored.
	}
	chores.Go(r.keepQuorum)
	chores.Go(func() { r.end(r.awaitOrderToGo(dog)) })
	defer repeat(r.over, checkEvery, func(ctx context.Context) {
		if _, latest := db.demotions.look(); latest != stirred {
			r.end(errStray)
		} else if r.breaksBound(ctx) {
			r.end(errUnbounded)
		}
	})()
	r.end(keepChecking(r.over, db.CheckTime, r.check))
	why := context.Cause(r.over)
	if r.noteDeath(); !r.died && releaseReason(why) == client.Planned {
		r.tellPosition(monitored)
	}
	r.outwaitSave(monitored)
	r.noteDeath()
	r.died = r.died || errors.Is(why, database.ErrUnsafe)
	return why
}

// outwaitSave keeps the lease for a database that is writing out the only copy of its data. It could not be demoted meanwhile, and would
// be killed.
func (r *reign) outwaitSave(ctx context.Context) {
	saver, saves := r.db.driver.(database.Saver)
	for warn := sync.OnceFunc(func() { r.db.log().Warn("waiting for the database to save its data") }); saves && ctx.Err() == nil; {
		asking, enough := context.WithTimeout(ctx, checkEvery)
		if saves = saver.IsSaving(asking); saves {
			warn()
			<-asking.Done()
		}
		enough()
	}
}

func (r *reign) check(ctx context.Context) error {
	err := r.db.check(ctx)
	if err == nil {
		r.sound.all.Store(r.db.named.all.Load())
	}
	return err
}

// noteDeath keeps a database that has crashed, and may have come back with less, from giving the reign's last position.
func (r *reign) noteDeath() {
	all := r.sound.instances()
	if r.db.Driven {
		all = all[:min(1, len(all))] // The others are its workers.
	}
	r.died = len(all) > 0 && !slices.ContainsFunc(all, instance.runs)
}

func (r *reign) awaitOrderToGo(dog *watchdog) error {
	select {
	case <-r.lease.Yield():
		return errYield
	case <-r.keeper.life.Done():
		return errLeaving
	case <-dog.exited:
	case <-dog.stopping:
	case <-r.over.Done():
	}
	return errWatchdog
}
