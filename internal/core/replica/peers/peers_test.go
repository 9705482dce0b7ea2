package peers

import (
	"testing"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/membership"
	"tenure/internal/core/replica/effects"
	"tenure/internal/core/timing"
	"tenure/internal/core/wire"
)

// A starved server reads relayed replies long after they came. Its election would wait for the dead leader a second time.
func TestOnlyGossipRevivesAServerThatHasHungUp(t *testing.T) {
	table := New(&effects.Env{ID: 1}, &pb.Configuration{ClusterId: "c"}, nil, timing.ElectionTimeout)
	table.Hear(&wire.Envelope{From: 2, Clock: 1, Gossip: &wire.Gossip{}})
	table.HungUp(2)
	table.Hear(&wire.Envelope{From: 2, Clock: 2, Replies: []*wire.RelayedReply{{}}})
	if table.Silence(2) != membership.Forever {
		t.Error("its replies have revived it")
	}
	table.Hear(&wire.Envelope{From: 2, Clock: 3, Gossip: &wire.Gossip{}})
	if table.Silence(2) != 0 {
		t.Error("its gossip has not")
	}
}

func TestOnlyASpareWithAVotersNameIsInItsPlace(t *testing.T) {
	config := &pb.Configuration{ClusterId: "c", Servers: []*pb.Server{{Id: 1, Name: "s1"}, {Id: 2, Name: "s2"}}}
	for name, want := range map[string]bool{"s2": true, "s1": false, "s4": false} {
		table := New(&effects.Env{ID: 1}, config, nil, timing.ElectionTimeout)
		table.Stranger(0, 2, &pb.Description{Stage: pb.Description_SPARE, Server: &pb.Server{Id: 9, Name: name}})
		if got := table.SpareInPlaceOf(2) != nil; got != want {
			t.Errorf("a spare named %s at the address of s2 is in its place: %v", name, got)
		}
	}
}

func TestAServersOwnSilenceDoesNotProlongTheWaitForIt(t *testing.T) {
	table := New(&effects.Env{ID: 1}, &pb.Configuration{ClusterId: "c"}, nil, timing.ElectionTimeout)
	table.SetDoublings(3)
	table.Hear(&wire.Envelope{From: 2, Clock: 1, Gossip: &wire.Gossip{}})
	wait := 2 * table.Timeout(2)
	table.ran += wait - 1
	table.SetDoublings(4)
	if !table.WorthAwaiting(2) {
		t.Errorf("it was given up before %v", wait)
	}
	if table.ran++; table.WorthAwaiting(2) {
		t.Errorf("it is still awaited after %v", wait)
	}
}

func TestGossipForAnEarlierReplicaOfOursIsNoRestart(t *testing.T) {
	for heardBoot, belated := range map[uint64]bool{0: false, 7: false, 6: true} {
		table := New(&effects.Env{ID: 1, Boot: 7}, &pb.Configuration{ClusterId: "c"}, nil, timing.ElectionTimeout)
		table.Hear(&wire.Envelope{From: 2, Boot: 20, Clock: 1, Gossip: &wire.Gossip{HeardBoot: 7}})
		if p, _ := table.Hear(&wire.Envelope{From: 2, Boot: 21, Clock: 2, Gossip: &wire.Gossip{HeardBoot: heardBoot}}); p.Belated() != belated {
			t.Errorf("a replica that has heard boot %d of ours, which is 7, is belated: %t", heardBoot, !belated)
		}
	}
}
