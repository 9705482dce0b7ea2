package postgres

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"math"
	"net"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgxpool"

	"tenure/internal/network/lookup"
)

// A login says how to reach a server, in libpq's keywords. The password is kept apart, because PostgreSQL logs primary_conninfo.
type login struct {
	keywords settings
	password string
}

// urlKeywords mean the same to pgx and to a standby, and are not secret.
var urlKeywords = []string{"host", "port", "user", "passfile", "sslmode", "sslrootcert", "sslcert", "sslkey"}

func loginOf(u *url.URL, query url.Values) (login, error) {
	l := login{keywords: settings{
		"host": u.Hostname(), "port": cmp.Or(u.Port(), "5432"),
		"user": cmp.Or(u.User.Username(), "postgres"), "dbname": cmp.Or(strings.TrimPrefix(u.Path, "/"), "postgres"),
	}}
	l.password, _ = u.User.Password()
	for key := range query {
		if !slices.Contains(urlKeywords, key) {
			return l, fmt.Errorf("a postgres:// URL cannot have %q; it takes data-dir, start, password-file, %s", key, strings.Join(urlKeywords, ", "))
		}
		l.keywords[key] = query.Get(key)
	}
	if l.keywords["host"] == "" {
		return l, errors.New("the URL must say where the server listens, as postgres://127.0.0.1:5432 or postgres://?host=/run/postgresql does")
	}
	return l, nil
}

func (l login) with(more settings) login {
	l.keywords = l.keywords.with(more)
	return l
}

func (l login) conninfo() string { return strings.Join(l.keywords.assignments(), " ") }

const applicationName = "tenure hold"

// moment is how long a sound server may need to answer or to connect, before we look for a reason why it has not.
const moment = time.Second

// config overrides whatever an administrator may have set for all roles, and that would stop our statements.
func (l login) config() (*pgxpool.Config, error) {
	config, err := pgxpool.ParseConfig(l.conninfo())
	if err != nil {
		return nil, err
	}
	c := config.ConnConfig
	c.Password = cmp.Or(l.password, c.Password)
	c.DefaultQueryExecMode = pgx.QueryExecModeSimpleProtocol // A replication connection takes no other.
	maps.Copy(c.RuntimeParams, settings{
		"application_name": applicationName, "search_path": "pg_catalog", "client_encoding": "UTF8", "standard_conforming_strings": "on",
		"default_transaction_isolation": "read committed", "default_transaction_read_only": "off", "statement_timeout": "0", "idle_session_timeout": "0",
		"lock_timeout": moment.String(), // A standby keeps the locks of a primary that has died.
	})
	c.LookupFunc = func(_ context.Context, host string) ([]string, error) { return []string{host}, nil }
	c.DialFunc = func(ctx context.Context, network, address string) (net.Conn, error) {
		if network == "unix" {
			return new(net.Dialer).DialContext(ctx, network, address)
		}
		return lookup.System.Dial(ctx, address)
	}
	return config, nil
}

// pool keeps its connections, so that a server whose max_connections are all taken is still checked.
func (l login) pool() (*pgxpool.Pool, error) {
	config, err := l.config()
	if err != nil {
		return nil, err
	}
	forever := time.Duration(math.MaxInt64 / 2)
	config.MaxConns = 3 // As many as PostgreSQL reserves for superusers.
	// One that is left from before a restart is replaced, and fails no call.
	config.ShouldPing = func(context.Context, pgxpool.ShouldPingParams) bool { return true }
	config.MaxConnLifetime, config.MaxConnIdleTime = forever, forever
	config.BeforeConnect = func(_ context.Context, c *pgx.ConnConfig) error { // The password in a passfile may have been changed.
		fresh, err := l.config()
		if err == nil {
			c.Password = fresh.ConnConfig.Password
		}
		return err
	}
	return pgxpool.NewWithConfig(context.Background(), config)
}

// replicate makes a connection that takes both SQL and the commands of the replication protocol.
func (l login) replicate(ctx context.Context) (*pgx.Conn, error) {
	config, err := l.with(settings{"replication": "database"}).config()
	if err != nil {
		return nil, err
	}
	return pgx.ConnectConfig(ctx, config.ConnConfig)
}

// A session is one connection.
type session interface {
	Exec(ctx context.Context, sql string, args ...any) (pgconn.CommandTag, error)
	QueryRow(ctx context.Context, sql string, args ...any) pgx.Row
}

// await repeats a query until it returns true.
func await(ctx context.Context, conn session, query string, args ...any) error {
	return until(ctx, func() (done bool, err error) {
		err = conn.QueryRow(ctx, query, args...).Scan(&done)
		return done, err
	})
}

// until polls at a tenth of the time that it has waited, so that a failover's short waits end promptly and a long one costs little.
func until(ctx context.Context, done func() (bool, error)) error {
	for began := time.Now(); ; {
		if ok, err := done(); ok || err != nil {
			return err
		}
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-time.After(min(time.Millisecond+time.Since(began)/10, time.Second)):
		}
	}
}

// mostOf ends after three quarters of the time that ctx has left.
func mostOf(ctx context.Context) (context.Context, context.CancelFunc) {
	if deadline, ok := ctx.Deadline(); ok {
		return context.WithTimeout(ctx, time.Until(deadline)*3/4)
	}
	return context.WithCancel(ctx)
}

// sqlState is the code of an error that the server has sent, and empty for any other.
func sqlState(err error) string {
	if sent, ok := errors.AsType[*pgconn.PgError](err); ok {
		return sent.Code
	}
	return ""
}

// isAway reports whether an error is that of a server which is down, starting or stopping. The last two are of class 57.
func isAway(err error) bool {
	if sqlState(err) != "" {
		return strings.HasPrefix(sqlState(err), "57")
	}
	_, unreachable := errors.AsType[*pgconn.ConnectError](err)
	_, broken := errors.AsType[*net.OpError](err)
	return unreachable || broken || errors.Is(err, io.ErrUnexpectedEOF) || errors.Is(err, errDown)
}

// isBusy reports whether max_connections are all taken, or a catalog is locked.
func isBusy(err error) bool { return sqlState(err) == "53300" || sqlState(err) == "55P03" }
