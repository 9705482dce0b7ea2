package datadir

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/hosting"
	"tenure/internal/core/state"
	"tenure/internal/core/wire"
	"tenure/internal/storage/disk"
	"tenure/internal/storage/disk/disktest"
	"tenure/internal/storage/store"
)

var must = disktest.Must

func open(t *testing.T, d disk.Disk, path string) *Dir {
	t.Helper()
	dir, err := Open(d, path)
	must(t, err)
	return dir
}

// The tests' state at entry i has the keys 1 to i, each with value(key).
func value(index uint64) []byte { return bytes.Repeat([]byte{byte(index)}, 300) }

func writeState(from, to, term uint64) func(state.Writer) error {
	return func(w state.Writer) error {
		if err := state.Found(w, &pb.Configuration{ClusterId: "ours", Number: 1}); err != nil {
			return err
		}
		for i := from; i <= to; i++ {
			w.Set(fmt.Appendf(nil, "k%04d", i), value(i))
		}
		head, err := proto.Marshal(&wire.Head{Applied: &wire.EntryID{Index: to, Term: term}})
		w.Set(state.HeadKey, head)
		return err
	}
}

func appendEntries(t *testing.T, dir *Dir, from, to, term uint64) {
	t.Helper()
	for i := from; i <= to; i++ {
		hard := &raftpb.HardState{Term: &term, Vote: new(uint64(42)), Commit: new(from - 1)}
		must(t, dir.Log().Append(hard, []*raftpb.Entry{{Index: new(i), Term: &term, Data: value(i)}}, true))
	}
}

func stage(t *testing.T, dir *Dir, index, term uint64) string {
	t.Helper()
	path := dir.disk.FS.PathJoin(dir.DownloadDir(), "files")
	s, err := store.Create(dir.disk, path)
	must(t, err)
	must(t, errors.Join(s.Update(writeState(1, index, term)), s.Close()))
	return path
}

// member returns a directory whose state is at entry 5 of term 1, with a log from 1 to 10.
func member(t *testing.T, d disk.Disk, path string) *Dir {
	t.Helper()
	dir := open(t, d, path)
	must(t, dir.Found(writeState(1, 1, 1)))
	appendEntries(t, dir, 2, 10, 1)
	must(t, dir.Store().Update(writeState(2, 5, 1)))
	return dir
}

// A summary is what a directory holds.
type summary struct{ id, applied, base, last, term, vote uint64 }

// summarize reads all of a directory. Data that is wrong, and not reported as corrupt, fails the test.
func summarize(t *testing.T, dir *Dir) (summary, error) {
	t.Helper()
	if reason := dir.Quarantined(); reason != "" {
		return summary{}, disk.Corruptf("%s", reason)
	}
	base, last := dir.Log().Bounds()
	c, err := dir.Log().Load(base.Index)
	if err != nil {
		return summary{}, err
	}
	for _, e := range c.Entries {
		if !bytes.Equal(e.Data, value(e.GetIndex())) {
			t.Fatalf("entry %d is wrong", e.GetIndex())
		}
	}
	s := summary{dir.Identity().Id, 0, base.Index, last.Index, c.Hard.GetTerm(), c.Hard.GetVote()}
	if dir.Store() == nil {
		return s, nil
	}
	head, err := dir.Store().Head()
	if err != nil {
		return s, err
	}
	err = dir.Store().Scan([]byte("k"), []byte("l"), func(k, v []byte) bool {
		if s.applied++; string(k) != fmt.Sprintf("k%04d", s.applied) || !bytes.Equal(v, value(s.applied)) {
			t.Fatalf("key %q is wrong", k)
		}
		return true
	})
	if err == nil && s.applied != head.Applied.Index {
		t.Fatalf("the state has %d keys at entry %d", s.applied, head.Applied.Index)
	}
	return s, err
}

func expect(t *testing.T, dir *Dir, want summary) {
	t.Helper()
	want.id = dir.Identity().Id
	if got, err := summarize(t, dir); err != nil || got != want {
		t.Fatalf("the directory holds %+v (%v), want %+v", got, err, want)
	}
}

func TestADirectoryThatIsNotOursToUseIsRefused(t *testing.T) {
	for file, want := range map[string]string{
		"notes.txt":       "not a Tenure data directory",
		"tenure-format-1": "is in format 1",
		"lost+found":      "",
	} {
		path := t.TempDir()
		must(t, os.Mkdir(filepath.Join(path, file), 0o700))
		dir, err := Open(disktest.On(vfs.Default), path)
		if want == "" {
			must(t, err)
			must(t, dir.Close())
		} else if names, _ := os.ReadDir(path); err == nil || !strings.Contains(err.Error(), want) || len(names) != 1 {
			t.Errorf("beside %s: %v, leaving %v", file, err, names)
		}
	}
}

func TestADirectoryInUseIsRefused(t *testing.T) {
	d, path := disktest.On(vfs.Default), t.TempDir()
	defer open(t, d, path).Close()
	if _, err := Open(d, path); err == nil || !strings.Contains(err.Error(), "in use") {
		t.Errorf("a second Open gave %v", err)
	}
}

func TestInstallKeepsTheLogOnlyIfItHoldsTheSnapshotsEntry(t *testing.T) {
	for _, c := range []struct {
		index, term uint64
		want        summary
	}{
		{8, 1, summary{applied: 8, base: 1, last: 10, term: 1, vote: 42}},
		{20, 1, summary{applied: 20, base: 20, last: 20, term: 1, vote: 42}},
		{8, 2, summary{applied: 8, base: 8, last: 8, term: 2}},
	} {
		dir := member(t, disktest.On(vfs.NewMem()), "dir")
		must(t, dir.Install(stage(t, dir, c.index, c.term)))
		expect(t, dir, c.want)
		must(t, dir.Close())
	}
}

func TestInstallRefusesASnapshotThatIsOlderThanTheLogOrDamaged(t *testing.T) {
	dir := member(t, disktest.On(vfs.NewMem()), "dir")
	defer dir.Close()
	_, err := dir.Log().Trim(hosting.Retention{Flushed: 5, Needed: 5})
	must(t, err)
	refused := func(staged string) {
		if err := dir.Install(staged); !errors.Is(err, ErrUnusable) || errors.Is(err, disk.ErrCorrupt) {
			t.Errorf("Install gave %v", err)
		}
		expect(t, dir, summary{applied: 5, base: 5, last: 10, term: 1, vote: 42})
	}
	refused(stage(t, dir, 4, 1))
	staged := stage(t, dir, 20, 1)
	must(t, dir.disk.FS.Remove(disktest.Files(t, dir.disk.FS, staged)[1]))
	refused(staged)
}

func TestFoundBuildsOnTheSeedAndThenDropsIt(t *testing.T) {
	d := disktest.On(vfs.NewMem())
	fill := func(s *store.Store) (string, error) { return "abc", s.Update(writeState(1, 6, 1)) }
	must(t, Seed(d, "dir", 0, fill))
	if err := Seed(d, "dir", 0, fill); err == nil {
		t.Error("a directory was seeded twice")
	}
	dir := open(t, d, "dir")
	defer dir.Close()
	if dir.Backup() != "abc" || dir.Store() != nil {
		t.Fatalf("a seeded spare has the digest %q and the store %v", dir.Backup(), dir.Store())
	}
	must(t, dir.Found(writeState(7, 7, 1)))
	expect(t, dir, summary{applied: 7, base: 7, last: 7, term: 1})
	if left, _ := d.Exists("dir/seed"); left || dir.Backup() != "" {
		t.Error("the seed is still there")
	}
}

func TestAVerdictOutlivesTheProcess(t *testing.T) {
	d := disktest.On(vfs.NewMem())
	dir := member(t, d, "dir")
	first := dir.Identity().Id
	dir.Quarantine("a server \xff spoke")
	<-dir.Damaged()
	must(t, dir.Close())

	dir = open(t, d, "dir")
	defer dir.Close()
	if !strings.Contains(dir.Quarantined(), "a server") {
		t.Fatalf("after a restart the verdict is %q", dir.Quarantined())
	}
	must(t, dir.SetAside(dir.Quarantined()))
	expect(t, dir, summary{})
	if dir.Identity().Id == first {
		t.Error("the spare has the voter's id")
	}
}

func TestTheSealTellsACopyFromTheOriginal(t *testing.T) {
	d, root := disktest.On(vfs.Default), t.TempDir()
	original, renamed, copied := root+"/original", root+"/renamed", root+"/copy"
	verdict := func(path string) string {
		dir := open(t, d, path)
		defer dir.Close()
		return dir.Quarantined()
	}
	dir := member(t, d, original)
	if file, err := dir.readIdentity(dataDir); err == nil && file.BornNs == 0 {
		t.Skip("this file system records no birth times")
	}
	must(t, dir.Close())
	must(t, os.CopyFS(copied, os.DirFS(original)))

	must(t, os.Rename(original, renamed))
	must(t, os.Chmod(renamed+"/data/identity", 0o600))
	must(t, os.Chown(renamed+"/data/identity", os.Getuid(), os.Getgid()))
	time.Sleep(20 * time.Millisecond) // Inodes are reused, and birth times tick every few milliseconds.
	if got := verdict(renamed); got != "" {
		t.Errorf("renamed, with new permissions: %s", got)
	}

	old, err := os.ReadFile(copied + "/data/identity")
	must(t, err)
	must(t, os.WriteFile(renamed+"/data/identity", old, 0o600))
	for _, path := range []string{copied, renamed} {
		if got := verdict(path); !strings.Contains(got, "is a copy") {
			t.Errorf("%s: the verdict is %q", path, got)
		}
	}

	_, err = Vouch(d, copied)
	must(t, err)
	must(t, os.CopyFS(root+"/second", os.DirFS(copied)))
	if got, second := verdict(copied), verdict(root+"/second"); got != "" || second == "" {
		t.Errorf("vouched for: %q; a copy of that: %q", got, second)
	}
}

func TestWithoutBirthTimesOnlyAChangedInodeThatWasOnceReliableCounts(t *testing.T) {
	got := []bool{
		seal{}.matches(seal{2, 9}),
		seal{inode: 1}.matches(seal{inode: 2}),
		seal{1, 9}.matches(seal{inode: 1}),
		seal{1, 9}.matches(seal{inode: 2}),
	}
	if !slices.Equal(got, []bool{true, true, true, false}) {
		t.Errorf("the seals matched %v", got)
	}
}

func TestWithBirthTimesBothNumbersMustMatch(t *testing.T) {
	for now, want := range map[seal]bool{{1, 9}: true, {2, 9}: false, {1, 10}: false, {2, 10}: false} {
		if got := (seal{1, 9}).matches(now); got != want {
			t.Errorf("the seal {1 9} matches %v: %t", now, got)
		}
	}
}

// The identity is saved in its own time, which may be between a write of the log and its sync.
func TestAPowerCutMayTakeAWriteThatWasUnsyncedWhenTheIdentityWasSaved(t *testing.T) {
	mem := vfs.NewCrashableMem()
	dir := member(t, disktest.On(mem), "dir")
	defer dir.Close()
	must(t, dir.Store().Flush())
	must(t, dir.Append(nil, []*raftpb.Entry{{Index: new(uint64(11)), Term: new(uint64(1)), Data: value(11)}}, false))
	must(t, dir.SaveIdentity(dir.Identity()))

	left := open(t, disktest.On(mem.CrashClone(vfs.CrashCloneCfg{})), "dir")
	defer left.Close()
	expect(t, left, summary{applied: 5, base: 1, last: 10, term: 1, vote: 42})
}
