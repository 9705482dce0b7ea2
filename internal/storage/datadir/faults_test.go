package datadir

import (
	"bytes"
	"errors"
	"io/fs"
	"maps"
	"path"
	"runtime/debug"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"go.etcd.io/raft/v3/raftpb"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/hosting"
	"tenure/internal/core/state"
	"tenure/internal/core/wire"
	"tenure/internal/storage/disk"
	"tenure/internal/storage/disk/disktest"
	"tenure/internal/storage/store"
)

// A server's whole life is cut short at every write. What is left must be what it held before the
// step in progress or after it, and is quarantined only if the server was setting it aside.
func TestACrashAtAnyWriteLeavesOneStepOrTheNext(t *testing.T) {
	const setAsideStep = 10
	var after []summary
	crashes := disktest.Crashes(func(d disk.Disk, acknowledge func()) {
		var dir *Dir
		for _, step := range []func() error{
			func() error { dir = open(t, d, "dir"); return nil },
			func() error { return dir.Found(writeState(1, 1, 1)) },
			func() error { appendEntries(t, dir, 2, 2, 1); return nil },
			func() error { appendEntries(t, dir, 3, 3, 1); return nil },
			func() error { return errors.Join(dir.Store().Update(writeState(2, 2, 1)), dir.Store().Flush()) },
			func() error {
				_, err := dir.Log().Trim(hosting.Retention{Flushed: dir.Store().Synced(), Needed: 9})
				return err
			},
			func() error { return dir.SaveIdentity(&wire.Identity{Id: dir.Identity().Id, Retired: true}) },
			func() error { return dir.Install(stage(t, dir, 3, 1)) },
			func() error { return dir.Install(stage(t, dir, 20, 2)) },
			func() error { err := dir.Close(); dir = open(t, d, "dir"); return err },
			setAsideStep: func() error { return dir.SetAside("a test") },
			func() error { return dir.Install(stage(t, dir, 30, 3)) },
			func() error { return dir.DropAsides() },
			func() error { return dir.Discard() },
		} {
			must(t, step())
			s, err := summarize(t, dir)
			must(t, err)
			after = append(after, s)
			acknowledge()
		}
		must(t, dir.Close())
	})
	for _, c := range crashes {
		dir, err := Open(c.Disk, "dir")
		if err != nil {
			t.Fatalf("%s: %v", c.Name, err)
		}
		if c.Acknowledged == setAsideStep && strings.Contains(dir.Quarantined(), "a test") {
			must(t, dir.SetAside(dir.Quarantined()))
		}
		got, err := summarize(t, dir)
		if err != nil {
			t.Fatalf("%s: %v", c.Name, err)
		}
		lawful := after[max(0, c.Acknowledged-1):min(len(after), c.Acknowledged+1)]
		if !slices.ContainsFunc(after, func(s summary) bool { return s.id == got.id }) {
			got.id = lawful[len(lawful)-1].id // It drew an id of its own, as the step in progress would have.
		}
		if !slices.Contains(lawful, got) {
			t.Fatalf("%s: the directory holds %+v, want one of %+v", c.Name, got, lawful)
		}
		if kept, _ := c.Exists("dir/aside/state"); c.Acknowledged == setAsideStep && got.applied == 0 && !kept {
			t.Fatalf("%s: the old data was not kept", c.Name)
		}
		must(t, dir.Close())
	}
	t.Logf("%d crashes", len(crashes))
}

// A snapshot can stand for an entry that the log has been given and has not synced.
func TestNoCrashOfAnInstallLeavesTheStateAheadOfTheLog(t *testing.T) {
	const synced, written = 10, 12
	for _, snapshot := range []uint64{synced, written, written + 1} {
		crashes := disktest.Crashes(func(d disk.Disk, acknowledge func()) {
			dir := member(t, d, "dir")
			staged := stage(t, dir, snapshot, 1)
			acknowledge()
			for i := uint64(synced + 1); i <= written; i++ {
				must(t, dir.Log().Append(nil, []*raftpb.Entry{{Index: new(i), Term: new(uint64(1)), Data: value(i)}}, false))
			}
			must(t, dir.Install(staged))
			acknowledge()
			must(t, dir.Close())
		})
		for _, c := range crashes {
			if c.Acknowledged == 0 {
				continue
			}
			dir := open(t, c.Disk, "dir")
			got, err := summarize(t, dir)
			if err != nil || got.last < max(synced, got.applied) {
				t.Fatalf("a snapshot at %d, %s: the directory holds %+v (%v)", snapshot, c.Name, got, err)
			}
			must(t, dir.Close())
		}
	}
}

// worked returns the disk of a member that has restarted, flushed and cut its log, and then stopped.
func worked(t *testing.T) (*vfs.MemFS, summary) {
	mem := vfs.NewCrashableMem()
	must(t, member(t, disktest.On(mem), "dir").Close())
	dir := open(t, disktest.On(mem), "dir")
	appendEntries(t, dir, 11, 20, 1)
	must(t, errors.Join(dir.Store().Update(writeState(6, 12, 1)), dir.Store().Flush()))
	_, err := dir.Log().Trim(hosting.Retention{Flushed: 7, Needed: 7})
	must(t, err)
	must(t, dir.Store().Update(writeState(13, 15, 1)))
	want, err := summarize(t, dir)
	must(t, errors.Join(err, dir.Close()))
	return mem, want
}

func TestDamageIsHarmlessOrQuarantined(t *testing.T) {
	mem, want := worked(t)
	outcomes := make(map[string]int)
	for damage, d := range disktest.Rot(t, mem, "dir/data", 60) {
		dir, err := Open(d, "dir")
		if err != nil {
			t.Fatalf("%s: %v", damage, err)
		}
		got, err := summarize(t, dir)
		outcome := "harmless"
		switch {
		case errors.Is(err, disk.ErrCorrupt):
			outcome = "quarantined"
			must(t, dir.SetAside(damage))
		case err != nil:
			t.Fatalf("%s: %v", damage, err)
		case got != want:
			// A state that is older, or a log that starts earlier, has lost nothing: Open has checked
			// that the one meets the other, and the log's end is where it was.
			outcome = "replayed"
			if got.applied, got.base = want.applied, want.base; got != want {
				t.Fatalf("%s: the directory holds %+v, and held %+v", damage, got, want)
			}
		}
		file, _, _ := strings.Cut(damage, " ")
		outcomes[path.Base(path.Dir(file))+"/"+strings.Trim(path.Base(file), "-0123456789")+" "+outcome]++
		must(t, dir.Close())
	}
	for _, outcome := range slices.Sorted(maps.Keys(outcomes)) {
		t.Log(outcomes[outcome], outcome)
	}
}

func TestAMissingPartIsQuarantined(t *testing.T) {
	mem, _ := worked(t)
	for _, part := range []string{identityFile, logDir, stateDir} {
		fs := disktest.Copy(mem)
		must(t, fs.RemoveAll("dir/data/"+part))
		dir := open(t, disktest.On(fs), "dir")
		if dir.Quarantined() == "" {
			t.Errorf("a directory without its %s was trusted", part)
		}
		must(t, dir.Close())
	}
}

// Each operation of a start fails in turn, as on a full disk or with a wrong permission. That may
// stop the server, but its data must be trusted at the next start.
func TestARefusalByTheSystemQuarantinesNothing(t *testing.T) {
	mem, want := worked(t)
	for n, reached := int64(1), true; reached; n++ {
		fs, ops := disktest.Copy(mem), new(atomic.Int64)
		d := disktest.On(errorfs.Wrap(fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if info, err := fs.Stat(op.Path); err == nil && info.IsDir() && op.Kind == errorfs.OpFileSync {
				return nil // Pebble panics in a goroutine of its own: a crash, which is tested above.
			}
			if ops.Add(1) == n {
				return syscall.ENOSPC
			}
			return nil
		})))
		ended := make(chan string, 1)
		d.Fatal = func(error) { ended <- ""; select {} }
		go func() {
			defer func() {
				if r := recover(); r != nil { // Pebble panics on some of these, which also ends a process.
					ended <- ""
				}
			}()
			dir, err := Open(d, "dir")
			if err != nil {
				ended <- ""
				return
			}
			verdict := dir.Quarantined()
			_ = dir.Close()
			ended <- verdict
		}()
		if verdict := <-ended; verdict != "" {
			t.Fatalf("operation %d failed, and the verdict is: %s", n, verdict)
		}
		reached = ops.Load() >= n
		dir := open(t, disktest.On(disktest.Copy(fs)), "dir")
		if got, err := summarize(t, dir); got != want {
			t.Fatalf("after operation %d failed the directory holds %+v (%v)", n, got, err)
		}
		must(t, dir.Close())
	}
}

func TestNoDamagedFileOfTheStateIsPassedOn(t *testing.T) {
	mem, _ := worked(t)
	for _, file := range disktest.Files(t, mem, "dir/data/state") {
		must(t, disktest.On(mem).Verify(file))
	}
	for damage, d := range disktest.Rot(t, mem, "dir/data/state", 200) {
		if file, _, _ := strings.Cut(damage, " "); disk.Immutable(file) && d.Verify(file) == nil {
			t.Errorf("%s, and passed", damage)
		}
	}
}

// Nothing in the directory is durable until its own name is, which whoever made it may not have lived to see to.
func TestADirectoryMadeByAKilledProcessSurvivesAPowerCut(t *testing.T) {
	for _, made := range []string{"var", "var/dir"} {
		mem := vfs.NewCrashableMem()
		must(t, disktest.On(mem).MakeDir(path.Dir(made)))
		must(t, mem.MkdirAll(made, 0o700))
		dir := open(t, disktest.On(mem), "var/dir")
		after := open(t, disktest.On(mem.CrashClone(vfs.CrashCloneCfg{})), "var/dir")
		if got, want := after.Identity().Id, dir.Identity().Id; got != want {
			t.Errorf("with %s unsynced, the server %x came back as %x", made, want, got)
		}
		must(t, errors.Join(dir.Close(), after.Close()))
	}
}

// Pebble reads a table's figures, and compacts, as soon as it has opened the seed. The scrub will find what that meets.
func TestABadSectorThatPebbleMeetsUnaskedStopsNoFounding(t *testing.T) {
	mem := vfs.NewMem()
	must(t, Seed(disktest.On(mem), "dir", 0, func(s *store.Store) (string, error) {
		return "digest", s.Update(func(w state.Writer) error { state.Seed(w, 5, 1); return nil })
	}))
	met := make(chan struct{})
	meet := sync.OnceFunc(func() { close(met) })
	dir := open(t, disktest.On(errorfs.Wrap(mem, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileReadAt && strings.HasPrefix(op.Path, "dir/scratch") && bytes.Contains(debug.Stack(), []byte("collectTableStats")) {
			meet()
			return &fs.PathError{Op: "read", Path: op.Path, Err: syscall.EIO}
		}
		return nil
	}))), "dir")
	defer dir.Close()
	err := dir.Found(func(w state.Writer) error {
		select {
		case <-met:
		case <-time.After(time.Second):
		}
		return state.Found(w, &pb.Configuration{ClusterId: "ours", Number: 1})
	})
	if !errors.Is(err, ErrUnusable) { // A read of ours may have waited for Pebble's, and shared its fate.
		must(t, err)
	}
}
