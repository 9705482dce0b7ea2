package sidecar

import (
	"cmp"
	"context"
	"errors"
	"time"

	"tenure/client"
	"tenure/internal/database"
)

// Why a lease is given up while it is still held.
var (
	errYield     = errors.New("an operator is moving the shard or draining the node")
	errLeaving   = errors.New("tenure hold is ending, or no longer has the shard")
	errWatchdog  = errors.New("the watchdog has ended, or is stopping the database")
	errStray     = errors.New("an abandoned demotion has stirred, and may have taken effect")
	errBusy      = errors.New("the demote or stop hook is late")
	errDied      = errors.New("the database's process has ended")
	errRestarted = errors.New("the database has restarted since it gave its position")
	errMonitor   = errors.New("the monitor hook has ended")
	errUnbounded = errors.New("--max-lag cannot be kept, since the position hook keeps failing while the database leads")
)

// A failedPromotion is why a lease is given up under which the database has not led.
type failedPromotion struct{ error }

func (f failedPromotion) Unwrap() error { return f.error }

// lead sees one lease through. It does not return, or release, while a promotion of ours may be in effect.
func (k *keeper) lead(lease *client.Lease) {
	r := &reign{keeper: k, db: k.db.under(lease.Token()), lease: lease}
	k.note((*standby).granted)
	why := errBusy
	if k.awaitTurn() {
		k.tryDemoteAfter(k.db.CheckTime) // An operator's move may have granted the shard with no reading, which would have tried the hook.
		k.outwaitObstacle(lease)
		why = cmp.Or(lease.Err(), askedToGo(k.life, lease), k.obstacle())
		if why == nil {
			why = r.run()
			r.noteEnd()
		}
		k.resolveDoubt(lease.Held) // If this reign never began, an earlier one may still be in doubt.
		if !k.inDoubt() {
			k.withdraw(lease.Context(), lease)
		}
		k.endTurn()
	}
	lapsed := lease.Err() != nil && errors.Is(why, lease.Err())
	release := !lapsed && !k.inDoubt() // A lease that has only lapsed may resume, and be promoted again.
	r.db.log().Info("not leading", "because", why)
	k.guard.forget()
	k.note((*standby).released)
	if release {
		reason := releaseReason(why)
		if r.died {
			reason = client.ReplicaDown
		}
		_ = lease.ReleaseAs(context.Background(), reason) // It goes on by itself.
	}
}

// releaseReason leaves most failures unexplained, since they may pass in a moment. The cluster paces the next tries.
func releaseReason(why error) (reason client.ReleaseReason) {
	switch {
	case errors.Is(why, errYield), errors.Is(why, errLeaving), errors.Is(why, database.ErrAlone):
		return client.Planned
	case errors.Is(why, errMonitor), errors.Is(why, errDied):
		return client.ReplicaDown
	case errors.As(why, new(failedPromotion)):
		return client.NeverLed
	}
	return reason
}

// awaitTurn waits for the turn for as long as a demotion may take, and then reports false. A demotion that takes longer may never end, and
// nobody would lead meanwhile. While a promotion is in doubt it waits on, since the lease has to be kept anyway.
func (k *keeper) awaitTurn() bool {
	for hurry := k.hurry; ; {
		select {
		case k.turn <- struct{}{}:
			return true
		case hurry <- struct{}{}: // The time counts from when the demotion begins.
			hurry = nil
		case <-time.After(k.db.DemoteTime):
			if !k.inDoubt() {
				return false
			}
		}
	}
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
