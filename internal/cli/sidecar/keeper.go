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
	last    lastReign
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
	// demotedAt is when the last demotion ended, but for those of a standby at rest, which must not spare a winner its trial. It is guarded by the turn.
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
	k.db.named.allowRestarts()(until)
	k.stirred.Ring()
}

// keepWatch keeps the database demoted while it has no lease. It calls started when the node need wait no longer to register, and
// returns once the keeper's life has ended, the database does not lead, and nothing that we began can make it.
func (k *keeper) keepWatch(started func()) {
	leavePost := func() {}
	defer func() { leavePost() }()
	isAlone := func() bool {
		if !k.alone.Load() {
			leavePost = k.takePost()
		}
		return k.alone.Load()
	}
	defer k.db.demotions.look() // Which clears away what is left of strays that have ended.
	// If hold is started twice, the second must not demote the first one's primary. So it waits until the first has gone from this machine,
	// or until the cluster has given us the node's name, which it does only once the first is silent.
	for !(isAlone() && k.isFirst()) && !k.joined.happened() {
		if started(); pause(k.life, retryEvery) != nil {
			return
		}
	}
	past := k.lookBack()
	k.demoteFirst(started)
	for k.awaitWork(past) {
		k.takeTurn()
		isAlone()
		if k.life.Err() == nil { // Once our life has ended, the database may belong to a later keeper.
			k.watchOnce(past)
		}
		k.db.demotions.look()
		k.endTurn()
	}
	k.takeTurn()
	defer k.endTurn()
	k.inherit(past)
	k.resolveDoubt(func() bool { return true })
}

// watchOnce is called with the turn, for which it may have waited behind a reading's trial of the demote hook. It does not run that hook
// again at once, since the lease that follows the reading would have to wait for it.
func (k *keeper) watchOnce(p *past) {
	k.inherit(p)
	if k.db.Driven || k.inDoubt() || p.isPending() || client.Now().Sub(k.demotedAt) >= checkEvery {
		k.keepDown()
	}
}

// demoteFirst demotes the database at the start, since it may have been left leading with no watchdog. Most likely it is a standby, perhaps
// one that is still starting, and no lease sets a deadline. So it is given a long time before it is stopped by force.
func (k *keeper) demoteFirst(tried func()) {
	k.takeTurn()
	defer k.endTurn()
	db, began := k.db.queueingUntil(k.hurry), ticksNow()
	deadline := sync.OnceValue(func() client.Instant { return client.Now().Add(max(db.DemoteTime, db.CheckTime)) })
	left := func() time.Duration { return deadline().Sub(client.Now()) }
	patience := func() time.Duration { return max(left(), db.DemoteTime) }
	err := db.tryDemote(left)
	k.examineFirst()
	tried() // If it has failed, this shard is declined, and the others need not wait.
	// A driver's database is killed with the hold that has promoted it. So this one has not led, and the fault may only be a wrong password.
	if err != nil && db.Driven {
		db.log().Warn("the shard is declined until the database can be demoted", "error", err)
		return
	}
	for ; err != nil; err = db.tryDemote(patience) {
		time.Sleep(checkEvery)
		switch {
		case k.life.Err() != nil && k.running.Err() == nil: // The shard has been taken away, and its database is somebody else's.
			return
		case left() > 0:
		case db.Pids != "" && db.findPids(k.running) == nil && db.named.oldest().began > began: // No database starts as a primary.
			return
		default:
			db.log().Warn("stopping the database: it was not demoted, and may have been left leading", "error", err)
			if err = db.attempt("stop", max(db.StopTime, db.CheckTime), db.force); err == nil || k.life.Err() != nil {
				return
			}
			db.log().Error("the stop hook failed, and the database may still be leading", "error", err)
			db.demotions.record("stop", nil) // Once the demote hook works, nothing would run it again.
		}
	}
}

// awaitWork returns when the next demotion is due, or false if the keeper's life has ended. Only the demote hook can find out that something
// has promoted a standby. A driver's standby is observed, and so is left alone while nothing is wrong with it.
func (k *keeper) awaitWork(past *past) bool {
	for k.db.Driven && k.alone.Load() && k.db.demotions.isCalm() {
		select {
		case <-k.stirred:
		case <-k.life.Done():
			return false
		}
	}
	if k.inDoubt() || !k.alone.Load() || past.isPending() {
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

// takePost announces that this keeper looks after the database, so that a dead keeper's watchdog can hand its doubt over.
func (k *keeper) takePost() (leave func()) {
	leave, taken := takePost(k.db.mark(keeping), k.acceptDoubt)
	if taken {
		k.db.findStrays()
		k.alone.Store(true)
	}
	return leave
}

// acceptDoubt refuses once the keeper's life has ended, so that keepWatch still resolves every doubt in its last turn.
func (k *keeper) acceptDoubt(until client.Instant) bool {
	k.takeTurn()
	defer k.endTurn()
	if k.life.Err() != nil {
		return false
	}
	k.doubt(until)
	return true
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

// keepDown demotes a database that has no lease. If that fails, it stops the database only while a promotion is in doubt. Otherwise the
// database is just a standby in trouble, and the node declines the shard.
func (k *keeper) keepDown() {
	began := client.Now()
	if k.inDoubt() {
		k.db.keepDown()
		k.demotedAt = client.Now()
	} else {
		k.tryDemote()
	}
	if began >= client.Instant(k.doubtUntil.Load()) {
		k.doubtUntil.Store(0)
		k.dismissRearguard()
	}
}

// tryDemoteAfter finds out whether the demote hook works, unless it has been run within that time. It is called with the turn.
func (k *keeper) tryDemoteAfter(rest time.Duration) {
	if client.Now().Sub(k.demotedAt) >= rest {
		k.tryDemote()
		k.demotedAt = client.Now()
	}
}

func (k *keeper) tryDemote() {
	if k.life.Err() != nil {
		return
	}
	worked := !k.db.demotions.isFailing()
	if err := k.db.queueingUntil(k.hurry).tryDemote(k.db.demoteTime); err != nil && worked {
		k.db.log().Warn("the demote hook failed, so the shard is declined until it works", "error", err)
		k.stirred.Ring()
	}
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
