package world

import (
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	pb "tenure/api/tenure/v1"
	"tenure/verify/known"
)

// The lease runs out in the history that is lost, and the shard goes to a node that never calls again.
func TestNoLapsedLeaseResumesBesideAServerOfAnotherHistory(t *testing.T) {
	bug, s := known.Bug(t, "parted-server-revokes-nothing"), newForkStory(t, 1)
	s1, keeper, s3 := s.Server("s1"), s.Server("s2"), s.Server("s3")
	incarnation := s.insist(pb.CallOf(&pb.RegisterRequest{Node: "cut-off"})).GetRegister().GetIncarnation()
	token := s.insist(pb.CallOf(&pb.AcquireRequest{Shard: "a", Node: "cut-off", Incarnation: incarnation, Ttl: durationpb.New(20 * time.Second)})).GetAcquire().GetToken()
	s.Run(time.Second)
	s3.PowerOff()
	old := s1.Disk()
	s.Run(21 * time.Second)
	s.acquire(s.told, "a")
	s.fill(20)
	s.Run(time.Second)
	s.told.Kill()
	s.Fork(keeper)
	keeper.PowerOff()
	s1.RestoreBlocks(old)
	s.Run(time.Second)
	for _, server := range []*Server{s1, s3} {
		server.Start()
		server.AcceptRisk()
	}
	s.fill(1)
	keeper.Start()
	s.await("the other history to show", 10*time.Second, func() bool { return s.Leader() != nil && len(s.Leader().Status().Cluster.GetOtherHistories()) == 1 })
	s.Run(time.Second)
	a := s.insist(pb.CallOf(&pb.HeartbeatRequest{Node: "cut-off", Incarnation: incarnation, Tokens: []uint64{token}}))
	if a.GetRefusal() == nil && len(a.GetHeartbeat().GetStale()) == 0 {
		bug.Errorf("the lease resumes: {%v}", a)
	}
}
