//go:build linux

package mysql

import (
	"tenure/internal/database"
	"tenure/verify/known"
)

func skippingIsAFork(a, b, c *replica) {
	b.admin("STOP SLAVE", "SET GLOBAL replicate_ignore_table = 'app.written'", "START SLAVE")
	c.admin("STOP SLAVE", "SET GLOBAL slave_parallel_threads = 0", "SET GLOBAL sql_slave_skip_counter = 1", "START SLAVE")
	a.write(2)
	c.await("@@global.sql_slave_skip_counter = 0")
	for _, r := range []*replica{b, c} {
		r.await("variable_value = 'ON' FROM information_schema.global_status WHERE variable_name = 'Rpl_semi_sync_slave_status'")
		r.fails(r.examine(), errSkipped)
		r.await("NOT @@rpl_semi_sync_slave_enabled")
		r.kill()
		r.start() // The setting has gone.
		r.restartDriver()
		_, err := r.Position(r.ctx(), true)
		r.fails(err, errSkipped)
		r.fails(r.follow(a, 5), database.ErrForked)
	}
}

func nothingIsAppliedUnderAFilter(a, b, c *replica) {
	b.admin("STOP SLAVE SQL_THREAD", "SET GLOBAL replicate_ignore_table = 'app.written'")
	c.kill()
	c.start("--replicate-ignore-db=app")
	a.write(2)
	b.fails(b.follow(a, 5), database.ErrUnsuitable)
	c.fails(c.follow(a, 5), database.ErrUnsuitable)
	_, err := b.Position(b.ctx(), true)
	b.fails(err, database.ErrUnsuitable)

	b.admin("SET GLOBAL replicate_ignore_table = ''")
	c.kill()
	c.start()
	for _, r := range []*replica{b, c} {
		r.must(r.follow(a, 5))
		r.awaitRows(2)
		r.must(r.examine())
	}
}

// The second insert has the table, and waits for the first to commit. The first waits behind the ALTER, and that for the second.
func domainsThatDeadlockAreApplied(a, b, _ *replica) {
	bug := known.Bug(a.t, "mariadb-applier-deadlocks")
	a.admin("CREATE TABLE app.other (n INT PRIMARY KEY)")
	b.await("count(*) = 0 FROM app.other")
	waits := func(n, state string) {
		b.await("count(*) = " + n + " FROM information_schema.processlist WHERE user = 'system user' AND state LIKE '" + state + "'")
	}
	delay := b.session(b.pool, "LOCK TABLE app.other READ")
	a.admin("BEGIN", "INSERT INTO app.other VALUES (1)", "INSERT INTO app.written VALUES (2)", "COMMIT", "INSERT INTO app.written VALUES (3)")
	waits("1", "Waiting for prior transaction to commit")
	a.admin("SET gtid_domain_id = 1", "ALTER TABLE app.written ADD note INT INVISIBLE")
	waits("2", "Waiting for table metadata lock")
	b.must(delay.run("UNLOCK TABLES"))
	a.kill()
	if p := b.position(true); p.Unsure > 0 {
		bug.Errorf("its applier waits for itself, at %v", p)
	}
}

// The failing statement is slow, so the applier is running when the standby has begun to receive again.
func applierThatStopsAgainFails(a, b, _ *replica) {
	b.admin("SET sql_log_bin = 0", "ALTER TABLE app.written ADD note INT INVISIBLE CHECK (n < 2)")
	a.admin("SET binlog_format = STATEMENT", "INSERT INTO app.written SELECT 2 + sleep(0.5)")
	b.await("count(*) = 0 FROM information_schema.processlist WHERE command = 'Slave_SQL'")
	if b.follow(a, 5) == nil {
		b.t.Error("it passes for following")
	}
	b.admin("SET sql_log_bin = 0", "ALTER TABLE app.written DROP note")
	b.must(b.follow(a, 5))
	b.awaitRows(2)
}
