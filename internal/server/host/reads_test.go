package host

import (
	"context"
	"fmt"
	"log/slog"
	"testing"
	"time"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/replica"
	"tenure/internal/core/state"
	"tenure/internal/core/wire"
	"tenure/internal/process/mailbox"
	"tenure/internal/server/callers"
	"tenure/internal/server/transport"
	"tenure/internal/storage/disk"
	"tenure/internal/storage/disk/disktest"
	"tenure/internal/storage/store"
	"tenure/verify/bubble"
)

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

	h := &host{Server: new(Server), store: s, ctx: context.Background(), events: make(chan event, maxEvents)}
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
		h := &host{Server: &Server{links: new(transport.Links)}, store: s}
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

// Its reads are all let in before any has been made, so the bound on admission sees nothing unsent.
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
		open := map[uint64]*callers.Tab{}
		h, conn := &host{Server: &Server{front: &stubFrontend{tabs: open}}, store: s}, newConn()
		fetches := func(key string, on *callers.Conn) bool {
			session := uint64(len(open) + 1)
			open[session] = new(on.NewTab())
			answer, err := h.read(replica.Query{Call: pb.CallOf(&pb.GetMetaRequest{Shard: "a", Key: key}), Unary: session})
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
		if open[1].Close(); !fetches("large", conn) {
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
	h := &host{Server: &Server{links: new(transport.Links)}, store: s}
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

func TestALinkThatIsBehindLosesLargeAnswersAndNoOthers(t *testing.T) {
	read := func(size int) *wire.RelayedReply {
		return &wire.RelayedReply{Answer: &pb.Answer{Response: &pb.Answer_GetMeta{GetMeta: &pb.GetMetaResponse{Value: make([]byte, size)}}}}
	}
	for unsent, want := range map[int]pb.Reason{0: 0, Policy.UnsentBytes / 2: pb.Reason_OVERLOADED} {
		large, small := read(pb.MaxValueBytes), read(1000)
		spareLink(&wire.Envelope{Replies: []*wire.RelayedReply{large, small}}, unsent)
		if large.Answer.GetRefusal().GetReason() != want || small.Answer.GetGetMeta() == nil {
			t.Errorf("with %d bytes unsent the refusals are %v and %v", unsent, large.Answer.GetRefusal(), small.Answer.GetRefusal())
		}
	}
}
