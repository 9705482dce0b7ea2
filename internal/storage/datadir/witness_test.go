package datadir

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tenure/internal/core/replica/comparison"
	"tenure/internal/core/replica/lifecycle"
	"tenure/internal/storage/disk/disktest"
)

func TestDataThatMayHaveBeenSetAsideForDifferingIsNeverDeleted(t *testing.T) {
	for reason, want := range map[string]string{
		comparison.Verdict + " at entry 4": "aside",
		reasonLost:                         "aside",
		"it is old":                        "",
	} {
		d := disktest.On(vfs.NewMem())
		dir := open(t, d, "dir")
		live(t, dir, "ours", "2- 2a 2a", all)
		dir.Quarantine(reason)
		must(t, dir.Close())
		dir = open(t, d, "dir")
		must(t, dir.SetAside(dir.Quarantined()))
		if reason == reasonLost {
			must(t, d.FS.Remove(dir.path(asideDir, noteFile)))
			must(t, dir.findAsides())
		}
		live(t, dir, "ours", "2- 2a 2a", all)
		must(t, dir.DropAsides())
		expectAsides(t, dir, want)
		must(t, dir.Close())
	}
}

func TestAStateThatWasFetchedIsKnownForACopy(t *testing.T) {
	for how, fetch := range map[string]func(dir *Dir, staged string) error{
		"installed": (*Dir).Install,
		"mended": func(dir *Dir, staged string) error {
			return dir.Mend(func(string, uint64) (string, error) { return staged, nil })
		},
	} {
		d := disktest.On(vfs.NewMem())
		dir := open(t, d, "dir")
		if live(t, dir, "ours", "2- 2a 2a", all); dir.Identity().Copied {
			t.Fatal("a founder's state is a copy")
		}
		staged := dir.scratch()
		_, err := dir.Store().Checkpoint(staged)
		must(t, err)
		must(t, fetch(dir, staged))
		must(t, dir.Close())
		if dir = open(t, d, "dir"); !dir.Identity().Copied || dir.Quarantined() != "" {
			t.Errorf("once a state is %s the identity is %v, and the verdict %q", how, dir.Identity(), dir.Quarantined())
		}
		must(t, dir.Close())
	}
}

func TestAnAsideIsWholeOnlyIfNothingButItsAgeIsHeldAgainstIt(t *testing.T) {
	old := "server s2 " + lifecycle.Evidence + " it is old"
	for _, c := range []struct{ reason, lost string }{{old, ""}, {old, logDir}, {old, stateDir}, {old, identityFile}, {old, noteFile}, {"a checksum fails", ""}} {
		d := disktest.On(vfs.NewMem())
		dir := open(t, d, "dir")
		live(t, dir, "ours", "2- 2a 2a", 1)
		must(t, dir.SetAside(c.reason))
		if c.lost != "" {
			must(t, d.FS.RemoveAll(dir.path(asideDir, c.lost)))
			must(t, dir.findAsides())
		}
		if whole := dir.Asides()[0].Whole; whole != (c.reason == old && c.lost == "") {
			t.Errorf("%+v: it is whole: %t", c, whole)
		}
		must(t, dir.Close())
	}
}
