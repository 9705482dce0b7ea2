package replica_test

import (
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	pb "tenure/api/tenure/v1"
)

func TestAShardWhoseCandidatesHaveAllDiedIsUnled(t *testing.T) {
	s := &script{t: t}
	s.playAll("found s1 s2 s3")
	ask := func(request proto.Message) (answer *pb.Answer) {
		t.Helper()
		s.Leader().Call(pb.CallOf(request), func(a *pb.Answer) { answer = a })
		if !s.RunUntil(5*time.Second, func() bool { return answer != nil }) || answer.GetRefusal() != nil {
			t.Fatalf("{%v} is answered {%v}: %v", request, answer, s.Err())
		}
		return answer
	}
	unled := func(when string, want int) {
		t.Helper()
		s.Run(time.Second)
		status, listed := ask(&pb.StatusRequest{}).GetStatus(), ask(&pb.FindLeasesRequest{Unled: true}).GetFindLeases().Leases
		if int(status.Unled) != want || len(status.SomeUnled) != want || len(listed) != want {
			t.Errorf("%s, %d shards are unled, not %d; the status has %v, and the list %v", when, status.Unled, want, status.SomeUnled, listed)
		}
	}
	register := func(node string) uint64 {
		return ask(&pb.RegisterRequest{Node: node, IfNoneSince: new(s.Leader().Status().Cluster.Revision)}).GetRegister().Incarnation
	}
	stand := func(node string) uint64 {
		incarnation := register(node)
		ask(&pb.StandRequest{Node: node, Incarnation: incarnation, Candidacies: []*pb.Candidacy{{Shard: shard}}})
		return incarnation
	}
	for _, node := range []string{"n1", "n2"} {
		ask(&pb.DeregisterRequest{Node: node, Incarnation: stand(node)})
	}
	unled("after both have died", 1)
	for _, name := range []string{"s1", "s2", "s3"} {
		s.playAll("stop "+name, "run 3s", "start "+name, "run 3s")
	}
	register("n1")
	unled("after the servers and one node have restarted", 1)
	for _, node := range []string{"n1", "n2"} {
		incarnation := stand(node)
		ask(&pb.StandRequest{Node: node, Incarnation: incarnation, WithdrawAll: true})
		ask(&pb.DeregisterRequest{Node: node, Incarnation: incarnation})
	}
	unled("after both have stopped in good order", 1)
	ask(&pb.RetireRequest{Shards: []string{shard}, IfNoneSince: new(s.Leader().Status().Cluster.Revision)})
	unled("after it has been retired", 0)
}
