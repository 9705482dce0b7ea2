package routing

import (
	"math/rand/v2"
	"testing"

	pb "tenure/api/tenure/v1"
)

func TestHomesAreEvenAndStable(t *testing.T) {
	const nodes, voters = 4000, 5
	all := &pb.Configuration{Servers: []*pb.Server{{Id: 100}, {Id: 101, Role: pb.Voter, Leaving: true}}}
	for id := range uint64(voters) {
		all.Servers = append(all.Servers, &pb.Server{Id: id + 1, Role: pb.Voter})
	}
	fewer := &pb.Configuration{Servers: all.Servers[:len(all.Servers)-1]}
	homeIn := func(config *pb.Configuration, lot uint64) uint64 {
		r := &Router{cfg: Config{Lot: lot}, config: config, open: []*session{{view: &pb.View{Spread: true}}}}
		r.findHome()
		return r.home.Id
	}
	before, after := map[uint64]int{}, map[uint64]int{}
	rng := rand.New(rand.NewPCG(1, 1))
	for i := range nodes {
		lot := rng.Uint64()
		was := homeIn(all, lot)
		is := homeIn(fewer, lot)
		if was != is && was != voters {
			t.Fatalf("node %d moved from %d to %d, though only %d has gone", i, was, is, voters)
		}
		before[was]++
		after[is]++
	}
	for servers, shares := range map[int]map[uint64]int{voters: before, voters - 1: after} {
		for id, share := range shares {
			if fair := nodes / servers; share < fair*9/10 || share > fair*11/10 {
				t.Errorf("server %d of %d has %d nodes of %d", id, servers, share, nodes)
			}
		}
	}
}
