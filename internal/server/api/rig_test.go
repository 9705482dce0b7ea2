package api

import (
	"context"
	"log/slog"
	"net"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/grpc/peer"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/mono"
	"tenure/internal/core/replica"
	"tenure/internal/core/wire"
	"tenure/internal/server/callers"
	"tenure/internal/server/host"
	"tenure/internal/server/sessions"
	"tenure/internal/storage/disk/disktest"
)

const patience = 30 * time.Second

// A rig is the API of a real spare, whose disk is in memory. It has no peers, and serves no port until a test says so.
type rig struct {
	*server
	t *testing.T
}

// portless is a frontend that leaves the host's ports unserved.
type portless struct {
	*frontend
	serving chan<- *server
}

func (p portless) Serve(_, _ net.Listener) (stop func(), err error) {
	p.poller = new(sessions.Poller)
	p.serving <- p.server
	return func() {}, nil
}

func newRig(t *testing.T) *rig {
	const anyPort = "127.0.0.1:0"
	options := host.Options{
		Name: "s1", DataDir: "dir", Listen: anyPort, RaftListen: anyPort, HTTPListen: anyPort,
		Disk: disktest.On(vfs.NewMem()), Log: slog.New(slog.DiscardHandler),
	}
	serving := make(chan *server, 1)
	stop, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() {
		if err := host.Run(stop, options, func(h *host.Server) host.Frontend { return portless{newFrontend(h), serving} }); err != nil {
			t.Error(err)
		}
	})
	t.Cleanup(func() {
		cancel()
		running.Wait()
	})
	r := &rig{server: receive(t, "the host to start", serving), t: t}
	r.hold()()
	return r
}

// hold stops the loop until it is released.
func (r *rig) hold() (release func()) {
	held, released := make(chan struct{}), make(chan struct{})
	r.host.Post(func(*replica.Replica, mono.Instant) {
		close(held)
		<-released
	})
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

// A line is a session, as the poller sees one.
type line struct {
	sessions.Session
	t     *testing.T
	woken chan struct{}
}

func (l *line) Flush() { l.Wake() }

func (l *line) HangUp() {}

func (l *line) Account() *callers.Conn { return newConn() }

func (l *line) Wake() {
	select {
	case l.woken <- struct{}{}:
	default:
	}
}

func (r *rig) connect(role, name string) *line {
	l := &line{t: r.t, woken: make(chan struct{}, 1)}
	var err error
	l.Session, err = r.openPolled(l, proofOf(role, name, time.Hour))
	disktest.Must(r.t, err)
	r.t.Cleanup(l.Close)
	return l
}

// send numbers the calls from 1, and does not wake the loop.
func (l *line) send(calls ...*pb.Call) {
	for i, call := range calls {
		call.Id = uint64(i + 1)
	}
	disktest.Must(l.t, l.Receive(wire.Encode(&pb.Calls{Calls: calls})))
}

// answers waits for the one answer to each of n calls.
func (l *line) answers(n int) []*pb.Answer {
	l.t.Helper()
	all := make([]*pb.Answer, n)
	for n > 0 {
		d, err := l.Next()
		disktest.Must(l.t, err)
		if d == nil {
			receive(l.t, "every call to be answered", l.woken)
			continue
		}
		for _, a := range d.(*pb.Delivery).Answers {
			if all[a.Id-1] != nil {
				l.t.Fatalf("call %d is answered twice", a.Id)
			}
			all[a.Id-1] = a
			n--
		}
	}
	return all
}

// What the loop has not answered may yet take effect, so a caller must not be told that it did not.
func TestAUnaryCallThatOutlastsAHeldLoopIsInDoubt(t *testing.T) {
	r := newRig(t)
	r.hold()
	_, err := metaService{server: r.server}.Put(peer.NewContext(t.Context(), &peer.Peer{LocalAddr: newConn().LocalAddr()}), &pb.PutRequest{Shard: "a", Key: "k", Node: "n"})
	if refusal := pb.RefusalOf(err); refusal.GetReason() != pb.Reason_OUTCOME_UNKNOWN || !strings.Contains(refusal.Message, "in time") {
		t.Errorf("it is answered with %v", err)
	}
}
