package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"

	"tenure/internal/cli/sidecar"
	"tenure/internal/database"
)

// inspect asks the shards' databases about mistakes that their URLs do not show, before any is demoted or handed over.
// It changes nothing, and passes over a database that does not answer.
func (c *holdCommand) inspect(shards []sidecar.Shard) error {
	ctx, cancel := context.WithTimeout(context.Background(), c.hooks().CheckTime)
	defer cancel()
	pids, flaws := make([]int, len(shards)), make([]error, len(shards))
	var asking sync.WaitGroup
	for i, shard := range shards {
		if shard.Database != nil {
			asking.Go(func() { pids[i], flaws[i] = c.inspectOne(ctx, shard) })
		}
	}
	asking.Wait()
	shardOf := map[int]string{}
	for i, shard := range shards {
		if other, found := shardOf[pids[i]]; found && pids[i] != 0 {
			return fmt.Errorf("%s and %s have one server, process %d; a server fails over whole, so make it one shard", other, shard.Shard, pids[i])
		}
		shardOf[pids[i]] = shard.Shard
	}
	return errors.Join(flaws...)
}

// inspectOne refuses the settings only of data that Tenure has never led, which may be a primary in use. Any other primary has no lease,
// and must be demoted whatever its settings are. The id is zero if the server has not given one.
func (c *holdCommand) inspectOne(ctx context.Context, shard sidecar.Shard) (pid int, _ error) {
	db, err := c.open(shard, slog.New(slog.DiscardHandler))
	if err != nil {
		return 0, err
	}
	defer func() { go db.Close() }() // That may wait for a server that hangs.
	if pids, _ := db.Processes(ctx); len(pids) > 0 {
		pid = pids[0]
	}
	seen, err := db.Observe(ctx, shard.Quorum)
	if seen.Data == database.Unknown {
		return pid, nil
	}
	act := database.Act{Purpose: database.ToStand, Quorum: shard.Quorum}
	if seen.Data == database.Led {
		act.Purpose, err = database.ToDemote, nil
	}
	err = cmp.Or(database.Config{URL: shard.Database, Node: c.Node, Shard: shard.Shard}.Terms().Admit(act, seen), err)
	if !errors.Is(err, database.ErrUnsuitable) {
		return pid, nil
	}
	return pid, fmt.Errorf("shard %s: %w", shard.Shard, err)
}
