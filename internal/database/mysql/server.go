package mysql

import (
	"cmp"
	"context"
	"database/sql"
	sqldriver "database/sql/driver"
	"errors"
	"fmt"
	"iter"
	"net"
	"net/url"
	"slices"

	"github.com/go-sql-driver/mysql"

	"tenure/internal/database"
	"tenure/internal/database/local"
)

// These are the server's numbers for its errors.
const (
	errTooManyConnections, errAccessDenied, errNoSuchColumn, errNoSuchThread, errNoSuchTable, errNoSuchVariable = 1040, 1045, 1054, 1094, 1146, 1193
	errMasterInfo, errTooManyOfUser, errLockWait, errUnreadableLog, errOverUsersLimit, errNeedsPrivilege        = 1201, 1203, 1205, 1220, 1226, 1227
	errNotInLog, errTornRelayLog, errOutOfOrder, errTimeout                                                     = 1236, 1594, 1950, 1969
	errNoSuchUser, errNoSuchGrant, errNoSuchRole                                                                = 1133, 1141, 1959
)

// driversDatabase tells a driver's sessions from those of a person who logs in as its user.
const driversDatabase = "information_schema"

// A server is a MariaDB on this machine.
type server struct {
	config  *mysql.Config
	pool    *sql.DB
	process local.Process
}

func newServer(u *url.URL) (s *server, err error) {
	c := mysql.NewConfig()
	c.Net, c.Addr, c.DialFunc = "tcp", net.JoinHostPort(u.Hostname(), cmp.Or(u.Port(), "3306")), local.Dial
	c.User, c.DBName = u.User.Username(), driversDatabase
	c.Passwd, _ = u.User.Password()
	// Some statements cannot be prepared. Our writes must commit, and may wait, whatever the server's defaults are.
	c.InterpolateParams, c.Logger = true, &mysql.NopLogger{}
	c.Params = map[string]string{"autocommit": "1", "max_statement_time": "0", "sql_safe_updates": "0", "lock_wait_timeout": "1",
		"sql_mode": "'NO_AUTO_CREATE_USER'"}
	query := u.Query()
	query.Del(database.RenamedFrom)
	switch {
	case len(query) > 0:
		return nil, errors.New("a mysql:// URL takes no setting but password-file")
	case c.User == "" || u.Host == "" && u.Path == "":
		return nil, errors.New("the URL must be mysql://USER@HOST:PORT, or mysql://USER@/PATH for a socket")
	case u.Host == "":
		c.Net, c.Addr = "unix", u.Path
	}
	s = &server{config: c}
	s.pool, err = connect(c)
	return s, err
}

func connect(c *mysql.Config) (*sql.DB, error) {
	connector, err := mysql.NewConnector(c)
	if err != nil {
		return nil, err
	}
	return sql.OpenDB(connector), nil
}

func (s *server) Close() { s.pool.Close() }

// A visit is the sole use of one connection, and so of one run of the server. Once a statement has failed, no other is sent.
type visit struct {
	ctx  context.Context
	conn *sql.Conn
	err  error
	// spoilt keeps the connection from being used again.
	spoilt bool
}

// visit returns the error of do, or else that of its first statement to fail.
func (s *server) visit(ctx context.Context, do func(*visit) error) error {
	conn, err := s.pool.Conn(ctx)
	if err == nil {
		defer conn.Close()
		v := &visit{ctx: ctx, conn: conn}
		if err = do(v); err == nil {
			err = v.err
		}
		if v.spoilt {
			_ = conn.Raw(func(any) error { return sqldriver.ErrBadConn })
		}
	}
	switch {
	case isError(err, errNoSuchVariable):
		return fmt.Errorf("%w: the driver is for MariaDB, and Oracle's MySQL needs hooks: %w", database.ErrUnsuitable, err)
	case isError(err, errAccessDenied, errNeedsPrivilege):
		return fmt.Errorf("%w: check the URL's user and password, and grant it all privileges: %w", database.ErrUnsuitable, err)
	}
	return err
}

func (v *visit) do(statement string, args ...any) {
	if v.err == nil {
		_, v.err = v.conn.ExecContext(v.ctx, statement, args...)
	}
}

// forgive reports whether the last statement failed with one of these errors, and then lets the visit go on.
func (v *visit) forgive(numbers ...uint16) bool {
	if !isError(v.err, numbers...) {
		return false
	}
	v.err = nil
	return true
}

// rows gives each value as text, by its column's name. NULL is empty. No other statement can be sent until the last has been taken.
func (v *visit) rows(query string, args ...any) iter.Seq[map[string]string] {
	return func(yield func(map[string]string) bool) {
		if v.err != nil {
			return
		}
		var rows *sql.Rows
		if rows, v.err = v.conn.QueryContext(v.ctx, query, args...); v.err != nil {
			return
		}
		defer rows.Close()
		names, _ := rows.Columns() // It fails only once they are closed, which Err reports.
		for rows.Next() {
			values, row := make([]any, len(names)), map[string]string{}
			for i := range values {
				values[i] = new(sql.NullString)
			}
			v.err = rows.Scan(values...)
			for i, name := range names {
				row[name] = values[i].(*sql.NullString).String
			}
			if v.err != nil || !yield(row) {
				return
			}
		}
		v.err = rows.Err()
	}
}

// row returns the first, or nil.
func (v *visit) row(query string, args ...any) map[string]string {
	for first := range v.rows(query, args...) {
		return first
	}
	return nil
}

// is reports whether an expression is true.
func (v *visit) is(expression string) bool {
	for _, value := range v.row("SELECT " + expression) {
		return value == "1"
	}
	return false
}

// isAsAtStart reports whether no statement has set a variable.
func (v *visit) isAsAtStart(name string) bool {
	return v.row("SELECT global_value_origin AS origin FROM information_schema.system_variables WHERE variable_name = ?", name)["origin"] != "SQL"
}

func (v *visit) status(name string) string { return v.statuses(name)[name] }

func (v *visit) statuses(pattern string) map[string]string {
	values := map[string]string{}
	for row := range v.rows("SHOW GLOBAL STATUS LIKE ?", pattern) {
		values[row["Variable_name"]] = row["Value"]
	}
	return values
}

func refusalOf(err error) *mysql.MySQLError {
	refusal, _ := errors.AsType[*mysql.MySQLError](err)
	return refusal
}

func isError(err error, numbers ...uint16) bool {
	refusal := refusalOf(err)
	return refusal != nil && slices.Contains(numbers, refusal.Number)
}
