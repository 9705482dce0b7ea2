package postgres

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"strings"
	"syscall"

	"tenure/internal/core/timing"
	"tenure/internal/database"
)

// Promote waits for a standby to take the token, so that a proxy sends nobody to read rows that are on one disk alone. It does not wait
// for long, since a standby that needs a rebuild gets none until then. Commits go on waiting, and Check finishes the work.
func (d *driver) Promote(ctx context.Context, p database.Promotion) error {
	d.quorum.Store(&p.Quorum)
	d.demoted.Store(false)
	if err := d.sealOwn(ctx); err != nil {
		return err
	}
	if err := d.visit(ctx, p.Quorum, func(conn session, flaw error) error { return d.takeOver(ctx, conn, flaw, p) }); err != nil {
		return err
	}
	if err := d.publish(ctx, p.Token); err != nil {
		d.log.Warn("the table tenure.epoch does not show the token", "because", err)
	}
	d.layFloor(ctx)
	awhile, cancel := context.WithTimeout(ctx, timing.ReplicaWait)
	defer cancel()
	err := until(awhile, func() (bool, error) {
		d.changing.Lock()
		defer d.changing.Unlock()
		if err := d.setQuorum(awhile, p.Quorum); !errors.Is(err, errNoStandby) {
			return true, err
		}
		return false, nil
	})
	if awhile.Err() != nil {
		return ctx.Err()
	}
	return err
}

func (d *driver) takeOver(ctx context.Context, conn session, flaw error, p database.Promotion) error {
	postmaster := d.server.postmaster()
	if err := d.server.awaitSeal(ctx, conn); err != nil {
		return err
	}
	seen, err := d.admit(ctx, conn, flaw, database.Act{Purpose: database.ToLead, Token: p.Token, Quorum: p.Quorum})
	if err = cmp.Or(err, seen.checkWhole()); err != nil {
		return err
	}
	if err := d.server.checkUnreplayed(ctx, conn, seen.extent); err != nil {
		return err
	}
	if err := d.server.awaitReplay(ctx, conn, seen.last.end); err != nil {
		return err
	}
	if err := p.Admit(seen.Reach); err != nil {
		return err
	}
	ours := signature{p.Token, d.node, d.shard}
	if err := d.leaveRecovery(ctx, conn, postmaster, seen.extent, ours); err != nil {
		d.server.killAll() // It would pass for a standby until the promotion took effect.
		return err
	}
	d.reign.Store(&reign{p.Token, postmaster})
	return errors.Join(os.RemoveAll(d.server.path(forkNote)), os.RemoveAll(d.server.path(adoption)), d.server.pin(), d.server.configure(uncovered))
}

// awaitReplay gives up while the server can still be left alone. A promotion that is cut short has it killed, and a quorum does not count
// a standby that has restarted. One that cannot be asked has replayed all, or has a lock that only the promotion may end.
func (s *server) awaitReplay(ctx context.Context, conn session, end uint64) error {
	if conn == nil {
		return nil
	}
	patience, cancel := mostOf(ctx)
	defer cancel()
	return until(ctx, func() (bool, error) {
		var replayed uint64
		switch err := conn.QueryRow(ctx, "select pg_last_wal_replay_lsn() - '0/0'").Scan(&replayed); {
		case isBusy(err):
			return true, nil
		case err != nil || replayed >= end:
			return true, err
		case patience.Err() != nil:
			return false, fmt.Errorf("it has yet to replay %d bytes of WAL", end-replayed)
		}
		return false, s.unblock(ctx, conn)
	})
}

// leaveRecovery returns once the server writes a timeline that has our signature, and begins no earlier than the WAL ended.
func (d *driver) leaveRecovery(ctx context.Context, conn session, postmaster int, before extent, ours signature) error {
	known, err := d.server.signOnward(before.timeline, ours.String())
	if err != nil {
		return err
	}
	if err := os.WriteFile(d.server.path(requesting), nil, 0o600); err != nil {
		return err
	}
	if err := d.server.configure(settings{"tenure.node": d.node, "restore_command": probeOnly(ctx, conn, known)}); err != nil {
		return err
	}
	if err := cmp.Or(d.server.requestPromotion(ctx, conn, postmaster), os.Remove(d.server.path(requesting))); err != nil {
		return err
	}
	err = until(ctx, func() (bool, error) {
		c, err := d.server.control()
		if d.server.postmaster() != postmaster {
			return false, errors.New("PostgreSQL has ended in its promotion, and its log says why")
		} else if err != nil || c.State == inProduction {
			return true, err
		}
		return false, d.server.unblock(ctx, conn)
	})
	if err != nil {
		return err
	}
	after, err := d.server.extent(ctx)
	if signer, own := after.history.lastSignature(); err == nil && (signer != ours || !own || after.history.began() < before.last.end) {
		err = fmt.Errorf("PostgreSQL has begun timeline %d without its token, or before the end of its WAL", after.timeline)
		return errors.Join(err, d.server.noteFork(err))
	}
	return err
}

// requesting is a file that is there from before recovery has the command of probeOnly until the promotion has been requested.
const requesting = receipts + "requesting"

// probeOnly returns the restore_command for a promotion. It lets the administrator's own fetch only the histories of timelines that are
// unknown here, by which PostgreSQL finds a number that the archive lacks. The archive's copy of a known history has no signature.
//
// Until recovery has taken the request, which removes the file promote, it would head for such a timeline, so the command then finds none.
// A history that it does find is kept, since each standby asks for it. An archive that hangs counts as one that is down.
func probeOnly(ctx context.Context, conn session, known uint32) string {
	theirs := coveredCommand(ctx, conn)
	if theirs == "" {
		return covers["restore_command"] + " exit 1"
	}
	return fmt.Sprintf(`%s case %%f in *.history) [ $((0x$(basename %%f .history))) -gt %d ] || exit 1;; *) exit 1;; esac; `+
		`while [ -e %s ]; do sleep 0.01; done; [ -e promote ] && exit 1; `+
		`sh -c '%s' & p=$!; (sleep %g; kill -9 $p) & wait $p; r=$?; kill $!; [ $r = 0 ] && cp %%p pg_wal/%%f`,
		covers["restore_command"], known, requesting, strings.ReplaceAll(theirs, "'", `'\''`), timing.ReplicaWait.Seconds())
}

// requestPromotion does what pg_ctl promote does if there is no session. A server removes that request when it starts, and the caller
// kills one that has started just before it was made.
func (s *server) requestPromotion(ctx context.Context, conn session, postmaster int) error {
	if conn != nil {
		if _, err := conn.Exec(ctx, "select pg_promote(wait => false)"); !isBusy(err) {
			return err
		}
	}
	if postmaster == 0 || s.postmaster() != postmaster {
		return errDown
	}
	if err := os.WriteFile(s.path("promote"), nil, 0o600); err != nil {
		return err
	}
	return syscall.Kill(postmaster, syscall.SIGUSR1)
}

// publish shows the token in a table, for applications and for the release before. No choice depends on it, so whatever an administrator
// has attached to that table may fail this, and not the promotion.
func (d *driver) publish(ctx context.Context, token uint64) error {
	const shielded = "set local synchronous_commit = local; set local session_replication_role = replica;"
	const store = "delete from tenure.epoch; insert into tenure.epoch values ($1, $2)"
	err := until(ctx, func() (bool, error) { // The postmaster hears of the promotion last.
		_, err := d.pool.Exec(ctx, shielded+`create schema if not exists tenure;
			create table if not exists tenure.epoch (token bigint not null, shard text not null) with (vacuum_truncate = off);`+store, token, d.shard)
		if sqlState(err) == "57P03" || sqlState(err) == "25006" {
			return false, nil
		}
		return true, err
	})
	if sqlState(err) == "55000" { // A publication has the table.
		_, err = d.pool.Exec(ctx, shielded+"alter table tenure.epoch replica identity full;"+store, token, d.shard)
	}
	return err
}
