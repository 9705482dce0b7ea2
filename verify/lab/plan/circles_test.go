package plan

import (
	"slices"
	"testing"

	"tenure/verify/lab/workload"
)

func TestUnderTheFailsafeANodeHasFewPeersAndAllOnItsMachine(t *testing.T) {
	for _, spread := range []bool{false, true} {
		w := &workload.Workload{Nodes: 200, Shards: 20_000, Replicas: 3, ValueBytes: []workload.Size{{Bytes: 1, Weight: 1}}, Failsafe: true, Spread: spread, Parts: 3}
		p, peers := New(w), map[int32]map[int32]bool{}
		for shard := range int32(w.Shards) {
			nodes := p.NodesOf(shard)
			if peers[nodes[0]] == nil {
				peers[nodes[0]] = map[int32]bool{}
			}
			for _, node := range nodes {
				peers[nodes[0]][node] = true
			}
		}
		for part := range w.Parts {
			share := w.Share(part, w.Parts)
			has := func(node int32) bool {
				return slices.ContainsFunc(share, func(r workload.Range) bool { return r.Has(int(node)) })
			}
			for node, circle := range peers {
				for peer := range circle {
					if has(node) != has(peer) || len(circle) > 9 {
						t.Fatalf("spread %v: node %d has the peers %v", spread, node, circle)
					}
				}
			}
		}
		if wired := len(w.Wired()); len(peers) != w.Nodes || wired < 60 || wired > 66 {
			t.Errorf("spread %v: %d nodes lead, and %d are wired", spread, len(peers), wired)
		}
	}
}
