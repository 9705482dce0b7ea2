package codec_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/codec"
	"tenure/internal/core/wire"
)

func TestParsingByHandLosesNothing(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 1))
	for range 20_000 {
		envelope := fill(rng, new(wire.Envelope).ProtoReflect()).Interface()
		if got, err := wire.DecodeEnvelope(wire.Encode(envelope)); err != nil || !proto.Equal(got, envelope) {
			t.Fatalf("{%v} is decoded as {%v}: %v", envelope, got, err)
		}
		batch := fill(rng, new(wire.Batch).ProtoReflect()).Interface()
		if got, err := wire.DecodeBatch(wire.Encode(batch)); err != nil || !proto.Equal(got, batch) {
			t.Fatalf("{%v} is decoded as {%v}: %v", batch, got, err)
		}
	}
}

func agreeOnCall(t *testing.T, b []byte) {
	want := new(pb.Call)
	wantErr := proto.UnmarshalOptions{DiscardUnknown: true}.Unmarshal(b, want)
	got, err := codec.DecodeCall(slices.Clone(b))
	if (err == nil) != (wantErr == nil) || err == nil && !proto.Equal(got, want) {
		t.Fatalf("%x is decoded as {%v}, %v, and by the library as {%v}, %v", b, got, err, want, wantErr)
	}
}

// Damage makes unknown fields, wrong types and bad strings. Two calls end to end repeat fields, and requests.
func TestACallersBytesAreTakenAsTheLibraryWould(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 1))
	for range 50_000 {
		var b []byte
		for range 1 + rng.IntN(2) {
			b = wire.Append(b, fill(rng, new(pb.Call).ProtoReflect()).Interface())
		}
		agreeOnCall(t, b)
		if len(b) > 0 {
			b[rng.IntN(len(b))] = byte(rng.Uint32())
			agreeOnCall(t, b)
		}
	}
}

func FuzzDecodeCall(f *testing.F) {
	rng := rand.New(rand.NewPCG(1, 1))
	for range 100 {
		f.Add(wire.Encode(fill(rng, new(pb.Call).ProtoReflect()).Interface()))
	}
	f.Fuzz(agreeOnCall)
}

// storm returns the calls and the notice of a node that is given so many shards.
func storm(shards int) *wire.Envelope {
	bid, accept, stand := &pb.BidRequest{Node: "n"}, &pb.AcceptRequest{Node: "n"}, &pb.StandRequest{Node: "n"}
	for i := range shards {
		name := fmt.Sprint("shard-", i)
		bid.Bids = append(bid.Bids, &pb.BidRequest_Bid{Shard: name, Position: 1 << 30, CanvassedAt: 1 << 20})
		accept.Shards = append(accept.Shards, name)
		stand.Candidacies = append(stand.Candidacies, &pb.Candidacy{Shard: name, Priority: 1})
	}
	return &wire.Envelope{
		Calls:   []*wire.RelayedCall{{Call: pb.CallOf(bid)}, {Call: pb.CallOf(accept)}, {Call: pb.CallOf(stand)}},
		Replies: []*wire.RelayedReply{{Notice: &pb.Notice{Canvass: accept.Shards, Invite: accept.Shards}}},
	}
}

func TestNamesAreDecodedWithoutAnObjectForEach(t *testing.T) {
	objects := func(shards int) float64 {
		encoded := wire.Encode(storm(shards))
		return testing.AllocsPerRun(10, func() { _, _ = wire.DecodeEnvelope(encoded) })
	}
	if few, many := objects(2), objects(1000); many > few {
		t.Errorf("two shards take %v objects, and a thousand %v", few, many)
	}
}

func BenchmarkDecodeEnvelope(b *testing.B) {
	relayed := func(request proto.Message) *wire.Envelope {
		call := pb.CallOf(request)
		call.Id, call.Stamp = 1000, make([]byte, 40)
		return &wire.Envelope{Calls: slices.Repeat([]*wire.RelayedCall{{Ticket: 1 << 20, Session: 1000, Term: 2, Arrived: 1 << 40, Call: call}}, 64)}
	}
	for name, e := range map[string]*wire.Envelope{
		"64 heartbeats": relayed(&pb.HeartbeatRequest{Node: "node-1234", Incarnation: 1000, KeepAll: true, InPart: true}),
		"64 puts":       relayed(&pb.PutRequest{Shard: "shard-12345", Node: "node-1234", Key: "key-12", Value: make([]byte, 200), Token: 1 << 20, RequestId: 1000}),
		"500 names":     storm(100),
	} {
		encoded := wire.Encode(e)
		b.Run(name+"/generated", func(b *testing.B) {
			for b.Loop() {
				_ = codec.Decode(encoded, new(wire.Envelope))
			}
		})
		b.Run(name+"/in place", func(b *testing.B) {
			for b.Loop() {
				_, _ = wire.DecodeEnvelope(slices.Clone(encoded))
			}
		})
	}
}
