package replica_test

import (
	"fmt"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"

	pb "tenure/api/tenure/v1"
)

// askAs sends a request in a session at a server, with the certificate of the node kv.
func (s *script) askAs(server string, request proto.Message, prefixes ...string) (answer *pb.Answer) {
	call := pb.CallOf(request)
	call.Certificate = &pb.Certificate{Role: "node", Name: "kv", Prefixes: prefixes}
	s.server(server).Relay(call, func(a *pb.Answer) { answer = a })
	if !s.RunUntil(5*time.Second, func() bool { return answer != nil }) {
		s.t.Fatalf("%T was not answered", request)
	}
	return answer
}

func (s *script) wantReason(a *pb.Answer, want pb.Reason) {
	s.t.Helper()
	if a.GetRefusal().GetReason() != want {
		s.t.Errorf("the answer is %v; want %v", a, want)
	}
}

// teamNode has the node kv register and hold kv/1, with a certificate for kv/.
func (s *script) teamNode() (heartbeat *pb.HeartbeatRequest, acquire func(shard string) *pb.AcquireRequest) {
	incarnation := s.askAs("s1", &pb.RegisterRequest{Node: "kv"}, "kv/").GetRegister().GetIncarnation()
	acquire = func(shard string) *pb.AcquireRequest {
		return &pb.AcquireRequest{Node: "kv", Incarnation: incarnation, Shard: shard, Ttl: durationpb.New(pb.MaxTTL)}
	}
	token := s.askAs("s1", acquire("kv/1"), "kv/").GetAcquire().GetToken()
	return &pb.HeartbeatRequest{Node: "kv", Incarnation: incarnation, Tokens: []uint64{token}}, acquire
}

func TestANodeThatIsNarrowedAgainRenewsNothing(t *testing.T) {
	for _, stands := range []bool{false, true} {
		s := played(t)
		heartbeat, acquire := s.teamNode()
		s.wantReason(s.askAs("s1", heartbeat, "kv/"), 0)
		var widen proto.Message = acquire("pg/1")
		if stands {
			widen = &pb.StandRequest{Node: "kv", Incarnation: heartbeat.Incarnation, Candidacies: []*pb.Candidacy{{Shard: "pg/1"}}}
		}
		widened := s.askAs("s1", widen, "kv/", "pg/")
		s.wantReason(widened, 0)
		renew := &pb.RenewRequest{Node: "kv", Incarnation: heartbeat.Incarnation, Leases: []*pb.RenewRequest_Held{{Shard: "kv/1", Token: heartbeat.Tokens[0]}}}
		for _, server := range []string{"s1", "s2"} {
			for _, renewal := range []proto.Message{heartbeat, renew, acquire("kv/1")} {
				s.wantReason(s.askAs(server, renewal, "kv/", "pg/"), 0)
				s.wantReason(s.askAs(server, renewal, "kv/"), pb.Reason_STALE_INCARNATION)
			}
		}
		// What the last incarnation has left to run out is not held against the next.
		next := s.askAs("s1", &pb.RegisterRequest{Node: "kv", IfNoneSince: new(widened.Revision)}, "kv/").GetRegister().GetIncarnation()
		s.wantReason(s.askAs("s1", &pb.HeartbeatRequest{Node: "kv", Incarnation: next}, "kv/1"), 0)
	}
}

func TestALeaderInItsInterimGoesByTheCertificate(t *testing.T) {
	for _, banned := range []bool{false, true} {
		s := played(t)
		heartbeat, acquire := s.teamNode()
		if banned {
			s.wantReason(s.askLeader(&pb.BanRequest{Role: "node", Name: "kv"}), 0)
		} else {
			heartbeat.Tokens = []uint64{s.askAs("s1", acquire("pg/1"), "kv/", "pg/").GetAcquire().GetToken()}
		}
		for _, line := range []string{"run 200ms", "drop kind=MsgApp", "off s1", "run 300ms"} {
			s.play(parse(line))
		}
		var other *pb.Answer
		s.wait(s.send(parse("ask s2 renew via=session"), func(a *pb.Answer) { other = a }))
		if !other.GetHeartbeat().GetInterim() {
			t.Fatalf("the leader is not in its interim: %v", other)
		}
		if a := s.askAs("s2", heartbeat, "kv/"); a.GetRefusal() == nil {
			t.Errorf("banned: %t; the lease was renewed: %v", banned, a)
		}
	}
}

// The simulator's servers do not look at bans as a call comes in, so each is one that has yet to hear.
func TestTheLeaderRefusesWhatIsRelayedForABannedCertificate(t *testing.T) {
	s := played(t)
	heartbeat, acquire := s.teamNode()
	s.wantReason(s.askLeader(&pb.BanRequest{Role: "node", Name: "kv"}), 0)
	put := &pb.PutRequest{Node: "kv", Incarnation: heartbeat.Incarnation, Shard: "kv/1", Token: heartbeat.Tokens[0], Key: "k"}
	for _, request := range []proto.Message{heartbeat, acquire("kv/2"), put, &pb.KeyspaceRequest{Op: pb.KeyspaceRequest_KEEP_ALIVE, Lease: 1}} {
		s.wantReason(s.askAs("s2", request), pb.Reason_UNAUTHENTICATED)
	}
}

func TestManyCertificatesTogetherDoNotFillAClass(t *testing.T) {
	s := played(t)
	heartbeat, _ := s.teamNode()
	put := &pb.PutRequest{Node: "kv", Incarnation: heartbeat.Incarnation, Shard: "kv/1", Token: heartbeat.Tokens[0], Key: "k"}
	refused, value := 0, make([]byte, 64<<10)
	for i := range 16 * 60 { // Each keeps within its share.
		name := fmt.Sprint("flood", i%16)
		call := pb.CallOf(&pb.PutRequest{Node: name, Incarnation: 1, Shard: name, Token: 1, Key: fmt.Sprint(i), Value: value})
		call.Certificate = &pb.Certificate{Role: "node", Name: name}
		s.server("s1").Relay(call, func(a *pb.Answer) {
			if a.GetRefusal().GetReason() == pb.Reason_OVERLOADED {
				refused++
			}
		})
		if i == 0 {
			s.play(parse("drop kind=MsgApp for=200ms"))
		}
		s.Run(100 * time.Microsecond)
	}
	if refused == 0 {
		t.Fatal("the flood has met no bound")
	}
	s.wantReason(s.askAs("s1", put), 0)
}

// An offer names no shard, so only the leader can hold it against the certificate.
func TestANodeThatIsNarrowedMakesNoOffer(t *testing.T) {
	s := played(t)
	heartbeat, _ := s.teamNode()
	s.wantReason(s.askAs("s1", &pb.StandRequest{Node: "kv", Incarnation: heartbeat.Incarnation, Candidacies: []*pb.Candidacy{{Shard: "pg/1"}}}, "kv/", "pg/"), 0)
	offer := &pb.AcceptRequest{Node: "kv", Incarnation: heartbeat.Incarnation, Ttl: durationpb.New(pb.MaxTTL), RequestId: 1, Offer: &pb.Offer{Readings: []byte{0, 0, 0}}}
	s.wantReason(s.askAs("s1", offer, "kv/", "pg/"), pb.Reason_CONFLICT)
	s.wantReason(s.askAs("s1", offer, "kv/"), pb.Reason_STALE_INCARNATION)
}
