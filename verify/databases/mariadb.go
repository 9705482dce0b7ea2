//go:build linux

package main

import (
	"cmp"
	"context"
	"database/sql"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"

	"github.com/go-sql-driver/mysql"

	"tenure/verify/rig"
)

type mariadbEngine struct{}

const (
	// mariadbSettings are those of docs/use/mariadb.md.
	mariadbSettings = "--read-only --skip-slave-start --log-bin=bin --relay-log=relay --log-slave-updates --gtid-strict-mode --init-rpl-role=SLAVE " +
		"--slave-parallel-threads=4 --sync-binlog=1 --sync-relay-log=1 --innodb-flush-log-at-trx-commit=3"
	mariadbSmall = "--innodb-log-file-size=8M --innodb-buffer-pool-size=16M --skip-name-resolve"
	mariadbUsers = `FLUSH PRIVILEGES;
CREATE USER tenure IDENTIFIED BY 'secret'; GRANT ALL ON *.* TO tenure WITH GRANT OPTION;
CREATE USER app IDENTIFIED BY 'secret'; GRANT SELECT, INSERT ON *.* TO app;
CREATE DATABASE app; CREATE TABLE app.written (n BIGINT PRIMARY KEY);
`
)

func (mariadbEngine) owner() string                  { return "mysql" }
func (mariadbEngine) stopSignal() syscall.Signal     { return syscall.SIGTERM }
func (mariadbEngine) rival(*site) manager            { return nil }
func (mariadbEngine) pids(r *replica) ([]int, error) { return redisEngine{}.pids(r) }
func (mariadbEngine) url(r *replica) string {
	return fmt.Sprint("mysql://tenure:secret@127.0.0.1:", r.port)
}
func (mariadbEngine) template(s *site) (dir string) {
	return filepath.Join(cmp.Or(s.Templates, s.dir), "mariadb")
}

// command first puts the empty template in place of data that is to be rebuilt. No binary log is purged, so the holder has all the rest.
func (e mariadbEngine) command(r *replica) []string {
	return []string{"sh", "-ec", fmt.Sprintf(`if [ ! -d $0 ] || [ -e $0/rebuild ]; then rm -rf $0; cp -r %s $0; fi
		exec mariadbd --no-defaults --datadir=$0 --tmpdir=$0 --socket=socket --pid-file=pid --port=%d %s %s`,
		e.template(r.site), r.port, mariadbSettings, mariadbSmall), r.dir}
}

func (mariadbEngine) holdFlags(*machine) []string {
	return []string{"--rebuild", "touch $TENURE_SHARD/rebuild; kill -9 $(cat $TENURE_SHARD/pid)"}
}

func (mariadbEngine) rebuild(context.Context, *replica) error { return nil }

func (e mariadbEngine) create(ctx context.Context, s *shard) error {
	dir, template := filepath.Join(s.site.dir, "mariadb.new"), e.template(s.site)
	if _, err := os.Stat(template); err == nil {
		return nil
	}
	flags := append([]string{"--no-defaults", "--user=root", "--datadir=" + dir, "--tmpdir=" + s.site.dir}, strings.Fields(mariadbSmall)...)
	users := exec.CommandContext(ctx, "mariadbd", append(flags, "--bootstrap")...)
	users.Stdin = strings.NewReader(strings.ReplaceAll(mariadbUsers, "; ", ";\n"))
	return inOrder(
		func() error {
			return rig.Run(exec.CommandContext(ctx, "mariadb-install-db", append(flags, "--skip-test-db")...))
		},
		func() error { return rig.Run(users) },
		func() error { return rig.Run(exec.Command("chown", "-R", e.owner(), dir)) },
		func() error {
			if err := os.Rename(dir, template); !errors.Is(err, os.ErrExist) { // Another site may have made it meanwhile.
				return err
			}
			return nil
		},
	)
}

type mariadbSession struct {
	pool *sql.DB
	*sql.Conn
}

func dialMariaDB(ctx context.Context, user, address string) (s mariadbSession, err error) {
	c := mysql.NewConfig()
	c.Net, c.Addr, c.User, c.Passwd, c.Logger = "tcp", address, user, "secret", &mysql.NopLogger{}
	connector, err := mysql.NewConnector(c)
	if err != nil {
		return s, err
	}
	s.pool = sql.OpenDB(connector)
	if s.Conn, err = s.pool.Conn(ctx); err != nil {
		s.pool.Close()
	}
	return s, err
}

func (mariadbEngine) dial(ctx context.Context, address string) (session, error) {
	return dialMariaDB(ctx, "app", address)
}

func (mariadbEngine) role(ctx context.Context, r *replica) (role role, err error) {
	s, err := dialMariaDB(ctx, "tenure", r.address())
	if err != nil {
		return role, err
	}
	defer s.close()
	var receives bool
	err = s.QueryRowContext(ctx, `SELECT NOT @@read_only, (SELECT count(*) = 2 FROM information_schema.global_status
		WHERE variable_name IN ('Slave_running', 'Rpl_semi_sync_slave_status') AND variable_value = 'ON')`).Scan(&role.primary, &receives)
	if err != nil || !receives {
		return role, err
	}
	rows, err := s.QueryContext(ctx, "SHOW SLAVE STATUS")
	if err != nil {
		return role, err
	}
	defer rows.Close()
	names, _ := rows.Columns() // Scan then fails.
	values := make([]any, len(names))
	var lag int
	for i, name := range names {
		values[i] = cmp.Or(map[string]any{"Master_Host": &role.follows, "Seconds_Behind_Master": &lag}[name], any(new(any)))
	}
	rows.Next()
	if err = rows.Scan(values...); lag > 1 { // One that is being rebuilt can neither confirm a write nor take the shard.
		role.follows = ""
	}
	return role, err
}

func (s mariadbSession) close() {
	s.Close()
	s.pool.Close()
}

func (s mariadbSession) write(ctx context.Context, n int64) error {
	_, err := s.ExecContext(ctx, fmt.Sprintf("INSERT INTO app.written VALUES (%d)", n))
	return err
}

func (s mariadbSession) written(ctx context.Context) (all []int64, err error) {
	rows, err := s.QueryContext(ctx, "SELECT n FROM app.written")
	if err != nil {
		return nil, err
	}
	defer rows.Close()
	for err == nil && rows.Next() {
		all = append(all, 0)
		err = rows.Scan(&all[len(all)-1])
	}
	return all, errors.Join(err, rows.Err())
}

func (s mariadbSession) epoch(ctx context.Context) (token uint64, err error) {
	err = s.QueryRowContext(ctx, "SELECT token FROM tenure.epoch").Scan(&token)
	return token, err
}
