package host

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/mono"
	"tenure/internal/core/replica"
	"tenure/internal/core/state"
	"tenure/internal/core/timing"
	"tenure/internal/core/wire"
	"tenure/internal/storage/disk/disktest"
	"tenure/internal/storage/store"
)

// These tests are about the order of the loop's steps. Each holds the loop still, lines up what it will find, and lets it
// go, so none depends on how fast the machine is.

const patience = 30 * time.Second

// A rig is a spare's loop, on a disk in memory. It has no peers, and no API.
type rig struct {
	*host
	t     *testing.T
	disk  sync.RWMutex // Locked to hold up every write.
	ended chan *ending
}

func newRig(t *testing.T) *rig {
	r := &rig{t: t, ended: make(chan *ending, 1)}
	fs := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind.ReadOrWrite() == errorfs.OpIsWrite {
			r.disk.RLock()
			defer r.disk.RUnlock()
		}
		return nil
	}))
	s, err := open(Options{Name: "s1", DataDir: "dir", Disk: disktest.On(fs), Log: slog.New(slog.DiscardHandler)}, newStub)
	disktest.Must(t, err)
	s.Self = &pb.Server{Name: s.Name}
	r.host, err = s.nextHost()
	disktest.Must(t, err)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	disktest.Must(t, err)
	s.links = s.startLinks(listener, nil)
	stop, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() { r.ended <- r.run(stop) })
	t.Cleanup(func() {
		cancel()
		running.Wait()
		s.links.Close()
		s.dir.Close()
	})
	r.hold(func() {})()
	return r
}

// hold stops the loop at the end of a turn's events, where it has yet to choose what comes next. When it is released it
// first does one more thing.
func (r *rig) hold(then func()) (release func()) {
	held, released := make(chan struct{}), make(chan struct{})
	wait := func(*replica.Replica, mono.Instant) {
		close(held)
		<-released
		then()
	}
	r.post(func(*replica.Replica, mono.Instant) { r.post(wait) })
	receive(r.t, "the loop to be held", held)
	release = sync.OnceFunc(func() { close(released) })
	r.t.Cleanup(release)
	return release
}

func receive[T any](t *testing.T, what string, from <-chan T) (v T) {
	t.Helper()
	select {
	case v = <-from:
	case <-time.After(patience):
		t.Fatalf("gave up waiting for %s", what)
	}
	return v
}

// A server that was not running must not find its leader silent, when the heartbeat is there to be read.
func TestALateTickComesAfterWhatArrivedBeforeIt(t *testing.T) {
	// The loop chooses at random among what is ready, so without the rule about half would be overtaken. With it a few may be,
	// if the loop is held within a tick that has already begun.
	const events, tolerated = 40, 8
	r, overtaken := newRig(t), 0
	for range events {
		time.Sleep(timing.Tick / 2)
		var before *replica.Status
		release := r.hold(func() { before = r.Status.Load() })
		ticked := make(chan bool, 1)
		r.post(func(*replica.Replica, mono.Instant) { ticked <- r.Status.Load() != before })
		time.Sleep(publishEvery + timing.Tick) // So a tick is due, and will publish a new status.
		release()
		if receive(t, "the event", ticked) {
			overtaken++
		}
	}
	if overtaken > tolerated {
		t.Errorf("a tick overtook %d events of %d", overtaken, events)
	}
}

// It could acknowledge entries that the snapshot, judged a moment ago, is about to replace.
func TestNoEventReachesAReplicaThatIsToEnd(t *testing.T) {
	for range 10 {
		r, heard := newRig(t), new(atomic.Bool)
		release := r.hold(func() {})
		r.post(func(*replica.Replica, mono.Instant) {})
		r.post(func(*replica.Replica, mono.Instant) { r.finish(&ending{snapshot: "staged"}) })
		r.post(func(*replica.Replica, mono.Instant) { heard.Store(true) })
		release()
		if e := receive(t, "the end", r.ended); heard.Load() || e.snapshot == "" {
			t.Fatalf("it ended with %+v, and heard the event: %v", e, heard.Load())
		}
	}
}

// The replica has the last word, since it may have caught up while the snapshot was on its way. A spare wants none at all.
func TestASnapshotThatTheReplicaDoesNotWantIsDiscarded(t *testing.T) {
	r := newRig(t)
	staged, err := store.Create(r.host.disk, "staged")
	disktest.Must(t, err)
	disktest.Must(t, staged.Update(func(w state.Writer) error {
		w.Set(state.HeadKey, wire.Encode(&wire.Head{Applied: &wire.EntryID{Index: 1, Term: 1}}))
		return nil
	}))
	disktest.Must(t, errors.Join(staged.Flush(), staged.Close()))
	_, err = store.Inspect(r.host.disk, "staged")
	disktest.Must(t, err)

	r.offer("staged")
	if _, err := r.host.disk.FS.Stat("staged"); err == nil {
		t.Fatal("the snapshot has been kept")
	}
	r.hold(func() {})() // The loop still runs.
}

func TestAVerdictOnTheDiskOutranksEveryOtherEnding(t *testing.T) {
	verdict := func(r *rig) { r.carryOut(replica.Effects{End: &replica.End{Quarantined: true}}) }
	install := func(r *rig) { r.finish(&ending{snapshot: "staged"}) }
	for _, steps := range [][2]func(*rig){{verdict, install}, {install, verdict}} {
		r := newRig(t)
		r.hold(func() { steps[0](r); steps[1](r) })()
		if e := receive(t, "the end", r.ended); e.End == nil || e.snapshot != "" {
			t.Errorf("it ended with %+v", e)
		}
	}
}

func TestEveryCallIsAnsweredThoughItsReplicaEnds(t *testing.T) {
	r, calls := newRig(t), 3*Policy.Turn
	put := func(id int) *pb.Refusal {
		call := pb.CallOf(&pb.GetLeaseRequest{Shard: "a"})
		call.Id = uint64(id)
		return r.Inbox.Put(1, replica.Request{Session: 1, Call: call, Arrived: r.Now()})
	}
	release := r.hold(func() { r.finish(&ending{snapshot: "staged"}) })
	for id := range calls {
		if refusal := put(id); refusal != nil {
			t.Fatalf("call %d is not let in: %v", id, refusal)
		}
	}
	release()
	receive(t, "the end", r.ended)
	refusals := make([][]*pb.Refusal, calls)
	for _, reply := range r.front.(*stubFrontend).replies {
		refusals[reply.Answer.Id] = append(refusals[reply.Answer.Id], reply.Answer.GetRefusal())
	}
	late := []*pb.Refusal{put(calls)}
	for id, got := range append(refusals, late) {
		if len(got) != 1 || !got[0].GetReason().Transient() || got[0].RetryAfter == nil {
			t.Fatalf("call %d is answered with %v", id, got)
		}
	}
}

// Otherwise the old replica's write could land on what the next has started from.
func TestAReplicaEndsOnlyAfterItsLastWrite(t *testing.T) {
	r := newRig(t)
	identity := func(number uint64) *wire.Identity {
		return &wire.Identity{Id: r.dir.Identity().Id, Configuration: &pb.Configuration{ClusterId: "c", Number: number}}
	}
	identities := []*wire.Identity{identity(1), identity(2), identity(3)}
	r.disk.Lock()
	r.hold(func() {
		for _, next := range identities {
			r.carryOut(replica.Effects{Identity: next})
		}
		r.finish(&ending{snapshot: "staged"})
	})()
	receive(t, "the loop to stop", r.ctx.Done())
	time.Sleep(50 * time.Millisecond)
	early := len(r.ended) > 0
	r.disk.Unlock()
	receive(t, "the end", r.ended)
	if saved := r.dir.Identity().Configuration.GetNumber(); early || saved != 3 {
		t.Errorf("it ended while its disk was held: %v; the identity saved is number %d of 3", early, saved)
	}
}

// The identity is saved in its own time, and no acknowledgement waits for that.
func TestDataThatIsSetAsideOwnsUpToEveryStepThatItHasStored(t *testing.T) {
	mem := vfs.NewMem()
	options := Options{Name: "s1", DataDir: "dir", Disk: disktest.On(mem), Log: slog.New(slog.DiscardHandler)}
	s, err := open(options, newStub)
	disktest.Must(t, err)
	disktest.Must(t, s.dir.Found(func(w state.Writer) error { return state.Found(w, &pb.Configuration{ClusterId: "ours", Number: 1}) }))
	h := &host{Server: s, log: s.dir.Log(), events: make(chan event, 1), ctx: t.Context()}
	change, err := proto.Marshal(state.ConfChange(&wire.Step{Kind: wire.Step_LEAVE, Config: 3}))
	disktest.Must(t, err)
	leave := &raftpb.Entry{Index: new(uint64(2)), Term: new(uint64(1)), Type: raftpb.EntryConfChangeV2.Enum(), Data: change}
	disktest.Must(t, errors.Join(h.writeLog([]replica.Append{{Entries: []*raftpb.Entry{leave}}}), s.dir.Close()))
	s, err = open(options, newStub) // The note must outlast a restart.
	disktest.Must(t, err)
	disktest.Must(t, errors.Join(s.dir.Close(), mem.RemoveAll("dir/data/log")))

	s, err = open(options, newStub)
	disktest.Must(t, err)
	defer s.dir.Close()
	disktest.Must(t, s.dir.SetAside(s.dir.Quarantined()))
	if a := s.dir.Asides()[0]; a.Config != 3 {
		t.Errorf("it has stored the step that leaves configuration 3, and is described as %v", a)
	}
}

// A takenNetwork has no free port, and tells of each try.
type takenNetwork struct {
	Network
	tried func()
}

var errTaken = errors.New("the port is taken")

func (n takenNetwork) Listen(string) (net.Listener, error) {
	n.tried()
	return nil, errTaken
}

// A node that is refused tries another server at once. One that the kernel has accepted waits for up to a second.
func TestNoPortIsOpenWhileTheStateIsLoaded(t *testing.T) {
	s, err := open(Options{Name: "s1", DataDir: "dir", Disk: disktest.On(vfs.NewMem()), Log: slog.New(slog.DiscardHandler)}, newStub)
	disktest.Must(t, err)
	defer s.dir.Close()
	s.Network = takenNetwork{tried: func() {
		if s.host.Load() == nil {
			t.Error("a port is opened before there is a replica to answer on it")
		}
	}}
	if err := s.serve(t.Context()); !errors.Is(err, errTaken) {
		t.Errorf("it ended with %v", err)
	}
}
