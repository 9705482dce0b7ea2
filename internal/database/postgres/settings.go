package postgres

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"slices"
	"strconv"
	"strings"
	"syscall"

	"tenure/internal/process/plainfile"
)

// settings are values by name, of the server or of a connection.
type settings map[string]string

func (s settings) with(more settings) settings {
	s = maps.Clone(s)
	maps.Copy(s, more)
	return s
}

// assignments are in a form that both postgresql.conf and libpq take.
func (s settings) assignments() (all []string) {
	escaped := strings.NewReplacer(`\`, `\\`, `'`, `\'`)
	for _, name := range slices.Sorted(maps.Keys(s)) {
		all = append(all, name+"='"+escaped.Replace(s[name])+"'")
	}
	return all
}

// parseAssignment takes a line as we or ALTER SYSTEM would write it.
func parseAssignment(line string) (name, value string) {
	name, value, _ = strings.Cut(line, "=")
	value = strings.TrimSuffix(strings.TrimPrefix(strings.TrimSpace(value), "'"), "'")
	return strings.ToLower(strings.TrimSpace(name)), strings.NewReplacer(`\\`, `\`, `\'`, `'`, `''`, `'`).Replace(value)
}

// covers are the settings that are the administrator's, and that a seal hides for a while beneath a later line. Our line is known by how
// its value begins, since ALTER SYSTEM keeps no comment.
var covers = settings{"restore_command": ": tenure hold;", "recovery_min_apply_delay": "0us"}

// uncovered takes our lines away.
var uncovered = settings{"restore_command": "", "recovery_min_apply_delay": ""}

// coveredCommand returns the administrator's restore_command, if there is one and the server can be asked.
func coveredCommand(ctx context.Context, conn session) (command string) {
	if conn != nil {
		_ = conn.QueryRow(ctx, "select setting from pg_file_settings where lower(name) = 'restore_command' and not starts_with(setting, $1) order by seqno desc limit 1",
			covers["restore_command"]).Scan(&command) // As a rule there is none.
	}
	return strings.ReplaceAll(command, "\n", ";") // Our lines have no escape for that.
}

func (s *server) configuration() (string, error) {
	text, err := os.ReadFile(s.path("postgresql.auto.conf"))
	if errors.Is(err, fs.ErrNotExist) {
		err = nil
	}
	return string(text), err
}

// configured returns what ALTER SYSTEM or we have set.
func (s *server) configured() settings {
	all := settings{}
	text, _ := s.configuration() // It then shows nothing.
	for line := range strings.Lines(text) {
		name, value := parseAssignment(line)
		all[name] = value
	}
	return all
}

// include reports whether writing the wanted settings would change nothing.
func (s settings) include(wanted settings) bool {
	for name, value := range wanted {
		present, found := s[name]
		if ours, isCover := covers[name]; isCover && value == "" {
			if strings.HasPrefix(present, ours) {
				return false
			}
		} else if !found || present != value {
			return false
		}
	}
	return true
}

// configure does what ALTER SYSTEM and a reload would.
func (s *server) configure(wanted settings) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	err := s.write(wanted)
	s.reload()
	return err
}

func (s *server) reload() {
	if pid := s.postmaster(); pid != 0 {
		_ = syscall.Kill(pid, syscall.SIGHUP) // It may have ended.
	}
}

// write needs s.mu.
func (s *server) write(wanted settings) error {
	old, err := s.configuration()
	if err != nil || s.configured().include(wanted) {
		return err
	}
	var lines []string
	for line := range strings.Lines(old) {
		name, value := parseAssignment(line)
		if _, found := wanted[name]; !found || !strings.HasPrefix(value, covers[name]) {
			lines = append(lines, strings.TrimSpace(line))
		}
	}
	wanted = maps.Clone(wanted)
	maps.DeleteFunc(wanted, func(name, value string) bool { return covers[name] != "" && value == "" })
	text := strings.Join(append(lines, wanted.assignments()...), "\n") + "\n"
	return errors.Join(plainfile.Write(s.path("postgresql.auto.conf"), []byte(text), 0o600), s.sync())
}

// floor is what synchronous_standby_names falls to if ALTER SYSTEM RESET removes ours: commits wait until the next check puts that back.
const floor = "synchronous_standby_names = '" + nobody + "' # tenure hold overrides this in postgresql.auto.conf.\n"

// layFloor adds that line to the server's main file, unless it is the last there to give the setting.
func layFloor(ctx context.Context, conn session) error {
	var path string
	if err := conn.QueryRow(ctx, "show config_file").Scan(&path); err != nil {
		return err
	}
	text, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	laid := false
	for line := range strings.Lines(string(text)) {
		if name, _ := parseAssignment(line); name == "synchronous_standby_names" || strings.HasPrefix(name, "include") {
			laid = strings.Contains(line, nobody)
		}
	}
	if laid {
		return nil
	}
	f, err := os.OpenFile(path, os.O_WRONLY|os.O_APPEND, 0)
	if err != nil {
		return err
	}
	_, err = f.WriteString("\n" + floor)
	return errors.Join(err, f.Sync(), f.Close())
}

// limitNames are the settings of which a standby needs as much as its primary has. With less it pauses for good, or does not start.
var limitNames = []string{"max_connections", "max_worker_processes", "max_wal_senders", "max_prepared_transactions", "max_locks_per_transaction"}

func limitsOf(ctx context.Context, conn session) (limits []int32, err error) {
	err = conn.QueryRow(ctx, "select array(select current_setting(name)::int from unnest($1::text[]) name)", limitNames).Scan(&limits)
	return limits, err
}

// lackingLimits returns what a standby must be restarted with, to replay the WAL that it has reached and that of a primary with other limits.
func (s *server) lackingLimits(ctx context.Context, conn session, primarys []int32) (lacking settings, err error) {
	c, err := s.control()
	if err != nil {
		return nil, err
	}
	own, err := limitsOf(ctx, conn)
	lacking = settings{}
	for i := range own {
		needed := c.Limits[i]
		if primarys != nil {
			needed = max(needed, primarys[i])
		}
		if own[i] < needed {
			lacking[limitNames[i]] = strconv.Itoa(int(needed))
		}
	}
	return lacking, err
}

// findFlaw names a setting that the driver does not own, and that could lose a write or stop a failover. It passes over what is set for a
// role or a database, which every replica has, and which only a primary could change.
func (s *server) findFlaw(ctx context.Context, conn session, synchronous bool, members int) (flaw, err error) {
	var text string
	err = conn.QueryRow(ctx, `select coalesce(min(case
		when name = 'server_version_num' and setting::int < 140000 then 'PostgreSQL must be of version 14 or later'
		when name in ('hot_standby', 'fsync') and setting = 'off' then name || ' must be on'
		when name = 'max_wal_senders' and setting::int < 2 * $2 + 2 then name || ' must be at least ' || 2 * $2 + 2
		when name = 'synchronous_commit' and $1 and setting not in ('on', 'remote_apply') then 'under a quorum, synchronous_commit must be on or remote_apply'
		when name = 'wal_receiver_status_interval' and setting = '0' then name || ' must not be 0, or this server would confirm no commit'
		when name = any($3) and source = 'command line' then name || ' must not be on the command line'
		when setting = boot_val or name = any($4) or name = 'recovery_min_apply_delay' and not pg_is_in_recovery() then null
		when name ~ '^(recovery|primary|promote)_' then name || ' must be left at its default, or this server could not take over'
		end), (select min(format('PostgreSQL cannot reload line %s of %s: %s', sourceline, sourcefile, error)) from pg_file_settings
			where error !~ 'could not be applied|cannot be changed'), '')
		from pg_settings where source in ('default', 'environment variable', 'configuration file', 'command line', 'override')`,
		synchronous, members, []string{"synchronous_standby_names", "primary_conninfo", "primary_slot_name", "restore_command", "wal_retrieve_retry_interval"},
		[]string{"primary_conninfo", "primary_slot_name", "recovery_end_command", "recovery_init_sync_method", "recovery_prefetch", "recovery_target_action", "recovery_target_inclusive"},
	).Scan(&text)
	if err != nil {
		return nil, err
	} else if text != "" {
		return errors.New(text), nil
	}
	lacking, err := s.lackingLimits(ctx, conn, nil)
	if len(lacking) > 0 && s.isStandby() {
		return fmt.Errorf("it cannot replay its primary's WAL until it is restarted with %s", strings.Join(lacking.assignments(), " ")), err
	}
	return nil, err
}
