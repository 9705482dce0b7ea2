package peers

import (
	"testing"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/replica/effects"
	"tenure/internal/core/timing"
	"tenure/internal/core/wire"
)

func TestALongerLimitBringsNoSilentServerBackToLife(t *testing.T) {
	table := New(&effects.Env{ID: 1}, &pb.Configuration{ClusterId: "ours"}, nil, timing.ElectionTimeout)
	there := func() bool { return table.Silence(2) <= table.Timeout(2) }
	table.Hear(&wire.Envelope{From: 2, Gossip: &wire.Gossip{}})
	for there() {
		table.Woke(timing.Tick)
	}
	if table.SetDoublings(1); there() {
		t.Error("it is there again, and has said nothing")
	}
	if table.Hear(&wire.Envelope{From: 2, Gossip: &wire.Gossip{}}); !there() {
		t.Error("it is not there, and has just spoken")
	}
}
