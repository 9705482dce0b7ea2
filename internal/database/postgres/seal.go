package postgres

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"strings"
)

// A standby is *sealed* while it takes WAL from nowhere: neither from a primary, nor from an archive.
//
// Recovery itself says when that is so. A seal's restore_command fetches nothing, and only notes that it has been run. Recovery runs it
// while it has no receiver, and has by then read the empty primary_conninfo that was written with it. None of that needs a session.

// receipt is the file in which the command notes its seal and what it was asked for. Backups leave out a name with that prefix.
const receipt = "pgsql_tmp.sealed"

// sealed has the retry interval because PostgreSQL would wait 5 s before it tried a primary again, and commits may be waiting for it.
var sealed = settings{
	"primary_conninfo": "", "synchronous_standby_names": nobody, "wal_retrieve_retry_interval": "200ms",
	"recovery_min_apply_delay": covers["recovery_min_apply_delay"],
}

func sealCommand(name string) string {
	return fmt.Sprintf("%s echo %s %%f >%s; exit 1", covers["restore_command"], name, receipt)
}

// seal returns the name of the one that is in the settings, if any.
func (s *server) seal() (name string) {
	present := s.configured()
	_, name, _ = strings.Cut(present["restore_command"], " echo ")
	if name, _, _ = strings.Cut(name, " "); present["restore_command"] != sealCommand(name) || !present.include(sealed) {
		return ""
	}
	return name
}

// writeSeal needs s.mu. Each seal has a new name, so that no earlier one's receipt passes for it.
func (s *server) writeSeal() error {
	if s.seal() != "" {
		return nil
	}
	return s.write(sealed.with(settings{"restore_command": sealCommand(rand.Text())}))
}

// beginSeal does not wait for the server.
func (s *server) beginSeal() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	err := s.writeSeal()
	if s.lastAskedFor() == "" {
		s.reload()
	}
	return err
}

// lastAskedFor is empty until recovery has run the present seal's command.
func (s *server) lastAskedFor() string {
	text, _ := os.ReadFile(s.path(receipt)) // It then shows nothing.
	if name, file, _ := strings.Cut(strings.TrimSpace(string(text)), " "); name == s.seal() {
		return file
	}
	return ""
}

// isStarved reports whether a sealed standby has replayed all that it has. Recovery then looks for a new timeline, and sleeps.
func (s *server) isStarved() bool {
	c, _ := s.control() // Its state is then none.
	return s.postmaster() != 0 && c.State == inArchiveRecovery && strings.HasSuffix(s.lastAskedFor(), ".history")
}

// awaitSeal is given a session, if the server takes any, with which to clear recovery's way.
func (s *server) awaitSeal(ctx context.Context, conn session) error {
	told := 0
	return until(ctx, func() (done bool, err error) {
		pid := s.postmaster()
		switch {
		case pid == 0:
			return false, errDown
		case s.seal() == "":
			return false, errors.New("the standby's settings were changed while it was being sealed")
		case s.lastAskedFor() != "":
			return true, nil
		case pid != told: // A server that was starting may have read its settings before they changed, and had no id yet by which to be told.
			told = pid
			s.reload()
			return false, nil
		}
		return false, s.unblock(ctx, conn)
	})
}

// unblock ends a pause, and the readers' transactions if recovery is waiting for one, which by default it would for 30 s.
func (s *server) unblock(ctx context.Context, conn session) error {
	if conn == nil {
		return nil
	}
	var paused, blocked bool
	err := conn.QueryRow(ctx, `select case when pg_is_in_recovery() then pg_is_wal_replay_paused() else false end, exists (select from pg_stat_activity
		where backend_type = 'startup' and (wait_event_type in ('Lock', 'BufferPin') or wait_event ~* '^(RecoveryConflict|Buffer(Pin|Cleanup))'))`).Scan(&paused, &blocked)
	if blocked {
		_, err = conn.Exec(ctx, "select pg_terminate_backend(pid) from pg_stat_activity where backend_type = 'client backend' and xact_start is not null and application_name <> $1", applicationName)
	}
	if paused { // If it has paused for want of a higher limit it now shuts down, and must have that limit to start again.
		lacking, err := s.lackingLimits(ctx, conn, nil)
		if err = cmp.Or(err, s.configure(lacking)); err == nil {
			_, err = conn.Exec(ctx, "select pg_wal_replay_resume()")
		}
		return err
	}
	return err
}
