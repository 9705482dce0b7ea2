//go:build linux && acceptance

package postgres

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"tenure/client"
	"tenure/internal/database"
	"tenure/verify/known"
)

const waiting = "exists (select from pg_stat_activity where wait_event = 'SyncRep')"

// begin runs a statement in the background.
func (r *replica) begin(statement string) (*pgx.Conn, chan error) {
	return r.beginOn(r.connect(), statement)
}

func (r *replica) beginOn(conn *pgx.Conn, statement string) (*pgx.Conn, chan error) {
	ended, over := make(chan error, 1), make(chan struct{})
	ctx, cancel := context.WithCancel(r.ctx)
	go func() {
		defer close(over)
		ended <- second(conn.Exec(ctx, statement))
	}()
	r.t.Cleanup(func() { cancel(); <-over })
	return conn, ended
}

// confirmsAlone is for a primary that no member follows.
func (r *replica) confirmsAlone() bool {
	conn, ended := r.begin("insert into t values (9)")
	r.retry(func() error {
		if len(ended) > 0 {
			return nil
		}
		return r.pool.QueryRow(r.ctx, "select from pg_stat_activity where wait_event = 'SyncRep' and pid = $1", conn.PgConn().PID()).Scan()
	})
	return len(ended) > 0 && <-ended == nil
}

// cutOff leaves a primary with no standby.
func (r *replica) cutOff(standbys ...*replica) {
	for _, standby := range standbys {
		standby.position(true)
	}
	r.await("not exists (select from pg_stat_replication where state <> 'startup')")
}

func TestAcceptanceResettingAllSettingsLiftsNoQuorum(t *testing.T) {
	a, b, c := trio(t)
	a.cutOff(b, c)
	a.exec("alter system reset all", "select pg_reload_conf()")
	a.await("current_setting('synchronous_standby_names') !~ 'ANY'")
	if a.confirmsAlone() {
		t.Error("a commit was confirmed with no standby")
	}
	a.exec("alter system set fsync = off", "alter system set client_min_messages = error", "select pg_reload_conf()")
	a.run("rm", "data/standby.signal")
	b.check(b.follow(a))
	a.retry(func() error {
		a.check(a.Check(a.ctx))
		return a.pool.QueryRow(a.ctx, `select where current_setting('fsync')::bool and current_setting('synchronous_standby_names') ~ 'ANY'
			and current_setting('client_min_messages') = 'warning'`).Scan()
	})
	if a.exec("insert into t values (1)"); !a.server.has("standby.signal") {
		t.Error("the primary would start again as one")
	}
}

func TestAcceptanceNoSettingLetsAPrimaryConfirmAlone(t *testing.T) {
	bug := known.Bug(t, "pg-overridden-quorum")
	a, b, c := trio(t)
	a.cutOff(b, c)
	a.exec("alter system set synchronous_standby_names = ''", "select pg_reload_conf()")
	a.await("current_setting('synchronous_standby_names') = ''")
	if a.confirmsAlone() {
		bug.Errorf("a commit was confirmed with no standby, before the next check")
	}
	if err := a.Check(a.ctx); !errors.Is(err, database.ErrAlone) || a.confirmsAlone() {
		t.Errorf("the check gave %v, or has not put the quorum back", err)
	}
}

func TestAcceptanceNeitherACopyNorAReplacedMachineConfirmsInAMembersName(t *testing.T) {
	a, b, c := trio(t)
	a.write("pg_hba.conf", "local all all trust\nhost all,replication all 127.0.0.0/8 trust\n")
	a.server.reload()
	c.crash()
	c.run("sh", "-c", "rm -r data; pg_basebackup -h "+b.host+" -p 15432 -U postgres -D data -c fast")
	c.run("/bin/sh", "-c", c.server.startCommand)
	c.retry(func() error { return c.command(c.ctx, "grep", "-q", "is active for PID", "log").Run() })
	c.stop()
	c.node, c.guard = "b", b.guard // It takes b's place, and b's server runs on.
	c.check(c.follow(a))
	b.retry(func() error { return b.command(b.ctx, "grep", "-q", "replication slot .* does not exist", "log").Run() })
	if a.cutOff(c); a.confirmsAlone() {
		t.Error("the machine that was replaced has confirmed a commit")
	}
	a.retry(func() error {
		a.check(a.Check(a.ctx))
		return a.pool.QueryRow(a.ctx, "select where not exists (select from pg_replication_slots)").Scan()
	})
}

func TestAcceptanceNoSessionIsConfirmedWithoutAStandby(t *testing.T) {
	bug := known.Bug(t, "pg-quorum-is-undercut")
	a, b, c := trio(t)
	a.cutOff(b, c)
	a.exec(alone, "alter role all set synchronous_commit = local")
	if a.check(a.Check(a.ctx)); a.confirmsAlone() {
		bug.Errorf("a commit was confirmed with no standby")
	}
}

// No setting that PostgreSQL offers keeps such a row from being shown.
func TestAcceptanceNoRetryIsConfirmedByACancelledCommit(t *testing.T) {
	bug := known.Bug(t, "pg-cancelled-commit")
	a, b, c := trio(t, "synchronous_commit = remote_apply", "exit_on_error = on", "max_prepared_transactions = 1")
	a.exec("create unique index on t (id)")
	a.cutOff(b, c)
	cancel := func(statement string) {
		_, ended := a.begin(statement)
		a.await(waiting)
		a.exec("select pg_cancel_backend(pid) from pg_stat_activity where wait_event = 'SyncRep'")
		<-ended
	}
	cancel("begin; insert into t values (2); prepare transaction 'two'")
	a.await("not exists (select from public.t)") // A commit in two phases shows nothing before a standby has its rows.
	const insert = "insert into t values (1) on conflict do nothing"
	cancel(insert)
	_, retried := a.begin(insert)
	a.retry(func() error {
		if len(retried) > 0 {
			return nil
		}
		return a.pool.QueryRow(a.ctx, "select where "+waiting).Scan()
	})
	if len(retried) > 0 && <-retried == nil {
		bug.Errorf("the retry has succeeded, and no standby has the row")
	}
}

func TestAcceptanceADemotionConfirmsNoRetry(t *testing.T) {
	a, b, c := trio(t)
	a.exec("create unique index on t (id)")
	a.cutOff(b, c)
	var retries []chan error
	var older []*pgx.Conn // The postmaster signals the newest session first.
	for range 30 {
		older = append(older, a.connect())
	}
	for id := range 30 {
		insert := fmt.Sprintf("insert into t values (%d) on conflict do nothing", id)
		a.begin(insert)
		a.await(fmt.Sprint("(select count(*) from pg_stat_activity where wait_event = 'SyncRep') > ", id))
	}
	for id := range 30 {
		_, ended := a.beginOn(older[id], fmt.Sprintf("insert into t values (%d) on conflict do nothing", id))
		retries = append(retries, ended)
	}
	a.await("(select count(*) from pg_stat_activity where wait_event_type = 'Lock') = 30")
	a.demote()
	for id, ended := range retries {
		if <-ended == nil {
			t.Errorf("the retry of %d has succeeded, and no standby has the row", id)
		}
	}
}

func TestAcceptanceAnotherServerAtTheURLIsNotBelieved(t *testing.T) {
	a, b, c := trio(t)
	own := c.pool
	defer func() { c.pool = own }()
	c.pool = b.pool
	for _, err := range []error{c.examine(), second(c.Position(c.ctx, true)), c.Follow(c.ctx, a.holder())} {
		if !errors.Is(err, database.ErrUnsuitable) {
			t.Errorf("with b's server at its URL, c gave %v", err)
		}
	}
}

func TestAcceptanceUnloggedRowsAreDeletedOnlyOnTheOperatorsWord(t *testing.T) {
	t.Parallel()
	a, _, _ := founders(t)
	a.run("sh", "-c", "echo 'create unlogged table u as select 1' | postgres --single -D data postgres")
	a.demote()
	if err := a.examine(); !errors.Is(err, database.ErrUnsuitable) || !strings.Contains(err.Error(), "unlogged") || a.server.has("standby.signal") {
		t.Errorf("its examination gave %v", err)
	}
	a.write("data/standby.signal", "")
	a.position(false)
}

func TestAcceptanceSettingsThatWouldStopAFailoverAreNamedOrOvercome(t *testing.T) {
	a, b, c := trio(t)
	c.exec("alter system set recovery_min_apply_delay = '1h'", "select pg_reload_conf()")
	b.exec("alter system set recovery_target_name = 'old'")
	b.stop()
	b.check(b.follow(a))
	c.await("current_setting('recovery_min_apply_delay') = '1h'")
	for r, setting := range map[*replica]string{b: "recovery_target_name", c: "recovery_min_apply_delay"} {
		if err := r.examine(); !errors.Is(err, database.ErrUnsuitable) || !strings.Contains(err.Error(), setting) {
			t.Errorf("with %s, the examination gave %v", setting, err)
		}
	}
	a.exec("insert into t values (1)", "alter system set max_connections = 150", "select pg_create_physical_replication_slot('reader', true)")
	a.demote()
	c.promote(2, a) // The delay holds up neither its reading nor its promotion.
	c.awaitRows("1")
	a.retry(func() error {
		return errors.Join(a.follow(c), a.pool.QueryRow(a.ctx, "select where not exists (select from pg_replication_slots where slot_name = 'reader')").Scan())
	})
	c.exec("alter system reset recovery_min_apply_delay")
	c.demote()
	a.promote(3, c)
	a.exec("insert into t values (2)")
	c.awaitRows("1 2")
	c.await("current_setting('max_connections') = '150'")
}

func TestAcceptanceAServerThatTakesNoSessionIsReadAndPromoted(t *testing.T) {
	a, b, c := trio(t)
	a.check(second(a.connect().Exec(a.ctx, "begin;"+strings.Repeat("savepoint s; insert into t values (9);", 70))))
	a.exec("checkpoint", "insert into t values (1)")
	a.cutOff(b, c)
	a.crash()
	a.position(true)
	if err := a.pool.Ping(a.ctx); sqlState(err) != "57P03" {
		t.Fatalf("a session gave %v, so the test shows nothing", err)
	}
	a.retry(a.examine)
	a.promote(2, b, c)
	b.awaitRows("1")
}

func TestAcceptanceAShardFailsOverThoughTheDeadPrimaryHadACatalogLocked(t *testing.T) {
	a, b, c := trio(t)
	writer := a.connect()
	a.check(second(writer.Exec(a.ctx, "insert into t values (1)")))
	a.check(second(a.connect().Exec(a.ctx, "begin; lock pg_class, pg_proc")))
	a.check(second(writer.Exec(a.ctx, "insert into t values (2)")))
	a.crash()
	b, c = furthestFirst(b, c)
	b.promote(2, c)
	c.awaitRows("1 2")
}

func TestAcceptanceAPrimaryThatIsRecoveringFromACrashIsStopped(t *testing.T) {
	a, _, _ := trio(t)
	pid := a.server.postmaster()
	a.check(syscall.Kill(int(a.connect().PgConn().PID()), syscall.SIGKILL))
	a.await("pg_is_in_recovery()")
	signalAll([]int{pid}, syscall.SIGSTOP) // Its shutdown never ends, and it looks like a standby.
	ctx, cancel := context.WithTimeout(a.ctx, time.Second)
	defer cancel()
	_ = a.server.stop(ctx, pid) // On a busy machine the kill may take longer than that to show.
	a.check(until(a.ctx, func() (bool, error) { return !a.server.owns(pid), nil }))
}

func TestAcceptanceFollowingAgainDisturbsNothing(t *testing.T) {
	a, b, _ := trio(t)
	holder := a.holder()
	a.write("pg_hba.conf", "local all all trust\n") // It could make no new connection to the holder.
	a.server.reload()
	a.retry(func() error {
		if conn, err := b.login.with(settings{"host": a.host}).replicate(b.ctx); err == nil {
			return errors.Join(errors.New("it still can"), conn.Close(b.ctx))
		}
		return nil
	})
	b.retry(func() error { return errors.Join(a.Check(a.ctx), b.Follow(b.ctx, holder)) })
}

func TestAcceptanceAChangedPassfileIsReadAgain(t *testing.T) {
	a, _, _ := trio(t)
	l := login{keywords: a.login.keywords.with(settings{"host": a.host, "passfile": a.home + "/passfile"})}
	a.check(os.WriteFile(a.home+"/passfile", []byte("*:*:*:*:old\n"), 0o600))
	pool := must(l.pool())
	defer pool.Close()
	a.exec("alter role postgres password 'new'")
	a.check(os.WriteFile(a.home+"/passfile", []byte("*:*:*:*:new\n"), 0o600))
	a.check(pool.Ping(a.ctx))
}

func TestAcceptanceAPrimaryThatCannotBeCheckedForWantOfAConnectionIsBusy(t *testing.T) {
	t.Parallel()
	a, _, _ := founders(t)
	a.check(a.Promote(a.ctx, a.promotion(1, client.Quorum{})))
	a.retry(func() error {
		a.pool.Reset()
		for {
			conn, err := pgx.Connect(a.ctx, "user=postgres port=15432 passfile=/dev/null host="+a.home)
			if err != nil {
				break
			}
			t.Cleanup(func() { conn.Close(context.Background()) })
		}
		if err := a.Check(a.ctx); !errors.Is(err, database.ErrBusy) { // One of our own connections may have been slow to end.
			return fmt.Errorf("the check gave %w", err)
		}
		return nil
	})
}
