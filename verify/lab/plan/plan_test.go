package plan

import (
	"math"
	"path/filepath"
	"reflect"
	"slices"
	"testing"
	"time"

	"tenure/verify/lab/workload"
)

func mainJob(t *testing.T) *workload.Workload {
	w, err := workload.Read("../../../workloads/main-job.yaml")
	if err != nil {
		t.Fatal(err)
	}
	return w
}

func near(t *testing.T, what string, got, want float64) {
	t.Helper()
	if math.Abs(got-want) > want/20 {
		t.Errorf("%s: got %g, want %g", what, got, want)
	}
}

func TestSpreadReplicasAreOneInEachZoneAndOnOneMachine(t *testing.T) {
	w := &workload.Workload{
		Nodes: 200, Groups: map[string]workload.Range{"rack": {First: 0, Last: 19}}, Shards: 3000, Replicas: 3, PlacementSkew: 0.2,
		StateMB: 1, ValueBytes: []workload.Size{{Bytes: 100, Weight: 1}}, Positions: workload.Quorum, Spread: true, Parts: 4,
	}
	p, firsts := New(w), [3]int{}
	for shard := range int32(w.Shards) {
		var zones, parts []int
		for _, node := range p.NodesOf(shard) {
			has := func(r workload.Range) bool { return r.Has(int(node)) }
			zones = append(zones, slices.IndexFunc([]workload.Range{{First: 0, Last: 65}, {First: 66, Last: 132}, {First: 133, Last: 199}}, has))
			for part := range w.Parts {
				if slices.ContainsFunc(w.Share(part, w.Parts), has) {
					parts = append(parts, part)
				}
			}
		}
		firsts[zones[0]]++
		if slices.Sort(zones); !slices.Equal(zones, []int{0, 1, 2}) || len(parts) != 3 || len(slices.Compact(parts)) != 1 {
			t.Fatalf("shard %d is on %v", shard, p.NodesOf(shard))
		}
	}
	if slices.Min(firsts[:]) < 800 {
		t.Errorf("the zones have %v first replicas", firsts)
	}
	if w.Parts = 70; w.CheckPools() == nil {
		t.Error("a machine may have no node of some zone")
	}
}

func TestRatesAndSkewAreOffered(t *testing.T) {
	const seconds = 30
	w := mainJob(t)
	p := New(w)
	a, twin := p.Arrivals(LoadUnder(w, nil)), New(w).Arrivals(LoadUnder(w, nil))
	busiest, _ := a.Busiest()
	var kinds [Stale + 1]float64
	var onBusiest float64
	for a.Next.Due < seconds*time.Second {
		r := a.Take()
		if other := twin.Take(); other != r {
			t.Fatalf("two processes drew %+v and %+v", r, other)
		}
		kinds[r.Kind]++
		if shard, _ := a.Target(r); r.Kind == Write && shard == busiest {
			onBusiest++
		}
	}
	if twin.SkipTo(seconds * time.Second); twin.Next != a.Next {
		t.Errorf("a process that started late drew %+v, not %+v", twin.Next, a.Next)
	}
	near(t, "writes a second", kinds[Write]/seconds, 20_000)
	near(t, "reads of keys a second", kinds[Read]/seconds, 1000)
	near(t, "the busiest shard's share", onBusiest/kinds[Write], 0.077) // 1 / the sum of n^-0.99.

	var bytes int
	for shard := range int32(w.Shards) {
		for key := range int32(p.Keys) {
			bytes += p.Size(shard, key)
		}
	}
	near(t, "bytes of state", float64(bytes), 2e9)
}

func TestNoLoadIsNeverDue(t *testing.T) {
	w := mainJob(t)
	w.Load, w.StalePerS = workload.Load{}, 0
	if next := New(w).Arrivals(LoadUnder(w, nil)).Next; next.Due != math.MaxInt64 {
		t.Errorf("got %+v", next)
	}
}

func TestReplicasAreDistinctUnderAnySkew(t *testing.T) {
	w := mainJob(t)
	w.Nodes, w.Replicas, w.Shards, w.PlacementSkew = 5, 5, 100, 50
	p := New(w)
	for shard := range int32(w.Shards) {
		if nodes := slices.Sorted(slices.Values(p.NodesOf(shard))); !slices.Equal(nodes, []int32{0, 1, 2, 3, 4}) {
			t.Fatalf("shard %d is on %v", shard, nodes)
		}
	}
}

func TestASavedPlanIsTheSamePlan(t *testing.T) {
	w := mainJob(t)
	w.Timeline = []*workload.Event{{Do: workload.SetLoad, Override: workload.Override{KeySkew: new(2.0)}}}
	made, path := New(w), filepath.Join(t.TempDir(), "plan")
	if err := made.Save(path); err != nil {
		t.Fatal(err)
	}
	opened, err := Open(w, path)
	if err != nil || !reflect.DeepEqual(opened, made) {
		t.Fatalf("the plan that was opened differs; the error is %v", err)
	}
	steep := opened.Arrivals(LoadUnder(w, w.Timeline)).shards.weights
	near(t, "the busiest shard's share under the event's skew", steep[0]/steep.total(), 6/math.Pi/math.Pi)
}

func TestTheGuideChangesNoDraw(t *testing.T) {
	z := New(mainJob(t)).popularity[0].shards
	steps := float64(len(z.guide) - 1)
	for step := range len(z.guide) - 1 {
		from, to := float64(step)/steps, float64(step+1)/steps
		for _, fraction := range []float64{from, (from + to) / 2, math.Nextafter(to, 0)} {
			if got, want := z.draw(fraction), z.weights.draw(fraction); got != want {
				t.Fatalf("%v drew rank %d, and not %d", fraction, got, want)
			}
		}
	}
}
