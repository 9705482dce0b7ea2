package api

import (
	"context"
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
	"tenure/internal/core/timing"
	"tenure/internal/core/wire"
	"tenure/internal/server/callers"
	"tenure/internal/storage/disk/disktest"
	"tenure/verify/bubble"
)

func TestUnknownFieldsAreDroppedOnArrival(t *testing.T) {
	put := &pb.PutRequest{Key: "k"}
	calls := &pb.Calls{Calls: []*pb.Call{{Request: &pb.Call_Put{Put: put}}}}
	want := proto.CloneOf(calls)
	put.ProtoReflect().SetUnknown(protowire.AppendBytes(protowire.AppendTag(nil, 99, protowire.BytesType), make([]byte, 1<<20)))

	got := &pb.Calls{}
	if err := (grpcCodec{}).Unmarshal(mem.BufferSlice{mem.SliceBuffer(wire.Encode(calls))}, &parcel{conn: newConn(), message: got}); err != nil || !proto.Equal(got, want) {
		t.Errorf("a call of %d bytes came through as %d (%v)", proto.Size(want), proto.Size(got), err)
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
		s.host.Status.Store(&replica.Status{View: &pb.View{}})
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
