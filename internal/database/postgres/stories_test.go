//go:build linux && acceptance

package postgres

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"tenure/client"
	"tenure/internal/database"
)

const alone = "set synchronous_commit = local"

func TestAcceptanceADemotedPrimaryGivesItsFinalPositionAndFollowsWithNoRebuild(t *testing.T) {
	a, b, c := trio(t)
	a.exec("insert into t values (1)")
	before := a.position(false)
	a.server.startCommand = fmt.Sprintf("until [ -e %s/gate ]; do sleep 0.01; done; %s", a.home, a.server.startCommand)
	a.demote()
	early := a.position(false) // It need not wait for the start.
	a.write("gate", "")
	final := a.position(true)
	if final.Epoch != 1 || final.Offset <= before.Offset || b.position(true) != final {
		t.Fatalf("a led at %v and stopped at %v, and b is at %v", before, final, b.position(true))
	}
	if early != final {
		t.Fatalf("its shutdown gave %v, and its WAL ends at %v", early, final)
	}
	if stored := must(b.Observe(b.ctx, twoOfThree)).Shard; stored != "orders" {
		t.Errorf("b has the data of %q", stored)
	}
	a.crash()
	if a.write("data/postmaster.pid", ""); a.position(false) != final { // That is left by a kill at the very start.
		t.Errorf("a restart has moved a from %v to %v", final, a.position(false))
	}
	var readings sync.WaitGroup // These must not get in one another's way.
	for range 20 {
		readings.Go(func() {
			if position, err := a.Position(a.ctx, false); position != final {
				t.Errorf("one of many readings gave %v and %v", position, err)
			}
		})
	}
	readings.Wait()
	b.promote(2, a, c)
	b.exec("insert into t values (2)")
	a.awaitRows("1 2")
	if position := a.position(false); position.Epoch != 2 {
		t.Errorf("a follows at %v", position)
	}
	pid := a.server.postmaster()
	if a.demote(); a.server.postmaster() != pid {
		t.Error("a demotion has restarted a standby")
	}
}

func TestAcceptanceAPrimaryThatSomethingElseRestartsIsAStandby(t *testing.T) {
	a, b, c := trio(t)
	a.crash()
	a.retry(func() error { return a.command(a.ctx, "/bin/sh", "-c", a.server.startCommand).Run() })
	a.await("pg_is_in_recovery()")

	a.promote(2, b, c) // After a backend's crash it is the postmaster that restarts the rest.
	a.check(syscall.Kill(int(a.connect().PgConn().PID()), syscall.SIGKILL))
	a.await("pg_is_in_recovery()")
	if a.Check(a.ctx) == nil {
		t.Error("a standby passes the check")
	}
}

func TestAcceptanceNoWriteIsConfirmedBeforeAMemberHasTheToken(t *testing.T) {
	a, b, c := trio(t)
	a.demote()
	a.position(false)
	c.position(true)
	b.check(b.Promote(b.ctx, b.promotion(2, client.Quorum{Copies: 2, Members: []string{"a", "b"}})))
	c.check(c.follow(b)) // It is not a member.
	conn, written := b.connect(), make(chan error, 1)
	go func() { written <- second(conn.Exec(b.ctx, "insert into t values (1)")) }()
	b.await("exists (select from pg_stat_activity where wait_event = 'SyncRep')")
	b.check(b.Check(b.ctx))
	b.await("current_setting('synchronous_standby_names') = '" + nobody + "'")
	a.check(a.follow(b))
	b.check(until(b.ctx, func() (bool, error) { return len(written) > 0, b.Check(b.ctx) }))
	b.check(<-written)

	a.position(true)
	go func() { written <- second(conn.Exec(b.ctx, "insert into t values (2)")) }()
	b.await("exists (select from pg_stat_activity where wait_event = 'SyncRep')")
	if b.demote(); <-written == nil {
		t.Error("the demotion has confirmed a write that was waiting")
	}
}

// These are the steps of docs/use/postgresql.md.
func TestAcceptanceALimitIsLoweredOnThePrimaryFirst(t *testing.T) {
	a, b, c := trio(t)
	const lower = "alter system set max_connections = 50"
	a.demote()
	a.position(false)
	a.exec(lower)
	a.run(bin+"pg_ctl", "stop", "-D", "data")
	a.run("rm", "data/standby.signal")
	a.run("/bin/sh", "-c", a.server.startCommand)
	a.await("not pg_is_in_recovery() and current_setting('synchronous_standby_names') = '" + nobody + "'")
	a.demote()
	a.promote(2, b, c)
	a.exec("insert into t values (1)")
	b.awaitRows("1")
	b.exec(lower)
	b.run(bin+"pg_ctl", "stop", "-D", "data")
	b.check(b.follow(a))
	for _, r := range []*replica{a, b} {
		r.await("current_setting('max_connections') = '50'")
	}
}

func TestAcceptanceAStandbyThatHasLostWritesSinceItsOfferIsNotPromoted(t *testing.T) {
	a, b, c := trio(t)
	b.run(bin+"pg_basebackup", "-h", a.host, "-p", "15432", "-U", "postgres", "-D", "old", "-c", "fast")
	a.exec("insert into t values (1)")
	b.awaitRows("1")
	p := b.promotion(2, twoOfThree)
	b.crash()
	b.run("sh", "-c", "rm -r data && mv old data")
	b.position(true)
	if err := b.Promote(b.ctx, p); !errors.Is(err, database.ErrBehind) {
		t.Errorf("an old copy's promotion gave %v", err)
	}
	b.await("pg_is_in_recovery()")

	p = c.promotion(2, twoOfThree)
	p.Held = func() error { return os.ErrDeadlineExceeded }
	if err := c.Promote(c.ctx, p); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Errorf("a promotion with no lease gave %v", err)
	}
}

func TestAcceptanceAVacancyCountsWhatIsNotYetReplayedAndEndsTheStream(t *testing.T) {
	a, b, c := trio(t, "max_standby_streaming_delay = -1")
	a.exec("create table read (id int)", "alter role all set default_transaction_isolation = serializable")
	b.exec("begin isolation level read committed; select pg_wal_replay_pause(); commit")
	c.await("to_regclass('public.read') is not null")
	c.check(second(c.connect().Exec(c.ctx, "begin isolation level repeatable read; select from read")))
	a.exec("drop table read", "insert into t values (1)")
	led := a.position(false)
	for _, standby := range []*replica{b, c} {
		standby.await(fmt.Sprint("pg_last_wal_receive_lsn() - '0/0' >= ", led.Offset))
		if position := standby.position(true); position.Offset < led.Offset {
			t.Errorf("%s is at %v, and has received %v", standby.node, position, led)
		}
	}
	a.await("not exists (select from pg_stat_replication)")
	if err := a.Check(a.ctx); err != nil {
		t.Errorf("the check fails for want of standbys: %v", err)
	}
	if position, err := a.Position(a.ctx, false); !errors.Is(err, errNoStandby) {
		t.Errorf("a primary that nobody follows gave %v and %v", position, err)
	}
}

func TestAcceptanceAForkHasTheLowerEpochAndIsRewound(t *testing.T) {
	a, b, c := trio(t)
	a.exec("insert into t values (1)", "checkpoint")
	a.position(false)
	b.position(true)
	c.position(true)
	a.exec(alone, "insert into t select 9 from generate_series(1, 10000)")
	a.crash()
	b, c = furthestFirst(b, c)
	b.promote(2, c)
	b.exec("insert into t values (2)")
	if fork, holder := a.position(false), b.position(false); fork.Epoch != 1 || fork.Offset < holder.Offset {
		t.Fatalf("the fork is at %v, and the holder at %v", fork, holder)
	}
	if err := a.follow(b); !errors.Is(err, database.ErrNeedsRebuild) {
		t.Fatalf("the fork's following gave %v", err)
	}
	a.crash() // It has fetched a history that does not include its own WAL, and must start all the same.
	if a.rebuild(b) {
		t.Error("it was copied, and not rewound")
	}
	a.awaitRows("1 2")
}

func furthestFirst(a, b *replica) (first, second *replica) {
	if a.position(true).Offset < b.position(true).Offset {
		return b, a
	}
	return a, b
}

func TestAcceptanceTwoReignsOnOneTimelineAreToldApart(t *testing.T) {
	a, b, c := trio(t)
	a.demote()
	a.position(false)
	c.position(true)
	b.check(b.Promote(b.ctx, b.promotion(2, client.Quorum{})))
	b.exec("insert into t values (2)")
	b.demote()
	c.promote(3, a)
	c.exec("insert into t values (3)")
	ours, theirs := must(b.server.history(3)).endings(), must(c.server.history(3)).endings()
	if ours[1] != theirs[1] {
		t.Fatalf("the timelines begin at %v and %v, so the test shows nothing", ours, theirs)
	}
	b.position(false)
	if !b.rebuild(c) {
		t.Error("pg_rewind was believed")
	}
	b.awaitRows("3")
}

func TestAcceptanceAStandbyWhoseWALIsGoneOrThatIsEmptyIsCopied(t *testing.T) {
	a, b, c := trio(t, "wal_keep_size = 0")
	a.strand(b)
	for range 3 {
		a.exec("insert into t values (1)", "select pg_switch_wal()")
		a.position(false) // It waits until c is in the new file. The checkpoint would otherwise strand c too, and nobody would confirm.
		a.exec("checkpoint")
	}
	b.rebuild(a)
	b.awaitRows("1 1 1")
	c.position(true)
	if c.crash(); c.IsBlank() {
		t.Error("a standby that is only down passes for blank")
	}
	c.run("rm", "-r", "data")
	if c.demote(); !c.IsBlank() {
		t.Error("one with no data does not pass for blank")
	}
	c.rebuild(a)
	c.awaitRows("1 1 1")
}

func TestAcceptanceAStandbyThatMissesTwoFailoversUnderAnArchiveIsNotStranded(t *testing.T) {
	a, b, c := trio(t, "archive_mode = on", "archive_command = 'true'")
	c.position(true)
	a.demote()
	b.promote(2, a)
	b.demote()
	a.promote(3, b)
	a.exec("insert into t values (1)")
	if c.follow(a) != nil {
		c.rebuild(a)
	}
	c.awaitRows("1")
}

// A server reads its settings a little before it writes its id to a file. This one is made to look as if it were in between.
func TestAcceptanceAStandbyThatIsSealedJustAsItStartsStopsReceiving(t *testing.T) {
	a, b, _ := trio(t)
	b.run("mv", "data/postmaster.pid", ".")
	b.server.lastSeen.Store(0)
	b.check(b.server.beginSeal())
	b.run("mv", "postmaster.pid", "data")
	b.check(b.server.awaitSeal(b.ctx, nil))
	a.await("not exists (select from pg_stat_replication where application_name = 'b')")
	b.check(b.follow(a))
}

// Such a standby takes no session until it has been sent more WAL.
func TestAcceptanceAStandbyThatTakesNoSessionStillFollows(t *testing.T) {
	a, b, c := trio(t)
	a.check(second(a.connect().Exec(a.ctx, "begin;"+strings.Repeat("savepoint s; insert into t values (9);", 70))))
	a.exec("checkpoint", "insert into t values (1)")
	a.position(false)
	b, c = furthestFirst(b, c)
	a.crash()
	b.promote(2, c)
	b.exec("checkpoint")
	if a.follow(b) != nil { // It may have had a record more.
		a.rebuild(b)
	}
	a.awaitRows("1")
}

func TestAcceptanceAnotherDatabaseIsNeitherFollowedNorCopied(t *testing.T) {
	a, b, _ := trio(t)
	b.crash()
	b.run("rm", "-r", "data")
	b.initdb()
	b.position(false)
	if err := b.Follow(b.ctx, a.holder()); !errors.Is(err, database.ErrForeign) || !strings.Contains(err.Error(), "another database") {
		t.Errorf("following a stranger gave %v", err)
	}
	if _, err := b.PrepareRebuild(b.ctx, a.holder()); !errors.Is(err, database.ErrForeign) {
		t.Errorf("the rebuild of a stranger gave %v", err)
	}
}

func TestAcceptanceADemotionEndsAFrozenPrimaryAndIsNotFooledByRenamedData(t *testing.T) {
	a, b, c := trio(t)
	a.run("mv", "data", "renamed")
	if a.Demote(a.ctx) == nil {
		t.Error("a primary whose data has been renamed passes for demoted")
	}
	a.run("mv", "renamed", "data")
	a.exec("insert into t values (1)")
	before := a.position(false)
	pids := must(a.server.processes())
	for _, pid := range pids {
		_ = syscall.Kill(pid, syscall.SIGSTOP) // It may have ended.
	}
	ctx, cancel := context.WithTimeout(a.ctx, 4*time.Second)
	defer cancel()
	a.check(a.Demote(ctx))
	for _, pid := range pids {
		if a.server.owns(pid) {
			t.Errorf("process %d has outlived the demotion", pid)
		}
	}
	if after := a.position(false); after.Offset < before.Offset { // The cluster is not told of this restart.
		t.Errorf("the kill has moved it back from %v to %v", before, after)
	}
	a.promote(2, b, c)
	a.awaitRows("1")
}

func TestAcceptanceTheQuorumIsKeptInStep(t *testing.T) {
	a, b, c := trio(t)
	a.await(`current_setting('synchronous_standby_names') = 'ANY 1 ("b", "c")'`)
	b.position(true)
	c.position(true)
	a.check(a.SetQuorum(a.ctx, client.Quorum{}))
	a.exec("insert into t values (1)")
	a.check(a.SetQuorum(a.ctx, twoOfThree))
	conn, written := a.connect(), make(chan error, 1)
	go func() { written <- second(conn.Exec(a.ctx, "insert into t values (2)")) }()
	a.await("exists (select from pg_stat_activity where wait_event = 'SyncRep')")
	b.check(b.follow(a))
	a.check(<-written)

	a.exec("alter system set synchronous_standby_names = ''", "select pg_reload_conf()")
	a.await("current_setting('synchronous_standby_names') = ''")
	a.cutOff(b)
	if err := a.Check(a.ctx); !errors.Is(err, database.ErrAlone) {
		t.Errorf("the check of a primary that has waited for nobody gave %v", err)
	}
	conn = a.connect()
	go func() { written <- second(conn.Exec(a.ctx, "insert into t values (3)")) }()
	a.await("exists (select from pg_stat_activity where wait_event = 'SyncRep')")
	b.check(b.follow(a))
	a.check(<-written)
	for setting, value := range map[string]string{"synchronous_commit": "local", "fsync": "off"} {
		c.exec("alter system set "+setting+" = "+value, "select pg_reload_conf()")
		c.await("current_setting('" + setting + "') = '" + value + "'")
		if err := c.examine(); !errors.Is(err, database.ErrUnsuitable) || !strings.Contains(err.Error(), setting) {
			t.Errorf("with %s = %s, the examination gave %v", setting, value, err)
		}
		c.exec("alter system reset "+setting, "select pg_reload_conf()")
	}
}

func TestAcceptanceAPrimaryWhoseConnectionsAreAllTakenPassesItsCheck(t *testing.T) {
	a, _, _ := trio(t)
	for {
		conn, err := must(a.login.pool()).Acquire(a.ctx)
		if sqlState(err) == "53300" {
			break
		}
		a.check(err)
		defer conn.Hijack().Close(a.ctx)
	}
	a.check(a.Check(a.ctx))
}

func TestAcceptanceAStandbyIsReadThoughTheDeadPrimaryHadALock(t *testing.T) {
	a, b, _ := trio(t)
	a.check(second(a.connect().Exec(a.ctx, "begin; lock tenure.epoch")))
	a.exec("insert into t values (1)")
	b.awaitRows("1")
	a.crash()
	ctx, cancel := context.WithTimeout(b.ctx, 3*time.Second)
	defer cancel()
	if _, err := b.Position(ctx, true); err != nil {
		t.Errorf("the standby gives no position: %v", err)
	}
}
