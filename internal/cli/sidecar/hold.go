// Package sidecar keeps leases for a database that knows nothing of Tenure, and steers it by running
// shell commands.
//
// A lease that is not renewed in time is given up like this:
//
//	    renewal sent              Demote starts        Stop starts          deadline
//	... ─────┼─────────────────────────┼─── DemoteTime ───┼──── StopTime ────┼──▶ others may be granted it
//
// That schedule is kept by a process, and a process can be killed or frozen. So for as long as the
// database may be leading, a second process, the watchdog, has the time at which Stop must start. If
// the first dies, or fails to move that time on, the watchdog runs Stop. If both are frozen or killed
// while the database runs on, only the database's own use of the token protects the data.
package sidecar

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os/exec"
	"sync"
	"time"

	"tenure/client"
	"tenure/internal/core/mono"
)

// Hooks are shell commands. Each has TENURE_SHARD in its environment, and TENURE_TOKEN if it is run
// for a lease. One that runs out of time is killed, with its process group.
type Hooks struct {
	// Position prints how far the replica has got, as a decimal number. Optional.
	Position string
	// Promote makes the database lead. It may be run again with the same token, after a Demote.
	Promote string
	// Check succeeds while the database is fit to go on leading. Optional.
	Check string
	// Demote succeeds once the database does not lead, whether or not it did.
	Demote string
	// Stop does the same by force, when Demote has failed or there is no time for it.
	Stop string
}

// Options say what to hold, and how.
type Options struct {
	// Node must have a TTL and a Cluster.Log. Run fills in its margin and callbacks.
	Node        client.Config
	Candidacies []client.Candidacy
	Hooks
	// The longest that those hooks take.
	PromoteTime, DemoteTime, StopTime time.Duration
	// Watchdog returns a command that runs Watch.
	Watchdog func() *exec.Cmd
}

const (
	// A database has to fail several checks in a row, so that one slow answer does not cause a failover.
	checkEvery, checkTime, checkTries = 500 * time.Millisecond, 2 * time.Second, 3
	// A database that has failed declines its shard for this long, so that failure does not spin.
	restTime = time.Second
)

type keeper struct {
	Options
	log *slog.Logger

	// unfitUntil has, by shard, a client.Instant before which a canvass is declined.
	unfitUntil sync.Map
}

// Run stands for the shards until ctx ends, and then demotes and releases whatever it holds.
func Run(ctx context.Context, o Options) error {
	k := &keeper{Options: o, log: o.Node.Cluster.Log}
	// After a reboot the database may have come up leading, with no watchdog left to say otherwise.
	for _, c := range o.Candidacies {
		if err := k.demote(ctx, subject{Shard: c.Shard}, o.DemoteTime); err != nil {
			return err
		}
	}
	o.Node.Margin, o.Node.OnLease, o.Node.Position = o.DemoteTime+o.StopTime, k.lead, k.position
	node, err := client.Join(ctx, o.Node)
	if err != nil {
		return err
	}
	if err = node.Stand(ctx, o.Candidacies...); err == nil {
		k.log.Info("standing", "node", node.Name(), "shards", len(o.Candidacies))
		select {
		case <-ctx.Done():
		case <-node.Done():
		}
	}
	closing, cancel := context.WithTimeout(context.Background(), o.Node.TTL)
	defer cancel()
	return errors.Join(err, node.Close(closing))
}

func (k *keeper) position(ctx context.Context, shard string) (position uint64, err error) {
	if until, ok := k.unfitUntil.Load(shard); ok && client.Now() < until.(client.Instant) {
		return 0, errors.New("unfit for now")
	}
	if k.Position == "" {
		return 0, nil
	}
	if position, err = (subject{Shard: shard}).number(ctx, k.Position); err != nil {
		k.log.Warn("declining: the position hook failed", "shard", shard, "error", err)
	}
	return position, err
}

var (
	errYield    = errors.New("an operator is moving the shard or draining the node")
	errWatchdog = errors.New("the watchdog has ended")
)

// lead sees one lease through. It does not return, or release, while the database may be leading.
func (k *keeper) lead(lease *client.Lease) {
	s := subject{lease.Shard(), lease.Token()}
	k.unfitUntil.Store(s.Shard, mono.Never)
	dog, why := k.startWatchdog(s, lease)
	if why == nil {
		why = k.serve(s, lease, dog)
		k.log.Info("stepping down", "shard", s.Shard, "token", s.Token, "because", why)
		_ = k.demote(context.Background(), s, min(k.DemoteTime, lease.Remaining()-k.StopTime)) // Only its context can make it fail.
		dog.dismiss()
	}
	k.log.Info("not leading", "shard", s.Shard, "token", s.Token, "because", why)
	if lease.Err() != nil && errors.Is(why, lease.Err()) && !errors.Is(why, client.ErrClosed) {
		k.unfitUntil.Delete(s.Shard) // A lease that has only lapsed may resume, and be promoted again.
		return
	}
	k.unfitUntil.Store(s.Shard, client.Now().Add(restTime))
	_ = lease.Release(context.Background()) // If this fails, the lease runs out.
}

// serve promotes the database, and returns when it has to be demoted, with the reason.
func (k *keeper) serve(s subject, lease *client.Lease, dog *watchdog) error {
	ctx, cancel := context.WithCancelCause(lease.Context())
	defer cancel(nil)
	go func() {
		select {
		case <-lease.Yield():
			cancel(errYield)
		case <-dog.exited:
			cancel(errWatchdog)
		case <-ctx.Done():
		}
	}()
	if err := k.promote(ctx, s, lease, dog); err != nil {
		return cmp.Or(context.Cause(ctx), fmt.Errorf("the promote hook: %w", err))
	}
	k.log.Info("leading", "shard", s.Shard, "token", s.Token)
	for failures := 0; pause(ctx, checkEvery) == nil; {
		if err := s.run(ctx, k.Check, checkTime); err == nil {
			failures = 0
		} else if failures++; failures == checkTries {
			return fmt.Errorf("the check hook: %w", err)
		}
	}
	return context.Cause(ctx)
}

// promote lets the hook begin only once the watchdog could kill it. Otherwise, were we frozen just
// now, it could promote the database after the watchdog had stopped it.
func (k *keeper) promote(ctx context.Context, s subject, lease *client.Lease, dog *watchdog) error {
	ctx, cancel := context.WithTimeout(ctx, k.PromoteTime)
	defer cancel()
	defer dog.tell(order{Promoting: new(0)})
	return s.runGated(ctx, k.Promote, func(group int) error { return cmp.Or(dog.tell(order{Promoting: &group}), lease.Err()) })
}

// demote returns once the database does not lead, or else when ctx ends.
func (k *keeper) demote(ctx context.Context, s subject, patience time.Duration) error {
	err := s.run(ctx, k.Demote, patience)
	if err == nil || ctx.Err() != nil {
		return err
	}
	k.log.Warn("stopping the database: it was not demoted", "shard", s.Shard, "error", err)
	return s.insist(ctx, k.log, k.Stop, k.StopTime)
}
