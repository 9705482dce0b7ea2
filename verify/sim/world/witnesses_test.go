package world

import (
	"slices"
	"strings"
	"testing"
	"time"

	"tenure/internal/core/membership"
)

func (s story) holdsTampered(server *Server) bool {
	_, found, _ := server.host.store.Get([]byte("mshard\x00key"))
	return found
}

// repair empties a server's disk, and waits until it votes again.
func (s story) repair(server *Server) {
	server.Kill()
	server.Wipe()
	server.Start()
	s.await("the repair", 20*time.Second, func() bool { return server.Status().Ready && s.Change() == nil })
}

func TestAStateAndItsCopyOutvoteNoSoundServer(t *testing.T) {
	t.Parallel()
	s := newComparingStory(t)
	sound, wrong, lost := s.Leader(), s.followers()[0], s.followers()[1]
	id := sound.ID()
	lost.Kill()
	s.tamper(wrong, "wrong")
	if s.repair(lost); !s.holdsTampered(lost) {
		t.Fatal("the newcomer has not copied the follower")
	}
	s.Run(10 * time.Second)
	lost.Kill()
	lost.Start()
	if s.Run(10 * time.Second); sound.ID() != id || !strings.Contains(s.warnings(), "has differed") {
		t.Fatalf("the sound server is replaced: %t; the warnings are %q", sound.ID() != id, s.warnings())
	}

	// The operator finds the bad memory. Neither of the two may now copy the other.
	s.repair(wrong)
	s.repair(lost)
	if slices.ContainsFunc(s.Servers, s.holdsTampered) {
		t.Error("the damage outlives the repair of both servers that had it")
	}
}

func TestACopyThatHasBeenComparedIsAWitness(t *testing.T) {
	t.Parallel()
	s := newComparingStory(t)
	wrong, repaired := s.followers()[0], s.followers()[1]
	s.repair(repaired)
	s.await("the comparison", 20*time.Second, func() bool { return !repaired.disk.Identity.Copied })
	id := wrong.ID()
	s.tamper(wrong, "wrong")
	s.await("the damage to be found", 10*time.Second, func() bool { return wrong.ID() != id })
}

func TestNoWorkingVoterGivesWayToACopyOfADamagedState(t *testing.T) {
	t.Parallel()
	for _, damaged := range []bool{false, true} {
		s := newStory(t)
		s.Run(time.Second)
		sound, wrong := s.Leader(), s.followers()[0]
		if damaged {
			s.tamper(wrong, "wrong")
			s.Server("s4").disk.rolledBack = true // So that the ledger lets the copy give up its id too.
		}
		began := s.now
		s.reshape(sound.Name, wrong.Name, "s4")
		s.await("the change", 20*time.Second, func() bool { return s.Change() == nil })
		if took := s.now - began; !damaged && took > membership.ProbationTime+time.Second {
			t.Errorf("an ordinary change takes %v", took)
		}
		s.endsWith("s4")
		if slices.ContainsFunc([]*Server{sound, wrong, s.Server("s4")}, s.holdsTampered) {
			t.Error("the damage outlives the change")
		}
	}
}
