package replica_test

import (
	"testing"

	"google.golang.org/protobuf/proto"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/replica"
)

func TestEveryChangeOfAViewIsNewsAndANewRouteIsUrgent(t *testing.T) {
	told := &pb.View{Configuration: &pb.Configuration{Number: 1}, Server: 1, Leader: 1, Term: 2, Serving: true}
	for name, c := range map[string]struct {
		change func(*pb.View)
		want   replica.News
	}{
		"nothing":       {func(*pb.View) {}, replica.NoNews},
		"term":          {func(v *pb.View) { v.Term++ }, replica.RoutineNews},
		"configuration": {func(v *pb.View) { v.Configuration.Number++ }, replica.RoutineNews},
		"silent":        {func(v *pb.View) { v.Silent = []uint64{3} }, replica.RoutineNews},
		"server":        {func(v *pb.View) { v.Server++ }, replica.UrgentNews},
		"leader":        {func(v *pb.View) { v.Leader++ }, replica.UrgentNews},
		"serving":       {func(v *pb.View) { v.Serving = false }, replica.UrgentNews},
	} {
		view := proto.CloneOf(told)
		c.change(view)
		if got := replica.NewsIn(view, told); got != c.want {
			t.Errorf("a change of %s is news of rank %d; want %d", name, got, c.want)
		}
	}
	if got := replica.NewsIn(&pb.View{}, nil); got != replica.UrgentNews {
		t.Errorf("a first view is news of rank %d", got)
	}
}
