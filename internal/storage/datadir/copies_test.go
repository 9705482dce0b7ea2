package datadir

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tenure/internal/storage/disk"
	"tenure/internal/storage/disk/disktest"
)

func TestWhatIsVouchedForStartsAsItWas(t *testing.T) {
	mem, want := worked(t)
	refused := 0
	for damage, d := range disktest.Rot(t, mem, "dir/data", 4) {
		if _, err := Vouch(d, "dir"); err != nil {
			refused++
			continue
		}
		dir := open(t, d, "dir")
		got, err := summarize(t, dir)
		if got.applied, got.base = want.applied, want.base; err != nil || got != want {
			t.Errorf("%s: it was vouched for, and holds %+v (%v)", damage, got, err)
		}
		_ = dir.Close()
	}
	if _, err := Vouch(disktest.On(mem), "dir"); err != nil || refused == 0 {
		t.Errorf("%d damaged copies were refused, and a sound one was told %v", refused, err)
	}
}

func TestNoVouchIsGivenForWhatAStartWouldSetAside(t *testing.T) {
	for name, spoil := range map[string]func(disk.Disk){
		"no state": func(d disk.Disk) { must(t, d.FS.RemoveAll("dir/data/state")) },
		"no log":   func(d disk.Disk) { must(t, d.FS.RemoveAll("dir/data/log")) },
		"a verdict": func(d disk.Disk) {
			dir := open(t, d, "dir")
			dir.Quarantine("a test")
			must(t, dir.Close())
		},
	} {
		mem, _ := worked(t)
		spoil(disktest.On(mem))
		if _, err := Vouch(disktest.On(mem), "dir"); !strings.Contains(fmt.Sprint(err), "keep the original") {
			t.Errorf("with %s it was told %v", name, err)
		}
	}
}

// cp syncs nothing, and the original is deleted as soon as vouch returns.
func TestWhatIsVouchedForSurvivesAPowerCut(t *testing.T) {
	original, want := worked(t)
	mem := vfs.NewCrashableMem()
	for _, path := range disktest.Files(t, original, "dir") {
		data, err := original.UnsafeGetFileDataBuffer(path)
		must(t, errors.Join(err, mem.MkdirAll("mnt/new/"+mem.PathDir(path), 0o700)))
		f, err := mem.Create("mnt/new/"+path, vfs.WriteCategoryUnspecified)
		must(t, err)
		_, err = f.Write(slices.Clone(data))
		must(t, errors.Join(err, f.Close()))
	}
	_, err := Vouch(disktest.On(mem), "mnt/new/dir")
	must(t, err)
	dir := open(t, disktest.On(mem.CrashClone(vfs.CrashCloneCfg{})), "mnt/new/dir")
	defer dir.Close()
	if got, err := summarize(t, dir); got != want {
		t.Errorf("the directory holds %+v (%v), want %+v", got, err, want)
	}
}

func TestADirectoryOfTheFormerFormatOrWithNoMarkerIsTakenUp(t *testing.T) {
	for name, change := range map[string]func(vfs.FS) error{
		"oldest": func(fs vfs.FS) error { return fs.Rename("dir/"+marker(Format), "dir/"+marker(oldestFormat)) },
		"former": func(fs vfs.FS) error { return fs.Rename("dir/"+marker(Format), "dir/"+marker(Format-1)) },
		"both":   func(fs vfs.FS) error { return fs.Link("dir/"+marker(Format), "dir/"+marker(oldestFormat)) },
		"none":   func(fs vfs.FS) error { return fs.Remove("dir/" + marker(Format)) },
	} {
		mem, want := worked(t)
		must(t, change(mem))
		dir := open(t, disktest.On(mem), "dir")
		markers, _ := dir.markers()
		if got, err := summarize(t, dir); got != want || !slices.Equal(markers, []string{marker(Format)}) {
			t.Errorf("%s: the directory holds %+v (%v), under %q", name, got, err, markers)
		}
		if _, err := Open(disktest.On(mem), "dir"); !strings.Contains(fmt.Sprint(err), "in use") {
			t.Errorf("%s: a second Open gave %v", name, err)
		}
		must(t, dir.Close())
	}
}

func TestAnotherProgramsDataIsNotTakenForOurs(t *testing.T) {
	mem := vfs.NewMem()
	must(t, mem.MkdirAll("dir/data/identity", 0o700))
	if _, err := Open(disktest.On(mem), "dir"); !strings.Contains(fmt.Sprint(err), "not a Tenure data directory") {
		t.Errorf("Open gave %v", err)
	}
}

// A copy that is made while Pebble replaces one file of values by another has the one, and names the other.
func TestAStrayFileOfValuesDoesNotStandInForAMissingOne(t *testing.T) {
	mem, _ := worked(t)
	for _, path := range disktest.Files(t, mem, "dir/data/state") {
		if !strings.HasSuffix(path, ".blob") {
			continue
		}
		fs := disktest.Copy(mem)
		must(t, fs.Rename(path, "dir/data/state/000001.blob"))
		dir := open(t, disktest.On(fs), "dir")
		if dir.Quarantined() == "" {
			t.Fatalf("a state without %s was trusted", path)
		}
		must(t, errors.Join(dir.SetAside(dir.Quarantined()), dir.Close()))
		must(t, open(t, disktest.On(fs), "dir").Close())
	}
}

// cp puts a copy inside its destination, if that is left from an earlier attempt. It may not get as far as the marker.
func TestNoVouchIsGivenForAnEarlierCopyThatHasALaterOneInside(t *testing.T) {
	for stranger, refused := range map[string]bool{"dir": true, "data/data": true, "lost+found": false} {
		mem, _ := worked(t)
		must(t, mem.MkdirAll("dir/"+stranger, 0o700))
		if _, err := Vouch(disktest.On(mem), "dir"); (err != nil) != refused {
			t.Errorf("with %s/ inside it was told %v", stranger, err)
		}
	}
}
