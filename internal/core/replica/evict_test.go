package replica_test

import (
	"fmt"
	"math"
	"testing"
	"time"

	pb "tenure/api/tenure/v1"
)

func TestDeadCandidatesMakeRoomForALiveOne(t *testing.T) {
	s := played(t)
	stand := func(node string) *pb.Refusal {
		incarnation := s.askLeader(&pb.RegisterRequest{Node: node, IfNoneSince: new(uint64(math.MaxUint64))}).GetRegister().GetIncarnation()
		return s.askLeader(&pb.StandRequest{Node: node, Incarnation: incarnation, Candidacies: []*pb.Candidacy{{Shard: "crowded"}}}).GetRefusal()
	}
	for i := range 64 {
		if refusal := stand(fmt.Sprint("pod", i)); refusal != nil {
			t.Fatal(refusal)
		}
	}
	if refusal := stand("newcomer"); refusal.GetReason() != pb.Reason_INVALID {
		t.Fatalf("beside 64 live candidates, another was answered %v", refusal)
	}
	s.Run(2 * time.Second)
	if refusal := stand("newcomer"); refusal != nil {
		t.Fatalf("beside 64 dead candidates, another was answered %v", refusal)
	}
	var evicted []string
	for _, n := range s.askLeader(&pb.ListNodesRequest{Prefix: "pod"}).GetListNodes().GetNodes() {
		if n.Candidacies == 0 {
			evicted = append(evicted, n.Name)
		}
	}
	if fmt.Sprint(evicted) != "[pod0]" {
		t.Errorf("%v were evicted; want only the one that has been silent for longest", evicted)
	}
}
