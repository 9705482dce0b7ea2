package store

import (
	"context"
	"fmt"
	"math/rand/v2"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"runtime/pprof"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/types/known/durationpb"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/mono"
	"tenure/internal/core/records"
	"tenure/internal/core/registry"
	"tenure/internal/core/state"
	"tenure/internal/core/succession"
	"tenure/internal/core/wire"
	"tenure/internal/process/hugepages"
	"tenure/internal/storage/disk/disktest"
)

const (
	zoneNodes, zones = 6667, 3
	fleetTTL         = 3 * time.Second
	commandsInEntry  = 8
)

// BenchmarkLargeFleet starts 2 million shards, each with a quorum of three, and then loses a zone. A leader does that, and a follower
// decodes and applies its log, and then restarts. Each figure is the loop's nanoseconds for a shard, but for the follower's store, which has a goroutine of its own in a server.
// Use -benchtime 1x. A profile has a label for each phase.
func BenchmarkLargeFleet(b *testing.B) {
	hugepages.Use(3 << 30)                           // As a server does.
	defer debug.SetGCPercent(debug.SetGCPercent(10)) // The heap has the whole log, so this is about a server's room for garbage.
	f := newLargeFleet(fleetShards, zoneNodes)
	var phases []*phase
	b.Run("leader", func(b *testing.B) {
		s := newTimedServer(b, "leader")
		f.play(s)
		phases = s.phases
		s.report(b)
	})
	b.Run("follower", func(b *testing.B) {
		s := newTimedServer(b, "follower")
		s.follow(phases)
		s.report(b)
		var restart time.Duration
		s.begin("restart", fleetShards)
		disktest.Must(b, s.store.Flush())
		s.timed(&restart, func() {
			_, err := state.Load(s.store.Bulk())
			disktest.Must(b, err)
		})
		b.ReportMetric(float64(restart)/fleetShards, "restart")
	})
}

// Candidacies and records are loaded by two goroutines at once, so this is worth running under the race detector.
func TestAFleetIsLoadedAsItWasStored(t *testing.T) {
	f, leader, follower := newLargeFleet(3000, 10), newTimedServer(t, "leader"), newTimedServer(t, "follower")
	f.play(leader)
	follower.follow(leader.phases)
	loaded, err := state.Load(follower.store.Bulk())
	disktest.Must(t, err)
	describe := func(table *registry.Table, shard string) string {
		id := table.ShardNamed(shard)
		return fmt.Sprint(table.Lease(shard), *table.Record(id), table.ReplicasOf(table.Shard(id)))
	}
	for _, shard := range f.shards {
		if got, want := describe(loaded.Leases, shard), describe(leader.Leases, shard); got != want {
			t.Fatalf("it has loaded %s, and the leader has %s", got, want)
		}
	}
}

// A largeFleet has each shard on a node of each zone, drawn at random. Its names are in the order in which the table first meets them.
type largeFleet struct {
	shards, nodes []string
	replicas      [][zones]int
}

func newLargeFleet(shards, zoneNodes int) *largeFleet {
	f, rng := &largeFleet{}, rand.New(rand.NewPCG(1, 2))
	for node := range zones * zoneNodes {
		f.nodes = append(f.nodes, fmt.Sprintf("node-%05d", node))
	}
	for shard := range shards {
		f.shards = append(f.shards, fmt.Sprintf("db%02d/shard-%d", shard%100, shard/100))
		f.replicas = append(f.replicas, [zones]int{zones * rng.IntN(zoneNodes), zones*rng.IntN(zoneNodes) + 1, zones*rng.IntN(zoneNodes) + 2})
	}
	return f
}

// each visits the nodes, with those shards for which one of the zones that pick returns has its replica there.
func (f *largeFleet) each(pick func(shard int) []int, visit func(node string, shards []int)) {
	byNode := make([][]int, len(f.nodes))
	for shard := range f.shards {
		for _, zone := range pick(shard) {
			byNode[f.replicas[shard][zone]] = append(byNode[f.replicas[shard][zone]], shard)
		}
	}
	for _, node := range rand.New(rand.NewPCG(3, 4)).Perm(len(f.nodes)) {
		if len(byNode[node]) > 0 {
			visit(f.nodes[node], byNode[node])
		}
	}
}

func (f *largeFleet) play(s *timedServer) {
	fleetShards := len(f.shards)
	lost := (fleetShards + zones - 1) / zones
	all := []int{0, 1, 2}
	firstHolder := func(shard int) []int { return all[shard%zones:][:1] }
	leaderState := s.Leases.TakeOffice(0)
	incarnation := func(node string) uint64 { return leaderState.NodeNamed(node).Incarnation }
	accept := func(node string, shards []int, request uint64) *wire.Command {
		r := &pb.AcceptRequest{Node: node, Incarnation: incarnation(node), Ttl: durationpb.New(fleetTTL), RequestId: request}
		for _, shard := range shards {
			r.Shards = append(r.Shards, f.shards[shard])
		}
		return command(pb.CallOf(r))
	}

	s.begin("register", fleetShards)
	for i, node := range f.nodes {
		s.propose(leaderState, command(pb.CallOf(&pb.RegisterRequest{Node: node, Zone: fmt.Sprint(i % zones), Address: fmt.Sprintf("10.0.%d.%d:5432", i/256, i%256)})))
	}
	s.commit(leaderState)

	s.begin("stand", fleetShards)
	f.each(func(int) []int { return all }, func(node string, shards []int) {
		r := &pb.StandRequest{Node: node, Incarnation: incarnation(node), RequestId: 1}
		for _, shard := range shards {
			r.Candidacies = append(r.Candidacies, &pb.Candidacy{Shard: f.shards[shard]})
		}
		s.propose(leaderState, command(pb.CallOf(r)))
	})
	s.commit(leaderState)

	s.begin("first", fleetShards)
	f.each(firstHolder, func(node string, shards []int) {
		cmd := accept(node, shards, 2)
		for _, shard := range shards {
			cmd.Choices = append(cmd.Choices, records.EncodeChoice(f.shards[shard], succession.Choice{Reading: succession.Reading{Kind: succession.Paired}, First: true}))
		}
		s.propose(leaderState, cmd)
	})
	s.commit(leaderState)

	s.begin("quorum", fleetShards)
	f.each(firstHolder, func(node string, shards []int) {
		m := &wire.Reported{Node: node}
		for _, shard := range shards {
			token, replicas := uint64(leaderState.Shard(leaderState.ShardNamed(f.shards[shard])).Token), f.replicas[shard]
			members := []string{f.nodes[replicas[0]], f.nodes[replicas[1]], f.nodes[replicas[2]]}
			slices.Sort(members) // As a leader logs them.
			m.Shards = append(m.Shards, &wire.Reported_Shard{
				Name: f.shards[shard], Token: token, Occasion: wire.Reported_Shard_MEASURED, Kind: wire.PositionKind(succession.Paired), Epoch: token, Offset: 1000,
				ReadAt: token, IfNoneSince: &token, Quorum: &pb.Quorum{Copies: 2, Members: members},
			})
		}
		s.propose(leaderState, &wire.Command{Kind: &wire.Command_Reported{Reported: m}})
	})
	s.commit(leaderState)

	sweepUntil := func(at time.Duration, done func() bool) {
		s.now = mono.Instant(at)
		for i, node := range f.nodes {
			if i%zones != 0 {
				leaderState.Renew(s.now, pb.CallOf(&pb.HeartbeatRequest{Node: node, Incarnation: incarnation(node), KeepAll: true}))
			}
		}
		for !done() {
			s.now++
			s.timed(&s.phase().loop, func() { leaderState.Sweep(s.now, false) })
			s.commit(leaderState)
		}
	}
	s.begin("suspect", lost)
	next := 0
	sweepUntil(fleetTTL/2, func() bool {
		for next < len(f.nodes) && leaderState.NodeNamed(f.nodes[next]).SuspectRemainingNs != 0 {
			next += zones
		}
		return next >= len(f.nodes)
	})

	s.begin("expire", lost)
	sweepUntil(fleetTTL+fleetTTL/10, func() bool { return leaderState.Leases() == fleetShards-lost })

	s.begin("accept", lost)
	f.each(func(shard int) []int {
		if shard%zones != 0 {
			return nil
		}
		return all[1+shard%2:][:1]
	}, func(node string, shards []int) { s.propose(leaderState, accept(node, shards, 3)) })
	s.commit(leaderState)
}

func command(c *pb.Call) *wire.Command { return &wire.Command{Kind: &wire.Command_Call{Call: c}} }

type phase struct {
	name         string
	shards       int
	log          []*raftpb.Entry
	loop, storer time.Duration
}

type timedServer struct {
	*state.Memory
	b          testing.TB
	role       string
	now        mono.Instant
	store      *Store // Only the follower writes to it.
	storer     *state.Storer
	phases     []*phase
	liveBefore [2]float64
	mostLive   float64
}

func newTimedServer(b testing.TB, role string) *timedServer {
	s := &timedServer{b: b, role: role, storer: state.NewStorer(), liveBefore: heapBytes()}
	var err error
	s.store, err = Create(disktest.On(vfs.Default), b.TempDir()+"/state")
	disktest.Must(b, err)
	b.Cleanup(func() { s.store.Close() })
	first := &pb.Configuration{ClusterId: "ours", Number: 1, Version: wire.Version, Servers: []*pb.Server{{Id: 1, Role: pb.Voter}}}
	disktest.Must(b, s.store.Update(func(w state.Writer) error { return state.Found(w, first) }))
	s.Memory, err = state.Load(s.store)
	disktest.Must(b, err)
	return s
}

func (s *timedServer) begin(name string, shards int) {
	runtime.GC()
	s.phases = append(s.phases, &phase{name: name, shards: shards})
}

func (s *timedServer) phase() *phase { return s.phases[len(s.phases)-1] }

func (s *timedServer) timed(total *time.Duration, work func()) {
	pprof.Do(context.Background(), pprof.Labels("role", s.role, "phase", s.phase().name), func(context.Context) {
		began := time.Now()
		work()
		*total += time.Since(began)
	})
}

func (s *timedServer) propose(leaderState *registry.LeaderState, cmd *wire.Command) {
	if leaderState.Propose(cmd); len(leaderState.Queued()) == commandsInEntry {
		s.commit(leaderState)
	}
}

func (s *timedServer) commit(leaderState *registry.LeaderState) {
	for commands := range slices.Chunk(leaderState.TakeProposals(), commandsInEntry) {
		batch := &wire.Batch{Rules: wire.Rules, Commands: commands}
		e := &raftpb.Entry{Index: new(s.Applied.Index + 1), Term: new(uint64(2)), Data: wire.Encode(batch)}
		s.phase().log = append(s.phase().log, e)
		s.apply(e, batch)
	}
}

func (s *timedServer) follow(phases []*phase) {
	for _, p := range phases {
		s.begin(p.name, p.shards)
		for _, e := range p.log {
			s.apply(e, nil)
		}
	}
}

// apply takes the batch if this server has proposed it.
func (s *timedServer) apply(e *raftpb.Entry, batch *wire.Batch) {
	var u *state.Update
	var err error
	s.timed(&s.phase().loop, func() {
		if batch != nil {
			_, err = s.ApplyBatch(s.now, e, batch, true)
		} else {
			_, err = s.Apply(s.now, e, false)
		}
		u = s.TakeUpdate()
	})
	disktest.Must(s.b, err)
	if batch == nil {
		s.mostLive = max(s.mostLive, lastMarked()[0])
		s.timed(&s.phase().storer, func() {
			disktest.Must(s.b, s.store.Update(func(w state.Writer) error {
				_, err := s.storer.Store(w, u)
				return err
			}))
		})
	}
}

func (s *timedServer) report(b *testing.B) {
	if last := s.Leases.Record(fleetShards); s.Leases.Leases() != fleetShards || !last.Quorum.Set() || last.Kind != succession.Paired {
		b.Fatalf("there are %d leases, and the last shard's record is %+v", s.Leases.Leases(), last)
	}
	b.ReportMetric(0, "ns/op")
	for _, p := range s.phases[1:] {
		b.ReportMetric(float64(p.loop)/float64(p.shards), p.name)
		if s.role == "follower" {
			b.ReportMetric(float64(p.storer)/float64(p.shards), "store-"+p.name)
		}
	}
	if after := heapBytes(); s.role == "follower" { // The leader's heap has the log too.
		b.ReportMetric((after[0]-s.liveBefore[0])/fleetShards, "live-B")
		b.ReportMetric((s.mostLive-s.liveBefore[0])/fleetShards, "most-live-B")
		b.ReportMetric((after[1]-s.liveBefore[1])/fleetShards, "scanned-B")
	}
	runtime.KeepAlive(s)
}

// heapBytes returns what is live, and how much of that the collector scans.
func heapBytes() [2]float64 {
	runtime.GC()
	return lastMarked()
}

func lastMarked() [2]float64 {
	heap := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/gc/scan/heap:bytes"}}
	metrics.Read(heap)
	return [2]float64{float64(heap[0].Value.Uint64()), float64(heap[1].Value.Uint64())}
}
