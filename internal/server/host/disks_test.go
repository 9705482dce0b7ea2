package host

import (
	"errors"
	"fmt"
	"log/slog"
	"net"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"go.etcd.io/raft/v3/raftpb"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/lease"
	"tenure/internal/core/registry"
	"tenure/internal/core/replica"
	"tenure/internal/core/state"
	"tenure/internal/core/wire"
	"tenure/internal/process/mailbox"
	"tenure/internal/server/watch/watchtest"
	"tenure/internal/storage/disk/disktest"
	"tenure/verify/bubble"
)

// These tests are about what a host does to its disk, and what it tells the replica of that. Nothing runs but the step
// that a test calls, so each goes the same way every time.

// stillHost starts a replica from what is on a disk, with no loop, no workers and no sync marker.
func stillHost(t testing.TB, fs vfs.FS) *host {
	t.Helper()
	s, err := open(Options{Name: "s1", DataDir: "dir", Disk: disktest.On(fs), Log: slog.New(slog.DiscardHandler)}, newStub)
	disktest.Must(t, err)
	t.Cleanup(func() { s.dir.Close() })
	if reason := s.dir.Quarantined(); reason != "" {
		t.Fatalf("the disk is quarantined: %s", reason)
	}
	s.Self = &pb.Server{Name: s.Name}
	h, err := s.nextHost()
	disktest.Must(t, err)
	return h
}

// stillVoter is the stillHost of one that has just founded a cluster with two others.
func stillVoter(t testing.TB, fs vfs.FS) *host {
	t.Helper()
	h := stillHost(t, fs)
	first := &pb.Configuration{ClusterId: "ours", Number: 1}
	for i, id := range []uint64{h.dir.Identity().Id, 2, 3} {
		first.Servers = append(first.Servers, &pb.Server{Id: id, Name: fmt.Sprint("s", i+1), Role: pb.Voter})
	}
	return settled(t, h, &ending{founding: first})
}

// settled returns the host that follows an ending.
func settled(t testing.TB, h *host, e *ending) *host {
	t.Helper()
	disktest.Must(t, h.settle(e))
	next, err := h.nextHost()
	disktest.Must(t, err)
	return next
}

func afterPowerCut(t *testing.T, mem *vfs.MemFS) *host {
	t.Helper()
	return stillHost(t, mem.CrashClone(vfs.CrashCloneCfg{}))
}

func TestADiskThatNoSyncMarkerVouchesForIsNotTrustedAfterARestart(t *testing.T) {
	mem := vfs.NewCrashableMem()
	if !stillVoter(t, mem).replica.Status().Seated {
		t.Error("it doubts an id that it has just drawn")
	}
	if afterPowerCut(t, mem).replica.Status().Seated {
		t.Error("it is sure of a disk that may be an older one")
	}
}

func TestAServerThatIsShownToHaveForgottenGivesUpItsID(t *testing.T) {
	h := stillVoter(t, vfs.NewMem())
	id := h.dir.Identity().Id
	h = settled(t, h, &ending{End: &replica.End{Quarantined: true, Reason: "s2 has evidence"}})
	if asides := h.dir.Asides(); h.dir.Identity().Id == id || len(asides) != 1 || asides[0].ServerId != id {
		t.Errorf("it had the id %x, has %x, and has set aside %v", id, h.dir.Identity().Id, asides)
	}
}

func TestAWriterOfTheStateThatHasLostItsTimeStillWrites(t *testing.T) {
	if written, err := stillVoter(t, vfs.NewMem()).writeSome(state.NewStorer(), grants(10), 0); written != 1 || err != nil {
		t.Errorf("it wrote %d updates: %v", written, err)
	}
}

func TestAnIdentityThatCannotBeSavedStopsTheServerAndCondemnsNothing(t *testing.T) {
	var failing atomic.Bool
	h := stillHost(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if failing.Load() && op.Kind == errorfs.OpFileSync && op.Path == "dir/data/identity.next" {
			return syscall.EIO
		}
		return nil
	})))
	failing.Store(true)
	fault := h.saveIdentity([]*wire.Identity{h.dir.Identity()})
	if err := h.settle(&ending{fault: fault}); !errors.Is(err, syscall.EIO) || h.dir.Quarantined() != "" {
		t.Errorf("the save gave %v, the server stops with %v, and the verdict is %q", fault, err, h.dir.Quarantined())
	}
}

func TestADownloadThatEndsWithoutAnInstallMakesWayForAnother(t *testing.T) {
	h := stillHost(t, vfs.NewMem())
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	disktest.Must(t, err)
	h.links = h.startLinks(listener, nil)
	defer h.links.Close()
	defer h.workers.Wait()
	defer h.end()
	from := func(id uint64) *replica.SnapshotOrder {
		return &replica.SnapshotOrder{Sources: []*pb.Server{{Id: id, RaftAddress: "127.0.0.1:0"}}}
	}
	h.order(from(2))
	h.order(from(3)) // Which calls the first off.
	h.workers.Wait()
	h.hearAll()
	h.order(from(3))
	if source := h.download.sources[0].Id; source != 3 {
		t.Errorf("it takes itself to be fetching from server %d", source)
	}
}

// grants returns n updates that follow a founding, each with one change of holder.
func grants(n uint64) (updates []*state.Update) {
	for revision := uint64(2); revision <= 1+n; revision++ {
		updates = append(updates, &state.Update{
			Head:    &wire.Head{Applied: &wire.EntryID{Index: 1, Term: 1}, Revision: revision},
			Changes: registry.Changes{Holders: []lease.HolderChange{{Revision: revision, Shard: "a"}}},
		})
	}
	return updates
}

func TestWatchersHearOfEveryUpdateThatIsAppliedTogether(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		updates, server := grants(100), watchtest.NewCluster(t).Servers[0]
		h := &host{hub: server.Hub(), updates: mailbox.New[*state.Update]()}
		watcher := server.Watch(&pb.WatchRequest{AfterRevision: 1})
		h.passOn(updates)
		time.Sleep(time.Second)
		if heard := len(watcher.Changes()); heard != len(updates) {
			t.Errorf("a watcher gets %d changes of %d", heard, len(updates))
		}
	})
}

func TestAGroupCommitStoresTheLastTermAndVoteAndSyncsThem(t *testing.T) {
	mem := vfs.NewCrashableMem()
	h := stillVoter(t, mem)
	vote := func(term, candidate uint64) replica.Append {
		return replica.Append{Hard: &raftpb.HardState{Term: &term, Vote: &candidate, Commit: new(uint64(1))}}
	}
	disktest.Must(t, h.writeLog([]replica.Append{vote(2, 2), vote(3, 3)}))
	left, err := afterPowerCut(t, mem).log.Load(1)
	disktest.Must(t, err)
	if left.Hard.GetTerm() != 3 || left.Hard.GetVote() != 3 {
		t.Errorf("it had voted for server 3 in term 3, and a power cut leaves %v", left.Hard)
	}
}
