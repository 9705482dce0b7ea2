package backup

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"

	"tenure/internal/core/state"
	"tenure/internal/core/wire"
	"tenure/internal/storage/disk/disktest"
)

func TestRecoveriesOfTwoHistoriesCanBeToldApart(t *testing.T) {
	recovery := func(batch *wire.Batch, commit uint64) Recovery {
		mem := vfs.NewCrashableMem()
		dir, entry := found(t, disktest.On(mem), "old", "old-cluster"), &raftpb.Entry{Index: new(uint64(2)), Term: new(uint64(2)), Data: wire.Encode(batch)}
		must(t, errors.Join(dir.Log().Append(&raftpb.HardState{Term: entry.Term, Commit: &commit}, []*raftpb.Entry{entry}, true), dir.Close()))
		r, _ := recovered(t, mem)
		return r
	}
	accept := &wire.Command{Kind: &wire.Command_AcceptLoss{AcceptLoss: &wire.AcceptLoss{Revision: 1000}}}
	accepting := &wire.Batch{Proposer: 3, Commands: []*wire.Command{accept}}
	if unsure := recovery(accepting, 1); unsure.LossAcceptedAt != 0 || unsure.Marks != nil {
		t.Errorf("an acceptance that may never have committed is recovered as %+v", unsure)
	}
	lost, kept := recovery(&wire.Batch{Proposer: 1}, 2), recovery(accepting, 2)
	if len(lost.Marks) != 1 || slices.Equal(lost.Marks, kept.Marks) || lost.LossAcceptedAt != 0 || kept.LossAcceptedAt != 1000 {
		t.Errorf("recovered %+v and %+v", lost, kept)
	}
}

func TestARestoreLeavesTheDirectoryAtTheBackupsVersion(t *testing.T) {
	_, file := recovered(t, survivor(t, 10))
	d := disktest.On(vfs.NewMem())
	_, err := Restore(d, bytes.NewReader(file), "new", takenAt)
	must(t, err)
	if names, _ := d.FS.List("new"); !slices.Contains(names, fmt.Sprint("tenure-format-", wire.Version)) {
		t.Errorf("the restore has left %v", names)
	}
}

func TestALogThatAnUnfinishedInstallHasOvertakenIsNotCalledDamaged(t *testing.T) {
	mem := survivor(t, 10)
	d := disktest.On(mem)
	must(t, found(t, d, "behind", "old-cluster").Close())
	must(t, d.Move("old/data/state", "behind/data/incoming"))
	r, err := Recover(d, "behind", "", new(bytes.Buffer), takenAt)
	if err != nil || r.LogDamage != "" || r.Index != 7 {
		t.Errorf("recovered %+v (%v)", r, err)
	}
}

func TestABackupAtVersion8KeepsTheKnownPositions(t *testing.T) {
	d, key := disktest.On(vfs.NewMem()), []byte("sorders")
	record := wire.Encode(&wire.Shard{Name: "orders", Known: &wire.Known{Position: 1000, MaxLag: 100}})
	old := found(t, d, "old", "old-cluster")
	defer old.Close()
	must(t, old.Store().Update(func(w state.Writer) error { w.Set(key, record); return nil }))
	var file bytes.Buffer
	_, err := Write(&file, old.Store(), takenAt)
	must(t, err)
	_, err = Restore(d, bytes.NewReader(file.Bytes()), "new", takenAt)
	must(t, err)
	restored := found(t, d, "new", "new-cluster")
	defer restored.Close()
	want := &wire.History{Shard: "orders", Kind: wire.PositionKind_BARE, KnownOffset: 1000, MaxLag: new(uint64(100)), Restored: true}
	if got, _, err := restored.Store().Get([]byte("oorders")); !bytes.Equal(got, wire.Encode(want)) {
		t.Errorf("the shard's record is %q (%v)", got, err)
	}
}
