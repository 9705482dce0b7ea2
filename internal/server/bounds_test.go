package server

import (
	"context"
	"fmt"
	"log/slog"
	"testing"
	"time"

	"google.golang.org/grpc/mem"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/replica"
	"tenure/internal/core/state"
	"tenure/internal/core/wire"
	"tenure/internal/mailbox"
	"tenure/internal/storage/disk"
	"tenure/internal/storage/disk/disktest"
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
		answer, err := h.read(pb.CallOf(&pb.ListMetaRequest{Shard: "a", After: after}))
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
