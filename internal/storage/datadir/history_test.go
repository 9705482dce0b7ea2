package datadir

import (
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tenure/internal/storage/disk/disktest"
)

func TestASnapshotReplacesOnlyAStateOfItsOwnHistory(t *testing.T) {
	const ours = "2- 2a 3- 3b 3b"
	for theirs, want := range map[string]error{
		"2- 2a 3- 3b 3b 3b 4- 4c": nil,
		"2- 2a 3- 3b":             nil,
		"2- 2a 3- 3c 3c 3c 3c":    ErrOtherHistory,
		"2- 2a 3- 3c":             ErrOtherHistory,
		"2- 2a 3- 3b 4- 4c 4c":    ErrOtherHistory,
		"2- 2a 4- 4c 4c 4c":       ErrOtherHistory,
	} {
		for way, replace := range map[string]func(dir *Dir) error{
			"an install": func(dir *Dir) error { return dir.Install("staged") },
			"a mend":     func(dir *Dir) error { return dir.Mend(func(string, uint64) (string, error) { return "staged", nil }) },
		} {
			d := disktest.On(vfs.NewMem())
			source, dir := open(t, d, "source"), open(t, d, "dir")
			live(t, source, "ours", theirs, all)
			live(t, dir, "ours", ours, all)
			_, err := source.Store().Checkpoint("staged")
			must(t, errors.Join(err, dir.Close()))
			dir = open(t, d, "dir")
			if err := replace(dir); !errors.Is(err, want) {
				t.Errorf("%s of %q over %q ends in %v, want %v", way, theirs, ours, err, want)
			}
			must(t, errors.Join(source.Close(), dir.Close()))
		}
	}
}
