package registry

import (
	"testing"
	"time"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/mono"
	"tenure/internal/core/wire"
)

func TestAProcessThatOnlyTheInterimHasHeardKeepsItsName(t *testing.T) {
	for _, heard := range []bool{false, true} {
		table := NewTable(&wire.Head{})
		incarnation := applyRequest(table, &pb.RegisterRequest{Node: "n"}).GetRegister().Incarnation
		applyRequest(table, &pb.StandRequest{Node: "n", Incarnation: incarnation, Candidacies: []*pb.Candidacy{{Shard: "a"}}})
		if interim := table.BeginInterim(); heard && interim.Renew(pb.CallOf(&pb.HeartbeatRequest{Node: "n", Incarnation: incarnation})) == nil {
			t.Fatal("the interim has not answered")
		}
		now := mono.Instant(time.Minute)
		leaderState := table.TakeOffice(now)
		leaderState.Inherit(now, []*wire.Silence{{Incarnation: incarnation, Nanos: int64(2 * time.Second)}}, nil)
		if got := leaderState.Contested(now, &pb.RegisterRequest{Node: "n"}); got != heard {
			t.Errorf("heard %t, contested %t", heard, got)
		}
	}
}
