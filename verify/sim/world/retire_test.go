package world

import (
	"testing"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/wire"
)

// A passerBy holds shards for which nobody stands, so that they leave the table when it has done.
type passerBy struct {
	story
	incarnation uint64
}

func atEachVersion(t *testing.T, test func(p passerBy)) {
	t.Parallel()
	atVersion(t, wire.Oldest, test)
	atVersion(t, wire.Version, test)
}

// atVersion begins with the shard a written to and left.
func atVersion(t *testing.T, version uint32, test func(p passerBy)) {
	w := New(1)
	w.Replica.Build = &pb.Build{Oldest: wire.Oldest, Newest: version}
	p := passerBy{story: storyIn(t, w)}
	t.Log("at version", version)
	p.incarnation = p.gets(&pb.RegisterRequest{Node: "n"}, 0).GetRegister().Incarnation
	p.use("a")
	test(p)
}

func (p passerBy) gets(request proto.Message, want pb.Reason) *pb.Answer {
	p.t.Helper()
	a := p.ask(p.Leader(), pb.CallOf(request))
	if a.GetRefusal().GetReason() != want {
		p.t.Fatalf("{%v} is answered {%v}, want %v", request, a, want)
	}
	return a
}

// take acquires a shard, and returns a write and a release.
func (p passerBy) take(shard string) []proto.Message {
	p.gets(&pb.AcquireRequest{Node: "n", Incarnation: p.incarnation, Shard: shard, Ttl: durationpb.New(time.Minute)}, 0)
	token := p.gets(&pb.GetLeaseRequest{Shard: shard}, 0).GetLease().Token
	return []proto.Message{
		&pb.PutRequest{Node: "n", Incarnation: p.incarnation, Shard: shard, Token: token, Key: "k"},
		&pb.ReleaseRequest{Node: "n", Incarnation: p.incarnation, Shard: shard, Token: token},
	}
}

func (p passerBy) use(shard string) { p.all(p.take(shard)) }

func (p passerBy) all(requests []proto.Message) {
	for _, request := range requests {
		p.gets(request, 0)
	}
}

func (p passerBy) retirement() *pb.RetireRequest {
	return &pb.RetireRequest{Shards: []string{"a"}, IfNoneSince: p.revision()}
}

func dry(r *pb.RetireRequest, more ...string) *pb.RetireRequest {
	return &pb.RetireRequest{Shards: append(r.Shards, more...), IfNoneSince: r.IfNoneSince, DryRun: true}
}

func TestARetirementSparesAShardThatIsUsedAndLeftAfterItsCheck(t *testing.T) {
	atEachVersion(t, func(p passerBy) {
		late := p.retirement()
		p.gets(dry(late), 0)
		p.use("a")
		p.gets(late, pb.Reason_TOO_OLD)
		p.gets(dry(late), pb.Reason_TOO_OLD)
		p.gets(dry(late, "mistyped"), pb.Reason_TOO_OLD)
		p.use("a")
		p.gets(p.retirement(), 0)
	})
}

func TestARetirementSparesAWriteThatIsJustAheadOfItInTheLog(t *testing.T) {
	atEachVersion(t, func(p passerBy) {
		requests := p.take("a")
		late := p.retirement()
		for _, server := range p.Servers {
			server.SlowSyncs(Range{50 * time.Millisecond, 50 * time.Millisecond})
		}
		for _, request := range requests {
			p.Leader().Call(pb.CallOf(request), func(*pb.Answer) {})
			p.Run(5 * time.Millisecond)
		}
		if p.ask(p.Leader(), pb.CallOf(late)).GetRefusal() == nil {
			t.Error("the shard is retired")
		}
	})
}

func TestALateRetirementIsRefusedAfterEveryServerHasRestarted(t *testing.T) {
	atEachVersion(t, func(p passerBy) {
		late := p.retirement()
		p.use("a")
		p.Run(time.Minute)
		for _, server := range p.Servers {
			server.Crash()
			server.Start()
		}
		p.Run(time.Minute)
		p.gets(late, pb.Reason_TOO_OLD)
		p.gets(p.retirement(), 0)
	})
}

func TestLeasesOfOtherShardsOutdateNoRetirement(t *testing.T) {
	atEachVersion(t, func(p passerBy) {
		retirement := p.retirement()
		p.use("b")
		p.gets(retirement, 0)
		p.gets(retirement, 0)
	})
}

func TestARetirementSparesAShardThatWasHeldAtItsDate(t *testing.T) {
	atEachVersion(t, func(p passerBy) {
		requests := p.take("a")
		late := p.retirement()
		p.all(requests)
		p.gets(late, pb.Reason_TOO_OLD)
	})
}

func TestARetirementSparesAShardThatStaysInTheTable(t *testing.T) {
	atEachVersion(t, func(p passerBy) {
		late := p.retirement()
		p.gets(&pb.StandRequest{Node: "n", Incarnation: p.incarnation, Candidacies: []*pb.Candidacy{{Shard: "a"}}}, 0)
		p.gets(dry(late), pb.Reason_TOO_OLD)
	})
}

func TestEveryShardOfARetirementIsJudged(t *testing.T) {
	atEachVersion(t, func(p passerBy) {
		late := p.retirement()
		late.Shards = []string{"a", "b"}
		requests := p.take("b")
		p.gets(late, pb.Reason_HELD)
		p.all(requests)
		p.gets(late, pb.Reason_TOO_OLD)
	})
}

// forcing is the call with which --force ends the grants.
func forcing(r *pb.RetireRequest) *pb.RetireRequest {
	first := keeping(r)
	first.BeforeDeleting = true
	return first
}

func keeping(r *pb.RetireRequest) *pb.RetireRequest {
	return &pb.RetireRequest{Shards: r.Shards, IfNoneSince: r.IfNoneSince, KeepMetadata: true}
}

func TestALateRetirementUndoesNoLaterOneThatKeepsTheMetadata(t *testing.T) {
	atEachVersion(t, func(p passerBy) {
		late := p.retirement()
		p.use("b")
		p.gets(keeping(p.retirement()), 0)
		p.gets(late, pb.Reason_TOO_OLD)
		p.gets(keeping(late), 0)
		p.gets(late, pb.Reason_TOO_OLD)

		late = p.retirement()
		p.gets(&pb.RetireRequest{Shards: late.Shards, KeepMetadata: true}, 0)
		p.gets(late, pb.Reason_TOO_OLD)
		p.gets(p.retirement(), 0)
	})
}

func TestALateRetirementUndoesNoKeepingOfItsOwnDate(t *testing.T) {
	atEachVersion(t, func(p passerBy) {
		late := p.retirement()
		p.gets(keeping(p.retirement()), 0)
		p.gets(late, pb.Reason_TOO_OLD)
		p.gets(p.retirement(), 0)
	})
}

func TestALateRetirementUndoesNoKeepingThatIsJustAheadOfItInTheLog(t *testing.T) {
	atEachVersion(t, func(p passerBy) {
		late := p.retirement()
		for _, server := range p.Servers {
			server.SlowSyncs(Range{50 * time.Millisecond, 50 * time.Millisecond})
		}
		p.Leader().Call(pb.CallOf(keeping(late)), func(*pb.Answer) {})
		p.Run(5 * time.Millisecond)
		p.gets(late, pb.Reason_TOO_OLD)
	})
}

func TestAKeepingStopsAForcedRetirementAtEitherStep(t *testing.T) {
	atVersion(t, wire.Version, func(p passerBy) {
		forced := p.retirement()
		p.gets(forcing(forced), 0)
		p.gets(keeping(forced), 0)
		p.gets(forced, pb.Reason_TOO_OLD)
		p.gets(forcing(forced), pb.Reason_TOO_OLD)
		p.gets(forced, pb.Reason_TOO_OLD)
	})
}

func TestADeletionNeedsADateThatHasPassed(t *testing.T) {
	atEachVersion(t, func(p passerBy) {
		p.Run(time.Minute)
		for _, date := range []*uint64{nil, new(*p.revision() + 100)} {
			p.gets(&pb.RetireRequest{Shards: []string{"a"}, IfNoneSince: date}, pb.Reason_INVALID)
			p.gets(&pb.ForgetRequest{Node: "n", IfNoneSince: date}, pb.Reason_INVALID)
		}
		p.gets(&pb.RetireRequest{Shards: []string{"a"}, DryRun: true}, 0)
		p.gets(&pb.ForgetRequest{Node: "n", IfNoneSince: p.revision()}, 0)
	})
}

func TestALateRetirementSparesTheLastWritesOfAShardThatIsBeingSplit(t *testing.T) {
	atEachVersion(t, func(p passerBy) {
		requests := p.take("a")
		p.gets(keeping(p.retirement()), 0)
		late := p.retirement()
		p.all(requests)
		p.gets(late, pb.Reason_TOO_OLD)
		p.gets(p.retirement(), 0)
	})
}

func TestAForcedRetirementSparesALeaseThatBeganAfterItsDate(t *testing.T) {
	for name, ended := range map[string]bool{"ended": true, "running": false} {
		t.Run(name, func(t *testing.T) {
			atVersion(t, wire.Version, func(p passerBy) {
				late := p.retirement()
				if requests := p.take("a"); ended {
					p.all(requests)
				}
				p.gets(forcing(late), 0)
				p.gets(dry(late), pb.Reason_TOO_OLD)
				p.gets(late, pb.Reason_TOO_OLD)
			})
		})
	}
}

func TestAForcedRetirementOutlastsTheLeaseThatItFound(t *testing.T) {
	atVersion(t, wire.Version, func(p passerBy) {
		requests := p.take("a")
		forced := p.retirement()
		p.gets(forcing(forced), 0)
		p.gets(forced, pb.Reason_HELD)
		p.gets(&pb.TransferRequest{}, 0)
		p.await("a leader", Promptly, func() bool { return p.Leader() != nil })
		p.all(requests)
		p.gets(forcing(forced), 0) // A copy.
		p.gets(forced, 0)
		p.gets(forced, 0)
	})
}
