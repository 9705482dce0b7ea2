package replicated

import (
	"fmt"
	"slices"
	"testing"
	"time"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/holder"
	"tenure/internal/core/mono"
	"tenure/verify/sim/world"
)

const orders = "orders"

// A trailer is a replica that gets each holder's last write a while after the handover.
type trailer struct {
	*world.World
	node      *world.Node
	token     uint64
	had, next holder.Reading
	arrives   world.Time
}

func (r *trailer) Asked(n *world.Node, _ bool) {
	r.After(0, func() {
		if r.Now() >= r.arrives {
			r.had = r.next
		}
		reading := r.had
		n.Do(func(h *holder.Node, _ mono.Instant) { h.Answer(orders, reading) })
	})
}

func (r *trailer) Told(_ *world.Node, event holder.LeaseEvent) {
	if event.Change == holder.Granted {
		r.token = event.Token
	}
}

func (r *trailer) start(name string) {
	n := r.StartNode(holder.Config{Name: name, Zone: name, Known: r.Config(), TTL: 3 * time.Second, Positions: true}, 0)
	r.node, n.Application = n, r
	n.OnceRegistered(func() {
		n.Do(func(h *holder.Node, now mono.Instant) { h.Stand(now, []*pb.Candidacy{{Shard: orders}}, nil) })
	})
}

// timeHandover returns for how long a shard is unled, by the simulator's clock, if its standbys lag by up to 200 ms.
func timeHandover(t *testing.T, seed uint64, meanwhile func(w *world.World, standby *trailer)) time.Duration {
	w := world.New(seed)
	w.Latency, w.Sync = world.Range{Min: 100 * time.Microsecond, Max: ms}, world.Range{Min: ms, Max: 3 * ms}
	w.Found("s1", "s2", "s3")
	w.CheckAnswers()
	var all []*trailer
	for i := range 3 {
		all = append(all, &trailer{World: w, next: holder.Reading{HasEpoch: true}})
		all[i].start(fmt.Sprint("n", i+1))
	}
	w.Run(4*time.Second + w.Draw(world.Range{Max: time.Second}))
	leads := func(r *trailer) bool { return r.token != 0 }
	i := slices.IndexFunc(all, leads)
	old, token, began := all[i], holder.Token(all[i].token), w.Now()
	last := holder.Reading{HasEpoch: true, Epoch: old.token, Position: 100}
	for _, r := range all {
		r.had, r.next, r.arrives = holder.Reading{HasEpoch: true, Epoch: old.token, Position: 90}, last, began+w.Draw(world.Range{Max: 200 * ms})
	}
	old.token, old.arrives = 0, began
	old.node.Do(func(h *holder.Node, now mono.Instant) {
		h.TellLast(token, last)
		h.ReleaseAs(now, token, pb.ReleaseRequest_PLANNED)
		h.Stand(now, []*pb.Candidacy{{Shard: orders, Unfit: true}}, nil)
	})
	meanwhile(w, all[(i+1)%3])
	if !w.RunUntil(10*time.Second, func() bool { return slices.ContainsFunc(all, leads) }) || w.Err() != nil {
		t.Fatalf("seed %d: the shard is not led again: %v", seed, w.Err())
	}
	if next := all[slices.IndexFunc(all, leads)]; next == old || next.had != last {
		t.Errorf("seed %d: the shard goes to %s at %+v", seed, next.node.Name, next.had)
	}
	return w.Now() - began
}

func TestAHandoverEndsSoonAfterAStandbyHasCaughtUp(t *testing.T) {
	for _, story := range []struct {
		name      string
		limit     time.Duration
		meanwhile func(*world.World, *trailer)
	}{
		{"all is well", 250 * ms, func(*world.World, *trailer) {}},
		{"a standby dies", 500 * ms, func(_ *world.World, r *trailer) { r.node.Kill() }},
		{"a standby restarts", 500 * ms, func(_ *world.World, r *trailer) { r.node.Kill(); r.start(r.node.Name) }},
		{"the leader stops", time.Second, func(w *world.World, _ *trailer) { w.After(w.Draw(world.Range{Max: 100 * ms}), w.Leader().Terminate) }},
	} {
		t.Run(story.name, func(t *testing.T) {
			t.Parallel()
			var times []time.Duration
			for seed := range uint64(*handovers) {
				times = append(times, timeHandover(t, seed+1, story.meanwhile))
			}
			slices.Sort(times)
			t.Logf("median %v, p99 %v, longest %v", times[len(times)/2], times[len(times)*99/100], slices.Max(times))
			if slices.Max(times) > story.limit {
				t.Errorf("a handover takes up to %v", slices.Max(times))
			}
		})
	}
}
