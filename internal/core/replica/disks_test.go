package replica_test

import (
	"cmp"
	"slices"
	"strings"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/membership"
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
			Server: &pb.Server{Id: 99, Name: "s3", Address: "s3", RaftAddress: "s3"}, Build: wire.Build(), Stage: pb.Description_SPARE, Asides: []*pb.Aside{{ClusterId: cluster}},
		}
		s.Leader().Do(func(r *replica.Replica, now mono.Instant) { r.Stranger(now, s.Server("s3").ID(), spare) })
		s.Run(100 * time.Millisecond)
		s.Leader().Do(func(r *replica.Replica, now mono.Instant) {
			r.Sighted(now, membership.Sighting{Address: "s3", Found: spare})
		})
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
	*held.raft.LogTerm--
	if s.deliverInstead(held, held.raft); s.Committed() != committed {
		t.Error("the leader commits on it")
	}
	*held.raft.LogTerm++
	if s.deliverInstead(held, held.raft); s.Committed() == committed {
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
		"ask s1 put k acknowledged", "off s1 s2 s4 s5", "restore-blocks s1 s2")
	if s.Err() != nil {
		t.Fatal(s.Err())
	}
	s.play(parse("start s1 s2 s3"))
	if s.Run(world.Promptly); s.Err() != nil {
		bug.Errorf("%v", s.Err())
	}
}

// To the originals, their processes have restarted while s1 died. To the snapshots it is a reboot, since these volumes have no ids.
func TestOriginalsOfAMajorityThatWasMovedAtOnceLoseNothing(t *testing.T) {
	s := played(t, "run 1s", "move s2 s3", "run 2s", "ask s1 put k acknowledged via=session", "off s1", "move-back s2 s3", "run 100ms")
	s.losesNothing(known.Bug(t, "majority-moved-at-once"), func() { s.playAll("start s2 s3") })
}

// Damage to a log's last write, after a crash, is read as a write that never finished. Here both holders of the write have it.
func TestRotInTheTailsOfAMajorityIsNoticed(t *testing.T) {
	s := played(t, "run 1s", "off s3", "back-up s1 s2", "ask s1 put k acknowledged", "off s1 s2", "restore-blocks s1 s2", "run 100ms")
	s.losesNothing(known.Bug(t, "rot-in-the-tail"), func() { s.playAll("start s1 s2 s3") })
}

// Of the two holders of a write, s1 is put back, and s3 sets its data aside. That is two bad disks of three, and nothing can be read of the second.
func TestAnOldDiskBesideDataThatWasSetAsideLosesNothing(t *testing.T) {
	for _, putBack := range []bool{true, false} {
		s := played(t, "run 1s", "off s2", "back-up s1", "ask s1 put k acknowledged", "off s1 s3")
		if putBack {
			s.playAll("restore-blocks s1")
		}
		s.playAll("run 100ms", "start s1 s2", "run 1s")
		s.servesBeside(&pb.Aside{ClusterId: "simulated", ServerId: s.Server("s3").ID(), Config: 1})
		s.Run(world.Promptly)
		if awaited := s.Server("s1").Status().Description.Awaits; s.Leader() != nil || s.Err() != nil || !slices.Contains(awaited, "s3") {
			t.Fatalf("if it is %v that s1 was put back, %v leads, and s1 awaits %v (%v)", putBack, s.Leader(), awaited, s.Err())
		}
		if !putBack {
			s.playAll("accept-risk s1 s2", "until leader within=1s", "ask leader get k")
			if !strings.Contains(s.out.String(), "get k: acknowledged") || s.Err() != nil {
				t.Errorf("once the risk is accepted: %s (%v)", &s.out, s.Err())
			}
		}
	}
}

// Both holders of a write are put back, and only s3 is caught at it.
func TestTwoOldDisksOfWhichOneIsCaughtLoseNothing(t *testing.T) {
	s := played(t, "run 1s", "off s2", "back-up s1", "ask s1 put k acknowledged", "off s1 s3", "restore-blocks s1", "run 100ms", "start s1 s2", "run 1s")
	s.losesNothing(known.Bug(t, "census-excuses-a-voter"), func() {
		s.servesBeside(&pb.Aside{ClusterId: "simulated", ServerId: s.Server("s3").ID(), Config: 1, Whole: true})
	})
}

func TestACensusRequiresWhatDataThatWasSetAsideKnowsToBeCommitted(t *testing.T) {
	for _, c := range []struct{ putBack, termUnknown bool }{{false, false}, {true, false}, {false, true}, {true, true}} {
		s, putBack := played(t, "run 1s", "off s2", "back-up s1", "ask s1 put k acknowledged"), c.putBack
		aside := &pb.Aside{ClusterId: "simulated", ServerId: s.Server("s3").ID(), Config: 1, CommittedTerm: s.Leader().Term(), CommittedIndex: s.Committed(), Whole: true}
		if c.termUnknown { // Only its identity can be read.
			aside.CommittedTerm = 0
		}
		if s.playAll("off s1 s3"); putBack {
			s.playAll("restore-blocks s1")
		}
		s.playAll("run 100ms", "start s1 s2", "run 1s")
		if s.servesBeside(aside) == putBack || s.Err() != nil {
			t.Errorf("if it is %v that s1 was put back, the leader is %v (%v)", putBack, s.Leader(), s.Err())
		}
		if awaited := s.Server("s1").Status().Description.Awaits; putBack && !slices.Contains(awaited, "s3") {
			t.Errorf("s1 awaits %v", awaited)
		}
	}
}

// onNamedVolumes restarts the servers of a new cluster on volumes that have ids.
func onNamedVolumes(t *testing.T, founders string) *script {
	s := &script{t: t}
	s.playAll("found "+founders+" strict", "kill "+founders)
	for _, server := range s.Servers {
		server.NameVolume()
	}
	s.playAll("start "+founders, "run 2s")
	return s
}

func TestAMajorityThatIsMovedAtOnceWaitsForAnOperator(t *testing.T) {
	for founders, movers := range map[string]string{"s1 s2 s3": "s2 s3", "s1 s2 s3 s4 s5": "s1 s2 s3 s4 s5"} {
		s := onNamedVolumes(t, founders)
		committed := s.Committed()
		for _, event := range []string{"move ", "off "} { // A reboot must not pass a snapshot off as its original.
			s.playAll(event+movers, "start "+movers, "run 3s")
			if awaited := s.Server("s2").Status().Description.Awaits; s.Committed() != committed || !slices.Contains(awaited, "s2's earlier volume") {
				t.Errorf("after %s%s, %d entries are committed and s2 awaits %v", event, movers, s.Committed()-committed, awaited)
			}
		}
		s.playAll("accept-risk "+founders, "run 3s", "off "+founders, "start "+founders, "run 3s")
		if s.Leader() == nil || s.Err() != nil {
			t.Errorf("once the move of %s has been accepted, a power cut leaves no leader (%v)", movers, s.Err())
		}
	}
}

// As in TestOldDisksThatAreAMajorityOfAnEarlierConfigurationLoseNothing, but the snapshots come back as new volumes.
func TestOldDisksOnNewVolumesMakeNoMajority(t *testing.T) {
	s := onNamedVolumes(t, "s1 s2 s3")
	s.playAll("holds n1", "off s3", "back-up s1 s2", "ask s1 reshape s1 s2 s3 s4 s5", "until settled within=10s", "ask s1 put k acknowledged", "off s4 s5", "restore-blocks s1 s2")
	s.Server("s1").NameVolume()
	s.Server("s2").NameVolume()
	if s.playAll("start s1 s2 s3", "run 3s"); !strings.Contains(s.out.String(), "acknowledged: ok") || s.Leader() != nil || s.Err() != nil {
		t.Errorf("%s%v leads (%v)", &s.out, s.Leader(), s.Err())
	}
}

func TestServersThatMoveInTurnOrAsNoMajorityNeedNoOperator(t *testing.T) {
	for founders, events := range map[string][]string{
		"s1 s2 s3":    {"move s1", "run 2s", "move s2", "run 2s", "off s1 s2", "move s3", "start s1 s2"},
		"s1 s2 s3 s4": {"move s3 s4"},
	} {
		s := onNamedVolumes(t, founders)
		s.playAll(append(events, "run 3s")...)
		if slices.ContainsFunc(s.Servers, func(server *world.Server) bool { return !server.Seated() }) || s.Err() != nil {
			t.Errorf("after %q, one of %s has no seat (%v)", events, founders, s.Err())
		}
	}
}

// losesNothing expects a bug to break a promise, and only after the last step.
func (s *script) losesNothing(bug *known.Mark, lastStep func()) {
	if s.Err() != nil || !strings.Contains(s.out.String(), "acknowledged: ok") {
		s.t.Fatal(&s.out, s.Err())
	}
	lastStep()
	if s.Run(world.Promptly); s.Err() != nil {
		bug.Errorf("%v", s.Err())
	}
}

func TestAVoterWhoseIdentityHasRottedNeedNotConfirmADisk(t *testing.T) {
	for config, takesPart := range map[uint64]bool{0: false, 1: true, 2: false} {
		s := played(t, "off s1 s2 s3", "start s1 s2", "run 1s")
		serves := s.servesBeside(&pb.Aside{ClusterId: "simulated", Config: config})
		if stage := s.Server("s1").Status().Description.Stage; serves || (stage == pb.Description_MEMBER) != takesPart {
			t.Errorf("beside a spare with nameless data of configuration %d, s1 is %v, and the leader is %v", config, stage, s.Leader())
		}
	}
}

func TestASpareThatKnewOfLaterVotersIsWaitedFor(t *testing.T) {
	for config, serves := range map[uint64]bool{1: true, 2: true, 3: false} {
		s := played(t, "off s1 s2 s3", "start s1 s2", "run 1s")
		if s.servesBeside(&pb.Aside{ClusterId: "simulated", ServerId: s.Server("s3").ID(), Config: config, Whole: true}) != serves {
			t.Errorf("beside a spare that knew of configuration %d, the leader is %v", config, s.Leader())
		}
	}
}

// servesBeside tells s1 and s2 that a spare with that aside is at the address of s3.
func (s *script) servesBeside(aside *pb.Aside) bool {
	spare := &pb.Description{Server: &pb.Server{Id: 99, Name: "s3"}, Stage: pb.Description_SPARE, Asides: []*pb.Aside{aside}}
	for _, name := range []string{"s1", "s2"} {
		s.Server(name).Do(func(r *replica.Replica, now mono.Instant) { r.Stranger(now, s.Server("s3").ID(), spare) })
	}
	return s.RunUntil(time.Second, func() bool { return s.Leader() != nil })
}

func TestAMemberWantsOnlyASnapshotThatIsAheadOfItsCommitIndex(t *testing.T) {
	s := played(t, "ask s1 put k v", "run 100ms")
	committed, wants := s.Committed(), map[uint64]bool{}
	s.Server("s2").Do(func(r *replica.Replica, now mono.Instant) {
		wants[committed], wants[committed+1] = r.Wants(now, committed), r.Wants(now, committed+1)
	})
	if s.Run(10 * time.Millisecond); wants[committed] || !wants[committed+1] {
		t.Errorf("with %d committed, it wants %v", committed, wants)
	}
	leaderWants := true
	s.Leader().Do(func(r *replica.Replica, now mono.Instant) { leaderWants = r.Wants(now, committed+100) })
	if s.Run(10 * time.Millisecond); leaderWants {
		t.Error("the leader wants one")
	}
}

// s2 has restarted with the reshape in its log, and is slow to apply it.
func TestARebootedServerWaitsBesideOneThatHasNotAppliedItsConfiguration(t *testing.T) {
	s := played(t, "off s3", "stall s2 part=state", "send s1 put k v pad=1000000 every=20ms", "run 1200ms")
	s.play(parse("ask s1 reshape s1 s2 s3 s4"))
	for _, line := range []string{"run 100ms", "off s1", "start s3", "run 300ms"} {
		s.play(parse(line))
	}
	if awaited := s.Server("s3").Status().Description.Awaits; s.Err() != nil || s.Leader() != nil || !slices.Contains(awaited, "s1") {
		t.Errorf("s3 awaits %v (%v)", awaited, s.Err())
	}
}

func TestAllReturnFromAPowerCutAndServeThoughOneVoterHasVanished(t *testing.T) {
	bug := known.Bug(t, "power-cut-beside-a-vanished-voter")
	for what, lines := range map[string][]string{
		"empty":                       {"off s1 s2 s3", "wipe s3"},
		"from before its last repair": {"back-up s3", "wipe s3", "start s3", "until voter s3 within=10s", "off s1 s2 s3", "restore-blocks s3"},
	} {
		s := played(t, append(lines, "start s1 s2 s3")...)
		if !s.RunUntil(world.Promptly, func() bool { return s.Leader() != nil }) {
			bug.Errorf("with the disk of s3 %s, nobody leads", what)
		}
		for _, line := range []string{"accept-risk s1 s2", "until leader"} {
			s.play(parse(line))
		}
		if s.Leader() == nil {
			t.Errorf("with the disk of s3 %s, nobody leads once the risk is accepted (%v)", what, s.Err())
		}
	}
}

// The power goes before the change's last barrier is committed, and in an election. A server that has left may have won that.
func TestAllReturnFromAPowerCutAndServeThoughOneThatLeftHasGone(t *testing.T) {
	s := played(t, "ask s1 reshape s1 s3 s4", "drop from=s1 after=LEAVE", "until phase left", "run 50ms",
		"drop kind=MsgVoteResp", "off s1 s2", "until sent kind=MsgVote", "run 50ms", "off s3 s4", "heal", "start s1 s3 s4")
	if !s.RunUntil(world.Promptly, func() bool { return s.Leader() != nil }) {
		t.Errorf("s1 awaits %v (%v)", s.Server("s1").Status().Description.Awaits, s.Err())
	}
}

func TestAMajorityServesThoughOneOfItHasRebooted(t *testing.T) {
	bug := known.Bug(t, "reboot-beside-a-dead-server")
	s := played(t, "off s1 s2", "start s2")
	if !s.RunUntil(world.Promptly, func() bool { return s.Leader() != nil }) {
		bug.Errorf("s2 awaits %v", s.Server("s2").Status().Description.Awaits)
	}
	if s.Server("s1").Start(); !s.RunUntil(world.Promptly, func() bool { return s.Leader() != nil }) {
		t.Errorf("nobody leads once all are back (%v)", s.Err())
	}
}

func TestAMajorityServesThoughItsProcessesRestartInACensus(t *testing.T) {
	for _, restart := range [][]string{nil, {"kill s1 s2", "run 10ms", "start s1 s2"}} {
		s := played(t, "run 1s", "drop kind=MsgVote", "kill s1", "off s3", "start s1 s3", "until answers s2", "run 5ms", "off s3")
		s.playAll(append(restart, "heal")...)
		if !s.RunUntil(world.Promptly, func() bool { return s.Leader() != nil }) || s.Err() != nil {
			t.Errorf("after %q, s2 awaits %v (%v)", restart, s.Server("s2").Status().Description.Awaits, s.Err())
		}
	}
}

// Gossip from before s2's reboot reaches s1 just when s3 needs a seat. If s1 asked that run, s1's continued run would take s2 for an original
// whose copy may have been counted.
func TestACensusAsksNoRunThatWasHeardOnlyInOldGossip(t *testing.T) {
	s := played(t, "run 1s", "hold from=s2 to=s1 kind=gossip for=60ms", "run 100ms", "off s2", "start s2", "run 2s",
		"drop kind=MsgAppResp", "off s3", "start s3", "run 120ms", "drop from=s2", "run 2ms", "release", "run 5ms", "off s3", "heal",
		"run 2s", "ask s1 put k v via=session")
	if !strings.Contains(s.out.String(), "put k v: ok") || s.Err() != nil {
		t.Errorf("%s(%v)\n%s", &s.out, s.Err(), &s.trace)
	}
}

func TestAMajorityServesAfterARebootBesideACopiedVoter(t *testing.T) {
	bug := known.Bug(t, "census-waits")
	s := played(t, "run 1s", "off s2 s3", "back-up s3", "restore-files s3", "start s2 s3", "run 2s", "ask s1 put k v")
	if !strings.Contains(s.out.String(), "put k v: ok") {
		bug.Errorf("%s", &s.out)
	}
	if s.playAll("accept-risk s2", "run 2s", "ask s1 put k w via=session"); !strings.Contains(s.out.String(), "put k w: ok") {
		t.Errorf("once the risk is accepted: %s (%v)", &s.out, s.Err())
	}
}

// As the story finished_census_costs_no_seat, but s5 hears of the census before it hears that it is over.
func TestAVoterThatHearsLateOfACensusKeepsItsSeat(t *testing.T) {
	s := &script{t: t}
	s.playAll("found s1 s2 s3 s4 s5 strict", "drop kind=candidacy from=s2,s3,s4,s5", "isolate s5", "off s1", "start s1", "until answers s3",
		"heal", "isolate s5", "drop to=s4 news=SEAT", "until leader s2", "run 50ms", "off s1 s2", "heal",
		"drop to=s4 news=SEAT for=160ms", "drop to=s5 kind=tail for=160ms", "drop kind=candidacy from=s3,s4,s5 for=160ms")
	if led := s.RunUntil(world.Promptly, func() bool { return s.Leader() != nil }); s.Err() != nil {
		t.Error(s.Err())
	} else if !led {
		t.Errorf("s5 awaits %v", s.Server("s5").Status().Description.Awaits)
	}
}

// s1 and s2 cannot elect, so they hold a census with a snapshot of s3. s2 never hears that the other two went on to commit by it.
func TestAContinuedRunMakesNoMajorityWithAnOriginalWhoseCopyWasCounted(t *testing.T) {
	s := played(t, "run 1s", "drop kind=MsgVote", "kill s1", "start s1", "move s3", "until answers s2", "run 5ms",
		"heal", "isolate s2", "until leader", "run 1s", "ask leader put k acknowledged")
	if s.Leader() == nil || !strings.Contains(s.trace.String(), "s2   answered a census") {
		t.Fatalf("%v leads, or s2 has not answered:\n%s", s.Leader(), &s.trace)
	}
	if s.playAll("off s1", "return s3", "heal", "run 3s"); s.Err() != nil || s.Leader() != nil {
		t.Errorf("%v leads (%v)", s.Leader(), s.Err())
	}
}

// As the story abandoned_tail_outside_the_census, beside a learner. s1 and s2 must not go on undoing each other's censuses.
func TestASickServersCensusesLeaveASoundRivalTimeToWin(t *testing.T) {
	s := &script{t: t}
	s.playAll("found s1 s2 s3 majority", "ask s1 reshape s1 s2 s3 s4", "run 500ms", "stall s4", "send s1 put j a", "run 2s", "holds n1",
		"drop to=s3 kind=MsgApp,tail", "ask s1 put k a", "heal", "drop from=s1 kind=MsgApp,tail", "send s1 put k stuck", "run 10ms",
		"drop from=s1 to=s2", "off s2 s3", "start s3", "run 5s", "start s2")
	if led := s.RunUntil(world.Promptly, func() bool { return s.Leader() != nil }); s.Err() != nil {
		t.Error(s.Err())
	} else if !led {
		t.Error("nobody leads")
	}
}

// As the story loser_waits_longer_on_a_slow_network, with a longer round trip.
func TestRivalCensusesEndPromptlyOnASlowNetwork(t *testing.T) {
	s := &script{t: t}
	s.playAll("found s1 s2 s3 majority", "ask s1 reshape s1 s2 s3 s4", "run 500ms", "drop kind=MsgApp", "send s1 put k a", "run 10ms",
		"off s1 s2 s3", "heal", "drop from=s2 to=s1", "drop kind=tail", "start s1 s2 s3", "latency 40ms")
	if led := s.RunUntil(world.Promptly, func() bool { return s.Leader() != nil }); s.Err() != nil {
		t.Error(s.Err())
	} else if !led {
		t.Error("nobody leads")
	}
}

// s3 is down whenever the snapshot of s2 runs, and the two others that have heard of that are then removed.
func TestADiskThatWasLeftBeforeAShrinkLosesNothing(t *testing.T) {
	s := played(t, "ask s1 reshape s1 s2 s3 s4 s5", "until settled within=10s", "run 1s", "kill s3", "move s2", "run 200ms", "kill s2", "start s3", "run 3s",
		"ask s1 reshape s1 s2 s3", "until settled within=10s", "run 1s", "off s4 s5", "kill s3", "start s2", "run 1s",
		"ask s1 put k acknowledged", "off s1", "move-back s2", "run 100ms")
	if s.Err() != nil {
		t.Fatal(s.Err())
	}
	s.play(parse("start s2 s3"))
	if s.Run(world.Promptly); s.Err() != nil {
		t.Error(s.Err())
	}
}

// s1 can pass its entry to nobody, and s3 has rebooted and waits for it.
func TestALeaderAbandonsNoTermThatItStillLeads(t *testing.T) {
	s := played(t, "run 1s", "drop kind=MsgApp,tail", "send s1 put k stuck", "run 10ms", "off s3", "start s3")
	abandoned := false
	s.Intercept = func(m *world.Message) world.Fate {
		g := m.Envelope.Gossip
		for _, a := range g.GetCensus().GetAnswers()[m.From.ID()].GetAbandoned() {
			if abandoned = true; a.Term == g.LeaderTerm {
				t.Fatalf("%v abandons the term %d while it is in office", m.From, a.Term)
			}
		}
		return s.intercept(m)
	}
	if s.Run(2 * time.Second); !abandoned {
		t.Error("no term is ever abandoned")
	}
}

// s2 and its snapshot are both frozen while s4 and s5 replace the others. The snapshot then thaws beside s4, and the original beside s5.
func thawBothAfterASwap(t *testing.T, atTheStep ...string) error {
	s := played(t, slices.Concat([]string{"run 2s", "move s2", "run 200ms", "pause s2", "ask s1 reshape s2 s4 s5", "until phase entering within=10s"}, atTheStep,
		[]string{"until settled", "run 1s", "off s1 s3", "isolate s5", "resume s2", "run 1s", "ask s4 put k acknowledged", "off s4", "return s2", "heal"})...)
	if s.Err() != nil {
		t.Fatal(s.Err())
	}
	s.Run(world.Promptly)
	return s.Err()
}

func TestTwoFrozenRunsOfOneServerLoseNothingInASwap(t *testing.T) {
	if err := thawBothAfterASwap(t); err != nil {
		t.Error(err)
	}
}

func TestTwoFrozenRunsOfOneServerLoseNothingThoughANewcomerHearsFewOfTheOldVoters(t *testing.T) {
	if err := thawBothAfterASwap(t, "drop from=s3 to=s5 kind=gossip"); err != nil {
		t.Error(err)
	}
}

// s3 has slept through a swap, and s2 restarts as it wakes.
func TestARestartedServerServesBesideAVoterThatHasSleptThroughASwap(t *testing.T) {
	s := played(t, "run 1s", "kill s3", "ask s1 reshape s2 s3 s4", "until settled within=10s", "run 1s", "off s1 s4", "kill s2", "start s2 s3")
	if !s.RunUntil(world.Promptly, func() bool { return s.Leader() != nil }) {
		t.Errorf("s2 awaits %v", s.Server("s2").Status().Description.Awaits)
	}
}

// s4 is down as its swap ends.
func TestANewcomerThatWasDownAsItsSwapEndedServesBesideADeadServer(t *testing.T) {
	s := played(t, "run 1s", "ask s1 reshape s1 s2 s4", "until phase joint within=10s", "kill s4", "pause s2", "run 1s", "resume s2", "until settled within=10s", "run 1s", "off s1 s3", "start s4")
	if !s.RunUntil(world.Promptly, func() bool { return s.Leader() != nil }) {
		t.Errorf("s4 awaits %v", s.Server("s4").Status().Description.Awaits)
	}
}

// The snapshot of s2 is heard by s3 alone before a shrink, and by s1 alone after it.
func TestASnapshotThatOneServerAtATimeHasHeardLeavesItsOriginalNoSeat(t *testing.T) {
	s := played(t, "ask s1 reshape s1 s2 s3 s4 s5", "until settled within=10s", "run 2s", "drop from=s2 to=s1,s4,s5", "move s2", "run 200ms", "pause s2",
		"drop to=s2", "ask s1 reshape s1 s2 s3", "until settled within=10s", "run 1s", "off s4 s5", "heal", "drop from=s2 to=s3", "drop from=s3 to=s2", "resume s2", "run 1s",
		"kill s3", "ask s1 put k acknowledged", "off s1", "heal", "move-back s2", "start s2 s3", "run 2s")
	if s.Err() != nil || s.Leader() != nil {
		t.Errorf("%v leads (%v)", s.Leader(), s.Err())
	}
}

// The snapshot of s2 starts in the joint configuration, and is frozen until that has ended. It then acknowledges a write.
func TestASnapshotThatStartsInAJointConfigurationLeavesItsOriginalNoSeat(t *testing.T) {
	s := played(t, "run 2s", "ask s1 reshape s1 s2 s4", "until phase joint within=10s", "drop kind=MsgApp entry=LEAVE", "move s2", "run 200ms", "pause s2 s4",
		"heal", "run 1s", "resume s4", "until settled within=10s", "drop from=s2 to=s4", "resume s2", "run 1s", "kill s4", "ask s1 put k acknowledged via=session",
		"off s1 s3", "heal", "move-back s2", "start s2 s4", "run 2s")
	if s.Err() != nil || s.Leader() != nil {
		t.Errorf("%v leads (%v)", s.Leader(), s.Err())
	}
}

// The leader hears of a new run in the very gossip that brings it the census. Nobody would count by that census beside a later SEAT.
func TestALeaderThatACensusAsksProposesNoSeat(t *testing.T) {
	s := played(t, "found s1 s2 s3", "run 1s") // With no node, whose death would be logged.
	leader, opener, end := s.Leader(), s.Server("s2"), s.Committed()
	census := &wire.Census{
		Asked:   map[uint64]uint64{leader.ID(): membership.FirstRun, opener.ID(): membership.FirstRun},
		Answers: map[uint64]*wire.CensusAnswer{opener.ID(): {Run: 7}},
	}
	var answer *wire.CensusAnswer
	s.Intercept = func(m *world.Message) world.Fate {
		if g := m.Envelope.Gossip; g != nil && m.From == opener && m.To == leader {
			m.Envelope = proto.CloneOf(m.Envelope)
			m.Envelope.Gossip.Run, m.Envelope.Gossip.Census = 7, census
		} else if m.From == leader {
			answer = cmp.Or(answer, g.GetCensus().GetAnswers()[leader.ID()])
		}
		return world.Pass
	}
	if !s.RunUntil(time.Second, func() bool { return answer != nil }) || answer.End.Index != end {
		t.Errorf("its log ended at %d, and it answers %v", end, answer)
	}
}

// A vote names only a server, so it may have been asked for by a copy of the candidate, in the same term and with a longer log.
func TestACandidateTakesNoVoteFromALongerLog(t *testing.T) {
	s := played(t, "hold kind=MsgVoteResp", "off s1", "until sent kind=MsgVote", "run 10ms")
	held := s.kept[len(s.kept)-1]
	for _, longerBy := range []uint64{1, 0} {
		vote := proto.CloneOf(held.raft)
		vote.Index = new(vote.GetIndex() + longerBy)
		s.deliverInstead(held, vote)
		if elected := held.to.InOffice(); elected != (longerBy == 0) {
			t.Errorf("on the vote of a log that is longer by %d, it is in office: %t", longerBy, elected)
		}
	}
}

func TestACandidateTakesNoVoteThatAnotherReplicaOfItAskedFor(t *testing.T) {
	s := played(t, "hold kind=MsgVoteResp", "off s1", "until sent kind=MsgVote", "run 10ms")
	held := s.kept[len(s.kept)-1]
	for _, other := range []byte{2, 0} {
		vote := proto.CloneOf(held.raft)
		vote.Context[0] += other
		s.deliverInstead(held, vote)
		if elected := held.to.InOffice(); elected != (other == 0) {
			t.Errorf("on a vote for the replica %x, it is in office: %t", vote.Context, elected)
		}
	}
}

// deliverInstead puts another Raft message in the place of one that was held.
func (s *script) deliverInstead(held part, m *raftpb.Message) {
	held.envelope.Raft = []*wire.Raft{wire.RaftOf(m)}
	held.to.Do(func(r *replica.Replica, now mono.Instant) { r.Receive(now, held.envelope) })
	s.Run(10 * time.Millisecond)
}
