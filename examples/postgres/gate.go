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
// A role's or a database's own setting overrides the file's, so the gate is in both settings. Only a superuser can change the first.
const (
	gateName = "this primary is waiting for a standby"
	gate     = `session_preload_libraries = '"` + gateName + `"'
local_preload_libraries = '"` + gateName + `"'
`
)

var errGateOpen = fmt.Errorf("applications would be let in: nothing may override local_preload_libraries in %s, not even alter system", roleFile)

// closeGate gives a sealed standby a role with the gate. It returns when no application has a session, or can begin one.
func (n *node) closeGate(ctx context.Context, r role) error {
	if !n.running() { // It was mute.
		return n.restartBehindGate(ctx, r)
	}
	err := n.reloadBehindGate(ctx, r)
	if isFull(err) {
		return n.restartBehindGate(ctx, r)
	}
	return err
}

func (n *node) restartBehindGate(ctx context.Context, r role) error {
	if err := n.restart(ctx, r+gate); err != nil {
		return err
	}
	if libraries, err := n.setting(ctx, "local_preload_libraries"); err != nil || !strings.Contains(libraries, gateName) {
		return cmp.Or(err, errGateOpen)
	}
	return nil
}

func (n *node) reloadBehindGate(ctx context.Context, r role) error {
	if err := n.assume(r + gate); err != nil {
		return err
	}
	waiting, cancel := context.WithTimeoutCause(ctx, patience, errGateOpen)
	defer cancel()
	err := until(waiting, func() (bool, error) {
		conn, err := logIn(waiting, plainConninfo(n.Address))
		if err == nil {
			_ = conn.Close(ctx) // It only says goodbye.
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
		if !(leading(token) + gate).isSaved() {
			return errReignOver
		}
		return n.assume(leading(token))
	})
}
