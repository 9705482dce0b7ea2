package driver

import (
	"strings"
	"testing"

	"tenure/verify/lab/plan"
	"tenure/verify/lab/workload"
)

func TestARoutersPrefixHasItsShareOfTheShardsAndNoOthers(t *testing.T) {
	const each = 20
	w := &workload.Workload{Nodes: 1, Shards: 5000, Replicas: 1, ValueBytes: []workload.Size{{Bytes: 8, Weight: 1}}}
	for _, share := range []float64{0.001, 1, 0.3, 0.07, 0.3, 0.0002} {
		w.Routers = append(w.Routers, workload.Routers{Count: each, Share: share})
	}
	p := plan.New(w)
	for i := range w.RouterCount() {
		r := p.Router(i)
		if want := []int32{5, 5000, 1500, 350, 1500, 1}[i/each]; r.Shards != want || int(r.First+r.Shards) > w.Shards {
			t.Fatalf("router %d is %+v, and should follow %d shards", i, r, want)
		}
		prefix := string(appendDistrict(nil, p.Districts, r.First, r.Shards))
		for shard := range int32(w.Shards) {
			name := shardName(p.Districts, shard)
			if strings.HasPrefix(name, prefix) != (r.First <= shard && shard < r.First+r.Shards) || number(shardPrefix, name) != shard {
				t.Fatalf("%+v follows %q, and shard %d is %q", r, prefix, shard, name)
			}
		}
	}
}

func TestShardsHavePlainNamesWithoutRouters(t *testing.T) {
	if got := shardName(nil, 4321); got != "shard-4321" {
		t.Error(got)
	}
}
