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
func (c *holdCommand) inspect(shards []sidecar.Shard, reload bool) error {
	ctx, cancel := context.WithTimeout(context.Background(), c.hooks().CheckTime)
	defer cancel()
	pids, flaws := make([]int, len(shards)), make([]error, len(shards))
	var asking sync.WaitGroup
	for i, shard := range shards {
		if shard.Database != nil {
			asking.Go(func() { pids[i], flaws[i] = c.inspectOne(ctx, shard, reload) })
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

// inspectOne refuses the settings only of data that Tenure has never led, which may be a primary in use. Any other primary has no lease at
// the start, and must be demoted whatever its settings are. A reload also refuses a login that does not work, since the one in use may.
// The id is zero if the server has not given one.
func (c *holdCommand) inspectOne(ctx context.Context, shard sidecar.Shard, reload bool) (pid int, _ error) {
	db, err := c.open(shard, nil, slog.New(slog.DiscardHandler))
	if err != nil {
		return 0, err
	}
	defer func() { go db.Close() }() // That may wait for a server that hangs.
	if pids, _ := db.Processes(ctx); len(pids) > 0 {
		pid = pids[0]
	}
	terms := database.Config{URL: shard.Database, Node: c.Node, Shard: shard.Shard}.Terms()
	seen, err := db.Observe(ctx, shard.Quorum)
	if !reload && seen.Data != database.Unled && seen.Data != database.Empty {
		err = nil
	}
	switch seen.Data {
	case database.Led:
		err = cmp.Or(terms.Admit(database.Act{Purpose: database.ToDemote}, seen), err)
	case database.Unled, database.Empty:
		err = cmp.Or(terms.Admit(database.Act{Purpose: database.ToStand, Quorum: shard.Quorum}, seen), err)
	}
	if !errors.Is(err, database.ErrUnsuitable) {
		return pid, nil
	}
	return pid, fmt.Errorf("shard %s: %w", shard.Shard, err)
}
