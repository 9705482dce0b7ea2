package cli

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"tenure/internal/process/plainfile"
	"tenure/internal/storage/backup"
)

// A series is one cluster's backups in a folder. It goes by the cluster's id, so that a cluster which was founded afresh after
// a disaster never pushes out the backups of the one that was lost.
type series struct {
	dir, cluster string
	key          backup.Key
}

const seriesLayout = "20060102T150405Z.backup"

func (s series) prefix() string { return "tenure-" + s.cluster + "-" }

func (s series) pathAt(t time.Time) string {
	return filepath.Join(s.dir, s.prefix()+t.UTC().Format(seriesLayout))
}

// unfinished is where a backup is written before it gets its name. One that is killed leaves only this, for the next to replace.
func (s series) unfinished() string { return filepath.Join(s.dir, s.prefix()+"next") }

func (s series) lock() string { return filepath.Join(s.dir, s.prefix()+"lock") }

// losses is where a series remembers which of its backups hold a lost history. It is there only while some do.
func (s series) losses() string { return filepath.Join(s.dir, s.prefix()+"lost") }

// A datedBackup is one file of a series.
type datedBackup struct {
	name string
	// Zero if it is damaged. If its history was lost, this is below the revisions of the backups that came after that.
	revision uint64
	date     time.Time // Zero if that is yet to come.
}

// prune leaves so many, of which the one just written is always one. The clock may once have been wrong, so
// the dates order only those of one revision. A file that cannot be read is left, and is not counted.
//
// So is one that is beyond the revision just written, since its history has been lost. That is remembered, or else it would
// pass for the newest once the cluster had got as far.
func (s series) prune(keep int, written string, revision uint64, warn func(error)) error {
	countsAs, err := s.readLosses()
	if err != nil {
		return fmt.Errorf("nothing is pruned until %s can be read, or is removed: %w", s.losses(), err)
	}
	delete(countsAs, filepath.Base(written))
	entries, err := os.ReadDir(s.dir)
	var others []datedBackup
	for _, entry := range entries {
		text, ours := strings.CutPrefix(entry.Name(), s.prefix())
		date, notDated := time.Parse(seriesLayout, text)
		if !ours || notDated != nil || !entry.Type().IsRegular() || entry.Name() == filepath.Base(written) {
			continue
		}
		m := datedBackup{name: filepath.Join(s.dir, entry.Name())}
		if date.Before(time.Now()) {
			m.date = date
		}
		if err := readFile(m.name, func(f *os.File) (err error) { m.revision, err = backup.RevisionOf(f, s.key); return err }); err != nil {
			warn(fmt.Errorf("%s: %w", entry.Name(), err))
			continue
		}
		reached := m.revision
		if counted, lost := countsAs[entry.Name()]; lost {
			m.revision = counted
		}
		if reached > revision {
			warn(fmt.Errorf("%s reaches revision %d, and the cluster only %d, so it holds history that was lost", m.name, reached, revision))
			countsAs[entry.Name()] = min(m.revision, max(revision, 1)-1)
			continue
		}
		others = append(others, m)
	}
	slices.SortStableFunc(others, func(a, b datedBackup) int { return cmp.Or(cmp.Compare(a.revision, b.revision), a.date.Compare(b.date)) })
	for _, m := range others[:max(0, len(others)+1-keep)] {
		err = errors.Join(err, os.Remove(m.name))
	}
	return errors.Join(err, s.writeLosses(countsAs))
}

// readLosses returns the revision that each backup of a lost history counts as, by its name.
func (s series) readLosses() (map[string]uint64, error) {
	countsAs, saved := map[string]uint64{}, map[string]uint64{}
	if info, err := os.Lstat(s.losses()); errors.Is(err, fs.ErrNotExist) {
		return countsAs, nil
	} else if err == nil && !info.Mode().IsRegular() { // Or root would write wherever the folder's owner had pointed it.
		return nil, errors.New("it is not a plain file")
	}
	text, err := os.ReadFile(s.losses())
	if err == nil {
		err = json.Unmarshal(text, &saved)
	}
	maps.Copy(countsAs, saved)
	return countsAs, err
}

// writeLosses leaves out the backups that are gone.
func (s series) writeLosses(countsAs map[string]uint64) error {
	maps.DeleteFunc(countsAs, func(name string, _ uint64) bool {
		_, err := os.Lstat(filepath.Join(s.dir, name))
		return errors.Is(err, fs.ErrNotExist)
	})
	if len(countsAs) == 0 {
		if err := os.Remove(s.losses()); !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		return nil
	}
	text, err := json.Marshal(countsAs)
	if err != nil {
		return err
	}
	return plainfile.Write(s.losses(), text, 0o644) // The next run may be another user's.
}
