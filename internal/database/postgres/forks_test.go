//go:build linux && acceptance

package postgres

import (
	"errors"
	"fmt"
	"os"
	"strings"
	"testing"

	"tenure/client"
	"tenure/internal/database"
)

// archived returns the settings of an archive that all of a test's servers share.
func archived(t *testing.T, before string) []string {
	dir := t.TempDir()
	return []string{"archive_mode = on", fmt.Sprintf("archive_command = 'test ! -f %s/%%f && cp %%p %[1]s/%%f'", dir),
		fmt.Sprintf("restore_command = '%s cp %s/%%f %%p'", before, dir)}
}

func (r *replica) stop() { r.run(bin+"pg_ctl", "stop", "-D", "data") }

func (r *replica) requireFork() {
	r.t.Helper()
	for range 2 { // The evidence must outlast a restart.
		r.demote()
		if position, err := r.Position(r.ctx, false); !errors.Is(err, database.ErrForked) {
			r.t.Fatalf("%s gave %v and %v", r.node, position, err)
		}
		r.crash()
	}
}

func TestAcceptanceNoStatementChangesTheEpochOrStopsAPromotion(t *testing.T) {
	a, b, c := trio(t, "wal_level = logical")
	a.exec("update tenure.epoch set token = 77, shard = 'carts'", "create publication feed for all tables", "insert into t values (1)")
	b.awaitRows("1")
	if seen := must(b.Observe(b.ctx, twoOfThree)); seen.Reach.Epoch != 1 || seen.Shard != "orders" {
		t.Errorf("b is seen as %+v", seen)
	}
	a.demote()
	b.promote(2, a, c)
	c.await("(select token from tenure.epoch) = 2")
	b.exec("drop table tenure.epoch", "create view tenure.epoch as select 1")
	b.demote()
	c.promote(3, a, b)
	if position := a.position(false); position.Epoch != 3 {
		t.Errorf("a is at %v", position)
	}
}

// That release signed with the token alone, and not at all if a restore_command found the history in an archive.
func TestAcceptanceWhatTheReleaseBeforeStoredIsLedOn(t *testing.T) {
	a, b, c := trio(t)
	for _, old := range []string{"", "# The next timeline is that of token 1.\n"} {
		for _, r := range []*replica{a, b, c} {
			_, rest, _ := strings.Cut(string(must(r.server.history(2))), "\n1\t")
			r.write("data/pg_wal/00000002.history", old+"\n1\t"+rest)
		}
		b.await("(select token from tenure.epoch) = 1")
		if seen := must(b.Observe(b.ctx, twoOfThree)); seen.Reach.Epoch != 1 || seen.Shard != "orders" || seen.Fork != nil {
			t.Errorf("with %q, b is seen as %+v", old, seen)
		}
		b.position(true)
		b.check(b.follow(a))
	}
	c.position(true)
	c.run(bin+"pg_ctl", "promote", "-D", "data")
	c.requireFork()
	a.demote()
	b.promote(2, a)
	c.retry(func() error { // Its table must be read to tell whose data it has.
		c.demote()
		if err := c.examine(); !errors.Is(err, database.ErrForked) {
			return fmt.Errorf("it is not seen as a fork: %w", err)
		}
		return nil
	})
	c.rebuild(b)
}

func TestAcceptanceAStandbyThatIsPromotedOrWrittenToByHandIsAFork(t *testing.T) {
	a, b, c := trio(t)
	b.run(bin+"pg_ctl", "promote", "-D", "data")
	b.requireFork()
	b.rebuild(a)
	c.stop()
	c.run("sh", "-c", "rm data/standby.signal; echo 'create table mine ()' | postgres --single -c synchronous_commit=local -D data postgres; touch data/standby.signal")
	c.requireFork()
	a.exec("insert into t select 1 from generate_series(1, 10000)", "delete from t", "insert into t values (1)")
	a.demote()
	b.promote(2, a)
	if !c.rebuild(b) {
		t.Error("it was rewound, though it had forked before the holder did")
	}
	c.awaitRows("1")
}

// The second half has the steps of docs/use/postgresql.md.
func TestAcceptanceAResetIsAForkUntilAnOperatorAdoptsIt(t *testing.T) {
	a, b, _ := trio(t)
	a.exec("insert into t values (1)")
	a.stop()
	a.run(bin+"pg_resetwal", "data")
	a.requireFork()
	a.check(a.endStarts())
	a.run("sh", "-c", "rm -f data/standby.signal; postgres --single -D data postgres </dev/null")
	a.write("data/"+adoption, "")
	if position := a.position(true); position.Epoch != 0 {
		t.Errorf("adopted data is at %v", position)
	}
	b.crash()
	b.run("rm", "-r", "data")
	a.check(a.Promote(a.ctx, a.promotion(2, client.Quorum{})))
	b.rebuild(a)
	b.awaitRows("1")
	if a.demote(); a.position(false).Epoch != 2 {
		t.Errorf("after its reign it is at %v", a.position(false))
	}
}

func TestAcceptanceAForkIsNotConnectedAndAHungArchiveStopsNoFailover(t *testing.T) {
	hung := t.TempDir() + "/hung"
	a, b, c := trio(t, archived(t, fmt.Sprintf("while [ -e %s ] && [ %%f != 00000004.history ]; do sleep 0.1; done;", hung))...)
	a.exec("insert into t values (1)", "checkpoint")
	a.position(false)
	b.position(true)
	c.position(true)
	a.exec(alone, "insert into t values (9)")
	a.crash()
	b, c = furthestFirst(b, c)
	b.promote(2, c)
	b.exec("select pg_switch_wal()")
	b.await("(select last_archived_wal ~ '^00000003[0-9A-F]{16}$' from pg_stat_archiver)")
	a.position(false)
	if err := a.follow(b); !errors.Is(err, database.ErrNeedsRebuild) || a.server.seal() == "" {
		t.Fatalf("the fork's following gave %v, and its settings are %v", err, a.server.configured())
	}
	a.rebuild(b)
	a.awaitRows("1")
	a.check(a.follow(b)) // It may have taken no session at the first.
	a.check(os.WriteFile(hung, nil, 0o600))
	b.demote()
	c.promote(3, a, b)
	a.awaitRows("1")
	if position := a.position(false); position.Epoch != 3 {
		t.Errorf("a is at %v", position)
	}
}

func TestAcceptanceAnArchiveStillServesAStandbyThatIsFarBehindAndABackup(t *testing.T) {
	a, b, c := trio(t, append(archived(t, ""), "wal_keep_size = 0")...)
	c.crash()
	c.run("sh", "-c", "rm -r data; pg_basebackup -h "+a.host+" -p 15432 -U postgres -D data -c fast -X none")
	c.check(c.follow(a))
	a.strand(b)
	for range 3 {
		a.exec("insert into t values (1)", "select pg_switch_wal()")
		a.position(false)
		a.await("not exists (select from pg_ls_archive_statusdir() where name ~ 'ready')")
		a.exec("checkpoint")
	}
	b.check(b.follow(a))
	b.awaitRows("1 1 1")
}

func TestAcceptanceDataFromOneImageThatHasGoneItsOwnWayIsLeftAlone(t *testing.T) {
	t.Parallel()
	a, b, _ := founders(t)
	for _, r := range []*replica{a, b} {
		r.run("sh", "-c", "echo 'create table "+r.node+" as select 1' | postgres --single -D data postgres")
	}
	a.run("sh", "-c", "echo 'create table more as select 1' | postgres --single -D data postgres")
	a.check(a.Promote(a.ctx, a.promotion(1, client.Quorum{})))
	b.position(false)
	if err := b.follow(a); !errors.Is(err, database.ErrForeign) {
		t.Errorf("its following gave %v", err)
	}
	if _, err := b.PrepareRebuild(b.ctx, a.holder()); !errors.Is(err, database.ErrForeign) {
		t.Errorf("its rebuild gave %v", err)
	}
}

func TestAcceptanceTheRebuildScriptChecksBothEnds(t *testing.T) {
	a, b, _ := trio(t)
	env := append(must(b.PrepareRebuild(b.ctx, a.holder())), "TENURE_HOLDER_ADDRESS="+a.host)
	b.run(bin+"initdb", "-N", "other")
	pid := b.server.postmaster()
	for _, wrong := range []string{"TENURE_SYSTEM_ID=1", "TENURE_DATA_DIR=" + b.home + "/other"} {
		cmd := b.command(b.ctx, "/bin/bash", "rebuild", b.home+"/data")
		cmd.Env = append(append(cmd.Env, env...), wrong)
		if printed, err := cmd.CombinedOutput(); err == nil || !strings.Contains(string(printed), "the shard's is") || b.server.postmaster() != pid {
			t.Errorf("with %s the script gave %v: %s", wrong, err, printed)
		}
	}
	b.shard = "carts"
	if _, err := b.PrepareRebuild(b.ctx, a.holder()); err == nil {
		t.Error("another shard's server passes for the holder's")
	}
}

func TestAcceptanceAStandbyWithDamagedWALThatItHasConfirmedGivesNoPosition(t *testing.T) {
	a, b, c := trio(t)
	for _, r := range []*replica{b, c} {
		r.exec("select pg_wal_replay_pause()")
		r.await("pg_get_wal_replay_pause_state() = 'paused'")
	}
	a.exec("insert into t values (1)")
	x := must(a.server.extent(a.ctx))
	a.exec("insert into t values (2)")
	led := a.position(false)
	for _, r := range []*replica{b, c} {
		r.await(fmt.Sprint("pg_last_wal_receive_lsn() - '0/0' >= ", led.Offset))
	}
	a.crash()
	c.position(false) // This one has read the record while it was sound.
	for _, r := range []*replica{b, c} {
		wal := must(r.server.readWAL(x.timeline, x.history))
		must(wal.record(x.last.start))
		f := must(os.OpenFile(wal.segment.Name(), os.O_WRONLY, 0))
		must(f.WriteAt([]byte("damaged!"), int64(x.last.start%wal.segmentSize)))
		wal.close()
		r.check(f.Close())
		if position, err := r.Position(r.ctx, true); err == nil || !strings.Contains(err.Error(), "damaged") {
			t.Errorf("%s has confirmed %v, and gave %v and %v", r.node, led, position, err)
		}
	}
}
