package postgres

import (
	"cmp"
	"context"
	"errors"

	"tenure/client"
	"tenure/internal/database"
)

// Position waits for a server that is starting, since it may have been demoted and have the last writes. There are two exceptions. In a
// reading for a vacancy, the other replicas would have to wait too. And after an orderly shutdown, the files already say all.
func (d *driver) Position(ctx context.Context, vacant bool) (position client.Position, err error) {
	gaveUp := until(ctx, func() (bool, error) {
		if err := d.start(ctx); err != nil {
			if _, refusal := d.admit(ctx, nil, nil, database.Act{Purpose: database.ToRead}); errors.Is(refusal, database.ErrForked) {
				return false, refusal
			}
			return false, err
		}
		if !vacant && d.demoted.Load() && d.server.isStarting() {
			if position, err = d.read(ctx, nil, false); err == nil {
				return true, nil
			}
		}
		if vacant { // Even one that takes no session must stop receiving.
			if err := d.sealOwn(ctx); err != nil {
				return false, err
			}
		}
		err = d.visit(ctx, client.Quorum{}, func(conn session, _ error) (err error) {
			d.demoted.Store(false)
			position, err = d.read(ctx, conn, vacant)
			return err
		})
		return vacant || !isAway(err) && err != database.ErrUnknown, nil
	})
	return position, cmp.Or(gaveUp, err)
}

var errPrimary = errors.New("the server is a primary, and has no lease")

// sealOwn begins a standby's seal, unless the files show the data to be another shard's.
func (d *driver) sealOwn(ctx context.Context) error {
	if d.server.isPrimary() {
		return errPrimary
	}
	if _, err := d.admit(ctx, nil, nil, database.Act{Purpose: database.ToDemote}); errors.Is(err, database.ErrOtherShard) {
		return err
	}
	return d.server.beginSeal()
}

func (d *driver) read(ctx context.Context, conn session, vacant bool) (position client.Position, err error) {
	if vacant {
		if err := d.server.awaitSeal(ctx, conn); err != nil {
			return position, err
		}
	}
	seen, err := d.admit(ctx, conn, nil, database.Act{Purpose: database.ToRead})
	switch {
	case err != nil:
		return position, err
	case !seen.Primary && vacant:
		return seen.Reach, cmp.Or(seen.checkWhole(), d.server.checkUnreplayed(ctx, conn, seen.extent))
	case !seen.Primary:
		return seen.Reach, seen.checkWhole()
	case vacant || conn == nil:
		return position, errPrimary
	}
	seen.Reach.Offset, err = commitWith(ctx, conn, d.confirmers(*d.quorum.Load()))
	return seen.Reach, err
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
