//go:build linux

package main

import (
	"context"
	"fmt"
	"log/slog"
	"os"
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
	earlier := earlierLimits()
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
		theirs = max(theirs, earlier[name])
		if ours, _ := strconv.Atoi(value); ours < theirs {
			options = append(options, fmt.Sprintf("--%s=%d", name, theirs))
		}
	}
	return options, nil
}

var limitOption = regexp.MustCompile(`--(max_\w+)=(\d+)`)

// earlierLimits are those that the last server was given, unless it was shut down. pg_control has only the limits of the last record that
// was replayed, and the next server may replay older ones again. Each would otherwise fail for want of what the one before it had.
func earlierLimits() map[string]int {
	if c, err := readControl(); err != nil || c.State == shutDown || c.State == shutDownInRecovery {
		return nil
	}
	given := map[string]int{}
	command, _ := os.ReadFile(optionsFile) // There may have been no server.
	for _, option := range limitOption.FindAllStringSubmatch(string(command), -1) {
		given[option[1]], _ = strconv.Atoi(option[2]) // They are digits.
	}
	return given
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
	if err := n.haltWithin(ctx, answerTime); err != nil {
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
