package cli

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"tenure/internal/storage/backup"
)

// A series is one cluster's backups in a folder. It goes by the cluster's id, so that a cluster which was founded afresh after
// a disaster never pushes out the backups of the one that was lost.
type series struct{ dir, cluster string }

const seriesLayout = "20060102T150405Z.backup"

func (s series) prefix() string { return "tenure-" + s.cluster + "-" }

func (s series) pathAt(t time.Time) string {
	return filepath.Join(s.dir, s.prefix()+t.UTC().Format(seriesLayout))
}

// unfinished is where a backup is written before it gets its name. One that is killed leaves only this, for the next to replace.
func (s series) unfinished() string { return filepath.Join(s.dir, s.prefix()+"next") }

func (s series) lock() string { return filepath.Join(s.dir, s.prefix()+"lock") }

// A datedBackup is one file of a series.
type datedBackup struct {
	name     string
	revision uint64    // Zero if it is damaged.
	date     time.Time // Zero if that is yet to come.
}

// prune leaves so many, of which the one just written is always one. The clock may once have been wrong, so
// the dates order only those of one revision. A file that cannot be read is left, and is not counted.
// So is one that is beyond the revision just written, since its history has been lost.
func (s series) prune(keep int, written string, revision uint64, warn func(error)) error {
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
		if err := readFile(m.name, func(f *os.File) (err error) { m.revision, err = backup.RevisionOf(f); return err }); err != nil {
			warn(err)
			continue
		}
		if m.revision > revision {
			warn(fmt.Errorf("%s reaches revision %d, and the cluster only %d, so it holds history that was lost", m.name, m.revision, revision))
			continue
		}
		others = append(others, m)
	}
	slices.SortStableFunc(others, func(a, b datedBackup) int { return cmp.Or(cmp.Compare(a.revision, b.revision), a.date.Compare(b.date)) })
	for _, m := range others[:max(0, len(others)+1-keep)] {
		err = errors.Join(err, os.Remove(m.name))
	}
	return err
}
