package world

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/holder"
	"tenure/internal/core/mono"
)

// holding starts a node, and returns it with the token of each shard.
func (s story) holding(cfg holder.Config, shards ...string) (n *Node, tokens []uint64) {
	s.t.Helper()
	cfg.Name, cfg.Known = "n", s.Config()
	n = s.StartNode(cfg, 0)
	s.await("a registration", Promptly, func() bool { return n.Incarnation() != 0 })
	for _, shard := range shards {
		var op *holder.Op
		n.Do(func(h *holder.Node, now mono.Instant) { op = h.Acquire(now, shard) })
		s.await("a grant", Promptly, func() bool { return op != nil && op.Done() && op.Token != 0 })
		tokens = append(tokens, op.Token)
	}
	return n, tokens
}

// lapses reports whether a node has to stop acting on a shard in the time to come.
func (s story) lapses(n *Node, shard string, within time.Duration) bool {
	return s.RunUntil(within, func() bool {
		return !slices.ContainsFunc(n.Acting(), func(t Tenure) bool { return t.Shard == shard })
	})
}

func TestRevokingOneLeaseCostsANodeNoOther(t *testing.T) {
	t.Parallel()
	for slow, slowDown := range map[string]func(*Server, *Node, Range){
		"answers": func(server *Server, n *Node, by Range) { server.To(&n.Machine).Delay = by },
		"disks":   func(server *Server, _ *Node, by Range) { server.SlowSyncs(by.plus(by)) },
	} {
		s := newStory(t)
		n, tokens := s.holding(holder.Config{TTL: 2 * time.Second}, "doomed", "other")
		for by := 100 * time.Millisecond; by <= 1100*time.Millisecond; by += 100 * time.Millisecond {
			for _, server := range s.Servers {
				slowDown(server, n, Range{by, by})
			}
			s.Run(500 * time.Millisecond)
		}
		if s.lapses(n, "other", 6*time.Second) {
			t.Fatalf("slow %s alone cost a lease", slow)
		}
		s.Leader().Call(pb.CallOf(&pb.RevokeRequest{Shard: "doomed", Token: tokens[0]}), func(*pb.Answer) {})
		if s.lapses(n, "other", 6*time.Second) {
			t.Errorf("with slow %s, the lease that was not revoked has lapsed", slow)
		}
	}
}

// Entries are lost, so that the leader's successors commit nothing, and can only renew.
func TestGivingUpOneLeaseInAnInterimCostsANodeNoOther(t *testing.T) {
	t.Parallel()
	byName := holder.Config{RenewInterval: 500 * time.Millisecond, RenewPhase: func(string) time.Duration { return 0 }}
	for style, cfg := range map[string]holder.Config{"heartbeats": {}, "name": byName} {
		for _, how := range []string{"revoked", "being revoked", "being released"} {
			s := newStory(t)
			cfg.TTL = 3 * time.Second
			n, tokens := s.holding(cfg, "doomed", "other")
			old, continued, laggard := s.Leader(), s.followers()[0], s.followers()[1]
			if how != "revoked" {
				continued.To(&old.Machine).Cut = true // So it has the entry, and nobody knows whether that is committed.
			}
			old.To(&laggard.Machine).NoEntries = true
			continued.To(&laggard.Machine).NoEntries = true
			if how == "being released" {
				n.Do(func(h *holder.Node, now mono.Instant) { h.Release(now, holder.Token(tokens[0])) })
			} else {
				old.Call(pb.CallOf(&pb.RevokeRequest{Shard: "doomed", Token: tokens[0]}), func(*pb.Answer) {})
			}
			s.Run(30 * time.Millisecond)
			old.PowerOff()
			if s.lapses(n, "other", 3*cfg.TTL) {
				t.Errorf("renewed by %s, beside a lease that is %s, the other has lapsed", style, how)
			}
			if slices.ContainsFunc(n.Acting(), func(t Tenure) bool { return t.Shard == "doomed" }) {
				t.Errorf("renewed by %s, the lease that is %s is still acted on", style, how)
			}
		}
	}
}

// The next leader is frozen for a while, so its clock stands still, or it hears late that the lease is running out.
func TestAFrozenSuccessorProlongsNoLease(t *testing.T) {
	t.Parallel()
	const ttl = 10 * time.Second
	for _, revoked := range []bool{true, false} {
		for _, frozenAfter := range []time.Duration{0, 2 * time.Second} {
			s := newStory(t)
			n, tokens := s.holding(holder.Config{TTL: ttl}, "doomed")
			old, continued, began := s.Leader(), s.followers()[0], s.Now()
			if revoked {
				old.Call(pb.CallOf(&pb.RevokeRequest{Shard: "doomed", Token: tokens[0]}), func(*pb.Answer) {})
			} else {
				n.Kill()
			}
			s.Run(frozenAfter)
			continued.Pause()
			s.Run(5 * time.Second)
			continued.Resume()
			s.Run(time.Second)
			s.ask(old, pb.CallOf(&pb.TransferRequest{Name: continued.Name}))
			s.await("the heir to lead", Promptly, func() bool { return s.Leader() == continued })
			s.await("the lease to end", 2*ttl, func() bool { return s.live["doomed"] == 0 })
			if took := s.Now() - began; took < ttl || took > ttl+500*time.Millisecond {
				t.Errorf("a lease of %v (revoked: %t) lasted %v, with an heir that froze after %v", ttl, revoked, took, frozenAfter)
			}
		}
	}
}

// Each leader is stopped and started again, and soon leads once more.
func TestARollingRestartKeepsNoDeadNodesLease(t *testing.T) {
	t.Parallel()
	const ttl = 10 * time.Second
	for _, gap := range []time.Duration{550 * time.Millisecond, 700 * time.Millisecond, 1500 * time.Millisecond} {
		s := newStory(t)
		n, _ := s.holding(holder.Config{TTL: ttl}, "orders")
		n.Kill()
		for diedAt := s.Now(); s.live["orders"] != 0; {
			if s.Now()-diedAt > ttl+2*time.Second {
				t.Fatalf("with %v between restarts, it has a lease of %v %v after its death", gap, ttl, s.Now()-diedAt)
			}
			s.Run(gap)
			old := s.Leader()
			old.Terminate()
			s.await("another leader", Promptly, func() bool { return !old.Up() && s.Leader() != nil })
			old.Start()
		}
	}
}

// As in a quick rolling restart, no leader lasts for long enough to take the node for silent.
func TestARunOfLeadersKeepsNoDeadNodesLease(t *testing.T) {
	t.Parallel()
	if newStory(t).deadNodeOutlastsTermsOf(700 * time.Millisecond) {
		t.Errorf("it has its lease three ttls after its death")
	}
}

// No leader lasts for long enough to miss one heartbeat.
func TestARunOfVeryShortTermsKeepsNoDeadNodesLease(t *testing.T) {
	t.Parallel()
	if newStory(t).deadNodeOutlastsTermsOf(300 * time.Millisecond) {
		t.Errorf("it has its lease three ttls after its death")
	}
}

// Far more of the fleet are unheard at the end of each term than gossip could name.
func TestARunOfVeryShortTermsFindsTheDeadNodeInAFleet(t *testing.T) {
	t.Parallel()
	for _, term := range []time.Duration{100 * time.Millisecond, 200 * time.Millisecond, 300 * time.Millisecond} {
		s := newStory(t)
		for i := range 300 { // These poll, so a change of leader does not hasten their heartbeats.
			beat := &pb.HeartbeatRequest{Node: fmt.Sprint("healthy", i)}
			beat.Incarnation = s.ask(s.Leader(), pb.CallOf(&pb.RegisterRequest{Node: beat.Node})).GetRegister().GetIncarnation()
			var send func()
			send = func() {
				s.Servers[0].Relay(pb.CallOf(beat), func(*pb.Answer) {})
				s.After(500*time.Millisecond, send)
			}
			s.After(s.Draw(Range{0, 500 * time.Millisecond}), send)
		}
		if s.deadNodeOutlastsTermsOf(term) {
			t.Errorf("with terms of %v, it has its lease three ttls after its death", term)
		}
	}
}

// No leader is left to say how far the count had got.
func TestARestartOfEveryServerDoesNotBeginACountAgain(t *testing.T) {
	t.Parallel()
	const ttl = 10 * time.Second
	for _, how := range []string{"silent", "revoked", "deregistered", "superseded"} {
		s := newStory(t)
		n, tokens := s.holding(holder.Config{TTL: ttl}, "orders")
		began := s.Now()
		switch how {
		case "silent":
			n.Kill()
		case "revoked":
			s.ask(s.Leader(), pb.CallOf(&pb.RevokeRequest{Shard: "orders", Token: tokens[0]}))
		case "deregistered": // Unlike one that is superseded, it has not been silent.
			s.ask(s.Leader(), pb.CallOf(&pb.DeregisterRequest{Node: "n", Incarnation: n.Incarnation()}))
		case "superseded":
			n.Kill()
			if r := s.ask(s.Leader(), pb.CallOf(&pb.RegisterRequest{Node: "n", IfNoneSince: new(uint64(math.MaxUint64))})).GetRefusal(); r != nil {
				t.Fatal(r)
			}
		}
		s.Run(began + 8*time.Second - s.Now())
		for _, server := range s.Servers {
			server.Kill()
		}
		for _, server := range s.Servers {
			server.Start()
		}
		s.await("a leader", Promptly, func() bool { return s.Leader() != nil })
		if !s.RunUntil(3500*time.Millisecond, func() bool { return s.live["orders"] == 0 }) {
			t.Errorf("%s: a lease that had 2 s left has lasted for 3.5", how)
		}
	}
}

func (s story) deadNodeOutlastsTermsOf(term time.Duration) bool {
	const ttl = 2 * time.Second
	n, _ := s.holding(holder.Config{TTL: ttl}, "orders")
	n.Kill()
	for diedAt := s.Now(); s.Now()-diedAt < 3*ttl; {
		s.Run(term)
		old := s.Leader()
		s.ask(old, pb.CallOf(&pb.TransferRequest{Name: s.followers()[0].Name}))
		s.await("another leader", Promptly, func() bool { return s.Leader() != nil && s.Leader() != old })
	}
	return s.Leader().Status().Cluster.Leases > 0
}

// The leader sticks at each point between two heartbeats.
func TestTheShortestLeaseOutlastsAStuckLeader(t *testing.T) {
	t.Parallel()
	for phase := time.Duration(0); phase < pb.MinTTL/5; phase += 20 * time.Millisecond {
		s := newStory(t)
		n, _ := s.holding(holder.Config{TTL: pb.MinTTL}, "orders")
		if s.lapses(n, "orders", 2*time.Second+phase) {
			t.Fatal("it lapses with no fault")
		}
		if s.Leader().Busy(time.Minute); s.lapses(n, "orders", 2*time.Second) {
			t.Errorf("a lease of %v has lapsed", pb.MinTTL)
		}
	}
}
