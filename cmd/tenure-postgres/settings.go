//go:build linux

package main

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
)

// serverForm is the file that the server is started with. What comes before the administrator's settings is
// a default, and what comes after them is not theirs to change.
const serverForm = `# tenure-postgres writes this at every start. Settings belong in data/postgresql.conf.
unix_socket_directories = ''
wal_keep_size = 1GB                 # A standby that is further behind than this is cloned.
superuser_reserved_connections = 6  # The nodes must reach each other however many clients there are.

include 'data/postgresql.conf'

listen_addresses = '{listen}'
port = {port}
data_directory = '{data}'
hba_file = '{data}/pg_hba.conf'
ident_file = '{data}/pg_ident.conf'
restart_after_crash = off           # A failover is quicker than crash recovery.
wal_log_hints = on                  # For pg_rewind.
primary_conninfo = ''
primary_slot_name = ''
restore_command = ''
recovery_min_apply_delay = 0
recovery_target = ''
recovery_target_lsn = ''
recovery_target_name = ''
recovery_target_time = ''
recovery_target_xid = ''
recovery_target_timeline = 'latest'

include '` + roleFile + `'
`

// The latch keeps anything else from starting the server, such as pg_ctl or the system's own unit. A primary's data
// would come back as a second primary, and a standby's would acknowledge with nobody to seal it.
//
// PostgreSQL does not start unless it can write its command line to optionsFile. That is a link to a descriptor
// which only we give it. No base backup has the file, so one that is restored somewhere else starts as any other would.
const (
	optionsFile = "data/postmaster.opts"
	optionsFD   = 99
)

// ownSettings are those that `alter system` must leave alone, since it overrides even a role. Those of recovery could
// keep a node from sealing, and are simply taken out. A node with the other one does not lead.
const (
	recoverySettings = `primary_conninfo|primary_slot_name|restore_command|recovery_(target|min_apply_delay)\w*`
	ownSettings      = `synchronous_standby_names|` + recoverySettings
)

// configure is for a server that is about to start.
func (n *node) configure() error {
	host, port, err := net.SplitHostPort(n.Address)
	if err != nil {
		return err
	}
	quoted := strings.NewReplacer(`'`, `''`, `\`, `\\`).Replace(filepath.Join(n.Dir, dataDir))
	conf := strings.NewReplacer("{listen}", cmp.Or(n.Listen, host), "{port}", port, "{data}", quoted).Replace(serverForm)
	return errors.Join(swapIn(serverFile, []byte(conf)), closeLatch(), dropOverrides(recoverySettings))
}

// dropOverrides takes settings out of the file that `alter system` writes.
func dropOverrides(names string) error {
	const altered = "data/postgresql.auto.conf"
	text, _ := os.ReadFile(altered) // There need not be one.
	lines := regexp.MustCompile(`(?mi)^\s*(` + names + `)\b.*\n?`)
	if !lines.Match(text) {
		return nil
	}
	slog.Warn("undoing alter system", "settings", string(bytes.Join(lines.FindAll(text, -1), nil)))
	return replace(altered, lines.ReplaceAll(text, nil))
}

func closeLatch() error {
	target := fmt.Sprint("/proc/self/fd/", optionsFD)
	if present, _ := os.Readlink(optionsFile); present == target {
		return nil
	}
	return errors.Join(os.RemoveAll(optionsFile), os.Symlink(target, optionsFile), syncPath(dataDir))
}

// PostgreSQL will not run a standby with less of these than its primary had. They are by their names in pg_controldata.
//
// Every node starts as a standby, so one whose settings lower a limit is started with the primary's. It comes down
// when such a node is promoted, and the standbys then follow.
var limits = map[string]string{
	"max_connections":      "max_connections",
	"max_worker_processes": "max_worker_processes",
	"max_wal_senders":      "max_wal_senders",
	"max_prepared_xacts":   "max_prepared_transactions",
	"max_locks_per_xact":   "max_locks_per_transaction",
}

var limitLine = regexp.MustCompile(`(?m)^(max_\w+) setting: +(\d+)$`)

// primarysLimits are as of the WAL that this node has replayed.
func (n *node) primarysLimits(ctx context.Context) (map[string]int, error) {
	control, err := n.tool(ctx, "pg_controldata", dataDir)
	theirs := map[string]int{}
	for _, line := range limitLine.FindAllStringSubmatch(string(control), -1) {
		if name, isLimit := limits[line[1]]; isLimit {
			theirs[name], _ = strconv.Atoi(line[2]) // They are digits.
		}
	}
	return theirs, err
}

// raisedLimits are the options that a standby needs. It fails, with PostgreSQL's words, on settings that do not parse.
func (n *node) raisedLimits(ctx context.Context) (options []string, err error) {
	theirs, err := n.primarysLimits(ctx)
	if err != nil {
		return nil, err
	}
	for name, least := range theirs {
		value, err := n.tool(ctx, "postgres", append([]string{"-C", name}, n.serverOptions()...)...)
		if err != nil {
			return nil, fmt.Errorf("there is a mistake in the settings: %w", err)
		}
		if ours, _ := strconv.Atoi(string(value)); ours < least {
			options = append(options, fmt.Sprintf("--%s=%d", name, least))
		}
	}
	return options, nil
}

// runsRaised reports whether the server was started with such options.
func (n *node) runsRaised() bool {
	pid, _ := n.postmaster()
	command, _ := os.ReadFile(fmt.Sprintf("/proc/%d/cmdline", pid)) // It has none if it is not running.
	return bytes.Contains(command, []byte("\x00--max_"))
}

// lowerLimits restarts a server that has just been promoted. It is the same reign, since nobody else can have led in between.
func (n *node) lowerLimits(ctx context.Context) error {
	if !n.runsRaised() {
		return nil
	}
	if raised, err := n.raisedLimits(ctx); err != nil || len(raised) == 0 {
		return ctx.Err() // It had better lead as it is.
	}
	slog.Info("restarting, to lower the limits")
	if err := n.halt(ctx, fast); err != nil {
		return err
	}
	if err := n.launch(ctx); err != nil {
		return err
	}
	return until(ctx, func() (bool, error) {
		if !n.running() {
			return false, errors.Join(errNotRunning, lastWords())
		}
		return ask(ctx, n.Address, "select") == nil, nil
	})
}

// limitsAreStale reports whether a standby has paused because the primary's limits have gone up, or has been holding
// one up that has now come down.
func (n *node) limitsAreStale(ctx context.Context) (bool, error) {
	var running, raised map[string]int
	const query = `select json_object_agg(name, setting::int), json_object_agg(name, setting::int) filter (where source = 'command line')
		from pg_settings where name like 'max\_%%' and vartype = 'integer' and (%t or pg_is_wal_replay_paused()) having count(*) > 0`
	if ask(ctx, n.Address, fmt.Sprintf(query, n.runsRaised()), &running, &raised) != nil {
		return false, nil
	}
	theirs, err := n.primarysLimits(ctx)
	for name, limit := range theirs {
		if limit > running[name] || limit < raised[name] {
			return true, nil
		}
	}
	return false, err
}

// reviewSettings compares the server with its files, whether or not they have been reloaded.
func reviewSettings(ctx context.Context, local *session) (pending, mistakes []string, err error) {
	// To read the view is what sets pending_restart, so it is done first.
	if err := local.ask(ctx, "select count(*) from pg_file_settings", nil); err != nil {
		return nil, nil, err
	}
	const query = `with pending as (select name from pg_settings where pending_restart or source = 'command line' and name like 'max\_%')
		select array(select name from pending order by 1), array(
			select concat_ws(': ', sourcefile || ':' || sourceline, name, error) from pg_file_settings
				where error not like '%without restarting%' and coalesce(lower(name), '') not in (select name from pending)
			union all select format('%s must not be set by alter system', name) from pg_file_settings
				where sourcefile like '%.auto.conf' and name ~* '^(` + ownSettings + `)$'
			union all select format('tablespace %s cannot be cloned', spcname) from pg_tablespace where spcname !~ '^pg_'
			union all select format('pg_hba.conf:%s: %s', line_number, error) from pg_hba_file_rules where error is not null
			union all select format('%s is %s, so a committed row can be lost', name, setting)
				from (select distinct on (1) lower(name) name, setting from pg_file_settings order by 1, seqno desc) latest
				where name in ('fsync', 'synchronous_commit') and lower(setting) not in ('on', 'true', 'yes', '1', 'remote_apply'))`
	err = local.ask(ctx, query, &pending, &mistakes)
	return pending, mistakes, err
}
