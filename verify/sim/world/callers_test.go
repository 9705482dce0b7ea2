package world

import (
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	pb "tenure/api/tenure/v1"
	"tenure/verify/history"
	"tenure/verify/judge"
)

const callersTTL = 10 * time.Second

func (s story) process(name string) *Process {
	return s.Registered(name, s.ask(s.Leader(), pb.CallOf(&pb.RegisterRequest{Node: name})).GetRegister().GetIncarnation())
}

func (p *Process) acquire(id uint64) *pb.Call {
	return pb.CallOf(&pb.AcquireRequest{Shard: "a", Node: p.Name, Incarnation: p.Incarnation, Ttl: durationpb.New(callersTTL), RequestId: id})
}

// tell makes a call on a session, and returns the token in its answer.
func (s story) tell(p *Process, via *Server, call *pb.Call) uint64 {
	s.t.Helper()
	var answer *pb.Answer
	p.Send(via, call, false, func(a *pb.Answer) { answer = a })
	s.await("an answer", Promptly, func() bool { return answer != nil })
	if answer.GetRefusal() != nil {
		s.t.Fatal(answer)
	}
	return answer.GetAcquire().GetToken()
}

func (s story) lookUp() {
	s.Leader().Probe(pb.CallOf(&pb.GetLeaseRequest{Shard: "a"}))
	s.Run(20 * time.Millisecond)
}

// A relayed acquire wins, and its reply is lost. The node learns the token by another, releases it, and wins the shard again.
// After an election the relay resends the first, which is answered with the second token, as lease.proto says.
func TestARelaysResentAcquireAccountsForTheLeaseThatItWon(t *testing.T) {
	s := newStory(t)
	p, leader, relay := s.process("n1"), s.Leader(), s.followers()[0]
	s.Intercept = func(m *Message) Fate {
		if _, replies := m.Envelope.Relayed(); m.From == leader && replies > 0 {
			return Drop
		}
		return Pass
	}
	var resent *pb.Answer
	p.Send(relay, p.acquire(1), false, func(a *pb.Answer) { resent = a })
	s.await("the grant", Promptly, func() bool { return s.Grants() == 1 })
	s.Run(20 * time.Millisecond)
	s.lookUp()
	first := s.tell(p, leader, p.acquire(2))
	s.tell(p, leader, pb.CallOf(&pb.ReleaseRequest{Shard: "a", Token: first, Node: p.Name, Incarnation: p.Incarnation}))
	second := s.tell(p, leader, p.acquire(3))
	leader.PowerOff()
	s.await("the first call's answer", Promptly, func() bool { return resent != nil })
	if resent.GetAcquire().GetToken() != second {
		t.Fatalf("it was answered %v, and the second token is %d", resent, second)
	}
	s.Judge(callersTTL)
}

// An acquire that has been answered accounts for nothing further, though it was on a session.
func TestTheJudgeSeesALeaseThatNoRecordedAcquireHasWon(t *testing.T) {
	s := newStory(t)
	p := s.process("n1")
	first := s.tell(p, s.followers()[0], p.acquire(1))
	s.tell(p, s.Leader(), pb.CallOf(&pb.ReleaseRequest{Shard: "a", Token: first, Node: p.Name, Incarnation: p.Incarnation}))
	s.ask(s.Leader(), p.acquire(2)) // Unrecorded, so that it is as if a late copy of the first had won again.
	s.lookUp()
	s.ops[len(s.ops)-1].Holder = p.number
	if judge.Answers(&history.Record{Ops: s.ops, Notes: history.Notes{Setups: []history.Setup{{TTL: callersTTL}}}}) == nil {
		t.Error("the judge passed it")
	}
}
