package world

import (
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	pb "tenure/api/tenure/v1"
)

const deadAfter, atMostEvery = 5 * time.Second, 30 * time.Second

// newHealingStory has named s4 and s5.
func newHealingStory(t *testing.T) story {
	t.Parallel()
	s := newStory(t)
	s.Server("s4")
	s.Server("s5")
	s.setSpares(&pb.SetSparesRequest{Spares: []string{"s4", "s5"}, DeadAfter: durationpb.New(deadAfter), AtMostEvery: durationpb.New(atMostEvery)})
	return s
}

func (s story) setSpares(r *pb.SetSparesRequest) {
	s.t.Helper()
	if refusal := s.ask(s.Leader(), pb.CallOf(r)).GetRefusal(); refusal != nil {
		s.t.Fatal(refusal)
	}
}

func (s story) nothingBeginsFor(d time.Duration) {
	s.t.Helper()
	if s.RunUntil(d, func() bool { return s.Change() != nil }) {
		s.t.Fatalf("a change has begun: %v", s.Change())
	}
}

func (s story) healingBegins(within time.Duration) {
	s.t.Helper()
	s.await("a healing", within, func() bool { return len(s.Change().GetSpares()) > 0 })
}

// loseAFollower returns once its replacement has begun.
func (s story) loseAFollower() *Server {
	s.t.Helper()
	dead := s.followers()[0]
	dead.PowerOff()
	s.nothingBeginsFor(deadAfter)
	s.healingBegins(2 * time.Second)
	return dead
}

// endsWith waits for three settled voters, among them the given ones.
func (s story) endsWith(names ...string) {
	s.t.Helper()
	s.await("the change to end", 15*time.Second, func() bool { return s.Change() == nil })
	voters := Names(s.Config().Servers)
	if len(voters) != 3 || slices.ContainsFunc(names, func(name string) bool { return !slices.Contains(voters, name) }) {
		s.t.Fatalf("the voters are %v; want three, with %v", voters, names)
	}
}

func TestASpareReplacesADeadVoterWhichRetiresIfItReturns(t *testing.T) {
	s := newHealingStory(t)
	dead := s.loseAFollower()
	s.endsWith("s4")
	if left := s.Spares().Addresses; !slices.Equal(left, []string{"s5"}) {
		t.Errorf("the spares left are %v", left)
	}
	dead.Start()
	s.await("it to retire", Promptly, func() bool { return dead.Status().Description.Stage == pb.Description_RETIRED })
}

func TestNoVoterIsReplacedOnceHealingIsOff(t *testing.T) {
	s := newHealingStory(t)
	s.setSpares(&pb.SetSparesRequest{Off: true})
	s.followers()[0].PowerOff()
	s.nothingBeginsFor(3 * deadAfter)
}

func TestTheRestOutlastsElectionsAndRestarts(t *testing.T) {
	for name, restarts := range map[string]bool{"an election": false, "restarts": true} {
		t.Run(name, func(t *testing.T) {
			s := newHealingStory(t)
			first := s.Leader()
			s.loseAFollower()
			restsFrom := s.Now()
			s.endsWith("s4")
			s.Run(5 * time.Second)
			if restarts {
				for _, name := range Names(s.Config().Servers) {
					s.Server(name).Kill()
					s.Server(name).Start()
				}
				restsFrom = s.Now()
				s.Run(Promptly)
			}
			first.PowerOff()
			s.nothingBeginsFor(restsFrom + atMostEvery - s.Now() - 100*time.Millisecond)
			s.healingBegins(Promptly)
			s.endsWith("s4", "s5")
		})
	}
}

func TestAVoterThatOnlyTheLeaderCannotHearStays(t *testing.T) {
	s := newHealingStory(t)
	leader, other := &s.Leader().Machine, &s.followers()[0].Machine
	s.Cut(leader, other)
	s.Cut(other, leader)
	s.nothingBeginsFor(3 * deadAfter)
}

func TestAbsencesDoNotAddUp(t *testing.T) {
	s := newHealingStory(t)
	for _, server := range slices.Repeat(s.Servers[:3], 2) {
		server.Terminate()
		s.nothingBeginsFor(deadAfter - time.Second)
		server.Start()
		s.nothingBeginsFor(time.Second)
	}
}

func TestAnOutageOfTheMajorityIsNobodysDeath(t *testing.T) {
	s := newHealingStory(t)
	away := s.followers()
	away[0].Crash()
	away[1].Crash()
	s.Run(3 * deadAfter)
	away[0].Start()
	s.nothingBeginsFor(deadAfter - time.Second)
	away[1].Start()
	s.nothingBeginsFor(2 * deadAfter)
}

func TestAVoterThatReturnsInTimeKeepsItsPlace(t *testing.T) {
	s := newHealingStory(t)
	dead := s.loseAFollower()
	dead.Start()
	s.endsWith("s1", "s2", "s3")
	s.await("both spares to be ready", 5*time.Second, func() bool { return s.Leader().Status().Cluster.Healing.Ready() == 2 })
}

func TestADeadSpareIsPassedOver(t *testing.T) {
	s := newHealingStory(t)
	s.Server("s4").PowerOff()
	s.loseAFollower()
	if tried := s.Change().Spares; tried[0] != "s5" {
		t.Errorf("it has tried %v", tried)
	}
	s.endsWith("s5")
}

func TestASpareThatDiesWhileCatchingUpGivesWayToTheNext(t *testing.T) {
	s := newHealingStory(t)
	s.loseAFollower()
	s.Server("s4").PowerOff()
	s.endsWith("s5")
}

func TestEachSpareIsTriedOnce(t *testing.T) {
	s := newHealingStory(t)
	s.Intercept = func(m *Message) Fate { // They answer a look, but their Raft ports are closed.
		if m.To.Name >= "s4" {
			return Drop
		}
		return Pass
	}
	s.loseAFollower()
	s.endsWith("s1", "s2", "s3")
	s.nothingBeginsFor(2 * deadAfter)
}

func TestAnOperatorOverrulesAHealing(t *testing.T) {
	for name, overrule := range map[string]func(story){
		"cancel": func(s story) { s.ask(s.Leader(), pb.CallOf(&pb.CancelRequest{})); s.endsWith("s1", "s2", "s3") },
		"off":    func(s story) { s.setSpares(&pb.SetSparesRequest{Off: true}); s.endsWith("s1", "s2", "s3") },
		"rename": func(s story) {
			s.setSpares(&pb.SetSparesRequest{Spares: []string{s.Server("s6").Name}})
			s.endsWith("s6")
		},
		"reshape": func(s story) {
			s.reshape(s.Leader().Name, s.followers()[1].Name, "s6")
			s.endsWith("s6")
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newHealingStory(t)
			s.loseAFollower()
			overrule(s)
			s.nothingBeginsFor(2 * deadAfter)
		})
	}
}
