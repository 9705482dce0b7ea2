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

func TestARepairThatGetsNowhereGivesWayToASpare(t *testing.T) {
	s := newHealingStory(t)
	lost := s.followers()[0]
	lost.PowerOff()
	lost.Wipe()
	lost.Start()
	s.await("its repair", 5*time.Second, func() bool { return s.Change() != nil })
	lost.Stall(Log | State)
	s.await("a healing", 90*time.Second, func() bool { return len(s.Change().GetSpares()) > 0 })
	s.await("a vote for the spare", 10*time.Second, func() bool { return s.Change() == nil && s.Config().Server(s.Server("s4").ID()) != nil })
}
