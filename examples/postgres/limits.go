//go:build linux

package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"regexp"
	"strconv"
	"strings"
)

// PostgreSQL will not run a standby with less of these than its primary had. They are by their names in pg_controldata.
//
// Every node starts as a standby, so one whose settings lower a limit is started with the primary's. The limit comes
// down when such a node is promoted.
var limits = map[string]string{
	"max_connections":      "max_connections",
	"max_worker_processes": "max_worker_processes",
	"max_wal_senders":      "max_wal_senders",
	"max_prepared_xacts":   "max_prepared_transactions",
	"max_locks_per_xact":   "max_locks_per_transaction",
}

var limitLine = regexp.MustCompile(`(?m)^(max_\w+) setting: +(\d+)$`)

// raisedLimits are the options that a standby needs.
func (n *node) raisedLimits(ctx context.Context) ([]string, error) {
	return n.limitsAbove(ctx, n.setting)
}

// isOutgrown reports whether a standby has paused its replay because its primary has had a higher limit than it runs with. Only a restart
// ends that pause, and until then it connects to no primary. A pause that somebody has asked for does not count.
func (n *node) isOutgrown(ctx context.Context, local *session) bool {
	if local.ask(ctx, "select where pg_is_wal_replay_paused()") != nil {
		return false
	}
	lacking, _ := n.limitsAbove(ctx, func(ctx context.Context, name string) (value string, err error) { // We are soon asked again.
		err = local.ask(ctx, "select current_setting('"+name+"')", &value)
		return value, err
	})
	return len(lacking) > 0
}

// limitsAbove are those of the primary's, as options, that exceed some settings.
func (n *node) limitsAbove(ctx context.Context, setting func(ctx context.Context, name string) (string, error)) (options []string, err error) {
	control, err := n.output(ctx, "pg_controldata", dataDir)
	if err != nil {
		return nil, err
	}
	for _, line := range limitLine.FindAllStringSubmatch(string(control), -1) {
		name, isLimit := limits[line[1]]
		if !isLimit {
			continue
		}
		value, err := setting(ctx, name)
		if err != nil {
			return nil, err
		}
		theirs, _ := strconv.Atoi(line[2]) // They are digits.
		if ours, _ := strconv.Atoi(value); ours < theirs {
			options = append(options, fmt.Sprintf("--%s=%d", name, theirs))
		}
	}
	return options, nil
}

// lowerLimits restarts a server that has just been promoted with such options. It is the same reign, with the same alias, and the gate is still closed.
func (n *node) lowerLimits(ctx context.Context) error {
	command := n.commandLine() // If it has died, the monitor hook says so.
	if !strings.Contains(command, "\x00--max_") {
		return nil
	}
	if raised, err := n.raisedLimits(ctx); err != nil || len(raised) == 0 {
		return ctx.Err() // It had better lead as it is.
	}
	slog.Info("restarting, to lower the limits")
	if err := n.haltAlone(ctx); err != nil {
		return err
	}
	if err := n.launch(ctx, aliasIn(command)); err != nil {
		return err
	}
	return until(ctx, func() (bool, error) {
		if !n.running() {
			return false, errNotRunning
		}
		return ask(ctx, n.Address, "select") == nil, nil
	})
}

// haltAlone is a fast shutdown, and then a kill. The first may wait for ever: for the archive, for a standby that is lost, or for a
// commit that needs one, since a server that is shutting down lets none in. See cancels.go.
func (n *node) haltAlone(ctx context.Context) error {
	while, cancel := context.WithTimeout(ctx, answerTime)
	defer cancel()
	if err := n.halt(while, fast); !errors.Is(err, context.DeadlineExceeded) || ctx.Err() != nil {
		return err
	}
	return n.halt(ctx, killed)
}
