package world

import (
	"strings"
	"testing"
	"time"

	pb "tenure/api/tenure/v1"
)

func newUpgradeStory(t *testing.T) story {
	t.Parallel()
	w := New(1)
	w.Replica.Build = OldBuild
	return storyIn(t, w)
}

func (s story) install(build *pb.Build, servers ...*Server) {
	for _, server := range servers {
		server.Kill()
		server.Build = build
		server.Start()
		s.Run(Promptly)
	}
}

// upgrades expects a refusal with those words, or none.
func (s story) upgrades(refusal string) {
	s.t.Helper()
	got := s.ask(s.Leader(), pb.CallOf(&pb.UpgradeRequest{Version: NewBuild.Newest})).GetRefusal()
	if raised := s.Config().Version == NewBuild.Newest; raised != (refusal == "") || raised != (got == nil) || !strings.Contains(got.GetMessage(), refusal) {
		s.t.Fatalf("the cluster is at version %d after %v; want %q", s.Config().Version, got, refusal)
	}
}

func TestAnUpgradeWaitsForEveryMember(t *testing.T) {
	s := newUpgradeStory(t)
	needingIt := func() pb.Reason {
		return s.ask(s.Leader(), &pb.Call{NeedsVersion: NewBuild.Newest, Request: &pb.Call_Status{Status: &pb.StatusRequest{}}}).GetRefusal().GetReason()
	}
	s.install(NewBuild, s.Servers[:2]...)
	s.upgrades("s3 knows only")
	s.install(NewBuild, s.Servers[2])
	away := s.followers()[0]
	away.Kill()
	s.Run(Promptly)
	s.upgrades("does not answer")
	if got := needingIt(); got != pb.Reason_UNSUPPORTED {
		t.Errorf("before the upgrade, a call that needs it is %v", got)
	}
	s.install(NewBuild, away)
	s.upgrades("")
	s.upgrades("")
	if got := needingIt(); got != pb.Reason_REASON_UNSPECIFIED {
		t.Errorf("after the upgrade, a call that needs it is %v", got)
	}

	grow := pb.CallOf(&pb.ReshapeRequest{Voters: []string{"s1", "s2", s.Server("s4").Name}})
	if got := s.ask(s.Leader(), grow).GetRefusal(); got.GetReason() != pb.Reason_UNSUPPORTED {
		t.Fatalf("a newcomer with the old build: %v", got)
	}
	s.install(NewBuild, s.Server("s4"))
	s.reshape("s1", "s2", "s4")
	s.endsWith("s4")
	s.upgrades("")
}

func TestAServerThatGoesBackAtTheLastMomentHalts(t *testing.T) {
	s := newUpgradeStory(t)
	s.install(NewBuild, s.Servers...)
	late := s.followers()[0]
	id := late.ID()
	late.Crash()
	s.upgrades("")
	s.install(OldBuild, late)
	if late.Up() {
		t.Fatal("the old build runs on")
	}
	s.install(NewBuild, late)
	if !late.Status().Ready || late.ID() != id {
		t.Error("the new build does not carry on with the same data")
	}
}

func TestAnOldBuildOnAnEmptyDiskIsNotBroughtIn(t *testing.T) {
	s := newUpgradeStory(t)
	s.install(NewBuild, s.Servers...)
	s.upgrades("")
	wiped := s.followers()[0]
	wiped.Wipe()
	s.install(OldBuild, wiped)
	s.nothingBeginsFor(5 * time.Second)
}

// A leader of version 8 would take the call for a session's, and send the node's notices nowhere.
func TestAUnaryCallIsRelayedOnlyFromVersion9(t *testing.T) {
	t.Parallel()
	for version, want := range map[uint32]pb.Reason{8: pb.Reason_NOT_LEADER, 9: pb.Reason_REASON_UNSPECIFIED} {
		w := New(1)
		w.Replica.Build = &pb.Build{Oldest: 8, Newest: version}
		s := storyIn(t, w)
		follower := s.Servers[0]
		if follower == s.Leader() {
			follower = s.Servers[1]
		}
		var answer *pb.Answer
		follower.Read(pb.CallOf(&pb.RegisterRequest{Node: "unary"}), func(a *pb.Answer) { answer = a })
		if s.Run(Promptly); answer == nil || answer.GetRefusal().GetReason() != want {
			t.Errorf("at version %d a follower answers %v", version, answer)
		}
	}
}
