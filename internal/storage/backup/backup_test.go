package backup

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"iter"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/types/known/durationpb"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/state"
	"tenure/internal/core/wire"
	"tenure/internal/network/frame"
	"tenure/internal/storage/datadir"
	"tenure/internal/storage/disk"
	"tenure/internal/storage/disk/disktest"
)

var must = disktest.Must

var takenAt = time.Unix(1e9, 0)

func found(t testing.TB, d disk.Disk, path, cluster string) *datadir.Dir {
	dir, err := datadir.Open(d, path)
	must(t, err)
	must(t, dir.Found(func(w state.Writer) error { return state.Found(w, &pb.Configuration{ClusterId: cluster, Number: 1}) }))
	return dir
}

// survivor returns the disk of a server whose log has a registration, a grant and ten puts. Its state
// has applied four of the puts, and it knows that eight are committed.
func survivor(t testing.TB, valueSize int) *vfs.MemFS {
	calls := []*pb.Call{
		{Request: &pb.Call_Register{Register: &pb.RegisterRequest{Node: "n"}}},
		{Request: &pb.Call_Acquire{Acquire: &pb.AcquireRequest{Shard: "s", Node: "n", Incarnation: 2, Ttl: durationpb.New(pb.MaxTTL)}}},
	}
	for i := range 10 {
		put := &pb.PutRequest{Shard: "s", Token: 3, Node: "n", Incarnation: 2, Key: fmt.Sprint(i), Value: bytes.Repeat([]byte{byte(i)}, valueSize)}
		calls = append(calls, &pb.Call{Request: &pb.Call_Put{Put: put}})
	}
	var entries []*raftpb.Entry
	for i, call := range calls {
		batch := &wire.Batch{Commands: []*wire.Command{{Kind: &wire.Command_Call{Call: call}}}}
		entries = append(entries, &raftpb.Entry{Index: new(uint64(i + 2)), Term: new(uint64(3)), Data: wire.Encode(batch)})
	}
	mem := vfs.NewCrashableMem()
	dir := found(t, disktest.On(mem), "old", "old-cluster")
	must(t, dir.Log().Append(&raftpb.HardState{Term: new(uint64(3))}, entries[:6], true))
	must(t, dir.Log().Append(&raftpb.HardState{Term: new(uint64(3)), Commit: new(uint64(11))}, entries[6:], true))
	must(t, dir.Store().Update(func(w state.Writer) error { return state.Replay(w, entries[:6]) }))
	must(t, dir.Close())
	return mem
}

func recovered(t testing.TB, fs vfs.FS) (Recovery, []byte) {
	t.Helper()
	var file bytes.Buffer
	r, err := Recover(disktest.On(fs), "old", "", &file, takenAt)
	must(t, err)
	return r, file.Bytes()
}

func TestASurvivorsWholeLogReachesANewClusterUnderEmbargo(t *testing.T) {
	const valueSize = 60_000 // Enough for several frames.
	r, file := recovered(t, survivor(t, valueSize))
	if r.Keys != 10 || r.Revision != 13 || r.Term != 3 || r.Index != 13 || r.Unconfirmed != 2 || r.ClusterID != "old-cluster" || r.LogDamage != "" {
		t.Fatalf("recovered %+v", r)
	}
	d := disktest.On(vfs.NewMem())
	if restored, err := Restore(d, bytes.NewReader(file), "new", takenAt); err != nil || restored != r.Summary {
		t.Fatalf("restored %+v (%v), want %+v", restored, err, r.Summary)
	}
	dir := found(t, d, "new", "new-cluster")
	defer dir.Close()
	m, err := state.Load(dir.Store())
	must(t, err)
	leases, err := state.ListLeases(dir.Store(), &pb.ListLeasesRequest{})
	must(t, err)
	if !m.Leases.Embargoed() || m.Leases.Revision() != 13 || len(leases.Leases) > 0 {
		t.Errorf("the new cluster has embargo %v, revision %d and leases %v", m.Leases.Embargoed(), m.Leases.Revision(), leases)
	}
	for i := range 10 {
		answer, err := state.Query(dir.Store(), &pb.Call{Request: &pb.Call_GetMeta{GetMeta: &pb.GetMetaRequest{Shard: "s", Key: fmt.Sprint(i)}}})
		if got := answer.GetGetMeta(); err != nil || got.GetRevision() != uint64(i+4) || !bytes.Equal(got.Value, bytes.Repeat([]byte{byte(i)}, valueSize)) {
			t.Errorf("key %d is at revision %d, or has the wrong value (%v)", i, got.GetRevision(), err)
		}
	}
}

func TestRecoverLeavesTheSurvivorAsItWasAndFindsDataThatWasSetAside(t *testing.T) {
	mem := survivor(t, 10)
	first, _ := recovered(t, mem)
	dir, err := datadir.Open(disktest.On(mem), "old")
	must(t, err)
	if head, err := dir.Store().Head(); err != nil || head.Applied.Index != 7 {
		t.Errorf("after a recovery the survivor's state is at %v (%v)", head, err)
	}
	if _, err := Recover(disktest.On(mem), "old", "", nil, time.Time{}); err == nil || !strings.Contains(err.Error(), "in use") {
		t.Errorf("recovering a running server gave %v", err)
	}
	must(t, errors.Join(dir.SetAside("a test"), dir.Close()))
	if second, _ := recovered(t, mem); !second.SetAside || first.SetAside || second.Digest != first.Digest {
		t.Errorf("recovered %+v, and then %+v", first, second)
	}

	// A later state must not hide it.
	must(t, found(t, disktest.On(mem), "old", "another-cluster").Close())
	later, _ := recovered(t, mem)
	if later.Keys != 0 || fmt.Sprint(later.Others) != "[aside]" {
		t.Errorf("recovered %+v", later)
	}
	if again, err := Recover(disktest.On(mem), "old", "aside", new(bytes.Buffer), takenAt); err != nil || again.Digest != first.Digest {
		t.Errorf("recovered %+v (%v)", again, err)
	}
}

func TestRecoverSaysSoWhenADamagedLogCostsAnything(t *testing.T) {
	for damage, d := range disktest.Rot(t, survivor(t, 10), "old/data/log", 10) {
		if r, _ := recovered(t, d.FS); r.Keys < 4 || r.Keys < 10 && r.LogDamage == "" {
			t.Errorf("%s: recovered %+v", damage, r)
		}
	}
}

func TestATruncatedOrAlteredBackupIsRefusedBeforeAnythingIsWritten(t *testing.T) {
	_, file := recovered(t, survivor(t, 10))
	// A frame that is whole in itself gets past every check but the digest.
	var extra bytes.Buffer
	must(t, frame.Write(&extra, appendField(appendField(nil, []byte("mx")), nil)))
	end := len(file) - 32 - 8
	bad := [][]byte{append(bytes.Clone(file), 0), bytes.Join([][]byte{file[:end], file[end:]}, extra.Bytes())}
	for i := range file {
		flipped := bytes.Clone(file)
		flipped[i] ^= 1 << (i % 8)
		bad = append(bad, flipped, file[:i])
	}
	for _, file := range bad {
		fs := vfs.NewMem()
		_, err := Restore(disktest.On(fs), bytes.NewReader(file), "new", takenAt)
		if written, _ := fs.List("/"); err == nil || len(written) > 0 {
			t.Fatalf("restoring %x gave %v, and wrote %q", file, err, written)
		}
	}
}

func TestAClockThatIsEarlierThanTheBackupIsRefusedAtTheRestoreAndByTheLeader(t *testing.T) {
	_, file := recovered(t, survivor(t, 10))
	fs := vfs.NewMem()
	early := takenAt.Add(-time.Second)
	_, err := Restore(disktest.On(fs), bytes.NewReader(file), "new", early)
	if written, _ := fs.List("/"); !strings.Contains(fmt.Sprint(err), "earlier than the backup") || len(written) > 0 {
		t.Fatalf("restoring gave %v, and wrote %q", err, written)
	}

	_, err = Restore(disktest.On(fs), bytes.NewReader(file), "new", takenAt)
	must(t, err)
	dir := found(t, disktest.On(fs), "new", "new-cluster")
	defer dir.Close()
	m, err := state.Load(dir.Store())
	must(t, err)
	if err := m.Leases.TakeOffice(0).RaiseRevision(early); err == nil {
		t.Error("the leader trusted its clock")
	}
	if again, err := Write(new(bytes.Buffer), dir.Store(), early); err != nil || again.TakenAt.Before(takenAt) {
		t.Errorf("a backup of the restored cluster is dated %v (%v)", again.TakenAt, err)
	}
}

func TestARestoreThatCrashesLeavesTheWholeSeedOrCanBeRunAgain(t *testing.T) {
	r, file := recovered(t, survivor(t, 10))
	restore := func(d disk.Disk) error { _, err := Restore(d, bytes.NewReader(file), "new", takenAt); return err }
	for _, c := range disktest.Crashes(func(d disk.Disk, acknowledge func()) { must(t, restore(d)); acknowledge() }) {
		if seeded, _ := c.Exists("new/seed"); !seeded && c.Acknowledged == 0 {
			must(t, restore(c.Disk))
		}
		dir := found(t, c.Disk, "new", "old-cluster")
		if again, err := Write(new(bytes.Buffer), dir.Store(), r.TakenAt); err != nil || again != r.Summary {
			t.Fatalf("%s: the new cluster holds %+v (%v)", c.Name, again, err)
		}
		must(t, dir.Close())
	}
}

func FuzzVerify(f *testing.F) {
	_, file := recovered(f, survivor(f, 10))
	f.Add(file)
	f.Add(appendField(appendField(nil, []byte("h")), []byte("a head")))
	f.Fuzz(func(t *testing.T, data []byte) {
		if _, err := Verify(bytes.NewReader(data), Key{}); err == nil && !bytes.Equal(data, file) {
			t.Errorf("%x passed for a backup", data)
		}
		_ = eachRecord(data, func(key, _ []byte) {
			if !state.Outlives(key) {
				t.Errorf("a backup could set %q", key)
			}
		})
	})
}

func TestRecoverLosesNothingToDamageThatIsNotInTheEntriesItReplays(t *testing.T) {
	mem := survivor(t, 10)
	want, _ := recovered(t, mem)
	for damage, d := range disktest.Rot(t, mem, "old/data/log", 3) {
		if strings.Contains(damage, ".log ") {
			continue
		}
		if r, _ := recovered(t, d.FS); r.Digest != want.Digest || r.LogDamage != "" {
			t.Errorf("%s: recovered %+v", damage, r)
		}
	}
}

// Without these, a file that ends in a deposed leader's entries cannot be told from one that is merely further on.
func TestARecoverySaysWhatIsCommittedAndTheTermsOfTheRest(t *testing.T) {
	mem := survivor(t, 10)
	dir, err := datadir.Open(disktest.On(mem), "old")
	must(t, err)
	must(t, errors.Join(dir.Log().Append(nil, []*raftpb.Entry{{Index: new(uint64(14)), Term: new(uint64(5))}}, true), dir.Close()))
	if r, _ := recovered(t, mem); fmt.Sprint(r.Committed, r.TermEnds) != "{3 11} [{3 13} {5 14}]" {
		t.Errorf("recovered %+v", r)
	}
}

func TestRecoverPassesOverABadSectorButNotOverAWrongPermission(t *testing.T) {
	for _, refusal := range []error{syscall.EIO, syscall.EACCES} {
		fs := errorfs.Wrap(survivor(t, 10), errorfs.InjectorFunc(func(op errorfs.Op) error {
			if strings.HasPrefix(op.Path, "old/data/log/") && disk.Immutable(op.Path) {
				return refusal
			}
			return nil
		}))
		r, err := Recover(disktest.On(fs), "old", "", new(bytes.Buffer), takenAt)
		if passed := err == nil && r.Keys == 10 && r.LogDamage != ""; passed != (refusal == syscall.EIO) {
			t.Errorf("with %v it recovered %+v (%v)", refusal, r, err)
		}
	}
}

func TestABadSectorCostsARecoveryOnlyTheEntriesThatItNeedsFromThere(t *testing.T) {
	mem := survivor(t, 40_000)
	want, _ := recovered(t, mem)
	for _, part := range []string{"a write-ahead file", "a table"} {
		for damage, d := range disktest.BadSectors(t, mem, "old/data/log", 15) {
			// The state has the first four values, of ten sectors each.
			needless := strings.Contains(damage, "sector 0 ") || strings.Contains(damage, "sector 30 ")
			if r, _ := recovered(t, d.FS); r.Digest != want.Digest && (needless || r.LogDamage == "") {
				t.Errorf("with the entries in %s, %s: recovered %+v", part, damage, r)
			}
		}
		dir, err := datadir.Open(disktest.On(mem), "old") // Which flushes.
		must(t, err)
		must(t, dir.Close())
		for _, path := range disktest.Files(t, mem, "old/data/log") {
			if strings.HasSuffix(path, ".log") { // Pebble keeps it for reuse, with the entries in it.
				must(t, errors.Join(mem.Remove(path), disktest.On(mem).SyncDir("old/data/log")))
			}
		}
	}
}

func TestARecoveryFromADamagedStateIsWholeOrFails(t *testing.T) {
	mem := survivor(t, 3000)
	want, _ := recovered(t, mem)
	for _, disks := range []iter.Seq2[string, disk.Disk]{disktest.Rot(t, mem, "old/data/state", 10), disktest.BadSectors(t, mem, "old/data/state", 1)} {
		for damage, d := range disks {
			if r, err := Recover(d, "old", "", io.Discard, takenAt); err == nil && r.Digest != want.Digest {
				t.Errorf("%s: recovered %+v", damage, r)
			}
		}
	}
}

func TestADamagedSeedFoundsTheWholeBackupOrNothing(t *testing.T) {
	r, file := recovered(t, survivor(t, 10))
	mem := vfs.NewCrashableMem()
	_, err := Restore(disktest.On(mem), bytes.NewReader(file), "new", takenAt)
	must(t, err)
	for damage, d := range disktest.Rot(t, mem, "new/seed/state", 10) {
		dir, err := datadir.Open(d, "new")
		must(t, err)
		if dir.Found(func(w state.Writer) error {
			return state.Found(w, &pb.Configuration{ClusterId: "old-cluster", Number: 1})
		}) == nil {
			if again, err := Write(io.Discard, dir.Store(), r.TakenAt); err == nil && again != r.Summary {
				t.Errorf("%s: the new cluster holds %+v", damage, again)
			}
		}
		_ = dir.Close()
	}
}
