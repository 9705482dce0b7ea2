package state

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/mono"
	"tenure/internal/core/registry"
	"tenure/internal/core/wire"
)

// A scribbler makes up commands about so few nodes and shards that they keep meeting. Most fit the table that it is shown.
type scribbler struct {
	*rand.Rand
	table    *registry.Table
	stood    map[string][]*pb.Candidacy // Each node's last stand by name.
	requests uint64
	pausedAt uint64 // The revision of the last pause or resumption, which may have been refused.

	sponsoring *pb.SponsorRequest // The last that replaces no list, and its revision.
	listedAt   uint64
}

func (s *scribbler) sometimes() bool { return s.IntN(4) == 0 }
func (s *scribbler) node() string    { return fmt.Sprint("n", s.IntN(4)) }
func (s *scribbler) shard() string   { return fmt.Sprintf("%c%d", 'a'+s.IntN(2), s.IntN(3)) }
func (s *scribbler) prefix() string  { return s.shard()[:s.IntN(3)] }

func (s *scribbler) shards() (names []string) {
	for range 1 + s.IntN(4) {
		names = append(names, s.shard())
	}
	return slices.Compact(slices.Sorted(slices.Values(names)))
}

func (s *scribbler) incarnation(node string) uint64 {
	if n := s.table.NodeNamed(node); n != nil {
		return n.Incarnation
	}
	return 1
}

func (s *scribbler) date() *uint64 {
	if s.sometimes() {
		return new(s.table.Revision() - min(s.table.Revision(), s.Uint64N(30)))
	}
	return new(s.table.Revision())
}

func (s *scribbler) tokens(shards []string) (tokens []uint64) {
	for _, shard := range shards {
		tokens = append(tokens, s.table.Lease(shard).Token)
	}
	return tokens
}

func (s *scribbler) stand(node string) *pb.StandRequest {
	r := &pb.StandRequest{Node: node, Incarnation: s.incarnation(node), RequestId: s.requests}
	switch s.IntN(8) {
	case 0:
		r.WithdrawAll = true
	case 1, 2, 3:
		r.AsBefore = pb.DigestOf(s.stood[node])
	case 4:
		r.Withdrawn = s.shards()
	default:
		for _, shard := range s.shards() {
			c := &pb.Candidacy{Shard: shard, Priority: s.Int32N(2), Unfit: s.IntN(8) == 0}
			if s.sometimes() {
				c.MaxLag = new(s.Uint64N(2))
			}
			r.Candidacies = append(r.Candidacies, c)
		}
		if s.sometimes() {
			r.Withdrawn, r.Restarted = s.shards(), s.shards()
		}
		s.stood[node] = r.Candidacies
	}
	return r
}

func (s *scribbler) call() proto.Message {
	s.requests++
	node, l, some := s.node(), s.table.Lease(s.shard()), s.shards()
	incarnation, ttl := s.incarnation(node), durationpb.New(pb.MinTTL)
	switch s.IntN(31) {
	case 0, 1, 2:
		return &pb.RegisterRequest{Node: node, Zone: s.prefix(), Address: s.shard(), Generation: s.Uint64N(3), Berth: s.Uint64N(4), RequestId: s.requests, IfNoneSince: s.date()}
	case 3:
		return &pb.DeregisterRequest{Node: node, Incarnation: incarnation, Release: &pb.DeregisterRequest_ReleaseAll{ReleaseAll: s.sometimes()}}
	case 4, 5:
		return &pb.AcquireRequest{Shard: l.Shard, Node: node, Incarnation: incarnation, Ttl: ttl, RequestId: s.requests}
	case 6, 7:
		return &pb.AcceptRequest{Shards: some, Node: node, Incarnation: incarnation, Ttl: ttl, RequestId: s.requests}
	case 8:
		return &pb.ReleaseRequest{Shard: l.Shard, Token: l.Token, Node: l.Holder, Incarnation: s.incarnation(l.Holder)}
	case 9:
		return &pb.ReleaseManyRequest{Shards: some, Tokens: s.tokens(some), Node: node, Incarnation: incarnation}
	case 10:
		return &pb.MoveRequest{Shard: l.Shard, Node: node, IfNoneSince: s.date()}
	case 11:
		if s.sometimes() {
			return &pb.DrainRequest{Zone: l.Shard[:1], Undo: s.IntN(2) == 0, IfNoneSince: s.date()}
		}
		return &pb.DrainRequest{Node: node, Undo: s.IntN(2) == 0, IfNoneSince: s.date()}
	case 12:
		s.pausedAt = s.table.Revision() + 1
		if s.sometimes() {
			return &pb.PauseRequest{Prefix: s.prefix(), Duration: durationpb.New(time.Minute), IfNoneSince: s.date()}
		}
		return &pb.ResumeRequest{Prefix: s.prefix(), IfNoneSince: s.date()}
	case 13:
		if s.sometimes() {
			return &pb.RetireRequest{Shards: some[:1], KeepMetadata: true, IfNoneSince: s.date()}
		} else if s.sometimes() {
			return &pb.RetireRequest{Shards: some[:1], Erase: []*pb.Keys{{Keys: []string{"k"}}}, IfNoneSince: s.date()}
		}
		return &pb.RetireRequest{Shards: []string{l.Shard}, Undo: true, IfNoneSince: s.date()}
	case 14:
		return &pb.ForgetRequest{Node: node, IfNoneSince: s.date()}
	case 15:
		return &pb.PutRequest{Shard: l.Shard, Token: l.Token, Node: l.Holder, Incarnation: s.incarnation(l.Holder), Key: "k", Value: []byte(node), RequestId: s.requests}
	case 24:
		return &pb.RebuiltRequest{Node: node, Prefix: s.prefix(), IfNoneSince: s.date()}
	case 25:
		return &pb.FollowsRequest{Node: node, Incarnation: incarnation, Shards: some, Tokens: s.tokens(some)}
	case 26:
		return &pb.PolicyRequest{Policy: &pb.Policy{Prefix: s.prefix(), Ordered: true}, Remove: s.sometimes(), IfNoneSince: s.date()}
	case 27:
		return &pb.AcceptShardLossRequest{Shards: []string{l.Shard}, Heirs: []string{node}, IfNoneSince: s.date()}
	case 28, 29, 30:
		if s.sponsoring == nil || s.IntN(2) == 0 {
			s.sponsoring = &pb.SponsorRequest{Node: l.Holder, Incarnation: s.incarnation(l.Holder), Tokens: append(s.tokens(some), l.Token), ListedAt: make([]uint64, len(some)+1)}
			s.listedAt = s.table.Revision() + 1
			return s.sponsoring
		}
		again := proto.CloneOf(s.sponsoring)
		again.ListedAt[len(again.ListedAt)-1] = s.listedAt
		return again
	}
	return s.stand(node)
}

func (s *scribbler) command() *wire.Command {
	node, l := s.node(), s.table.Lease(s.shard())
	switch s.IntN(42) {
	case 0, 1:
		return &wire.Command{Kind: &wire.Command_Suspect{Suspect: &wire.Suspect{Node: node, Incarnation: s.incarnation(node), RemainingNs: 1, AsOf: s.table.Revision()}}}
	case 2:
		return &wire.Command{Kind: &wire.Command_Clear{Clear: &wire.Clear{Node: node}}}
	case 3, 4:
		return &wire.Command{Kind: &wire.Command_Expire{Expire: &wire.Expire{Node: l.Holder, Tokens: []uint64{l.Token}}}}
	case 5:
		return &wire.Command{Kind: &wire.Command_Revoke{Revoke: &wire.Revoke{Node: l.Holder, Tokens: []uint64{l.Token}, Late: s.sometimes(), HolderStopped: s.sometimes()}}}
	case 6:
		return &wire.Command{Kind: &wire.Command_Evict{Evict: &wire.Evict{Nodes: []string{node}, Forget: s.sometimes(), OnlyKept: s.sometimes()}}}
	case 8:
		return &wire.Command{Kind: &wire.Command_EndUnconfirmed{EndUnconfirmed: &wire.EndUnconfirmed{Nodes: []string{node}}}}
	case 9:
		pin := &wire.Pin{AsOf: s.pausedAt, Shards: []*wire.Pin_Shard{{Name: l.Shard, Node: node}}}
		return &wire.Command{Kind: &wire.Command_Pin{Pin: pin}}
	case 7, 36, 37, 38:
		news := &wire.Reported_Shard{
			Name: l.Shard, Token: uint64(s.table.Shard(s.table.ShardNamed(l.Shard)).LastToken()), Occasion: wire.Reported_Shard_Occasion(s.IntN(6)),
			Kind: wire.PositionKind(s.IntN(4)), Epoch: l.Token, Offset: s.Uint64N(9), ReadAt: *s.date(),
		}
		if s.sometimes() {
			news.MaxLag = new(s.Uint64N(2))
		} else if s.sometimes() {
			news.Quorum, news.IfNoneSince = &pb.Quorum{Members: []string{node}, Copies: 1}, s.date()
		}
		return &wire.Command{Kind: &wire.Command_Reported{Reported: &wire.Reported{Node: node, Shards: []*wire.Reported_Shard{news}, Proven: s.shards(), ProvenAt: *s.date()}}}
	}
	cmd := &wire.Command{Kind: &wire.Command_Call{Call: pb.CallOf(s.call())}}
	for _, shard := range append(cmd.GetCall().GetAccept().GetShards(), cmd.GetCall().GetAcquire().GetShard()) {
		if shard != "" && s.IntN(2) == 0 {
			cmd.Choices = append(cmd.Choices, &wire.Choice{Shard: shard, Kind: wire.PositionKind(s.IntN(4)), Offset: 5, Parted: s.Uint64N(6), Covered: []string{s.node()}})
		}
	}
	return cmd
}

// One server stores each entry, and never restarts. Another has a different clock, stores now and then, and restarts from what it has stored.
func TestServersAgreeOnAnyCommandsWhereverTheyStoreAndRestart(t *testing.T) {
	for seed := range uint64(60) {
		steady, fitful := &server{t: t, disk: founded(t)}, &server{t: t, disk: founded(t)}
		steady.restart()
		fitful.restart()
		s := &scribbler{Rand: rand.New(rand.NewPCG(seed, 0)), table: steady.Leases, stood: map[string][]*pb.Candidacy{}}
		store := func(at *server) {
			_, err := at.storer.Store(at.disk, at.TakeUpdate())
			must(t, err)
		}
		for range 500 {
			cmd := s.command()
			e := &raftpb.Entry{Index: new(steady.Applied.Index + 1), Term: new(uint64(2)), Data: wire.Encode(&wire.Batch{Commands: []*wire.Command{cmd}, Rules: wire.Rules})}
			want, err := steady.Apply(0, e, false)
			must(t, err)
			got, err := fitful.Apply(mono.Instant(e.GetIndex())*mono.Instant(time.Second), e, false)
			must(t, err)
			if !proto.Equal(got[0], want[0]) {
				t.Fatalf("seed %d, entry %d: {%v} is answered with {%v} and with {%v}", seed, e.GetIndex(), cmd, want[0], got[0])
			}
			if store(steady); s.IntN(8) > 0 {
				continue
			}
			store(fitful)
			for _, key := range slices.Concat(slices.Sorted(maps.Keys(steady.disk)), slices.Sorted(maps.Keys(fitful.disk))) {
				if steady.disk[key] != fitful.disk[key] {
					t.Fatalf("seed %d, entry %d: record %q is stored as %q and as %q", seed, e.GetIndex(), key, steady.disk[key], fitful.disk[key])
				}
			}
			if s.IntN(2) == 0 {
				fitful.restart()
			}
		}
	}
}
