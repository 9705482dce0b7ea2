package datadir

import (
	"errors"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"tenure/internal/core/hosting"
	"tenure/internal/core/membership"
	"tenure/internal/core/wire"
	"tenure/internal/storage/disk"
	"tenure/internal/storage/disk/disktest"
)

// A machine is a sync marker. A fatal one lets so many more records be made, and then the process dies.
type machine struct {
	testimonies map[uint64]hosting.Testimony
	fatal       bool
	records     int
}

func newMachine() *machine { return &machine{testimonies: map[uint64]hosting.Testimony{}} }

func (m *machine) Recall(id uint64) hosting.Testimony { return m.testimonies[id] }

func (m *machine) Record(id uint64, t hosting.Testimony) error {
	if m.records--; m.fatal && m.records < 0 {
		return errors.New("killed")
	}
	m.testimonies[id] = t
	return nil
}

// A volume can be imaged and rolled back beneath its file system, so that no seal tells.
type volume struct {
	t  *testing.T
	fs *vfs.MemFS
	// The runs that it has been started in.
	runs []uint64
}

func (v *volume) disk() disk.Disk   { return disktest.On(v.fs) }
func (v *volume) image() *vfs.MemFS { return v.fs.CrashClone(vfs.CrashCloneCfg{}) }

// run starts a process on a machine, and says whether that is in the volume's first run.
func (v *volume) run(m *machine, work func(*Dir)) (sure bool) {
	v.t.Helper()
	dir, err := OpenWithSyncMarker(v.disk(), "dir", m)
	must(v.t, err)
	run, _ := dir.Run()
	v.runs = append(v.runs, run)
	sure = run == membership.FirstRun && dir.Quarantined() == ""
	if work != nil && dir.Quarantined() == "" {
		work(dir)
	}
	must(v.t, dir.Close())
	return sure
}

func (v *volume) promise(dir *Dir) {
	must(v.t, dir.Log().Append(nil, nil, true))
	must(v.t, dir.Testify())
}

func TestASyncMarkerVouchesOnlyForADiskThatHasForgottenNothing(t *testing.T) {
	for name, c := range map[string]struct {
		sure   bool
		befall func(v *volume, m *machine)
	}{
		"a restart": {true, func(v *volume, m *machine) { v.run(m, v.promise) }},
		"a kill between a sync and the testimony": {true, func(v *volume, m *machine) {
			v.run(m, func(dir *Dir) { must(v.t, dir.Log().Append(nil, nil, true)) })
		}},
		"kills while a start saves its run": {true, func(v *volume, m *machine) {
			for _, m.records = range []int{1, 1, 0, 1} {
				m.fatal = true
				if _, err := OpenWithSyncMarker(v.disk(), "dir", m); err == nil {
					v.t.Fatal("it has lived")
				}
			}
			m.fatal = false
		}},
		"a reboot":                   {false, func(_ *volume, m *machine) { clear(m.testimonies) }},
		"a reboot and a restart":     {false, func(v *volume, m *machine) { clear(m.testimonies); v.run(m, v.promise) }},
		"a run on another machine":   {false, func(v *volume, _ *machine) { v.run(newMachine(), v.promise) }},
		"a copy that is vouched for": {false, func(v *volume, _ *machine) { _, err := Vouch(v.disk(), "dir"); must(v.t, err) }},
		"a rollback of one write": {false, func(v *volume, m *machine) {
			var image *vfs.MemFS
			v.run(m, func(dir *Dir) { image = v.image(); v.promise(dir) })
			v.fs = image
		}},
		"a rollback, and as many other writes": {false, func(v *volume, m *machine) {
			var image *vfs.MemFS
			v.run(m, func(dir *Dir) { image = v.image(); v.promise(dir) })
			v.fs = image
			v.run(m, func(dir *Dir) { v.promise(dir); v.promise(dir) })
		}},
		"a rollback, and a return to the disk before it": {false, func(v *volume, m *machine) {
			old := v.image()
			v.run(m, nil) // After a write the old disk would be refused, and could promise nothing.
			newer := v.image()
			v.fs = old
			v.run(m, v.promise)
			v.fs = newer
		}},
		"a rollback into an install, and a start that fails": {false, func(v *volume, m *machine) {
			var image *vfs.MemFS
			v.run(m, func(dir *Dir) {
				must(v.t, dir.disk.Move(stage(v.t, dir, 1, 1), "dir/data/incoming"))
				image = v.image()
				v.promise(dir)
			})
			v.fs = image
			m.fatal, m.records = true, 0
			if dir, err := OpenWithSyncMarker(v.disk(), "dir", m); err == nil && (dir.Quarantined() == "" || dir.Close() != nil) {
				v.t.Fatal("it has lived")
			}
			m.fatal = false
		}},
		"a stale testimony": {false, func(v *volume, m *machine) {
			stale := maps.Clone(m.testimonies)
			var image *vfs.MemFS
			v.run(m, func(dir *Dir) { image = v.image(); v.promise(dir) })
			v.fs, m.testimonies = image, stale
		}},
	} {
		t.Run(name, func(t *testing.T) {
			v, m := &volume{t: t, fs: vfs.NewCrashableMem()}, newMachine()
			if !v.run(m, func(dir *Dir) { must(t, dir.Found(writeState(1, 1, 1))); v.promise(dir) }) {
				t.Fatal("a new id is in doubt")
			}
			c.befall(v, m)
			if sure := v.run(m, nil); sure != c.sure {
				t.Errorf("it is sure of its disk: %t", sure)
			}
		})
	}
}

func TestADiskThatLacksAWriteWhichItsSyncMarkerCountedIsNotUsed(t *testing.T) {
	for name, c := range map[string]struct{ restarted, remounted bool }{
		"in place": {}, "mounted again": {remounted: true}, "from before the last start": {restarted: true, remounted: true},
	} {
		v, m := &volume{t: t, fs: vfs.NewCrashableMem()}, newMachine()
		v.run(m, func(dir *Dir) { must(t, dir.Found(writeState(1, 1, 1))) })
		var image *vfs.MemFS
		v.run(m, func(dir *Dir) { image = v.image(); v.promise(dir) })
		if c.restarted {
			v.run(m, nil)
		}
		for id, testimony := range m.testimonies {
			testimony.Outdated = c.remounted
			m.testimonies[id] = testimony
		}
		v.fs = image
		for _, when := range []string{"at first", "after a reboot"} {
			dir, err := OpenWithSyncMarker(v.disk(), "dir", m)
			must(t, err)
			if !strings.Contains(dir.Quarantined(), "has lost its end") {
				t.Errorf("%s: %s, the verdict is %q", name, when, dir.Quarantined())
			}
			must(t, dir.Close())
			clear(m.testimonies)
		}
	}
}

func TestAnAsideSaysWhatItsIdentityKnewOthersToHaveCommitted(t *testing.T) {
	v := &volume{t: t, fs: vfs.NewCrashableMem()}
	dir := member(t, v.disk(), "dir")
	identity := proto.CloneOf(dir.identity.Load())
	identity.HighWater = []*wire.HighWater{{Server: 2, Term: 9, Index: 700}, {Server: 3, Term: 9, Index: 600}}
	must(t, dir.SaveIdentity(identity))
	must(t, dir.SetAside("its log is damaged"))
	if a := dir.Asides()[0]; a.CommittedIndex != 700 {
		t.Errorf("it is described as %v", a)
	}
	must(t, dir.Close())
}

// The other servers go by this, to tell a voter that has lost its data from one that was removed.
func TestAnAsideSaysWhichConfigurationItKnewThoughItsIdentityIsDamaged(t *testing.T) {
	for name, c := range map[string]struct {
		log  []*raftpb.Entry
		want uint64
	}{
		"the start of a reshape": {reshape(11)[:1], 2},
		"a whole reshape":        {reshape(11), 4},
		"a seat":                 {[]*raftpb.Entry{stepAt(11, wire.Step_SEAT, 1)}, 1},
		"a reshape and a rest":   {append(reshape(11), stepAt(14, wire.Step_RESTED, 4)), 4},
	} {
		v := &volume{t: t, fs: vfs.NewCrashableMem()}
		dir := member(t, v.disk(), "dir")
		must(t, errors.Join(dir.Log().Append(nil, c.log, true), dir.Close()))
		must(t, v.disk().WriteMessage("dir/data/identity", &wire.IdentityFile{}))
		dir = open(t, v.disk(), "dir")
		must(t, dir.SetAside(dir.Quarantined()))
		if a := dir.Asides()[0]; a.ServerId != 0 || a.ClusterId != "ours" || a.Config != c.want {
			t.Errorf("after %s it is described as %v", name, a)
		}
		must(t, dir.Close())
	}
}

func TestARunOutlivesARestartAndNoReboot(t *testing.T) {
	v, m := &volume{t: t, fs: vfs.NewCrashableMem()}, newMachine()
	v.run(m, func(dir *Dir) { must(t, dir.BeginRun(7)) })
	v.run(m, nil)
	for range 2 {
		clear(m.testimonies)
		v.run(m, v.promise)
		v.run(m, nil)
	}
	a, b := v.runs[2], v.runs[4]
	if !slices.Equal(v.runs, []uint64{membership.FirstRun, 7, a, a, b, b}) || a == 7 || a == b {
		t.Errorf("its runs were %x", v.runs)
	}
}
