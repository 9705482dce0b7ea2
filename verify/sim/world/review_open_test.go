package world

import (
	"fmt"
	"testing"
	"time"

	pb "tenure/api/tenure/v1"
	"tenure/verify/known"
)

func TestAVoterWithAFailingDiskIsReplacedAsSoonAsASoundOne(t *testing.T) {
	t.Parallel()
	bug := known.Bug(t, "review-waits-for-a-slow-voter")
	replacing := func(slow bool) time.Duration {
		s := newComparingStory(t)
		stays, leaves := s.followers()[0], s.followers()[1]
		for i := range 300 {
			s.ask(s.Leader(), pb.CallOf(&pb.RegisterRequest{Node: fmt.Sprint("more-", i)}))
		}
		if slow {
			leaves.SlowSyncs(Range{700 * time.Millisecond, 700 * time.Millisecond})
		}
		began := s.now
		s.reshape(s.Leader().Name, stays.Name, "s4")
		for i := 0; s.Change() != nil && s.now-began < time.Minute; i++ {
			s.ask(s.Leader(), pb.CallOf(&pb.RegisterRequest{Node: fmt.Sprint("busy-", i%10), IfNoneSince: new(s.Leader().Status().Cluster.Revision)}))
			s.Run(20 * time.Millisecond)
		}
		s.endsWith("s4")
		return s.now - began
	}
	if sound, slow := replacing(false), replacing(true); slow > sound+3*time.Second {
		bug.Errorf("it takes %v, and %v if the disk is sound", slow, sound)
	}
}
