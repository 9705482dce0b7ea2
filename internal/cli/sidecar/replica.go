package sidecar

import (
	"cmp"
	"context"
	"crypto/sha256"
	"fmt"
	"log/slog"
	"os"
	"sync"
	"time"

	"tenure/client"
	"tenure/internal/database"
	"tenure/internal/process/delay"
)

const (
	// A database has to fail several checks in a row, so that one bad answer does not cause a failover.
	checkEvery, checkTries = 500 * time.Millisecond, 3
	// settleTime is what a database is given to start, and to tell its position before a planned demotion.
	settleTime = 6 * time.Second
	// retryEvery is how soon a stop hook that has failed is run again.
	retryEvery = 200 * time.Millisecond
)

// A replica is one node's database for one shard, as its hooks or its driver reach it. The token is zero if there is no lease.
type replica struct {
	Hooks
	Node, Shard string
	Token       uint64
	// HasSiblings means that the node stands for other shards too, each of which may have a watchdog.
	HasSiblings bool
	// driver is nil unless the hooks are Driven. It is also nil in the watchdog.
	driver    database.Database
	host      Host
	demotions *demotions
	named     *named
	queue     queue
	// If hurry is set, the demote hook waits in the queue of hooks, until hurry is ready at the latest. Otherwise that hook has a deadline
	// to keep, and begins at once.
	hurry <-chan struct{}
	// ousted is closed when a watch has been dismissed, and must run no more hooks.
	ousted <-chan struct{}
}

func (db replica) under(token uint64) replica {
	db.Token = token
	return db
}

func (db replica) queueingUntil(hurry <-chan struct{}) replica {
	db.hurry = hurry
	return db
}

const (
	keeping Role = "keeper"  // The role of `tenure hold` itself.
	namer   Role = "name"    // The role of the first `tenure hold` on the machine to use a node's name.
	demoter Role = "demoter" // The role of the shell that waits for a demote or stop hook.
)

const markPrefix = "tenure/"

// mark is the name by which any process on the machine can find those that have a role for this database.
func (db replica) mark(role Role) string {
	directory, _ := os.Getwd() // If this fails, it fails for the next hold too, so the marks still agree.
	return markOf(role, db.Node, db.Shard, db.Stop, directory)
}

func markOf(role Role, parts ...string) string {
	sum := sha256.Sum256(fmt.Appendf(nil, "%q", parts))
	return fmt.Sprintf("%s%s/%x", markPrefix, role, sum[:16])
}

// watchdogMark is the mark of the process that watches all of the node's databases.
func (db replica) watchdogMark() string {
	db.Shard = ""
	return db.mark(Watchdog)
}

// identity is the same for every `tenure hold` of this database until its machine is restarted, and for no other.
func (db replica) identity() string { return db.mark(keeping) + "/" + machine() }

func (db replica) log() *slog.Logger {
	if db.Token == 0 {
		return db.host.Log.With("shard", db.Shard)
	}
	return db.host.Log.With("shard", db.Shard, "token", db.Token)
}

// ask puts a question to the database. Its patience counts from when the queue has room for a hook.
func (db replica) ask(ctx context.Context, patience time.Duration, question func(context.Context, database.Database) error) error {
	place := db.queue.enter(ctx, nil)
	defer place()
	ctx, cancel := withPatience(ctx, patience)
	defer cancel()
	err := question(ctx, db.database(hooks{place: place}))
	if err != nil && db.Driven {
		return cmp.Or(context.Cause(ctx), err) // A driver need not say that it was late.
	}
	return err
}

// blame says where an error has come from.
func (db replica) blame(hook string, err error) error {
	switch {
	case err == nil:
		return nil
	case db.Driven:
		return fmt.Errorf("the database (%s): %w", hook, err)
	}
	return fmt.Errorf("the %s hook: %w", hook, err)
}

// database returns the driver, or else the hooks.
func (db replica) database(h hooks) database.Database {
	if db.Driven {
		return db.driver
	}
	h.db = db
	return h
}

// monitor returns, with the reason, when the database has died or ctx has ended. Its return only begins a demotion, so a false alarm costs
// a failover and nothing else.
func (db replica) monitor(ctx context.Context, lease *client.Lease) error {
	if db.Driven {
		db.named.oldest().awaitEnd(ctx)
		return cmp.Or(ctx.Err(), errDied)
	}
	if db.Monitor == "" {
		<-ctx.Done()
		return ctx.Err()
	}
	theirs, ours, err := os.Pipe()
	if err != nil {
		return fmt.Errorf("the monitor hook: %w", err)
	}
	defer theirs.Close()
	defer ours.Close()
	go db.tellDeadlines(ours, lease)
	cmd := db.shell(db.Monitor)
	cmd.ExtraFiles = []*os.File{theirs}
	if err := db.run(ctx, "monitor", cmd, noPlace, killHook); err != nil {
		return fmt.Errorf("%w: %w", errMonitor, err)
	}
	return errMonitor
}

// startMonitor returns a context that ends with the hook or with the lease. kill returns once the hook has been killed,
// which it would not be if we exited first.
func (db replica) startMonitor(lease *client.Lease) (monitored context.Context, kill func()) {
	monitored, ended := context.WithCancelCause(lease.Context())
	wanted, enough := context.WithCancel(context.Background())
	var monitoring sync.WaitGroup
	monitoring.Go(func() { ended(db.monitor(wanted, lease)) })
	return monitored, func() {
		enough()
		monitoring.Wait()
	}
}

// tellDeadlines lets the monitor hook have the kernel stop the database, should we and the watchdog both be frozen. Each
// line is a client.Instant: after the stop hook is due, and before the lease can end. A hook need not read them.
func (db replica) tellDeadlines(hook *os.File, lease *client.Lease) {
	for ; ; awaitFeeding() {
		// The clock is read first, so a pause between the two readings makes the time early, never late.
		if _, err := fmt.Fprintln(hook, int64(client.Now().Add(lease.Remaining()-db.StopTime/2))); err != nil {
			return
		}
	}
}

// tryDemote runs the demote hook once. It asks for the patience only when the hook is about to begin.
func (db replica) tryDemote(patience func() time.Duration) error {
	place := place(noPlace)
	if db.hurry != nil {
		place = db.queue.enter(context.Background(), db.hurry)
	}
	return db.attempt("demote", patience(), db.database(hooks{place: place}).Demote)
}

func (db replica) demoteTime() time.Duration { return db.DemoteTime }

// keepDown returns once a database that is thought not to lead certainly does not. One slow answer does not get it stopped.
func (db replica) keepDown() {
	var err error
	demote := func() { err = db.tryDemote(db.demoteTime) }
	for range checkTries {
		if demote(); err == nil {
			return
		}
	}
	db.log().Warn("stopping the database: it was not demoted", "error", err)
	db.stopTelling(demote, db.isGone) // Only a successful stop ends this, but the demote hook is tried meanwhile, in case it works first.
}

// stop runs the stop hook until it succeeds, or the database's processes are gone. There is nothing harder to fall back on, so an attempt that is
// only slow gets twice as long the next time.
func (db replica) stop() { db.stopTelling(func() {}, db.isGone) }

// stopOrDemote is stop for a database that nobody has tried to demote. The stop hook is seldom run, so a mistake in it
// may show only now, while the demote hook is known to work.
func (db replica) stopOrDemote(needless func() bool) {
	var demoting sync.WaitGroup
	defer demoting.Wait()
	db.stopTelling(sync.OnceFunc(func() {
		if !db.Driven {
			demoting.Go(func() { _ = db.tryDemote(db.demoteTime) }) // Only a stop is believed.
		}
	}), needless)
}

func (db replica) stopTelling(failed func(), needless func() bool) {
	for patience := db.StopTime; ; time.Sleep(retryEvery) {
		began := time.Now()
		err := db.attempt("stop", patience, db.force)
		if err == nil {
			return
		}
		patience = max(patience, 2*time.Since(began))
		if needless() {
			db.log().Warn("the stop hook failed, but the database's processes are gone", "error", err)
			db.demotions.record("stop", nil) // Nothing would run the stop hook again, so its failure would keep the node from ever taking a lease.
			return
		}
		failed()
		db.log().Error("the stop hook failed, and the database may still be leading", "error", err)
	}
}

// force runs the stop hook, or kills a driver's database.
func (db replica) force(ctx context.Context) error {
	if db.Driven {
		return db.kill(ctx)
	}
	return hooks{db: db, place: noPlace}.runMarked(ctx, "stop", db.Stop)
}

// attempt makes a demotion or a stop, which nothing but its own lateness may interrupt.
func (db replica) attempt(name string, patience time.Duration, do func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	if name == "stop" || db.Token != 0 {
		defer spare.lend()()
	} else {
		defer spare.fill()
	}
	err := do(ctx)
	// At the end of a reign there may be no time to demote, which says nothing against the hook. It is soon run with no lease.
	if name == "stop" || db.Token == 0 {
		db.demotions.record(name, err)
	}
	return err
}

func pause(ctx context.Context, d time.Duration) error {
	delay.Sleep(ctx, d)
	return ctx.Err()
}

// repeat does something after each interval, on a goroutine of its own. enough returns once that has ended.
func repeat(ctx context.Context, interval time.Duration, do func(context.Context)) (enough func()) {
	ctx, cancel := context.WithCancel(ctx)
	var doing sync.WaitGroup
	doing.Go(func() {
		for pause(ctx, onTheBeat(interval)) == nil {
			do(ctx)
		}
	})
	return func() {
		cancel()
		doing.Wait()
	}
}
