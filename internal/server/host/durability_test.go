package host

import (
	"context"
	"errors"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/replica"
	"tenure/internal/core/state"
	"tenure/internal/core/wire"
	"tenure/internal/server/watch/watchtest"
	"tenure/internal/storage/disk/disktest"
)

// These tests are about what must be on disk before a host says that it is, and what it must keep there. None depends on when the power fails.

// appendOf has the entries from..to of the first term.
func appendOf(from, to uint64) (a replica.Append) {
	for index := from; index <= to; index++ {
		a.Entries = append(a.Entries, &raftpb.Entry{Index: new(index), Term: new(uint64(1)), Data: make([]byte, 100)})
	}
	return a
}

func TestTheReplicaHearsOfAnAppendOnlyAfterItsSync(t *testing.T) {
	var writing atomic.Pointer[host]
	var syncs, heardEarly atomic.Int64
	h := stillVoter(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		isSync := op.Kind == errorfs.OpFileSync || op.Kind == errorfs.OpFileSyncData
		if h := writing.Load(); h != nil && isSync && strings.HasPrefix(op.Path, "dir/data/log/") {
			syncs.Add(1)
			heardEarly.Add(int64(len(h.events)))
		}
		return nil
	})))
	writing.Store(h)
	disktest.Must(t, h.writeLog([]replica.Append{appendOf(2, 2)}))
	if syncs.Load() == 0 || heardEarly.Load() > 0 || len(h.events) == 0 {
		t.Errorf("the log had %d syncs, the replica heard %d things before they ended, and %d in all", syncs.Load(), heardEarly.Load(), len(h.events))
	}
}

func TestAnAppendOfEntriesAloneKeepsTheTermAndTheVote(t *testing.T) {
	mem := vfs.NewCrashableMem()
	h := stillVoter(t, mem)
	vote := &raftpb.HardState{Term: new(uint64(2)), Vote: new(uint64(3)), Commit: new(uint64(1))}
	disktest.Must(t, h.writeLog([]replica.Append{{Hard: vote}}))
	disktest.Must(t, h.writeLog([]replica.Append{{Entries: []*raftpb.Entry{{Index: new(uint64(2)), Term: vote.Term}}}}))
	left, err := afterPowerCut(t, mem).log.Load(1)
	disktest.Must(t, err)
	if !proto.Equal(left.Hard, vote) || len(left.Entries) != 1 {
		t.Errorf("it had stored %v and one entry, and a power cut leaves %v and %d", vote, left.Hard, len(left.Entries))
	}
}

func TestTheLogKeepsWhatTheStateHasAppliedAndNotFlushed(t *testing.T) {
	const applied = 50
	h := stillVoter(t, vfs.NewMem())
	h.LogLimit = 1
	disktest.Must(t, h.writeLog([]replica.Append{appendOf(2, applied)}))
	h.Status.Store(&replica.Status{Description: &pb.Description{AppliedIndex: applied}, Needed: applied})
	disktest.Must(t, h.trim())
	if base, _ := h.log.Bounds(); base.Index > h.store.Synced() {
		t.Errorf("a power cut would take the state back to entry %d, and the log begins after %d", h.store.Synced(), base.Index)
	}
}

func TestWhatAVoterLearnsOfTheClusterSurvivesAPowerCut(t *testing.T) {
	mem := vfs.NewCrashableMem()
	h := stillVoter(t, mem)
	learnt := proto.CloneOf(h.dir.Identity())
	learnt.Configuration = proto.CloneOf(h.Status.Load().Description.Configuration)
	learnt.Configuration.Number = 7
	h.startWorkers()
	h.carryOut(replica.Effects{Identity: learnt})
	h.end()
	h.workers.Wait()
	if left := afterPowerCut(t, mem).dir.Identity().Configuration.GetNumber(); left != 7 {
		t.Errorf("it had heard of configuration 7, and a power cut leaves %d", left)
	}
}

func TestARestartedServerRefusesToResumeAWatchFromBeforeItsStart(t *testing.T) {
	mem := vfs.NewCrashableMem()
	h := stillVoter(t, mem)
	disktest.Must(t, h.writeState(state.NewStorer(), grants(10)))
	disktest.Must(t, h.store.Flush())
	h = afterPowerCut(t, mem)
	defer h.end()
	h.hub.Confirm = func(context.Context) (uint64, *pb.Refusal) { return 1, nil }
	h.hub.Applied(&state.Update{Head: &wire.Head{Applied: &wire.EntryID{Index: 1, Term: 1}, Revision: 11}})
	go h.hub.Run(h.ctx)
	watcher := &watchtest.Watcher{}
	watcher.Refuse(errors.New("it was about to be served"))
	if err := h.hub.Serve(t.Context(), &pb.WatchRequest{AfterRevision: 5}, watcher); pb.RefusalOf(err).GetReason() != pb.Reason_REVISION_GONE {
		t.Errorf("it does not have the changes after revision 5, and a watch from there ends with: %v", err)
	}
}

func TestAStepOfFoundingIsNotAcknowledgedUntilItIsOnDisk(t *testing.T) {
	r := newRig(t)
	taken, neverSaved := func(*host, *replica.Replica) *pb.Refusal { return nil }, func() bool { return false }
	if err := r.prepare(taken, neverSaved); pb.RefusalOf(err).GetReason() != pb.Reason_OUTCOME_UNKNOWN {
		t.Errorf("it is answered with %v", err)
	}
}
