package etcd

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net"
	"strings"
	"sync"
	"testing"
	"time"

	etcd "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/grpc"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/bans"
	"tenure/internal/core/keyspace"
	"tenure/internal/core/wire"
	"tenure/internal/server/budget"
	"tenure/internal/server/callers"
)

// A leader has a window of events, and nothing else.
type leader struct {
	mu     sync.Mutex
	window [][]byte // From revision 2 on.
	oldest int64
	away   bool
}

func (l *leader) View() *pb.View {
	return &pb.View{Serving: true, Configuration: &pb.Configuration{ClusterId: "c", Number: 1}}
}

func (l *leader) Dial(string) (*grpc.ClientConn, error)         { return nil, net.ErrClosed }
func (l *leader) Heard(string, bans.List)                       {}
func (l *leader) Stored() (*keyspace.Snapshot, <-chan struct{}) { return nil, nil }

func answered(a *pb.Answer) <-chan *pb.Answer {
	c := make(chan *pb.Answer, 1)
	c <- a
	return c
}

func (l *leader) Submit(_ context.Context, call *pb.Call) <-chan *pb.Answer {
	return answered(l.answer(call))
}

func (l *leader) answer(call *pb.Call) *pb.Answer {
	time.Sleep(100 * time.Microsecond)
	l.mu.Lock()
	defer l.mu.Unlock()
	r, response := call.GetKeyspace(), &pb.KeyspaceResponse{Revision: 1 + int64(len(l.window))}
	switch {
	case l.away:
		return pb.Refuse(pb.Reason_NO_QUORUM, "").Answer()
	case r.Op != pb.KeyspaceRequest_EVENTS, r.FromRevision > response.Revision:
	case r.FromRevision < l.oldest:
		response.Failure, response.OldestRevision = pb.KeyspaceResponse_COMPACTED, l.oldest
	default:
		response.Events = l.window[r.FromRevision-2 : min(len(l.window), int(r.FromRevision)+7)]
	}
	return &pb.Answer{Response: &pb.Answer_Keyspace{Keyspace: response}}
}

func (l *leader) change(do func()) {
	l.mu.Lock()
	defer l.mu.Unlock()
	do()
}

func (l *leader) put(size int, keys ...string) (revision int64) {
	l.change(func() {
		revision = 2 + int64(len(l.window))
		var record etcd.WatchResponse
		for _, key := range keys {
			kv := &mvccpb.KeyValue{Key: []byte(key), ModRevision: revision, Value: make([]byte, size)}
			record.Events = append(record.Events, &mvccpb.Event{Kv: kv, PrevKv: &mvccpb.KeyValue{}})
		}
		l.window = append(l.window, wire.Encode(&record))
	})
	return revision
}

// A pipe is a stream whose Send waits until the test takes the response.
type pipe struct {
	grpc.ServerStream
	*testing.T
	ctx       context.Context
	requests  chan *etcd.WatchRequest
	responses chan *etcd.WatchResponse
}

func newAccount() *callers.Conn {
	end, _ := net.Pipe()
	return callers.NewLedger(callers.Limits{Cores: 64, Connections: 10, Bytes: 1 << 30}).Enter(end)
}

func openOn(t *testing.T, host Host, cores int) *Gateway {
	return Open(t.Context(), host, newAccount(), budget.New(budget.Limits{Cores: cores, BytesPerSecond: 1 << 40, Behind: func() bool { return false }}), false)
}

func calling(t *testing.T, d *Gateway) context.Context {
	return d.newConnection(newAccount(), access{}).calling(t.Context())
}

func openGateway(t *testing.T) (*leader, func() *pipe) {
	l := &leader{}
	d := openOn(t, l, 64)
	ctx := calling(t, d)
	return l, func() *pipe {
		p := &pipe{T: t, ctx: ctx, requests: make(chan *etcd.WatchRequest, 16), responses: make(chan *etcd.WatchResponse)}
		go d.Watch(p)
		return p
	}
}

func (p *pipe) Context() context.Context { return p.ctx }

func (p *pipe) Recv() (*etcd.WatchRequest, error) {
	select {
	case r := <-p.requests:
		return r, nil
	case <-p.ctx.Done():
		return nil, p.ctx.Err()
	}
}

func (p *pipe) Send(r *etcd.WatchResponse) error {
	select {
	case p.responses <- r:
		return nil
	case <-p.ctx.Done():
		return p.ctx.Err()
	}
}

func (p *pipe) next() *etcd.WatchResponse {
	p.Helper()
	select {
	case r := <-p.responses:
		return r
	case <-time.After(30 * time.Second):
		p.Fatal("no response came")
		return nil
	}
}

func (p *pipe) create(r *etcd.WatchCreateRequest) *etcd.WatchResponse {
	p.requests <- &etcd.WatchRequest{RequestUnion: &etcd.WatchRequest_CreateRequest{CreateRequest: r}}
	return p.next()
}

func (p *pipe) askProgress() {
	p.requests <- &etcd.WatchRequest{RequestUnion: &etcd.WatchRequest_ProgressRequest{ProgressRequest: &etcd.WatchProgressRequest{}}}
}

// untilProgress returns the revisions of the events that come before the answer to a request for progress, and that answer's.
func (p *pipe) untilProgress() (revisions []int64, progress int64) {
	for p.askProgress(); ; {
		r := p.next()
		if r.WatchId == noWatcher {
			return revisions, r.Header.Revision
		}
		for _, e := range r.Events {
			revisions = append(revisions, e.Kv.ModRevision)
		}
	}
}

// The values come to several times what the feed keeps, and the watchers read nothing until all is written.
func TestEveryWatcherGetsItsEventsOnceAndInOrderHoweverSlowItIs(t *testing.T) {
	l, open := openGateway(t)
	keys := []string{"a", "a/1", "a/2", "b", "\xff"}
	spans := [][2]string{{"a", ""}, {"a/", "a0"}, {"a/2", "c"}, {"b", "\x00"}, {"", "\x00"}}
	wanted := []string{"a", "a/1 a/2", "a/2 b", "b \xff", strings.Join(keys, " ")}
	written := map[int64]string{}
	type watch struct {
		*pipe
		span int
		from int64
	}
	var watches []watch
	for i := range 400 {
		key := keys[rand.IntN(len(keys))]
		latest := l.put(128<<10, key)
		written[latest] = key
		if i%20 == 0 {
			w := watch{open(), i / 20 % len(spans), []int64{0, 1, latest, latest + 1, latest + 5}[rand.IntN(5)]}
			w.create(&etcd.WatchCreateRequest{Key: []byte(spans[w.span][0]), RangeEnd: []byte(spans[w.span][1]), StartRevision: w.from})
			if w.from == 0 {
				w.from = latest + 1
			}
			watches = append(watches, w)
		}
	}
	for _, w := range watches {
		var want []int64
		for revision := max(w.from, 2); revision <= 401; revision++ {
			if strings.Contains(" "+wanted[w.span]+" ", " "+written[revision]+" ") {
				want = append(want, revision)
			}
		}
		if got, progress := w.untilProgress(); fmt.Sprint(got) != fmt.Sprint(want) || progress != 401 {
			t.Errorf("a watcher of %q from %d got %v and then progress %d, want %v", spans[w.span], w.from, got, progress, want)
		}
	}
}

func TestOnlyAWatcherThatMayHaveMissedSomethingIsToldCompacted(t *testing.T) {
	l, open := openGateway(t)
	quiet, busy := open(), open()
	quiet.create(&etcd.WatchCreateRequest{Key: []byte("quiet")})
	busy.create(&etcd.WatchCreateRequest{Key: []byte("busy")})
	for range 50 {
		revision := l.put(1<<20, "busy")
		busy.next()
		l.change(func() { l.oldest = revision })
	}
	l.put(0, "quiet")
	if r := quiet.next(); len(r.Events) != 1 {
		t.Fatalf("a watcher that was never behind got %v", r)
	}

	l.change(func() { l.away = true })
	l.put(0, "quiet")
	revision := l.put(0, "busy")
	l.change(func() { l.oldest, l.away = revision, false })
	if r := quiet.next(); !r.Canceled || r.CompactRevision != revision {
		t.Fatalf("a watcher whose event has left the window got %v", r)
	}
}

func TestAWatcherGetsWhatItAskedFor(t *testing.T) {
	l, open := openGateway(t)
	p, all := open(), []byte{0}
	want := func(what string, got, want any) {
		t.Helper()
		if fmt.Sprint(got) != fmt.Sprint(want) {
			t.Fatalf("%s: got %v, want %v", what, got, want)
		}
	}
	want("a chosen id", p.create(&etcd.WatchCreateRequest{WatchId: 1, RangeEnd: all, Filters: []etcd.WatchCreateRequest_FilterType{etcd.WatchCreateRequest_NOPUT}}).WatchId, 1)
	want("the same id", p.create(&etcd.WatchCreateRequest{WatchId: 1}).Canceled, true)
	want("an empty range", p.create(&etcd.WatchCreateRequest{Key: []byte("b"), RangeEnd: []byte("a")}).Canceled, true)
	want("the first free id", p.create(&etcd.WatchCreateRequest{Key: []byte("z")}).WatchId, 0)
	want("the next", p.create(&etcd.WatchCreateRequest{Key: []byte("a"), RangeEnd: []byte("d"), Fragment: true, PrevKv: true}).WatchId, 2)
	l.put(responseBytes/2, "a", "b", "c")
	first, second := p.next(), p.next()
	want("fragments", []any{len(first.Events), first.Fragment, len(second.Events), second.Fragment}, []any{2, true, 1, false})
	want("prev_kv", first.Events[0].PrevKv != nil, true)
	l.put(0, "z")
	want("no prev_kv", p.next().Events[0].PrevKv == nil, true)
	p.requests <- &etcd.WatchRequest{RequestUnion: &etcd.WatchRequest_CancelRequest{CancelRequest: &etcd.WatchCancelRequest{WatchId: 0}}}
	want("a cancel", p.next().Canceled, true)
	l.put(0, "z")
	events, progress := p.untilProgress()
	want("what follows it", []any{events, progress}, []any{[]int64{}, 4})
}
