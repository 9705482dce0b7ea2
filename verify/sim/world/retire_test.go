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

// atEachVersion begins with the shard a written to and left.
func atEachVersion(t *testing.T, test func(p passerBy)) {
	t.Parallel()
	for _, version := range []uint32{wire.Oldest, wire.Version} {
		w := New(1)
		w.Replica.Build = &pb.Build{Oldest: wire.Oldest, Newest: version}
		p := passerBy{story: storyIn(t, w)}
		t.Log("at version", version)
		p.incarnation = p.gets(&pb.RegisterRequest{Node: "n"}, 0).GetRegister().Incarnation
		p.use("a")
		test(p)
	}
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

func (p passerBy) use(shard string) {
	for _, request := range p.take(shard) {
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
		late := p.retirement()
		requests := p.take("a")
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
