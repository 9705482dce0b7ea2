package replica_test

import (
	"testing"
	"time"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/lineage/lineagetest"
)

// The node would keep such a stamp in place of its evidence, and its next process would be served.
func TestARefusalThatComesBeforeTheCheckOfAStampGivesNone(t *testing.T) {
	s := played(t)
	incarnation := s.askLeader(&pb.RegisterRequest{Node: "narrowed"}).GetRegister().GetIncarnation()
	stood := s.askLeader(&pb.StandRequest{Node: "narrowed", Incarnation: incarnation, Candidacies: []*pb.Candidacy{{Shard: "billing/1"}}})
	heartbeat := pb.CallOf(&pb.HeartbeatRequest{Node: "narrowed", Incarnation: incarnation})
	heartbeat.Certificate = &pb.Certificate{Prefixes: []string{"kv/"}}
	heartbeat.Stamp = lineagetest.Lost(s.Config().ClusterId, stood.Revision+100)
	var answer *pb.Answer
	s.server("s1").Call(heartbeat, func(a *pb.Answer) { answer = a })
	s.Run(time.Second)
	if answer.GetRefusal() == nil || answer.Stamp != nil {
		t.Errorf("a node that knows of lost history is told {%v}", answer)
	}
}
