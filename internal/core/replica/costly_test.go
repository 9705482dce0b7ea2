package replica_test

import (
	"fmt"
	"math"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"

	pb "tenure/api/tenure/v1"
)

// askLeader returns the answer to a request, from s1.
func (s *script) askLeader(request proto.Message) (answer *pb.Answer) {
	s.server("s1").Call(pb.CallOf(request), func(a *pb.Answer) { answer = a })
	if !s.RunUntil(5*time.Second, func() bool { return answer != nil }) {
		s.t.Fatalf("%T was not answered", request)
	}
	return answer
}

// hoard has a node stand for, and take, 16,384 shards.
func (s *script) hoard(node string) (incarnation uint64) {
	incarnation = s.askLeader(&pb.RegisterRequest{Node: node}).GetRegister().GetIncarnation()
	for call := range 4 {
		stand := &pb.StandRequest{Node: node, Incarnation: incarnation}
		accept := &pb.AcceptRequest{Node: node, Incarnation: incarnation, Ttl: durationpb.New(pb.MaxTTL), RequestId: 1 + uint64(call)}
		for i := range pb.MaxShards {
			stand.Candidacies = append(stand.Candidacies, &pb.Candidacy{Shard: fmt.Sprint(call*pb.MaxShards + i), Unfit: true})
			accept.Shards = append(accept.Shards, fmt.Sprint(call*pb.MaxShards+i))
		}
		s.askLeader(stand)
		if tokens := s.askLeader(accept).GetAccept().GetTokens(); len(tokens) == 0 || tokens[0] == 0 {
			s.t.Fatal("the node was granted nothing")
		}
	}
	return incarnation
}

// Each of these calls is a few bytes long, and costs a step for each of the node's 16,384 leases or candidacies.
func TestANodeCannotRepeatACostlyCallAtWill(t *testing.T) {
	const copies = 600
	for name, request := range map[string]func(incarnation uint64) proto.Message{
		"deregister": func(incarnation uint64) proto.Message {
			return &pb.DeregisterRequest{Node: "rogue", Incarnation: incarnation}
		},
		"register": func(uint64) proto.Message {
			return &pb.RegisterRequest{Node: "rogue", IfNoneSince: new(uint64(math.MaxUint64))}
		},
		"drain": func(uint64) proto.Message { return &pb.DrainRequest{Node: "rogue"} },
		"list with no orphans": func(incarnation uint64) proto.Message {
			return &pb.HeartbeatRequest{Node: "rogue", Incarnation: incarnation, Complete: &pb.TokenRange{}}
		},
		"list of nothing": func(incarnation uint64) proto.Message {
			return &pb.HeartbeatRequest{Node: "rogue", Incarnation: incarnation, Complete: &pb.TokenRange{Last: math.MaxUint64}}
		},
		"stand on every page": func(incarnation uint64) proto.Message {
			r := &pb.StandRequest{Node: "rogue", Incarnation: incarnation}
			for i := 0; i < pb.MaxShards; i += 128 {
				r.Candidacies = append(r.Candidacies, &pb.Candidacy{Shard: fmt.Sprint(i), Unfit: true})
			}
			return r
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := played(t)
			costly := request(s.hoard("rogue"))
			if name == "register" {
				s.Run(2 * time.Second) // A live process would keep the name.
			}
			served, refused := 0, 0
			for range copies {
				s.server("s1").Call(pb.CallOf(costly), func(a *pb.Answer) {
					if refusal := a.GetRefusal(); refusal == nil {
						served++
					} else if refusal.Reason == pb.Reason_OVERLOADED && refusal.RetryAfter != nil {
						refused++
					}
				})
			}
			s.RunUntil(time.Second, func() bool { return served+refused == copies })
			if served == 0 || served > copies/2 || served+refused != copies {
				t.Errorf("of %d copies, %d were served and %d told to wait", copies, served, refused)
			}
			if a := s.askLeader(&pb.RegisterRequest{Node: "honest"}); a.GetRefusal() != nil {
				t.Errorf("another node was answered %v", a)
			}
			s.Run(100 * time.Millisecond)
			if a := s.askLeader(costly); a.GetRefusal() != nil {
				t.Errorf("after a rest it was answered %v", a)
			}
		})
	}
}

func TestANodeInDebtKeepsItsLeases(t *testing.T) {
	s := played(t)
	incarnation := s.hoard("rogue")
	for range 100 {
		list := &pb.HeartbeatRequest{Node: "rogue", Incarnation: incarnation, Complete: &pb.TokenRange{Last: math.MaxUint64}}
		s.server("s1").Call(pb.CallOf(list), func(*pb.Answer) {})
	}
	if a := s.askLeader(&pb.HeartbeatRequest{Node: "rogue", Incarnation: incarnation, KeepAll: true}); !a.GetHeartbeat().GetKept() {
		t.Errorf("its heartbeat was answered %v", a)
	}
}

func TestAFloodOfStandsHoldsUpNoOtherNodesStand(t *testing.T) {
	s := played(t)
	rogue := s.askLeader(&pb.RegisterRequest{Node: "rogue"}).GetRegister().GetIncarnation()
	honest := s.askLeader(&pb.RegisterRequest{Node: "honest"}).GetRegister().GetIncarnation()
	flood := &pb.StandRequest{Node: "rogue", Incarnation: rogue}
	for i := range pb.MaxShards {
		flood.Withdrawn = append(flood.Withdrawn, fmt.Sprint(i))
	}
	ahead := 0
	for range 30 {
		s.server("s1").Call(pb.CallOf(flood), func(*pb.Answer) { ahead++ })
	}
	a := s.askLeader(&pb.StandRequest{Node: "honest", Incarnation: honest, Candidacies: []*pb.Candidacy{{Shard: "a"}}})
	if a.GetRefusal() != nil || ahead > 10 {
		t.Errorf("it was answered %v, after %d of the flood's", a, ahead)
	}
}
