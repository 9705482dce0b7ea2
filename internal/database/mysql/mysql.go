// Package mysql is the driver for MariaDB, with GTIDs and semi-synchronous replication. It refuses Oracle's MySQL, which has other GTIDs
// and other statements. journal/databases/mariadb.md has the options that were not chosen.
//
// Five rules keep every confirmed write:
//
//   - A server starts read-only, and only a promotion changes that. It first stores the token in the table tenure.epoch.
//   - Under a quorum, a primary waits for a standby before it commits, and never gives up. A demotion leaves that so: a commit that no
//     standby answers makes the demotion late, the server is killed, and its recovery rolls the commit back.
//   - A standby is read for a vacancy only once it has stopped receiving, and has applied all that it has, even from before a restart.
//   - Under a quorum, only a member has an account on the primary. See logins.go.
//   - A server takes a new server_id whenever it is promoted or follows. No two transactions then have one GTID, even after a rollback,
//     and a server on an old disk does not skip what it once wrote itself.
package mysql

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"tenure/client"
	"tenure/internal/database"
	"tenure/internal/database/local"
)

type driver struct {
	*server
	node, shard string
	// followed is the token of the holder that the standby was last pointed at.
	followed atomic.Uint64
	// place is how far Follow last saw the standby to have read, and released is where it last looked for commits that wait in vain.
	place, released string
	// channel is held while the replication channel is replayed or pointed. parallelMode belongs with it, and is what a replay has turned off.
	channel      *semaphore.Weighted
	parallelMode string
}

// Open makes no connection.
func Open(c database.Config) (database.Database, error) {
	s, err := newServer(c.URL)
	if err != nil {
		return nil, err
	}
	return &driver{server: s, node: c.Node, shard: c.Shard, channel: semaphore.NewWeighted(1)}, nil
}

// A server that was started with unsafe settings is noted as such in its variable init_slave. The statement there does nothing, lasts until
// the server restarts, and is seen by the next `tenure hold` too.
const startedWritable, startedReceiving = "DO 'it was started without read_only'", "DO 'it was started without skip_slave_start'"

func (d *driver) Verify(ctx context.Context, quorum client.Quorum) error {
	return d.visit(ctx, func(v *visit) error { return v.verify(quorum) })
}

func (v *visit) verify(quorum client.Quorum) error {
	v.awaitsReplay() // It notes a bad start.
	set := v.row(`SELECT @@log_bin AND @@log_slave_updates AND @@gtid_strict_mode AS logs, @@init_slave AS init_slave,
		@@sync_binlog = 1 AND @@sync_relay_log = 1 AS syncs, @@innodb_flush_log_at_trx_commit AS flush`)
	rollsBack := v.status("Rpl_status") != "AUTH_MASTER"
	mayGrant := v.mayGrant()
	var change string
	switch {
	case v.err != nil:
		return v.err
	case set["init_slave"] == startedWritable:
		change = "set `read_only` in its configuration and restart it, or it takes writes whenever it starts"
	case set["logs"] != "1":
		change = "set `log_bin`, `log_slave_updates` and `gtid_strict_mode`, or its replicas cannot be compared"
	case !mayGrant:
		change = "grant the URL's user all privileges `WITH GRANT OPTION`, since it creates the standbys' accounts"
	case quorum.Copies > 2:
		change = "give the shard copies=2, since MariaDB waits for only one standby"
	case quorum.Copies == 0:
	case set["init_slave"] == startedReceiving:
		change = "set `skip_slave_start` in its configuration, restart it and leave START SLAVE to tenure hold, or a crash loses what it has confirmed"
	case set["syncs"] != "1":
		change = "set `sync_binlog = 1` and `sync_relay_log = 1`, or a loss of power loses confirmed writes"
	case set["flush"] != "3" && (rollsBack || set["flush"] != "1"):
		change = "set `innodb_flush_log_at_trx_commit = 3`, or a crash can roll confirmed writes back"
	}
	if change != "" {
		return fmt.Errorf("%w: %s", database.ErrUnsuitable, change)
	}
	return nil
}

func (d *driver) Shard(ctx context.Context) (name string, err error) {
	err = d.visit(ctx, func(v *visit) error {
		name = v.stored("shard")
		return nil
	})
	return name, err
}

func (d *driver) Processes(ctx context.Context) ([]int, error) {
	return d.process.Find(func() (pid int, err error) {
		err = d.visit(ctx, func(v *visit) error {
			text, err := os.ReadFile(v.row("SELECT @@pid_file AS path")["path"])
			if err == nil {
				pid, err = strconv.Atoi(strings.TrimSpace(string(text)))
			}
			return cmp.Or(v.err, err)
		})
		return pid, err
	}, "mariadbd", "mysqld")
}

func (d *driver) Position(ctx context.Context, vacant bool) (position client.Position, err error) {
	err = d.visit(ctx, func(v *visit) error {
		if v.isWritable() {
			position = v.confirmedPosition()
			return nil
		}
		if vacant {
			v.do("STOP SLAVE IO_THREAD")
		}
		if err := cmp.Or(d.replay(v), v.apply()); err != nil {
			return err
		}
		position = v.position()
		return nil
	})
	return position, err
}

func (v *visit) isWritable() bool { return v.is("NOT @@read_only") }

// confirmedPosition returns the position of a write of our own. The binary log's end will not do, since a crash may roll that back, and
// then no replica would reach it.
func (v *visit) confirmedPosition() client.Position {
	others := v.gtids()
	v.useNewestID()
	v.do("UPDATE tenure.epoch SET readings = readings + 1")
	return client.Position{Epoch: v.epoch(), Offset: others.with(v.row("SELECT @@last_gtid AS gtid")["gtid"]).sum()}
}

// position reads the epoch first, so that it is never higher than the truth.
func (v *visit) position() client.Position {
	return client.Position{Epoch: v.epoch(), Offset: v.gtids().sum()}
}

func (v *visit) epoch() uint64 {
	token, _ := strconv.ParseUint(v.stored("token"), 10, 64) // It is zero if there is none.
	return token
}

// stored returns a column of what the last promotion wrote, if there has been one.
func (v *visit) stored(column string) string {
	row := v.row("SELECT " + column + " FROM tenure.epoch")
	if isError(v.err, errNoSuchTable) {
		v.err = nil
	}
	return row[column]
}

// apply returns once all that the standby has received since it started is applied.
func (v *visit) apply() error {
	received := v.row("SHOW SLAVE STATUS")["Gtid_IO_Pos"]
	for began := time.Now(); v.err == nil; {
		// The applier's state is read first, since it may stop just after its last transaction.
		status := v.row("SHOW SLAVE STATUS")
		if have := v.gtids(); have.sum() == have.with(received).sum() {
			break
		}
		if status["Slave_SQL_Running"] != "Yes" {
			return cmp.Or(v.err, fmt.Errorf("it has stopped applying what it has received: %s", status["Last_SQL_Error"]))
		}
		if err := local.Pause(v.ctx, began); err != nil {
			return err
		}
	}
	return v.err
}

func (d *driver) Promote(ctx context.Context, p database.Promotion) error {
	return d.visit(ctx, func(v *visit) error {
		if err := v.verify(p.Quorum); err != nil {
			return err
		}
		v.do("STOP SLAVE IO_THREAD")
		if err := cmp.Or(d.replay(v), v.apply()); err != nil {
			return err
		}
		present := v.position()
		if err := cmp.Or(v.err, p.Admit(present)); err != nil {
			return err
		}
		v.do("STOP SLAVE")
		v.do("RESET SLAVE ALL")
		if present.Epoch != p.Token { // Otherwise the lease has resumed, and the standbys are still connected.
			v.storeToken(d.shard, p.Token, present.Epoch == 0)
		}
		v.setQuorum(p.Quorum)
		if err := d.admit(v, p.Quorum); err != nil {
			return err
		}
		v.do("SET GLOBAL read_only = 0")
		return nil
	})
}

// storeToken waits for no standby. One that helps to confirm a later write has the token by then.
func (v *visit) storeToken(shard string, token uint64, first bool) {
	v.do("SET GLOBAL rpl_semi_sync_master_enabled = 0")
	v.takeNewID()
	// A session keeps the id that it began with. A standby that restarts may have that id too, and would skip the session's writes.
	// One that is still logging in has the id already, and no user yet. So it is ended too, though it may be a standby's driver.
	v.kill("CONNECTION", "user NOT IN (substring_index(user(), '@', 1), 'system user', 'event_scheduler')")
	if first {
		v.do("CREATE DATABASE IF NOT EXISTS tenure")
		v.do("CREATE TABLE IF NOT EXISTS tenure.epoch (id INT PRIMARY KEY, token BIGINT UNSIGNED, readings BIGINT UNSIGNED, shard BLOB) ENGINE = InnoDB")
	}
	v.do("REPLACE INTO tenure.epoch VALUES (1, ?, 0, ?)", token, shard)
}

func (v *visit) takeNewID() {
	v.do("SET GLOBAL server_id = ?", 1+rand.Uint32N(math.MaxUint32))
	v.useNewestID()
}

func (v *visit) useNewestID() { v.do("SET SESSION server_id = @@global.server_id") }

// kill ends a CONNECTION or a QUERY of each other session that meets a condition.
func (v *visit) kill(what, condition string) {
	for _, session := range slices.Collect(v.rows("SELECT id FROM information_schema.processlist WHERE id <> connection_id() AND " + condition)) {
		if v.do("KILL " + what + " " + session["id"]); isError(v.err, errNoSuchThread) {
			v.err = nil
		}
	}
}

// forever is thirty years, in milliseconds.
const forever = 1_000_000_000_000

// setQuorum keeps semi-synchronous replication on even with no quorum, since a standby acknowledges writes only if that was on when it
// connected.
func (v *visit) setQuorum(quorum client.Quorum) {
	patience := 0
	if quorum.Copies > 1 {
		patience = forever
	}
	v.do(`SET GLOBAL rpl_semi_sync_master_timeout = ?, GLOBAL rpl_semi_sync_master_wait_point = AFTER_SYNC,
		GLOBAL rpl_semi_sync_master_wait_no_slave = 1, GLOBAL rpl_semi_sync_master_enabled = 1`, patience)
}

func (d *driver) SetQuorum(ctx context.Context, quorum client.Quorum) error {
	return d.visit(ctx, func(v *visit) error {
		if err := v.verify(quorum); err != nil {
			return err
		}
		// A primary that has given up on its standbys waits again only once one has answered its latest write.
		v.setQuorum(quorum)
		if err := d.admit(v, quorum); err != nil {
			return err
		}
		for began := time.Now(); quorum.Copies > 1 && v.status("Rpl_semi_sync_master_status") != "ON" && v.err == nil; {
			v.confirmedPosition()
			if err := local.Pause(ctx, began); err != nil {
				return err
			}
		}
		return nil
	})
}

func (d *driver) Check(ctx context.Context) error {
	return d.visit(ctx, func(v *visit) error {
		if !v.is("NOT @@read_only AND @@rpl_semi_sync_master_enabled") {
			return cmp.Or(v.err, errNotLeading)
		}
		return nil
	})
}

func (d *driver) Demote(ctx context.Context) error {
	return d.process.Demote(ctx, func() error { return d.visit(ctx, (*visit).demote) })
}

func (v *visit) demote() error {
	if !v.isWritable() {
		return nil
	}
	if v.isAsAtStart("READ_ONLY") {
		v.do("SET GLOBAL init_slave = ?", startedWritable)
	}
	// The change waits for statements that are running, so long ones are ended. One that waits for a standby would commit if it were.
	v.kill("QUERY", "command IN ('Query', 'Execute') AND time_ms > 100 AND state NOT LIKE '%semi-sync%' AND state <> 'Commit'")
	v.do("SET GLOBAL read_only = 1")
	return nil
}
