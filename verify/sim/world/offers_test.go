package world

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/holder"
	"tenure/internal/core/mono"
)

// A bidder is a node that keeps a session and its heartbeats, and makes only the calls that a story gives it.
type bidder struct {
	story
	Machine
	incarnation uint64
	session     *session
	roster      *pb.Roster // The latest.
	answers     map[uint64]*pb.Answer
	calls       uint64
}

// auctioned returns two bidders that have just been sent rosters. Both stand for "a", and only the first for "b".
func auctioned(t *testing.T) (s story, x, y *bidder) {
	s = newStory(t)
	x, y = s.bidder("x"), s.bidder("y")
	s.Run(time.Second)
	x.send(&pb.StandRequest{Node: x.Name, Incarnation: x.incarnation, Candidacies: []*pb.Candidacy{{Shard: "a"}, {Shard: "b"}}})
	y.send(&pb.StandRequest{Node: y.Name, Incarnation: y.incarnation, Candidacies: []*pb.Candidacy{{Shard: "a"}}})
	s.await("rosters", time.Second, func() bool { return x.roster != nil && y.roster != nil })
	return s, x, y
}

func (s story) bidder(name string) *bidder {
	b := &bidder{story: s, Machine: s.newMachine(name), answers: map[uint64]*pb.Answer{}}
	b.incarnation = s.ask(s.Leader(), pb.CallOf(&pb.RegisterRequest{Node: name})).GetRegister().GetIncarnation()
	b.dial(s.Leader())
	b.beat()
	return b
}

func (b *bidder) dial(server *Server) {
	b.session = server.open(&b.Machine, func() {}, func(d *pb.Delivery) {
		for _, a := range d.Answers {
			b.answers[a.Id] = a
		}
		for _, notice := range d.Notices {
			if notice.Roster != nil {
				b.roster = notice.Roster
			}
		}
	}, func() {})
}

func (b *bidder) beat() {
	b.send(&pb.HeartbeatRequest{Node: b.Name, Incarnation: b.incarnation, KeepAll: true})
	b.After(200*time.Millisecond, b.beat)
}

func (b *bidder) send(request proto.Message) (id uint64) {
	call := pb.CallOf(request)
	b.calls++
	call.Id, call.TakesRosters = b.calls, true
	b.session.send(&pb.Calls{Calls: []*pb.Call{call}})
	return b.calls
}

func (b *bidder) accept(request uint64, shards ...string) *pb.AcceptRequest {
	return &pb.AcceptRequest{Node: b.Name, Incarnation: b.incarnation, Ttl: durationpb.New(time.Minute), RequestId: request, Shards: shards}
}

// offer gives the same position for some shards of the latest roster.
func (b *bidder) offer(request, position uint64, shards ...string) *pb.AcceptRequest {
	r := b.accept(request)
	r.Offer = &pb.Offer{Roster: b.roster.Id, Kind: pb.Offer_ORDERED}
	for _, shard := range shards {
		r.Offer.Add(pb.OfferedReading{Place: uint64(slices.Index(strings.Fields(b.roster.Shards), shard)), Position: position})
	}
	return r
}

func (b *bidder) answer(call uint64) *pb.Answer {
	b.t.Helper()
	b.await("an answer", Promptly+time.Second, func() bool { return b.answers[call] != nil })
	return b.answers[call]
}

// wins takes the shards that a call is for, with a blank for each that it should not win.
func (b *bidder) wins(call uint64, shards ...string) {
	b.t.Helper()
	got, want := b.answer(call), make([]uint64, len(shards))
	for i, shard := range shards {
		if shard != "" {
			l := b.ask(b.Leader(), pb.CallOf(&pb.GetLeaseRequest{Shard: shard})).GetLease()
			if want[i] = l.Token; l.Holder != b.Name {
				b.t.Fatalf("%s is held by %q, want %s", shard, l.Holder, b.Name)
			}
		}
	}
	if !slices.Equal(got.GetAccept().GetTokens(), want) {
		b.t.Fatalf("%s is answered {%v}, want the tokens %v", b.Name, got, want)
	}
}

func (b *bidder) isRefusedAs(call uint64, want pb.Reason) {
	b.t.Helper()
	if r := b.answer(call).GetRefusal(); r.GetReason() != want && r.GetCause() != want {
		b.t.Fatalf("%s is answered {%v}, want %v", b.Name, b.answers[call], want)
	}
}

func (s story) holderOf(shard string) string {
	return s.ask(s.Leader(), pb.CallOf(&pb.GetLeaseRequest{Shard: shard})).GetLease().GetHolder()
}

func TestAnOfferIsToldItsTokensInTheOrderOfItsReadings(t *testing.T) {
	_, x, y := auctioned(t)
	first, second := x.send(x.offer(1, 5, "a", "b")), y.send(y.offer(1, 6, "a"))
	x.wins(first, "", "b")
	y.wins(second, "a")
}

func TestEveryCopyOfAnOfferIsToldTheSameTokens(t *testing.T) {
	s, x, y := auctioned(t)
	offer := x.offer(1, 5, "a")
	first := x.send(offer)
	s.Run(10 * time.Millisecond)
	x.dial(s.followers()[0])
	copied, named := x.send(offer), x.send(x.accept(1, "a"))
	if s.Run(50 * time.Millisecond); x.answers[first] != nil || x.answers[copied] != nil || x.answers[named] != nil {
		t.Fatal("a call is answered before the other candidate has been read")
	}
	y.wins(y.send(y.offer(1, 4, "a")), "")
	for _, call := range []uint64{first, copied, named} {
		x.wins(call, "a")
	}
	x.isRefusedAs(x.send(offer), pb.Reason_CONFLICT)
	x.wins(x.send(x.accept(1, "a")), "a")
}

func TestAnOfferThatIsUnknownToItsLeaderWinsNothingByNamingItsShards(t *testing.T) {
	s, x, y := auctioned(t)
	offer, old := x.offer(1, 5, "a"), s.Leader()
	held := x.send(offer)
	s.Run(10 * time.Millisecond)
	s.ask(old, pb.CallOf(&pb.TransferRequest{Name: s.followers()[0].Name}))
	x.isRefusedAs(held, pb.Reason_CONFLICT)
	x.wins(x.send(x.accept(1, "a")), "")
	y.isRefusedAs(y.send(y.offer(1, 6, "a")), pb.Reason_CONFLICT)
	if holder := s.holderOf("a"); holder != "" {
		t.Errorf("%s holds the shard", holder)
	}
}

func TestAMalformedOfferIsRefusedAndLeavesItsRosterOpen(t *testing.T) {
	_, x, y := auctioned(t)
	for _, readings := range [][]byte{{0, 0}, {0, 0, 0x80}, {0, 0, 9, 0, 0, 9}, {0, 0, 9, 2, 0, 9}, make([]byte, 30*pb.MaxShards), slices.Repeat([]byte{0xff}, 30)} {
		r := x.offer(1, 0)
		r.Offer.Readings = readings
		x.isRefusedAs(x.send(r), pb.Reason_CONFLICT)
	}
	foreign := y.offer(1, 9, "a")
	foreign.Node, foreign.Incarnation = x.Name, x.incarnation
	x.isRefusedAs(x.send(foreign), pb.Reason_CONFLICT)
	y.send(y.offer(1, 4, "a"))
	x.wins(x.send(x.offer(1, 5, "b", "a")), "b", "a")
}

func TestAnOfferWinsNothingAgainstWhatHappensWhileItIsHeld(t *testing.T) {
	for name, order := range map[string]func(story, *bidder) proto.Message{
		"a drain": func(s story, _ *bidder) proto.Message { return &pb.DrainRequest{Node: "x"} },
		"a move": func(s story, _ *bidder) proto.Message {
			return &pb.MoveRequest{Shard: "a", Node: "y", AcceptLoss: new(true)}
		},
		"a withdrawal": func(_ story, x *bidder) proto.Message {
			return &pb.StandRequest{Node: "x", Incarnation: x.incarnation, Withdrawn: []string{"a"}}
		},
		"a restart of its replica": func(_ story, x *bidder) proto.Message {
			return &pb.StandRequest{Node: "x", Incarnation: x.incarnation, Restarted: []string{"a"}}
		},
	} {
		t.Run(name, func(t *testing.T) {
			s, x, y := auctioned(t)
			held, rival := x.send(x.offer(1, 5, "a")), y.offer(1, 4, "a")
			s.Run(10 * time.Millisecond)
			if a := s.ask(s.Leader(), pb.CallOf(order(s, x))); a.GetRefusal() != nil {
				t.Fatal(a)
			}
			y.wins(y.send(rival), "")
			x.wins(held, "")
		})
	}
}

// The log is so slow that the call is given up. Its node asks again, as it would.
func TestAnOfferWhoseCallHasTimedOutInTheLogIsGrantedOnce(t *testing.T) {
	s, x, _ := auctioned(t)
	for _, server := range s.Servers {
		server.SlowSyncs(Range{3 * time.Second, 3 * time.Second})
	}
	offer := x.offer(1, 5, "b")
	if r := x.answer(x.send(offer)).GetRefusal(); r.GetReason() != pb.Reason_OUTCOME_UNKNOWN {
		t.Fatal(r)
	}
	for _, server := range s.Servers {
		server.SlowSyncs(Range{})
	}
	x.answer(x.send(offer))
	s.Run(10 * time.Second)
	x.wins(x.send(x.accept(1, "b")), "b")
}

// The node has been told that the request won nothing, and no longer looks for the shard.
func TestAnOfferIsNotLoggedBesideAnEarlierCopyThatNamesItsShards(t *testing.T) {
	s, x, _ := auctioned(t)
	for _, server := range s.Servers {
		server.SlowSyncs(Range{50 * time.Millisecond, 50 * time.Millisecond})
	}
	named := x.send(x.accept(1, "b"))
	s.Run(10 * time.Millisecond)
	x.isRefusedAs(x.send(x.offer(1, 5, "b")), pb.Reason_CONFLICT)
	x.wins(named, "")
}

func TestMoreShardsThanARosterHoldsAreLedAgainAtOnce(t *testing.T) {
	const shards, ttl = 2500, 2 * time.Second
	s := newStory(t)
	var all []*pb.Candidacy
	for i := range shards {
		all = append(all, &pb.Candidacy{Shard: fmt.Sprint(i)})
	}
	for _, name := range []string{"x", "y", "z"} {
		n := s.StartNode(holder.Config{Name: name, Known: s.Config(), TTL: ttl}, 0)
		n.OnceRegistered(func() { n.Do(func(h *holder.Node, now mono.Instant) { h.Stand(now, all, nil) }) })
		s.Run(time.Second)
	}
	if held := len(s.Nodes[0].Acting()); held != shards {
		t.Fatalf("the first node has %d shards", held)
	}
	s.Nodes[0].Kill()
	if s.Run(ttl + 200*time.Millisecond); len(s.Nodes[1].Acting())+len(s.Nodes[2].Acting()) != shards {
		t.Errorf("the others have %d and %d shards", len(s.Nodes[1].Acting()), len(s.Nodes[2].Acting()))
	}
}
