package state

import (
	"slices"
	"strings"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/types/known/durationpb"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/lease"
	"tenure/internal/core/succession"
	"tenure/internal/core/wire"
)

func (s *server) order(cmd *wire.Command) {
	s.commit(raftpb.EntryNormal, &wire.Batch{Rules: wire.Rules, Commands: []*wire.Command{cmd}})
}

// withEveryRecord returns a server that has one record of each kind, about the shard "a" or its only node, which has stopped.
func withEveryRecord(t *testing.T) *server {
	s, lag := newServer(t), new(uint64(7))
	s.do(
		s.put("k", "v", &pb.PutRequest{}),
		s.put(pb.IntentKey, "v", &pb.PutRequest{}),
		pb.CallOf(&pb.StandRequest{Node: "n1", Incarnation: s.incarnation, Candidacies: []*pb.Candidacy{{Shard: "a", MaxLag: lag}}}),
		pb.CallOf(&pb.PauseRequest{Prefix: "a", Duration: durationpb.New(time.Hour)}),
		pb.CallOf(&pb.DrainRequest{Node: "n1"}),
		pb.CallOf(&pb.PolicyRequest{Policy: &pb.Policy{Ordered: true}}),
		pb.CallOf(&pb.RetireRequest{Shards: []string{"old"}}),
	)
	s.order(&wire.Command{Kind: &wire.Command_Reported{Reported: &wire.Reported{Node: "n1", Shards: []*wire.Reported_Shard{{
		Name: "a", Token: s.token, Occasion: wire.Reported_Shard_MEASURED, Kind: wire.PositionKind_PAIRED, Epoch: s.token, Offset: 100, MaxLag: lag,
		Quorum: &pb.Quorum{Members: []string{"n1"}, Copies: 1}, IfNoneSince: new(s.token),
	}}}}})
	s.do(pb.CallOf(&pb.DeregisterRequest{Node: "n1", Incarnation: s.incarnation, Release: &pb.DeregisterRequest_ReleaseAll{ReleaseAll: true}}))
	s.restart()
	return s
}

// restore founds a cluster on what a backup has. A recovery writes the same records.
func (s *server) restore() {
	disk := mapStore{}
	must(s.t, ScanOutliving(s.disk, func(key, record []byte) bool {
		disk.Set(key, record)
		return Outlives(key)
	}))
	Seed(disk, s.Leases.Revision(), 1)
	must(s.t, Found(disk, &pb.Configuration{ClusterId: "new", Number: 1, Version: wire.Version, Servers: voters(1)}))
	s.disk = disk
	s.restart()
}

// journal/leases/fleet-details.md has this table.
func TestWhatEachKindOfRecordSurvives(t *testing.T) {
	kinds := map[string]func(*server) bool{
		"position": func(s *server) bool {
			r := s.Leases.Record(s.Leases.ShardNamed("a"))
			return r.Bounded && r.MaxLag == 7 && r.Known == succession.Position{Epoch: s.token, Offset: 100}
		},
		"quorum":     func(s *server) bool { return s.Leases.Record(s.Leases.ShardNamed("a")).Quorum.Has("n1") },
		"policy":     func(s *server) bool { return len(s.Leases.Policies()) == 1 },
		"metadata":   func(s *server) bool { return s.disk[string(appendMetaKey(nil, "a", "k"))] != "" },
		"promotion":  func(s *server) bool { return s.disk[string(appendMetaKey(nil, "a", pb.IntentKey))] != "" },
		"retirement": func(s *server) bool { return s.Leases.Retired("old") },
		"pause":      func(s *server) bool { return len(s.Leases.Pauses(0)) == 1 },
		"pin":        func(s *server) bool { return s.Leases.PinnedTo(s.Leases.Shard(s.Leases.ShardNamed("a"))) != 0 },
		"drain":      func(s *server) bool { return s.Leases.NodeNamed("n1") != nil && s.Leases.NodeNamed("n1").Drained },
	}
	evict := func(forget bool) func(*server) {
		return func(s *server) {
			s.order(&wire.Command{Kind: &wire.Command_Evict{Evict: &wire.Evict{Nodes: []string{"n1"}, Forget: forget}}})
		}
	}
	undo := pb.CallOf(&pb.RetireRequest{Shards: []string{"a"}, Undo: true})
	for event, c := range map[string]struct {
		befall func(*server)
		ends   string
	}{
		"nothing":                  {func(*server) {}, ""},
		"eviction":                 {evict(false), "pin"},
		"eviction of the name":     {evict(true), "pin drain"},
		"forget":                   {func(s *server) { s.do(pb.CallOf(&pb.ForgetRequest{Node: "n1"})) }, "pin drain"},
		"a split that is undone":   {func(s *server) { s.do(pb.CallOf(&pb.RetireRequest{Shards: []string{"a"}, KeepMetadata: true}), undo) }, ""},
		"retire and undo":          {func(s *server) { s.retire("a"); s.do(undo) }, "metadata"},
		"restore":                  {(*server).restore, "pause pin"},
		"two restores":             {func(s *server) { s.restore(); s.restore() }, "pause pin"},
		"retire, restore and undo": {func(s *server) { s.retire("a"); s.restore(); s.do(undo) }, "metadata pause pin"},
	} {
		s := withEveryRecord(t)
		c.befall(s)
		for _, when := range []string{event, event + " and a restart"} {
			for kind, has := range kinds {
				if want := !slices.Contains(strings.Fields(c.ends), kind); has(s) != want {
					t.Errorf("the %s survives %s: %v, want %v", kind, when, has(s), want)
				}
			}
			s.restart()
		}
	}
}

func TestAFloorAndADoubtOfFormat9SurviveARestore(t *testing.T) {
	for stopped, want := range map[bool]uint64{false: 0, true: 100} {
		s := newServer(t)
		learned := &wire.Learned_Shard{Name: "a", Token: s.token, Floor: 100, Final: stopped, Doubts: []*wire.Doubt{{Node: "n2", Beyond: 5}}}
		s.order(&wire.Command{Kind: &wire.Command_Learned{Learned: &wire.Learned{Shards: []*wire.Learned_Shard{learned}}}})
		s.restart()
		s.restore()
		if r := s.Leases.Record(s.Leases.ShardNamed("a")); r.Known.Offset != want || r.Final || r.ProvenTo("n2") != 5 {
			t.Errorf("the holder had stopped: %v, and the record is %+v", stopped, r)
		}
	}
}

func TestARestartDoesNotTakeLatenessForAnOperatorsRevocation(t *testing.T) {
	for late, want := range map[bool]lease.Ending{true: lease.TooLate, false: lease.Ousted} {
		s := newServer(t)
		s.do(pb.CallOf(&pb.StandRequest{Node: "n1", Incarnation: s.incarnation, Candidacies: []*pb.Candidacy{{Shard: "a"}}}))
		s.order(&wire.Command{Kind: &wire.Command_Revoke{Revoke: &wire.Revoke{Node: "n1", Tokens: []uint64{s.token}, Late: late}}})
		s.restart()
		s.order(&wire.Command{Kind: &wire.Command_Expire{Expire: &wire.Expire{Node: "n1", Tokens: []uint64{s.token}}}})
		if got := s.Leases.Shard(s.Leases.ShardNamed("a")).Ending; got != want {
			t.Errorf("the lease has ended as %v, want %v", got, want)
		}
	}
}
