//go:build linux

package mysql

import (
	"database/sql"
	"errors"
	"fmt"
	"net"
	"os"
	"strings"
	"time"

	"tenure/internal/database"
	"tenure/verify/known"
)

// A session is one connection.
type session struct {
	*sql.Conn
	r *replica
}

func (r *replica) session(pool *sql.DB, statements ...string) session {
	r.t.Helper()
	conn, err := pool.Conn(r.ctx())
	r.must(err)
	s := session{conn, r}
	r.must(s.run(statements...))
	return s
}

func (s session) run(statements ...string) error {
	for _, statement := range statements {
		if _, err := s.ExecContext(s.r.t.Context(), statement); err != nil {
			return err
		}
	}
	return nil
}

// admin runs statements in a new session, which is not used again.
func (r *replica) admin(statements ...string) {
	r.t.Helper()
	pool := r.login("tenure", password)
	r.must(errors.Join(r.session(pool, statements...).Close(), pool.Close()))
}

func (s session) id() (id string) {
	s.r.must(s.QueryRowContext(s.r.ctx(), "SELECT connection_id()").Scan(&id))
	return id
}

func (s session) start(statement string) <-chan error {
	done := make(chan error, 1)
	go func() { done <- s.run(statement) }()
	return done
}

func demotedServerConfirmsNothing(a, b, c *replica) {
	a.admin("CREATE DEFINER = root@localhost PROCEDURE app.add(n INT) INSERT INTO app.written VALUES (n)", "CREATE TABLE app.other (n INT)",
		"CREATE USER mighty", "GRANT ALL ON *.* TO mighty")
	app := a.login("app", "")
	a.session(app, "CALL app.add(2)", "CREATE TEMPORARY TABLE app.scratch (n INT)")
	a.session(app, "LOCK TABLES app.other WRITE")
	xa := a.session(app, "XA START 'x'", "INSERT INTO app.written VALUES (3)", "XA END 'x'")
	a.must(a.Demote(a.ctx()))
	last := a.position(true)
	if xa.run("XA PREPARE 'x'") == nil {
		a.t.Error("it prepared a transaction after its demotion")
	}
	refuses := func(r *replica) {
		for user, write := range map[string]string{"app": "CALL app.add(4)", "mighty": "INSERT INTO app.written VALUES (5)"} {
			if err := r.session(r.login(user, "")).run(write); err == nil || !strings.Contains(err.Error(), "read-only") {
				r.t.Errorf("%s answered %s with %v", r.name, write, err)
			}
		}
	}
	refuses(a)
	for b.position(false) != last {
	}
	b.lead(6, a, c)
	b.session(b.login("app", ""), "CALL app.add(6)")
	c.await("sum(n) = 9 FROM app.written")
	refuses(c)
	b.kill()
	b.start()
	refuses(b)
}

func readerHoldsNoFailoverUp(a, b, c *replica) {
	c.position(true)
	b.session(b.login("app", ""), "BEGIN", "SELECT * FROM app.written")
	a.admin("ALTER TABLE app.written ADD note INT INVISIBLE")
	known := a.position(false)
	if p := b.position(false); p.Unsure != 2 || p.Offset+p.Unsure != known.Offset {
		b.t.Errorf("behind a reader it is at %v, and the primary at %v", p, known)
	}
	a.kill()
	if p := b.position(true); p != known {
		b.t.Errorf("for a vacancy it is at %v, and the primary was at %v", p, known)
	}
}

func cancelWaitsWhileCommitsDo(a, b, c *replica) {
	a.admin("SET GLOBAL max_connections = 12, GLOBAL init_connect = 'SET @greeted = 1'")
	b.position(true)
	c.position(true)
	writer := a.session(a.login("app", ""))
	id, confirmed := writer.id(), writer.start("INSERT INTO app.written VALUES (2)")
	a.awaitStatement("%semi-sync%")
	a.must(a.Check(a.ctx()))
	cancelled := make(chan error, 1)
	go func() {
		_, err := a.login("app", "").ExecContext(a.ctx(), "KILL QUERY "+id)
		cancelled <- err
	}()
	a.await("variable_value > 0 FROM information_schema.global_status WHERE variable_name = 'Com_compound_sql'") // It is at the gate.
	a.awaitStatement("%semi-sync%")
	for range 12 { // They use up the usual connections.
		conn, err := net.Dial("tcp", a.address())
		a.must(err)
		defer conn.Close()
	}
	a.must(a.Check(a.ctx()))
	b.must(b.follow(a, 5))
	a.must(<-confirmed)
	b.awaitRows(2)
	a.must(a.Check(a.ctx()))
	<-cancelled
	a.await("@@max_connections = 12 AND @@init_connect = 'SET @greeted = 1'")
}

func cancelFromAnOpenSession(a, b, c *replica) {
	bug := known.Bug(a.t, "mariadb-cancelled-commit")
	b.position(true)
	c.position(true)
	writer, canceller := a.session(a.login("app", "")), a.session(a.login("app", ""))
	id, confirmed := writer.id(), writer.start("INSERT INTO app.written VALUES (2)")
	a.awaitStatement("%semi-sync%")
	a.must(a.Check(a.ctx()))
	a.must(canceller.run("KILL QUERY " + id))
	if <-confirmed == nil {
		bug.Errorf("a commit that no standby has was confirmed")
	}
}

// stallInDDL leaves a commit waiting for a standby, and a change of the schema logged behind it.
func stallInDDL(a, b, c *replica) (commit, change <-chan error) {
	b.position(true)
	c.position(true)
	commit = a.session(a.login("app", "")).start("INSERT INTO app.written VALUES (2)")
	a.awaitStatement("%semi-sync%")
	change = a.session(a.login("app", "")).start("CREATE TABLE app.late (n INT)")
	for ctx := a.ctx(); ; a.must(ctx.Err()) {
		if log, _ := os.ReadFile(a.dir + "/bin.000001"); strings.Contains(string(log), "app.late") {
			return commit, change
		}
	}
}

func primaryKilledInDDLStarts(a, b, c *replica) {
	commit, change := stallInDDL(a, b, c)
	if err := a.Demote(a.ctx()); !errors.Is(err, errUnconfirmed) {
		a.t.Errorf("its demotion gave %v", err)
	}
	if a.kill(); <-commit == nil || <-change == nil {
		a.t.Fatal("it confirmed what no standby has")
	}
	a.start()
	b.lead(6, c)
	if err := a.follow(b, 6); !errors.Is(err, database.ErrNeedsRebuild) {
		a.t.Errorf("following gave %v", err)
	}
}

func crashInDDLBarsNoStart(a, b, c *replica) {
	bug := known.Bug(a.t, "mariadb-crash-in-ddl-bars-a-start")
	stallInDDL(a, b, c)
	a.kill()
	a.launch()
	for ctx := a.ctx(); a.pool.PingContext(ctx) != nil; a.must(ctx.Err()) {
		if log, _ := os.ReadFile(a.dir + "/log.err"); strings.Contains(string(log), "Cannot truncate the binary log") {
			bug.Errorf("its recovery gives up")
			a.kill()
			a.start("--init-rpl-role=MASTER") // That is the manual's way out.
			return
		}
	}
}

// The inserts queue behind an ALTER, and would run into their commits once that was ended.
func demotionCancelsNoCommit(a, b, c *replica) {
	b.position(true)
	c.position(true)
	app := a.login("app", "")
	a.session(app, "BEGIN", "SELECT * FROM app.written")
	a.session(app).start("ALTER TABLE app.written ADD note INT INVISIBLE")
	a.awaitStatement("Waiting for table metadata lock")
	var inserts []<-chan error
	for n := 2; n < 42; n++ {
		inserts = append(inserts, a.session(app).start(fmt.Sprintf("INSERT INTO app.written VALUES (%d)", n)))
	}
	a.await("count(*) = 41 FROM information_schema.processlist WHERE state = 'Waiting for table metadata lock'")
	if a.Demote(a.within(time.Second)) == nil {
		a.t.Error("it ended sessions while no standby answered")
	}
	a.kill()
	for _, insert := range inserts {
		if <-insert == nil {
			a.t.Fatal("it confirmed what no standby has")
		}
	}
}

func temporaryTableOutlastsARestart(a, b, _ *replica) {
	app := a.session(a.login("app", ""), "CREATE TEMPORARY TABLE app.staging (n INT)", "INSERT INTO app.staging VALUES (2)")
	for known := a.position(false); b.position(false) != known; {
	}
	b.kill()
	b.start()
	b.must(b.follow(a, 5))
	a.must(app.run("CREATE TEMPORARY TABLE IF NOT EXISTS app.staging (n INT)", "INSERT INTO app.staging VALUES (3)", "INSERT INTO app.written SELECT n FROM app.staging"))
	b.await("max(n) = 3 FROM app.written")
	b.awaitRows(3)
}

func replacedMachineConfirmsNothing(a, b, c *replica) {
	c.position(true)
	c.name = b.name
	c.restartDriver()
	c.must(c.follow(a, 5))
	c.position(true)
	go a.exec("INSERT INTO app.written VALUES (2)")
	a.await("variable_value > 0 FROM information_schema.global_status WHERE variable_name = 'Access_denied_errors'")
	a.awaitStatement("%semi-sync%")
	b.awaitRows(1)
}

func retryWaitsForAStandby(a, b, c *replica) {
	bug := known.Bug(a.t, "mariadb-retry-confirms-a-lost-row")
	c.position(true)
	b.admin("STOP SLAVE", "SET GLOBAL rpl_semi_sync_slave_enabled = 0", "START SLAVE") // Its answer is lost.
	go a.exec("INSERT INTO app.written VALUES (2)")
	b.awaitRows(2)
	a.kill()
	b.lead(6)
	if _, err := b.login("app", "").ExecContext(b.ctx(), "INSERT IGNORE INTO app.written VALUES (2)"); err == nil {
		bug.Errorf("a row that only the new primary has was confirmed")
	}
}
