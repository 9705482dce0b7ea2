package sidecar

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"tenure/client"
	"tenure/internal/core/mono"
)

// A database that has failed declines its shard for this long, so that failure does not spin.
const restTime = time.Second

// A keeper makes the database lead one shard while it has the lease, and at no other time.
type keeper struct {
	db   database
	node *client.Node // Set before it stands.
	// unfitUntil is a client.Instant before which a canvass is declined.
	unfitUntil atomic.Int64

	// turn is held by whoever is steering the database, so that no demotion hits a later promotion.
	turn sync.Mutex
	// doubtUntil is when the promotions that we have lost sight of can no longer take effect. It is zero once the
	// database has been demoted after that, and only then may a lease be released. It goes with turn.
	doubtUntil client.Instant
}

// keepWatch demotes the database whenever it has no lease. It calls started after the first time, and
// returns once ctx has ended, the database does not lead, and nothing that we began can make it.
func (k *keeper) keepWatch(ctx context.Context, started func()) {
	defer k.db.takePost()()
	// It may have been left leading, with no watchdog to say otherwise.
	k.db.demote(k.db.DemoteTime)
	started()
	for pause(ctx, checkEvery) == nil {
		k.turn.Lock()
		if ctx.Err() == nil { // Otherwise the database may by now be our successor's.
			k.keepDown()
		}
		k.turn.Unlock()
	}
	k.turn.Lock()
	defer k.turn.Unlock()
	k.resolveDoubt(func() bool { return true })
}

// resolveDoubt waits out the promotions that we have lost sight of, for as long as it can wait.
func (k *keeper) resolveDoubt(canWait func() bool) {
	for k.doubtUntil != 0 && canWait() {
		k.keepDown()
		if k.doubtUntil != 0 {
			time.Sleep(checkEvery)
		}
	}
}

func (k *keeper) keepDown() {
	began := client.Now()
	k.db.keepDown()
	if began >= k.doubtUntil {
		k.doubtUntil = 0
	}
}

func (k *keeper) position(ctx context.Context) (uint64, error) {
	if client.Now() < client.Instant(k.unfitUntil.Load()) {
		return 0, errors.New("unfit for now")
	}
	position, err := k.db.position(ctx)
	if err != nil {
		k.db.log().Warn("declining: the position hook failed", "error", err)
	}
	return position, err
}

func (k *keeper) declineUntil(t client.Instant) { k.unfitUntil.Store(int64(t)) }

// Why a lease is given up while it is still held.
var (
	errYield    = errors.New("an operator is moving the shard or draining the node")
	errLeaving  = errors.New("tenure hold is ending")
	errWatchdog = errors.New("the watchdog has ended")
)

// lead sees one lease through. It does not return, or release, while the database may be leading.
func (k *keeper) lead(ctx context.Context, lease *client.Lease) {
	db := k.db.under(lease.Token())
	k.declineUntil(mono.Never)
	k.turn.Lock()
	why := cmp.Or(lease.Err(), askedToGo(ctx, lease))
	if why == nil {
		why = k.reign(ctx, db, lease)
	}
	k.resolveDoubt(lease.Held) // Of an earlier reign, if this one never began.
	lapsed := lease.Err() != nil && errors.Is(why, lease.Err())
	release := !lapsed && k.doubtUntil == 0 // A lease that has only lapsed may resume, and be promoted again.
	k.turn.Unlock()
	db.log().Info("not leading", "because", why)
	if !release {
		k.declineUntil(0)
		return
	}
	k.declineUntil(client.Now().Add(restTime))
	_ = lease.Release(context.Background()) // If this fails, the lease runs out.
}

func askedToGo(ctx context.Context, lease *client.Lease) error {
	select {
	case <-lease.Yield():
		return errYield
	case <-ctx.Done():
		return errLeaving
	default:
		return nil
	}
}

// reign promotes the database and in the end demotes it. It returns the reason for that.
func (k *keeper) reign(ctx context.Context, db database, lease *client.Lease) error {
	promoter, err := db.startPromoter()
	if err != nil {
		return fmt.Errorf("start the promoter: %w", err)
	}
	defer promoter.close()
	dog, err := db.startWatchdog(k.node, lease, promoter, k.doubtUntil)
	if err != nil {
		return err
	}
	defer dog.dismiss()
	// Only now that the watchdog could abort it may the hook begin. Otherwise, were we frozen, it could
	// promote the database after the watchdog had stopped it.
	if err := lease.Err(); err != nil {
		return err
	}
	why := promoter.promote(lease.Context())
	if why == nil {
		db.log().Info("leading")
		why = serve(ctx, db, lease, dog)
	}
	db.log().Info("stepping down", "because", why)
	k.stepDown(db, lease, promoter)
	return why
}

// stepDown returns once the database does not lead, and either no promotion can change that or the lease has ended.
func (k *keeper) stepDown(db database, lease *client.Lease, p *promoter) {
	timeToSpare := func() time.Duration { return min(db.DemoteTime, lease.Remaining()-db.StopTime) }
	p.abort(timeToSpare())
	over := p.over.happened() // Only a demotion that begins after this is the last word.
	if p.answered() {
		db.demote(timeToSpare())
	} else {
		db.stop() // Demote would find nothing to do, and leave the database to finish what it was asked.
	}
	if !over {
		db.log().Info("waiting for the processes that the promote hook has left")
	}
	// Were we to wait for those of a success without the lease, the watchdog would stop a database that only follows.
	for !over && (lease.Held() || !p.succeeded()) {
		over = p.over.await(checkEvery)
		k.db.keepDown()
	}
	if !over || p.outOfSight() {
		k.doubtUntil = p.deadline
		db.log().Warn("the promotion may yet take effect, so the lease is not released", "for", max(0, p.deadline.Sub(client.Now())))
	}
	k.resolveDoubt(lease.Held)
}

// serve returns when the database has to be demoted, with the reason.
func serve(ctx context.Context, db database, lease *client.Lease, dog *watchdog) error {
	leading, cancel := context.WithCancelCause(lease.Context())
	var monitoring sync.WaitGroup
	defer monitoring.Wait() // Until the hook has been killed, which it would not be if we exited first.
	defer cancel(nil)
	monitoring.Go(func() { cancel(db.monitor(leading)) })
	go func() {
		select {
		case <-lease.Yield():
			cancel(errYield)
		case <-ctx.Done():
			cancel(errLeaving)
		case <-dog.exited:
			cancel(errWatchdog)
		case <-leading.Done():
		}
	}()
	for failures := 0; pause(leading, checkEvery) == nil; {
		err := db.check(leading)
		if err == nil {
			failures = 0
			continue
		}
		failures++
		if failures == checkTries {
			return fmt.Errorf("the check hook: %w", err)
		}
	}
	return context.Cause(leading)
}
