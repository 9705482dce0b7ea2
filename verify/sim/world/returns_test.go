package world

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/holder"
	"tenure/internal/core/mono"
	"tenure/verify/known"
)

// losses each make history, and return the servers that keep it. s1 is then put back, and s2 too unless it is among those. s3 was down.
var losses = map[string]func(s *forkStory) []string{
	"elections": func(s *forkStory) []string {
		for range s.Rand.IntN(5) {
			s.insist(pb.CallOf(&pb.TransferRequest{}))
		}
		return []string{"s2"}
	},
	"a growth": func(s *forkStory) []string {
		s.settle("s1", "s2", "s3", "s4", "s5")
		return []string{"s4", "s5"}
	},
	"a swap": func(s *forkStory) []string {
		s.settle("s1", "s4", "s5")
		return []string{"s4"} // With s5 it would be a majority, which the operator must have stopped.
	},
	"a retirement": func(s *forkStory) []string {
		s.settle("s1", "s4", "s5")
		return []string{"s2", "s4"}
	},
}

func (s *forkStory) settle(voters ...string) {
	s.t.Helper()
	s.fill(1)
	s.reshape(voters...)
	s.await("the reshape", 20*time.Second, func() bool { return s.Change() == nil })
}

// lose leaves the keepers of the lost history switched off or frozen, and the others serving. Those have granted the shard "early" before the loss shows.
func (s *forkStory) lose(loss func(*forkStory) []string) (keepers []*Server) {
	s.Server("s3").PowerOff()
	disks := []*Disk{s.Server("s1").Disk(), s.Server("s2").Disk()}
	for _, name := range loss(s) {
		keepers = append(keepers, s.Server(name))
	}
	s.makeHistory()
	s.fill(3 + s.Rand.IntN(60))
	s.Run(time.Second)
	s.told.Pause()
	s.Fork(keepers...)
	for _, server := range s.Servers {
		if slices.Contains(keepers, server) && s.Chance(0.5) {
			server.Pause()
		} else {
			server.PowerOff()
		}
	}
	s.Run(4 * s.Latency.Max)
	for i, server := range s.Servers[:3] {
		if slices.Contains(keepers, server) {
			continue
		}
		if i < len(disks) {
			server.RestoreBlocks(disks[i])
		}
		server.Start()
		server.AcceptRisk()
	}
	s.fill(1 + s.Rand.IntN(30))
	for range s.Rand.IntN(3) {
		s.insist(pb.CallOf(&pb.TransferRequest{}))
	}
	s.earlyToken = s.acquire(s.join("early", nil), "early")
	s.told.Resume()
	s.awaitBar()
	return keepers
}

func (s *forkStory) bringBack(keepers []*Server, within time.Duration) {
	for _, server := range keepers {
		s.After(s.Draw(Range{0, within}), map[bool]func(){true: server.Resume, false: server.Start}[server.Up()])
	}
}

// keeps writes for a while, and requires that the shard keeps its token, and that the servers of the kept history keep their ids.
func (s *forkStory) keeps(shard string, token uint64) {
	s.t.Helper()
	for range 30 {
		s.fill(1)
		s.Run(100 * time.Millisecond)
		if got := s.insist(pb.CallOf(&pb.GetLeaseRequest{Shard: shard})).GetLease(); got.GetToken() != token {
			s.t.Fatalf("the lease under token %d is now {%v}", token, got)
		}
	}
	for _, server := range []*Server{s.Server("s1"), s.Server("s3")} {
		if d := server.Status().Description; d.Stage != pb.Description_MEMBER || d.History[0].Server(server.ID()) == nil {
			s.t.Fatalf("%s is %v", server, d.Stage)
		}
	}
}

func TestALostHistoryThatReturnsAfterItsLossWasAcceptedChangesNothing(t *testing.T) {
	for name, loss := range losses {
		for seed := range *forkSeeds {
			t.Run(fmt.Sprint(name, "/", seed), func(t *testing.T) {
				t.Parallel()
				s := newForkStory(t, seed)
				keepers := s.lose(loss)
				lostTerm, lostConfig, stamp := s.lastLedTerm, s.Config().Number, s.told.holder.Stamp()
				s.acceptLoss(0)
				s.await("the epoch", Promptly, func() bool { return s.Server("s1").Term() > 1e6 && s.Server("s3").Term() > 1e6 })
				s.bringBack(keepers, []time.Duration{0, 100 * time.Millisecond, 3 * time.Second}[seed%3])
				if !s.FollowAgain() {
					t.Fatal("no epoch has begun")
				}
				if status := s.status(); status.Term <= lostTerm+1e6 || status.Config <= lostConfig+1e6 {
					t.Fatalf("term %d and configuration %d may be the lost history's", status.Term, status.Config)
				}
				token := s.acquire(s.join("new", nil), "new")
				s.keeps("new", token)
				s.await("every voter to be counted on", 20*time.Second, func() bool {
					return !slices.ContainsFunc(s.Servers[:3], func(server *Server) bool { return !server.Status().Ready })
				})
				for _, voter := range s.Servers[:3] {
					s.insist(pb.CallOf(&pb.TransferRequest{Name: voter.Name}))
					s.keeps("new", token)
				}
				s.settle("s1", "s3", "s6")
				s.keeps("new", token)
				s.acquire(s.join("later", stamp), "lost")
			})
		}
	}
}

func TestAServerWithALostHistoryTakesNoPartAndKeepsItsData(t *testing.T) {
	for seed := range *forkSeeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			s := newForkStory(t, seed)
			keeper := s.lose(losses["elections"])[0]
			id, end := keeper.ID(), keeper.disk.promises().end
			s.bringBack([]*Server{keeper}, time.Second)
			s.keeps("early", s.earlyToken)
			if own := keeper.Status(); own.Ready || keeper.ID() != id || own.Description.AppliedIndex > end.index || len(own.Description.PartedFrom) != 2 {
				t.Errorf("its log ended at %v, and it is now {%v}", end, own.Description)
			}
			if status := s.status(); status.Tolerates != 0 || !strings.Contains(status.Progress[1].Reason, "history that the cluster lacks") {
				t.Errorf("the status is {%v}", status)
			}
		})
	}
}

func TestALostLeaderThatWakesSetsNobodyAside(t *testing.T) {
	for seed := range *forkSeeds {
		s := newForkStory(t, seed)
		keepers := s.lose(func(s *forkStory) []string {
			s.settle("s1", "s2", "s3", "s4")
			s.insist(pb.CallOf(&pb.TransferRequest{Name: "s2"}))
			return []string{"s2"}
		})
		s.bringBack(keepers, time.Second)
		s.keeps("early", s.earlyToken)
	}
}

func TestAServerThatMissedAnEpochHearsOfItFromRetiredOnes(t *testing.T) {
	s := newForkStory(t, 1)
	s.lose(losses["a growth"])
	absent := s.Server("s3")
	absent.PowerOff()
	s.acceptLoss(0)
	if !s.FollowAgain() {
		t.Fatal("no epoch has begun")
	}
	s.settle("s6", "s7", "s8")
	s.settle("s6", "s7", "s9")
	s.Run(time.Second)
	absent.Start()
	s.await("it to retire", Promptly, func() bool { return absent.Status().Description.Stage == pb.Description_RETIRED })
}

func TestARetiredServerOfALostHistoryStopsNothingBeforeTheLossIsAccepted(t *testing.T) {
	bug := known.Bug(t, "lost-history-is-remembered")
	for seed := uint64(1); seed <= 20 && !bug.Shown(); seed++ { // The evidence tells only while the new history is the shorter.
		s := newForkStory(t, seed)
		retired, id := s.lose(losses["a retirement"])[0], s.Server("s1").ID()
		retired.PowerOff()
		retired.Start()
		if s.Run(2 * Promptly); s.Server("s1").ID() != id || s.Leader() == nil {
			bug.Errorf("nothing is served, and s1 is %v", s.Server("s1").Status().Description.Stage)
		}
	}
}

func TestAnAcceptanceThatIsItselfLostRepeatsNoToken(t *testing.T) {
	s := newForkStory(t, 1)
	disks := func() []*Disk { return []*Disk{s.Server("s1").Disk(), s.Server("s2").Disk(), s.Server("s3").Disk()} }
	first := disks()
	s.makeHistory()
	s.putBack(first)
	s.Run(5 * time.Second)
	s.reported("at first")
	s.told.Kill()
	barred, last := disks(), s.lostToken
	for _, name := range []string{"first", "second"} {
		s.putBack(barred)
		s.acceptLoss(0)
		n := s.join(name, nil)
		token := s.acquire(n, "lost")
		if token <= last+1000 {
			t.Errorf("token %d follows %d", token, last)
		}
		last = token
		n.Kill()
	}
}

// It would then be no member, and the status would soon say nothing of the only copy of the lost writes.
func TestHealingLeavesAServerWithALostHistoryAlone(t *testing.T) {
	s := newForkStory(t, 1)
	s.bringBack(s.lose(losses["elections"]), 0)
	s.Server("s4")
	s.setSpares(&pb.SetSparesRequest{Spares: []string{"s4"}, DeadAfter: durationpb.New(deadAfter)})
	if s.nothingBeginsFor(3 * deadAfter); len(s.status().OtherHistories) != 1 {
		t.Errorf("the status is {%v}", s.status())
	}
}

// etcd's clients have no stamps, so it may be that no node is ever barred.
func TestALossThatOnlyAServerShowsCanBeAccepted(t *testing.T) {
	s := newForkStory(t, 1)
	s1, keeper, s3 := s.Server("s1"), s.Server("s2"), s.Server("s3")
	s3.PowerOff()
	old := s1.Disk()
	s.makeHistory()
	s.fill(20)
	s.Run(time.Second)
	s.told.Kill()
	s.Fork(keeper)
	keeper.PowerOff()
	s1.RestoreBlocks(old)
	s.Run(time.Second)
	for _, server := range []*Server{s1, s3} {
		server.Start()
		server.AcceptRisk()
	}
	s.fill(1)
	keeper.Start()
	s.Run(Promptly)
	status := s.status()
	if status.LostHistory != nil || len(status.OtherHistories) != 1 {
		t.Fatalf("the status is {%v}", status)
	}
	s.isRefused("early", "lost")
	s.acceptLoss(status.Revision)
	if token := s.acquire(s.join("bystander", nil), "lost"); token <= s.lostToken+1000 {
		t.Errorf("token %d follows %d", token, s.lostToken)
	}
	s.await("the other history to be set aside", 10*time.Second, func() bool { return s.Leader() != nil && len(s.Leader().Status().Cluster.GetOtherHistories()) == 0 })
}

func TestANodeThatKnewNothingOfALostHistoryGetsNoTokenOfIt(t *testing.T) {
	bug, s := known.Bug(t, "lost-history-goes-unseen"), newForkStory(t, 1)
	disks := []*Disk{s.Server("s1").Disk(), s.Server("s2").Disk(), s.Server("s3").Disk()}
	s.fill(50)
	s.makeHistory()
	s.told.Kill()
	s.putBack(disks)
	if token := s.acquire(s.join("bystander", nil), "lost"); token <= s.lostToken {
		bug.Errorf("token %d follows %d", token, s.lostToken)
	}
}

// The node that has the lost lease is cut off, so no server hears of it.
func TestNoLeaseOfALostHistoryOutlastsTheAcceptance(t *testing.T) {
	for name, meanwhile := range map[string]func(*forkStory){
		"under one leader":  func(*forkStory) {},
		"after a transfer":  func(s *forkStory) { s.insist(pb.CallOf(&pb.TransferRequest{})) },
		"after a power cut": func(s *forkStory) { s.putBack(nil) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newForkStory(t, 1)
			disks := []*Disk{s.Server("s1").Disk(), s.Server("s2").Disk(), s.Server("s3").Disk()}
			if refusal := s.tryOnce("cut-off", "long").GetRefusal(); refusal != nil {
				t.Fatal(refusal)
			}
			s.makeHistory()
			s.putBack(disks)
			s.awaitBar()
			s.told.Kill()
			s.Run(pb.MaxTTL + 2*time.Second) // The wait counts from the acceptance, since a lost majority may have served until then.
			s.insist(pb.CallOf(&pb.AcceptLossRequest{}))
			runsUntil := s.Now() + pb.MaxTTL
			s.Run(Promptly)
			meanwhile(s)
			s.Run(runsUntil - s.Now() - time.Second)
			s.isRefused("early", "long")
			s.Run(2 * Promptly)
			s.acquire(s.join("next", nil), "long")
		})
	}
}

func TestAShardWithACandidateStaysVacantUntilItsLossIsAccepted(t *testing.T) {
	s := newForkStory(t, 1)
	s.lose(losses["elections"])
	n := s.join("standby", nil)
	n.Do(func(h *holder.Node, now mono.Instant) { h.Stand(now, []*pb.Candidacy{{Shard: "lost"}}, nil) })
	s.Run(5 * time.Second)
	if l := s.insist(pb.CallOf(&pb.GetLeaseRequest{Shard: "lost", Explain: true})).GetLease(); l.Token != 0 || !strings.Contains(l.WhyUnled, "lost history") {
		t.Fatalf("the shard is {%v}", l)
	}
	s.acceptLoss(0)
	s.await("a grant", 15*time.Second, func() bool { return len(n.acting) > 0 })
}
