//go:build linux

package mysql

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"tenure/client"
	"tenure/internal/database"
	"tenure/verify/known"
)

func (r *replica) examine() error { return database.Examine(r.ctx(), r, r, twoOfThree) }

func (r *replica) fails(err, with error) {
	if r.t.Helper(); !errors.Is(err, with) {
		r.t.Fatalf("%s gave %v in place of: %v", r.name, err, with)
	}
}

// restartDriver is a restart of `tenure hold`.
func (r *replica) restartDriver() { r.driver = r.open(password) }

func harmlessAsideCostsNothing(a, b, c *replica) {
	b.admin("FLUSH HOSTS", "ANALYZE TABLE app.written", "FLUSH LOCAL BINARY LOGS", "USE app", "OPTIMIZE TABLE written")
	b.restartDriver()
	a.write(2)
	b.awaitRows(2)
	c.awaitRows(2)
	if p, other := b.position(true), c.position(true); p != other {
		b.t.Fatalf("it is at %v, and the other standby at %v", p, other)
	}
	b.admin("FLUSH LOCAL BINARY LOGS")
	b.restartDriver()
	b.must(b.examine())
	b.admin("FLUSH HOSTS")
	a.kill()
	b.lead(6, c)
	b.write(3)
	c.awaitRows(3)
	c.must(c.examine())
	if n := b.discards.Load() + c.discards.Load(); n > 0 {
		b.t.Errorf("an ordinary failover made %d reports of a loss", n)
	}
}

func otherAsideIsAFork(a, b, c *replica) {
	b.admin("FLUSH HOSTS", "INSERT INTO app.written VALUES (100)", "FLUSH HOSTS")
	c.admin("SET gtid_domain_id = 7", "INSERT INTO app.written VALUES (101)")
	for _, r := range []*replica{b, c, b} {
		r.restartDriver()
		_, err := r.Position(r.ctx(), true)
		r.fails(err, database.ErrForked)
		r.fails(r.follow(a, 5), database.ErrForked)
		r.fails(r.promote(6, client.Position{}), database.ErrForked)
	}
	go a.exec("INSERT INTO app.written VALUES (2)")
	a.awaitStatement("%semi-sync%") // Neither confirms it.
	a.kill()

	b.admin("STOP SLAVE", "RESET SLAVE ALL", "DROP DATABASE tenure", "RESET MASTER", "SET GLOBAL gtid_slave_pos = ''") // These are the manual's.
	b.restartDriver()
	b.lead(6)
	b.await("count(*) = 1 FROM app.written WHERE n = 100")
	c.fails(c.follow(b, 6), database.ErrNeedsRebuild)
	if env, err := c.PrepareRebuild(c.ctx(), database.Holder{Route: client.Route{Token: 6}}); err != nil || env[0] != "MYSQL_DATADIR="+c.dir+"/" {
		c.t.Errorf("it prepared its rebuild with %v: %v", env, err)
	}
}

// forget leaves a standby with no token, no log and no GTIDs.
func (r *replica) forget(more ...string) {
	r.admin(append(more, "STOP SLAVE", "RESET SLAVE ALL", "DROP DATABASE tenure", "RESET MASTER", "SET GLOBAL gtid_slave_pos = ''")...)
	r.restartDriver()
}

// The table app.written is older than the binary log.
func blankStandbyDoesNotFollow(a, b, c *replica) {
	b.forget("DROP DATABASE app")
	if err := b.follow(a, 5); !errors.Is(err, database.ErrNeedsRebuild) || errors.Is(err, database.ErrForeign) {
		b.t.Fatalf("an empty one gave %v", err)
	}
	c.forget()
	c.fails(c.follow(a, 5), database.ErrForeign)
	_, err := c.PrepareRebuild(c.ctx(), database.Holder{})
	c.fails(err, database.ErrForeign)
	c.admin("SET sql_log_bin = 0", "DELETE FROM app.written") // It is now as the primary was when its log began.
	c.must(c.follow(a, 5))
	c.awaitRows(1)
}

// A backup has the data and gtid_slave_pos, and no binary log.
func restoredPrimaryWaitsForItsPlace(a, b, c *replica) {
	a.admin("UPDATE app.written SET n = n + 1")
	b.await("sum(n) = 2 FROM app.written")
	var place string
	a.must(a.pool.QueryRowContext(a.ctx(), "SELECT @@gtid_binlog_pos").Scan(&place))
	a.must(a.Demote(a.ctx()))
	a.admin("SET GLOBAL gtid_slave_pos = ''", "RESET MASTER")
	a.kill()
	a.start()
	b.lead(6, c)
	a.fails(a.follow(b, 6), errNoPlace)
	a.must(a.exec("SET GLOBAL gtid_slave_pos = ?", place))
	a.must(a.follow(b, 6))
	b.write(10)
	a.await("sum(n) = 12 FROM app.written")
	a.await("@@gtid_binlog_pos = @@gtid_slave_pos")
}

func replaySkipsNoDomain(a, b, c *replica) {
	a.admin("CREATE TABLE app.other (n INT PRIMARY KEY)")
	b.await("count(*) = 0 FROM app.other")
	c.position(true)
	b.session(b.pool, "LOCK TABLE app.other READ")
	a.admin("SET gtid_domain_id = 1", "INSERT INTO app.other VALUES (1)")
	for n := 2; n <= 3; n++ {
		b.must(b.exec("FLUSH RELAY LOGS"))
		a.write(n)
		b.awaitRows(n)
	}
	a.admin("SET gtid_domain_id = 1", "INSERT INTO app.other VALUES (2)")
	known := a.position(false)
	a.kill()
	b.kill()
	b.start()
	if p := b.position(true); p != known {
		b.t.Fatalf("it is at %v, and the primary was at %v", p, known)
	}
	b.await("count(*) = 2 FROM app.other")
}

func loggedXACommitIsAFork(a, b, c *replica) {
	xa := a.session(a.login("app", ""), "XA START 'x'", "INSERT INTO app.written VALUES (2)", "XA END 'x'", "XA PREPARE 'x'")
	known := a.position(false)
	for b.position(false) != known {
	}
	b.position(true)
	c.position(true)
	xa.start("XA COMMIT 'x'")
	a.awaitStatement("%semi-sync%")
	for _, r := range []*replica{a, b} {
		r.kill()
		r.start()
	}
	a.fails(a.examine(), database.ErrForked)
	b.must(b.examine()) // Its transaction is only prepared.
}

func closedLogLeavesAGap(a, b, c *replica) {
	a.must(a.Check(a.ctx()))
	a.must(os.Mkdir(a.dir+"/bin.index_crash_safe", 0o700))
	a.must(os.Mkdir(a.dir+"/bin.~rec~", 0o700)) // It cannot begin its next file.
	if a.exec("FLUSH LOCAL BINARY LOGS") == nil {
		a.t.Fatal("it has begun another file")
	}
	a.write(2)
	a.fails(a.Check(a.ctx()), errGap)
	a.must(a.Demote(a.ctx()))
	last := a.position(true)
	if p := b.position(true); p.Offset >= last.Offset {
		a.t.Fatalf("it is at %v, and a standby that lacks its write at %v", last, p)
	}
	a.fails(a.examine(), database.ErrUnsuitable)
	a.kill()
	a.must(errors.Join(os.Remove(a.dir+"/bin.~rec~"), os.Remove(a.dir+"/bin.index_crash_safe")))
	c.kill()
	c.dir = c.t.TempDir() // It is rebuilt from a copy of the stopped primary.
	c.must(errors.Join(os.Remove(a.dir+"/socket"), os.CopyFS(c.dir, os.DirFS(a.dir))))
	c.start()
	a.start()
	a.restartDriver()
	a.must(a.promote(6, last))
	a.must(a.Check(a.ctx()))
	c.must(c.follow(a, 6))
	a.write(3)
	c.awaitRows(3)
	c.must(c.examine())
	for ctx := b.ctx(); !errors.Is(b.follow(a, 6), database.ErrNeedsRebuild); b.must(ctx.Err()) {
	}
}

func resetLogEndsTheReign(a, b, c *replica) {
	a.must(a.Check(a.ctx()))
	a.admin("RESET MASTER")
	a.fails(a.Check(a.ctx()), database.ErrUnsafe)
	a.kill()
	a.start()
	a.fails(a.examine(), database.ErrForked)

	b.lead(6, c)
	b.must(b.SetQuorum(b.ctx(), client.Quorum{})) // With none, it goes on confirming writes, and is the only one to have them.
	b.admin("RESET MASTER")
	b.write(2)
	b.admin("SET gtid_domain_id = 3", "INSERT INTO app.written VALUES (3)")
	b.fails(b.Check(b.ctx()), errGap)
	b.must(b.Demote(b.ctx()))
	if last, p := b.position(true), c.position(true); last.Epoch != 6 || p.Offset >= last.Offset {
		b.t.Fatalf("it is at %v, and a standby that lacks its write at %v", last, p)
	}
	c.lead(7) // The loss has been accepted.
	b.fails(b.follow(c, 7), database.ErrNeedsRebuild)
}

func relayLogIsNotDroppedUnreported(a, b, c *replica) {
	c.position(true)
	b.admin("STOP SLAVE SQL_THREAD")
	a.write(2)
	b.admin("STOP SLAVE")
	a.must(a.exec("FLUSH LOCAL BINARY LOGS"))
	b.must(b.follow(a, 5))
	if n := b.discards.Load(); n > 0 {
		b.t.Errorf("it made %d reports, and has dropped nothing", n)
	}
	b.admin("STOP SLAVE SQL_THREAD")
	a.write(3)
	a.kill()
	b.admin("STOP SLAVE", "START SLAVE")
	b.restartDriver()
	if b.position(true); b.discards.Load() != 1 {
		b.t.Errorf("it made %d reports of START SLAVE", b.discards.Load())
	}
	b.await("count(*) = 2 FROM app.written")
}

func dumpMovesNothing(a, b, c *replica) {
	c.position(true)
	a.admin("DROP TABLE tenure.epoch", "CREATE TABLE tenure.epoch (id INT PRIMARY KEY, token BIGINT UNSIGNED, readings BIGINT UNSIGNED, shard BLOB)")
	a.must(a.exec("INSERT INTO tenure.epoch VALUES (1, 3, 0, ?)", shard))
	known := a.position(false)
	b.await("token = 3 AND readings = 1 FROM tenure.epoch")
	if p, behind := b.position(false), c.position(true); p != known || p.Epoch != 5 || p.Offset <= behind.Offset {
		b.t.Fatalf("the primary is at %v, and the standbys at %v and %v", known, p, behind)
	}
	a.must(a.Check(a.ctx()))
	b.await("token = 5 FROM tenure.epoch")

	c.must(c.follow(a, 5))
	c.await("token = 5 AND readings = 1 FROM tenure.epoch")
	c.admin("SET sql_log_bin = 0", "UPDATE tenure.epoch SET shard = 'carts'")
	a.must(a.Demote(a.ctx()))
	for last := a.position(true); b.position(false) != last; {
	}
	b.lead(6, a) // Nothing has looked at c, and it goes on receiving through a.
	b.write(2)
	c.awaitRows(2)
	c.fails(c.follow(b, 6), database.ErrOtherShard)
	c.await("NOT @@rpl_semi_sync_slave_enabled")
}

func settingsAreOwnedOrAllowed(a, b, c *replica) {
	refuses := func(r *replica, setting string) {
		r.t.Helper()
		if err := r.examine(); !errors.Is(err, database.ErrUnsuitable) || !strings.Contains(err.Error(), setting) {
			r.t.Errorf("with %s it gave %v", setting, err)
		}
	}
	b.admin("STOP SLAVE")
	for setting, value := range map[string]string{"replicate_wild_do_table": "app.%", "slave_exec_mode": "IDEMPOTENT"} {
		b.must(b.exec("SET GLOBAL "+setting+" = ?", value))
		refuses(b, setting)
		b.must(b.exec("SET GLOBAL " + setting + " = " + map[bool]string{true: "''", false: "DEFAULT"}[value == "app.%"]))
	}
	b.admin("SET GLOBAL binlog_format = ROW, GLOBAL slave_net_timeout = 9, GLOBAL binlog_expire_logs_seconds = 9999")
	b.must(b.examine())
	b.admin("CHANGE MASTER TO master_delay = 60")
	refuses(b, "master_delay")
	for flag, setting := range map[string]string{"--relay-log-recovery": "relay_log_recovery", "--binlog-do-db=app": "binlog_do_db"} {
		c.kill()
		c.start(flag)
		refuses(c, setting)
	}
	c.kill()
	c.start()
	c.must(c.exec("SET GLOBAL sql_safe_updates = 1"))
	c.must(c.follow(a, 5))

	a.admin("SET GLOBAL sql_safe_updates = 1, GLOBAL rpl_semi_sync_master_timeout = 10000, GLOBAL rpl_semi_sync_master_wait_no_slave = 0")
	a.server.pool.SetMaxIdleConns(0) // The driver's sessions begin afresh.
	a.position(false)
	c.await("readings = 1 FROM tenure.epoch")
	a.must(a.Check(a.ctx()))
	a.await("@@rpl_semi_sync_master_wait_no_slave AND @@rpl_semi_sync_master_timeout > 10000")
}

// A reign of that release has a random id, and the row is all that it stores.
func earlierReleasesRowWorks(a, b, c *replica) {
	const store = "REPLACE INTO tenure.epoch VALUES (1, 6, 0, ?)"
	a.admin("SET GLOBAL server_id = 66")
	earlier := a.session(a.login("tenure", password))
	_, err := earlier.ExecContext(a.ctx(), store, shard)
	a.must(errors.Join(err, earlier.run("INSERT INTO app.written VALUES (2)")))
	for _, r := range []*replica{b, c} {
		r.restartDriver()
		r.must(r.follow(a, 6))
		r.awaitRows(2)
	}
	a.kill()
	a.start()
	if p, theirs := a.position(true), b.position(true); p != theirs || p.Epoch != 6 {
		a.t.Fatalf("the last holder is at %v, and a standby at %v", p, theirs)
	}
	b.lead(7, a, c)
	b.write(3)
	a.awaitRows(3)
	a.must(a.examine())
}

func crashForksOtherEngines(a, b, c *replica) {
	a.admin("CREATE TABLE app.old ENGINE = MyISAM SELECT 1 AS n")
	restart := func(r *replica) {
		r.process.Signal(syscall.SIGTERM)
		r.process.Wait()
		r.start()
	}
	b.await("count(*) = 1 FROM app.old")
	c.await("count(*) = 1 FROM app.old")
	restart(b)
	b.admin("FLUSH LOCAL BINARY LOGS")
	b.must(b.examine())
	c.kill()
	c.start()
	c.fails(c.examine(), errBrokenTables)
	restart(c)
	c.fails(c.examine(), errBrokenTables)
}

func damagedRelayLogIsNoTornEnd(a, b, c *replica) {
	c.position(true)
	b.admin("STOP SLAVE SQL_THREAD", "FLUSH RELAY LOGS")
	a.admin("CREATE TABLE app.damaged (n INT)")
	a.write(2)
	known := a.position(false)
	a.kill()
	logs, err := filepath.Glob(b.dir + "/relay.0*")
	b.must(err)
	log, err := os.ReadFile(logs[len(logs)-1])
	b.must(errors.Join(err, os.WriteFile(logs[len(logs)-1], bytes.ReplaceAll(log, []byte("damaged"), []byte("DAMAGED")), 0)))
	if p := b.position(true); p.Offset+p.Unsure != known.Offset || p.Unsure == 0 {
		b.t.Fatalf("it is at %v, and had confirmed %v", p, known)
	}
	b.fails(b.promote(6, client.Position{}), errStopped)
}

// commitTwice returns once two commits wait for a standby.
func (r *replica) commitTwice() <-chan error {
	application, committed := r.login("app", ""), make(chan error, 2)
	for n := range 2 {
		go func() {
			_, err := application.ExecContext(r.t.Context(), "INSERT INTO app.written VALUES (?)", n)
			committed <- err
		}()
		r.await(fmt.Sprint("count(*) > ", n, " FROM information_schema.processlist WHERE time_ms > 200 AND info LIKE 'INSERT%'"))
	}
	return committed
}

func firstStandbyComesAfterTwoCommits(a, b *replica) {
	a.lead(5)
	committed := a.commitTwice()
	b.must(b.follow(a, 5))
	a.must(errors.Join(<-committed, <-committed))
}

func blankStandbyComesAfterAFailoverAndTwoCommits(a, b, blank *replica) {
	bug := known.Sometimes(a.t, "mariadb-first-write-locks-standbys-out")
	a.lead(5, b)
	a.write(7)
	a.kill()
	b.lead(6)
	b.commitTwice()
	holder := database.Holder{Route: client.Route{Address: b.address(), Token: 6}}
	if err := blank.Follow(blank.within(3*time.Second), holder); err != nil {
		bug.Errorf("it does not follow: %v", err)
	}
}
