package etcd

import (
	"context"
	"errors"
	"io"
	"math"
	"slices"
	"time"

	etcd "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/protobuf/proto"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/backpressure"
	"tenure/internal/core/keyspace"
	"tenure/internal/core/wire"
	"tenure/internal/process/mailbox"
)

const (
	// A quiet watcher that asked for it is told this often how far it has got. etcd's default is ten minutes.
	progressEvery = 5 * time.Second
	// A response ends with the revision that takes it past this, or for a watcher that takes fragments, the event.
	responseBytes = 512 << 10
	watcherBytes  = 1024 // What one holds, besides its keys.

	noWatcher = -1 // The id in a response that is about none, or all.
	// The first write makes revision 2.
	firstEvents = 2
)

// A watchStream is one caller's watchers. One goroutine does all of its work, so its responses are in order.
type watchStream struct {
	*Gateway
	etcd.Watch_WatchServer
	ctx        context.Context
	connection *connection
	began      *stay
	feed       *feed // That stay's.

	watchers map[int64]*watcher
	nextID   int64
	due      *mailbox.Box[int64]
	taken    []int64 // From that, last time.
}

type watcher struct {
	cursor
	*etcd.WatchCreateRequest
	spoke bool // Since the last tick.
}

// Watch goes on after the caller has said all, for as long as it has a watcher.
func (g *Gateway) Watch(stream etcd.Watch_WatchServer) error {
	ctx := stream.Context()
	s := &watchStream{Gateway: g, Watch_WatchServer: stream, ctx: ctx, connection: connectionOf(ctx), watchers: map[int64]*watcher{}, due: mailbox.New[int64]()}
	s.began = g.stay()
	s.feed = s.began.feed
	outOfDate := s.feed.failure()
	defer s.close()
	requests, failed := make(chan *etcd.WatchRequest), make(chan error, 1)
	go func() { failed <- s.receive(requests) }()
	tick := time.NewTicker(progressEvery)
	defer tick.Stop()
	var err error
	for listening := true; err == nil && (listening || len(s.watchers) > 0); {
		select {
		case r := <-requests:
			err = s.serve(r)
		case err = <-failed:
			listening = false
		case <-s.due.Ready():
			err = s.sendDue()
		case <-tick.C:
			err = s.tick()
		case <-outOfDate:
			err = rpctypes.ErrGRPCNoLeader
		case <-s.began.over:
			err = errOutOfDate
		case <-ctx.Done():
			err = ctx.Err()
		}
	}
	if errors.Is(err, rpctypes.ErrGRPCNoLeader) && !needsLeader(ctx) {
		return errOutOfDate // etcd's client takes "no leader" for the end of all its watchers. After this it resumes them.
	}
	return err
}

// Send sends nothing that may have come from another cluster.
func (s *watchStream) Send(r *etcd.WatchResponse) error {
	if s.stay() != s.began {
		return errOutOfDate
	}
	return s.Watch_WatchServer.Send(r)
}

func (s *watchStream) receive(requests chan<- *etcd.WatchRequest) error {
	for {
		r, err := s.Recv()
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		select {
		case requests <- r:
		case <-s.ctx.Done():
			return s.ctx.Err()
		}
	}
}

func (s *watchStream) close() {
	for _, w := range s.watchers {
		s.remove(w)
	}
}

func (s *watchStream) serve(r *etcd.WatchRequest) error {
	switch {
	case r.GetCreateRequest() != nil:
		return s.create(r.GetCreateRequest())
	case r.GetCancelRequest() != nil:
		return s.cancel(r.GetCancelRequest().WatchId, 0)
	case r.GetProgressRequest() != nil:
		return s.reportProgress()
	}
	return nil
}

func (s *watchStream) create(r *etcd.WatchCreateRequest) error {
	if len(r.Key) == 0 {
		r.Key = []byte{0} // The least key that there can be.
	}
	now, err := s.call(s.ctx, &pb.KeyspaceRequest{Op: pb.KeyspaceRequest_READ, FromRevision: r.StartRevision})
	if err != nil {
		return err
	}
	current := now.Revision
	w := &watcher{WatchCreateRequest: r, cursor: cursor{id: r.WatchId, span: keyspace.Span{Key: r.Key, End: r.RangeEnd}, wake: s.due}}
	if reason := s.refuse(w); reason != "" {
		return s.Send(&etcd.WatchResponse{Header: s.header(current), WatchId: noWatcher, Created: true, Canceled: true, CancelReason: reason})
	}
	if w.id == 0 {
		w.id = s.freeID()
	}
	from := max(r.StartRevision, firstEvents)
	if r.StartRevision == 0 {
		from = current + 1
	}
	gapEnds, err := s.gapAround(s.ctx, from, current)
	if err != nil {
		return err
	}
	if slices.ContainsFunc(now.Keys, w.span.Meets) {
		gapEnds = max(gapEnds, now.OldestRevision)
	}
	if gapEnds == 0 && w.span.Single() && from <= current && len(r.Key) < pb.MaxTxnBytes/4 {
		if from, current, err = s.skipQuiet(r.Key, from); err != nil {
			return err
		}
	}
	s.watchers[w.id] = w
	s.connection.account.Hold(w.bytes())
	s.feed.join(&w.cursor, from, current)
	if err := s.Send(&etcd.WatchResponse{Header: s.header(current), WatchId: w.id, Created: true}); err != nil || gapEnds == 0 {
		return err
	}
	return s.cancel(w.id, gapEnds) // What happened from there on happened in etcd.
}

// skipQuiet returns where the watch of one key may begin, and the current revision. If the key was last changed before the start, then
// nothing has happened to it since, and the window is not needed. A waiter for a lock resumes from where it began, however long ago.
func (s *watchStream) skipQuiet(key []byte, start int64) (from, current int64, err error) {
	quiet := &etcd.TxnRequest{Compare: []*etcd.Compare{
		{Key: key, Target: etcd.Compare_VERSION, Result: etcd.Compare_GREATER},
		{Key: key, Target: etcd.Compare_MOD, Result: etcd.Compare_LESS, TargetUnion: &etcd.Compare_ModRevision{ModRevision: start}},
	}}
	now, err := s.call(s.ctx, &pb.KeyspaceRequest{Op: pb.KeyspaceRequest_READ, Txn: wire.Encode(quiet), FromRevision: start})
	if err != nil {
		return 0, 0, err
	}
	var answer etcd.TxnResponse
	sameHistory := now.FirstRevision != 0 && start >= now.FirstRevision // A server of version 9 does not say.
	if err = proto.Unmarshal(now.Txn, &answer); answer.Succeeded && sameHistory {
		start = now.Revision + 1
	}
	return start, now.Revision, err
}

// refuse gives etcd's own words, which its clients match.
func (s *watchStream) refuse(w *watcher) (reason string) {
	switch {
	case !connectionOf(s.ctx).access.covers(w.span):
		return rpctypes.ErrGRPCPermissionDenied.Error()
	case w.StartRevision < 0:
		return rpctypes.ErrCompacted.Error()
	case len(w.Key)+len(w.RangeEnd) > pb.MaxTxnBytes:
		return rpctypes.ErrRequestTooLarge.Error()
	case !w.span.Has(w.Key):
		return "mvcc: watcher range is empty"
	case w.id != 0 && s.watchers[w.id] != nil:
		return "mvcc: duplicate watch ID provided on the WatchStream"
	}
	return ""
}

func (s *watchStream) freeID() int64 {
	for s.watchers[s.nextID] != nil {
		s.nextID++
	}
	s.nextID++
	return s.nextID - 1
}

func (w *watcher) bytes() int {
	return watcherBytes + 2*len(w.Key) + len(w.RangeEnd) + 4*len(w.Filters)
}

func (s *watchStream) remove(w *watcher) {
	s.feed.leave(&w.cursor)
	s.connection.account.Hold(-w.bytes())
	delete(s.watchers, w.id)
}

// cancel ends a watcher at its caller's wish, or because the window now begins at that revision.
func (s *watchStream) cancel(id, oldest int64) error {
	w := s.watchers[id]
	if w == nil {
		return nil
	}
	s.remove(w)
	return s.Send(&etcd.WatchResponse{Header: s.latestHeader(), WatchId: id, Canceled: true, CompactRevision: oldest})
}

// sendDue gives each watcher one page. Those that need more fall due again, so that they take turns.
func (s *watchStream) sendDue() error {
	s.taken = s.due.TakeAll(s.taken[:0])
	for _, id := range s.taken {
		if w := s.watchers[id]; w != nil {
			if err := s.connection.pay(); err != nil { // First, so that what comes meanwhile goes in the same response.
				return err
			}
			if from, due, kept := s.feed.pending(&w.cursor); due {
				if err := s.sendPage(w, from, math.MaxInt64, kept); err != nil {
					return err
				}
			}
		}
	}
	return nil
}

// catchUp sends a watcher all that it needs up to a revision that the leader has reached, and no more.
func (s *watchStream) catchUp(w *watcher, last int64) error {
	for s.watchers[w.id] == w {
		if err := s.connection.pay(); err != nil {
			return err
		}
		from, _, kept := s.feed.pending(&w.cursor)
		if from > last {
			break
		}
		if err := s.sendPage(w, from, last, kept); err != nil {
			return err
		}
	}
	return nil
}

// sendPage sends the next of a watcher's events, from the page given or else from the window.
func (s *watchStream) sendPage(w *watcher, from, last int64, p page) (err error) {
	if p.next == 0 {
		if p, err = s.events(s.ctx, from, w.span.Stem()); err != nil {
			return err
		}
	}
	if p.oldest != 0 {
		return s.cancel(w.id, p.oldest)
	}
	var events []*mvccpb.Event
	seen, size, through := 0, 0, min(last, p.next-1)
	for _, r := range p.revisions {
		if r.number > last || size >= responseBytes {
			through = min(last, r.number-1)
			break
		}
		for _, e := range r.events {
			seen++
			if e = w.show(e); e != nil {
				events = append(events, e)
				size += proto.Size(e)
			}
		}
	}
	if err := s.connection.account.Pay(backpressure.TransferCost + time.Duration(seen)*backpressure.FieldCost + time.Duration(len(events))*decodeCost); err != nil {
		return err
	}
	s.feed.advance(&w.cursor, through+1)
	return s.sendEvents(w, events, through)
}

// show returns an event as the watcher wants it, or nil.
func (w *watcher) show(e *mvccpb.Event) *mvccpb.Event {
	filter := etcd.WatchCreateRequest_NOPUT
	if e.Type == mvccpb.Event_DELETE {
		filter = etcd.WatchCreateRequest_NODELETE
	}
	switch {
	case !w.span.Has(e.Kv.Key), slices.Contains(w.Filters, filter):
		return nil
	case w.PrevKv:
		return e
	}
	return &mvccpb.Event{Type: e.Type, Kv: e.Kv}
}

func (s *watchStream) sendEvents(w *watcher, events []*mvccpb.Event, through int64) error {
	for len(events) > 0 {
		n := len(events)
		if w.Fragment {
			n = fragment(events)
		}
		w.spoke = true
		if err := s.Send(&etcd.WatchResponse{Header: s.header(through), WatchId: w.id, Events: events[:n], Fragment: n < len(events)}); err != nil {
			return err
		}
		events = events[n:]
	}
	return nil
}

// fragment returns how many events go in the next.
func fragment(events []*mvccpb.Event) (n int) {
	for size := 0; n < len(events) && size < responseBytes; n++ {
		size += proto.Size(events[n])
	}
	return n
}

// reportProgress says that every watcher has been sent all up to the current revision. A caller that connects again resumes
// from there, so none may have been sent more, or be waiting for a later start.
func (s *watchStream) reportProgress() error {
	current, err := s.current(s.ctx)
	if err != nil {
		return err
	}
	for _, w := range s.watchers {
		if err := s.catchUp(w, current); err != nil || w.StartRevision > current+1 {
			return err
		}
	}
	return s.Send(&etcd.WatchResponse{Header: s.header(current), WatchId: noWatcher})
}

func (s *watchStream) tick() error {
	var quiet []*watcher
	for _, w := range s.watchers {
		if w.ProgressNotify && !w.spoke {
			quiet = append(quiet, w)
		}
		w.spoke = false
	}
	if len(quiet) == 0 {
		return nil
	}
	current, err := s.current(s.ctx)
	for i := 0; i < len(quiet) && err == nil; i++ {
		err = s.notify(quiet[i], current)
	}
	return err
}

func (s *watchStream) notify(w *watcher, current int64) error {
	if err := s.catchUp(w, current); err != nil || s.watchers[w.id] != w || w.StartRevision > current+1 {
		return err
	}
	return s.Send(&etcd.WatchResponse{Header: s.header(current), WatchId: w.id})
}
