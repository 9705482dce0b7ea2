package sidecar

import (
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
	// life ends when hold does, or when the shard is removed from its list. After that, watched happens once keepWatch has returned, and
	// done once all of the keeper's other work has.
	life          context.Context
	leave         context.CancelFunc
	watched, done event
	// wished is how the node is to stand for the shard, and the bells ring when that may have changed.
	wished            atomic.Pointer[Shard]
	restand, requorum mailbox.Bell

	// serving is set while the database leads. While the node has the lease, the database gives a position only then.
	serving atomic.Pointer[reign]
	// ledUnder is the last token under which the database has led. It is guarded by the turn.
	ledUnder uint64
	// offered is the last position that it gave as a standby.
	offered  atomic.Pointer[client.Position]
	instance instances
	blank    blankness
	// slowestReading is the time.Duration of the slowest position that the cluster has been given.
	slowestReading atomic.Int64
	// shortfall describes the last promotion during which the database restarted, if any did.
	shortfall   atomic.Pointer[shortfall]
	closeDriver func()
	tending

	// alone means that no earlier `tenure hold` is steering the database, and that its strays are known.
	alone atomic.Bool
	// stirred rings when keepWatch may have something new to do.
	stirred mailbox.Bell

	// turn is a lock, which is held while the channel is full. Whoever promotes, demotes or redirects the database holds it, so that no
	// demotion can hit a later promotion.
	turn chan struct{}
	// A send on hurry makes a demotion that has the turn begin at once, if it is waiting in the queue of hooks.
	hurry chan struct{}
	// promotedAt is the client.Instant of the last moment at which the database may have been promoted or have led, or zero if it has not.
	promotedAt atomic.Int64
	// demotedAt is when the last demotion ended. It is guarded by the turn.
	demotedAt client.Instant
	// doubtUntil is the client.Instant when the promotions that we have lost sight of can no longer take effect. It is zero once the
	// database has been demoted after that, and only then may a lease be released. It is written only with the turn.
	doubtUntil atomic.Int64
	intents    intents
	// rearguard is the watchdog of a reign that ended in doubt. If we die, it goes on demoting the database until the doubt is over. It is
	// dismissed then, or once the next reign's watchdog has taken the doubt on. It is guarded by the turn.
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

// takeTurnUnless waits for the turn, and reports false if ended is closed first. Meanwhile it hurries any demotion that has the turn and is
// waiting in the queue of hooks.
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
	// If hold is started twice, the second must not demote the first one's primary. So it waits until the first has gone from this machine,
	// or until the cluster has given us the node's name, which it does only once the first is silent.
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
		if k.life.Err() == nil { // Once our life has ended, the database may belong to a later keeper.
			k.keepDown()
		}
		k.db.demotions.look()
		k.endTurn()
	}
	k.takeTurn()
	defer k.endTurn()
	k.resolveDoubt(func() bool { return true })
}

// demoteFirst demotes the database at the start, since it may have been left leading with no watchdog. Most likely it is a standby, perhaps
// one that is still starting, and no lease sets a deadline. So it is given a long time before it is stopped by force.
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

// takePost announces that this keeper looks after the database. A dead keeper's watchdog can then hand its doubt over to us. We accept that
// only until ctx ends, so that keepWatch still resolves it in its last turn.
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

// keepDown demotes a database that has no lease. If that fails, it stops the database only if a promotion may lately have taken effect.
// Otherwise the database is just a standby in trouble, and the node declines the shard.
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

// outwaitObstacle waits for an obstacle to pass, but only while a promotion is in doubt. We then have to keep the lease anyway, and the
// obstacle may pass long before the doubt does.
func (k *keeper) outwaitObstacle(lease *client.Lease) {
	k.resolveDoubt(func() bool { return lease.Held() && k.obstacle() != nil })
}
