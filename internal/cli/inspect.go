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
	"tenure/internal/network/certs"
)

// inspect asks the shards' databases about mistakes that their URLs do not show, before any is demoted or handed over. It changes nothing,
// and passes over a database that does not answer. A reload fails for any mistake. The start leaves out the shards that have one, and
// fails only if none is left.
func (l *shardList) inspect(shards []sidecar.Shard) ([]sidecar.Shard, error) {
	c, reload := l.command, l.shards.Load() != nil
	ctx, cancel := context.WithTimeout(context.Background(), c.hooks().CheckTime)
	defer cancel()
	issued, _ := certs.Inspect(l.certs) // One that cannot be read limits nothing here, since it must not keep a database from being demoted.
	pids, flaws := make([]int, len(shards)), make([]error, len(shards))
	var asking sync.WaitGroup
	for i, shard := range shards {
		var forbidden error
		if l.certs != "" && !issued.Prefixes().Cover(shard.Shard) {
			forbidden = fmt.Errorf("%w: the node's certificate is only for %v", database.ErrUnsuitable, issued.Prefixes())
		}
		asking.Go(func() { pids[i], flaws[i] = c.inspectOne(ctx, shard, reload, forbidden) })
	}
	asking.Wait()
	var sound []sidecar.Shard
	shardOf := map[int]string{}
	for i, shard := range shards {
		if flaws[i] != nil {
			continue
		}
		if other, found := shardOf[pids[i]]; found && pids[i] != 0 {
			return nil, fmt.Errorf("%s and %s have one server, process %d; a server fails over whole, so make it one shard", other, shard.Shard, pids[i])
		}
		shardOf[pids[i]], sound = shard.Shard, append(sound, shard)
	}
	err := errors.Join(flaws...)
	if err != nil && !reload && len(sound) > 0 {
		l.log.Error("leaving shards out until they are mended, and SIGHUP is sent", "error", err)
		return sound, nil
	}
	return sound, err
}

// inspectOne refuses the settings only of data that Tenure has never led, which may be a primary in use. Any other primary has no lease at
// the start, and must be demoted whatever its settings are. A reload also refuses a login that does not work, since the one in use may.
// The id is zero if the server has not given one.
func (c *holdCommand) inspectOne(ctx context.Context, shard sidecar.Shard, reload bool, forbidden error) (pid int, flaw error) {
	var seen database.Observation
	var terms database.Terms
	if shard.Database != nil {
		pid, seen, flaw = c.observe(ctx, shard)
		terms = database.Config{URL: shard.Database, Node: c.Node, Shard: shard.Shard}.Terms()
	}
	switch {
	case seen.Data == database.Unled, seen.Data == database.Empty:
		flaw = cmp.Or(forbidden, terms.Admit(database.Act{Purpose: database.ToStand, Quorum: shard.Quorum}, seen), flaw)
	case reload:
		flaw = cmp.Or(forbidden, flaw)
	default:
		flaw = nil
	}
	if seen.Data == database.Led {
		flaw = cmp.Or(terms.Admit(database.Act{Purpose: database.ToDemote}, seen), flaw)
	}
	if !errors.Is(flaw, database.ErrUnsuitable) {
		return pid, nil
	}
	return pid, fmt.Errorf("shard %s: %w", shard.Shard, flaw)
}

func (c *holdCommand) observe(ctx context.Context, shard sidecar.Shard) (pid int, seen database.Observation, _ error) {
	db, err := c.open(shard, nil, slog.New(slog.DiscardHandler))
	if err != nil {
		return 0, seen, err
	}
	defer func() { go db.Close() }() // That may wait for a server that hangs.
	if pids, _ := db.Processes(ctx); len(pids) > 0 {
		pid = pids[0]
	}
	seen, err = db.Observe(ctx, shard.Quorum)
	return pid, seen, err
}
