package sidecar

import (
	"cmp"
	"context"
	"fmt"
	"sync/atomic"

	"tenure/client"
)

// lastReign is what a keeper knows of the database's last reign. A lease may lapse, and be released or resume long afterwards.
type lastReign struct {
	// ledUnder is the last token under which the database has led. It is guarded by the turn.
	ledUnder uint64
	// wholeUnder is that token too, unless the database has died under it. A release of that token waits for its last position.
	wholeUnder atomic.Uint64
	// stoppedAt is where a lapse has left a database whose restarts cannot be seen, if that could be read. It is guarded by the turn.
	stoppedAt *client.Position
}

func (p *lastReign) leads(token uint64) {
	p.ledUnder = token
	p.wholeUnder.Store(token)
}

// restartsUnseen reports whether the database could restart and lose writes with nothing but its position to show it.
func (h Hooks) restartsUnseen() bool { return h.hasPosition() && !h.hasPids() }

// noteEnd follows a reign. The hooks may have stopped or restarted the database in good order, and the cluster must hear of that before
// the last position. A lease that resumes is then given up, since the database may lack writes that a standby has.
func (r *reign) noteEnd() {
	k := r.keeper
	switch {
	case r.died:
		k.last.wholeUnder.Store(0)
	case k.inDoubt():
		k.last.stoppedAt = nil
	case r.served == nil: // It has not led in this reign.
	case r.db.restartsUnseen() && r.lease.Err() != nil:
		k.last.stoppedAt = nil
		if position, err := r.db.askPosition(k.life, r.db.CheckTime); err == nil {
			k.last.stoppedAt = &position
		}
	case r.db.hasPosition() && r.db.hasPids():
		_ = r.db.findPids(context.Background()) // It fails if the database has stopped.
		if k.noteInstance(r.lease.Context()) != nil {
			_ = k.noteStop(r.lease.Context()) // If this fails, the next reading tries again.
		}
	}
}

// checkResumable fails if a lease that has lapsed may not resume. No choice has compared the database with its standbys since it led, so it
// must still have all that it had then. If its restarts can be seen, the client gives the lease up by itself.
func (r *reign) checkResumable() error {
	k := r.keeper
	if k.last.ledUnder != r.lease.Token() || !r.db.restartsUnseen() {
		return nil
	}
	present, err := r.db.askPosition(r.lease.Context(), r.db.CheckTime)
	if stopped := k.last.stoppedAt; err == nil && stopped != nil && !isBelow(present, *stopped) {
		k.offered.Store(&present) // The promote hook checks that.
		return nil
	}
	if lapsed := r.lease.Err(); lapsed != nil {
		return lapsed
	}
	return cmp.Or(k.tellRestart(r.lease.Context()), fmt.Errorf("%w, or cannot show that it has not", errRestarted))
}

// lastPosition is a holder's last word. A database that could not lead again, such as one that is stopped, may still tell where its writes
// end. But the cluster first hears if the run that took those writes has ended, since the position is then not sure to cover them all.
func (k *keeper) lastPosition(ctx context.Context) (client.Position, error) {
	if position, err := k.standbysPosition(ctx); err == nil {
		return position, nil
	}
	if err := k.noteStop(ctx); err != nil {
		return client.Position{}, err
	}
	position, err := k.db.askPosition(ctx, forever)
	return position, cmp.Or(err, k.noteStop(ctx)) // The client does not believe a reading during which it is told of a restart.
}
