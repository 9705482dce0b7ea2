package leader

import (
	"fmt"
	"testing"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/lease"
)

var teamCertificate = &pb.Certificate{Prefixes: []string{"kv/"}}

// enrolled registers a node with that certificate, has it stand for so many shards, and returns its heartbeat under teamCertificate.
func enrolled(table *lease.Table, node string, with *pb.Certificate, prefix string, shards int) *pb.Call {
	register := pb.CallOf(&pb.RegisterRequest{Node: node})
	register.Certificate = with
	stand := &pb.StandRequest{Node: node, Incarnation: table.Apply(0, commandOf(register)).GetRegister().Incarnation}
	for i := range shards {
		stand.Candidacies = append(stand.Candidacies, &pb.Candidacy{Shard: fmt.Sprint(prefix, node, "/", i)})
	}
	table.Apply(0, commandOf(pb.CallOf(stand)))
	heartbeat := pb.CallOf(&pb.HeartbeatRequest{Node: node, Incarnation: stand.Incarnation})
	heartbeat.Certificate = teamCertificate
	return heartbeat
}

func TestOnlyANarrowedNodeIsLookedThroughAndOnlyOnceAndInItsTurn(t *testing.T) {
	table := lease.NewTable(nil)
	usual := enrolled(table, "usual", teamCertificate, "kv/", 10)
	narrowed := enrolled(table, "narrowed", nil, "kv/", vettedInTick)
	astray := enrolled(table, "astray", nil, "billing/", 1)
	f := newFence(table)
	for i, step := range []struct {
		newTick   bool
		heartbeat *pb.Call
		visited   int
		refused   bool
	}{
		{true, usual, 0, false}, {false, narrowed, vettedInTick, false}, {false, astray, vettedInTick, false},
		{true, narrowed, 0, false}, {false, astray, 1, true}, {false, astray, 1, true},
	} {
		if step.newTick {
			f.tick()
		}
		if refusal := f.refuseHeartbeat(step.heartbeat); f.visited != step.visited || (refusal != nil) != step.refused {
			t.Errorf("step %d: %d shards have been visited, and the refusal is %v", i, f.visited, refusal)
		}
	}
}

// Each operation is for all of 20,000 nodes with 100 shards each.
func BenchmarkFence(b *testing.B) {
	for name, registeredWith := range map[string]*pb.Certificate{"usual": teamCertificate, "narrowed": nil} {
		table := lease.NewTable(nil)
		var heartbeats []*pb.Call
		for i := range 20_000 {
			heartbeats = append(heartbeats, enrolled(table, fmt.Sprint("n", i), registeredWith, "kv/", 100))
		}
		b.Run("heartbeats/"+name, func(b *testing.B) {
			for b.Loop() {
				f := newFence(table)
				for _, heartbeat := range heartbeats {
					f.tick()
					f.refuseHeartbeat(heartbeat)
				}
			}
		})
		b.Run("hidden/"+name, func(b *testing.B) {
			list := &pb.Call{Certificate: &pb.Certificate{Prefixes: []string{"web/"}}}
			for b.Loop() {
				for _, n := range table.NodesFrom("") {
					shows(list, n)
				}
			}
		})
	}
}
