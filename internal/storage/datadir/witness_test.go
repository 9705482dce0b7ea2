package datadir

import (
	"errors"
	"maps"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/hosting"
	"tenure/internal/core/wire"
	"tenure/internal/storage/disk"
	"tenure/internal/storage/disk/disktest"
)

// A machine is a witness. A fatal one lets so many more records be made, and then the process dies.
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
}

func (v *volume) disk() disk.Disk   { return disktest.On(v.fs) }
func (v *volume) image() *vfs.MemFS { return v.fs.CrashClone(vfs.CrashCloneCfg{}) }

// run starts a process on a machine, and says whether it was sure of the disk.
func (v *volume) run(m *machine, work func(*Dir)) (sure bool) {
	v.t.Helper()
	dir, err := OpenWitnessed(v.disk(), "dir", m)
	must(v.t, err)
	sure = dir.Sure()
	if work != nil {
		work(dir)
	}
	must(v.t, dir.Close())
	return sure
}

func (v *volume) promise(dir *Dir) {
	must(v.t, dir.Log().Append(nil, nil, true))
	must(v.t, dir.Testify())
}

func TestAWitnessVouchesOnlyForADiskThatHasForgottenNothing(t *testing.T) {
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
				if _, err := OpenWitnessed(v.disk(), "dir", m); err == nil {
					v.t.Fatal("it has lived")
				}
			}
			m.fatal = false
		}},
		"a reboot":                   {false, func(_ *volume, m *machine) { clear(m.testimonies) }},
		"a reboot and a restart":     {false, func(v *volume, m *machine) { clear(m.testimonies); v.run(m, v.promise) }},
		"a reboot, and catching up":  {true, func(v *volume, m *machine) { clear(m.testimonies); v.run(m, func(d *Dir) { must(v.t, d.CaughtUp()) }) }},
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
			v.run(m, v.promise)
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
			if _, err := OpenWitnessed(v.disk(), "dir", m); err == nil {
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
			v, m := &volume{t, vfs.NewCrashableMem()}, newMachine()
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

// The other servers go by this, to tell a voter that has lost its data from one that was removed.
func TestAnAsideSaysWhichConfigurationItKnewThoughItsIdentityIsDamaged(t *testing.T) {
	v := &volume{t, vfs.NewCrashableMem()}
	dir := member(t, v.disk(), "dir")
	step := &raftpb.Entry{Index: new(uint64(11)), Term: new(uint64(1)), Type: raftpb.EntryConfChangeV2.Enum()}
	must(t, errors.Join(dir.Log().Append(nil, []*raftpb.Entry{step}, true), dir.Close()))
	must(t, v.disk().WriteMessage("dir/data/identity", &wire.IdentityFile{}))
	dir = open(t, v.disk(), "dir")
	defer dir.Close()
	must(t, dir.SetAside(dir.Quarantined()))
	if a := dir.Asides()[0]; a.ServerId != 0 || a.ClusterId != "ours" || a.Config != 2 {
		t.Errorf("it is described as %v", a)
	}
}

func TestARunThatWasHeardOfOutlivesAKillBeforeItIsSaved(t *testing.T) {
	v, m := &volume{t, vfs.NewCrashableMem()}, newMachine()
	var first []uint64
	v.run(m, func(dir *Dir) {
		first = dir.Runs()
		must(t, dir.Hear(&wire.Identity{
			Configuration: &pb.Configuration{Servers: []*pb.Server{{Id: 7}}}, HighWater: []*wire.HighWater{{Server: 7, Run: 9}},
		}))
	})
	v.run(m, func(dir *Dir) {
		if marks := dir.Identity().HighWater; len(marks) != 1 || marks[0].Server != 7 || marks[0].Run != 9 {
			t.Errorf("its marks are %v", marks)
		}
		if runs := dir.Runs(); len(first) != 1 || len(runs) != 2 || runs[0] != first[0] {
			t.Errorf("its runs were %x, and are %x", first, runs)
		}
	})
}
