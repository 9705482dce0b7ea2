package world

import (
	"fmt"
	"strings"
	"testing"
	"time"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/holder"
	"tenure/internal/core/state"
	"tenure/internal/core/wire"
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

func TestTheFirstLeaderRaisesAnOutdatedClusterBeforeItServes(t *testing.T) {
	t.Parallel()
	w := New(1)
	w.foundAt(wire.Oldest-1, "s1", "s2", "s3")
	s := story{w, t}
	s.await("a leader", Promptly, func() bool { return s.Leader() != nil })
	if s.Config().Version >= wire.Oldest {
		t.Fatal("the call would come too late")
	}
	answer := s.ask(s.Leader(), pb.CallOf(&pb.RegisterRequest{Node: "n"}))
	if w.Err() != nil || answer.GetRegister() == nil || w.Config().Version != wire.Oldest {
		t.Errorf("the answer is {%v}, and the cluster is at version %d: %v", answer, w.Config().Version, w.Err())
	}
	for _, e := range w.CommittedLog() {
		if batch := must(state.BatchIn(e)); len(batch.Commands) > 0 && batch.Rules != wire.RulesAt(wire.Oldest) {
			t.Errorf("entry %d goes by rules %d: %v", e.GetIndex(), batch.Rules, batch)
		}
	}
}

func TestAPlainMoveAcceptsNoLossBeforeTheUpgrade(t *testing.T) {
	s := newUpgradeStory(t)
	s.install(NewBuild, s.Servers...)
	db := s.NewDatabase("orders", new(uint64(10)))
	primary, laggard := &Replica{Position: 1000}, &Replica{Position: 1}
	for i, r := range []*Replica{primary, laggard} {
		db.Start(s.World, r, holder.Config{Name: fmt.Sprint("n", i+1), Known: s.Config(), TTL: nameTTL}, 0)
	}
	s.await("a lease", Promptly, func() bool { return len(primary.Acting()) > 0 })
	s.Run(3 * time.Second)
	primary.Kill()
	primary.Gone = true
	s.Run(2 * nameTTL)
	if a := s.ask(s.Leader(), pb.CallOf(&pb.MoveRequest{Shard: "orders", Node: "n2"})); a.GetRefusal() != nil || s.Config().Version == NewBuild.Newest {
		t.Fatalf("at version %d the move is answered {%v}", s.Config().Version, a)
	}
	if s.Run(4 * nameTTL); len(laggard.Acting()) > 0 {
		t.Error("the laggard leads")
	}
}
