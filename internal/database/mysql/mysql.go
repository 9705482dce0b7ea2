// Package mysql is the driver for MariaDB, with GTIDs and semi-synchronous replication. It refuses Oracle's MySQL, which has other GTIDs
// and other statements. journal/databases/mariadb.md has the options that were not chosen.
//
// These rules keep every confirmed write:
//
//   - A server starts read-only, and only a promotion changes that. No application passes read_only. See privileges.go.
//   - A promotion first stores the token, in a GTID and in the table tenure.epoch. Only what a holder wrote counts. See history.go.
//   - Under a quorum, a primary waits for a standby before it commits, and never gives up. A demotion leaves that so: a commit that no
//     standby answers makes the demotion late, the server is killed, and its recovery rolls the commit back.
//   - A standby is read for a vacancy only once it has stopped receiving. It applies all that it has, even from before a restart, or says
//     how much it is unsure of. The cluster hears of any relay log that is dropped. See replay.go and steering.go.
//   - Under a quorum, only a member has an account on the primary. See logins.go.
//   - A server takes a new server_id whenever it is promoted or follows. No two transactions then have one GTID, even after a rollback,
//     and a server on an old disk does not skip what it once wrote itself.
package mysql

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"tenure/client"
	"tenure/internal/core/timing"
	"tenure/internal/database"
)

// patience is how long commits may wait for a standby, or the driver for an application's lock, before the driver steps in. With the half
// second between checks it is under one second, which is the least timeout that most clients can give a statement.
const patience = 250 * time.Millisecond

type driver struct {
	*server
	terms database.Terms
	guard database.Guard
	// checks has connections that nothing else can use up, or leave waiting for a standby.
	checks *server
	// followed is the token of the holder that the standby was last pointed at.
	followed atomic.Uint64
	link     link
	// reign is that of the last promotion. leading is held while its settings are changed.
	reign   atomic.Pointer[reign]
	leading *semaphore.Weighted
	// channel is held while the replication channel is steered. parallelMode belongs with it, and is what a replay has turned off.
	channel      *semaphore.Weighted
	parallelMode string
	// reading is held while GTIDs are read or set, since gtid_slave_pos is empty for a moment. bookmark belongs with it.
	reading  *semaphore.Weighted
	bookmark bookmark
	// dataDir is where the data was when it was last to be rebuilt.
	dataDir atomic.Pointer[string]
}

// Open makes no connection.
func Open(c database.Config) (database.Database, error) {
	s, err := newServer(c.URL)
	if err != nil {
		return nil, err
	}
	d := &driver{server: s, terms: c.Terms(), guard: c.Guard, checks: &server{config: s.config},
		leading: semaphore.NewWeighted(1), channel: semaphore.NewWeighted(1), reading: semaphore.NewWeighted(1)}
	d.checks.pool, err = connect(s.config)
	return d, err
}

func (d *driver) Close() {
	d.server.Close()
	d.checks.Close()
}

// alone runs do with a lock, unless the visit has failed or its context ends first.
func (d *driver) alone(v *visit, lock *semaphore.Weighted, do func()) {
	if v.err == nil {
		if v.err = lock.Acquire(v.ctx, 1); v.err == nil {
			defer lock.Release(1)
			do()
		}
	}
}

func (d *driver) history(v *visit) (h history) {
	d.alone(v, d.reading, func() { h = v.history() })
	return h
}

// vouch gives the server a new id, and has gtid_slave_pos say what it holds, whoever wrote that. The applier must have stopped.
func (d *driver) vouch(v *visit, held []gtid, domain string) {
	d.alone(v, d.reading, func() {
		if v.takeNewID(domain); join(parse(v.row("SELECT @@gtid_slave_pos AS applied")["applied"])) != join(held) {
			v.do("SET GLOBAL gtid_slave_pos = ?", join(held))
		}
		if len(held) > 0 && v.is("@@gtid_binlog_state = ''") { // It was restored, and a standby that asks for more than its log has must be refused.
			v.do("SET GLOBAL gtid_binlog_state = ?", join(gtids{}.with(held...).list()))
		}
	})
}

func (d *driver) Position(ctx context.Context, vacant bool) (position client.Position, err error) {
	read := database.Act{Purpose: database.ToRead}
	err = d.visit(ctx, func(v *visit) error {
		h, err := d.admit(v, read)
		switch {
		case err != nil:
			return err
		case h.writable && h.leads() && h.gap == nil:
			position = v.confirmedPosition(h)
			return nil
		case h.writable && !h.leads() && vacant:
			return errWritable
		}
		c := catchUp{driver: d, v: v, urgent: vacant, limit: patience}
		if vacant {
			c.limit = timing.ReplicaWait
		}
		var stuck error
		d.alone(v, d.channel, func() { stuck = c.run() })
		if stuck != nil && (c.received == nil || !errors.Is(stuck, errStopped) && !errors.Is(stuck, errSlow)) {
			return stuck
		}
		if h, err = d.admit(v, read); err != nil {
			return err
		}
		if position = h.position(); stuck == nil {
			return nil
		}
		if max(c.received[tokenDomain].number, d.followed.Load()) > position.Epoch { // Unsure cannot reach into a later epoch.
			return stuck
		}
		position.Unsure = h.held().with(c.received.list()...).sum() - position.Offset
		return nil
	})
	return position, err
}

// confirmedPosition returns the position of a write of our own. The binary log's end will not do, since a crash may roll that back, and
// then no replica would reach it.
func (v *visit) confirmedPosition(h history) client.Position {
	v.countReading()
	// Under a backup's lock or in the middle of a dump, what was logged before has been confirmed unless it still waits.
	if failure := v.err; v.forgive(errLockWait, errNoSuchTable) {
		if v.stalls() {
			v.err = failure
		}
		return h.position()
	}
	return client.Position{Epoch: h.epoch(), Offset: h.held().with(parse(v.row("SELECT @@last_gtid AS gtid")["gtid"])...).sum()}
}

func (v *visit) countReading() {
	v.writeAsServer()
	v.do("UPDATE tenure.epoch SET readings = readings + 1 WHERE id = 1")
}

// writeAsServer has our session write as a new one would, and log statements, whose conditions each standby then tests for itself.
func (v *visit) writeAsServer() {
	v.do("SET SESSION TRANSACTION ISOLATION LEVEL REPEATABLE READ, READ WRITE")
	v.do("SET SESSION server_id = @@global.server_id, SESSION gtid_domain_id = @@global.gtid_domain_id, SESSION binlog_format = 'STATEMENT'")
}
