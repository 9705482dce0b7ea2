package world

import (
	"testing"
	"time"
)

func TestASpareWhoseDiskHangsGivesWayToTheNext(t *testing.T) {
	s := newHealingStory(t)
	s.loseAFollower()
	s.Server("s4").Stall(Log | State)
	if !s.RunUntil(90*time.Second, func() bool { return len(s.Change().GetSpares()) > 1 }) {
		t.Errorf("s5 is ready, and has not been tried")
	}
	s.endsWith("s5")
}

func TestASpareWhoseDownloadTakesMinutesIsKept(t *testing.T) {
	s := newHealingStory(t)
	s.Download = Range{100 * time.Second, 100 * time.Second}
	s.loseAFollower()
	s.RunUntil(100*time.Second, func() bool { return s.Change() == nil })
	s.endsWith("s4")
}

func TestTheLastSpareIsKeptThoughItsDiskHangs(t *testing.T) {
	s := newHealingStory(t)
	s.Server("s5").PowerOff()
	s.loseAFollower()
	s.Server("s4").Stall(Log | State)
	if s.RunUntil(90*time.Second, func() bool { return s.Change() == nil }) {
		t.Errorf("the healing has ended")
	}
}
