//go:build linux

package main

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/url"
	"os"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"
)

// answerTime is how long a server may take to accept a session or answer a question.
const answerTime = 2 * time.Second

func superuser() string { return cmp.Or(os.Getenv("PGUSER"), "postgres") }

// ownName is the application_name of our sessions.
const ownName = "tenure-postgres"

// ownOptions take our sessions past the gate, and past defaults that are meant for applications. A standby refuses
// every query that is serializable.
const ownOptions = `-c session_preload_libraries= -c local_preload_libraries= -c default_transaction_isolation=read\ committed -c default_transaction_read_only=off ` +
	`-c post_auth_delay=0 -c synchronous_commit=on -c statement_timeout=0 -c idle_session_timeout=0`

func conninfo(address string) string {
	return plainConninfo(address) + "&application_name=" + ownName + "&options=" + strings.ReplaceAll(url.QueryEscape(ownOptions), "+", "%20")
}

// plainConninfo leaves passwords and TLS to libpq's environment, such as PGPASSFILE and PGSSLMODE.
func plainConninfo(address string) string {
	return fmt.Sprintf("postgresql://%s@%s/postgres?connect_timeout=%.0f", superuser(), address, answerTime.Seconds())
}

// A session is a connection to one server, which is made when it is needed and again when it has broken.
// It is made only with a server that has our charter, so no promise, history or copy is ever taken from a stranger.
type session struct {
	address string
	conn    *pgx.Conn
}

func (s *session) connect(ctx context.Context) error {
	if s.conn != nil && !s.conn.IsClosed() {
		return nil
	}
	ours, err := os.ReadFile(charterFile)
	if err != nil {
		return err
	}
	conn, err := logIn(ctx, conninfo(s.address))
	if err != nil {
		return err
	}
	var theirs string
	err = conn.QueryRow(ctx, "select pg_read_file('../"+charterFile+"')", pgx.QueryExecModeExec).Scan(&theirs)
	if err == nil && theirs != string(ours) {
		err = fmt.Errorf("%s is a stranger: its charter is %s, and ours %s", s.address, strings.TrimSpace(theirs), bytes.TrimSpace(ours))
	}
	if err != nil {
		return errors.Join(err, conn.Close(ctx))
	}
	s.conn = conn
	return nil
}

// ask scans the one row of a query.
func (s *session) ask(ctx context.Context, query string, into ...any) error {
	ctx, cancel := context.WithTimeout(ctx, answerTime)
	defer cancel()
	if err := s.connect(ctx); err != nil {
		return err
	}
	return s.conn.QueryRow(ctx, query, pgx.QueryExecModeExec).Scan(into...)
}

// checkpoint takes as long as it takes, and returns the timeline that is then in the control file.
func (s *session) checkpoint(ctx context.Context) (timeline int, err error) {
	if err := s.connect(ctx); err != nil {
		return 0, err
	}
	if _, err := s.conn.Exec(ctx, "checkpoint"); err != nil {
		return 0, err
	}
	err = s.ask(ctx, "select timeline_id from pg_control_checkpoint()", &timeline)
	return timeline, err
}

func (s *session) close() {
	if s.conn != nil {
		_ = s.conn.Close(context.Background()) // It only says goodbye.
	}
}

// ask puts one question to a server.
func ask(ctx context.Context, address, query string, into ...any) error {
	s := session{address: address}
	defer s.close()
	return s.ask(ctx, query, into...)
}
