package placement

import (
	"fmt"
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/lease"
	"tenure/internal/core/wire"
)

// A market is a fleet whose nodes answer each notice as the Go client would.
type market struct {
	*fleet
	positions map[string]int // By node. One that has none does not answer.
	unsure    map[string]uint64
	kind      pb.Offer_Kind
	request   uint64
	inbox     []addressed // What nodes have been told, and have yet to answer.
	offers    map[*Offer]*pb.AcceptRequest
	sent      map[string]int // How many notices have had a roster, a canvass or an invitation.
}

func newMarket(f *fleet, rosters bool) *market {
	m := &market{fleet: f, kind: pb.Offer_PAIRED, offers: map[*Offer]*pb.AcceptRequest{}, sent: map[string]int{}}
	if rosters {
		f.chooser.UseRosters(f.now, 7)
		for _, n := range f.leaderState.Nodes() {
			f.chooser.TakesRosters(f.now, n.ID, true)
		}
	}
	return m
}

func (m *market) suspect(node string) {
	m.silent = append(m.silent, node)
	m.commit(&wire.Command{Kind: &wire.Command_Suspect{Suspect: &wire.Suspect{Node: node, Incarnation: m.incarnation(node), RemainingNs: 1, AsOf: m.leaderState.Revision()}}})
}

func (m *market) expireAll(node string) {
	expire := &wire.Expire{Node: node}
	for _, id := range m.leaderState.NodeNamed(node).Held {
		expire.Tokens = append(expire.Tokens, uint64(m.leaderState.Shard(id).Token))
	}
	m.commit(&wire.Command{Kind: &wire.Command_Expire{Expire: expire}})
}

// trade runs for so long, and returns the holder of "a".
func (m *market) trade(lasts time.Duration) string {
	for end := m.now.Add(lasts); m.now < end; {
		m.now = m.now.Add(tick)
		for _, n := range m.leaderState.Nodes() {
			if !slices.Contains(m.silent, n.Name) {
				m.leaderState.Renew(m.now, pb.CallOf(&pb.HeartbeatRequest{Node: n.Name, Incarnation: n.Incarnation}))
			}
		}
		m.chooser.Tick(m.now)
		m.chooser.TakeNotices(m.now, func(to lease.NodeID, n *pb.Notice) {
			m.inbox = append(m.inbox, addressed{to, n})
			m.sent["roster"] += min(len(n.Roster.GetShards()), 1)
			m.sent["canvass"] += int(min(n.Vacant, 1))
			m.sent["invite"] += min(len(n.Invite), 1)
		})
		m.inbox = slices.DeleteFunc(m.inbox, func(each addressed) bool { return m.respond(m.leaderState.Node(each.to), each.notice) })
		m.chooser.TakeReady(m.now, func(o *Offer) {
			r := m.offers[o]
			if r.Incarnation != m.incarnation(r.Node) {
				m.chooser.Drop(o)
				return
			}
			var choices []*wire.Choice
			r.Shards, choices = m.chooser.Award(m.now, o)
			r.Offer = nil
			m.apply(pb.CallOf(r), choices...)
		})
		m.commit()
	}
	return m.leaderState.Lease("a").Holder
}

func (m *market) nextAccept(n *lease.Node) *pb.AcceptRequest {
	m.request++
	return &pb.AcceptRequest{Node: n.Name, Incarnation: n.Incarnation, Ttl: durationpb.New(pb.MaxTTL), RequestId: m.request}
}

func (m *market) respond(n *lease.Node, notice *pb.Notice) (answered bool) {
	position, answers := m.positions[n.Name]
	if !answers {
		return false
	}
	canvass, offer := notice.Canvass, &pb.Offer{Roster: notice.Roster.GetId(), Kind: m.kind}
	for place, shard := range notice.Roster.Names() {
		if position == declines || m.unsure[n.Name] != 0 {
			canvass = append(canvass, shard)
		} else {
			offer.Add(pb.OfferedReading{Place: uint64(place), Epoch: m.epochs[n.Name], Position: uint64(position)})
		}
	}
	if r := m.nextAccept(n); len(offer.Readings) > 0 {
		r.Offer = offer
		m.offers[m.chooser.TakeOffer(m.now, n, r)] = r
	}
	for _, shard := range canvass {
		b := &pb.BidRequest_Bid{Shard: shard, Decline: position == declines, Unsure: m.unsure[n.Name], CanvassedAt: notice.Revision, Ordered: m.kind == pb.Offer_ORDERED}
		if b.Position = uint64(max(position, 0)); m.kind == pb.Offer_PAIRED {
			b.Epoch = new(m.epochs[n.Name])
		} else if m.kind == pb.Offer_KIND_NONE && !b.Decline {
			b.Position, b.CanvassedAt = 0, 0
		}
		m.chooser.Bid(m.now, n, []*pb.BidRequest_Bid{b})
	}
	if r := m.nextAccept(n); len(notice.Invite) > 0 {
		var choices []*wire.Choice
		r.Shards = notice.Invite
		r = m.leaderState.Narrow(m.now, r, func(shards []lease.ShardID, id lease.NodeID) (verdicts []bool) {
			verdicts, choices = m.chooser.Permits(m.now, shards, id)
			return verdicts
		})
		m.apply(pb.CallOf(r), choices...)
	}
	return true
}

// doomed is a market in which n1 holds "a" under a quorum of two in three, and has just been suspected.
func doomed(t *testing.T) *market {
	m := newMarket(synchronous(t), true)
	m.suspect("n1")
	m.trade(time.Second)
	return m
}

func (m *market) hasSent(rosters, canvasses, invitations int) {
	m.t.Helper()
	if want := map[string]int{"roster": rosters, "canvass": canvasses, "invite": invitations}; fmt.Sprint(m.sent) != fmt.Sprint(want) {
		m.t.Errorf("the notices were %v, want %v", m.sent, want)
	}
}

func (m *market) ends(holder string, within time.Duration) {
	m.t.Helper()
	if got := m.trade(within); got != holder {
		m.t.Fatalf("the holder is %q, want %q; %s", got, holder, m.explain().WhyUnled)
	}
}

func TestALostHoldersShardIsGrantedInOneRoundTripAndNobodyIsReadBefore(t *testing.T) {
	m := doomed(t)
	if a := m.chooser.auctions.at(m.leaderState.ShardNamed("a")); a == nil || len(m.sent) > 0 || m.chooser.Progress(m.now).Unled != 0 {
		t.Fatalf("the auction is %+v, and the notices were %v", a, m.sent)
	}
	m.expireAll("n1")
	m.positions = map[string]int{"n2": 20, "n3": 21}
	m.ends("n3", tick)
	m.hasSent(2, 0, 0)
	if m.trade(time.Second); m.chooser.auctions.count != 0 || len(m.chooser.offers.free) != len(m.chooser.offers.all) {
		t.Errorf("there are still %d auctions, and the offers are %+v", m.chooser.auctions.count, m.chooser.offers)
	}
}

func TestNobodyIsReadUntilTheLogHasEndedTheLease(t *testing.T) {
	m := doomed(t)
	m.trade(time.Minute)
	if len(m.sent) > 0 {
		t.Fatalf("while the shard was still shown as held, the notices were %v", m.sent)
	}
	m.positions = map[string]int{"n2": 20, "n3": 21}
	m.expireAll("n1")
	m.ends("n3", 2*tick)
	m.hasSent(2, 0, 0)
}

func TestAHolderThatIsHeardAgainLeavesNothingToBeAskedLater(t *testing.T) {
	m := doomed(t)
	m.silent = nil
	m.commit(&wire.Command{Kind: &wire.Command_Clear{Clear: &wire.Clear{Node: "n1"}}})
	m.stand(&pb.Candidacy{Shard: "b"}, "n2", "n3")
	m.now = m.now.Add(gatherTime)
	m.trade(tick)
	for _, each := range m.inbox {
		if shards := each.notice.Roster.GetShards(); shards != "b " {
			t.Errorf("a roster has %q", shards)
		}
	}
	m.hasSent(2, 0, 0)
}

func TestWhatChangesWhileTheTTLRunsDownCountsInTheChoice(t *testing.T) {
	for name, change := range map[string]func(*market){
		"a node restarts":    func(m *market) { m.restart("n2") },
		"a replica restarts": func(m *market) { m.restartReplica("n2") },
		"a node dies":        func(m *market) { m.suspect("n2") },
		"a node withdraws":   func(m *market) { m.withdraw("n2"); m.positions["n2"] = declines },
		"a pause begins":     func(m *market) { m.pause() },
	} {
		for _, early := range []bool{true, false} {
			t.Run(fmt.Sprint(name, early), func(t *testing.T) {
				m := doomed(t)
				m.positions = map[string]int{"n2": 0, "n3": 21}
				if !early {
					m.expireAll("n1")
				}
				if change(m); early {
					m.expireAll("n1")
				}
				m.ends("", 20*time.Second)
			})
		}
	}
}

func TestAShardIsAuctionedThoughItsHolderIsSuspectedOnlyAsItsLeaseEnds(t *testing.T) {
	m := newMarket(synchronous(t), true)
	m.suspect("n1")
	m.expireAll("n1")
	m.positions = map[string]int{"n2": 20, "n3": 21}
	m.ends("n3", 2*tick)
	m.hasSent(2, 0, 0)
}

func TestAHolderThatComesBackDoesNotHaveAnAuctionWithAQuorumBeginAgain(t *testing.T) {
	m := doomed(t)
	m.expireAll("n1")
	m.positions = map[string]int{"n2": 20}
	m.trade(tick)
	m.silent = nil
	m.apply(pb.CallOf(&pb.RegisterRequest{Node: "n1", IfNoneSince: new(m.leaderState.Revision())}))
	m.trade(tick)
	m.confirm("n1", "a")
	m.positions["n3"] = 21
	m.ends("n3", 2*tick)
	m.hasSent(2, 0, 0)
}

func TestAnOfferCountsNoMoreOnceItsNodeHasRestarted(t *testing.T) {
	m := doomed(t)
	m.expireAll("n1")
	m.positions = map[string]int{"n2": 20}
	m.trade(tick)
	m.comeBack("n2")
	m.confirm("n2", "a")
	m.positions["n3"] = 21
	m.ends("", 10*time.Second)
}

func TestAShardWithAQuorumIsAuctionedBesideAMemberThatHasYetToConfirm(t *testing.T) {
	m := newMarket(synchronous(t), true)
	m.comeBack("n1")
	m.expireAll("n1")
	m.positions = map[string]int{"n2": 20, "n3": 21}
	m.ends("n3", 2*tick)
	m.hasSent(2, 0, 0)
}

func TestAPositionThatIsLoggedWithTheExpiryMustBeReached(t *testing.T) {
	m := doomed(t)
	s := m.leaderState.Shard(m.leaderState.ShardNamed("a"))
	final := &wire.Reported_Shard{Name: "a", Token: uint64(s.Token), Occasion: wire.Reported_Shard_FINAL, Kind: wire.PositionKind_PAIRED, Epoch: uint64(s.Token), Offset: 30}
	m.leaderState.Report(&wire.Reported{Node: "n1", Shards: []*wire.Reported_Shard{final}})
	m.expireAll("n1")
	m.positions = map[string]int{"n2": 20, "n3": 21}
	m.ends("", 10*time.Second)
}

func TestAnOfferWinsNothingThatTheRuleWouldRefuse(t *testing.T) {
	for name, spoil := range map[string]func(*market){
		"both are short":  func(m *market) { m.positions = map[string]int{"n2": 8, "n3": 9} },
		"a foreign epoch": func(m *market) { m.epochs["n3"] = 1 << 40 },
		"bare numbers":    func(m *market) { m.kind = pb.Offer_BARE },
		"no positions":    func(m *market) { m.kind = pb.Offer_KIND_NONE },
		"one declines":    func(m *market) { m.positions["n2"] = declines },
		"one is mute":     func(m *market) { delete(m.positions, "n2") },
	} {
		t.Run(name, func(t *testing.T) {
			m := doomed(t)
			m.positions = map[string]int{"n2": 20, "n3": 21}
			spoil(m)
			m.expireAll("n1")
			m.ends("", 10*time.Second)
		})
	}
}

func TestAMemberThatIsUnsureWinsByItsLeastAndAnswersWithItsMost(t *testing.T) {
	for other, holder := range map[int]string{19: "n2", 20: "n2", 21: "", 24: "", 25: "n3"} {
		m := doomed(t)
		m.positions, m.unsure = map[string]int{"n2": 20, "n3": other}, map[string]uint64{"n2": 5}
		m.expireAll("n1")
		m.ends(holder, 10*time.Second)
	}
}

func TestAShardThatWaitsBesideAnUnsureMemberSaysSo(t *testing.T) {
	m := doomed(t)
	m.expireAll("n1")
	m.silent = nil
	m.restart("n1")
	m.positions, m.unsure = map[string]int{"n1": 0, "n2": 20, "n3": 21}, map[string]uint64{"n2": math.MaxUint64}
	if m.ends("", 10*time.Second); !strings.Contains(m.explain().WhyUnled, "n2 cannot tell how far") {
		t.Error(m.explain().WhyUnled)
	}
}

func TestAnOfferThatHasWonSomeWaitsOnlyBrieflyForTheRestAndIsAskedAgain(t *testing.T) {
	f := paired(t)
	f.acquire("n1", "b")
	f.stand(&pb.Candidacy{Shard: "b"}, "n1", "n2")
	m := newMarket(f, true)
	m.suspect("n1")
	m.expireAll("n1")
	m.kind, m.positions = pb.Offer_ORDERED, map[string]int{"n2": 20}
	if m.ends("", 2*offerPatience); m.leaderState.Lease("b").Holder != "n2" {
		t.Fatal("one slow candidate keeps another shard unled")
	}
	m.positions["n3"] = 19
	m.ends("n2", 2*tick)
	m.hasSent(3, 0, 0)
}

func TestARosterThatIsLostIsSentAgain(t *testing.T) {
	m := doomed(t)
	m.expireAll("n1")
	m.trade(tick)
	m.inbox, m.positions = nil, map[string]int{"n2": 20, "n3": 19}
	m.ends("n2", repeatEvery+2*tick)
	m.hasSent(4, 0, 0)
}

func TestANodeThatTakesNoRostersIsCanvassedByName(t *testing.T) {
	m := doomed(t)
	m.chooser.TakesRosters(m.now, m.leaderState.NodeNamed("n3").ID, false)
	m.expireAll("n1")
	m.positions = map[string]int{"n2": 20, "n3": 21}
	m.ends("n3", 2*tick)
	m.hasSent(0, 2, 1)
}

func TestWhatAnOfferHasWonAndTheLogHasNotGrantedIsAuctionedAgain(t *testing.T) {
	m := doomed(t)
	m.expireAll("n1")
	m.trade(tick)
	m.positions = map[string]int{"n2": 20, "n3": 21}
	m.inbox = slices.DeleteFunc(m.inbox, func(each addressed) bool { return m.respond(m.leaderState.Node(each.to), each.notice) })
	m.chooser.TakeReady(m.now, m.chooser.Drop)
	m.ends("n3", 3*tick)
}

func TestAnOfferIsTakenOnceAndOnlyForItsRoster(t *testing.T) {
	m := doomed(t)
	m.expireAll("n1")
	m.trade(tick)
	n, id := m.leaderState.Node(m.inbox[0].to), m.inbox[0].notice.Roster.Id
	take := func(roster uint64, places ...uint64) bool {
		r := m.nextAccept(n)
		r.Offer = &pb.Offer{Roster: roster, Kind: pb.Offer_PAIRED}
		for _, place := range places {
			r.Offer.Add(pb.OfferedReading{Place: place})
		}
		return m.chooser.TakeOffer(m.now, n, r) != nil
	}
	if take(id+100, 0) || take(m.inbox[1].notice.Roster.Id, 0) || take(id, 1) || take(id, 0, 0) || !take(id, 0) || take(id, 0) {
		t.Error("an offer was taken that answers no open question, or the right one was not")
	}
}

// randomMarket makes the same history from a seed whether or not it has rosters. It ends as the holder is suspected.
func randomMarket(t *testing.T, seed uint64, rosters bool) *market {
	rng, f := rand.New(rand.NewPCG(seed, 0)), paired(t)
	chance := func(percent int) bool { return rng.IntN(100) < percent }
	nodes, kind := []string{"n1", "n2", "n3"}, pb.Offer_Kind(rng.IntN(4))
	if chance(50) {
		kind, nodes = pb.Offer_PAIRED, append(nodes, "n4")
		f.apply(pb.CallOf(&pb.RegisterRequest{Node: "n4", Zone: "far"}))
		f.stand(&pb.Candidacy{Shard: "a"}, "n4")
		f.store("n4")
		if refusal := f.set(f.quorumOf(1+rng.Uint32N(3), nodes[:3+rng.IntN(2)]...), 10); refusal != nil {
			t.Fatal(refusal)
		}
	}
	m := newMarket(f, rosters)
	m.kind, m.positions = kind, map[string]int{}
	for _, node := range nodes[1:] {
		candidacy := &pb.Candidacy{Shard: "a", Priority: rng.Int32N(2), Unfit: chance(5)}
		if chance(5) {
			candidacy.MaxLag = new(uint64(2))
		}
		switch m.stand(candidacy, node); {
		case chance(5):
			m.restart(node)
		case chance(10):
			m.comeBack(node)
			m.apply(pb.CallOf(&pb.StandRequest{Node: node, Incarnation: m.incarnation(node), AsBefore: pb.DigestOf([]*pb.Candidacy{candidacy})}))
		case chance(5):
			m.restartReplica(node)
		case chance(8):
			m.apply(pb.CallOf(&pb.DrainRequest{Node: node}))
		case chance(10):
			m.suspect(node)
		case chance(3):
			m.epochs[node] += uint64(rng.IntN(3)) - 1
		}
		if m.positions[node] = 9 + rng.IntN(4); chance(4) {
			m.positions[node] = declines
		}
	}
	if chance(10) {
		m.apply(pb.CallOf(&pb.PolicyRequest{Policy: []*pb.Policy{{PreferZone: "far"}, {NeverZones: []string{"far"}}, {Ordered: true}}[rng.IntN(3)]}))
	}
	m.trade(time.Duration(rng.IntN(3)) * time.Second / 2)
	if chance(10) {
		m.leaderState.NoteOutage(lease.Absence{Ended: m.now, Length: time.Second})
	}
	if chance(25) { // The holder stops in good order, as one of a whole zone.
		m.chooser.vacancies.count += 8 * leastOpen
		m.send("n1", &pb.BidRequest_Bid{Position: 10 + rng.Uint64N(3), CanvassedAt: m.explain().Token, Last: true})
		if m.commit(); chance(70) {
			m.apply(pb.CallOf(&pb.StandRequest{Node: "n1", Incarnation: m.incarnation("n1"), WithdrawAll: true}))
		}
		m.silent = append(m.silent, "n1")
		m.apply(pb.CallOf(&pb.ReleaseRequest{Shard: "a", Token: m.explain().Token, Node: "n1", Incarnation: m.incarnation("n1"), Why: pb.ReleaseRequest_PLANNED}))
		m.suspect("n1")
		return m
	}
	if m.suspect("n1"); chance(70) { // Otherwise the lease ends before its auction is prepared.
		m.trade(2 * tick)
	}
	return m
}

func TestAnAuctionEndsAsACanvassWould(t *testing.T) {
	auctioned, atAGlance, finals := 0, 0, 0
	const seeds = 1500
	for seed := range uint64(seeds) {
		byName, m := randomMarket(t, seed, false), randomMarket(t, seed, true)
		var glanced, ruled plan
		id := m.leaderState.ShardNamed("a")
		if m.leaderState.Gist(id).Final && m.chooser.auctions.at(id) != nil {
			finals++
		}
		if plain, sure := m.chooser.planAtAGlance(m.now, id, m.leaderState.Shard(id), &glanced); sure {
			atAGlance++
			if plain != m.chooser.planByTheRule(m.now, id, 0, &ruled) || plain && !reflect.DeepEqual(glanced, ruled) {
				t.Fatalf("seed %d: the plan is %+v at a glance, and %+v by the rule", seed, glanced, ruled)
			}
		}
		for _, each := range []*market{byName, m} {
			if seed%8 == 0 {
				each.leaderState.NoteOutage(lease.Absence{Ended: each.now, Length: 2 * time.Second})
			}
			each.expireAll("n1")
		}
		for _, wait := range []time.Duration{10 * tick, time.Second} {
			if want, got := byName.trade(wait), m.trade(wait); got != want && !m.level(got, want) {
				t.Fatalf("seed %d: after %v the holder is %q, and %q by name", seed, wait, got, want)
			}
		}
		if want, got := byName.leaderState.Record(id), m.leaderState.Record(id); want.Kind != got.Kind || want.Known != got.Known || want.Bounded != got.Bounded || len(want.Marks) != len(got.Marks) {
			t.Fatalf("seed %d: the record is %+v, and %+v by name", seed, got, want)
		}
		if m.sent["roster"] > 0 && m.sent["invite"] == 0 && m.leaderState.Lease("a").Holder != "" {
			auctioned++
		}
	}
	if auctioned < seeds/4 || atAGlance < seeds/5 || finals < seeds/20 {
		t.Errorf("only %d were auctioned, %d planned at a glance, and %d had a final position", auctioned, atAGlance, finals)
	}
}

// level reports whether only their loads could have decided between two nodes.
func (m *market) level(a, b string) bool {
	if a == "" || b == "" {
		return false
	}
	s, x, y := m.leaderState.Shard(m.leaderState.ShardNamed("a")), m.leaderState.NodeNamed(a), m.leaderState.NodeNamed(b)
	samePosition := m.kind == pb.Offer_KIND_NONE || m.positions[a] == m.positions[b] && (m.epochs[a] == m.epochs[b] || m.kind != pb.Offer_PAIRED)
	return samePosition && x.Drained == y.Drained && m.chooser.Rank(s, s.Candidate(x.ID), false) == m.chooser.Rank(s, s.Candidate(y.ID), false)
}

// The auction of "b" keeps the chooser from starting afresh.
func TestNoRosterNamesAShardTwiceThoughItsNodeHasWithdrawnAndStoodAgain(t *testing.T) {
	f := newFleet(t)
	for _, shard := range []string{"a", "b"} {
		f.acquire("n1", shard)
		f.stand(&pb.Candidacy{Shard: shard}, "n1", "n2")
	}
	m := newMarket(f, true)
	m.suspect("n1")
	m.trade(tick)
	m.withdraw("n2")
	m.stand(&pb.Candidacy{Shard: "a"}, "n2")
	m.expireAll("n1")
	m.trade(tick)
	if got := slices.Sorted(strings.FieldsSeq(m.inbox[0].notice.Roster.GetShards())); !slices.Equal(got, []string{"a", "b"}) {
		t.Errorf("the roster has %v", got)
	}
}

func TestANodeThatAlwaysHasAnAcquireInTheLogHoldsUpNoAuction(t *testing.T) {
	m := doomed(t)
	m.expireAll("n1")
	m.trade(tick)
	m.positions = map[string]int{"n2": 20, "n3": 21}
	m.inbox = slices.DeleteFunc(m.inbox, func(each addressed) bool { return m.respond(m.leaderState.Node(each.to), each.notice) })
	m.leaderState.Propose(&wire.Command{Kind: &wire.Command_Call{Call: pb.CallOf(&pb.AcquireRequest{Shard: "x", Node: "n2", Incarnation: m.incarnation("n2")})}})
	m.leaderState.TakeProposals()
	m.chooser.TakeReady(m.now, m.chooser.Drop)
	m.ends("n3", 3*tick)
}

// A roster has each standby stop receiving, and one that is short of a final position would then never reach it.
func TestAStandbyThatIsCatchingUpWithAFinalPositionIsSentNoRoster(t *testing.T) {
	for name, end := range map[string]func(*market){
		"the holder stops": func(m *market) { m.stop(30) },
		"it stops under a max_lag, which no glance can judge": func(m *market) {
			m.stand(&pb.Candidacy{Shard: "a", MaxLag: new(uint64(1))}, "n2", "n3")
			m.stop(30)
		},
		"it dies before its release": func(m *market) {
			m.send("n1", &pb.BidRequest_Bid{Position: 30, CanvassedAt: m.explain().Token, Last: true})
			m.suspect("n1")
			m.expireAll("n1")
		},
	} {
		t.Run(name, func(t *testing.T) {
			m := newMarket(synchronous(t), true)
			m.positions = map[string]int{"n2": 20, "n3": 21}
			end(m)
			if m.ends("", 10*time.Second); m.sent["roster"]+m.sent["canvass"] > 0 {
				t.Errorf("the notices of a vacancy were %v", m.sent)
			}
			m.positions["n3"] = 30
			m.ends("n3", time.Second)
		})
	}
}
