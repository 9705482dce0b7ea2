package placement

import (
	"slices"
	"testing"
	"time"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/wire"
)

// answerAll has the nodes that have positions answer, and lets nothing go to the log.
func (m *market) answerAll(positions map[string]int) {
	m.positions = positions
	m.inbox = slices.DeleteFunc(m.inbox, func(each addressed) bool { return m.respond(m.leaderState.Node(each.to), each.notice) })
}

func (m *market) awarded() (shards []string) {
	m.chooser.TakeReady(m.now, func(o *Offer) {
		won, _ := m.chooser.Award(m.now, o)
		shards = append(shards, won...)
	})
	return shards
}

func commandFor(call *pb.Call) *wire.Command {
	return &wire.Command{Kind: &wire.Command_Call{Call: call}}
}

// wonByFar is a market in which n4, of the zone "far", has won "a". Its offer has yet to go to the log.
func wonByFar(t *testing.T) *market {
	f := paired(t)
	f.apply(pb.CallOf(&pb.RegisterRequest{Node: "n4", Zone: "far"}))
	f.stand(&pb.Candidacy{Shard: "a"}, "n4")
	f.store("n4")
	m := newMarket(f, true)
	m.suspect("n1")
	m.expireAll("n1")
	m.trade(tick)
	m.answerAll(map[string]int{"n2": 20, "n3": 20, "n4": 21})
	return m
}

func TestAnOfferThatHasWonIsJudgedAgainAsItGoesToTheLog(t *testing.T) {
	if got := wonByFar(t).awarded(); !slices.Equal(got, []string{"a"}) {
		t.Fatalf("with no change it is awarded %v", got)
	}
	for name, change := range map[string]func(*market){
		"a drain is in the log": func(m *market) { m.leaderState.Propose(commandFor(pb.CallOf(&pb.DrainRequest{Node: "n4"}))) },
		"a move is in the log":  func(m *market) { m.leaderState.Propose(commandFor(pb.CallOf(&pb.MoveRequest{Shard: "a", Node: "n2"}))) },
		"its zone is forbidden": func(m *market) {
			m.apply(pb.CallOf(&pb.PolicyRequest{Policy: &pb.Policy{NeverZones: []string{"far"}}}))
		},
		"a lost history shows": func(m *market) { m.leaderState.SetParted(true) },
		"its node is silent":   func(m *market) { m.now = m.now.Add(5 * time.Second) },
		"a replica restarts":   func(m *market) { m.restartReplica("n4") },
	} {
		m := wonByFar(t)
		if change(m); len(m.awarded()) > 0 {
			t.Errorf("it is awarded the shard though %s", name)
		}
	}
}

func TestNobodyIsAskedAgainWhileAnAcceptIsInTheLog(t *testing.T) {
	m := wonByFar(t)
	m.chooser.TakeReady(m.now, func(o *Offer) {
		r := m.offers[o]
		r.Shards, _ = m.chooser.Award(m.now, o)
		m.leaderState.Propose(commandFor(pb.CallOf(r)))
	})
	m.leaderState.TakeProposals()
	m.ends("", time.Second)
	m.hasSent(3, 0, 0)
}

func TestAnAuctionGoesByWhatIsLoggedWithTheExpiry(t *testing.T) {
	t.Run("a candidate stands", func(t *testing.T) {
		m := doomed(t)
		m.positions = map[string]int{"n2": 20, "n3": 21}
		m.apply(pb.CallOf(&pb.RegisterRequest{Node: "n4"}))
		m.leaderState.Propose(commandFor(pb.CallOf(&pb.StandRequest{Node: "n4", Incarnation: m.incarnation("n4"), Candidacies: []*pb.Candidacy{{Shard: "a"}}})))
		m.store("n4")
		m.positions["n4"] = 30
		m.expireAll("n1")
		m.ends("n4", 3*tick)
	})
	t.Run("a last position is still on its way", func(t *testing.T) {
		m := doomed(t)
		m.send("n1", &pb.BidRequest_Bid{Position: 30, CanvassedAt: m.explain().Token, Last: true})
		m.leaderState.TakeProposals()
		m.expireAll("n1")
		m.positions = map[string]int{"n2": 20, "n3": 21}
		m.ends("", time.Second)
	})
	t.Run("a lost history is accepted", func(t *testing.T) {
		m := doomed(t)
		m.positions = map[string]int{"n2": 20, "n3": 21}
		m.leaderState.Propose(&wire.Command{Kind: &wire.Command_AcceptLoss{AcceptLoss: &wire.AcceptLoss{Revision: 1000}}})
		m.expireAll("n1")
		m.ends("", time.Second)
	})
}

func TestAnOfferThatIsAskedForAgainMustBeAsFar(t *testing.T) {
	f := paired(t)
	f.acquire("n1", "b")
	f.stand(&pb.Candidacy{Shard: "b"}, "n1", "n2")
	m := newMarket(f, true)
	m.suspect("n1")
	m.expireAll("n1")
	m.kind, m.positions = pb.Offer_ORDERED, map[string]int{"n2": 20}
	m.ends("", 2*offerPatience)
	m.positions = map[string]int{"n2": 5, "n3": 19}
	m.ends("n3", time.Second)
}

// The shard has had no position, so its auction takes the kind of the first offer.
func TestOffersThatMayCallForMarksAreCanvassedByName(t *testing.T) {
	for name, kinds := range map[string][2]pb.Offer_Kind{
		"bare numbers":                 {pb.Offer_BARE, pb.Offer_BARE},
		"two kinds":                    {pb.Offer_ORDERED, pb.Offer_PAIRED},
		"epochs that the holder lacks": {pb.Offer_PAIRED, pb.Offer_PAIRED},
	} {
		m := newMarket(held(t), true)
		m.suspect("n1")
		m.expireAll("n1")
		m.trade(tick)
		for i, node := range []string{"n2", "n3"} {
			m.kind = kinds[i]
			m.answerAll(map[string]int{node: 20 + i})
		}
		if got := m.awarded(); len(got) > 0 || len(m.offers) == 0 {
			t.Errorf("with %s, %d offers are awarded %v", name, len(m.offers), got)
		}
	}
}

func TestANodesNextProcessCannotAnswerTheRosterOfTheLast(t *testing.T) {
	m := doomed(t)
	m.expireAll("n1")
	m.trade(tick)
	old := m.inbox[0]
	m.restart(m.leaderState.NameOf(old.to))
	r := m.nextAccept(m.leaderState.Node(old.to))
	r.Offer = &pb.Offer{Roster: old.notice.Roster.Id, Readings: []byte{0, 0, 0}}
	if m.chooser.TakeOffer(m.now, m.leaderState.Node(old.to), r) != nil {
		t.Error("its offer is taken")
	}
}

func TestTheTargetOfAMoveWinsAmongEqualsThoughTheShardIsBeingAuctioned(t *testing.T) {
	for _, target := range []string{"n2", "n3"} {
		m := doomed(t)
		m.expireAll("n1")
		m.move(target)
		m.positions = map[string]int{"n2": 20, "n3": 20}
		m.ends(target, time.Second)
	}
}
