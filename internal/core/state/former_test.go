package state

import (
	"crypto/sha256"
	"fmt"
	"testing"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/wire"
)

// The outcomes and the digest are those of the last program that wrote format 5. Never record them anew.
func TestALogOfTheFormerFormatDoesWhatItDid(t *testing.T) {
	s := &server{t: t, disk: founded(t)}
	s.restart()
	logged := func(cmd *wire.Command) []*pb.Answer {
		return s.commit(raftpb.EntryNormal, &wire.Batch{Commands: []*wire.Command{cmd}})
	}
	do := func(c *pb.Call) *pb.Answer { return logged(&wire.Command{Kind: &wire.Command_Call{Call: c}})[0] }
	register := func(node string, id uint64) uint64 {
		return do(pb.CallOf(&pb.RegisterRequest{Node: node, RequestId: id})).GetRegister().GetIncarnation()
	}
	incarnations := map[string]uint64{}
	for _, node := range []string{"n1", "n2"} {
		incarnations[node] = register(node, 0)
		do(pb.CallOf(&pb.StandRequest{Node: node, Incarnation: incarnations[node], Candidacies: []*pb.Candidacy{{Shard: "a"}}}))
	}
	accept := func(node string) uint64 {
		r := &pb.AcceptRequest{Node: node, Incarnation: incarnations[node], Shards: []string{"a"}, Ttl: durationpb.New(pb.MinTTL), RequestId: 1}
		return do(pb.CallOf(r)).GetAccept().Tokens[0]
	}

	do(pb.CallOf(&pb.DrainRequest{Node: "n2"}))
	if token := accept("n2"); token != 0 {
		t.Errorf("an accept that a drain had overtaken wins token %d", token)
	}
	if token := accept("n1"); token != 9 {
		t.Errorf("the holder was told token 9, and has %d", token)
	}
	s.incarnation, s.token = incarnations["n1"], 9
	if refusal := do(s.put("k", "v", &pb.PutRequest{})).GetRefusal(); refusal != nil {
		t.Errorf("a put that was acknowledged is refused: %v", refusal)
	}

	do(pb.CallOf(&pb.DrainRequest{Node: "n2", Undo: true}))
	do(pb.CallOf(&pb.MoveRequest{Shard: "a", Node: "n2"}))
	logged(&wire.Command{Kind: &wire.Command_Expire{Expire: &wire.Expire{Node: "n1", Tokens: []uint64{9}}}})
	for id := range uint64(20) {
		register("n3", id+1)
	}
	if register("n3", 1) == 0 {
		t.Error("a registration that took effect is refused")
	}
	const shards = 33 * pb.MaxShards // More than a share.
	incarnation := register("n4", 0)
	for first := 0; first < shards; first += pb.MaxShards {
		r := &pb.StandRequest{Node: "n4", Incarnation: incarnation}
		for i := range pb.MaxShards {
			r.Candidacies = append(r.Candidacies, &pb.Candidacy{Shard: fmt.Sprint(first + i)})
		}
		if refusal := do(pb.CallOf(r)).GetRefusal(); refusal != nil {
			t.Errorf("a stand that took effect is refused: %v", refusal)
		}
	}
	do(pb.CallOf(&pb.DeregisterRequest{Node: "n4", Incarnation: incarnation}))

	digest := sha256.New()
	must(t, s.disk.Scan([]byte(metaPrefix), []byte("u"), func(key, value []byte) bool {
		fmt.Fprintf(digest, "%q %q\n", key, value)
		return true
	}))
	if got := fmt.Sprintf("%.8x", digest.Sum(nil)); got != "9e24a7b202761eac" {
		t.Errorf("the records differ from those of a server that applied the log before it was upgraded: %s", got)
	}
}

func TestAReleaseOfFormat6LeavesADrainedNodeNoRight(t *testing.T) {
	for rules, granted := range map[uint32]bool{1: false, wire.Rules: true} {
		s := &server{t: t, disk: founded(t)}
		s.restart()
		do := func(r proto.Message) *pb.Answer {
			cmd := &wire.Command{Kind: &wire.Command_Call{Call: pb.CallOf(r)}}
			return s.commit(raftpb.EntryNormal, &wire.Batch{Rules: rules, Commands: []*wire.Command{cmd}})[0]
		}
		n1, n2 := do(&pb.RegisterRequest{Node: "n1"}).GetRegister().Incarnation, do(&pb.RegisterRequest{Node: "n2"}).GetRegister().Incarnation
		acquire := &pb.AcquireRequest{Node: "n1", Incarnation: n1, Shard: "a", Ttl: durationpb.New(pb.MinTTL)}
		token := do(acquire).GetAcquire().Token
		do(&pb.StandRequest{Node: "n2", Incarnation: n2, Candidacies: []*pb.Candidacy{{Shard: "a"}}})
		do(&pb.DrainRequest{Node: "n1"})
		do(&pb.ReleaseRequest{Node: "n1", Incarnation: n1, Shard: "a", Token: token})
		s.restart()
		if answer := do(acquire); (answer.GetRefusal() == nil) != granted {
			t.Errorf("under rules %d the acquire is answered {%v}", rules, answer)
		}
	}
}

func TestAnAcquireOfFormat6SpendsItsIDThoughItIsRefused(t *testing.T) {
	s := &server{t: t, disk: founded(t)}
	s.restart()
	do := func(r proto.Message) *pb.Answer {
		cmd := &wire.Command{Kind: &wire.Command_Call{Call: pb.CallOf(r)}}
		return s.commit(raftpb.EntryNormal, &wire.Batch{Rules: 1, Commands: []*wire.Command{cmd}})[0]
	}
	n1 := do(&pb.RegisterRequest{Node: "n1"}).GetRegister().Incarnation
	token := do(&pb.AcquireRequest{Node: "n1", Incarnation: n1, Shard: "a", Ttl: durationpb.New(pb.MinTTL)}).GetAcquire().Token
	longer := &pb.AcquireRequest{Node: "n1", Incarnation: n1, Shard: "a", Ttl: durationpb.New(pb.MaxTTL), RequestId: 1}
	do(longer)
	do(&pb.ReleaseRequest{Node: "n1", Incarnation: n1, Shard: "a", Token: token})
	if answer := do(longer); answer.GetRefusal().GetReason() != pb.Reason_TOO_OLD {
		t.Errorf("it is answered {%v}", answer)
	}
}
