package requests

import (
	"testing"

	"google.golang.org/protobuf/reflect/protoreflect"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/replica/effects"
	"tenure/internal/core/replica/peers"
	"tenure/internal/core/wire"
)

func TestNoUnknownEnumValueReachesTheLog(t *testing.T) {
	requests := new(pb.Call).ProtoReflect().Descriptor().Oneofs().ByName("request").Fields()
	for i := range requests.Len() {
		call := new(pb.Call)
		call.ProtoReflect().Mutable(requests.Get(i))
		c := &Call{Call: call, Kind: call.Kind()}
		if c.Kind.Is(pb.Logged) && !c.mayLogAnEnum() && hasEnum(requests.Get(i)) {
			t.Errorf("%s has an enum, and passes the gate unseen", requests.Get(i).Name())
		}
	}
	// Stands are too large to encode for a look, so their one enum is checked with their names.
	stand := &pb.StandRequest{Node: "n", Candidacies: []*pb.Candidacy{{Shard: "a"}}}
	for stand.Candidacies[0].Condition = -1; stand.Candidacies[0].Condition < 300; stand.Candidacies[0].Condition++ {
		if _, known := pb.Replica_Condition_name[int32(stand.Candidacies[0].Condition)]; known != (pb.CallOf(stand).Validate() == nil) {
			t.Errorf("{%v} is answered with %v", stand, pb.CallOf(stand).Validate())
		}
	}
	env := &effects.Env{Build: wire.Build()}
	table := &timeliness{env: env, peers: peers.New(env, &pb.Configuration{Version: wire.Version}, nil, 0)}
	call := pb.CallOf(&pb.ReleaseRequest{Why: 99})
	if refusal := table.gate(&Call{Call: call, Kind: call.Kind()}); refusal.GetReason() != pb.Reason_UNSUPPORTED {
		t.Errorf("a release for an unknown reason: %v", refusal)
	}
}

func hasEnum(field protoreflect.FieldDescriptor) bool {
	if field.FullName() == "tenure.v1.AcceptRequest.offer" { // The leader logs the shards' names in its place.
		return false
	}
	for i := 0; field.Message() != nil && i < field.Message().Fields().Len(); i++ {
		if hasEnum(field.Message().Fields().Get(i)) {
			return true
		}
	}
	return field.Enum() != nil && field.FullName() != "tenure.v1.Candidacy.condition"
}
