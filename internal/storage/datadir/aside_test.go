package datadir

import (
	"errors"
	"fmt"
	"path"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/state"
	"tenure/internal/core/wire"
	"tenure/internal/storage/disk"
	"tenure/internal/storage/disk/disktest"
	"tenure/internal/storage/raftlog"
	"tenure/internal/storage/store"
)

// live gives a spare a cluster and a history, of which it applies so many entries. Each pair of characters
// is an entry's term and proposer: "2a 2a 3b". A dash stands for Raft's own empty entry.
func live(t *testing.T, dir *Dir, cluster, history string, applied int) {
	t.Helper()
	var entries []*raftpb.Entry
	for i, word := range strings.Fields(history) {
		e := &raftpb.Entry{Index: new(uint64(i + 2)), Term: new(uint64(word[0] - '0'))}
		if word[1] != '-' {
			e.Data = wire.Encode(&wire.Batch{Proposer: uint64(word[1])})
		}
		entries = append(entries, e)
	}
	liveThrough(t, dir, cluster, entries, applied)
}

func liveThrough(t *testing.T, dir *Dir, cluster string, entries []*raftpb.Entry, applied int) {
	t.Helper()
	config := &pb.Configuration{ClusterId: cluster, Number: 1}
	must(t, dir.Found(func(w state.Writer) error { return state.Found(w, config) }))
	must(t, dir.SaveIdentity(&wire.Identity{Id: dir.Identity().Id, Configuration: config}))
	must(t, dir.Log().Append(&raftpb.HardState{Term: new(uint64(99))}, entries, true))
	must(t, dir.Store().Update(func(w state.Writer) error { return state.Replay(w, entries[:min(applied, len(entries))]) }))
}

const all = 99

func expectAsides(t *testing.T, dir *Dir, want string) {
	t.Helper()
	var described []string
	for _, a := range dir.Asides() {
		described = append(described, a.Directory)
	}
	onDisk, err := dir.asideNames()
	must(t, err)
	if strings.Join(described, " ") != want || strings.Join(onDisk, " ") != want {
		t.Errorf("%q are on disk and %q described, want %q", onDisk, described, want)
	}
}

func TestAnAsideIsDeletedOnlyOnceAClusterIsKnownToHoldIt(t *testing.T) {
	for name, c := range map[string]struct {
		aside            string
		cluster, history string
		want             string
	}{
		"the same history":                       {"2- 2a 2a", "ours", "2- 2a 2a", ""},
		"the history, many terms on":             {"2- 2a 2a", "ours", "2- 2a 2a 2a 3- 3b 4- 4c", ""},
		"all but an empty entry":                 {"2- 2a 2a 3-", "ours", "2- 2a 2a 4-", ""},
		"as it was founded":                      {"2-", "ours", "3-", ""},
		"another cluster":                        {"2- 2a 2a", "theirs", "2- 2b 2b 2b", "aside"},
		"another cluster, as it was founded":     {"2-", "theirs", "2- 2b", "aside"},
		"behind":                                 {"2- 2a 2a", "ours", "2- 2a", "aside"},
		"rolled back, and now further on":        {"2- 2a 2a", "ours", "2- 2a 3- 3b 3b", "aside"},
		"rolled back, and through the same term": {"2- 2a 3- 3b", "ours", "2- 2a 3- 3c 3c", "aside"},
	} {
		// It makes no difference how much of its log the aside had applied, or which part has been lost.
		for _, form := range []struct {
			applied int
			lost    string
		}{{0, ""}, {2, ""}, {all, ""}, {all, logDir}, {all, identityFile}} {
			t.Run(fmt.Sprint(name, form), func(t *testing.T) {
				d := disktest.On(vfs.NewMem())
				dir := open(t, d, "dir")
				live(t, dir, "ours", c.aside, form.applied)
				must(t, dir.SetAside("a test"))
				must(t, dir.Close())
				if form.lost != "" {
					must(t, d.FS.RemoveAll("dir/aside/"+form.lost))
				}
				dir = open(t, d, "dir")
				defer dir.Close()
				live(t, dir, c.cluster, c.history, all)
				must(t, dir.DropAsides())
				expectAsides(t, dir, c.want)
			})
		}
	}
}

func TestAnAsideThatCannotBeReadIsKept(t *testing.T) {
	for name, hide := range map[string]func(fs vfs.FS) vfs.FS{
		"no state and no log": func(fs vfs.FS) vfs.FS {
			must(t, fs.RemoveAll("dir/aside/state"))
			must(t, fs.RemoveAll("dir/aside/log"))
			return fs
		},
		"a log that the system refuses to read": func(fs vfs.FS) vfs.FS {
			return errorfs.Wrap(fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
				if strings.HasPrefix(op.Path, "dir/aside/log") {
					return syscall.EIO
				}
				return nil
			}))
		},
	} {
		t.Run(name, func(t *testing.T) {
			fs := vfs.NewMem()
			dir := open(t, disktest.On(fs), "dir")
			live(t, dir, "ours", "2a 2a", 1)
			must(t, dir.SetAside("a test"))
			must(t, dir.Close())
			dir = open(t, disktest.On(hide(fs)), "dir")
			defer dir.Close()
			live(t, dir, "ours", "2a", all)
			must(t, dir.DropAsides())
			expectAsides(t, dir, "aside")
		})
	}
}

// The cluster has none of the aside's proposals, so it must stay while any of them can be read.
func TestDamageToAnAsidesLogHidesNoEntryThatCanStillBeRead(t *testing.T) {
	t.Parallel()
	// Each proposal fills a block of the log, and so can be damaged alone. Raft's own entries come last.
	const proposals = 5
	padding := protowire.AppendBytes(protowire.AppendTag(nil, 99, protowire.BytesType), make([]byte, 40<<10))
	var entries []*raftpb.Entry
	for i := range uint64(proposals + 3) {
		entries = append(entries, &raftpb.Entry{Index: new(i + 2), Term: new(uint64(2))})
	}
	for _, e := range entries[:proposals] {
		e.Data = append(wire.Encode(&wire.Batch{Proposer: 1}), padding...)
	}
	mem := vfs.NewCrashableMem()
	dir := open(t, disktest.On(mem), "dir")
	liveThrough(t, dir, "ours", entries, 0)
	must(t, dir.Close())
	dir = open(t, disktest.On(mem), "dir") // Which moves the entries to a table.
	must(t, dir.SetAside("a test"))
	must(t, dir.Close())

	partly := 0
	for damage, d := range disktest.Rot(t, mem, "dir/aside/log", proposals+1) {
		if file, _, _ := strings.Cut(damage, " "); !disk.Immutable(file) {
			continue
		}
		if !readsAny(d, "dir/aside/log", entries[:proposals]) {
			continue
		}
		partly++
		dir := open(t, d, "dir")
		live(t, dir, "ours", "3-", all)
		must(t, dir.DropAsides())
		if len(dir.Asides()) == 0 {
			t.Errorf("%s: the aside is deleted, though some of its proposals can be read", damage)
		}
		must(t, dir.Close())
	}
	if partly < proposals/2 {
		t.Errorf("only %d kinds of damage left part of the log, which shows little", partly)
	}
}

func TestAnAsideIsKeptForEntriesThatOnlyARecoveryCanRead(t *testing.T) {
	d := disktest.On(vfs.NewMem())
	dir := open(t, d, "dir")
	live(t, dir, "ours", "2a 2a", 1)
	must(t, dir.SetAside("a test"))
	must(t, dir.Close())
	for _, file := range disktest.Files(t, d.FS, "dir/aside/log") {
		if strings.Contains(file, "MANIFEST") {
			must(t, d.FS.Remove(file))
		}
	}
	dir = open(t, d, "dir")
	defer dir.Close()
	live(t, dir, "ours", "2a", all)
	must(t, dir.DropAsides())
	expectAsides(t, dir, "aside")
}

func readsAny(d disk.Disk, path string, entries []*raftpb.Entry) bool {
	log, err := raftlog.OpenReadOnly(d, path)
	if err != nil {
		return false
	}
	defer log.Close()
	return slices.ContainsFunc(entries, func(e *raftpb.Entry) bool {
		read, _ := log.Read(e.GetIndex(), 0)
		return len(read) > 0
	})
}

func TestNothingElseThatBefallsADirectoryDeletesAnAside(t *testing.T) {
	d := disktest.On(vfs.NewMem())
	dir := open(t, d, "dir")
	live(t, dir, "ours", "2a", all)
	must(t, dir.SetAside("first"))
	must(t, dir.SetAside("a spare has nothing to keep"))
	live(t, dir, "ours", "2a 2a", all)
	must(t, dir.Discard())
	expectAsides(t, dir, "aside")

	// The second has lost its state, and the third has more than either.
	live(t, dir, "ours", "2a 2a", all)
	must(t, dir.Close())
	must(t, d.FS.RemoveAll("dir/data/state"))
	dir = open(t, d, "dir")
	must(t, dir.SetAside(dir.Quarantined()))
	live(t, dir, "ours", "2a 2a 2a", all)
	must(t, dir.SetAside("third"))
	expectAsides(t, dir, "aside aside-2 aside-3")
	if a := dir.Asides()[2]; a.Reason != "third" || a.ClusterId != "ours" || a.Term != 2 || a.Index != 4 {
		t.Errorf("the third is described as %v", a)
	}

	live(t, dir, "ours", "2a 2a", all)
	must(t, dir.DropAsides())
	expectAsides(t, dir, "aside-3")
	must(t, dir.Close())
	must(t, d.FS.RemoveAll("dir/data"))
	if err := Seed(d, "dir", 0, func(*store.Store) (string, error) { return "digest", nil }); err == nil {
		t.Error("a backup was restored beside it")
	}
}

// startedOnACopy returns a directory whose server has found it to be a copy, and the id that it gave up.
func startedOnACopy(t *testing.T, d disk.Disk) (dir *Dir, id uint64) {
	dir = member(t, d, "dir")
	must(t, dir.Close())
	copied := &wire.IdentityFile{Identity: dir.Identity(), Inode: 1, BornNs: 1}
	must(t, d.WriteMessage("dir/data/identity", copied))
	dir = open(t, d, "dir")
	must(t, dir.SetAside(dir.Quarantined()))
	return dir, copied.Identity.Id
}

func TestACopyCanBeVouchedForAfterItWasSetAsideWhereverThatCrashes(t *testing.T) {
	var id uint64
	crashes := disktest.Crashes(func(d disk.Disk, acknowledge func()) {
		var dir *Dir
		dir, id = startedOnACopy(t, d)
		must(t, dir.Close())
		acknowledge()
		_, err := Vouch(d, "dir")
		must(t, err)
		acknowledge()
	})
	for _, c := range crashes {
		if c.Acknowledged == 0 {
			continue
		} else if c.Acknowledged == 1 {
			_, _ = Vouch(c.Disk, "dir") // It may find that the first one had done all that matters.
		}
		dir := open(t, c.Disk, "dir")
		if got, err := summarize(t, dir); got != (summary{id, 5, 1, 10, 1, 42}) {
			t.Fatalf("%s: the directory holds %+v (%v)", c.Name, got, err)
		}
		must(t, dir.Close())
	}
}

func TestNoVouchBringsBackWhatWasQuarantinedOrHasBeenSucceeded(t *testing.T) {
	for want, then := range map[string]func(*Dir){
		"has joined a cluster": func(dir *Dir) {
			must(t, dir.SaveIdentity(&wire.Identity{Id: dir.Identity().Id, Configuration: &pb.Configuration{Number: 2}}))
		},
		"holds data of its own": func(dir *Dir) { must(t, dir.Install(stage(t, dir, 20, 1))) },
		"not set aside for being a copy": func(dir *Dir) {
			must(t, dir.Install(stage(t, dir, 20, 1)))
			must(t, dir.SetAside("it has forgotten a vote"))
		},
	} {
		d := disktest.On(vfs.NewMem())
		dir, _ := startedOnACopy(t, d)
		then(dir)
		must(t, dir.Close())
		if _, err := Vouch(d, "dir"); !strings.Contains(fmt.Sprint(err), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}

func stepAt(index uint64, kind wire.Step_Kind, config uint64) *raftpb.Entry {
	change, _ := proto.Marshal(state.ConfChange(&wire.Step{Kind: kind, Config: config}))
	return &raftpb.Entry{Index: &index, Term: new(uint64(2)), Type: raftpb.EntryConfChangeV2.Enum(), Data: change}
}

func TestAReshapeHoldsUpTheLogForOneSyncAndForNoSaveOfTheIdentity(t *testing.T) {
	mem, syncs := vfs.NewCrashableMem(), 0
	dir := open(t, disktest.On(errorfs.Wrap(mem, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if (op.Path == "dir/data" || path.Dir(op.Path) == "dir/data") && op.Path != "dir/data/log" && op.Path != "dir/data/state" && op.Kind == errorfs.OpFileSync {
			syncs++
		}
		return nil
	}))), "dir")
	defer dir.Close()
	live(t, dir, "ours", "", 0)
	syncs = 0
	dir.mu.Lock() // As a slow save of the identity holds it.
	impatient := time.AfterFunc(10*time.Second, dir.mu.Unlock)
	for _, e := range append(reshape(2), stepAt(5, wire.Step_LEAVE, 3)) { // The next leader may repeat a step.
		must(t, dir.Append(nil, []*raftpb.Entry{e}, true))
	}
	if !impatient.Stop() {
		t.Fatal("the log has waited for the identity")
	}
	dir.mu.Unlock()
	if syncs != 1 {
		t.Errorf("the log has waited for %d syncs beside its own", syncs)
	}

	cut := mem.CrashClone(vfs.CrashCloneCfg{})
	must(t, cut.RemoveAll("dir/data/log"))
	after := open(t, disktest.On(cut), "dir")
	defer after.Close()
	must(t, after.SetAside(after.Quarantined()))
	if a := after.Asides()[0]; a.Config != 3 {
		t.Errorf("after a power cut and the loss of its log, it is described as %v", a)
	}
}

func reshape(index uint64) []*raftpb.Entry {
	return []*raftpb.Entry{stepAt(index, wire.Step_BEGIN, 1), stepAt(index+1, wire.Step_ENTER, 2), stepAt(index+2, wire.Step_LEAVE, 3)}
}

// Without an id it is taken for a voter's by its configuration alone, and a log that has lost its end may open all the same.
func TestAnAsideWithNoIdentityHidesNoReshapeWhateverBefallsItsLog(t *testing.T) {
	mem := vfs.NewCrashableMem()
	dir := open(t, disktest.On(mem), "dir")
	live(t, dir, "ours", "2a", all)
	must(t, dir.Close())
	dir = open(t, disktest.On(mem), "dir")
	must(t, dir.Append(nil, reshape(3), true))
	must(t, mem.Remove("dir/data/identity"))
	must(t, errors.Join(dir.SetAside("a test"), dir.Close()))

	for damage, d := range disktest.Rot(t, mem, "dir/aside/log", 2) {
		dir := open(t, d, "dir")
		if a := dir.Asides()[0]; a.ServerId != 0 || a.Config != 0 && a.Config < 3 {
			t.Errorf("%s: it has stored the step that leaves configuration 3, and is described as %v", damage, a)
		}
		must(t, dir.Close())
	}
}
