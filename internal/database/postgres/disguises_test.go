//go:build linux && acceptance

package postgres

import (
	"errors"
	"testing"

	"tenure/internal/database"
	"tenure/verify/known"
)

// writeByHand runs a server that is down as a primary, with no session but this one.
func (r *replica) writeByHand(statements string) {
	r.run("sh", "-c", "rm -f data/standby.signal; printf '"+statements+"' | postgres --single -c synchronous_commit=local -D data postgres; touch data/standby.signal")
}

// forkAndStart leaves no sign in pg_control that the standby has run as a primary.
func (r *replica) forkAndStart(statements string) {
	r.stop()
	r.writeByHand(statements)
	r.run("/bin/sh", "-c", r.server.startCommand)
}

func TestAcceptanceAForkThatWasStartedByHandIsNotConnected(t *testing.T) {
	a, b, c := trio(t)
	b.position(true)
	b.forkAndStart(`create table mine ()\n`)
	a.exec("create table filler as select generate_series(1, 10000)", "insert into t values (1)")
	a.cutOff(c)
	c.forkAndStart(`create table mine as select generate_series(1, 10000)\n`)
	for _, r := range []*replica{b, c} { // One is behind the holder, and the other is ahead.
		if err := r.follow(a); !errors.Is(err, database.ErrNeedsRebuild) {
			t.Fatalf("%s's following gave %v", r.node, err)
		}
		r.requireFork()
	}
	b.rebuild(a)
	b.awaitRows("1")
}

func TestAcceptanceAForkThatWasStartedByHandGivesNoPosition(t *testing.T) {
	bug := known.Bug(t, "pg-fork-started-by-hand")
	a, b, _ := trio(t)
	b.position(true)
	b.forkAndStart(`create table mine as select generate_series(1, 10000)\n`)
	a.exec("insert into t values (1)")
	a.crash()
	if position, err := b.Position(b.ctx, true); err == nil {
		bug.Errorf("b lacks a confirmed row, and offers %v", position)
	} else if !errors.Is(err, database.ErrForked) {
		t.Error(err)
	}
}

func TestAcceptanceAResetIsAForkThoughItsRecordHasBeenRecycled(t *testing.T) {
	bug := known.Bug(t, "pg-reset-is-recycled")
	a, _, _ := trio(t)
	a.stop()
	a.run(bin+"pg_resetwal", "data")
	a.writeByHand(`select pg_drop_replication_slot(slot_name) from pg_replication_slots\nselect pg_switch_wal()\ncheckpoint\nselect pg_switch_wal()\ncheckpoint\n`)
	if position, err := a.Position(a.ctx, false); err == nil {
		bug.Errorf("a has been reset, and offers %v", position)
	} else if !errors.Is(err, database.ErrForked) {
		t.Error(err)
	}
}

func TestAcceptanceAReplacedMachineConfirmsNothingThoughNoSlotIsFree(t *testing.T) {
	bug := known.Bug(t, "pg-link-is-not-exclusive")
	a, b, c := trio(t, "max_replication_slots = 0")
	c.position(true)
	c.node, c.guard = "b", b.guard // It takes b's place, and b's server runs on.
	c.check(c.follow(a))
	c.position(true)
	a.await("(select count(*) from pg_stat_replication where state <> 'startup') <= 1")
	if a.pool.QueryRow(a.ctx, "select from pg_stat_replication where sync_state = 'quorum'").Scan() == nil {
		a.exec("insert into t values (1)")
		bug.Errorf("the machine that was replaced has confirmed a commit")
	}
}
