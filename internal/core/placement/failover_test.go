package placement

import (
	"context"
	"fmt"
	"math/rand/v2"
	"runtime"
	"runtime/pprof"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/codec"
	"tenure/internal/core/lease"
	"tenure/internal/core/mono"
	"tenure/internal/core/registry"
	"tenure/internal/core/wire"
	"tenure/internal/process/hugepages"
)

const failoverTTL = 3 * time.Second

// A failover is a leader whose fleet is in three zones, with a replica of every shard in each. Its nodes answer each notice at once,
// and it times only what the leader's loop would do.
type failover struct {
	now         mono.Instant
	leaderState *registry.LeaderState
	chooser     *Chooser
	dead        map[lease.NodeID]bool
	request     uint64
	tickedAt    mono.Instant

	mute       bool // No node answers a notice.
	fixedTurns bool // Each takes a millisecond, however long the processor needs.

	stands    [][]*pb.Candidacy // Each node's.
	yieldable map[uint64]string // The shards of the tokens that their holders will give up.
	asked     map[string]int    // How many shards notices have named, by the kind of question.

	inbox   [][]byte // Calls, as they arrive.
	notices []addressed
	offers  map[*Offer]*pb.AcceptRequest
	calls   int
	busy    time.Duration
	part    string // The label of the loop's work.
}

type addressed struct {
	to     lease.NodeID
	notice *pb.Notice
}

// newFailover begins as the first zone is lost. Each node had been granted its shards in one accept, and each shard has a quorum.
func newFailover(nodes, shards int) *failover {
	table := registry.NewTable(&wire.Head{Revision: uint64(nodes + shards + 1)})
	rng := rand.New(rand.NewPCG(1, 1))
	stands, holds := make([][]*pb.Candidacy, nodes), make([][]string, nodes)
	quorums := map[string]*pb.Quorum{}
	for shard := range shards {
		c, holder := &pb.Candidacy{Shard: fmt.Sprintf("orders/%03d/shard-%d", shard%1000, shard)}, rng.IntN(3)
		quorum := &pb.Quorum{Copies: 2}
		quorums[c.Shard] = quorum
		for zone := range 3 {
			n := zone*(nodes/3) + rng.IntN(nodes/3)
			quorum.Members = append(quorum.Members, fmt.Sprint("node-", n))
			if stands[n] = append(stands[n], c); zone == holder {
				holds[n] = append(holds[n], c.Shard)
			}
		}
	}
	var records []*wire.Shard
	for n := range nodes {
		node := table.LoadNode(&wire.Node{Name: fmt.Sprint("node-", n), Incarnation: uint64(n + 1), HeartbeatIntervalNs: int64(time.Second)})
		for _, shard := range holds[n] {
			records = append(records, &wire.Shard{Name: shard, Token: uint64(nodes + 1 + len(records)), Holder: node.Name, Incarnation: node.Incarnation, TtlNs: int64(failoverTTL)})
		}
	}
	rng.Shuffle(len(records), func(i, j int) { records[i], records[j] = records[j], records[i] })
	for _, record := range records {
		table.LoadShard(record)
	}
	for n, node := range table.Nodes() {
		for first := 0; first < len(stands[n]); first += 128 {
			table.LoadPage(&wire.CandidacyPage{Node: node.Name, Page: uint32(first / 128), Candidacies: stands[n][first:min(first+128, len(stands[n]))]})
		}
	}
	for _, record := range records {
		table.LoadRecord(&wire.History{Shard: record.Name, Kind: wire.PositionKind_PAIRED, KnownEpoch: record.Token, Quorum: quorums[record.Name], ReadAt: table.Revision()})
	}
	// Any sooner, the leader would take its start for an outage.
	f := &failover{now: mono.Instant(time.Second), dead: map[lease.NodeID]bool{}, stands: stands, asked: map[string]int{}, offers: map[*Offer]*pb.AcceptRequest{}}
	f.leaderState = table.TakeOffice(f.now)
	f.chooser = New(f.now, f.leaderState, func(lease.NodeID) bool { return true })
	return f
}

// runUntil lets the fleet's time pass as the loop works, and at least a millisecond for each turn.
func (f *failover) runUntil(done func() bool) {
	all := f.leaderState.Nodes()
	for beats := int(f.now.Sub(0) * time.Duration(len(all)) / time.Second); !done(); {
		for ; time.Duration(beats)*time.Second/time.Duration(len(all)) < f.now.Sub(0); beats++ {
			if n := all[beats*7919%len(all)]; !f.dead[n.ID] {
				f.leaderState.Renew(f.now, pb.CallOf(&pb.HeartbeatRequest{Node: n.Name, Incarnation: n.Incarnation, KeepAll: true}))
			}
		}
		before := f.busy
		if f.now.Sub(f.tickedAt) >= tick {
			f.tickedAt = f.now
			f.loop(func() {
				f.leaderState.Sweep(f.now, false)
				f.chooser.Tick(f.now)
			})
		}
		f.turn()
		if f.fixedTurns {
			before = f.busy
		}
		f.now = f.now.Add(min(max(f.busy-before, time.Millisecond), 100*time.Millisecond))
	}
}

// loop labels its work, so that `go tool pprof -tagfocus part=loop` shows nothing else.
func (f *failover) loop(work func()) {
	began := time.Now()
	pprof.Do(context.Background(), pprof.Labels("part", f.part), func(context.Context) { work() })
	f.busy += time.Since(began)
}

func (f *failover) turn() {
	calls := make([]*pb.Call, len(f.inbox))
	for i, encoded := range f.inbox {
		calls[i] = &pb.Call{}
		if err := codec.Decode(encoded, calls[i]); err != nil {
			panic(err)
		}
	}
	f.calls += len(calls)
	f.inbox, f.notices = f.inbox[:0], f.notices[:0]
	f.loop(func() {
		f.commit()
		for _, c := range calls {
			f.serve(c)
		}
		f.chooser.TakeReady(f.now, func(o *Offer) {
			r := f.offers[o]
			r.Offer = nil
			var choices []*wire.Choice
			r.Shards, choices = f.chooser.Award(f.now, o)
			f.propose(r, choices)
			delete(f.offers, o)
		})
		f.chooser.TakeNotices(f.now, func(to lease.NodeID, n *pb.Notice) { f.notices = append(f.notices, addressed{to, n}) })
	})
	for _, n := range f.notices {
		f.answer(f.leaderState.Node(n.to), n.notice)
	}
}

func (f *failover) commit() {
	commands := f.leaderState.TakeProposals()
	wire.Encode(&wire.Batch{Commands: commands})
	for entry := range slices.Chunk(commands, 16) {
		for _, cmd := range entry {
			f.leaderState.Apply(f.now, cmd)
		}
		f.chooser.Changed(f.now, f.leaderState.TakeChanges())
	}
}

func (f *failover) propose(r *pb.AcceptRequest, choices []*wire.Choice) {
	cmd := command(pb.CallOf(r))
	if len(choices) > 0 {
		cmd.Choices = choices
	}
	f.leaderState.Propose(cmd)
}

func (f *failover) serve(c *pb.Call) {
	switch r := c.GetAccept(); {
	case c.GetBid() != nil:
		f.chooser.Bid(f.now, f.leaderState.NodeNamed(c.GetBid().Node), c.GetBid().Bids)
	case r == nil:
		f.leaderState.Propose(command(c))
	case r.Offer != nil:
		f.offers[f.chooser.TakeOffer(f.now, f.leaderState.NodeNamed(r.Node), r)] = r
	case !f.leaderState.Repeats(c):
		var choices []*wire.Choice
		r = f.leaderState.Narrow(f.now, r, func(shards []lease.ShardID, n lease.NodeID) (verdicts []bool) {
			verdicts, choices = f.chooser.Permits(f.now, shards, n)
			return verdicts
		})
		f.propose(r, choices)
	}
}

func (f *failover) send(request proto.Message) {
	f.inbox = append(f.inbox, wire.Encode(pb.CallOf(request)))
}

// finalOffset is where a holder that yields stops. Its standbys are there at once.
const finalOffset = 4

func (f *failover) answer(n *lease.Node, notice *pb.Notice) {
	f.asked["canvass"] += len(notice.Canvass)
	f.asked["roster"] += strings.Count(notice.Roster.GetShards(), " ")
	f.asked["receiving"] += len(notice.Roster.GetReceiving())
	if f.dead[n.ID] || f.mute {
		return
	}
	if len(notice.Invite) > 0 {
		f.request++
		f.send(&pb.AcceptRequest{Node: n.Name, Incarnation: n.Incarnation, Shards: notice.Invite, Ttl: durationpb.New(failoverTTL), RequestId: f.request})
	}
	epochOf := func(shard string) uint64 {
		return uint64(f.leaderState.Shard(f.leaderState.ShardNamed(shard)).LastToken())
	}
	if notice.Roster != nil {
		offer := &pb.Offer{Roster: notice.Roster.Id, Kind: pb.Offer_PAIRED}
		for place, shard := range notice.Roster.Names() {
			offer.Add(pb.OfferedReading{Place: uint64(place), Epoch: epochOf(shard), Position: finalOffset + rand.N[uint64](4)})
		}
		f.request++
		f.send(&pb.AcceptRequest{Node: n.Name, Incarnation: n.Incarnation, Offer: offer, Ttl: durationpb.New(failoverTTL), RequestId: f.request})
	}
	bid := &pb.BidRequest{Node: n.Name}
	for _, shard := range notice.Canvass {
		bid.Bids = append(bid.Bids, &pb.BidRequest_Bid{Shard: shard, Epoch: new(epochOf(shard)), Position: finalOffset, CanvassedAt: notice.Revision})
	}
	release := &pb.ReleaseManyRequest{Node: n.Name, Incarnation: n.Incarnation, Why: pb.ReleaseRequest_PLANNED}
	for _, token := range notice.Yield {
		if shard := f.yieldable[token]; shard != "" {
			delete(f.yieldable, token)
			bid.Bids = append(bid.Bids, &pb.BidRequest_Bid{Shard: shard, Epoch: &token, Position: finalOffset, CanvassedAt: token, Last: true})
			release.Shards, release.Tokens = append(release.Shards, shard), append(release.Tokens, token)
		}
	}
	if len(bid.Bids) > 0 {
		f.send(bid)
	}
	if len(release.Shards) > 0 {
		f.send(release)
	}
}

func (f *failover) useRosters() {
	f.chooser.UseRosters(f.now, 1)
	for _, n := range f.leaderState.Nodes() {
		f.chooser.TakesRosters(f.now, n.ID, true)
	}
}

// kill returns how many leases the first so many nodes had.
func (f *failover) kill(nodes int) (leases int) {
	for _, n := range f.leaderState.Nodes()[:nodes] {
		f.dead[n.ID] = true
		leases += len(n.Held)
	}
	return leases
}

// BenchmarkFailover times the leader's loop for each shard of a lost zone, from its expiry to its grant, and gives how long the last would
// be unled if the loop had nothing else to do. The zone's leases run out over a second, or together as after an election.
// Nodes of an earlier build take no rosters, and answer by name. Use -benchtime 1x.
func BenchmarkFailover(b *testing.B) {
	hugepages.Use(1<<31 - 1) // As a server does.
	for _, size := range [][2]int{{3999, 120_000}, {19_998, 2_000_000}} {
		for _, how := range []string{"spread", "together", "by-name"} {
			b.Run(fmt.Sprint(size[1], "/", how), func(b *testing.B) {
				for b.Loop() {
					f := newFailover(size[0], size[1])
					if how != "by-name" {
						f.useRosters()
					}
					if how == "spread" {
						f.runUntil(func() bool { return f.now.Sub(0) > 2*time.Second })
					}
					f.loseZone(b)
				}
			})
		}
	}
}

func (f *failover) loseZone(b *testing.B) {
	lost, began, leases := f.kill(len(f.leaderState.Nodes())/3), f.now, f.leaderState.Leases()
	runtime.GC()
	f.busy, f.part = 0, "ahead"
	f.runUntil(func() bool { return f.leaderState.Leases() < leases })
	b.ReportMetric(float64(f.busy.Nanoseconds())/float64(lost), "ns/shard-ahead")
	f.part = "loop"
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	f.busy, f.calls = 0, 0
	f.runUntil(func() bool { return f.chooser.Progress(f.now).Filled >= uint64(lost) })
	runtime.ReadMemStats(&after)
	b.ReportMetric(f.now.Sub(began).Seconds(), "s-unled")
	b.ReportMetric(float64(f.busy.Nanoseconds())/float64(lost), "ns/shard")
	b.ReportMetric(float64(lost)/float64(f.calls), "grants/call")
	b.ReportMetric(float64(after.TotalAlloc-before.TotalAlloc)/float64(lost), "B/shard")
	b.ReportMetric(float64(before.HeapAlloc>>20), "MB-live")
}
