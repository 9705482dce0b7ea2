package server

import (
	"context"
	"log/slog"
	"testing"

	"google.golang.org/grpc/mem"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/replica"
	"tenure/internal/core/state"
	"tenure/internal/core/wire"
	"tenure/internal/storage/disk"
	"tenure/internal/storage/store"
)

func TestUnknownFieldsAreDroppedAtTheDoor(t *testing.T) {
	put := &pb.PutRequest{Key: "k"}
	calls := &pb.Calls{Calls: []*pb.Call{{Request: &pb.Call_Put{Put: put}}}}
	want := proto.CloneOf(calls)
	put.ProtoReflect().SetUnknown(protowire.AppendBytes(protowire.AppendTag(nil, 99, protowire.BytesType), make([]byte, 1<<20)))

	got := &pb.Calls{}
	if err := (codec{}).Unmarshal(mem.BufferSlice{mem.SliceBuffer(wire.Encode(calls))}, &parcel{conn: newConn(), message: got}); err != nil || !proto.Equal(got, want) {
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

	h := &host{store: s, ctx: context.Background(), events: make(chan event, maxEvents)}
	if err := h.query(queries); err != nil || len(h.events) != len(queries) {
		t.Errorf("%d values of the largest size came in %d events (%v)", len(queries), len(h.events), err)
	}
}
