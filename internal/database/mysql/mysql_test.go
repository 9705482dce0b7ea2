//go:build linux

package mysql

import (
	"context"
	"database/sql"
	"errors"
	"fmt"
	"net"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"tenure/client"
	"tenure/internal/database"
	"tenure/verify/known"
	"tenure/verify/lab/process"
	"tenure/verify/rig"
)

const password, shard = `se'cr"et\`, "örders/1"

var twoOfThree = client.Quorum{Members: []string{"a", "b", "c"}, Copies: 2}

// A replica is a real server with its driver.
type replica struct {
	*driver
	t               *testing.T
	name, host, dir string
	process         *process.Process
	// pool is an administrator's, and discards counts the reports that the guard has had.
	pool     *sql.DB
	discards atomic.Int32
}

func (r *replica) Admit(act database.Act, seen database.Observation) error {
	return database.Terms{Node: r.name, Shard: shard}.Admit(act, seen)
}

func (r *replica) Discarding(context.Context) error {
	r.discards.Add(1)
	return nil
}

func flags(dir string) []string {
	return []string{"--no-defaults", "--user=root", "--datadir=" + dir, "--tmpdir=" + dir, "--skip-name-resolve",
		"--innodb-log-file-size=8M", "--innodb-buffer-pool-size=16M"}
}

// TestMariaDB has the stories below, so that they share one installation.
func TestMariaDB(t *testing.T) {
	if _, err := exec.LookPath("mariadbd"); err != nil {
		t.Skip("mariadb-server is not installed")
	}
	empty := t.TempDir()
	users := exec.Command("mariadbd", append(flags(empty), "--bootstrap")...)
	users.Stdin = strings.NewReader(fmt.Sprintf("FLUSH PRIVILEGES;\nCREATE USER tenure IDENTIFIED BY %q;\nGRANT ALL ON *.* TO tenure WITH GRANT OPTION;\n"+
		"CREATE USER app;\nGRANT ALL ON app.* TO app;\nCREATE DATABASE app;\nCREATE TABLE app.written (n INT PRIMARY KEY);\n", password))
	if err := errors.Join(rig.Run(exec.Command("mariadb-install-db", append(flags(empty), "--skip-test-db")...)), rig.Run(users)); err != nil {
		t.Fatal(err)
	}
	t.Run("the first standby comes after two commits", func(t *testing.T) {
		t.Parallel()
		firstStandbyComesAfterTwoCommits(newReplica(t, "a", empty), newReplica(t, "b", empty))
	})
	t.Run("a blank standby comes after a failover and two commits", func(t *testing.T) {
		t.Parallel()
		blankStandbyComesAfterAFailoverAndTwoCommits(newReplica(t, "a", empty), newReplica(t, "b", empty), newReplica(t, "c", empty))
	})
	for name, story := range map[string]func(a, b, c *replica){
		"a standby counts what it has received":            standbyCountsWhatItHasReceived,
		"a standby that crashes keeps what it confirmed":   crashedStandbyKeepsWhatItConfirmed,
		"a standby that starts by itself is refused":       selfStarterIsRefused,
		"a standby answers for what it already has":        standbyAnswersForWhatItHas,
		"a promotion that is killed needs no rebuild":      killedPromotionNeedsNoRebuild,
		"a standby logs in just as its holder is promoted": standbyLogsInDuringThePromotion,
		"only a member confirms a write":                   onlyAMemberConfirms,
		"a commit that nobody answers is rolled back":      unansweredCommitIsRolledBack,
		"a primary that crashes keeps what it confirmed":   crashKeepsWhatWasConfirmed,
		"a crash in a promotion does not bar following":    crashInAPromotionBarsNoFollowing,
		"no write has the id that a server starts with":    noWriteHasTheFirstID,
		"a fork needs a rebuild":                           forkNeedsARebuild,
		"an old disk is refused, and then catches up":      oldDiskCatchesUp,
		"a lease resumes, and a quorum comes and goes":     leaseResumesAndQuorumChanges,
		"an unsuitable server is refused with the cure":    unsuitableServerIsRefused,
		"a long statement does not keep off the demotion":  longStatementIsEnded,

		"a demoted server confirms nothing":                demotedServerConfirmsNothing,
		"a harmless aside costs nothing":                   harmlessAsideCostsNothing,
		"any other aside is a fork, with a way out":        otherAsideIsAFork,
		"a replica without the old data does not follow":   blankStandbyDoesNotFollow,
		"a restored primary waits for its place":           restoredPrimaryWaitsForItsPlace,
		"a replay skips no domain":                         replaySkipsNoDomain,
		"an XA commit that is only logged is a fork":       loggedXACommitIsAFork,
		"a closed log leaves a gap that nobody crosses":    closedLogLeavesAGap,
		"a log that is reset ends the reign":               resetLogEndsTheReign,
		"a relay log is never dropped unreported":          relayLogIsNotDroppedUnreported,
		"a dump moves neither the token nor the name":      dumpMovesNothing,
		"a reader holds no failover up":                    readerHoldsNoFailoverUp,
		"settings are owned or allowed":                    settingsAreOwnedOrAllowed,
		"a cancel waits while commits do":                  cancelWaitsWhileCommitsDo,
		"a cancel from an open session confirms nothing":   cancelFromAnOpenSession,
		"a primary that is killed in DDL starts again":     primaryKilledInDDLStarts,
		"a crash in DDL does not bar a start":              crashInDDLBarsNoStart,
		"what an earlier release stored still works":       earlierReleasesRowWorks,
		"a retry that changes nothing waits for a standby": retryWaitsForAStandby,
		"a demotion cancels no commit":                     demotionCancelsNoCommit,
		"a temporary table outlasts a standby's restart":   temporaryTableOutlastsARestart,
		"a replaced machine confirms nothing":              replacedMachineConfirmsNothing,
		"a crash is a fork for other engines":              crashForksOtherEngines,
		"a damaged relay log is no torn end":               damagedRelayLogIsNoTornEnd,

		"a standby that has skipped writes is a fork":  skippingIsAFork,
		"the driver applies nothing under a filter":    nothingIsAppliedUnderAFilter,
		"domains that wait for each other are applied": domainsThatDeadlockAreApplied,
		"an applier that stops again is not following": applierThatStopsAgainFails,
		"a report on a standby is no fork":             reportIsNoFork,
		"what a server logs by itself is no fork":      serversOwnStatementIsNoFork,
		"an earlier release counts no aside":           earlierReleaseCountsNoAside,
		"a server with a pool of threads is found":     pooledServerIsFound,
		"a demotion waits for no rollback":             demotionWaitsForNoRollback,
		"a dropped account stays dropped":              droppedAccountStaysDropped,
		"a grant that waits keeps no standby out":      waitingGrantKeepsNoStandbyOut,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			a, b, c := newReplica(t, "a", empty), newReplica(t, "b", empty), newReplica(t, "c", empty)
			b.isOf("")
			a.lead(5, b, c)
			a.write(1)
			b.awaitRows(1)
			c.awaitRows(1)
			b.isOf(shard)
			story(a, b, c)
		})
	}
}

func newReplica(t *testing.T, name, from string) *replica {
	r := &replica{t: t, name: name, host: rig.Subnet() + "1", dir: t.TempDir()}
	r.driver = r.open(password)
	r.pool = r.login("tenure", password)
	r.must(os.CopyFS(r.dir, os.DirFS(from)))
	t.Cleanup(func() {
		r.kill()
		if log, _ := os.ReadFile(r.dir + "/log.err"); t.Failed() {
			t.Logf("%s logged:\n%s", r.host, log)
		}
	})
	r.start()
	return r
}

func (r *replica) open(password string) *driver {
	db, err := Open(database.Config{URL: &url.URL{Scheme: "mysql", Host: r.address(), User: url.UserPassword("tenure", password)}, Node: r.name, Shard: shard, Guard: r})
	r.must(err)
	r.t.Cleanup(db.Close)
	return db.(*driver)
}

func (r *replica) login(user, password string) *sql.DB {
	config := r.config.Clone()
	config.User, config.Passwd, config.DBName, config.Params = user, password, "", nil
	pool, err := connect(config)
	r.must(err)
	r.t.Cleanup(func() { pool.Close() })
	return pool
}

func (r *replica) address() string { return r.host + ":13306" }

func (r *replica) must(err error) {
	if r.t.Helper(); err != nil {
		r.t.Fatalf("%s: %v", r.host, err)
	}
}

func (r *replica) within(patience time.Duration) context.Context {
	ctx, cancel := context.WithTimeout(r.t.Context(), patience)
	r.t.Cleanup(cancel)
	return ctx
}

func (r *replica) ctx() context.Context { return r.within(time.Minute) }

// await returns once an expression is true.
func (r *replica) await(expression string) {
	r.t.Helper()
	ctx := r.ctx()
	for happened := false; !happened; time.Sleep(10 * time.Millisecond) {
		if err := r.pool.QueryRowContext(ctx, "SELECT "+expression).Scan(&happened); ctx.Err() != nil {
			r.t.Fatalf("%s: gave up waiting for %s: %v", r.host, expression, err)
		}
	}
}

func (r *replica) awaitRows(n int) {
	r.t.Helper()
	r.await(fmt.Sprintf("count(*) = %d FROM app.written", n))
}

func (r *replica) awaitStatement(state string) {
	r.t.Helper()
	r.await("count(*) > 0 FROM information_schema.processlist WHERE time_ms > 200 AND state LIKE '" + state + "'")
}

func (r *replica) start(more ...string) {
	r.launch(more...)
	r.await("1")
}

func (r *replica) launch(more ...string) {
	var err error
	r.process, err = rig.Start(exec.Command("mariadbd", append(append(flags(r.dir), strings.Fields("--bind-address="+r.host+
		" --port=13306 --socket=socket --log-error=log --read-only --skip-slave-start --slave-parallel-threads=4 --log-bin=bin --relay-log=relay --log-slave-updates --gtid-strict-mode"+
		" --init-rpl-role=SLAVE --sync-binlog=1 --sync-relay-log=1 --innodb-flush-log-at-trx-commit=3")...), more...)...), nil, nil)
	r.must(err)
}

func (r *replica) kill() {
	r.process.Signal(syscall.SIGKILL)
	r.process.Wait()
}

func (r *replica) exec(statement string, args ...any) error {
	_, err := r.pool.ExecContext(r.t.Context(), statement, args...)
	return err
}

func (r *replica) write(n int) {
	r.t.Helper()
	_, err := r.pool.ExecContext(r.ctx(), "INSERT INTO app.written VALUES (?)", n)
	r.must(err)
}

func (r *replica) position(vacant bool) client.Position {
	r.t.Helper()
	position, err := r.Position(r.ctx(), vacant)
	r.must(err)
	return position
}

func (r *replica) isOf(shard string) {
	r.t.Helper()
	if seen, err := r.Observe(r.ctx(), twoOfThree); seen.Shard != shard || err != nil {
		r.t.Fatalf("%s has the data of %q: %v", r.host, seen.Shard, err)
	}
}

func (r *replica) promote(token uint64, offered client.Position) error {
	return r.Promote(r.ctx(), database.Promotion{Token: token, Offered: offered, Quorum: twoOfThree, Held: func() error { return nil }})
}

func (r *replica) follow(holder *replica, token uint64) error {
	return r.Follow(r.ctx(), database.Holder{Route: client.Route{Address: holder.address(), Token: token}})
}

// lead tells the standbys to follow before the promotion, as `tenure hold` may.
func (r *replica) lead(token uint64, standbys ...*replica) {
	r.t.Helper()
	followed := make(chan error, len(standbys))
	for _, standby := range standbys {
		go func() { followed <- standby.follow(r, token) }()
	}
	r.must(r.promote(token, r.position(true)))
	for range standbys {
		r.must(<-followed)
	}
}

func standbyCountsWhatItHasReceived(a, b, c *replica) {
	c.position(true) // It stops receiving.
	lock, err := b.pool.Conn(b.ctx())
	b.must(err)
	_, err = lock.ExecContext(b.ctx(), "LOCK TABLE app.written READ")
	b.must(err)
	a.write(2)
	known := a.position(false)
	a.kill()
	if p, err := b.Position(b.within(200*time.Millisecond), true); err == nil {
		b.t.Fatalf("it gave %v before it had applied what it had", p)
	}
	_, err = lock.ExecContext(b.ctx(), "UNLOCK TABLES")
	b.must(errors.Join(err, lock.Close()))
	if p, behind := b.position(true), c.position(true); p != known || behind.Offset >= p.Offset || p.Epoch != 5 {
		b.t.Fatalf("the standbys are at %v and %v, and the primary was at %v", p, behind, known)
	}
	b.lead(6, c)
	b.write(3)
	c.awaitRows(3)
}

// crashBehind kills a standby that has confirmed three more writes, in two files, and has applied none.
func (r *replica) crashBehind(primary *replica, first int) {
	r.must(r.exec("STOP SLAVE SQL_THREAD"))
	primary.write(first)
	r.must(r.exec("FLUSH RELAY LOGS"))
	primary.write(first + 1)
	primary.write(first + 2)
	r.kill()
}

func crashedStandbyKeepsWhatItConfirmed(a, b, c *replica) {
	c.position(true)
	b.crashBehind(a, 2)
	b.start()
	b.must(b.follow(a, 5))
	b.crashBehind(a, 5)
	a.kill()
	logs, err := filepath.Glob(b.dir + "/relay.0*")
	b.must(err)
	last, err := os.ReadFile(logs[len(logs)-1])
	b.must(err)
	b.must(os.WriteFile(logs[len(logs)-1], append(last, last[4:40]...), 0)) // The crash has torn an event.
	b.start()
	b.kill()
	b.start()
	if p, behind := b.position(true), c.position(true); p.Offset != behind.Offset+6 {
		b.t.Fatalf("it is at %v, and the one that lacks its six writes at %v", p, behind)
	}
	b.await("@@slave_parallel_mode = 'optimistic'")
	b.must(database.Examine(b.ctx(), b, b, twoOfThree))
	b.lead(6, c)
	b.write(8)
	c.awaitRows(8)
}

func onlyAMemberConfirms(a, b, c *replica) {
	withoutC := client.Quorum{Members: []string{"a", "b"}, Copies: 2}
	a.must(a.SetQuorum(a.ctx(), withoutC))
	var connections int
	a.must(a.pool.QueryRowContext(a.ctx(), "SELECT count(*) FROM information_schema.processlist WHERE user = ?", userPrefix+c.name).Scan(&connections))
	if connections > 0 {
		a.t.Fatal("a stranger is still connected")
	}
	c.await("variable_value = 'OFF' FROM information_schema.global_status WHERE variable_name = 'Slave_running'") // It notices by itself.
	if err := c.follow(a, 5); err == nil || !strings.Contains(err.Error(), "members") {
		c.t.Fatalf("a stranger that was told to follow gave %v", err)
	}
	b.position(true)
	confirmed := make(chan error, 1)
	go func() { confirmed <- a.exec("INSERT INTO app.written VALUES (2)") }()
	a.await("count(*) > 0 FROM information_schema.processlist WHERE time_ms > 1500 AND state LIKE '%semi-sync%'") // c tries each second.
	c.awaitRows(1)
	b.must(b.follow(a, 5))
	a.must(<-confirmed)

	a.must(a.SetQuorum(a.ctx(), client.Quorum{}))
	c.must(c.follow(a, 5))
	c.awaitRows(2)
	b.await("count(*) = 0 FROM mysql.user WHERE user LIKE 'tenure-standby-%'")
}

func selfStarterIsRefused(a, b, _ *replica) {
	b.kill()
	b.start("--skip-slave-start=0")
	b.must(b.follow(a, 5))
	if err := database.Examine(b.ctx(), b, b, twoOfThree); !errors.Is(err, database.ErrUnsuitable) || !strings.Contains(err.Error(), "skip_slave_start") {
		b.t.Fatal(err)
	}
	b.must(database.Examine(b.ctx(), b, b, client.Quorum{}))
}

// With two commits waiting, the primary writes no third, whose answer would do for all.
func standbyAnswersForWhatItHas(a, b, c *replica) {
	c.position(true)
	reconnect := func(answers bool) {
		b.must(errors.Join(b.exec("STOP SLAVE"), b.exec("SET GLOBAL rpl_semi_sync_slave_enabled = ?", answers), b.exec("START SLAVE")))
	}
	stall := func(first int) {
		reconnect(false)
		for n := first; n < first+2; n++ {
			go a.exec("INSERT INTO app.written VALUES (?)", n)
			b.awaitRows(n)
		}
	}
	stall(2)
	b.must(b.follow(a, 5))
	a.write(4)

	stall(5)
	reconnect(true) // It does so by itself, and is only looked at.
	b.must(b.visit(b.ctx(), (*visit).awaitReceiving))
	for ctx, waits := b.ctx(), true; waits; {
		b.must(b.follow(a, 5))
		a.must(a.pool.QueryRowContext(ctx, "SELECT count(*) < 6 FROM app.written").Scan(&waits))
	}
}

// A promotion ends each session whose user is not yet known, since that may be an application's.
func standbyLogsInDuringThePromotion(a, b, c *replica) {
	a.kill()
	holder, err := c.holderAt(b.address())
	c.must(err)
	holder.Close()
	dial, dials := holder.config.DialFunc, 0
	holder.config.DialFunc = func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := dial(ctx, network, address)
		if dials++; dials == 1 {
			b.await("count(*) > 0 FROM information_schema.processlist WHERE user = 'unauthenticated user'")
			b.lead(6)
		}
		return conn, err
	}
	holder.pool, err = connect(holder.config)
	c.must(err)
	defer holder.Close()
	c.must(holder.awaitWelcome(c.ctx(), 6, c.name))
	if dials != 2 {
		c.t.Fatalf("it connected %d times, where the promotion should have ended one connection", dials)
	}
}

// The token's transaction waits for no standby, and so recovery does not roll it back.
func killedPromotionNeedsNoRebuild(a, b, c *replica) {
	bug := known.Bug(a.t, "mariadb-needs-a-rebuild")
	c.position(true)
	a.kill()
	b.lead(6)
	b.kill()
	c.lead(7)
	b.start()
	if err := b.follow(c, 7); errors.Is(err, database.ErrNeedsRebuild) {
		bug.Errorf("it has taken no write but its token: %v", err)
	} else {
		b.must(err)
	}
}

func unansweredCommitIsRolledBack(a, b, c *replica) {
	b.position(true)
	c.position(true)
	confirmed := make(chan error)
	go func() { confirmed <- a.exec("INSERT INTO app.written VALUES (2)") }()
	a.awaitStatement("%semi-sync%")
	if p, err := a.Position(a.within(200*time.Millisecond), false); err == nil {
		a.t.Errorf("it gave %v, which no standby has", p)
	}
	if a.Demote(a.within(500*time.Millisecond)) == nil {
		a.t.Error("it was demoted with a commit under way")
	}
	if a.kill(); <-confirmed == nil {
		a.t.Fatal("the commit was confirmed")
	}
	a.must(a.Demote(a.ctx()))
	a.start()
	b.lead(6, a)
	b.write(3)
	a.await("sum(n) = 4 FROM app.written")
}

func crashKeepsWhatWasConfirmed(a, b, c *replica) {
	c.position(true)
	a.write(2)
	b.kill()
	a.kill()
	a.start()
	a.awaitRows(2)
	if p, behind := a.position(true), c.position(true); p.Offset <= behind.Offset || a.Check(a.ctx()) == nil {
		a.t.Fatalf("it is at %v and the third at %v, and its check gives %v", p, behind, a.Check(a.ctx()))
	}
}

// RESET SLAVE deletes the relay logs before the file that names them. These two have crashed in between.
func crashInAPromotionBarsNoFollowing(a, b, c *replica) {
	for _, r := range []*replica{b, c} {
		r.position(true)
		r.must(r.exec("STOP SLAVE"))
		r.kill()
		r.must(os.Remove(r.dir + "/relay.000001"))
		r.must(os.Remove(r.dir + "/relay.000002"))
		r.start()
	}
	a.kill()
	b.lead(6, c)
	b.write(2)
	c.awaitRows(2)
}

// A standby that restarts goes on by itself under that id, and skips such a write.
func noWriteHasTheFirstID(a, b, _ *replica) {
	a.kill()
	a.start()
	app := a.login("app", "")
	a.must(app.PingContext(a.ctx())) // The connection is kept.
	a.lead(6, b)
	var gtid string
	_, err := app.ExecContext(a.ctx(), "INSERT INTO app.written VALUES (2)")
	a.must(errors.Join(err, app.QueryRowContext(a.ctx(), "SELECT @@gtid_binlog_pos").Scan(&gtid)))
	if strings.HasPrefix(gtid, "0-1-") {
		a.t.Fatalf("the write is %s", gtid)
	}
}

func forkNeedsARebuild(a, b, c *replica) {
	b.position(true)
	a.write(2)
	c.awaitRows(2)
	a.kill()
	b.lead(6)
	b.must(b.SetQuorum(b.ctx(), client.Quorum{}))
	b.write(3)
	b.write(4)
	if err := c.follow(b, 6); !errors.Is(err, database.ErrNeedsRebuild) {
		c.t.Fatalf("following gave %v", err)
	}
}

func oldDiskCatchesUp(a, b, _ *replica) {
	old := a.t.TempDir()
	a.must(os.Remove(a.dir + "/socket"))
	a.process.Signal(syscall.SIGSTOP)
	a.process.AwaitStopped(time.Minute)
	a.must(os.CopyFS(old, os.DirFS(a.dir)))
	a.process.Signal(syscall.SIGCONT)
	a.write(2)
	b.awaitRows(2)
	offered := a.position(false)
	a.kill()
	a.dir = old
	a.start()
	if err := a.promote(6, offered); !errors.Is(err, database.ErrBehind) {
		a.t.Fatalf("its promotion at the position that it had before gave %v", err)
	}
	b.lead(7, a)
	b.write(3)
	a.awaitRows(3)
}

func leaseResumesAndQuorumChanges(a, b, c *replica) {
	a.must(a.Demote(a.ctx()))
	a.lead(5)
	a.write(2)
	b.position(true)
	c.position(true)
	a.must(a.SetQuorum(a.ctx(), client.Quorum{}))
	a.write(3)
	if a.SetQuorum(a.within(200*time.Millisecond), twoOfThree) == nil {
		a.t.Fatal("it has a quorum, and no standby")
	}
	b.must(b.follow(a, 5))
	a.must(a.SetQuorum(a.ctx(), twoOfThree))
	b.position(true)
	go a.exec("INSERT INTO app.written VALUES (4)")
	a.awaitStatement("%semi-sync%")
}

func unsuitableServerIsRefused(a, b, _ *replica) {
	refused := func(err error, cure string) {
		a.t.Helper()
		if !errors.Is(err, database.ErrUnsuitable) || !strings.Contains(err.Error(), cure) || strings.Contains(err.Error(), "hunter2") {
			a.t.Errorf("in place of %q it gave %v", cure, err)
		}
	}
	a.must(database.Examine(a.ctx(), a, a, twoOfThree))
	refused(database.Examine(a.ctx(), a.open("hunter2"), a, twoOfThree), "password")
	refused(a.SetQuorum(a.ctx(), client.Quorum{Members: twoOfThree.Members, Copies: 3}), "copies=2")
	for _, c := range []struct{ name, good string }{{"innodb_flush_log_at_trx_commit", "3"}, {"sync_binlog", "1"}, {"gtid_strict_mode", "1"}} {
		a.must(a.exec("SET GLOBAL " + c.name + " = 0"))
		refused(database.Examine(a.ctx(), a, a, twoOfThree), c.name)
		a.must(a.exec("SET GLOBAL " + c.name + " = " + c.good))
	}
	a.must(a.exec("SET STATEMENT sql_log_bin = 0 FOR REVOKE GRANT OPTION ON *.* FROM tenure"))
	refused(database.Examine(a.ctx(), a, a, client.Quorum{}), "GRANT OPTION")
	b.kill()
	b.start("--read-only=0")
	b.must(b.Demote(b.ctx()))
	refused(database.Examine(b.ctx(), b.open(password), b, client.Quorum{}), "read_only")
}

func longStatementIsEnded(a, b, _ *replica) {
	var pidFile string // A neighbour may have the same.
	a.must(a.pool.QueryRowContext(a.ctx(), "SELECT @@pid_file").Scan(&pidFile))
	a.must(os.WriteFile(pidFile, fmt.Append(nil, b.process.Pid()), 0))
	go a.exec("INSERT INTO app.written SELECT 2 + sleep(3600)")
	a.awaitStatement("User sleep")
	if pids, err := a.Processes(a.ctx()); len(pids) != 1 || pids[0] != a.process.Pid() {
		a.t.Errorf("its processes are %v: %v", pids, err)
	}
	a.must(a.Demote(a.ctx()))
	a.await("@@read_only")
}
