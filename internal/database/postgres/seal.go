package postgres

import (
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"os"
	"strings"
	"time"
)

// A standby is *sealed* while it takes WAL from nowhere: neither from a primary, nor from an archive.
//
// Recovery itself says when that is so. A seal's restore_command fetches nothing, and only notes that it has been run. Recovery runs it
// while it has no receiver, and has by then read the empty primary_conninfo that was written with it. None of that needs a session.

// receipts begins the names of the files in which the command notes that it has been run, that it has been asked for WAL, and that it
// has since been asked for a timeline, as happens once there is no more WAL. Backups leave out a name with that prefix.
const receipts = "pgsql_tmp.sealed."

// sealed has the retry interval because PostgreSQL would wait 5 s before it tried a primary again, and commits may be waiting for it.
var sealed = settings{
	"primary_conninfo": "", "primary_slot_name": "", "synchronous_standby_names": nobody, "wal_retrieve_retry_interval": "200ms",
	"recovery_min_apply_delay": covers["recovery_min_apply_delay"],
}

func sealCommand(receipt string) string {
	return fmt.Sprintf("%s r=%s; : >$r; case %%f in *.history) [ -e $r.wal -a ! -e $r.end ] && : >$r.end;; *) : >$r.wal;; esac; exit 1", covers["restore_command"], receipt)
}

// seal returns the receipt of the one that is in the settings, if any.
func (s *server) seal() (receipt string) {
	present := s.configured()
	_, receipt, _ = strings.Cut(present["restore_command"], " r=")
	if receipt, _, _ = strings.Cut(receipt, ";"); present["restore_command"] != sealCommand(receipt) || !present.include(sealed) {
		return ""
	}
	return receipt
}

func (s *server) removeReceipts() error {
	files, err := os.ReadDir(s.dir)
	for _, file := range files {
		if strings.HasPrefix(file.Name(), receipts) {
			err = cmp.Or(err, os.RemoveAll(s.path(file.Name())))
		}
	}
	return err
}

// writeSeal needs s.mu. Each seal has a new name, so that no earlier one's receipt passes for it.
func (s *server) writeSeal() error {
	if s.seal() != "" {
		return nil
	}
	if reached, _, _ := s.timelines(); s.has("backup_label") && (reached == 0 || s.postmaster() != 0) {
		return s.write(sealed.with(uncovered)) // A restored backup may have no WAL at all, until it has read its label and asked an archive.
	}
	return cmp.Or(s.removeReceipts(), s.write(sealed.with(settings{"restore_command": sealCommand(receipts + rand.Text())})))
}

// beginSeal does not wait for the server.
func (s *server) beginSeal() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	err := s.writeSeal()
	if !s.hasReceipt() {
		s.reload()
	}
	return err
}

func (s *server) hasReceipt() bool {
	receipt := s.seal()
	return receipt != "" && s.has(receipt)
}

// isStarved reports whether a sealed standby has replayed all that it has, and has since had time to begin taking sessions.
func (s *server) isStarved() bool {
	receipt := s.seal()
	noted, err := os.Stat(s.path(receipt + ".end"))
	return receipt != "" && err == nil && time.Since(noted.ModTime()).Abs() > moment && s.postmaster() != 0
}

// awaitSeal is given a session, if the server takes any, with which to clear recovery's way.
func (s *server) awaitSeal(ctx context.Context, conn session) error {
	told := 0
	return until(ctx, func() (done bool, err error) {
		pid := s.postmaster()
		switch {
		case pid == 0:
			return false, errDown
		case s.seal() == "": // Its settings have been changed, or it has only just read a backup's label.
			return false, s.beginSeal()
		case s.hasReceipt():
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
	if isBusy(err) {
		return nil
	}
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
