package wire

import (
	"testing"

	"google.golang.org/protobuf/reflect/protopath"
	"google.golang.org/protobuf/reflect/protorange"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"

	pb "tenure/api/tenure/v1"
)

func TestAMessageNeedsTheVersionOfItsNewestPart(t *testing.T) {
	s := newSchema(map[protoreflect.FullName]uint32{"tenure.v1.DrainRequest.undo": 7, "tenure.wire.Step.BARRIER": 8})
	drain := func(undo bool) *Command {
		return &Command{Kind: &Command_Call{Call: pb.CallOf(&pb.DrainRequest{Node: "n", Undo: undo})}}
	}
	step := func(kind Step_Kind) *Command { return &Command{Kind: &Command_Step{Step: &Step{Kind: kind}}} }
	for want, commands := range map[uint32][]*Command{
		0: {drain(false), step(Step_BEGIN)},
		7: {drain(true), drain(false)},
		8: {step(Step_BARRIER), drain(true)},
	} {
		batch := &Batch{Commands: commands}
		if got, err := s[batch.ProtoReflect().Descriptor()].needs(Encode(batch)); got != want || err != nil {
			t.Errorf("%v needs %d, %v; want %d", batch, got, err, want)
		}
	}
}

// A name that is misspelt would gate nothing.
func TestWhatIsIntroducedExists(t *testing.T) {
	for name, version := range introduced {
		if _, err := protoregistry.GlobalFiles.FindDescriptorByName(name); err != nil || version > Version {
			t.Errorf("%s, of version %d: %v", name, version, err)
		}
	}
}

func BenchmarkNeeds(b *testing.B) {
	batch := &Batch{Proposer: 1}
	for range 100 {
		put := &pb.PutRequest{Shard: "shard/1", Token: 1 << 20, Node: "node-1", Incarnation: 9, Key: "key", Value: make([]byte, 256), RequestId: 99}
		batch.Commands = append(batch.Commands, &Command{Kind: &Command_Call{Call: pb.CallOf(put)}})
	}
	encoded := Encode(batch)
	b.Run("needs", func(b *testing.B) {
		for b.Loop() {
			Needs(encoded, batch)
		}
	})
	b.Run("decode", func(b *testing.B) {
		for b.Loop() {
			new(Batch).UnmarshalVT(encoded)
		}
	})
	b.Run("walk", func(b *testing.B) { // What it would cost to look for unknown fields by reflection.
		for b.Loop() {
			protorange.Range(batch.ProtoReflect(), func(protopath.Values) error { return nil })
		}
	})
}
