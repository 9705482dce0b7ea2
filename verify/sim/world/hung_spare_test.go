package world

import (
	"testing"
	"time"

	pb "tenure/api/tenure/v1"
	"tenure/verify/known"
)

func TestASpareWhoseDiskHangsGivesWayToTheNext(t *testing.T) {
	s := newHealingStory(t)
	bug := known.Bug(t, "hung-spare-holds-up-healing")
	s.loseAFollower()
	s.Server("s4").Stall(Log | State)
	if !s.RunUntil(90*time.Second, func() bool { return len(s.Change().GetSpares()) > 1 }) {
		bug.Errorf("s5 is ready, and has not been tried")
	}
	s.setSpares(&pb.SetSparesRequest{Spares: []string{"s5"}})
	s.endsWith("s5")
}
