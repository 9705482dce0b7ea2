// Package sidecar keeps leases for a database that knows nothing of Tenure, and steers it by running
// shell commands.
//
// A lease that is not renewed in time is given up like this:
//
//	    renewal sent              Demote starts        Stop starts          deadline
//	... ─────┼─────────────────────────┼─── DemoteTime ───┼──── StopTime ────┼──▶ others may be granted it
//
// Six rules make that enough.
//
//   - The schedule is kept twice, because a process can be killed or frozen. For as long as the database
//     may be leading, a second process has the time at which Stop must start (watchdog.go).
//   - A demotion proves nothing while a promotion may still take effect, so a lease is released only after
//     a demotion that began later than that (promotion.go, brand_linux.go, and keeper.doubtUntil).
//   - A node that is cut off cannot keep its lease, so it records each promotion in Tenure beforehand, and the next
//     holder waits out one that was not seen to its end (intent.go).
//   - Without the lease the database is demoted again and again, in case something that we cannot see
//     has promoted it (keeper.keepWatch).
//   - A promotion proves nothing once an abandoned demotion has run, so that ends the reign. While one is at work, or
//     the hooks fail, the node declines the shard and gives back a lease that comes all the same (demotions.go).
//   - No hook's fate depends on the log (output.go).
//
// If we are killed, the watchdog renews the lease until the second rule lets it release. If we and the
// watchdog are both frozen or killed, nothing is left to run a hook. The kernel then kills the processes that the Pids hook
// has named (fuse_linux.go), so nothing is promoted until it has named some (pids.go). A database without that hook must check tokens itself.
package sidecar

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"os/exec"
	"sync"
	"syscall"
	"time"

	"tenure/client"
	"tenure/internal/certs"
)

// Hooks are shell commands. Each has TENURE_SHARD in its environment, and TENURE_TOKEN if it is run
// for a lease. One that runs out of time is killed, with what it has started.
//
// The optional ones and StopIsFinal are off by default. Their flags, in internal/cli/hold.go, say what each gains, why it is off and when
// to turn it on, and name its journal entry.
type Hooks struct {
	// Position prints how far the replica has got, as a decimal number. Optional.
	Position string
	// Promote makes the database lead. It may be run again with the same token, after a Demote. What it
	// leaves running is killed unless it succeeds.
	Promote string
	// Check succeeds while the database leads, and is fit to go on. Optional.
	Check string
	// Monitor runs for as long as the database does. Its end gives the shard up at once. Optional.
	Monitor string
	// Pids prints the ids of the processes without which the database cannot lead. It is only for Linux, and optional
	// only for a database that checks tokens itself.
	Pids string
	// Demote succeeds once the database does not lead. It does nothing to one that already does not.
	Demote string
	// Stop does the same by force, when Demote has failed, has no time, or might miss a promotion.
	Stop string

	// The longest that those hooks take.
	PromoteTime, DemoteTime, StopTime time.Duration
	// CheckTime is the longest that Check or Pids takes, or Position while the database leads.
	CheckTime time.Duration
	// StopIsFinal says that Promote can be killed, and that nothing which it has set going can take effect after a Stop that
	// began once it had ended.
	StopIsFinal bool
}

// A Role is a job that is given a process of its own, so that it gets done whatever becomes of ours.
type Role string

// The roles, each with the function that its process runs.
const (
	Watchdog Role = "watchdog" // Watch
	Promoter Role = "promoter" // Promote
	Scribe   Role = "scribe"   // Log
)

// A Host is the program that this package runs in.
type Host struct {
	// Log must never block.
	Log *slog.Logger
	// Command returns a command that runs the program again, in a role.
	Command func(Role) *exec.Cmd
}

// command gives the process a session of its own. A signal to our group, such as Ctrl-Z, must miss it.
func (h Host) command(role Role) *exec.Cmd {
	cmd := h.Command(role)
	cmd.Stderr = os.Stderr
	cmd.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
	return cmd
}

// Options say what to hold, and how.
type Options struct {
	Host
	Hooks
	// Node must have a TTL. Run fills in its cluster, margin and callbacks.
	Node client.Config
	// Cluster is called once the database has been demoted, which a bad certificate must not prevent.
	Cluster     func() (client.Cluster, error)
	Candidacies []client.Candidacy
}

// Run stands for the shards until ctx ends, and then demotes and releases whatever it holds.
func Run(ctx context.Context, o Options) error {
	ctx, leave := context.WithCancel(ctx)
	defer leave()
	if o.StopIsFinal {
		if err := checkIndelible(); err != nil {
			o.Log.Warn("doing without --stop-is-final: a promotion could not be killed if its promoter died", "because", err)
			o.StopIsFinal = false
		}
	}
	keepers := map[string]*keeper{}
	for _, c := range o.Candidacies {
		keepers[c.Shard] = newKeeper(database{Hooks: o.Hooks, Node: o.Node.Name, Shard: c.Shard, HasSiblings: len(o.Candidacies) > 1, host: o.Host, demotions: newDemotions(), named: new(named)}, c.MaxLag != nil)
	}
	watchdog := &watchdogProcess{host: o.Host, mark: database{Hooks: o.Hooks, Node: o.Node.Name}.watchdogMark()}
	defer watchdog.close()
	var starting, watching sync.WaitGroup
	for _, k := range keepers {
		k.watchdog = watchdog
		starting.Add(1)
		watching.Go(func() { k.keepWatch(ctx, starting.Done) })
	}
	starting.Wait()
	for _, k := range keepers {
		k.db.awaitPromotions(ctx)
		watching.Go(func() { // Otherwise a mistake in the hook would show only in a failover.
			_ = pause(ctx, settleTime) // The database may have been started together with us.
			if err := k.db.findPids(ctx); err != nil && ctx.Err() == nil {
				k.db.log().Warn("the database will not be promoted until it can be killed", "because", err)
			}
		})
	}

	o.Node.Margin = o.DemoteTime + o.StopTime
	o.Node.Work = client.MayOutliveProcess // The watchdog releases in a coroner's place, once it has stopped the database.
	o.Node.Tuning.CallTimeout = max(o.Node.TTL, longestCommit)
	o.Node.OnLease = func(lease *client.Lease) { keepers[lease.Shard()].lead(ctx, lease) }
	o.Node.Position = func(canvass context.Context, shard string) (uint64, error) {
		if led, last := canvass.Value(hasLed{}).(bool); !led && (last || ctx.Err() != nil) {
			return 0, errLeaving
		}
		return keepers[shard].position(canvass)
	}
	o.Node.Leading = func(shard string) bool { return keepers[shard].serving.Load() }
	node, store, err := join(ctx, o)
	if err == nil {
		for _, k := range keepers {
			k.node = node
			k.certs = store
		}
		err = stand(ctx, node, o)
	}
	leave()
	watching.Wait() // Close releases, so it has to come after this. Until then the leases are renewed.
	if node == nil {
		return err
	}
	closing, cancel := context.WithTimeout(context.Background(), o.Node.TTL)
	defer cancel()
	if ended := node.Err(); errors.Is(ended, client.ErrSuperseded) && !errors.Is(ended, client.ErrHistoryLost) {
		// To run this command again would end the other process in its turn, so the error must not pass for one that can be retried.
		return fmt.Errorf("%v; its databases have been demoted. If another tenure hold now has the name %s, leave that running: "+
			"one process serves all of a node's shards", ended, node.Name())
	}
	return errors.Join(err, untilAnswered(closing, func() error { return node.Close(closing) }))
}

// untilAnswered waits out an outage. It needs no pause, since the call has waited for 2 s, and goes on by itself.
func untilAnswered(ctx context.Context, call func() error) error {
	for {
		if err := call(); !errors.Is(err, client.ErrNoAnswer) || ctx.Err() != nil {
			return err
		}
	}
}

// awaitPromotions waits for one that an earlier `tenure hold` has begun, and could not have killed. Its watchdog is renewing
// the lease meanwhile, which it could not do once we had registered.
func (db database) awaitPromotions(ctx context.Context) {
	warn := sync.OnceFunc(func() { db.log().Warn("waiting for the promotion that an earlier tenure hold has begun") })
	for db.postIsTaken(Promoter) && pause(ctx, retryEvery) == nil {
		warn()
	}
}

func join(ctx context.Context, o Options) (node *client.Node, store *certs.Store, err error) {
	if o.Node.Cluster, err = o.Cluster(); err != nil {
		return nil, nil, err
	}
	if dir := o.Node.Cluster.Certs; dir != "" {
		if store, err = certs.Load(dir); err != nil {
			return nil, nil, err
		}
		store.Log = o.Log
		o.Node.Cluster.TLS = store.ClientConfig()
		go store.Follow(ctx)
	}
	node, err = client.Join(ctx, o.Node)
	return node, store, err
}

// stand returns when it is time to leave.
func stand(ctx context.Context, node *client.Node, o Options) error {
	if err := untilAnswered(ctx, func() error { return node.Stand(ctx, o.Candidacies...) }); err != nil {
		return err
	}
	o.Log.Info("standing", "node", node.Name(), "shards", len(o.Candidacies))
	select {
	case <-ctx.Done():
	case <-node.Done():
	}
	return nil
}
