package lease

import (
	"testing"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/wire"
)

// A command that Foresee does not know is safe, but costs every lease if a leader is lost just after it.
func TestEveryCommandIsForeseen(t *testing.T) {
	commands := everyCase(&wire.Command{})
	for _, call := range everyCase(&pb.Call{}) {
		if call.Kind().Is(pb.Logged) {
			commands = append(commands, &wire.Command{Kind: &wire.Command_Call{Call: call}})
		}
	}
	for _, cmd := range commands {
		table := New(0, nil)
		interim := table.BeginInterim()
		interim.Foresee(cmd)
		// A restored cluster has no leases to keep. An empty call stands for one of a later version.
		unknown := cmd.GetRaiseRevision() != nil || cmd.GetCall() != nil && cmd.GetCall().Request == nil
		if interim.unknown != unknown {
			t.Errorf("{%v} stops all renewals: %t; say in Foresee what it may do to a node's leases", cmd, interim.unknown)
		}
	}
}

// everyCase returns a message for each case of an empty one's oneof.
func everyCase[M proto.Message](empty M) (cases []M) {
	fields := empty.ProtoReflect().Descriptor().Oneofs().Get(0).Fields()
	for i := range fields.Len() {
		m := proto.CloneOf(empty)
		field := fields.Get(i)
		m.ProtoReflect().Set(field, protoreflect.ValueOfMessage(m.ProtoReflect().NewField(field).Message()))
		cases = append(cases, m)
	}
	return cases
}
