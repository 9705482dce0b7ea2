package postgres

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"

	"tenure/client"
	"tenure/internal/database"
)

const (
	// forkNote keeps the evidence of a fork that the server's next start would erase. A rebuild removes it.
	forkNote = "tenure.forked"
	// adoption is made by an operator, to have forked data taken as if it were from before Tenure. A promotion removes it.
	adoption = "tenure.adopt"
)

var (
	errDown    = errors.New("PostgreSQL is not running")
	errMuddled = errors.New("the server at the URL is not the one that runs in data-dir")
)

// A sight is an observation, and what it was made from.
type sight struct {
	database.Observation
	extent
	signer signature
}

func (d *driver) Observe(ctx context.Context, quorum client.Quorum) (database.Observation, error) {
	var seen sight
	looked := false
	err := d.visit(ctx, quorum, func(conn session, flaw error) (err error) {
		seen, err = d.look(ctx, conn, flaw)
		looked = true
		return cmp.Or(err, seen.checkWhole())
	})
	if !looked && !errors.Is(err, database.ErrUnsuitable) {
		var unread error
		seen, unread = d.look(ctx, nil, nil)
		err = cmp.Or(d.server.checkUnlogged(), unread, err)
	}
	return seen.Observation, err
}

// admit looks at the replica over the session that will act, and asks the guard.
func (d *driver) admit(ctx context.Context, conn session, flaw error, act database.Act) (sight, error) {
	seen, err := d.look(ctx, conn, flaw)
	if err != nil {
		return seen, err
	}
	return seen, d.guard.Admit(act, seen.Observation)
}

// visit gives do a session with the server of the data directory, and any flaw in its settings.
//
// A standby that has replayed all its WAL may still take no session until it has more, as after a transaction with many savepoints, or if
// its dead primary had a catalog locked. Only a promotion ends that, so do is then given nil.
func (d *driver) visit(ctx context.Context, quorum client.Quorum, do func(conn session, flaw error) error) error {
	greeting, giveUp := context.WithCancel(ctx)
	defer giveUp()
	defer time.AfterFunc(moment, func() {
		_ = until(greeting, func() (bool, error) { return d.server.isStarved(), nil }) // Otherwise the visit is over.
		giveUp()
	}).Stop()
	var flaw error
	conn, err := d.pool.Acquire(greeting)
	if err == nil {
		defer conn.Release()
		err = d.checkSession(greeting, conn)
	}
	if err == nil {
		flaw, err = d.server.findFlaw(greeting, conn, len(d.confirmers(quorum)) > 0, len(quorum.Members))
	}
	_, unnamable := d.standbyNames(quorum)
	switch {
	case err == nil:
		return do(conn, cmp.Or(unnamable, flaw))
	case errors.Is(err, errMuddled):
		return fmt.Errorf("%w: %w, %s; name this machine's own server, with no proxy in between", database.ErrUnsuitable, err, d.server.dir)
	case sqlState(err) == "42501":
		return unsuitable("the URL's user must be a superuser")
	case strings.HasPrefix(sqlState(err), "28"):
		return fmt.Errorf("%w: %w", database.ErrUnsuitable, err)
	case (sqlState(err) == "57P03" || isBusy(err) || greeting.Err() != nil && ctx.Err() == nil) && d.server.isStarved():
		return do(nil, unnamable)
	}
	return err
}

// checkSession fails unless the session is a process of our own server. Another machine's may have the same path, and a process of that id.
func (d *driver) checkSession(ctx context.Context, conn session) error {
	var pid int
	var lockFile string
	if err := conn.QueryRow(ctx, "select pg_backend_pid(), pg_read_file('postmaster.pid')").Scan(&pid, &lockFile); err != nil {
		return err
	}
	identity := lockFile[:strings.LastIndex(strings.TrimSpace(lockFile), "\n")+1] // The last line is its state, which changes.
	if d.server.owns(pid) && strings.HasPrefix(d.server.lockFile(), identity) {
		return nil
	}
	_, err := conn.Exec(ctx, "select") // It may have ended just now.
	return cmp.Or(err, errMuddled)
}

// look reads the files. It needs a session only for data that the release before has led.
func (d *driver) look(ctx context.Context, conn session, flaw error) (seen sight, err error) {
	seen.extent, err = d.server.extent(ctx)
	if errors.Is(err, errNoData) {
		if unmounted := d.server.checkMounted(); unmounted != nil {
			return seen, unmounted
		}
		seen.Data = database.Empty
	}
	if err != nil && err != errNoCheckpoint {
		return seen, err
	}
	var signed bool
	if seen.signer, signed = seen.history.lastSignature(); seen.timeline > 1 && (!signed || seen.signer.shard == "") {
		if conn == nil {
			return seen, cmp.Or(err, database.ErrUnknown)
		}
		if seen.signer, signed, err = consultTable(ctx, conn, seen.history, seen.last.end); err != nil {
			return seen, err
		}
	}
	seen.Observation = database.Observation{
		Data: database.Led, Shard: seen.signer.shard, Reach: client.Position{Epoch: seen.signer.token, Offset: seen.last.end},
		Primary: d.server.isPrimary(), Flaw: flaw,
	}
	if seen.signer.token == 0 || d.server.has(adoption) {
		seen.Data, seen.Reach.Epoch = database.Unled, 0
	} else if how := d.findFork(seen, signed); how != "" {
		seen.Fork = fmt.Errorf("%w; if no sound replica is left, see \"Forked data\" in the manual's page on PostgreSQL", errors.New(how))
	}
	return seen, err
}

// findFork says how led data has got WAL that no holder wrote, if it has.
func (d *driver) findFork(seen sight, signed bool) string {
	note, _ := os.ReadFile(d.server.path(forkNote)) // As a rule there is none.
	switch owner := d.server.configured()["tenure.node"]; {
	case len(note) > 0:
		return strings.TrimSpace(string(note))
	case !signed:
		return fmt.Sprintf("its timeline %d was begun by a promotion that was not Tenure's", seen.timeline)
	case seen.wasReset():
		return "its WAL has been reset"
	case !seen.control.State.wasStandbys() && seen.signer.node != "" && owner != "" && owner != seen.signer.node:
		return fmt.Sprintf("it has run as a primary on the timeline of %s", seen.signer.node)
	}
	return ""
}

// consultTable completes a history's last signature from tenure.epoch. The release before signed with no shard's name, and lost its
// signature to a restore_command. A promotion by hand leaves the table as it was, and a restored dump can only set it back.
//
// The server must have replayed up to end for the table to show that a timeline is no holder's.
func consultTable(ctx context.Context, conn session, h history, end uint64) (last signature, signed bool, err error) {
	last, signed = h.lastSignature()
	var stored signature
	var replayed bool
	if err := conn.QueryRow(ctx, "select not pg_is_in_recovery() or pg_last_wal_replay_lsn() - '0/0' >= $1", end).Scan(&replayed); err != nil {
		return last, false, err
	}
	const undefinedTable = "42P01"
	switch err := conn.QueryRow(ctx, "select token, shard from tenure.epoch").Scan(&stored.token, &stored.shard); {
	case err != nil && sqlState(err) != undefinedTable && !errors.Is(err, pgx.ErrNoRows):
		return last, false, err
	case signed:
		last.shard = cmp.Or(last.shard, stored.shard)
		return last, true, nil
	case !replayed && stored.token <= last.token:
		return last, false, database.ErrUnknown
	case stored.token > last.token:
		return stored, true, nil
	}
	last.shard = cmp.Or(last.shard, stored.shard)
	return last, false, nil
}
