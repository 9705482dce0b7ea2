package sidecar

import (
	"context"
	"errors"
	"sync"
	"time"

	"tenure/internal/database"
)

var errLate = errors.New("it has not ended within --check-time")

// withPatience is context.WithTimeout, except that time for which this process was frozen hardly counts.
func withPatience(ctx context.Context, patience time.Duration) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancelCause(ctx)
	var mu sync.Mutex
	var timer *time.Timer
	mu.Lock()
	defer mu.Unlock()
	timer = time.AfterFunc(min(patience, checkEvery), func() {
		mu.Lock()
		defer mu.Unlock()
		if patience -= checkEvery; patience <= 0 {
			cancel(errLate)
		} else if ctx.Err() == nil {
			timer.Reset(min(patience, checkEvery))
		}
	})
	return ctx, func() {
		cancel(nil)
		timer.Stop()
	}
}

// check runs the pids and check hooks of a database that leads.
func (db replica) check(ctx context.Context) error {
	if err := db.refreshPids(ctx); err != nil || db.Check == "" && !db.Driven {
		return err
	}
	return db.blame("check", db.ask(ctx, db.CheckTime, func(ctx context.Context, d database.Database) error { return d.Check(ctx) }))
}

// keepChecking returns when ctx ends, when checkTries checks have failed in a row, or when one is late and no other has passed since it began.
// A database that is busy is given checkTime too, and one that is unsafe no second try.
// A check that is slow has not failed. Another is begun beside it, so that one which hangs by itself costs no failover.
func keepChecking(ctx context.Context, checkTime time.Duration, check func(context.Context) error) error {
	type result struct {
		began time.Time
		err   error
	}
	ctx, giveUp := context.WithCancelCause(ctx)
	defer giveUp(nil)
	results := make(chan result, checkTries)
	var passed time.Time
	var busy time.Duration
	for running, failures, next := 0, 0, time.After(onTheBeat(checkEvery)); ; {
		select {
		case <-ctx.Done():
			for range running {
				<-results // Its hook would outlive us if we exited before it had been killed.
			}
			return context.Cause(ctx)
		case <-next:
			if running < checkTries {
				running++
				go func() { results <- result{time.Now(), check(ctx)} }()
			}
			next = time.After(checkTime / checkTries)
		case r := <-results:
			running--
			next = time.After(onTheBeat(checkEvery))
			switch {
			case r.err == nil:
				failures, busy, passed = 0, 0, time.Now()
			case errors.Is(r.err, database.ErrUnsafe), errors.Is(r.err, database.ErrAlone):
				failures = checkTries
			case errors.Is(r.err, database.ErrBusy):
				if busy += time.Since(r.began) + checkEvery; busy >= checkTime {
					failures = checkTries
				}
			case !errors.Is(r.err, errLate):
				failures++
			case r.began.After(passed):
				failures = checkTries
			}
			if failures >= checkTries {
				giveUp(r.err)
			}
		}
	}
}
