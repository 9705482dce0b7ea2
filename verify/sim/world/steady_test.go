package world

import (
	"flag"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/holder"
	"tenure/internal/core/mono"
)

var steadySeeds = flag.Uint64("steady", 12, "how many clusters TestNoMinorityCostsAHealthyHolderItsLease plays")

// The other searches let a holder lose its lease, so long as nobody else gets it too soon. Here nothing is ever wrong with the
// nodes, or with a majority of the servers. One fault follows another, so each finds whatever the last has taught the nodes.
func TestNoMinorityCostsAHealthyHolderItsLease(t *testing.T) {
	for seed := range *steadySeeds {
		t.Run(fmt.Sprint(seed+1), func(t *testing.T) {
			t.Parallel()
			w, trace := New(seed+1), &strings.Builder{}
			w.Trace = trace
			startSteadyHolders(w, []int{3, 3, 5, 7}[w.Rand.IntN(4)])
			for range 4 {
				w.Run(w.Draw(Range{time.Second, 3 * time.Second}))
				troubleAMinority(w)
			}
			if lostALease(t, w) {
				t.Errorf("seed %d: %v\n%s", seed+1, w.Err(), trace)
			}
		})
	}
}

// The lossy servers answer some calls, and a renewal by way of one has less than an even chance. A lease is too short to try them in turn.
func TestALossyMinorityCostsNoHealthyHolderItsLease(t *testing.T) {
	t.Parallel()
	for seed := uint64(1); seed <= 100; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			w := New(seed)
			startSteadyHolders(w, 7)
			for _, s := range w.Servers[:3] {
				for _, n := range w.Nodes {
					s.To(&n.Machine).Loss = 0.5
					n.To(&s.Machine).Loss = 0.5
				}
				for _, other := range w.Servers {
					s.To(&other.Machine).Loss = 0.3
					other.To(&s.Machine).Loss = 0.3
				}
			}
			if w.Run(10 * time.Second); lostALease(t, w) {
				t.Errorf("seed %d: %v", seed, w.Err())
			}
		})
	}
}

const keepsItsLease = "a healthy holder keeps its lease"

// lostALease fails the test if any other promise was broken.
func lostALease(t *testing.T, w *World) bool {
	if v, ok := w.Err().(*Violation); w.Err() != nil && (!ok || v.Promise != keepsItsLease) {
		t.Fatal(w.Err())
	}
	return w.Err() != nil
}

func startSteadyHolders(w *World, servers int) {
	w.Latency = Range{time.Millisecond / 5, time.Millisecond}
	w.Found([]string{"s1", "s2", "s3", "s4", "s5", "s6", "s7"}[:servers]...)
	w.Run(time.Second)
	w.OnFlush = func(n *Node, fx *holder.Effects) {
		if slices.ContainsFunc(fx.Leases, func(e holder.LeaseEvent) bool { return e.Change == holder.Lost }) {
			w.Violate(keepsItsLease, "%s has lost it", n)
		}
	}
	for i := range 6 {
		cfg := holder.Config{Name: fmt.Sprint("n", i), Known: w.Config(), TTL: 2 * time.Second}
		if i == 0 {
			cfg.RenewPhase = func(string) time.Duration { return 0 }
		}
		startSteadyHolder(w, cfg, i%2 == 1)
	}
}

func startSteadyHolder(w *World, cfg holder.Config, writes bool) {
	n := w.StartNode(cfg, 0)
	w.Run(100 * time.Millisecond)
	w.RunUntil(Promptly, func() bool { return n.Incarnation() != 0 })
	var lease *holder.Op
	n.Do(func(h *holder.Node, now mono.Instant) { lease = h.Acquire(now, n.Name) })
	w.Run(100 * time.Millisecond)
	if !w.RunUntil(Promptly, lease.Done) || lease.Token == 0 {
		w.Violate("a healthy cluster serves", "%s has no lease", n)
	}
	var write func()
	write = func() {
		put := &pb.PutRequest{Shard: n.Name, Token: lease.Token, Node: n.Name, Incarnation: n.Incarnation(), Key: "k", Value: make([]byte, 1200)}
		n.Do(func(h *holder.Node, now mono.Instant) { h.Submit(now, &holder.Op{Call: pb.CallOf(put)}) })
		w.After(w.Draw(Range{0, 300 * time.Millisecond}), write)
	}
	if writes {
		write()
	}
}

// troubleAMinority does one thing to some servers, or to their links with the other servers or with the nodes, for twice the ttl.
func troubleAMinority(w *World) {
	order := slices.Clone(w.Servers)
	w.Rand.Shuffle(len(order), func(i, j int) { order[i], order[j] = order[j], order[i] })
	if i := slices.Index(order, w.Leader()); i >= 0 && w.Chance(0.7) {
		order[0], order[i] = order[i], order[0]
	}
	ill := order[:(len(order)-1)/2]
	var others, nodes []*Machine
	for _, s := range order[len(ill):] {
		others = append(others, &s.Machine)
	}
	for _, n := range w.Nodes {
		nodes = append(nodes, &n.Machine)
	}

	const lasts = 4 * time.Second
	delay := w.Draw(Range{100 * time.Millisecond, 3 * time.Second})
	slow := Link{Delay: Range{delay, delay}}
	all := slices.Concat(others, nodes)
	spoil := func(with []*Machine, out, in Link) func(*Server) {
		return func(s *Server) {
			for _, m := range with {
				*s.To(m), *m.To(&s.Machine) = out, in
			}
		}
	}
	cut := Link{Cut: true}
	faults := []func(*Server){
		(*Server).PowerOff, (*Server).Terminate, (*Server).Pause,
		func(s *Server) { s.Stall(Log | State) }, func(s *Server) { s.Busy(lasts) },
		spoil(all, cut, cut), spoil(others, cut, cut), spoil(nodes, cut, cut), spoil(all, cut, Link{}), spoil(all, Link{}, cut),
		spoil(all, slow, slow), spoil(nodes, slow, slow), spoil(all, Link{Loss: 0.5}, Link{Loss: 0.5}),
		spoil(others, Link{MaxBytes: 1000}, Link{MaxBytes: 1000}),
	}
	fault := w.Rand.IntN(len(faults))
	w.Logf("", "fault %d strikes %v; a slow link would take %v", fault, ill, delay)
	for _, s := range ill {
		faults[fault](s)
	}
	w.Run(lasts)
	w.Logf("", "the fault is over")
	for _, s := range ill {
		spoil(all, Link{}, Link{})(s)
		s.Free()
		s.Resume()
		s.Start()
	}
}
