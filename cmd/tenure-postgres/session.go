//go:build linux

package main

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
)

// answerTime is how long a server may take to accept a session or answer a question.
const answerTime = 2 * time.Second

func superuser() string { return cmp.Or(os.Getenv("PGUSER"), "postgres") }

// conninfo leaves passwords and TLS to libpq's environment, such as PGPASSFILE and PGSSLMODE.
func conninfo(address string) string {
	return fmt.Sprintf("postgresql://%s@%s/postgres?connect_timeout=%.0f", superuser(), address, answerTime.Seconds())
}

// A session is a connection to one server, which is made when it is needed and again when it has broken.
// It is made only with a server that has our charter, so no promise, history or copy is ever taken from a stranger.
type session struct {
	address string
	conn    *pgx.Conn
	// anyCharter is for the operator's commands, on whose questions no promise rests.
	anyCharter bool
}

func (s *session) connect(ctx context.Context) error {
	if s.conn != nil && !s.conn.IsClosed() {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, answerTime)
	defer cancel()
	conn, err := pgx.Connect(ctx, conninfo(s.address)+sessionSettings)
	if err != nil {
		return err
	}
	if !s.anyCharter {
		if err := checkCharter(ctx, conn); err != nil {
			return errors.Join(fmt.Errorf("%s %w", s.address, err), conn.Close(ctx))
		}
	}
	s.conn = conn
	return nil
}

// sessionSettings undo any that the administrator has given to all sessions. A lost machine's sessions are not left to fill the server.
const sessionSettings = "&application_name=tenure-postgres&statement_timeout=0&idle_session_timeout=10s" +
	"&default_transaction_read_only=off&default_transaction_isolation=read%20committed&synchronous_commit=on"

func checkCharter(ctx context.Context, conn *pgx.Conn) error {
	ours, err := os.ReadFile(charterFile)
	if err != nil {
		return err
	}
	var theirs string
	err = conn.QueryRow(ctx, "select pg_read_file('../"+charterFile+"')", pgx.QueryExecModeExec).Scan(&theirs)
	if err == nil && theirs != string(ours) {
		return fmt.Errorf("is a stranger: its charter is %s, and ours %s", strings.TrimSpace(theirs), bytes.TrimSpace(ours))
	}
	return err
}

// isAnswer reports whether an error came from a server, which must then be alive.
func isAnswer(err error) bool {
	_, ok := errors.AsType[*pgconn.PgError](err)
	return ok
}

// refusal returns an error that says that a server will not let us in, however long we wait, and nil for any other.
func refusal(err error) error {
	const authorization, privilege = "28", "42501" // A class of SQLSTATE, and a code.
	if e, ok := errors.AsType[*pgconn.PgError](err); ok && (strings.HasPrefix(e.Code, authorization) || e.Code == privilege) {
		return fmt.Errorf("pg_hba.conf and PGPASSFILE must let the superuser %s in from each node's address: %w", superuser(), err)
	}
	return nil
}

// ask scans the one row of a query. If the server has closed the session since the last, it makes another.
func (s *session) ask(ctx context.Context, query string, into ...any) error {
	ctx, cancel := context.WithTimeout(ctx, answerTime)
	defer cancel()
	old := s.conn
	if err := s.connect(ctx); err != nil {
		return err
	}
	err := s.conn.QueryRow(ctx, query, pgx.QueryExecModeExec).Scan(into...)
	if s.conn == old && old.IsClosed() && ctx.Err() == nil {
		return s.ask(ctx, query, into...)
	}
	return err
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
