package codec_test

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/codec"
	"tenure/internal/core/wire"
)

// This also fails if a .proto has gained a field and only half of its code has been generated again.
func TestGeneratedCodeAgreesWithTheLibrary(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 1))
	tried := 0
	protoregistry.GlobalTypes.RangeMessages(func(kind protoreflect.MessageType) bool {
		name := kind.Descriptor().FullName()
		for i := 0; i < 200 && strings.HasPrefix(string(name), "tenure."); i++ {
			tried++
			m := fill(rng, kind.New()).Interface()
			ours, theirs := kind.New().Interface(), kind.New().Interface()
			encoded, err := codec.Append([]byte("x"), m)
			if err != nil || proto.Unmarshal(encoded[1:], theirs) != nil || !proto.Equal(m, theirs) {
				t.Fatalf("%s {%v} is encoded as {%v}: %v; run `make generate`", name, m, theirs, err)
			}
			encoded, _ = proto.Marshal(m)
			err = codec.Decode(encoded, ours)
			clear(encoded)
			if err != nil || !proto.Equal(m, ours) {
				t.Fatalf("%s {%v} is decoded as {%v}: %v; run `make generate`", name, m, ours, err)
			}
		}
		return true
	})
	if tried == 0 {
		t.Fatal("no message was tried")
	}
}

// fill sets about half of the fields, some of them to zero.
func fill(rng *rand.Rand, m protoreflect.Message) protoreflect.Message {
	fields := m.Descriptor().Fields()
	for _, i := range rng.Perm(fields.Len())[:rng.IntN(fields.Len()+1)] {
		field := fields.Get(i)
		if field.IsMap() { // With one entry, since their order on the wire is not fixed.
			entries := m.Mutable(field).Map()
			entries.Set(draw(rng, field.MapKey(), field.MapKey().Default()).MapKey(), draw(rng, field.MapValue(), entries.NewValue()))
			continue
		}
		if !field.IsList() {
			m.Set(field, draw(rng, field, m.NewField(field)))
			continue
		}
		list := m.Mutable(field).List()
		for range rng.IntN(3) {
			list.Append(draw(rng, field, list.NewElement()))
		}
	}
	return m
}

func draw(rng *rand.Rand, field protoreflect.FieldDescriptor, zero protoreflect.Value) protoreflect.Value {
	n := rng.Uint64() >> rng.IntN(80)
	switch v := zero.Interface().(type) {
	case protoreflect.Message:
		return protoreflect.ValueOf(fill(rng, v))
	case protoreflect.EnumNumber:
		return protoreflect.ValueOf(protoreflect.EnumNumber(n))
	case string:
		return protoreflect.ValueOf(strings.Repeat("é", int(n%100)))
	case []byte:
		return protoreflect.ValueOf([]byte(strings.Repeat("\xff", int(n%200))))
	case bool:
		return protoreflect.ValueOf(n%2 == 1)
	case int32:
		return protoreflect.ValueOf(int32(n))
	case uint32:
		return protoreflect.ValueOf(uint32(n))
	case int64:
		return protoreflect.ValueOf(int64(n))
	case uint64:
		return protoreflect.ValueOf(n)
	case float32:
		return protoreflect.ValueOf(float32(n))
	case float64:
		return protoreflect.ValueOf(float64(n))
	}
	panic("cannot draw " + field.FullName())
}

func FuzzDecodeNeverPanics(f *testing.F) {
	rng := rand.New(rand.NewPCG(1, 1))
	for range 20 {
		f.Add(wire.Encode(fill(rng, new(wire.Envelope).ProtoReflect()).Interface()))
	}
	f.Fuzz(func(_ *testing.T, b []byte) {
		_, _ = wire.DecodeEnvelope(b)
		_, _ = wire.DecodeBatch(b)
	})
}

// BenchmarkEntry encodes and decodes an entry of 64 writes.
func BenchmarkEntry(b *testing.B) {
	put := &pb.PutRequest{Shard: "shard-12345", Node: "node-1234", Key: "key-12", Value: make([]byte, 200), Token: 1 << 20, RequestId: 1000}
	write := &wire.Command{Kind: &wire.Command_Call{Call: &pb.Call{Request: &pb.Call_Put{Put: put}}}}
	batch := &wire.Batch{Commands: slices.Repeat([]*wire.Command{write}, 64)}
	run := func(encode func([]byte, proto.Message) ([]byte, error), decode func([]byte, proto.Message) error) func(*testing.B) {
		return func(b *testing.B) {
			var buf []byte
			for b.Loop() {
				buf, _ = encode(buf[:0], batch)
				_ = decode(buf, &wire.Batch{})
			}
		}
	}
	b.Run("library", run(proto.MarshalOptions{}.MarshalAppend, proto.Unmarshal))
	b.Run("generated", run(codec.Append, codec.Decode))
}
