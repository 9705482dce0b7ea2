//go:build linux

package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"syscall"

	"github.com/jackc/pgx/v5/pgconn"
)

// A new primary may have rows that are on no other disk, and PostgreSQL shows them as committed. They are safe only
// when a record of the new reign is on two nodes, as with the entry that a Raft leader begins with. Until then a gate
// keeps applications out: each new session is told to load a library that does not exist. Ours ask to load none.
//
// A standby may have such rows too: if it was a primary, or is sent rows of an earlier reign than the one that it follows. So the gate
// outlasts every change of role, until the node has a record of the reign that it leads or follows, and so has another.
//
// A role's or a database's own setting overrides the file's, so the gate is in both settings. Only a superuser can change the first.
const (
	gateName = "this primary is waiting for a standby, or this standby for a primary"
	gate     = `session_preload_libraries = '"` + gateName + `"'
local_preload_libraries = '"` + gateName + `"'
`
	// libpq tries no other host after the gate's error, but does after its connect_timeout. So a former primary, which may have to wait long
	// for its successor, is slow to refuse. No other is, since a session that waits holds up replay, and only a former primary has none left.
	slowGate = "post_auth_delay = 3\n" + gate
)

var errGateOpen = fmt.Errorf("applications would be let in: nothing may override local_preload_libraries in %s, not even alter system", roleFile)

var errExempt = errors.New("a superuser has let our role or database past the gate")

func isGated() bool {
	_, g := loadRole()
	return g != ""
}

// saveGate takes effect when the server next starts or reloads.
func saveGate(g role) error { return replace(roleFile, []byte(savedRole()+g)) }

// removeGate needs the lock.
func (n *node) removeGate() error {
	if err := replace(roleFile, []byte(savedRole())); err != nil {
		return err
	}
	return n.reload()
}

// closeGate gives a sealed standby a role with the gate. It returns when no application has a session, or can begin one.
func (n *node) closeGate(ctx context.Context, r role) error {
	if err := replace(roleFile, []byte(r+gate)); err != nil {
		return err
	}
	if !n.running() { // It was mute.
		return n.restartBehindGate(ctx, r)
	}
	err := n.reloadBehindGate(ctx)
	if isFull(err) || errors.Is(err, errExempt) { // No login can show that the reload has taken effect.
		return n.restartBehindGate(ctx, r)
	}
	return err
}

func (n *node) restartBehindGate(ctx context.Context, r role) error {
	if err := n.restart(ctx, r); err != nil {
		return err
	}
	if libraries, err := n.setting(ctx, "local_preload_libraries"); err != nil || !strings.Contains(libraries, gateName) {
		return cmp.Or(err, errGateOpen)
	}
	return nil
}

// closeGateToFollow is closeGate for a standby that commits may be waiting for. It may leave the server stopped.
func (n *node) closeGateToFollow(ctx context.Context) error {
	if err := saveGate(gate); err != nil {
		return err
	}
	soon, cancel := context.WithTimeout(ctx, answerTime)
	defer cancel()
	if n.reloadBehindGate(soon) == nil || ctx.Err() != nil {
		return ctx.Err()
	}
	return n.halt(ctx, killed)
}

func (n *node) reloadBehindGate(ctx context.Context) error {
	if err := n.reload(); err != nil {
		return err
	}
	waiting, cancel := context.WithTimeoutCause(ctx, patience, errGateOpen)
	defer cancel()
	err := until(waiting, func() (bool, error) {
		conn, err := logIn(waiting, plainConninfo(n.Address))
		if err == nil {
			defer conn.Close(ctx)
			const exempt = `select from pg_settings where name in ('session_preload_libraries', 'local_preload_libraries')
				and source not in ('default', 'configuration file') having count(*) = 2`
			if conn.PgConn().Exec(waiting, "begin isolation level read committed").Close() == nil && conn.QueryRow(waiting, exempt).Scan() == nil {
				return false, errExempt
			}
		}
		if isFull(err) {
			return false, err
		}
		var refusal *pgconn.PgError
		return errors.As(err, &refusal) && strings.Contains(refusal.Message, gateName), nil
	})
	if err != nil {
		return err
	}
	// The postmaster has the setting now. Its children are listed by the kernel, since one that is still logging in
	// has the old setting, and is not yet in pg_stat_activity.
	children, err := n.children()
	if err != nil {
		return err
	}
	var spared []int
	const query = `select array_agg(pid) from pg_stat_activity where backend_type <> 'client backend' or application_name = '` + ownName + `'`
	if err := ask(ctx, n.Address, query, &spared); err != nil {
		return err
	}
	for _, pid := range children {
		if !slices.Contains(spared, pid) {
			_ = syscall.Kill(pid, syscall.SIGTERM) // It answers no further query. It may have ended, or be the logger, which takes no notice.
		}
	}
	return nil
}

// children are the postmaster's own.
func (n *node) children() ([]int, error) {
	postmaster, running := n.postmaster()
	if !running {
		return nil, errNotRunning
	}
	pids, err := n.processes()
	return slices.DeleteFunc(pids, func(pid int) bool {
		status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", pid)) // It may have ended.
		return !strings.Contains(string(status), fmt.Sprintf("\nPPid:\t%d\n", postmaster))
	}), err
}

var errReignOver = errors.New("the reign is over")

// openGate waits until the record with which the promotion ended recovery is as safe as a commit.
func (n *node) openGate(ctx context.Context, token uint64) error {
	local := session{address: n.Address}
	defer local.close()
	var begun lsn
	err := until(ctx, func() (bool, error) {
		if begun == 0 && local.ask(ctx, "select pg_current_wal_flush_lsn() - '0/0'", &begun) != nil {
			return false, nil
		}
		return isAcknowledged(begun), nil
	})
	if err != nil {
		return err
	}
	return exclusively(ctx, func() error {
		if !leading(token).isSaved() {
			return errReignOver
		}
		return n.removeGate()
	})
}

// admitReaders opens the gate of a standby that follows p, if it has a record of p's reign. It needs the lock.
func (n *node) admitReaders(p primary) (admitted bool, _ error) {
	if !isGated() {
		return true, nil
	}
	replayed, _ := replayEnd() // A server that is starting has replayed nothing.
	h, err := loadHistory()
	if err != nil || h.reached(replayed).last().Token != p.token {
		return false, err
	}
	return true, n.removeGate()
}
