//go:build linux

package server_test

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"path"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"google.golang.org/grpc"

	pb "tenure/api/tenure/v1"
	"tenure/client"
	"tenure/internal/cli/operator"
	"tenure/internal/core/state"
	"tenure/internal/server"
	"tenure/internal/storage/datadir"
	"tenure/internal/storage/disk/disktest"
	"tenure/internal/storage/store"
)

// patience is how long a test waits for what should take a moment.
const patience = 30 * time.Second

// A machine has a disk on which the state's tables can be made unreadable, until they are deleted.
type machine struct {
	server.Options
	unreadable atomic.Bool
	stop       func()
}

func newMachine(name, address string) *machine {
	m := &machine{}
	files := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		const state = "dir/data/state"
		switch {
		case op.Path == state && (op.Kind == errorfs.OpRename || op.Kind == errorfs.OpRemoveAll):
			m.unreadable.Store(false)
		case op.Kind == errorfs.OpFileReadAt && path.Dir(op.Path) == state && path.Ext(op.Path) == ".sst" && m.unreadable.Load():
			return &fs.PathError{Op: "read", Path: op.Path, Err: syscall.EIO}
		}
		return nil
	}))
	m.Options = server.Options{Name: name, DataDir: "dir", Listen: address, Disk: disktest.On(files), Log: slog.New(slog.DiscardHandler)}
	return m
}

// start returns a context that ends when the server has, and why.
func (m *machine) start(t *testing.T) context.Context {
	ctx, cancel := context.WithCancel(t.Context())
	running, ended := context.WithCancelCause(context.Background())
	go func() { ended(server.Run(ctx, m.Options)) }()
	m.stop = func() { cancel(); <-running.Done() }
	t.Cleanup(m.stop)
	return running
}

// awaitMember returns the server's id, once it has applied something and follows a leader.
func (m *machine) awaitMember(t *testing.T, running context.Context, o *operator.Operator) uint64 {
	ctx, cancel := context.WithTimeout(running, patience)
	defer cancel()
	conn, err := o.Conn.Server(m.Listen)
	disktest.Must(t, err)
	for {
		d, _ := pb.NewClusterServiceClient(conn).Describe(ctx, &pb.DescribeRequest{}, grpc.WaitForReady(true))
		if d.GetStage() == pb.Description_MEMBER && d.Leader != "" && d.Revision > 0 {
			return d.Server.Id
		}
		if operator.Pause(ctx, 20*time.Millisecond) != nil {
			t.Fatalf("%s is no member: %v", m.Name, context.Cause(ctx))
		}
	}
}

// foundThree returns the last of the founders, and its id.
func foundThree(t *testing.T) (o *operator.Operator, last *machine, id uint64) {
	var addresses []string
	var running context.Context
	host := fmt.Sprintf("127.250.%d.%d", rand.N(256), 1+rand.N(254))
	for i := range 3 {
		addresses = append(addresses, fmt.Sprint(host, ":", 17400+3*i))
		last = newMachine(fmt.Sprint("s", i+1), addresses[i])
		running = last.start(t)
	}
	o, err := operator.Dial(client.Cluster{Servers: addresses}, patience)
	disktest.Must(t, err)
	t.Cleanup(func() { o.Close() })
	_, err = o.Init(t.Context())
	disktest.Must(t, err)
	return o, last, last.awaitMember(t, running, o)
}

func TestAServerThatIsReadyDeletesWhatIsLeftOfADownload(t *testing.T) {
	const left = "dir/data/download"
	_, last, _ := foundThree(t)
	last.stop()
	disktest.Must(t, last.Disk.FS.MkdirAll(left+"/files", 0o700))
	ctx, cancel := context.WithTimeout(last.start(t), patience)
	defer cancel()
	for exists := true; exists; exists, _ = last.Disk.Exists(left) {
		if operator.Pause(ctx, 20*time.Millisecond) != nil {
			t.Fatalf("the download is still there: %v", context.Cause(ctx))
		}
	}
}

func TestAServerThatMeetsABadSectorAtItsStartFetchesAStateAndKeepsItsID(t *testing.T) {
	o, last, id := foundThree(t)
	last.stop()
	last.unreadable.Store(true)
	if now := last.awaitMember(t, last.start(t), o); now != id || last.unreadable.Load() {
		t.Errorf("it had the id %x, and has %x; it has kept the bad state: %t", id, now, last.unreadable.Load())
	}
}

func TestAServerThatIsFetchingAStateIsAliveAndNotReady(t *testing.T) {
	var addresses []string
	var machines []*machine
	var running context.Context
	host := fmt.Sprintf("127.249.%d.%d", rand.N(256), 1+rand.N(254))
	for i := range 3 {
		addresses = append(addresses, fmt.Sprint(host, ":", 17410+3*i))
		machines = append(machines, newMachine(fmt.Sprint("s", i+1), addresses[i]))
		running = machines[i].start(t)
	}
	o, err := operator.Dial(client.Cluster{Servers: addresses}, patience)
	disktest.Must(t, err)
	defer o.Close()
	_, err = o.Init(t.Context())
	disktest.Must(t, err)
	machines[2].awaitMember(t, running, o)
	for _, m := range machines {
		m.stop()
	}
	await := func(path string, status int) {
		t.Helper()
		for began := time.Now(); ; time.Sleep(20 * time.Millisecond) {
			response, err := (&http.Client{Timeout: patience}).Get("http://" + host + ":17418" + path)
			if err == nil && response.Body.Close() == nil && response.StatusCode == status {
				return
			} else if time.Since(began) > patience {
				t.Fatalf("%s does not say %d: %v", path, status, err)
			}
		}
	}
	machines[2].unreadable.Store(true)
	machines[2].start(t) // Nobody can give it a state.
	await("/livez", http.StatusOK)
	await("/readyz", http.StatusServiceUnavailable)
	await("/metrics", http.StatusServiceUnavailable) // A replica would have served that.
}

func TestAFounderWithABadSectorInItsRestoredBackupStartsFromTheOthers(t *testing.T) {
	var addresses []string
	var last *machine
	var running context.Context
	var failing atomic.Bool
	host := fmt.Sprintf("127.252.%d.%d", rand.N(256), 1+rand.N(254))
	for i := range 3 {
		addresses = append(addresses, fmt.Sprint(host, ":", 17400+3*i))
		last = newMachine(fmt.Sprint("s", i+1), addresses[i])
		disktest.Must(t, datadir.Seed(last.Disk, last.DataDir, 0, func(s *store.Store) (string, error) {
			return "digest", s.Update(func(w state.Writer) error { state.Seed(w, 5, 1); return nil })
		}))
		if i == 2 {
			last.blind(&failing, "dir/seed/state/*.sst")
		}
		running = last.start(t)
	}
	failing.Store(true)
	o, err := operator.Dial(client.Cluster{Servers: addresses}, patience)
	disktest.Must(t, err)
	defer o.Close()
	_, err = o.Init(t.Context())
	disktest.Must(t, err)
	last.awaitMember(t, running, o)
}

// blind has every read fail of the files that match any of the patterns, while the flag is set.
func (m *machine) blind(flag *atomic.Bool, patterns ...string) {
	m.Disk = disktest.On(errorfs.Wrap(m.Disk.FS, errorfs.InjectorFunc(func(op errorfs.Op) error {
		for _, pattern := range patterns {
			if hit, _ := path.Match(pattern, op.Path); hit && flag.Load() && (op.Kind == errorfs.OpFileRead || op.Kind == errorfs.OpFileReadAt) {
				return &fs.PathError{Op: "read", Path: op.Path, Err: syscall.EIO}
			}
		}
		return nil
	})))
}

// spare returns a machine that has been started once, and its directory, which is open.
func spare(t *testing.T) (*machine, *datadir.Dir) {
	m := newMachine("s", fmt.Sprintf("127.251.%d.%d:17400", rand.N(256), 1+rand.N(254)))
	dir, err := datadir.Open(m.Disk, m.DataDir)
	disktest.Must(t, err)
	return m, dir
}

func (m *machine) await(t *testing.T, running context.Context, wanted func(*pb.Description) bool) {
	t.Helper()
	o, err := operator.Dial(client.Cluster{Servers: []string{m.Listen}}, patience)
	disktest.Must(t, err)
	defer o.Close()
	conn, err := o.Conn.Server(m.Listen)
	disktest.Must(t, err)
	ctx, cancel := context.WithTimeout(running, patience)
	defer cancel()
	for {
		d, err := pb.NewClusterServiceClient(conn).Describe(ctx, &pb.DescribeRequest{}, grpc.WaitForReady(true))
		if err == nil && wanted(d) {
			return
		}
		if operator.Pause(ctx, 20*time.Millisecond) != nil {
			t.Fatalf("it is described as %v: %v", d, context.Cause(ctx))
		}
	}
}

// After a power cut the other voters wait until they hear it.
func TestASpareSaysWhoseDataItHasSetAsideOnceThatCanBeRead(t *testing.T) {
	for name, hidden := range map[string][]string{"identity": {"dir/aside/identity"}, "both": {"dir/aside/identity", "dir/aside/log/MANIFEST*"}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			m, dir := spare(t)
			id := dir.Identity().Id
			disktest.Must(t, dir.Found(func(w state.Writer) error { return state.Found(w, &pb.Configuration{ClusterId: "ours", Number: 1}) }))
			disktest.Must(t, errors.Join(dir.SetAside("a test"), dir.Close()))
			var failing atomic.Bool
			failing.Store(true)
			m.blind(&failing, hidden...)
			running := m.start(t)
			m.await(t, running, func(d *pb.Description) bool { return d.Asides[0].ServerId == 0 })
			failing.Store(false)
			m.await(t, running, func(d *pb.Description) bool { return d.Asides[0].ServerId == id })
		})
	}
}

func TestASpareThatCannotReadItsIdentityTakesAnother(t *testing.T) {
	m, dir := spare(t)
	id := dir.Identity().Id
	disktest.Must(t, dir.Close())
	var failing atomic.Bool
	failing.Store(true)
	m.blind(&failing, "dir/data/identity")
	m.Disk = disktest.On(errorfs.Wrap(m.Disk.FS, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpRename && op.Path == "dir/data" { // The sector goes with the file.
			failing.Store(false)
		}
		return nil
	})))
	m.await(t, m.start(t), func(d *pb.Description) bool { return d.Server.Id != id && len(d.Asides) == 0 })
}

// A fleet that only renews writes nothing to the log, so no voter falls behind.
func TestAVoterWhoseDiskHangsInAQuietClusterIsNotCountedOn(t *testing.T) {
	testAHungDisk(t, "identity")
}

func TestAVoterWhoseLogAloneHangsInAQuietClusterIsNotCountedOn(t *testing.T) {
	testAHungDisk(t, "/log/")
}

func testAHungDisk(t *testing.T, files string) {
	t.Parallel()
	var addresses []string
	var hanging sync.RWMutex
	host := fmt.Sprintf("127.253.%d.%d", rand.N(256), 1+rand.N(254))
	for i := range 3 {
		addresses = append(addresses, fmt.Sprint(host, ":", 17400+3*i))
		m := newMachine(fmt.Sprint("s", i+1), addresses[i])
		m.Disk = disktest.On(errorfs.Wrap(m.Disk.FS, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if i == 2 && (op.Kind == errorfs.OpFileSync || op.Kind == errorfs.OpFileSyncData) && strings.Contains(op.Path, files) {
				hanging.RLock()
				defer hanging.RUnlock()
			}
			return nil
		})))
		m.start(t)
	}
	o, err := operator.Dial(client.Cluster{Servers: addresses}, patience)
	disktest.Must(t, err)
	defer o.Close()
	_, err = o.Init(t.Context())
	disktest.Must(t, err)
	await := func(tolerates uint32, reason string) {
		t.Helper()
		for began := time.Now(); ; time.Sleep(100 * time.Millisecond) {
			status, _ := o.Cluster.Status(t.Context(), &pb.StatusRequest{})
			plan, _ := o.Cluster.Reshape(t.Context(), &pb.ReshapeRequest{Voters: addresses, DryRun: true})
			says := slices.ContainsFunc(status.GetProgress(), func(p *pb.Progress) bool { return p.Name == "s3" && p.Reason == reason })
			if says && plan != nil && status.Tolerates == tolerates && plan.Before.Servers == tolerates {
				return
			} else if time.Since(began) > patience {
				t.Fatalf("%d may fail. The status is %v, and a dry run has %v", tolerates, status, plan.GetBefore())
			}
		}
	}
	await(1, "")
	hanging.Lock()
	heal := sync.OnceFunc(hanging.Unlock)
	defer heal()
	await(0, "its disk has stalled")
	heal()
	await(1, "")
}
