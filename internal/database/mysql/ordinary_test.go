//go:build linux

package mysql

import (
	"errors"
	"fmt"
	"os"
	"strings"
	"syscall"

	"tenure/internal/database"
	"tenure/verify/known"
)

func reportIsNoFork(a, b, _ *replica) {
	a.admin("CREATE PROCEDURE app.report() CREATE TEMPORARY TABLE app.result SELECT * FROM app.written")
	for known := a.position(false); b.position(false) != known; {
	}
	b.session(b.login("app", ""), "CALL app.report()")
	b.must(b.examine())
	if log, err := os.ReadFile(b.dir + "/bin.000001"); !strings.Contains(string(log), "readings + 1") {
		b.t.Errorf("its applier has not logged the driver's statement as one: %v", err)
	}
}

func serversOwnStatementIsNoFork(a, b, _ *replica) {
	bug := known.Bug(a.t, "mariadb-server-forks-itself")
	a.admin("CREATE TABLE app.cache (n INT) ENGINE = MEMORY")
	b.await("count(*) = 0 FROM app.cache")
	b.process.Signal(syscall.SIGTERM)
	b.process.Wait()
	b.start()
	b.must(b.follow(a, 5))
	b.session(b.login("app", ""), "SELECT * FROM app.cache")
	if err := b.examine(); errors.Is(err, database.ErrForked) {
		bug.Errorf("reading an empty table has cost a rebuild: %v", err)
	}
}

// That release takes the sum of all of a standby's domains for its offset.
func earlierReleaseCountsNoAside(a, b, c *replica) {
	bug := known.Bug(a.t, "mariadb-old-hold-counts-asides")
	b.admin("ANALYZE TABLE app.written")
	a.kill()
	b.lead(6, c)
	known := b.position(false)
	for c.position(false) != known {
	}
	var applied string
	c.must(c.pool.QueryRowContext(c.ctx(), "SELECT @@gtid_slave_pos").Scan(&applied))
	var offset uint64
	for _, g := range parse(applied) {
		offset += g.number
	}
	if offset > known.Offset {
		bug.Errorf("it would offer %d, and the primary is at %v", offset, known)
	}
}

func pooledServerIsFound(_, b, _ *replica) {
	b.kill()
	b.start("--thread-handling=pool-of-threads")
	if pids, err := b.Processes(b.ctx()); len(pids) != 1 || pids[0] != b.process.Pid() {
		b.t.Errorf("its processes are %v: %v", pids, err)
	}
}

// A rollback may end before it is looked for, and the next is then twice as long.
func demotionWaitsForNoRollback(a, _, _ *replica) {
	seen := false
	for rows := 50_000; !seen; rows *= 2 {
		if rows > 1_000_000 {
			a.t.Fatal("it waited for each rollback")
		}
		a.session(a.login("app", ""), "USE app", "BEGIN", fmt.Sprintf("INSERT INTO written SELECT seq FROM seq_2_to_%d", rows))
		a.must(a.visit(a.ctx(), func(v *visit) error {
			err := v.endSessions()
			seen = len(v.sessions("state = 'Rollback'")) > 0
			return err
		}))
	}
	a.must(a.Demote(a.ctx()))
}

func droppedAccountStaysDropped(_, b, _ *replica) {
	b.must(b.visit(b.ctx(), func(v *visit) error {
		if v.confineAccount("gone", "%", true); v.row("SELECT 1 FROM mysql.user WHERE user = 'gone'") != nil {
			b.t.Error("it is back")
		}
		return nil
	}))
}

// A change of the quorum that waits behind the GRANT has the lock of the accounts.
func waitingGrantKeepsNoStandbyOut(a, b, c *replica) {
	a.kill()
	b.lead(6)
	granted := b.session(b.pool, "DO get_lock('tenure accounts', 60)").start("GRANT SELECT ON app.* TO reader IDENTIFIED BY 'x'")
	b.awaitStatement("%semi-sync%")
	for ctx := c.ctx(); c.follow(b, 6) != nil; c.must(ctx.Err()) { // It first tries the password that it had at the last holder.
	}
	b.must(<-granted)
}
