package sidecar

import (
	"context"
	"time"

	pb "tenure/api/tenure/v1"
	"tenure/client"
	"tenure/internal/database"
)

// stepDown returns once the database does not lead, and either no promotion can change that or the lease has ended.
func (r *reign) stepDown(p *promoter, why error) {
	k, db, lease := r.keeper, r.db, r.lease
	// Tell the cluster that the database no longer leads, or the shard would count as led for as long as this takes. This is repeated,
	// since a new leader has not heard it.
	defer repeat(lease.Context(), db.DemoteTime, func(ctx context.Context) {
		k.bid(ctx, lease, &pb.BidRequest_Bid{Following: true, Decline: true})
	})()
	patience := db.DemoteTime
	if db.Driven && releaseReason(why) == client.Planned { // Nothing is wrong with it, and to kill it would lose its last position.
		patience = max(patience, db.CheckTime)
	}
	timeToSpare := func() time.Duration { return min(patience, lease.Remaining()-db.StopTime) }
	k.expectRestart(why, lease.Err(), patience)
	p.abort(timeToSpare())
	over := p.over.happened() // Only a demotion that begins after this is the last word.
	if !p.answered() || db.Driven && r.died {
		db.stop() // Demote would find nothing to do, and leave the database to finish what it was asked, or its workers to go on.
	} else if err := db.queueingUntil(lease.Context().Done()).tryDemote(timeToSpare); err != nil {
		db.log().Warn("stopping the database: it was not demoted", "error", err)
		k.instance.expectOwn(0)
		db.stop()
		r.died = r.died || db.Driven && releaseReason(why) != client.Planned // A planned handover waits for its last position.
	} else if _, restarts := db.driver.(database.Restarter); db.Driven && !restarts {
		r.noteDeath() // It may have been shutting down, as when it is stopped together with us.
	}
	if !over {
		db.log().Info("waiting for the processes that the promote hook has left")
	}
	// Wait for the processes that the promote hook has left. After a successful promotion, wait only while the lease is held: otherwise the
	// watchdog would stop a database that is only following.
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
