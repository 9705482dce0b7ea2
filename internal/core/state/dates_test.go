package state

import (
	"testing"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/wire"
)

// dated gives a request the date that a client would now.
func (s *server) dated(request proto.Message) proto.Message {
	return pb.WithDate(request, &pb.StatusResponse{Revision: s.Leases.Revision(), Version: wire.Version})
}

// answers applies a request, after a restart, so that every date has to be stored.
func (s *server) answers(request proto.Message, want pb.Reason) *pb.Answer {
	s.t.Helper()
	s.restart()
	a := s.do(pb.CallOf(request))[0]
	if a.GetRefusal().GetReason() != want {
		s.t.Fatalf("%T{%v} is answered {%v}, want %v", request, request, a, want)
	}
	return a
}

func (s *server) orders(requests ...proto.Message) {
	s.t.Helper()
	for _, request := range requests {
		s.answers(s.dated(request), 0)
	}
}

// withFleet has n1 hold the shard a, n2 stand for it, and n3 gone.
func withFleet(t *testing.T) *server {
	s := newServer(t)
	n2 := s.answers(&pb.RegisterRequest{Node: "n2"}, 0).GetRegister().Incarnation
	n3 := s.answers(&pb.RegisterRequest{Node: "n3"}, 0).GetRegister().Incarnation
	s.orders(&pb.StandRequest{Node: "n2", Incarnation: n2, Candidacies: []*pb.Candidacy{{Shard: "a"}}}, &pb.DeregisterRequest{Node: "n3", Incarnation: n3})
	return s
}

var (
	move       = &pb.MoveRequest{Shard: "a", Node: "n2"}
	drain      = &pb.DrainRequest{Node: "n3"}
	forget     = &pb.ForgetRequest{Node: "n3"}
	shortPause = &pb.PauseRequest{Prefix: "a", Duration: durationpb.New(time.Second)}
	longPause  = &pb.PauseRequest{Prefix: "a", Duration: durationpb.New(time.Hour)}
	resume     = &pb.ResumeRequest{Prefix: "a"}
	retire     = &pb.RetireRequest{Shards: []string{"b"}}
	unretire   = &pb.RetireRequest{Shards: []string{"b"}, Undo: true}
	ban        = &pb.BanRequest{Role: "node", Name: "n3"}
	unban      = &pb.BanRequest{Role: "node", Name: "n3", Undo: true}
	spares     = &pb.SetSparesRequest{Spares: []string{"spare:1"}}
	noSpares   = &pb.SetSparesRequest{Off: true}
	policy     = &pb.PolicyRequest{Policy: &pb.Policy{Prefix: "a", Ordered: true}}
	noPolicy   = &pb.PolicyRequest{Policy: &pb.Policy{Prefix: "a"}, Remove: true}
	rebalance  = &pb.RebalanceRequest{Mode: pb.RebalanceRequest_AUTOMATIC}
)

type requests = []proto.Message

// In most of these the newer order changes nothing.
var overtakings = map[string]struct {
	before requests
	late   proto.Message
	newer  requests
}{
	"move, then stay":           {nil, move, requests{&pb.MoveRequest{Shard: "a", Node: "n1"}}},
	"move, then pause":          {nil, move, requests{longPause}},
	"drain, then move":          {nil, &pb.DrainRequest{Node: "n2"}, requests{move}},
	"rebalance, then move":      {nil, rebalance, requests{move}},
	"retire, then pause":        {nil, retire, requests{&pb.PauseRequest{Prefix: "b", Duration: longPause.Duration}}},
	"drain, then undo":          {nil, drain, requests{&pb.DrainRequest{Node: "n3", Undo: true}}},
	"drain, then a new machine": {nil, drain, requests{forget, &pb.RegisterRequest{Node: "n3"}}},
	"forget, then drain":        {nil, forget, requests{drain}},
	"pause, then a longer":      {nil, shortPause, requests{longPause}},
	"resume, then pause":        {requests{longPause}, resume, requests{longPause}},
	"retire, then undo":         {requests{retire}, retire, requests{unretire}},
	"undo, then retire":         {requests{retire}, unretire, requests{retire}},
	"ban, then unban":           {requests{ban}, ban, requests{unban}},
	"unban, then ban":           {requests{ban}, unban, requests{ban}},
	"spares, then none":         {nil, spares, requests{noSpares}},
	"no spares, then some":      {requests{spares}, noSpares, requests{spares}},
	"policy, then none":         {requests{policy}, policy, requests{noPolicy}},
	"no policy, then one":       {requests{policy}, noPolicy, requests{policy}},
	"rebalance, then stop":      {nil, rebalance, requests{&pb.RebalanceRequest{Mode: pb.RebalanceRequest_STOP}}},
}

func TestALateOrderUndoesNoNewerOne(t *testing.T) {
	for name, c := range overtakings {
		t.Run(name, func(t *testing.T) {
			s := withFleet(t)
			s.orders(c.before...)
			late := s.dated(c.late)
			s.orders(c.newer...)
			s.answers(late, pb.Reason_TOO_OLD)
		})
	}
}

func TestACopyOfAnOrderIsConfirmed(t *testing.T) {
	for name, c := range overtakings {
		t.Run(name, func(t *testing.T) {
			s := withFleet(t)
			s.orders(c.before...)
			order := s.dated(c.late)
			s.answers(order, 0)
			s.answers(order, 0)
		})
	}
}

func TestEveryDatedCommandIsTriedLate(t *testing.T) {
	tried := map[any]bool{}
	for _, c := range overtakings {
		tried[c.late.ProtoReflect().Descriptor()] = true
	}
	// These judge each shard by itself, and so are not refused whole. Package placement tries the first two, and a test below the last.
	for _, request := range (requests{&pb.QuorumRequest{}, &pb.RebuiltRequest{}, &pb.AcceptShardLossRequest{}}) {
		tried[request.ProtoReflect().Descriptor()] = true
	}
	tried[new(pb.OldNodesStoppedRequest).ProtoReflect().Descriptor()] = true // It needs an embargo, and has a test of its own.
	fields := new(pb.Call).ProtoReflect().Descriptor().Oneofs().ByName("request").Fields()
	for i := range fields.Len() {
		call := &pb.Call{}
		call.ProtoReflect().Mutable(fields.Get(i))
		if call.Kind().Is(pb.Logged|pb.Dated) && !tried[fields.Get(i).Message()] {
			t.Errorf("%s is not among the overtakings", fields.Get(i).Name())
		}
	}
}

func TestAMoveDoesNotOutliveTheLeaseThatItWasMeantFor(t *testing.T) {
	s := withFleet(t)
	late := s.dated(move)
	s.release()
	s.answers(late, pb.Reason_TOO_OLD)
}

func TestALateAcceptanceNamesNoForcedSuccessorForALaterVacancy(t *testing.T) {
	s, accept := withFleet(t), &pb.AcceptShardLossRequest{Shards: []string{"a"}, Heirs: []string{"n2"}}
	late := s.dated(accept)
	s.release()
	fresh := s.dated(accept)
	for i, want := range []string{"", "n2", "n2"} {
		if got := s.answers((requests{late, fresh, fresh})[i], 0).GetAcceptShardLoss().Heirs[0]; got != want {
			t.Errorf("request %d names %q, want %q", i, got, want)
		}
	}
}

func TestAMistypedNameIsNotTakenForACopy(t *testing.T) {
	s := withFleet(t)
	wrongResume, wrongUndo := s.dated(&pb.ResumeRequest{Prefix: "x"}), s.dated(&pb.RetireRequest{Shards: []string{"x"}, Undo: true})
	s.orders(longPause, retire, unretire)
	s.answers(wrongResume, pb.Reason_TOO_OLD)
	s.answers(wrongUndo, pb.Reason_NOT_FOUND)
}

func TestABanSparesNothingThatAnEarlierBanWasToReplace(t *testing.T) {
	s := withFleet(t)
	s.orders(ban, &pb.BanRequest{Role: "node", Name: "n3", BeforeUnix: 200})
	s.answers(&pb.BanRequest{Role: "node", Name: "n3", BeforeUnix: 100}, pb.Reason_INVALID)
}

func TestAMoveDoesNotOutliveARevocation(t *testing.T) {
	s := withFleet(t)
	late := s.dated(move)
	s.order(&wire.Command{Kind: &wire.Command_Revoke{Revoke: &wire.Revoke{Node: "n1", Tokens: []uint64{s.token}}}})
	s.answers(late, pb.Reason_TOO_OLD)
}

func TestALateRetirementDeletesNothingThatALaterLeaseWrote(t *testing.T) {
	s := withFleet(t)
	late := s.dated(&pb.RetireRequest{Shards: []string{"a"}})
	s.do(s.put("k", "v", &pb.PutRequest{}))
	s.release()
	s.answers(late, pb.Reason_TOO_OLD)
}

func TestAResumeThatFindsNothingOvertakesAPause(t *testing.T) {
	s := withFleet(t)
	late := s.dated(longPause)
	s.answers(s.dated(resume), pb.Reason_NOT_FOUND)
	s.answers(late, pb.Reason_TOO_OLD)
}
