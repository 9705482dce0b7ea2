package cli

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"time"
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

// lock must be held from before a backup is written until the pruning is over. Or two that overlapped could each delete the other.
func (s series) lock() (unlock func(), err error) {
	f, err := claimFile(filepath.Join(s.dir, s.prefix()+"lock"))
	if errors.Is(err, syscall.EWOULDBLOCK) {
		return nil, fmt.Errorf("another backup of this cluster is being written to %s: wait for it, or stop it", s.dir)
	}
	return func() { os.Remove(f.Name()); f.Close() }, err
}

// prune leaves so many, of which the one just written is always one, whatever the clock has done.
func (s series) prune(keep int, written string) error {
	entries, err := os.ReadDir(s.dir) // By name, and so by age.
	var others []string
	for _, entry := range entries {
		date, ours := strings.CutPrefix(entry.Name(), s.prefix())
		if _, notDated := time.Parse(seriesLayout, date); ours && notDated == nil && entry.Name() != filepath.Base(written) {
			others = append(others, entry.Name())
		}
	}
	for _, name := range others[:max(0, len(others)+1-keep)] {
		err = errors.Join(err, os.Remove(filepath.Join(s.dir, name)))
	}
	return err
}
