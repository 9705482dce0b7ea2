package datadir

import (
	"bytes"
	"fmt"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"

	"tenure/internal/storage/disk/disktest"
)

// cutAndDamaged has a member write the entries 11 to 14 after its identity was last saved, lose power, and have one of them damaged.
func cutAndDamaged(t *testing.T, index uint64, sync bool, damage func(fromItsValue []byte)) *vfs.MemFS {
	mem := vfs.NewCrashableMem()
	dir := member(t, disktest.On(mem), "dir")
	defer dir.Close()
	must(t, dir.Store().Flush())
	must(t, dir.SaveIdentity(dir.Identity()))
	for i := uint64(11); i <= 14; i++ {
		hard := &raftpb.HardState{Term: new(uint64(1)), Vote: new(uint64(42)), Commit: new(i - 1)}
		must(t, dir.Append(hard, []*raftpb.Entry{{Index: &i, Term: hard.Term, Data: value(i)}}, sync || i == 14))
	}
	left := disktest.Copy(mem)
	for _, path := range disktest.Files(t, left, "dir/data/log") {
		content, err := left.UnsafeGetFileDataBuffer(path)
		must(t, err)
		if at := bytes.Index(content, value(index)); at >= 0 && strings.HasSuffix(path, ".log") {
			damage(content[at:])
			return left
		}
	}
	t.Fatalf("no write-ahead file has entry %d", index)
	return nil
}

func flipABit(b []byte) { b[5] ^= 1 }

func TestDamageThatALaterWriteShowsToHaveBeenSyncedIsNoCrash(t *testing.T) {
	for how, damage := range map[string]func([]byte){"a bit": flipABit, "a sector": func(b []byte) { clear(b[:512]) }} {
		for index := uint64(11); index <= 12; index++ {
			t.Run(fmt.Sprint(how, " of ", index), func(t *testing.T) {
				d := disktest.On(cutAndDamaged(t, index, true, damage))
				for start := range 2 {
					dir := open(t, d, "dir")
					if !strings.Contains(dir.Quarantined(), "lost its end") {
						t.Errorf("at start %d the verdict is %q", start, dir.Quarantined())
					}
					must(t, dir.Close())
				}
			})
		}
	}
}

func TestACopyWithDamageInItsTailCannotBeVouchedFor(t *testing.T) {
	if _, err := Vouch(disktest.On(cutAndDamaged(t, 13, true, flipABit)), "dir"); err == nil || !strings.Contains(err.Error(), "lost its end") {
		t.Errorf("the operator is told %v", err)
	}
}

// The power may go during the sync of the last write, which is also the first sync of those before it. It then leaves any of their bytes.
func TestDamageToAWriteThatMayNotHaveBeenSyncedIsACrash(t *testing.T) {
	for index, sync := range map[uint64]bool{14: true, 12: false} {
		dir := open(t, disktest.On(cutAndDamaged(t, index, sync, flipABit)), "dir")
		expect(t, dir, summary{applied: 5, base: 1, last: index - 1, term: 1, vote: 42})
		must(t, dir.Close())
	}
}

func TestAnAsideTellsOnlyOfWhatItKnowsToBeCommitted(t *testing.T) {
	for index, committed := range map[uint64]uint64{14: 12, 11: 5} {
		dir := open(t, disktest.On(cutAndDamaged(t, index, true, flipABit)), "dir")
		must(t, dir.SetAside("a test"))
		if a := dir.Asides()[0]; a.CommittedIndex != committed || a.CommittedTerm != 1 {
			t.Errorf("with entry %d damaged, the aside is {%v}", index, a)
		}
		must(t, dir.Close())
	}
}
