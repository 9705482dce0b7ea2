package sidecar

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"tenure/client"
	"tenure/internal/database"
)

var (
	errFallen  = errors.New("it has lost data without a restart, so what it has confirmed is not known until it follows again")
	errUsurper = errors.New("it takes writes without a lease")
)

// A guard holds a driver's replica to the shard's terms, and remembers how far it has been seen to get. A standby that falls below that
// has discarded data, as one does that is emptied for a full copy or given an old dump, though its process has not ended.
type guard struct {
	database.Terms
	keeper *keeper

	mu sync.Mutex
	// floor is the furthest that the standby has been seen since the cluster last heard that it may have lost data.
	floor client.Position
	// forgotten counts the times that the floor has been given up, so that a look from before then does not bring it back.
	forgotten int
}

// Discarding is asked by a driver that is about to drop acknowledged writes.
func (g *guard) Discarding(ctx context.Context) error {
	if !g.keeper.joined.happened() {
		return errors.New("the node has yet to join the cluster")
	}
	defer g.forget()
	return g.keeper.tellRestart(ctx)
}

// forget is for a replica that begins anew: it has restarted, led, or been let follow a holder.
func (g *guard) forget() {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.floor = client.Position{}
	g.forgotten++
}

// A look is one examination. It is compared with the floor from before it began, since another that began later may end sooner.
type look struct {
	*guard
	floor     client.Position
	forgotten int
	seen      database.Observation
}

func (g *guard) look() *look {
	g.mu.Lock()
	defer g.mu.Unlock()
	return &look{guard: g, floor: g.floor, forgotten: g.forgotten}
}

func (l *look) Admit(act database.Act, seen database.Observation) error {
	l.seen = seen
	return l.Terms.Admit(act, seen)
}

// hasFallen ends the look, and raises the floor to it.
func (l *look) hasFallen() bool {
	g := l.guard
	g.mu.Lock()
	defer g.mu.Unlock()
	if l.forgotten != g.forgotten || l.seen.Data == database.Unknown || l.seen.Primary {
		return false
	}
	if isBelow(g.floor, l.seen.Reach) {
		g.floor = l.seen.Reach
	}
	return isBelow(l.seen.Reach, l.floor)
}

func isBelow(a, b client.Position) bool {
	return a.Epoch < b.Epoch || a.Epoch == b.Epoch && a.Offset < b.Offset
}

// verify returns nil if a driver's database is a standby that could lead and vote, as it is now. Hooks have nothing to verify.
func (k *keeper) verify(ctx context.Context) error {
	if !k.db.Driven {
		return nil
	}
	l, run := k.guard.look(), k.instance.known()
	err := k.db.ask(ctx, k.db.CheckTime, func(ctx context.Context, d database.Database) error {
		return database.Examine(ctx, d, l, k.wish().Quorum)
	})
	switch {
	case l.hasFallen() && run.runs(): // A restart is told of as such.
		return errors.Join(err, k.tellFall(ctx, l.seen))
	case err == nil && l.seen.Primary:
		return errUsurper
	}
	return err
}

// tellFall keeps a quorum from counting on what the replica has lost. An empty one then answers as a lost disk does. One that is left with
// other data may still have writes that its position does not show, so it does not answer at all. But with no quorum the shard would go on
// without it, so one that has only lost its token answers, and its position may say that it has more.
func (k *keeper) tellFall(ctx context.Context, seen database.Observation) error {
	if !k.joined.happened() {
		return errFallen
	}
	if err := k.tellBlank(ctx); err != nil {
		return fmt.Errorf("tell the cluster that the database has lost data: %w", err)
	}
	if seen.Data != database.Empty && (seen.Data != database.Unled || k.wish().Quorum.Copies > 0) {
		return errFallen
	}
	k.db.log().Warn("the database has lost data without a restart, and has no token")
	k.guard.forget()
	return nil
}
