package placement

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/lease"
	"tenure/internal/core/mono"
	"tenure/internal/core/wire"
)

// A turmoil is a fleet with several shards, a slow log and a lossy network, in which something befalls a node or a shard at any step of an auction.
// Each holder writes to one standby at a time, for as long as its lease may last.
type turmoil struct {
	*fleet
	rng     *rand.Rand
	offsets map[[2]string]uint64 // By shard and node.
	offers  map[*Offer]*pb.AcceptRequest
	sent    map[uint64]bool // The rosters. One that is sent again may be out of date, as any late notice may.
	later   []delayed
	logged  []loggedAt
	request uint64
	calm    bool
	won     int // By offers.
}

type delayed struct {
	at mono.Instant
	do func()
}

type loggedAt struct {
	at  mono.Instant
	cmd *wire.Command
}

const turmoilTTL = 2 * time.Second

var turmoilShards, turmoilNodes = []string{"a", "b", "c", "d"}, []string{"n1", "n2", "n3"}

func newTurmoil(t *testing.T, seed uint64) *turmoil {
	u := &turmoil{fleet: newFleet(t), rng: rand.New(rand.NewPCG(seed, 1)), offsets: map[[2]string]uint64{}, sent: map[uint64]bool{}}
	u.newLeader()
	for _, node := range turmoilNodes {
		u.standFor(node, turmoilShards...)
	}
	return u
}

func (u *turmoil) newLeader() {
	u.elect()
	u.offers = map[*Offer]*pb.AcceptRequest{}
	u.chooser.UseRosters(u.now, u.rng.Uint64())
	for _, n := range u.leaderState.Nodes() {
		u.chooser.TakesRosters(u.now, n.ID, true)
	}
}

func (u *turmoil) propose(call *pb.Call, choices ...*wire.Choice) {
	cmd := &wire.Command{Kind: &wire.Command_Call{Call: call}}
	if len(choices) > 0 {
		cmd.Choices = choices
	}
	u.leaderState.Propose(cmd)
}

func (u *turmoil) standFor(node string, shards ...string) {
	r := &pb.StandRequest{Node: node, Incarnation: u.incarnation(node)}
	for _, shard := range shards {
		r.Candidacies = append(r.Candidacies, &pb.Candidacy{Shard: shard})
	}
	u.propose(pb.CallOf(r))
}

func (u *turmoil) after(most time.Duration, do func()) {
	u.later = append(u.later, delayed{u.now.Add(time.Duration(u.rng.Int64N(int64(most)))), do})
}

// carry takes a message from or to a node.
func (u *turmoil) carry(node string, arrive func()) {
	if !slices.Contains(u.silent, node) && (u.calm || u.rng.IntN(20) > 0) {
		u.after([]time.Duration{tick, 10 * tick, 60 * tick}[u.rng.IntN(3)], arrive)
	}
}

func (u *turmoil) step() {
	u.now = u.now.Add(tick)
	for _, n := range u.leaderState.Nodes() {
		if !slices.Contains(u.silent, n.Name) {
			u.leaderState.Renew(u.now, pb.CallOf(&pb.HeartbeatRequest{Node: n.Name, Incarnation: n.Incarnation, KeepAll: true}))
		}
	}
	u.write()
	arriving := u.later
	u.later = nil
	for _, each := range arriving {
		if each.at <= u.now {
			each.do()
		} else {
			u.later = append(u.later, each)
		}
	}
	u.leaderState.Sweep(u.now, false)
	u.chooser.Tick(u.now)
	u.chooser.TakeReady(u.now, u.award)
	u.chooser.TakeNotices(u.now, func(to lease.NodeID, notice *pb.Notice) {
		n := u.leaderState.Node(to)
		names := slices.Sorted(strings.FieldsSeq(notice.Roster.GetShards()))
		for i, shard := range names {
			if i > 0 && shard == names[i-1] || u.leaderState.Lease(shard).Token != 0 && !u.sent[notice.Roster.Id] {
				u.t.Fatalf("%s is sent %v, and the lease is %v", n.Name, notice, u.leaderState.Lease(shard))
			}
		}
		u.sent[notice.Roster.GetId()] = true
		u.carry(n.Name, func() { u.respond(n, notice) })
	})
	u.followLog()
}

func (u *turmoil) mayWrite(shard string) bool {
	s := u.leaderState.Shard(u.leaderState.ShardNamed(shard))
	return s.Token != 0 && u.now <= u.leaderState.Deadline(s)
}

// write gives a standby all that its holder has, and a little more.
func (u *turmoil) write() {
	shard := turmoilShards[u.rng.IntN(len(turmoilShards))]
	if holder := u.leaderState.Lease(shard).Holder; u.mayWrite(shard) {
		u.offsets[[2]string{shard, holder}]++
		u.offsets[[2]string{shard, u.anyNode()}] = u.offsets[[2]string{shard, holder}]
	}
}

func (u *turmoil) anyNode() string { return turmoilNodes[u.rng.IntN(len(turmoilNodes))] }

func (u *turmoil) respond(n *lease.Node, notice *pb.Notice) {
	accept := func() *pb.AcceptRequest {
		u.request++
		return &pb.AcceptRequest{Node: n.Name, Incarnation: n.Incarnation, Ttl: durationpb.New(turmoilTTL), RequestId: u.request}
	}
	offers := [2]*pb.Offer{{Roster: notice.Roster.GetId(), Kind: pb.Offer_ORDERED}, {Roster: notice.Roster.GetId(), Kind: pb.Offer_ORDERED}}
	for place, shard := range notice.Roster.Names() {
		offers[u.rng.IntN(6)/5].Add(pb.OfferedReading{Place: uint64(place), Position: u.offsets[[2]string{shard, n.Name}]})
	}
	for _, offer := range offers {
		if r := accept(); len(offer.Readings) > 0 {
			r.Offer = offer
			u.carry(n.Name, func() {
				if r.Incarnation == n.Incarnation {
					u.offers[u.chooser.TakeOffer(u.now, n, r)] = r
				}
			})
		}
	}
	incarnation := n.Incarnation
	for _, shard := range notice.Canvass {
		b := &pb.BidRequest_Bid{Shard: shard, CanvassedAt: notice.Revision, Ordered: true, Position: u.offsets[[2]string{shard, n.Name}]}
		u.carry(n.Name, func() {
			if n.Incarnation == incarnation {
				u.chooser.Bid(u.now, n, []*pb.BidRequest_Bid{b})
			}
		})
	}
	if r := accept(); len(notice.Invite) > 0 {
		r.Shards = notice.Invite
		u.carry(n.Name, func() {
			var choices []*wire.Choice
			r = u.leaderState.Narrow(u.now, r, func(shards []lease.ShardID, id lease.NodeID) (verdicts []bool) {
				verdicts, choices = u.chooser.Permits(u.now, shards, id)
				return verdicts
			})
			u.propose(pb.CallOf(r), choices...)
		})
	}
}

// award requires of each grant that the winner may have it, and that no replica which had a say is further.
func (u *turmoil) award(o *Offer) {
	r := u.offers[o]
	if !u.calm && u.rng.IntN(10) == 0 {
		u.chooser.Drop(o)
		return
	}
	var choices []*wire.Choice
	r.Shards, choices = u.chooser.Award(u.now, o)
	r.Offer = nil
	n := u.leaderState.NodeNamed(r.Node)
	for _, shard := range r.Shards {
		u.won++
		s := u.leaderState.Shard(u.leaderState.ShardNamed(shard))
		if s.Token != 0 || s.Successor != 0 || u.leaderState.Moving(shard) || u.leaderState.Draining(n) || !u.chooser.Eligible(u.now, s, s.Candidate(n.ID)) {
			u.t.Fatalf("%s is awarded %v", n.Name, u.chooser.Explainer().Explain(u.now, &pb.GetLeaseRequest{Shard: shard, Explain: true}))
		}
		for i, rival := range s.Candidates {
			if name := u.leaderState.NameOf(rival.Node); u.chooser.hasSay(u.now, s, &s.Candidates[i]) && u.offsets[[2]string{shard, name}] > u.offsets[[2]string{shard, n.Name}] {
				u.t.Fatalf("%s is awarded %s, and %s is further: %v", n.Name, shard, name, u.offsets)
			}
		}
	}
	u.propose(pb.CallOf(r), choices...)
}

func (u *turmoil) followLog() {
	at := u.now.Add(time.Duration(u.rng.IntN(4)*u.rng.IntN(8)) * tick)
	for _, cmd := range u.leaderState.TakeProposals() {
		u.logged = append(u.logged, loggedAt{at, cmd})
	}
	for ; len(u.logged) > 0 && u.logged[0].at <= u.now; u.logged = u.logged[1:] {
		u.leaderState.Apply(u.now, u.logged[0].cmd)
	}
	u.chooser.Changed(u.now, u.leaderState.TakeChanges())
}

func (u *turmoil) disturb() {
	node, shard := u.anyNode(), turmoilShards[u.rng.IntN(len(turmoilShards))]
	call := func(r *pb.StandRequest) {
		r.Node, r.Incarnation = node, u.incarnation(node)
		u.propose(pb.CallOf(r))
	}
	switch u.rng.IntN(11) {
	case 0:
		call(&pb.StandRequest{Withdrawn: []string{shard}})
		u.after(time.Second, func() { u.standFor(node, shard) })
	case 1:
		call(&pb.StandRequest{Candidacies: []*pb.Candidacy{{Shard: shard, Unfit: true}}})
		u.after(time.Second, func() { u.standFor(node, shard) })
	case 2:
		call(&pb.StandRequest{Restarted: []string{shard}})
	case 3:
		u.propose(pb.CallOf(&pb.RegisterRequest{Node: node, IfNoneSince: new(u.leaderState.Revision())}))
		u.after(time.Second, func() { u.standFor(node, turmoilShards...) })
	case 4:
		u.propose(pb.CallOf(&pb.DrainRequest{Node: node}))
		u.after(time.Second, func() { u.propose(pb.CallOf(&pb.DrainRequest{Node: node, Undo: true})) })
	case 5:
		u.propose(pb.CallOf(&pb.MoveRequest{Shard: shard, Node: node}))
	case 6:
		u.propose(pb.CallOf(&pb.PauseRequest{Prefix: shard, Duration: durationpb.New(time.Hour)}))
		u.after(time.Second, func() { u.propose(pb.CallOf(&pb.ResumeRequest{Prefix: shard})) })
	case 7:
		u.propose(pb.CallOf(&pb.RetireRequest{Shards: []string{shard}, IfNoneSince: new(u.leaderState.Revision())}))
		u.after(time.Second, func() { u.propose(pb.CallOf(&pb.RetireRequest{Shards: []string{shard}, Undo: true})) })
	case 8:
		if len(u.logged)+len(u.leaderState.Queued()) == 0 {
			u.newLeader()
		}
	case 9:
		u.chooser.TakesRosters(u.now, u.leaderState.NodeNamed(node).ID, false)
		u.after(time.Second, func() { u.chooser.TakesRosters(u.now, u.leaderState.NodeNamed(node).ID, true) })
	case 10:
		u.propose(pb.CallOf(&pb.PolicyRequest{Policy: &pb.Policy{NeverZones: []string{"far"}}}))
	}
}

func (u *turmoil) runFor(lasts time.Duration) {
	for end := u.now.Add(lasts); u.now < end; u.step() {
		if !u.calm && u.rng.IntN(120) == 0 {
			u.disturb()
		}
	}
}

func TestAuctionsKeepTheRuleAndComeToRestWhateverBefallsThem(t *testing.T) {
	won := 0
	const seeds = 100
	for seed := range uint64(seeds) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			u := newTurmoil(t, seed)
			for range 4 {
				u.runFor(time.Second)
				u.silent = []string{u.anyNode()}
				u.runFor(turmoilTTL + time.Duration(u.rng.IntN(120)-20)*tick)
				u.silent = nil
			}
			u.calm = true
			u.runFor(2 * time.Second)
			for _, node := range turmoilNodes {
				u.standFor(node, turmoilShards...)
			}
			u.runFor(15 * time.Second)
			for _, shard := range turmoilShards {
				if l := u.chooser.Explainer().Explain(u.now, &pb.GetLeaseRequest{Shard: shard, Explain: true}); l.Token == 0 {
					t.Errorf("a shard stays unled: %v", l)
				}
			}
			c := u.chooser
			left := c.auctions.count + c.vacancies.count + len(c.offers.all) - len(c.offers.free) + len(c.offers.held) + c.offers.closed.len()
			for _, n := range u.leaderState.Nodes() {
				left += len(c.lots[n.ID].all) + len(c.node(n.ID).rosters) + len(c.node(n.ID).offers)
			}
			if left != 0 || c.auctions.vacant != 0 || c.offers.inLog != 0 {
				t.Errorf("%d things are left; %d auctions count as vacant; the offers are %+v", left, c.auctions.vacant, c.offers)
			}
			won += u.won
		})
	}
	if won < seeds {
		t.Errorf("offers won only %d shards", won)
	}
}
