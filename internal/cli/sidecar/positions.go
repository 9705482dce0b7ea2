package sidecar

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"sync"
	"sync/atomic"
	"time"

	pb "tenure/api/tenure/v1"
	"tenure/client"
	"tenure/internal/database"
)

// forever is the patience of a reading for the cluster. The client gives up on one that hangs.
const forever = math.MaxInt64

func (db replica) askPosition(ctx context.Context, patience time.Duration) (position client.Position, err error) {
	if !db.hasPosition() {
		return client.Position{Bare: true}, nil
	}
	err = db.ask(ctx, patience, func(ctx context.Context, d database.Database) (err error) {
		position, err = d.Position(ctx, db.Token == 0 && client.ForVacancy(ctx))
		return err
	})
	return position, db.blame("position", err)
}

// read returns the database's position. It fails if the pids hook names no process that could be killed, since that database would not be
// promoted, and another should be chosen at once. A failover waits for both hooks, so they run side by side.
func (db replica) read(ctx context.Context, patience time.Duration) (client.Position, error) {
	unkillable := make(chan error, 1)
	go func() { unkillable <- db.findPids(ctx) }()
	position, err := db.askPosition(ctx, patience)
	if err != nil {
		return position, err
	}
	return position, <-unkillable
}

// position answers the cluster's question about the replica.
func (k *keeper) position(ctx context.Context) (position client.Position, err error) {
	defer func(began client.Instant) {
		if err == nil {
			k.slowestReading.Store(max(k.slowestReading.Load(), int64(client.Now().Sub(began))))
		}
	}(client.Now())
	switch r, last := k.serving.Load(), client.LastUnder(ctx); {
	case last != 0 && last != k.last.wholeUnder.Load(), last == 0 && k.life.Err() != nil:
		return position, client.ErrReplicaDown // It has taken no writes that a shard should wait for, or has died.
	case r != nil:
		position, err = r.position(ctx)
	case k.recall().leased:
		return position, errors.New("the database is being promoted or demoted")
	case last != 0:
		if position, err = k.lastPosition(ctx); err != nil {
			k.db.log().Warn("the last position is unread", "because", err)
		}
	default:
		if position, err = k.standbysPosition(ctx); err != nil && k.answersAsBlank(ctx, err) {
			return client.Position{}, nil
		} else if err != nil {
			k.db.log().Warn("declining", "because", err)
		}
	}
	if err == nil && !k.db.hasPosition() {
		return position, client.ErrNoPosition
	}
	return position, err
}

// standbysPosition also tries the demote hook, which nothing else runs on a standby at rest. A database that could not be
// demoted must not be chosen.
func (k *keeper) standbysPosition(ctx context.Context) (client.Position, error) {
	vacant := client.ForVacancy(ctx)
	if vacant {
		k.note((*standby).forgetHolder)
	}
	if k.recall().rebuilding {
		return client.Position{}, errRebuilding
	}
	var trying sync.WaitGroup
	defer trying.Wait()
	switch {
	case vacant && k.db.follows() && !k.inDoubt(): // Holding the turn keeps the database from being told to follow while it is read. In doubt it is never told to.
		if !k.takeTurnUnless(ctx.Done()) {
			return client.Position{}, context.Cause(ctx)
		}
		defer k.endTurn()
		k.tryDemoteAfter(checkEvery)
	case !k.db.Driven && k.tryTurn(): // Otherwise a demotion is under way.
		trying.Go(func() {
			defer k.endTurn()
			k.tryDemoteAfter(checkEvery)
		})
	}
	for {
		known := k.instance.known()
		position, err := k.db.read(ctx, forever)
		if err == nil {
			err = cmp.Or(k.checkWhole(position), k.verify(ctx))
		}
		if !errors.Is(err, context.Canceled) {
			k.note(func(s *standby) { s.examined(client.Now(), err) })
		}
		if err == nil {
			err = k.noteInstance(ctx)
		}
		if err == nil && k.instance.known() != known {
			continue // The position may be that of the database before its restart.
		}
		trying.Wait()
		if err = errors.Join(k.obstacle(), err); err == nil {
			k.instance.wasRead(known)
			k.blank.mayConfirm()
			k.offered.Store(&position)
		}
		return position, err
	}
}

// blankness tracks whether the cluster has heard of a restart since the replica last had a chance to confirm a write.
type blankness struct{ chances, toldBefore atomic.Uint64 }

func (b *blankness) mayConfirm() { b.chances.Add(1) }

// tellBlank tells the cluster that the replica may have lost all of its data. It does so once, until the replica has had another chance to
// confirm a write, since each report makes the cluster ask again.
func (k *keeper) tellBlank(ctx context.Context) error {
	next := k.blank.chances.Load() + 1
	if k.blank.toldBefore.Load() == next {
		return nil
	}
	err := k.tellRestart(ctx)
	if err == nil {
		k.blank.toldBefore.Store(next)
	}
	return err
}

// answersAsBlank lets a replica that has no data, or none that counts, answer for a quorum as one that has lost its disk. It must be unfit,
// or it could be chosen.
func (k *keeper) answersAsBlank(ctx context.Context, unread error) bool {
	if !client.ForVacancy(ctx) || !k.recall().unfit {
		return false
	}
	copier, copies := k.db.driver.(database.Copier)
	return (errors.Is(unread, database.ErrForked) || copies && copier.IsBlank()) && k.tellBlank(ctx) == nil
}

// A shortfall records a promotion during which the database restarted. The database may then have stored the token in a history that lacks
// its last writes.
type shortfall struct {
	token   uint64
	offered client.Position
}

// checkWhole fails if the database has stored the token of such a promotion, and is behind the position that it offered. Its epoch would
// otherwise outrank the replicas that have those writes. A driver is exempt: it stores the token only over the connection on which it has
// checked the offer, and its offsets may begin again with each epoch.
func (k *keeper) checkWhole(position client.Position) error {
	if s := k.shortfall.Load(); s != nil && !k.db.Driven && position.Epoch == s.token && position.Offset < s.offered.Offset {
		return fmt.Errorf("%w: it restarted in its promotion, and has the offset %d where it offered %d; rebuild it, "+
			"or restart tenure hold to accept the loss", database.ErrBehind, position.Offset, s.offered.Offset)
	}
	return nil
}

// position returns the position of a database that leads, and counts the failures to give one.
func (r *reign) position(ctx context.Context) (client.Position, error) {
	position, err := r.measure(ctx)
	switch {
	case err == nil:
		r.unmeasured.Store(0)
		return position, nil
	case errors.Is(err, errLate):
		r.unmeasured.Store(checkTries)
	default:
		r.unmeasured.Add(1)
	}
	if r.keeper.wish().MaxLag != nil {
		r.db.log().Warn("--max-lag is measured from an older position", "because", err)
	}
	return position, err
}

// measure reads the position of a database that leads. It ends the reign if the database's epoch is not its token, since its next failover
// could lose any write. A reign whose first position was a bare number is spared: its hooks have been replaced since, and the old promote
// hook stored no token.
func (r *reign) measure(ctx context.Context) (client.Position, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(r.served, cancel)() // A hook that has hung would keep the cluster from hearing that the database leads no more.
	position, err := r.db.askPosition(ctx, r.db.CheckTime)
	if err != nil {
		return position, err
	}
	if err := r.keeper.checkWhole(position); err != nil {
		r.end(failedPromotion{err})
		return position, err
	}
	r.firstPosition.CompareAndSwap(nil, &position)
	if !position.Bare && !r.firstPosition.Load().Bare && position.Epoch != r.db.Token {
		err = fmt.Errorf("the position hook gives the epoch %d, and the token is %d: the promote hook must store TENURE_TOKEN "+
			"in the replicated data, and the position hook must print that", position.Epoch, r.db.Token)
		r.end(failedPromotion{err})
	}
	return position, err
}

// breaksBound reports whether the database keeps failing to give its position while a max_lag applies. Rebalancing and drains ask for
// positions too, but failing them is no reason to give the shard up.
func (r *reign) breaksBound(ctx context.Context) bool {
	if r.unmeasured.Load() < checkTries {
		return false
	}
	if r.keeper.wish().MaxLag != nil {
		return true
	}
	ctx, cancel := context.WithTimeout(ctx, callTime)
	defer cancel()
	answer, err := r.keeper.node.Do(ctx, pb.CallOf(&pb.GetLeaseRequest{Shard: r.db.Shard, Explain: true}))
	if err != nil {
		return false
	}
	r.unmeasured.Store(0)
	return answer.GetLease().MaxLag != nil // Another candidate may have asked for one.
}

// tellPosition comes before a planned demotion, in which the database may be emptied or this process may die. The cluster then
// knows at least which replicas are behind. The database still takes writes, so this is not its last position.
func (r *reign) tellPosition(ctx context.Context) {
	// The last position is waited for anyway, so a hook that takes far longer than it ever has need not hold up the demotion.
	position, err := r.db.askPosition(ctx, min(settleTime, time.Second+2*time.Duration(r.keeper.slowestReading.Load())))
	if err != nil || position.Offset == 0 {
		return
	}
	bid := &pb.BidRequest_Bid{Position: position.Offset, Ordered: position.Bare && r.db.Ordered}
	if !position.Bare {
		bid.Epoch = &position.Epoch
	}
	r.keeper.bid(ctx, r.lease, bid)
}

// bid tells the cluster about a shard that we hold, unasked. If that fails, the cluster only knows less.
func (k *keeper) bid(ctx context.Context, lease *client.Lease, bid *pb.BidRequest_Bid) {
	ctx, cancel := context.WithTimeout(ctx, callTime)
	defer cancel()
	bid.Shard, bid.CanvassedAt = k.db.Shard, lease.Token()
	_, _ = k.node.Do(ctx, pb.CallOf(&pb.BidRequest{Node: k.db.Node, Incarnation: k.node.Incarnation(), Bids: []*pb.BidRequest_Bid{bid}}))
}
