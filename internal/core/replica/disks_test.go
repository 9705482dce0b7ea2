package replica_test

import (
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/mono"
	"tenure/internal/core/replica"
	"tenure/internal/core/wire"
	"tenure/verify/known"
	"tenure/verify/sim/world"
)

func TestARepairLeavesAloneASpareThatKeepsAnotherClustersData(t *testing.T) {
	for cluster, repaired := range map[string]bool{"simulated": true, "another": false} {
		s := played(t, "off s3", "run 1s")
		spare := &pb.Description{
			Server: &pb.Server{Id: 99, Name: "s3", Address: "s3", RaftAddress: "s3"}, Stage: pb.Description_SPARE, Asides: []*pb.Aside{{ClusterId: cluster}},
		}
		s.Leader().Do(func(r *replica.Replica, now mono.Instant) { r.Stranger(now, s.Server("s3").ID(), spare) })
		if s.Run(time.Second); (s.Change() != nil) != repaired {
			t.Errorf("beside a spare with data of the cluster %q, the change is %v", cluster, s.Change())
		}
	}
}

// A follower whose commit index is ahead of an append answers with that index. Here its entry there is not the leader's.
func TestALeaderTakesNoAcknowledgementOfAnotherEntry(t *testing.T) {
	s := played(t, "off s3", "hold kind=MsgAppResp", "send s1 put k v", "run 20ms")
	committed, held := s.Committed(), s.kept[len(s.kept)-1]
	if term := s.Leader().Term(); held.raft.GetIndex() <= committed || held.raft.GetLogTerm() != term {
		t.Fatalf("in term %d, s2 acknowledges with %v", term, held.raft)
	}
	acknowledge := func(m *raftpb.Message) {
		held.envelope.Raft = [][]byte{wire.Encode(m)}
		held.to.Do(func(r *replica.Replica, now mono.Instant) { r.Receive(now, held.envelope) })
		s.Run(10 * time.Millisecond)
	}
	*held.raft.LogTerm--
	if acknowledge(held.raft); s.Committed() != committed {
		t.Error("the leader commits on it")
	}
	*held.raft.LogTerm++
	if acknowledge(held.raft); s.Committed() == committed {
		t.Error("the leader does not commit on the true one")
	}
}

// To the machine itself, and to s3, this is a pause of s2 while s1 died.
func TestAMachineThatIsResumedFromAnOldImageOfItsMemoryLosesNothing(t *testing.T) {
	bug := known.Bug(t, "resumed-memory-image")
	s := played(t, "run 1s", "kill s3")
	image := s.Server("s2").Image()
	for _, line := range []string{"ask s1 put k acknowledged", "off s1", "start s3"} {
		s.play(parse(line))
	}
	if s.Err() != nil {
		t.Fatal(s.Err())
	}
	s.Server("s2").ResumeImage(image)
	if s.Run(world.Promptly); s.Err() != nil {
		bug.Errorf("%v", s.Err())
	}
}

// s3 is down while three grow to five, and two of the five are then taken back to before that. To the three it is a power cut.
func TestOldDisksThatAreAMajorityOfAnEarlierConfigurationLoseNothing(t *testing.T) {
	bug := known.Bug(t, "old-majority-of-an-earlier-configuration")
	s := played(t, "run 1s", "off s3", "back-up s1 s2", "ask s1 reshape s1 s2 s3 s4 s5", "until settled within=10s",
		"ask s1 put k acknowledged", "off s4 s5", "restore-blocks s1 s2")
	if s.Err() != nil {
		t.Fatal(s.Err())
	}
	s.play(parse("start s1 s2 s3"))
	if s.Run(world.Promptly); s.Err() != nil {
		bug.Errorf("%v", s.Err())
	}
}

func TestAVoterWhoseIdentityHasRottedIsNotWaitedFor(t *testing.T) {
	for config, serves := range map[uint64]bool{0: false, 1: true, 2: false} {
		s := played(t, "off s1 s2 s3", "start s1 s2", "run 1s")
		spare := &pb.Description{
			Server: &pb.Server{Id: 99, Name: "s3"}, Stage: pb.Description_SPARE, Asides: []*pb.Aside{{ClusterId: "simulated", Config: config}},
		}
		for _, name := range []string{"s1", "s2"} {
			s.Server(name).Do(func(r *replica.Replica, now mono.Instant) { r.Stranger(now, s.Server("s3").ID(), spare) })
		}
		if s.RunUntil(time.Second, func() bool { return s.Leader() != nil }) != serves {
			t.Errorf("beside a spare with nameless data of configuration %d, the leader is %v", config, s.Leader())
		}
	}
}
