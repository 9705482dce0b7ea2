package server

import (
	"context"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/mem"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/replica"
	"tenure/internal/core/state"
	"tenure/internal/core/timing"
	"tenure/internal/core/wire"
	"tenure/internal/process/mailbox"
	"tenure/internal/server/callers"
	"tenure/internal/server/transport"
	"tenure/internal/storage/disk"
	"tenure/internal/storage/disk/disktest"
	"tenure/internal/storage/store"
	"tenure/verify/bubble"
)

func TestUnknownFieldsAreDroppedAtTheGateway(t *testing.T) {
	put := &pb.PutRequest{Key: "k"}
	calls := &pb.Calls{Calls: []*pb.Call{{Request: &pb.Call_Put{Put: put}}}}
	want := proto.CloneOf(calls)
	put.ProtoReflect().SetUnknown(protowire.AppendBytes(protowire.AppendTag(nil, 99, protowire.BytesType), make([]byte, 1<<20)))

	got := &pb.Calls{}
	if err := (grpcCodec{}).Unmarshal(mem.BufferSlice{mem.SliceBuffer(wire.Encode(calls))}, &parcel{conn: newConn(), message: got}); err != nil || !proto.Equal(got, want) {
		t.Errorf("a call of %d bytes came through as %d (%v)", proto.Size(want), proto.Size(got), err)
	}
}

func TestLargeReadsAreNotAllHeldAtOnce(t *testing.T) {
	s, err := store.Create(disk.Real(slog.New(slog.DiscardHandler)), t.TempDir()+"/state")
	if err != nil {
		t.Fatal(err)
	}
	defer s.Close()
	put := &pb.Call{Request: &pb.Call_Put{Put: &pb.PutRequest{Shard: "a", Key: "k", Value: make([]byte, pb.MaxValueBytes)}}}
	if err := s.Update(func(w state.Writer) error {
		_, err := state.NewStorer().Store(w, &state.Update{Head: &wire.Head{}, Writes: []state.Write{{Call: put, Revision: 1}}})
		return err
	}); err != nil {
		t.Fatal(err)
	}
	queries := make([]replica.Query, 8)
	for i := range queries {
		queries[i].Call = &pb.Call{Request: &pb.Call_GetMeta{GetMeta: &pb.GetMetaRequest{Shard: "a", Key: "k"}}}
	}

	h := &host{server: new(server), store: s, ctx: context.Background(), events: make(chan event, maxEvents)}
	if err := h.query(queries); err != nil || len(h.events) != len(queries) {
		t.Errorf("%d values of the largest size came in %d events (%v)", len(queries), len(h.events), err)
	}
}

// No machine steps over so many in pageTime, so if the first page is also the last, nothing has bounded it.
func TestAListOverDeletedKeysEndsEachPageEarly(t *testing.T) {
	const deleted = 400_000
	s, err := store.Create(disk.Real(slog.New(slog.DiscardHandler)), t.TempDir()+"/state")
	disktest.Must(t, err)
	defer s.Close()
	write := func(calls ...*pb.Call) {
		u := &state.Update{Head: &wire.Head{}}
		for _, call := range calls {
			u.Writes = append(u.Writes, state.Write{Call: call, Revision: 1})
		}
		disktest.Must(t, s.Update(func(w state.Writer) error {
			_, err := state.NewStorer().Store(w, u)
			return err
		}))
	}
	write(pb.CallOf(&pb.PutRequest{Shard: "a", Key: "last"}))
	defer s.View().Close() // As a watcher's does, it keeps compactions from dropping the marks of deletion.
	var deletes []*pb.Call
	for i := range deleted {
		deletes = append(deletes, &pb.Call{Request: &pb.Call_Delete{Delete: &pb.DeleteRequest{Shard: "a", Key: fmt.Sprint(i)}}})
	}
	write(deletes...)
	disktest.Must(t, s.Flush())

	h := &host{store: s}
	var keys []string
	var slowest time.Duration
	pages := 0
	for after := ""; pages == 0 || after != ""; pages++ {
		began := time.Now()
		answer, err := h.read(replica.Query{Call: pb.CallOf(&pb.ListMetaRequest{Shard: "a", After: after})})
		disktest.Must(t, err)
		slowest = max(slowest, time.Since(began))
		for _, item := range answer.GetListMeta().Items {
			keys = append(keys, item.Key)
		}
		after = answer.GetListMeta().Next
	}
	if t.Logf("%d pages, the slowest in %v", pages, slowest); pages == 1 || fmt.Sprint(keys) != "[last]" {
		t.Errorf("%d pages have the keys %v", pages, keys)
	}
}

func TestNoReadWaitsBehindAList(t *testing.T) {
	h := &host{queries: mailbox.New[replica.Query](), lists: mailbox.New[replica.Query]()}
	h.startQueries([]replica.Query{
		{Call: pb.CallOf(&pb.ListMetaRequest{})}, {Call: pb.CallOf(&pb.ListLeasesRequest{})}, {Call: pb.CallOf(&pb.GetMetaRequest{})},
	})
	if h.queries.Len() != 1 || h.lists.Len() != 2 {
		t.Errorf("%d wait for the workers of reads, and %d for those of lists", h.queries.Len(), h.lists.Len())
	}
}

func TestACallersUnaryReadsAreRefusedWhileItHasManyAnswersUnsent(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		s, conn, read := idleServer(), newConn(), pb.CallOf(&pb.GetMetaRequest{})
		takes := func(call *pb.Call) bool {
			return s.submit(s.sessions.open(conn, func() {}), replica.Request{Call: call, Unary: true}) == nil
		}
		var unsent []mem.BufferSlice
		fill := func() {
			for large := (&pb.GetMetaResponse{Value: make([]byte, pb.MaxValueBytes)}); len(unsent) < 20 && takes(read); {
				buffers, err := grpcCodec{}.Marshal(responseParcel(conn, large))
				disktest.Must(t, err)
				unsent = append(unsent, buffers)
			}
		}
		if fill(); len(unsent) != 8 || !takes(pb.CallOf(&pb.CheckRequest{})) || !takes(pb.CallOf(&pb.PutRequest{})) {
			t.Fatalf("%d reads were taken, or a call with a small answer was not", len(unsent))
		}
		unsent[0].Free()
		if fill(); len(unsent) != 9 {
			t.Errorf("one that was sent has made room for %d", len(unsent)-8)
		}
		time.Sleep(timing.Promise)
		if synctest.Wait(); !takes(read) {
			t.Error("those that are never sent count for ever")
		}
	})
}

func TestALargeJSONReadWaitsForACoreOrIsRefusedInTime(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		s, ledger := idleServer(), callers.NewLedger(callers.Limits{Cores: 1, Connections: 2, Bytes: 1 << 30})
		s.status.Store(&replica.Status{View: &pb.View{}})
		conn, other := enter(ledger), enter(ledger)
		method := grpc.MethodDesc{Handler: func(any, context.Context, func(any) error, grpc.UnaryServerInterceptor) (any, error) {
			return &pb.GetMetaResponse{Value: make([]byte, pb.MaxValueBytes)}, nil
		}}
		ask := func(right pb.Right) *httptest.ResponseRecorder {
			w, ctx := httptest.NewRecorder(), context.WithValue(t.Context(), http.LocalAddrContextKey, conn.LocalAddr())
			s.jsonCall(nil, method, right)(w, httptest.NewRequestWithContext(ctx, "POST", "/", nil))
			return w
		}
		go other.Encode(t.Context(), func() { time.Sleep(timing.HeldBack * 3 / 2) })
		synctest.Wait()
		if w := ask(pb.ByNode); w.Code != http.StatusOK {
			t.Errorf("the answer to what is not a read has status %d", w.Code)
		}
		if w := ask(pb.ByAnyone); w.Code != http.StatusTooManyRequests || w.Header().Get("Retry-After") == "" {
			t.Errorf("while the core is taken a read has status %d, or no hint", w.Code)
		}
		if w := ask(pb.ByAnyone); w.Code != http.StatusOK || w.Body.Len() < pb.MaxValueBytes || conn.Unsent() != 0 {
			t.Errorf("afterwards one has status %d and %d bytes, and leaves %d unsent", w.Code, w.Body.Len(), conn.Unsent())
		}
	})
}

func TestLargeValuesThatARelayHasNoRoomForAreNotRead(t *testing.T) {
	s, err := store.Create(disk.Real(slog.New(slog.DiscardHandler)), t.TempDir()+"/state")
	disktest.Must(t, err)
	defer s.Close()
	disktest.Must(t, s.Update(func(w state.Writer) error {
		_, err := state.NewStorer().Store(w, &state.Update{Head: &wire.Head{}, Writes: []state.Write{
			{Call: pb.CallOf(&pb.PutRequest{Shard: "a", Key: "large", Value: make([]byte, pb.MaxValueBytes)}), Revision: 1},
			{Call: pb.CallOf(&pb.PutRequest{Shard: "a", Key: "small", Value: make([]byte, 1<<10)}), Revision: 2},
		}})
		return err
	}))
	for _, where := range []string{"in the buffer", "on disk"} {
		h := &host{server: &server{links: new(transport.Links)}, store: s}
		read := func(key string, via uint64) *pb.Answer {
			answer, err := h.read(replica.Query{Call: pb.CallOf(&pb.GetMetaRequest{Shard: "a", Key: key}), Via: via})
			disktest.Must(t, err)
			return answer
		}
		fetched := 0
		for range 20 {
			if answer := read("large", 2); answer.GetGetMeta() != nil {
				fetched++
			} else if answer.GetRefusal().GetRetryAfter() == nil {
				t.Errorf("%s: a read ends with %v", where, answer)
			}
		}
		if fetched != 8 || read("large", 3).GetGetMeta() == nil || read("large", 0).GetGetMeta() == nil {
			t.Errorf("%s: it was read %d times for one relay, or not for another", where, fetched)
		}
		readAs := func(name string) bool {
			call := pb.CallOf(&pb.GetMetaRequest{Shard: "a", Key: "large"})
			call.Certificate = &pb.Certificate{Role: "node", Name: name}
			answer, err := h.read(replica.Query{Call: call, Via: 4})
			disktest.Must(t, err)
			return answer.GetGetMeta() != nil
		}
		for readAs("flood") {
		}
		if !readAs("other") {
			t.Errorf("%s: one certificate has had all of a relay's room", where)
		}
		if read("small", 2).GetGetMeta().GetRevision() != 2 || read("l", 2).GetRefusal().GetReason() != pb.Reason_NOT_FOUND {
			t.Errorf("%s: the relay's other reads have not been answered", where)
		}
		disktest.Must(t, s.Flush())
	}
}

// Its reads are all let in before any has been made, so the bound at the gateway sees nothing unsent.
func TestLargeValuesThatAUnaryCallerHasNoRoomForAreNotRead(t *testing.T) {
	s, err := store.Create(disk.Real(slog.New(slog.DiscardHandler)), t.TempDir()+"/state")
	disktest.Must(t, err)
	defer s.Close()
	disktest.Must(t, s.Update(func(w state.Writer) error {
		_, err := state.NewStorer().Store(w, &state.Update{Head: &wire.Head{}, Writes: []state.Write{
			{Call: pb.CallOf(&pb.PutRequest{Shard: "a", Key: "large", Value: make([]byte, pb.MaxValueBytes)}), Revision: 1},
			{Call: pb.CallOf(&pb.PutRequest{Shard: "a", Key: "small", Value: make([]byte, 1<<10)}), Revision: 2},
		}})
		return err
	}))
	bubble.Test(t, func(t *testing.T) {
		h, conn := &host{server: new(server), store: s}, newConn()
		var open []*session
		fetches := func(key string, on *callers.Conn) bool {
			open = append(open, h.sessions.open(on, func() {}))
			answer, err := h.read(replica.Query{Call: pb.CallOf(&pb.GetMetaRequest{Shard: "a", Key: key}), Unary: open[len(open)-1].id})
			if err != nil || answer.GetGetMeta() == nil && answer.GetRefusal().GetRetryAfter() == nil {
				t.Fatalf("a read ends with %v, %v", answer, err)
			}
			return answer.GetGetMeta() != nil
		}
		for i := range 20 {
			if fetched := fetches("large", conn); fetched != (i < 8) {
				t.Fatalf("read %d is made: %v", i, fetched)
			}
		}
		if !fetches("small", conn) || !fetches("large", newConn()) {
			t.Error("a small value, or another caller's, is not read")
		}
		if h.sessions.close(open[0]); !fetches("large", conn) {
			t.Error("a call that has ended has made no room")
		}
	})
}

func TestAFloodInPlainTextLeavesRoomAtItsRelay(t *testing.T) {
	s, err := store.Create(disk.Real(slog.New(slog.DiscardHandler)), t.TempDir()+"/state")
	disktest.Must(t, err)
	defer s.Close()
	disktest.Must(t, s.Update(func(w state.Writer) error {
		_, err := state.NewStorer().Store(w, &state.Update{Head: &wire.Head{}, Writes: []state.Write{
			{Call: pb.CallOf(&pb.PutRequest{Shard: "flood", Key: "large", Value: make([]byte, pb.MaxValueBytes)}), Revision: 1},
			{Call: pb.CallOf(&pb.PutRequest{Shard: "other", Key: "large", Value: make([]byte, pb.MaxValueBytes)}), Revision: 2},
		}})
		return err
	}))
	h := &host{server: &server{links: new(transport.Links)}, store: s}
	read := func(shard string) *pb.Answer {
		answer, err := h.read(replica.Query{Call: pb.CallOf(&pb.GetMetaRequest{Shard: shard, Key: "large"}), Via: 2})
		disktest.Must(t, err)
		return answer
	}
	if answer := read("other"); answer.GetGetMeta() == nil {
		t.Fatalf("before the flood, a read ends with %v", answer)
	}
	for range 20 {
		read("flood")
	}
	if refusal := read("other").GetRefusal(); refusal != nil {
		t.Errorf("a read of another shard ends with %v", refusal)
	}
}
