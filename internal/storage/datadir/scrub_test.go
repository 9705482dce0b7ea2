package datadir

import (
	"errors"
	"io/fs"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/wire"
	"tenure/internal/storage/disk"
	"tenure/internal/storage/disk/disktest"
)

func TestAScrubFindsRotAndQuarantinesNothing(t *testing.T) {
	for name, c := range map[string]struct {
		befall func(mem *vfs.MemFS, values string)
		rot    bool
	}{
		"nothing": {func(*vfs.MemFS, string) {}, false},
		"a file that is still being written": {func(mem *vfs.MemFS, _ string) {
			f, err := mem.Create("dir/data/state/999999.sst", vfs.WriteCategoryUnspecified)
			must(t, err)
			must(t, f.Close())
		}, false},
		"a flipped bit": {func(mem *vfs.MemFS, values string) {
			data, err := mem.UnsafeGetFileDataBuffer(values)
			must(t, err)
			data[len(data)/2] ^= 1
		}, true},
		"a missing file": {func(mem *vfs.MemFS, values string) { must(t, mem.Remove(values)) }, true},
	} {
		mem := vfs.NewMem()
		dir := member(t, disktest.On(mem), "dir")
		must(t, dir.Store().Flush())
		values := ""
		for _, path := range disktest.Files(t, mem, "dir/data/state") {
			if strings.HasSuffix(path, ".blob") {
				values = path
			}
		}
		c.befall(mem, values)
		err := dir.scrubFiles(func(time.Duration) bool { return true })
		if err == nil && strings.Contains(name, "missing") {
			err = dir.scrubCheckpoint("")
		}
		// A snapshot's source finds the same, and must keep its vote too.
		_ = dir.Verify(values)
		if isRot(err) != c.rot || dir.Quarantined() != "" {
			t.Errorf("%s: the scrub gave %v, and the verdict is %q", name, err, dir.Quarantined())
		}
		_ = dir.Close()
	}
}

// fetchFrom returns what Mend needs, of a server that has applied so much of a history.
func fetchFrom(t *testing.T, d disk.Disk, history string, applied int) func(string, uint64) (string, error) {
	return func(dir string, _ uint64) (string, error) {
		source := open(t, disktest.On(vfs.NewMem()), "source")
		defer source.Close()
		live(t, source, "ours", history, applied)
		_, err := source.Checkpoint("checkpoint", 0)
		must(t, errors.Join(err, d.MakeDir(dir)))
		_, err = vfs.Clone(source.disk.FS, d.FS, "checkpoint", dir+"/files", vfs.CloneSync)
		return dir + "/files", errors.Join(err, d.SyncDir(dir))
	}
}

// A mark is what a server has promised, and how far its state has come.
type mark struct{ id, term, last, applied uint64 }

func markOf(t *testing.T, dir *Dir) mark {
	t.Helper()
	if reason := dir.Quarantined(); reason != "" {
		t.Fatal(reason)
	}
	head, err := dir.Store().Head()
	must(t, err)
	_, last := dir.Log().Bounds()
	return mark{dir.Identity().Id, dir.Log().HardState().GetTerm(), last.Index, head.Applied.Index}
}

func TestADamagedStateIsMendedUnderItsIDWhereverThatCrashes(t *testing.T) {
	const history = "2- 2a 2a 3- 3b 3b"
	var want mark
	crashes := disktest.Crashes(func(d disk.Disk, acknowledge func()) {
		dir := open(t, d, "dir")
		live(t, dir, "ours", history, 5)
		want = markOf(t, dir)
		dir.condemnState(disk.Corruptf("a test"))
		must(t, dir.Close())
		acknowledge()
		dir = open(t, d, "dir")
		must(t, errors.Join(dir.Mend(fetchFrom(t, d, history, 2)), dir.Close()))
		must(t, open(t, d, "dir").Close())
	})
	for i, c := range crashes {
		if c.Acknowledged == 0 || i%4 != 0 && i != len(crashes)-1 { // Each way of crashing in turn.
			continue
		}
		dir := open(t, c.Disk, "dir")
		if dir.OnlyStateDamaged() {
			must(t, c.FS.RemoveAll(dir.DownloadDir()))
			must(t, errors.Join(dir.Mend(fetchFrom(t, c.Disk, history, 2)), dir.Close()))
			dir = open(t, c.Disk, "dir")
		}
		if got := markOf(t, dir); got != want {
			t.Fatalf("%s: the directory is at %+v, want %+v", c.Name, got, want)
		}
		must(t, dir.Close())
	}
}

func TestABadSectorThatAStartMeetsIsMendedAndCondemnsNothing(t *testing.T) {
	const history = "2- 2a 2a 3- 3b 3b"
	mem := vfs.NewMem()
	dir := open(t, disktest.On(mem), "dir")
	live(t, dir, "ours", history, 5)
	want := markOf(t, dir)
	must(t, errors.Join(dir.Store().Flush(), dir.Close()))
	old := disktest.Files(t, mem, "dir/data/state")
	var mended atomic.Bool
	bad := disktest.On(errorfs.Wrap(mem, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileReadAt && strings.HasSuffix(op.Path, ".sst") && slices.Contains(old, op.Path) && !mended.Load() {
			return &fs.PathError{Op: "read", Path: op.Path, Err: syscall.EIO}
		}
		return nil
	})))

	must(t, open(t, bad, "dir").Close())
	dir = open(t, disktest.On(mem), "dir") // The volume has come back.
	if got := markOf(t, dir); got != want {
		t.Fatalf("the directory is at %+v, want %+v", got, want)
	}
	if dir.Doubt(&fs.PathError{Op: "read", Path: "dir/data/state/LOCK", Err: syscall.EIO}) {
		t.Error("one failure of a file that can be read is taken for a bad sector")
	}
	must(t, dir.Close())

	if dir = open(t, bad, "dir"); !dir.OnlyStateDamaged() || !dir.OnlyDoubted() {
		t.Fatalf("the verdict is %q, against the state alone: %t", dir.Quarantined(), dir.OnlyStateDamaged())
	}
	must(t, errors.Join(dir.Mend(fetchFrom(t, bad, history, 5)), dir.Close()))
	mended.Store(true) // The new files may have the old ones' names.
	dir = open(t, bad, "dir")
	defer dir.Close()
	if got := markOf(t, dir); got != want {
		t.Errorf("after the mend the directory is at %+v, want %+v", got, want)
	}
}

func TestOnlyDamageToTheStateCanBeMended(t *testing.T) {
	for part, want := range map[string]bool{stateDir: true, logDir: false} {
		mem, _ := worked(t)
		for _, path := range disktest.Files(t, mem, "dir/data/"+part) {
			if disk.Immutable(path) {
				must(t, mem.Remove(path))
			}
		}
		dir := open(t, disktest.On(mem), "dir")
		if dir.Quarantined() == "" || dir.OnlyStateDamaged() != want {
			t.Errorf("without the files of its %s the verdict is %q, and against the state alone: %t", part, dir.Quarantined(), !want)
		}
		dir.Quarantine("another server has seen it hold more")
		must(t, dir.Close())
		if dir = open(t, disktest.On(mem), "dir"); dir.OnlyStateDamaged() {
			t.Errorf("damage to the %s has outranked a verdict on the whole", part)
		}
		must(t, dir.Close())
	}
}

func TestAnInstallNeitherTakesAStateBackNorChangesItsHistory(t *testing.T) {
	for history, want := range map[string]error{"2- 2a 2a": nil, "2- 4- 4c": ErrUnusable} {
		d := disktest.On(vfs.NewMem())
		dir := open(t, d, "dir")
		live(t, dir, "ours", "2- 2a 2a 3- 3b 3b", 5)
		before := markOf(t, dir)
		staged, err := fetchFrom(t, d, history, all)(dir.DownloadDir(), 0)
		must(t, err)
		if err := dir.Install(staged); !errors.Is(err, want) || markOf(t, dir) != before {
			t.Errorf("a state of %q gave %v, and took the directory from %+v to %+v", history, err, before, markOf(t, dir))
		}
		must(t, dir.Close())
	}
}

func TestAStateOfAnotherClusterIsNotInstalled(t *testing.T) {
	for cluster, want := range map[string]error{"ours": nil, "another": ErrUnusable} {
		d := disktest.On(vfs.NewMem())
		dir := open(t, d, "dir")
		must(t, dir.SaveIdentity(&wire.Identity{Id: dir.Identity().Id, Configuration: &pb.Configuration{ClusterId: cluster}}))
		if err := dir.Install(stage(t, dir, 5, 1)); !errors.Is(err, want) || (dir.Store() == nil) != (want != nil) {
			t.Errorf("at a newcomer to %q, the install gave %v", cluster, err)
		}
		if left, _ := d.Exists(dir.DownloadDir()); left {
			t.Errorf("a newcomer to %q would resume the same download", cluster)
		}
		must(t, dir.Close())
	}
}

func TestABadSectorAnywhereIsHarmlessOrADoubtThatIsNotRecorded(t *testing.T) {
	mem, want := worked(t)
	for damage, d := range disktest.BadSectors(t, mem, "dir/data", 1) {
		d.Fatal = func(err error) { t.Errorf("%s: %v", damage, err); select {} }
		dir, err := Open(d, "dir")
		if err != nil {
			t.Errorf("%s: %v", damage, err)
			continue
		}
		if got, err := summarize(t, dir); got != want && !dir.Doubt(err) && !dir.OnlyDoubted() {
			t.Errorf("%s: the directory holds %+v (%v)", damage, got, err)
		} else if got != want && dir.OnlyStateDamaged() != strings.HasPrefix(damage, "dir/data/state/") {
			t.Errorf("%s: the wrong part is doubted", damage)
		}
		if recorded, _ := d.Exists("dir/data/quarantined"); recorded {
			t.Errorf("%s: it is condemned", damage)
		}
		if dir.OnlyDoubted() {
			must(t, dir.SetAside(damage))
			if dir.OnlyDoubted() || len(dir.Asides()) != 1 || dir.Identity().Id == want.id {
				t.Errorf("%s: it is no spare, or has kept nothing: %v", damage, dir.Asides())
			}
		}
		_ = dir.Close()
	}
}
