//go:build linux

package server_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	pb "tenure/api/tenure/v1"
	"tenure/client"
	"tenure/internal/cli/operator"
	"tenure/internal/storage/disk"
	"tenure/internal/storage/disk/disktest"
)

// A trio is a cluster of three, with the context of each server's latest run.
type trio struct {
	*operator.Operator
	machines []*machine
	running  []context.Context
}

// claimHost returns a loopback address that no other trio has, in this process or another, until the test ends.
func claimHost(t *testing.T) string {
	for tries := 1; ; tries++ {
		host := fmt.Sprintf("127.249.%d.%d", rand.N(256), 100+rand.N(155))
		claim, err := net.Listen("tcp", host+":17399")
		if err == nil {
			t.Cleanup(func() { claim.Close() })
			return host
		} else if tries == 10 {
			t.Fatal(err)
		}
	}
}

// foundTrio lets a test fit each machine out before it starts.
func foundTrio(t *testing.T, fit func(i int, m *machine)) *trio {
	c := &trio{}
	var addresses []string
	host := claimHost(t)
	for i := range 3 {
		addresses = append(addresses, fmt.Sprint(host, ":", 17400+3*i))
		m := newMachine(fmt.Sprint("s", i+1), addresses[i])
		fit(i, m)
		c.machines = append(c.machines, m)
		c.running = append(c.running, m.start(t))
	}
	var err error
	c.Operator, err = operator.Dial(client.Cluster{Servers: addresses}, patience)
	disktest.Must(t, err)
	t.Cleanup(func() { c.Close() })
	_, err = c.Init(t.Context())
	disktest.Must(t, err)
	for i, m := range c.machines {
		m.awaitMember(t, c.running[i], c.Operator)
	}
	return c
}

// register returns the revision that a new node was given.
func (c *trio) register(t *testing.T, node string) uint64 {
	t.Helper()
	response, err := c.Nodes.Register(t.Context(), &pb.RegisterRequest{Node: node, RequestId: 1 + rand.Uint64N(1<<62)})
	disktest.Must(t, err)
	return response.Incarnation
}

// When every server goes back, none is left to contradict another. Only the seals stand between the copies and a lost write.
func TestOldCopiesOfEveryDirectoryDoNotPassForTheCluster(t *testing.T) {
	t.Parallel()
	volumes := []*vfs.MemFS{vfs.NewCrashableMem(), vfs.NewCrashableMem(), vfs.NewCrashableMem()}
	c := foundTrio(t, func(i int, m *machine) { m.Disk = disktest.On(disktest.BornAt(volumes[i], 1)) })
	var copies []vfs.FS
	for _, m := range c.machines {
		m.stop()
	}
	for i, m := range c.machines {
		copies = append(copies, disktest.BornAt(disktest.Copy(volumes[i]), 2))
		m.start(t)
	}
	acknowledged := c.register(t, "n")
	for _, m := range c.machines {
		m.stop()
	}

	for i, m := range c.machines {
		m.Disk = disktest.On(copies[i])
		c.running[i] = m.start(t)
	}
	for i, m := range c.machines {
		m.await(t, c.running[i], func(d *pb.Description) bool {
			if d.Leader != "" {
				status, err := c.Cluster.Status(t.Context(), &pb.StatusRequest{})
				t.Fatalf("the copies serve at revision %d (%v), though a node had been given %d", status.GetRevision(), err, acknowledged)
			}
			return d.Stage == pb.Description_SPARE && slices.ContainsFunc(d.Asides, func(a *pb.Aside) bool { return strings.Contains(a.Reason, "is a copy") })
		})
	}
}

func TestAFollowerThatIsBehindEveryLogCatchesUpByASnapshot(t *testing.T) {
	t.Parallel()
	var fetched atomic.Bool
	c := foundTrio(t, func(i int, m *machine) {
		m.Disk = disktest.On(errorfs.Wrap(m.Disk.FS, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if i == 2 && op.Kind == errorfs.OpCreate && op.Path == "dir/data/download/partial" {
				fetched.Store(true)
			}
			return nil
		})))
		m.Disk.FlushEvery = 100 * time.Millisecond
		m.LogLimit, m.LogCache = 1, 1
	})
	// The others cut their logs in their own time, so it stays away for longer and longer until they have.
	away := c.machines[2]
	fetched.Store(false)
	for absence := 2 * time.Second; !fetched.Load(); absence *= 2 {
		if absence > patience {
			t.Fatal("it has never needed a snapshot")
		}
		away.stop()
		var revision uint64
		for range 20 {
			revision = c.register(t, fmt.Sprint("n", rand.Uint64()))
		}
		time.Sleep(absence)
		away.await(t, away.start(t), func(d *pb.Description) bool { return d.Revision >= revision })
	}
}

func TestTheLogIsKeptForASnapshotThatIsOnItsWay(t *testing.T) {
	t.Parallel()
	var downloads atomic.Int32
	var held atomic.Bool
	released := make(chan struct{})
	release := sync.OnceFunc(func() { close(released) })
	defer release()
	c := foundTrio(t, func(i int, m *machine) {
		m.Disk = disktest.On(errorfs.Wrap(m.Disk.FS, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if i == 2 && op.Kind == errorfs.OpRename && op.Path == "dir/data/download/partial" && held.Load() && downloads.CompareAndSwap(0, 1) {
				<-released
			} else if i == 2 && op.Kind == errorfs.OpRename && op.Path == "dir/data/download/files" && downloads.Load() > 0 {
				downloads.Add(1)
			}
			return nil
		})))
		m.Disk.FlushEvery, m.LogCache, m.Disk.Budget = 100*time.Millisecond, 1, disk.UsualBudget
		m.Disk.Budget.KeptLog, m.Disk.Budget.LogSlack = 1<<10, 4<<10
	})
	write := func(length time.Duration) (revision uint64) {
		for began, n := time.Now(), 0; time.Since(began) < length || n < 200; n++ {
			revision = c.register(t, fmt.Sprint("n", rand.Uint64()))
			time.Sleep(2 * time.Millisecond)
		}
		return revision
	}
	away := c.machines[2]
	away.stop()
	write(time.Second)
	time.Sleep(2 * time.Second) // For the others to cut their logs.
	held.Store(true)
	running := away.start(t)
	away.await(t, running, func(*pb.Description) bool { return downloads.Load() > 0 })
	time.Sleep(time.Second) // For them to hear of it.
	revision := write(2 * time.Second)
	time.Sleep(2 * time.Second)
	release()
	away.await(t, running, func(d *pb.Description) bool { return d.Revision >= revision })
	if installed := downloads.Load() - 1; installed != 1 {
		t.Errorf("it installed %d snapshots", installed)
	}
}
