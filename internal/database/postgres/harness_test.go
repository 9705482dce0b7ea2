//go:build linux && acceptance

package postgres

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log"
	"log/slog"
	"net/url"
	"os"
	"os/exec"
	"os/user"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"tenure/client"
	"tenure/internal/database"
	"tenure/verify/rig"
)

const (
	patience = time.Minute
	password = `s3:cr\et' word`
)

var (
	twoOfThree  = client.Quorum{Copies: 2, Members: []string{"a", "b", "c"}}
	rebuildHook []byte
	// PGBIN names another PostgreSQL than Debian's.
	bin = cmp.Or(os.Getenv("PGBIN"), "/usr/lib/postgresql/15/bin") + "/"
)

// TestMain becomes the user postgres, as the driver must be.
func TestMain(m *testing.M) {
	rebuildHook = must(os.ReadFile("../../../deploy/postgresql-rebuild"))
	if os.Geteuid() == 0 {
		owner := must(user.Lookup("postgres"))
		if err := errors.Join(os.Chdir("/"), syscall.Setgid(must(strconv.Atoi(owner.Gid))), syscall.Setuid(must(strconv.Atoi(owner.Uid)))); err != nil {
			log.Fatal(err)
		}
		// Until it has run a program, a process that has changed its user may not look at itself in /proc.
		_, _, _ = syscall.RawSyscall(syscall.SYS_PRCTL, syscall.PR_SET_DUMPABLE, 1, 0)
	}
	m.Run()
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// A replica is a real server with its driver. The tests play the part of tenure hold.
type replica struct {
	*driver
	t          *testing.T
	ctx        context.Context
	home, host string
	token      uint64 // That of its last promotion.
}

// trio returns a primary under token 1 with two standbys, and an empty table t.
func trio(t *testing.T, conf ...string) (a, b, c *replica) {
	t.Parallel()
	a, b, c = founders(t, conf...)
	for _, r := range []*replica{a, b, c} {
		r.demote()
		r.position(false)
		r.retry(r.examine)
	}
	a.promote(1, b, c)
	a.exec("create table t (id int)")
	return a, b, c
}

// founders returns three copies of a database that has never run.
func founders(t *testing.T, conf ...string) (a, b, c *replica) {
	subnet := rig.Subnet()
	a, b, c = newReplica(t, "a", subnet+"1", conf), newReplica(t, "b", subnet+"2", conf), newReplica(t, "c", subnet+"3", conf)
	a.initdb()
	a.run("cp", "-a", "data", b.home)
	a.run("cp", "-a", "data", c.home)
	return a, b, c
}

func newReplica(t *testing.T, name, host string, conf []string) *replica {
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	r := &replica{t: t, ctx: ctx, home: must(os.MkdirTemp("", "tenure-pg-")), host: host}
	r.write("password", password)
	r.write("rebuild", string(rebuildHook))
	r.write("pg_hba.conf", "local all all trust\nhost all,replication all 127.0.0.0/8 scram-sha-256\n")
	r.write("postgresql.conf", fmt.Sprintf("hba_file = '%s/pg_hba.conf'\nlisten_addresses = '%s'\nport = 15432\nunix_socket_directories = '%[1]s'\n"+
		"shared_buffers = 8MB\nwal_keep_size = 64MB\ndynamic_shared_memory_type = mmap\n%[3]s\n", r.home, host, strings.Join(conf, "\n")))
	query := url.Values{"host": {r.home}, "port": {"15432"}, "data-dir": {r.home + "/data"},
		"start": {fmt.Sprintf("%spg_ctl start -D %s/data -l %[2]s/log -o --config_file=%[2]s/postgresql.conf", bin, r.home)}}
	u := &url.URL{Scheme: "postgres", User: url.UserPassword("postgres", password), RawQuery: query.Encode()}
	r.driver = must(Open(database.Config{URL: u, Node: name, Shard: "orders", Log: slog.New(slog.DiscardHandler), Guard: database.Terms{Node: name, Shard: "orders"}})).(*driver)
	t.Cleanup(func() {
		cancel()
		r.Close()
		_ = r.command(context.Background(), bin+"pg_ctl", "stop", "-D", "data", "-m", "immediate").Run() // It may be down.
		r.check(r.endStarts())
		text, _ := os.ReadFile(r.home + "/log") // It may never have run.
		if strings.Contains(string(text), "s3:cr") || strings.Contains(string(text), `s3\:cr`) {
			t.Errorf("the password is in the log of %s", name)
		}
		if t.Failed() {
			t.Logf("the log of %s ends:\n%s", name, text[max(0, len(text)-1500):])
		}
		r.check(os.RemoveAll(r.home))
	})
	return r
}

// endStarts returns once nothing is left that could write a file. A demotion returns while its start command still runs.
func (r *replica) endStarts() error {
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	return until(ctx, func() (bool, error) {
		r.server.mu.Lock()
		defer r.server.mu.Unlock()
		return r.server.killAll() && (!r.server.starting || r.server.failure != nil), nil
	})
}

func (r *replica) check(err error) {
	r.t.Helper()
	if err != nil {
		r.t.Fatalf("%s: %v", r.node, err)
	}
}

func (r *replica) write(name, text string) {
	r.check(os.WriteFile(filepath.Join(r.home, name), []byte(text), 0o700))
}

func (r *replica) command(ctx context.Context, name string, args ...string) *exec.Cmd {
	cmd := exec.CommandContext(ctx, name, args...)
	cmd.Dir, cmd.Env = r.home, []string{"PATH=" + bin + ":/usr/bin:/bin", "HOME=" + r.home, "PGSYSCONFDIR=" + r.home, "PGPASSWORD=" + password}
	return cmd
}

func (r *replica) run(name string, args ...string) {
	r.t.Helper()
	r.check(rig.Run(r.command(r.ctx, name, args...)))
}

func (r *replica) initdb() {
	r.run(bin+"initdb", "-D", "data", "-U", "postgres", "--pwfile", "password", "--data-checksums", "--no-sync", "--wal-segsize", "1", "--locale", "C")
}

func (r *replica) examine() error { return database.Examine(r.ctx, r.driver, r.guard, twoOfThree) }

func (r *replica) demote() {
	r.t.Helper()
	ctx, cancel := context.WithTimeout(r.ctx, 10*time.Second)
	defer cancel()
	r.check(r.Demote(ctx))
}

// crash leaves the server down until the driver is next called.
func (r *replica) crash() {
	r.check(until(r.ctx, func() (bool, error) { return r.server.killAll(), nil }))
}

func (r *replica) position(vacant bool) (position client.Position) {
	r.t.Helper()
	r.retry(func() (err error) {
		position, err = r.Position(r.ctx, vacant)
		return err
	})
	return position
}

func (r *replica) retry(do func() error) {
	r.t.Helper()
	var last error
	gaveUp := until(r.ctx, func() (bool, error) {
		last = do()
		return last == nil, nil
	})
	if gaveUp != nil {
		r.check(errors.Join(gaveUp, last))
	}
}

func (r *replica) promotion(token uint64, quorum client.Quorum) database.Promotion {
	r.token = token
	return database.Promotion{Token: token, Offered: r.position(true), Quorum: quorum, Held: func() error { return nil }}
}

func (r *replica) promote(token uint64, standbys ...*replica) {
	r.t.Helper()
	p, promoted := r.promotion(token, twoOfThree), make(chan error, 1)
	go func() { promoted <- r.Promote(r.ctx, p) }()
	for _, standby := range standbys {
		standby.check(standby.follow(r))
	}
	r.check(<-promoted)
}

// follow tries again after any error but a need for a rebuild.
func (r *replica) follow(holder *replica) (err error) {
	r.t.Helper()
	r.retry(func() error {
		if err = r.Follow(r.ctx, holder.holder()); errors.Is(err, database.ErrNeedsRebuild) {
			return nil
		}
		return err
	})
	return err
}

func (r *replica) holder() database.Holder {
	return database.Holder{Route: client.Route{Node: r.node, Address: r.host, Token: r.token}, Quorum: twoOfThree}
}

// rebuild requires that the replica needs that, and follows afterwards. It reports whether the data was copied.
func (r *replica) rebuild(holder *replica) (copied bool) {
	r.t.Helper()
	if err := r.follow(holder); !errors.Is(err, database.ErrNeedsRebuild) {
		r.t.Fatalf("%s was not said to need a rebuild: %v", r.node, err)
	}
	cmd := r.command(r.ctx, "/bin/bash", "rebuild")
	env, err := r.PrepareRebuild(r.ctx, holder.holder())
	r.check(err)
	cmd.Env = append(append(cmd.Env, env...), "TENURE_HOLDER_ADDRESS="+holder.host)
	printed, err := cmd.CombinedOutput()
	r.t.Logf("the rebuild of %s:\n%s", r.node, printed)
	r.check(err)
	blank := r.IsBlank()
	if r.check(r.follow(holder)); !blank || r.IsBlank() {
		r.t.Errorf("%s was blank before it followed: %v, and is now: %v", r.node, blank, r.IsBlank())
	}
	return strings.Contains(string(printed), "copying")
}

// connect is an application's.
func (r *replica) connect() (conn *pgx.Conn) {
	r.t.Helper()
	r.retry(func() (err error) {
		conn, err = pgx.Connect(r.ctx, "user=postgres port=15432 passfile=/dev/null host="+r.home)
		return err
	})
	r.t.Cleanup(func() { conn.Close(context.Background()) })
	return conn
}

func (r *replica) exec(statements ...string) {
	r.t.Helper()
	conn := r.connect()
	defer conn.Close(r.ctx)
	for _, statement := range statements {
		r.check(second(conn.Exec(r.ctx, statement)))
	}
}

func second[T any](_ T, err error) error { return err }

func (r *replica) await(condition string) {
	r.t.Helper()
	r.retry(func() error { return r.pool.QueryRow(r.ctx, "select where "+condition).Scan() })
}

func (r *replica) awaitRows(ids string) {
	r.t.Helper()
	r.await("(select string_agg(id::text, ' ' order by id) from public.t) = '" + ids + "'")
}

// strand stops a standby's receiving, and drops its slot as the primary's checks would in time.
func (r *replica) strand(standby *replica) {
	standby.position(true)
	r.retry(func() error {
		return second(r.pool.Exec(r.ctx, "select pg_drop_replication_slot(slot_name) from pg_replication_slots where starts_with(slot_name, $1)", slotsOf(standby.node)))
	})
}
