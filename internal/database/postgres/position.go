package postgres

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgxpool"

	"tenure/client"
	"tenure/internal/core/timing"
	"tenure/internal/database"
)

// Position waits for a server that is starting, since it may have been demoted and have the last writes. There are two exceptions. In a
// reading for a vacancy, the other replicas would have to wait too. And after an orderly shutdown, it is already known where those writes
// end.
func (d *driver) Position(ctx context.Context, vacant bool) (position client.Position, err error) {
	if final := d.final.Load(); final != nil && !vacant && d.server.isStarting() {
		return *final, nil
	}
	d.final.Store(nil)
	gaveUp := until(ctx, func() (bool, error) {
		if err := d.server.start(); err != nil {
			return false, err
		}
		err = d.pool.AcquireFunc(ctx, func(conn *pgxpool.Conn) (err error) {
			position, err = d.read(ctx, conn, vacant)
			return err
		})
		return vacant || !isAway(err) || errors.Is(err, errNoStandby), nil
	})
	return position, cmp.Or(gaveUp, err)
}

func (d *driver) read(ctx context.Context, conn session, vacant bool) (position client.Position, err error) {
	var standby, receives bool
	if err := conn.QueryRow(ctx, "select pg_is_in_recovery(), current_setting('primary_conninfo') <> ''").Scan(&standby, &receives); err != nil {
		return position, err
	}
	switch {
	case !standby && vacant:
		return position, errors.New("the server is a primary, and has no lease")
	case !standby:
		position.Offset, err = commitWith(ctx, conn, d.confirmers(*d.quorum.Load()))
	case vacant:
		position.Offset, err = d.seal(ctx, conn)
	case receives:
		position.Offset, err = replayReceived(ctx, conn)
	default:
		position.Offset, err = d.drain(ctx, conn)
	}
	if err == nil { // The epoch comes second, or an old one could be paired with the offset of a later reign.
		position.Epoch, err = epoch(ctx, conn)
	}
	return position, err
}

func epoch(ctx context.Context, conn session) (uint64, error) {
	return stored[uint64](ctx, conn, "token")
}

func (d *driver) Shard(ctx context.Context) (string, error) {
	return stored[string](ctx, d.pool, "shard")
}

// stored returns a column of what the last promotion wrote, if there has been one.
func stored[T any](ctx context.Context, conn session, column string) (value T, err error) {
	const undefinedTable = "42P01"
	if err = conn.QueryRow(ctx, "select "+column+" from tenure.epoch").Scan(&value); sqlState(err) == undefinedTable || errors.Is(err, pgx.ErrNoRows) {
		err = nil
	}
	return value, err
}

// commitWith flushes an empty record, and returns where that ends once one of the standbys has it, if any are named.
//
// A standby's position is always the end of a record, so a primary's must be too: how far it has flushed may be the middle of one.
// The wait spares a failover a position that only the dead primary had. It polls, since a synchronous commit cannot be given up.
func commitWith(ctx context.Context, conn session, standbys []string) (offset uint64, err error) {
	err = conn.QueryRow(ctx, "select set_config('synchronous_commit', 'local', true), pg_logical_emit_message(true, 'tenure', '') - '0/0'").Scan(nil, &offset)
	if err != nil || len(standbys) == 0 {
		return offset, err
	}
	return offset, until(ctx, func() (bool, error) {
		var flushed *uint64
		err := conn.QueryRow(ctx, "select max(flush_lsn) - '0/0' from pg_stat_replication where application_name = any($1) and state = 'streaming'", standbys).Scan(&flushed)
		if flushed == nil {
			return false, cmp.Or(err, errNoStandby)
		}
		return *flushed >= offset, nil
	})
}

var errNoStandby = errors.New("no other member of the quorum follows")

// recovery is the process that replays WAL, as a table. starved is true of it while it waits to ask for more.
const recovery, starved = "pg_stat_activity where backend_type = 'startup'", "wait_event = 'RecoveryRetrieveRetryInterval'"

// replayReceived is for a standby that goes on receiving. What it has received may end in half a record, which it cannot replay.
func replayReceived(ctx context.Context, conn session) (offset uint64, err error) {
	var received uint64
	if err := conn.QueryRow(ctx, "select coalesce(pg_last_wal_receive_lsn() - '0/0', 0)").Scan(&received); err != nil {
		return 0, err
	}
	err = until(ctx, func() (waits bool, err error) {
		err = conn.QueryRow(ctx, "select exists (select from "+recovery+" and (wait_event = 'RecoveryWalStream' or "+starved+")), pg_last_wal_replay_lsn() - '0/0'").Scan(&waits, &offset)
		return waits || received != 0 && offset >= received, err
	})
	return offset, err
}

// seal has a standby stop receiving, and returns the end of its WAL.
func (d *driver) seal(ctx context.Context, conn session) (offset uint64, err error) {
	if err := d.server.receiveFrom(""); err != nil {
		return 0, err
	}
	if err := await(ctx, conn, "select current_setting('primary_conninfo') = '' and current_setting('synchronous_standby_names') = $1", nobody); err != nil {
		return 0, err
	}
	return d.drain(ctx, conn)
}

// drain returns the end of the WAL of a standby that has no primary_conninfo.
//
// Recovery may wait once, just after it has lost its receiver, with WAL on disk that it has not read. Between two waits it always looks
// there. A pause, which recovery must acknowledge, proves that the second wait that we see is not the first.
func (d *driver) drain(ctx context.Context, conn session) (offset uint64, err error) {
	select {
	case d.pausing <- struct{}{}:
		defer func() { <-d.pausing }()
	case <-ctx.Done():
		return 0, context.Cause(ctx)
	}
	err = until(ctx, func() (bool, error) {
		before, err := awaitStarvation(ctx, conn)
		if err != nil {
			return false, err
		}
		if err := pauseBriefly(ctx, conn); err != nil {
			return false, err
		}
		offset, err = awaitStarvation(ctx, conn)
		return offset == before, err
	})
	return offset, err
}

// pauseBriefly goes on for a moment after ctx has ended, so as not to leave a standby paused that is about to follow.
func pauseBriefly(ctx context.Context, conn session) error {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), time.Second)
	defer cancel()
	if _, err := conn.Exec(ctx, "select pg_wal_replay_pause()"); err != nil {
		return err
	}
	paused := awaitRecovery(ctx, conn, "pg_get_wal_replay_pause_state() = 'paused'")
	_, err := conn.Exec(ctx, "select pg_wal_replay_resume()")
	return cmp.Or(paused, err)
}

func awaitStarvation(ctx context.Context, conn session) (replayed uint64, err error) {
	if _, err := conn.Exec(ctx, "select pg_wal_replay_resume()"); err != nil {
		return 0, err
	}
	if err := awaitRecovery(ctx, conn, starved+" and not exists (select from pg_stat_wal_receiver)"); err != nil {
		return 0, err
	}
	err = conn.QueryRow(ctx, "select pg_last_wal_replay_lsn() - '0/0'").Scan(&replayed)
	return replayed, err
}

// awaitRecovery ends the readers' transactions if recovery is waiting for one, which by default it would for 30 s.
func awaitRecovery(ctx context.Context, conn session, condition string) error {
	return until(ctx, func() (done bool, err error) {
		var blocked, receives bool
		err = conn.QueryRow(ctx, "select exists (select from "+recovery+" and "+condition+"), exists (select from "+recovery+
			" and (wait_event_type in ('Lock', 'BufferPin') or wait_event like 'RecoveryConflict%')), current_setting('primary_conninfo') <> ''").Scan(&done, &blocked, &receives)
		if receives {
			return false, errors.New("the standby has begun to follow")
		}
		if blocked {
			_, err = conn.Exec(ctx, "select pg_terminate_backend(pid) from pg_stat_activity where backend_type = 'client backend' and xact_start is not null and pid <> pg_backend_pid()")
		}
		return done, err
	})
}

// Promote waits for a standby to take the token, so that a proxy sends nobody to read rows that are on one disk alone. It does not wait
// for long, since a standby that needs a rebuild gets none until then. Commits go on waiting, and Check finishes the work.
func (d *driver) Promote(ctx context.Context, p database.Promotion) error {
	if _, err := d.standbyNames(p.Quorum); err != nil {
		return err
	}
	d.quorum.Store(&p.Quorum)
	if err := d.pool.AcquireFunc(ctx, func(conn *pgxpool.Conn) error { return d.takeOver(ctx, conn, p) }); err != nil {
		return err
	}
	awhile, cancel := context.WithTimeout(ctx, timing.ReplicaWait)
	defer cancel()
	err := until(awhile, func() (bool, error) {
		if err := d.SetQuorum(awhile, p.Quorum); !errors.Is(err, errNoStandby) {
			return true, err
		}
		return false, nil
	})
	if awhile.Err() != nil {
		return ctx.Err()
	}
	return err
}

func (d *driver) takeOver(ctx context.Context, conn session, p database.Promotion) error {
	present, err := d.read(ctx, conn, true)
	if err != nil {
		return err
	}
	if err := p.Admit(present); err != nil {
		return err
	}
	d.final.Store(nil)
	if err := d.signNextTimeline(ctx, p.Token); err != nil {
		return err
	}
	if err := leaveRecovery(ctx, conn); err != nil {
		d.server.killAll() // It would pass for a standby until the promotion took effect.
		return err
	}
	if err := d.server.pin(); err != nil {
		return err
	}
	_, err = conn.Exec(ctx, `set local synchronous_commit = local;
		create schema if not exists tenure;
		create table if not exists tenure.epoch (token bigint not null, shard text not null) with (vacuum_truncate = off);
		delete from tenure.epoch;
		insert into tenure.epoch values ($1, $2)`, p.Token, d.shard)
	if err == nil {
		d.reign.Store(&reign{p.Token, d.server.postmaster()})
	}
	return err
}

// leaveRecovery does its own waiting, since pg_promote looks only ten times a second.
func leaveRecovery(ctx context.Context, conn session) error {
	if _, err := conn.Exec(ctx, "select pg_promote(wait => false)"); err != nil {
		return err
	}
	return await(ctx, conn, "select not pg_is_in_recovery()")
}
