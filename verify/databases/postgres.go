//go:build linux

package main

import (
	"context"
	"fmt"
	"net/url"
	"os"
	"os/exec"
	"strings"
	"syscall"

	"github.com/jackc/pgx/v5"

	"tenure/verify/rig"
)

// postgresEngine has `tenure hold` start and rebuild each server, as docs/use/postgresql.md does.
type postgresEngine struct{}

const (
	postgresBin = "/usr/lib/postgresql/15/bin"
	// postgresSettings are for Patroni's databases too. The last two keep many servers small, and out of /dev/shm.
	postgresSettings = "listen_addresses = '*'\nunix_socket_directories = ''\nwal_keep_size = 256MB\nshared_buffers = 32MB\ndynamic_shared_memory_type = mmap\n"
)

func (postgresEngine) owner() string              { return "postgres" }
func (postgresEngine) stopSignal() syscall.Signal { return syscall.SIGTERM }
func (postgresEngine) rival(s *site) manager      { return patroni{s} }

// rebuild leaves that to the hook.
func (postgresEngine) rebuild(context.Context, *replica) error { return nil }

// command only permits the server to run, so that one which a fault has killed stays down until that is mended.
func (postgresEngine) command(r *replica) []string {
	return []string{"sh", "-c", `trap 'rm $0.permit; kill $!; ` + postgresBin + `/pg_ctl stop -D $0; exit' TERM; echo $$ >$0.permit; tail -f --pid $$ /dev/null & wait`, r.dir}
}

// permitted is a command that fails while that one is dead or stopped.
func permitted(dir string) string {
	return "grep -q 'State:.[RS]' /proc/$(cat " + dir + ".permit)/status"
}

func (postgresEngine) url(r *replica) string {
	start := fmt.Sprintf(`%s && %s/pg_ctl start -D %s -l %[3]s.log`, permitted(r.dir), postgresBin, r.dir)
	return fmt.Sprintf("postgres://127.0.0.1:%d?%s", r.port, url.Values{"data-dir": {r.dir}, "start": {start}}.Encode())
}

func (postgresEngine) holdFlags(m *machine) []string {
	return []string{"--rebuild", permitted("$TENURE_SHARD") + " && " + m.site.dir + "/postgresql-rebuild"}
}

// pids includes whatever is starting or rebuilding the server.
func (postgresEngine) pids(r *replica) (pids []int, _ error) {
	if r.process().Running() {
		pids = append(pids, r.process().Pid())
	}
	for _, pid := range r.machine.pids() {
		cwd, _ := os.Readlink(fmt.Sprintf("/proc/%d/cwd", pid)) // It may have ended.
		command, _ := os.ReadFile(fmt.Sprintf("/proc/%d/cmdline", pid))
		if cwd == r.dir || strings.Contains(string(command), r.dir) {
			pids = append(pids, pid)
		}
	}
	return pids, nil
}

// create gives every replica a copy of one server that has been shut down. Patroni makes its standbys itself.
func (postgresEngine) create(_ context.Context, s *shard) error {
	first := s.replicas[0]
	script := fmt.Sprintf(`cp deploy/postgresql-rebuild %[1]s; chown postgres %[2]s; cd %[2]s
		as="setpriv --reuid postgres --regid postgres --clear-groups env -i"
		$as %[3]s/initdb -D %[4]s -U postgres --data-checksums --no-sync --locale C --auth trust
		echo 'create table written (n bigint)' | $as %[3]s/postgres --single -D %[4]s postgres
		echo 'host all,replication all all trust' >%[4]s/pg_hba.conf
		echo "port = %[5]d
%[6]s" >>%[4]s/postgresql.conf`, s.site.dir, first.machine.dir, postgresBin, first.dir, s.port, postgresSettings)
	if _, rival := s.site.manager.(patroni); !rival {
		for _, r := range s.replicas {
			script += fmt.Sprintf("\n[ -d %[1]s ] || cp -a %[2]s %[1]s", r.dir, first.dir)
		}
	}
	return rig.Run(exec.Command("sh", "-ec", script))
}

type postgresSession struct{ *pgx.Conn }

func (postgresEngine) dial(ctx context.Context, address string) (session, error) {
	conn, err := pgx.Connect(ctx, "postgres://postgres@"+address+"/postgres?sslmode=disable&passfile=/dev/null")
	return postgresSession{conn}, err
}

func (e postgresEngine) role(ctx context.Context, r *replica) (role role, err error) {
	conn, err := e.dial(ctx, r.address())
	if err != nil {
		return role, err
	}
	defer conn.close()
	err = conn.(postgresSession).QueryRow(ctx, `select not pg_is_in_recovery(), coalesce((select sender_host from pg_stat_wal_receiver
		where status = 'streaming'), '')`).Scan(&role.primary, &role.follows)
	return role, err
}

func (s postgresSession) close() { _ = s.Close(context.Background()) } // It may be broken.

func (s postgresSession) write(ctx context.Context, n int64) error {
	_, err := s.Exec(ctx, "insert into written values ($1)", n)
	return err
}

func (s postgresSession) written(ctx context.Context) ([]int64, error) {
	rows, _ := s.Query(ctx, "select n from written") // CollectRows has the error.
	return pgx.CollectRows(rows, pgx.RowTo[int64])
}

func (s postgresSession) epoch(ctx context.Context) (token uint64, err error) {
	err = s.QueryRow(ctx, "select token from tenure.epoch").Scan(&token)
	return token, err
}
