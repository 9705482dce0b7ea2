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
	"tenure/internal/certs"
)

// A keeper makes the database lead one shard while it has the lease, and at no other time.
type keeper struct {
	db       database
	watchdog *watchdogProcess
	node     *client.Node // Set before it stands,
	certs    *certs.Store // as is this, unless calls are in plain text.
	// busy means that a lease is being seen through. The database then has a position to give only while it is serving.
	busy, serving atomic.Bool
	// bounded means that we ask for a max_lag. Another candidate may do so too.
	bounded bool
	// ledUnder is the last token under which the database has led.
	ledUnder atomic.Uint64
	// unmeasured counts the failures in a row to give a position while serving. A hook that is late counts as checkTries.
	unmeasured atomic.Int32

	// alone means that no earlier `tenure hold` is steering the database, and that its strays are known.
	alone atomic.Bool

	// turn is full while somebody is steering the database, so that no demotion hits a later promotion.
	turn chan struct{}
	// doubtUntil is the client.Instant when the promotions that we have lost sight of can no longer take effect. It is
	// zero once the database has been demoted after that, and only then may a lease be released. It is set with the turn.
	doubtUntil atomic.Int64
	intents    intents
	// rearguard is the watchdog of a reign that ended in doubt. It goes on demoting should we die, until the doubt is over or
	// the next reign's has taken that on. It is used with the turn.
	rearguard *watchdog
}

func newKeeper(db database, bounded bool) *keeper {
	return &keeper{db: db, bounded: bounded, turn: make(chan struct{}, 1)}
}

func (k *keeper) takeTurn()     { k.turn <- struct{}{} }
func (k *keeper) endTurn()      { <-k.turn }
func (k *keeper) inDoubt() bool { return k.doubtUntil.Load() != 0 }

func (k *keeper) doubt(until client.Instant) {
	k.doubtUntil.Store(max(k.doubtUntil.Load(), int64(until)))
}

// keepWatch demotes the database whenever it has no lease. It calls started after the first time, and
// returns once ctx has ended, the database does not lead, and nothing that we began can make it.
func (k *keeper) keepWatch(ctx context.Context, started func()) {
	leavePost := k.takePost(ctx)
	defer func() { leavePost() }()
	defer k.db.demotions.look() // Which clears away what is left of strays that have ended.
	// It may have been left leading, with no watchdog to say otherwise.
	k.db.demote(k.db.DemoteTime)
	started()
	for pause(ctx, checkEvery) == nil {
		k.takeTurn()
		if !k.alone.Load() {
			leavePost = k.takePost(ctx)
		}
		if ctx.Err() == nil { // Otherwise the database may by now be our successor's.
			k.keepDown()
		}
		k.db.demotions.look()
		k.endTurn()
	}
	k.takeTurn()
	defer k.endTurn()
	k.resolveDoubt(func() bool { return true })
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

func (k *keeper) keepDown() {
	began := client.Now()
	k.db.keepDown()
	if began >= client.Instant(k.doubtUntil.Load()) {
		k.doubtUntil.Store(0)
		k.dismissRearguard()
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

// outwaitObstacle waits only while in doubt. We then have to keep the lease anyway, and an obstacle may pass long before the doubt does.
func (k *keeper) outwaitObstacle(lease *client.Lease) {
	k.resolveDoubt(func() bool { return lease.Held() && k.obstacle() != nil })
}

func (k *keeper) position(ctx context.Context) (uint64, error) {
	if k.busy.Load() && !k.serving.Load() {
		return 0, errors.New("the database is being promoted or demoted")
	}
	if err := k.obstacle(); err != nil {
		k.db.log().Warn("declining", "because", err)
		return 0, err
	}
	position, err := k.measure(ctx)
	switch {
	case err == nil && k.db.Position == "":
		k.unmeasured.Store(0)
		return 0, client.ErrNoPosition
	case err == nil:
		k.unmeasured.Store(0)
	case k.serving.Load():
		k.unmeasured.Add(1)
		if k.bounded {
			k.db.log().Warn("--max-lag is measured from an older position", "because", err)
		}
	default:
		k.db.log().Warn("declining", "because", err)
	}
	return position, err
}

// measure runs the position hook, and notes if that is late while the database serves.
func (k *keeper) measure(ctx context.Context) (uint64, error) {
	if !k.serving.Load() {
		return k.db.position(ctx)
	}
	running, done := context.WithCancel(ctx)
	defer done()
	var took time.Duration
	defer repeat(running, checkEvery, func(context.Context) {
		if !k.serving.Load() {
			done() // A hook that has hung would keep the cluster from hearing that the database leads no more.
		} else if took += checkEvery; took >= k.db.CheckTime {
			k.unmeasured.Store(checkTries)
		}
	})()
	return k.db.under(k.ledUnder.Load()).position(running)
}

// breaksBound reports whether the database keeps failing to give its position while a max_lag applies. Rebalancing and drains ask
// for that too, and are no reason to depose it.
func (k *keeper) breaksBound(ctx context.Context) bool {
	if k.unmeasured.Load() < checkTries {
		return false
	}
	if k.bounded {
		return true
	}
	ctx, cancel := context.WithTimeout(ctx, callTime)
	defer cancel()
	answer, err := k.node.Do(ctx, pb.CallOf(&pb.GetLeaseRequest{Shard: k.db.Shard, Explain: true}))
	if err != nil {
		return false
	}
	k.unmeasured.Store(0)
	return answer.GetLease().MaxLag != nil
}

// Why a lease is given up while it is still held.
var (
	errYield     = errors.New("an operator is moving the shard or draining the node")
	errLeaving   = errors.New("tenure hold is ending")
	errWatchdog  = errors.New("the watchdog has ended, or is stopping the database")
	errStray     = errors.New("an abandoned demotion has stirred, and may have taken effect")
	errBusy      = errors.New("the demote or stop hook is late")
	errMonitor   = errors.New("the monitor hook has ended")
	errUnbounded = errors.New("--max-lag cannot be kept, since the position hook keeps failing while the database leads")
)

// A failedPromotion is why a lease is given up under which the database has not led.
type failedPromotion struct{ error }

func (f failedPromotion) Unwrap() error { return f.error }

// lead sees one lease through. It does not return, or release, while a promotion of ours may be in effect.
func (k *keeper) lead(ctx context.Context, lease *client.Lease) {
	db := k.db.under(lease.Token())
	k.busy.Store(true)
	why := errBusy
	if k.awaitTurn() {
		k.outwaitObstacle(lease)
		why = cmp.Or(lease.Err(), askedToGo(ctx, lease), k.obstacle())
		if why == nil {
			why = k.reign(ctx, db, lease)
		}
		k.resolveDoubt(lease.Held) // Of an earlier reign, if this one never began.
		if !k.inDoubt() {
			k.withdraw(lease.Context(), lease)
		}
		k.endTurn()
	}
	lapsed := lease.Err() != nil && errors.Is(why, lease.Err())
	release := !lapsed && !k.inDoubt() // A lease that has only lapsed may resume, and be promoted again.
	db.log().Info("not leading", "because", why)
	k.busy.Store(false)
	if release {
		releasing := context.WithValue(context.Background(), hasLed{}, k.ledUnder.Load() == lease.Token())
		reason := releaseReason(why)
		if reason == 0 && errors.Is(db.checkFuse(), errNoProcess) && len(db.named.get()) > 0 {
			reason = client.ReplicaDown
		}
		_ = lease.ReleaseAs(releasing, reason) // It goes on by itself.
	}
}

// hasLed is true in the context of a release, and so of its last position, if the database has led under that lease.
type hasLed struct{}

// releaseReason leaves most failures unexplained, since they may pass in a moment. The cluster paces the next tries.
func releaseReason(why error) (reason client.ReleaseReason) {
	switch {
	case errors.Is(why, errYield), errors.Is(why, errLeaving):
		return client.Planned
	case errors.Is(why, errMonitor):
		return client.ReplicaDown
	case errors.As(why, new(failedPromotion)):
		return client.NeverLed
	}
	return reason
}

// awaitTurn waits for as long as a demotion may take. One that takes longer may never end, and nobody would lead
// meanwhile. But a lease that guards against an earlier promotion has to be kept anyway.
func (k *keeper) awaitTurn() bool {
	for {
		select {
		case k.turn <- struct{}{}:
			return true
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

// reign promotes the database and in the end demotes it. It returns the reason for that.
func (k *keeper) reign(ctx context.Context, db database, lease *client.Lease) error {
	if err := k.declare(ctx, db, lease); err != nil {
		return err
	}
	if err := db.findPids(lease.Context()); err != nil {
		return err
	}
	promoter, err := db.startPromoter()
	if err != nil {
		return fmt.Errorf("start the promoter: %w", err)
	}
	defer promoter.close()
	c := charge{DoubtUntil: client.Instant(k.doubtUntil.Load()), Intent: k.intents.ours}
	if k.certs != nil {
		c.Certs = new(k.certs.Copy())
	}
	dog, err := db.startWatchdog(k.watchdog, k.node, lease, promoter, c)
	if err != nil {
		return err
	}
	k.dismissRearguard()
	k.outwaitObstacle(lease) // It may have left a demotion running.
	defer func() {
		if k.inDoubt() {
			dog.standGuard()
			k.rearguard = dog
		} else {
			dog.dismiss()
		}
	}()
	// Only now that the watchdog could abort it may the hook begin. Otherwise, were we frozen, it could
	// promote the database after the watchdog had stopped it.
	if err := cmp.Or(db.checkFuse(), k.obstacle(), lease.Err(), askedToGo(ctx, lease)); err != nil { // The declaration or the wait may have taken long.
		return err
	}
	_, stirred := db.demotions.look()
	enoughPids := db.keepFindingPids(lease.Context())
	why := promoter.promote(lease.Context())
	enoughPids()
	if why == nil {
		why = db.findPids(lease.Context())
	}
	if why == nil {
		db.log().Info("leading")
		settling, enough := context.WithCancel(lease.Context())
		var withdrawing sync.WaitGroup
		withdrawing.Go(func() { k.withdrawWhenSettled(settling, lease, promoter) })
		monitored, killMonitor := db.startMonitor(lease)
		defer killMonitor() // Only after the demotion, since the hook may have tied the database's life to its own.
		k.ledUnder.Store(lease.Token())
		k.unmeasured.Store(0)
		k.serving.Store(true)
		why = k.serve(ctx, monitored, db, lease, dog, stirred)
		if releaseReason(why) == client.Planned {
			k.tellPosition(monitored, db, lease)
		}
		k.serving.Store(false)
		enough()
		withdrawing.Wait()
	} else if k.ledUnder.Load() != lease.Token() { // Otherwise the lease has resumed after a lapse.
		why = failedPromotion{why}
	}
	db.log().Info("stepping down", "because", why)
	k.stepDown(db, lease, promoter)
	return why
}

// tellPosition comes before a planned demotion, after which the database may give no position for long. The cluster then
// knows at least which replicas are behind. If this fails, it only knows less.
func (k *keeper) tellPosition(leading context.Context, db database, lease *client.Lease) {
	ctx, cancel := context.WithTimeout(leading, settleTime)
	defer cancel()
	if position, err := db.askPosition(ctx); err == nil && position > 0 {
		k.bid(ctx, lease, &pb.BidRequest_Bid{Position: position})
	}
}

// bid tells the cluster about a shard that we hold, unasked. If that fails, the cluster only knows less.
func (k *keeper) bid(ctx context.Context, lease *client.Lease, bid *pb.BidRequest_Bid) {
	bid.Shard, bid.CanvassedAt = k.db.Shard, lease.Token()
	_, _ = k.node.Do(ctx, pb.CallOf(&pb.BidRequest{Node: k.db.Node, Incarnation: k.node.Incarnation(), Bids: []*pb.BidRequest_Bid{bid}}))
}

// stepDown returns once the database does not lead, and either no promotion can change that or the lease has ended.
func (k *keeper) stepDown(db database, lease *client.Lease, p *promoter) {
	// The shard would otherwise count as led for as long as this takes. It is said again and again, since a new leader has not heard.
	defer repeat(lease.Context(), db.DemoteTime, func(ctx context.Context) {
		k.bid(ctx, lease, &pb.BidRequest_Bid{Following: true, Decline: true})
	})()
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
		if db.StopIsFinal && p.hookHasEnded() {
			break // They are about to be killed. They have had a moment to end, so that is seldom needed.
		}
	}
	switch doubtful := !over || p.outOfSight(); {
	case doubtful && db.StopIsFinal && p.hookHasEnded():
		db.finalStop(p.promotion)
	case doubtful:
		k.doubt(p.deadline)
		db.log().Warn("the promotion may yet take effect, so the lease is not released", "for", max(0, p.deadline.Sub(client.Now())))
	}
	k.resolveDoubt(lease.Held)
}

// serve returns when the database has to be demoted, with the reason. It is told when a stray last stirred before the promotion.
func (k *keeper) serve(ctx, monitored context.Context, db database, lease *client.Lease, dog *watchdog, stirred client.Instant) error {
	leading, cancel := context.WithCancelCause(monitored)
	defer cancel(nil)
	go func() {
		select {
		case <-lease.Yield():
			cancel(errYield)
		case <-ctx.Done():
			cancel(errLeaving)
		case <-dog.exited:
			cancel(errWatchdog)
		case <-dog.stopping:
			cancel(errWatchdog)
		case <-leading.Done():
		}
	}()
	defer repeat(leading, checkEvery, func(ctx context.Context) {
		if _, latest := db.demotions.look(); latest != stirred {
			cancel(errStray)
		} else if k.breaksBound(ctx) {
			cancel(errUnbounded)
		}
	})()
	return keepChecking(leading, db.CheckTime, db.check)
}
