//go:build linux

package main

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
)

// seal ends this node's part in every reign before token, and only then promises, with the WAL that it is left with.
// It returns the history of that WAL, all of it reached.
func (n *node) seal(ctx context.Context, token uint64) (history, position, error) {
	if err := n.demote(ctx, killed); err != nil {
		return nil, position{}, err
	}
	end, err := n.drain(ctx)
	if err != nil {
		return nil, position{}, err
	}
	told, err := knownHistory()
	if err != nil {
		return nil, position{}, err
	}
	h := told.reached(end)
	if len(h) < len(told) {
		if err := n.forget(ctx, told, h); err != nil {
			return nil, position{}, err
		}
		return n.seal(ctx, token)
	}
	at := position{Reign: h.last().Token, End: end}
	return h, at, save(promiseFile, promise{Token: token, position: at})
}

// drain stops the standby following, and returns the end of its WAL once it has replayed it all.
//
// Recovery goes round three sources: restore_command, its own pg_wal, and the primary; and then it waits. It may
// wait with WAL that it has received and not read. But drainedFile shows that it has begun a round under the sealed
// role, with no receiver, and a wait after that is for want of WAL.
func (n *node) drain(ctx context.Context) (end lsn, err error) {
	if err := n.start(ctx); err != nil {
		return 0, err
	}
	if err := sealed.save(); err != nil {
		return 0, err
	}
	if err := os.RemoveAll(drainedFile); err != nil {
		return 0, err
	}
	local := session{address: n.Address}
	defer local.close()
	err = until(ctx, func() (bool, error) {
		if !n.running() || mayLead() {
			return false, errNotStandby
		}
		if !exists(drainedFile) {
			return false, n.reload()
		}
		// The questions fail while the server is starting, and the first also while it is replaying. They
		// are two so that the position is read after the wait is seen.
		const waiting = "select from pg_stat_activity where backend_type = 'startup' and wait_event = 'RecoveryRetrieveRetryInterval'"
		return local.ask(ctx, waiting) == nil && local.ask(ctx, "select pg_last_wal_replay_lsn() - '0/0'", &end) == nil, nil
	})
	return end, err
}

// forget removes what PostgreSQL has of timelines that it was told of and never reached. Their reigns may have come
// to nothing, and then their numbers will be used again.
func (n *node) forget(ctx context.Context, told, reached history) error {
	if err := n.halt(ctx, fast); err != nil {
		return err
	}
	for timeline := told.timeline(); timeline > reached.timeline(); timeline-- {
		files, _ := filepath.Glob(fmt.Sprintf("data/pg_wal/%08X*", timeline)) // The pattern is well formed.
		for _, file := range files {
			if err := os.Remove(file); err != nil {
				return err
			}
		}
	}
	if err := syncPath("data/pg_wal"); err != nil {
		return err
	}
	return save(historyFile, reached)
}
