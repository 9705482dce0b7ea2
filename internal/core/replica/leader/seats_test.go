package leader

import (
	"testing"
	"time"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/membership"
	"tenure/internal/core/replica/applier"
	"tenure/internal/core/replica/effects"
	"tenure/internal/core/replica/peers"
	"tenure/internal/core/state"
	"tenure/internal/core/wire"
)

// A server that is cut off from the leader answers a census, and is seated in its new run. The first that the leader then hears of it is a call.
func TestGossipFromBeforeACutTakesNoSeat(t *testing.T) {
	const earlierRun, presentRun = 7, 8
	config := &pb.Configuration{Servers: []*pb.Server{{Id: 1, Role: pb.Voter}, {Id: 2, Role: pb.Voter}}}
	members := membership.Founded(config)
	members.Seats = []*wire.Seat{{Server: 2, Run: presentRun}}
	env := &effects.Env{ID: 1, Boot: 1}
	others := peers.New(env, config, &members, 100*time.Millisecond)
	r := reshaper{Post: &Post{Env: env, Peers: others, State: &applier.Applier{Memory: &state.Memory{Members: members}}}}

	others.Hear(&wire.Envelope{From: 2, Boot: 2, Gossip: &wire.Gossip{Run: earlierRun, Stage: pb.Description_MEMBER, Hears: []uint64{1}, HeardBoot: 1}})
	for range 100 {
		others.Woke(5 * time.Millisecond)
	}
	others.Hear(&wire.Envelope{From: 2, Boot: 2})
	if !others.InTouch(2) {
		t.Fatal("the call has not put the server in touch")
	}
	if run := r.wantedRun(config.Servers[1]); run != presentRun {
		t.Errorf("the leader would give the seat to run %d", run)
	}
}
