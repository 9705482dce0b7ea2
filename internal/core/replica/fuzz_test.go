package replica_test

import (
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/mono"
	"tenure/internal/core/replica"
	"tenure/internal/core/wire"
	"tenure/verify/sim/world"
)

// played is a cluster in which s1 leads and n1 holds the shard, after some more commands.
func played(t testing.TB, lines ...string) *script {
	s := &script{t: t}
	for _, line := range append([]string{"found s1 s2 s3", "holds n1"}, lines...) {
		s.play(parse(line))
	}
	return s
}

// Whatever callers send, each call gets one answer in time, no server panics, and all keep the same state.
func FuzzSubmit(f *testing.F) {
	s, all := played(f), &pb.Calls{}
	for _, line := range []string{"renew", "holder", "put k v id=1", "get k", "release", "acquire", "register", "reshape s1 s2 s3", "cancel", "transfer s2"} {
		all.Calls = append(all.Calls, s.call("n1", parse("ask s1 "+line)))
	}
	node, incarnation := all.Calls[0].Actor()
	all.Calls = append(all.Calls, &pb.Call{},
		&pb.Call{Request: &pb.Call_Stand{Stand: &pb.StandRequest{Node: node, Incarnation: incarnation, Candidacies: []*pb.Candidacy{{Shard: shard}}}}},
		&pb.Call{Request: &pb.Call_Bid{Bid: &pb.BidRequest{Node: node, Incarnation: incarnation, Bids: []*pb.BidRequest_Bid{{Shard: shard, CanvassedAt: 1 << 20}}}}},
		&pb.Call{Request: &pb.Call_Accept{Accept: &pb.AcceptRequest{Node: node, Incarnation: incarnation, Shards: []string{shard, shard}, Ttl: durationpb.New(pb.MinTTL), RequestId: 9}}},
		&pb.Call{Request: &pb.Call_Move{Move: &pb.MoveRequest{Node: node, Shard: shard}}},
		&pb.Call{Request: &pb.Call_Drain{Drain: &pb.DrainRequest{Node: node}}},
		&pb.Call{Request: &pb.Call_ListNodes{ListNodes: &pb.ListNodesRequest{Limit: 1}}})
	f.Add(wire.Encode(all))
	for _, call := range all.Calls {
		f.Add(wire.Encode(&pb.Calls{Calls: []*pb.Call{call}}))
	}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		var calls pb.Calls
		if (proto.UnmarshalOptions{DiscardUnknown: true}).Unmarshal(encoded, &calls) != nil {
			return
		}
		s, open := played(t), 2*len(calls.Calls)
		for _, call := range calls.Calls {
			s.Server("s1").Call(call, func(*pb.Answer) { open-- })
			s.Server("s2").Relay(proto.CloneOf(call), func(*pb.Answer) { open-- })
		}
		if !s.RunUntil(world.Promptly, func() bool { return open == 0 }) {
			t.Fatalf("%d calls are unanswered: %v", open, s.Err())
		}
		if s.Run(200 * time.Millisecond); s.Err() != nil {
			t.Fatal(s.Err())
		}
	})
}

// No envelope panics a leader, a follower or a spare. Servers trust each other, so it may well mislead
// them; and what is in its entries is for the fuzzer in package state.
func FuzzReceive(f *testing.F) {
	s := played(f, "copy", "ask s2 renew via=session", "ask s1 reshape s1 s2 s4", "ask s1 transfer s2")
	seen := map[string]int{}
	for _, p := range s.kept {
		if seen[p.kind]++; seen[p.kind] <= 3 || p.to.Name == "s4" && p.envelope.Gossip.GetConfiguration() != nil {
			f.Add(wire.Encode(p.envelope), wire.Encode(p.raft))
		}
	}
	f.Fuzz(func(t *testing.T, envelope, message []byte) {
		e, m := &wire.Envelope{}, &raftpb.Message{}
		if proto.Unmarshal(envelope, e) != nil || proto.Unmarshal(message, m) != nil {
			return
		}
		for _, entry := range m.Entries {
			entry.Type, entry.Data = nil, nil
		}
		s := played(t)
		for _, name := range []string{"s1", "s2", "s4"} {
			e := proto.CloneOf(e)
			e.From, e.To = s.Server("s3").ID(), s.Server(name).ID()
			m.From, m.To = &e.From, &e.To
			e.Raft = []*wire.Raft{wire.RaftOf(m)}
			r, now := takeOut(s, name)
			r.Receive(now, e)
			for range 3 {
				r.Appended(now, len(r.Flush(now).Appends))
				r.Status()
				now = now.Add(100 * time.Millisecond)
				r.Tick(now)
			}
		}
	})
}

// takeOut removes a replica from the world, whose checks assume that no server lies.
func takeOut(s *script, name string) (r *replica.Replica, now mono.Instant) {
	s.Server(name).Do(func(running *replica.Replica, at mono.Instant) { r, now = running, at })
	s.Run(0)
	s.Server(name).PowerOff()
	return r, now
}
