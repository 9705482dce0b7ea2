package sidecar

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"tenure/client"
	"tenure/internal/process/mailbox"
)

// A keeper makes the database lead one shard while it has the lease, and at no other time.
type keeper struct {
	*sidecar
	db replica
	// life ends when hold does, or the shard is taken from it. keepWatch has then returned once watched happens, and all else once done does.
	life          context.Context
	leave         context.CancelFunc
	watched, done event
	// wished is how the node is to stand for the shard, and the bells ring when that may have changed.
	wished            atomic.Pointer[Shard]
	restand, requorum mailbox.Bell

	// serving is set while the database leads. Under a lease it has a position to give only then.
	serving atomic.Pointer[reign]
	// ledUnder is the last token under which the database has led. It is used with the turn.
	ledUnder uint64
	// offered is the last position that it gave as a standby.
	offered  atomic.Pointer[client.Position]
	instance instances
	blank    blankness
	// slowestReading is the time.Duration of the slowest position that the cluster has been given.
	slowestReading atomic.Int64
	// shortfall is that of the last promotion which had one.
	shortfall   atomic.Pointer[shortfall]
	closeDriver func()
	tending

	// alone means that no earlier `tenure hold` is steering the database, and that its strays are known.
	alone atomic.Bool
	// stirred rings when keepWatch may have something new to do.
	stirred mailbox.Bell

	// turn is full while somebody is steering the database, so that no demotion hits a later promotion.
	turn chan struct{}
	// hurry takes a demotion that has the turn out of the queue.
	hurry chan struct{}
	// promotedAt is the client.Instant of the last moment at which the database may have been promoted or have led, or zero if it has not.
	promotedAt atomic.Int64
	// demotedAt is when the last demotion ended. It is used with the turn.
	demotedAt client.Instant
	// doubtUntil is the client.Instant when the promotions that we have lost sight of can no longer take effect. It is
	// zero once the database has been demoted after that, and only then may a lease be released. It is set with the turn.
	doubtUntil atomic.Int64
	intents    intents
	// rearguard is the watchdog of a reign that ended in doubt. It goes on demoting should we die, until the doubt is over or
	// the next reign's has taken that on. It is used with the turn.
	rearguard *watchdog
}

func (k *keeper) wish() Shard   { return *k.wished.Load() }
func (k *keeper) takeTurn()     { k.turn <- struct{}{} }
func (k *keeper) endTurn()      { <-k.turn }
func (k *keeper) inDoubt() bool { return k.doubtUntil.Load() != 0 }

func (k *keeper) tryTurn() bool {
	select {
	case k.turn <- struct{}{}:
		return true
	default:
		return false
	}
}

// takeTurnUnless takes whoever has the turn out of the queue.
func (k *keeper) takeTurnUnless(ended <-chan struct{}) bool {
	for {
		select {
		case k.turn <- struct{}{}:
			return true
		case k.hurry <- struct{}{}:
		case <-ended:
			return false
		}
	}
}

func (k *keeper) doubt(until client.Instant) {
	k.doubtUntil.Store(max(k.doubtUntil.Load(), int64(until)))
}

// keepWatch keeps the database demoted while it has no lease. It calls started when the node need wait no longer to register, and
// returns once the keeper's life has ended, the database does not lead, and nothing that we began can make it.
func (k *keeper) keepWatch(started func()) {
	leavePost := k.takePost(k.life)
	defer func() { leavePost() }()
	defer k.db.demotions.look() // Which clears away what is left of strays that have ended.
	// A hold that is started twice must not demote the primary of the first. The cluster gives us the name only once that is silent.
	for !k.alone.Load() && !k.joined.happened() {
		if started(); pause(k.life, retryEvery) != nil {
			return
		}
		leavePost = k.takePost(k.life)
	}
	k.demoteFirst(started)
	for k.awaitWork() {
		k.takeTurn()
		if !k.alone.Load() {
			leavePost = k.takePost(k.life)
		}
		if k.life.Err() == nil { // Otherwise the database may by now be our successor's.
			k.keepDown()
		}
		k.db.demotions.look()
		k.endTurn()
	}
	k.takeTurn()
	defer k.endTurn()
	k.resolveDoubt(func() bool { return true })
}

// demoteFirst is needed because the database may have been left leading, with no watchdog to say otherwise. But most likely it is a
// standby, perhaps one that is still starting, and no lease sets a deadline. So it is given long before it is stopped.
func (k *keeper) demoteFirst(tried func()) {
	k.takeTurn()
	defer k.endTurn()
	db := k.db.queueingUntil(k.hurry)
	deadline := sync.OnceValue(func() client.Instant { return client.Now().Add(max(db.DemoteTime, db.CheckTime)) })
	left := func() time.Duration { return deadline().Sub(client.Now()) }
	err := db.tryDemote(left)
	k.examineFirst()
	tried() // If it has failed, this shard is declined, and the others need not wait.
	// A driver's database is killed with the hold that has promoted it. So this one has not led, and the fault may only be a wrong password.
	if err != nil && db.Driven {
		db.log().Warn("the shard is declined until the database can be demoted", "error", err)
		return
	}
	for err != nil && pause(k.life, checkEvery) == nil && left() > 0 {
		err = db.tryDemote(left)
	}
	if err != nil {
		db.log().Warn("stopping the database: it was not demoted, and may have been left leading", "error", err)
		db.stop()
	}
}

// awaitWork returns when the next demotion is due, or false if the keeper's life has ended. A standby that has not led,
// and has nothing wrong with it, is left alone.
func (k *keeper) awaitWork() bool {
	for !k.options.WatchStandbys && k.promotedAt.Load() == 0 && k.alone.Load() && k.db.demotions.isCalm() {
		select {
		case <-k.stirred:
		case <-k.life.Done():
			return false
		}
	}
	if k.inDoubt() || !k.alone.Load() {
		return pause(k.life, checkEvery) == nil
	}
	return k.awaitRound(k.stirred)
}

// awaitRound paces the work that has no deadline, until hurry is ready. It returns false if the keeper's life has ended.
func (k *keeper) awaitRound(hurry <-chan struct{}) bool {
	_ = pause(k.life, checkEvery)
	select {
	case <-k.rounds:
	case <-hurry:
	case <-k.life.Done():
	}
	return k.life.Err() == nil
}

// takePost lets a dead keeper's watchdog hand over its doubt. That is accepted only before keepWatch has its last turn.
func (k *keeper) takePost(ctx context.Context) (leave func()) {
	leave, taken := k.db.takePost(keeping, func(until client.Instant) bool {
		k.takeTurn()
		defer k.endTurn()
		if ctx.Err() != nil {
			return false
		}
		k.doubt(until)
		k.notePromotion()
		return true
	})
	if taken {
		k.db.findStrays()
		k.alone.Store(true)
	}
	return leave
}

// resolveDoubt waits out the promotions that we have lost sight of, for as long as it can wait.
func (k *keeper) resolveDoubt(canWait func() bool) {
	for k.inDoubt() && canWait() {
		k.keepDown()
		if k.inDoubt() {
			time.Sleep(checkEvery)
		}
	}
}

// notePromotion has the database demoted from time to time from now on, in case something that we cannot see promotes it.
func (k *keeper) notePromotion() {
	if k.db.Driven { // Its promotions are never out of sight.
		return
	}
	k.promotedAt.Store(int64(client.Now()))
	k.stirred.Ring()
}

// keepDown stops a database that cannot be demoted only while a promotion may have taken effect. Later that is a standby in
// trouble, which declines the shard.
func (k *keeper) keepDown() {
	began, promotedAt := client.Now(), client.Instant(k.promotedAt.Load())
	switch {
	case k.inDoubt():
		k.db.keepDown()
	case promotedAt != 0 && began < promotedAt.Add(k.db.PromoteTime):
		k.db.queueingUntil(k.hurry).keepDown()
	default:
		k.tryDemoteAfter(0)
	}
	k.demotedAt = client.Now()
	if began >= client.Instant(k.doubtUntil.Load()) {
		k.doubtUntil.Store(0)
		k.dismissRearguard()
	}
}

// tryDemoteAfter finds out whether the demote hook works, unless it has been run within that time. It is called with the turn.
func (k *keeper) tryDemoteAfter(rest time.Duration) {
	if client.Now().Sub(k.demotedAt) < rest || k.life.Err() != nil {
		return
	}
	worked := !k.db.demotions.isFailing()
	if err := k.db.queueingUntil(k.hurry).tryDemote(k.db.demoteTime); err != nil && worked {
		k.db.log().Warn("the demote hook failed, so the shard is declined until it works", "error", err)
		k.stirred.Ring()
	}
	k.demotedAt = client.Now()
}

func (k *keeper) dismissRearguard() {
	if k.rearguard != nil {
		k.rearguard.dismiss()
		k.rearguard = nil
	}
}

// obstacle says why a promotion could not be trusted to last, if there is a reason.
func (k *keeper) obstacle() error {
	if !k.alone.Load() {
		return errors.New("an earlier tenure hold is still running for this database, and may demote it")
	}
	return k.db.demotions.obstacle()
}

// outwaitObstacle waits only while in doubt. We then have to keep the lease anyway, and an obstacle may pass long before the doubt does.
func (k *keeper) outwaitObstacle(lease *client.Lease) {
	k.resolveDoubt(func() bool { return lease.Held() && k.obstacle() != nil })
}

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
	why, led := errBusy, false
	if k.awaitTurn() {
		k.tryDemoteAfter(k.db.CheckTime) // An operator's move may have come with no reading.
		k.outwaitObstacle(lease)
		why = cmp.Or(lease.Err(), askedToGo(k.life, lease), k.obstacle())
		if why == nil {
			why = r.run()
			r.noteRestart()
		}
		k.resolveDoubt(lease.Held) // Of an earlier reign, if this one never began.
		if !k.inDoubt() {
			k.withdraw(lease.Context(), lease)
		}
		led = k.ledUnder == lease.Token() && !r.died
		k.endTurn()
	}
	lapsed := lease.Err() != nil && errors.Is(why, lease.Err())
	release := !lapsed && !k.inDoubt() // A lease that has only lapsed may resume, and be promoted again.
	r.db.log().Info("not leading", "because", why)
	k.note((*standby).released)
	if release {
		reason := releaseReason(why)
		if r.died {
			reason = client.ReplicaDown
		}
		_ = lease.ReleaseAs(context.WithValue(context.Background(), hasLed{}, led), reason) // It goes on by itself.
	}
}

// hasLed is true in the context of a release, and so of its last position, if the database has led under that lease, and has not died since.
type hasLed struct{}

// releaseReason leaves most failures unexplained, since they may pass in a moment. The cluster paces the next tries.
func releaseReason(why error) (reason client.ReleaseReason) {
	switch {
	case errors.Is(why, errYield), errors.Is(why, errLeaving):
		return client.Planned
	case errors.Is(why, errMonitor), errors.Is(why, errDied):
		return client.ReplicaDown
	case errors.As(why, new(failedPromotion)):
		return client.NeverLed
	}
	return reason
}

// awaitTurn waits for as long as a demotion may take. One that takes longer may never end, and nobody would lead
// meanwhile. But a lease that guards against an earlier promotion has to be kept anyway.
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
