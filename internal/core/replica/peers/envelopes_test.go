package peers

import (
	"testing"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/replica/effects"
	"tenure/internal/core/timing"
	"tenure/internal/core/wire"
)

// Otherwise two servers that have yet to be upgraded take every node for silent, and end its leases early when their leader is lost.
func TestABuildOfVersion8IsAlwaysToldThatItHasMissedRenewals(t *testing.T) {
	env := &effects.Env{ID: 1}
	table := New(env, &pb.Configuration{Version: 8, Servers: []*pb.Server{{Id: 1}, {Id: 2}}}, nil, timing.ElectionTimeout)
	var last uint64
	for range 3 {
		env.Now = env.Now.Add(1)
		named := table.Envelope(2, wire.Control, 0).NamedBefore
		if table.Seal(); named <= last {
			t.Fatalf("%d names follow %d", named, last)
		}
		last = named
	}
}
