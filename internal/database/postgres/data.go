package postgres

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"tenure/internal/database"
	"tenure/internal/process/plainfile"
)

// start starts a server that is down, unless its data is not ours to change.
func (d *driver) start(ctx context.Context) error {
	return d.server.start(func() error {
		if err := d.server.checkUnlogged(); err != nil {
			return err
		}
		seen, err := d.look(ctx, nil, nil)
		if err != nil && err != database.ErrUnknown && err != errNoCheckpoint && !d.server.has("backup_label") {
			return err // A start would erase evidence that has not been looked at.
		}
		if err := d.guard.Admit(database.Act{Purpose: database.ToDemote}, seen.Observation); errors.Is(err, database.ErrOtherShard) {
			return err
		}
		if seen.Fork != nil && !d.server.has(forkNote) {
			if err := d.server.noteFork(errors.Unwrap(seen.Fork)); err != nil {
				return err
			}
		}
		if seen.last.end == 0 {
			return nil
		}
		_, err = d.server.signOnward(seen.timeline, "") // A promotion may have been cut short.
		return err
	})
}

func (s *server) noteFork(how error) error {
	return errors.Join(plainfile.Write(s.path(forkNote), fmt.Appendln(nil, how), 0o600), s.sync())
}

// checkUnlogged fails if the data has never been a standby's, and has rows that its first start as one would delete.
// An unlogged table has an empty file whose name ends in _init.
func (s *server) checkUnlogged() error {
	c, _ := s.control() // Its state is then none.
	h, _ := s.history(c.Timeline)
	if signer, _ := h.lastSignature(); c.State != shutDown || s.has("standby.signal") || signer.token != 0 {
		return nil
	}
	for _, pattern := range []string{"base/*/*_init", "pg_tblspc/*/*/*/*_init"} {
		files, _ := filepath.Glob(s.path(pattern)) // The pattern is well formed.
		for _, file := range files {
			empty, _ := os.Stat(file)
			if rows, _ := os.Stat(strings.TrimSuffix(file, "_init")); empty != nil && rows != nil && empty.Size() == 0 && rows.Size() > 0 {
				return unsuitable("it has an unlogged table, in %s, and a standby keeps no rows of those; stop tenure hold and run "+
					"ALTER TABLE ... SET LOGGED, or create %s to have them emptied", strings.TrimSuffix(file, "_init"), s.path("standby.signal"))
			}
		}
	}
	return nil
}

// IsBlank goes by the node's name that Follow stores: a copy or a rewind brings the holder's name, and an empty primary_conninfo.
func (d *driver) IsBlank() bool {
	if _, err := d.server.control(); err != nil {
		return errors.Is(err, errNoData) && d.server.checkMounted() == nil
	}
	present := d.server.configured()
	return present.include(settings{"primary_conninfo": ""}) && present["tenure.node"] != "" && present["tenure.node"] != d.node
}

// checkMounted is for a data directory that is missing. It fails if the data may only be on a volume that is not there.
func (s *server) checkMounted() error {
	parent := filepath.Dir(s.dir)
	if info, err := os.Stat(parent); err != nil || !isOurs(info) {
		return fmt.Errorf("%s is missing or is another user's, so the data's volume may not be mounted", parent)
	}
	listed, _ := os.ReadFile("/etc/fstab") // There may be none.
	mounted, err := os.ReadFile("/proc/self/mounts")
	if real, err := filepath.EvalSymlinks(parent); err == nil {
		parent = real
	}
	if point := unmountedAbove(filepath.Join(parent, filepath.Base(s.dir)), string(listed), string(mounted)); point != "" {
		return fmt.Errorf("%s is in /etc/fstab, and is not mounted", point)
	}
	return err
}

// unmountedAbove returns a listed mount point that is not mounted, and would hold dir.
func unmountedAbove(dir, listed, mounted string) string {
	for line := range strings.Lines(listed) {
		if fields := strings.Fields(line); len(fields) > 1 && !strings.HasPrefix(fields[0], "#") {
			point := filepath.Clean(fields[1])
			if strings.HasPrefix(dir+"/", strings.ReplaceAll(point, `\040`, " ")+"/") && !strings.Contains(mounted, " "+point+" ") {
				return point
			}
		}
	}
	return ""
}
