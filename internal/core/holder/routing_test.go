package holder

import (
	"cmp"
	"slices"
	"testing"
	"time"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/mono"
)

func TestASlowFollowerIsLeftUntilItRecovers(t *testing.T) {
	for _, lag := range []time.Duration{150 * time.Millisecond, 1900 * time.Millisecond} {
		w, _ := newWorld(1, Config{Servers: []string{"s1"}, RenewInterval: 3 * time.Second})
		w.advance(20 * time.Second)
		follower := w.follower()
		w.states[follower] = holding
		for _, other := range []string{"s2", "s3"} {
			if other != follower {
				w.states[other] = down // Or the node would move there, and have no reason to return.
			}
		}
		arrived := map[*pb.Call]mono.Instant{}
		shareRelayed := func(lag, period time.Duration) float64 {
			const step = 5 * time.Millisecond
			var relayed time.Duration
			for range period / step {
				w.advance(step)
				if _, carrier := w.carriers(); carrier == follower {
					relayed += step
				}
				w.answerLate(follower, lag, arrived)
			}
			return relayed.Seconds() / period.Seconds()
		}
		if share := shareRelayed(lag, time.Minute); share > 0.2 {
			t.Errorf("the node spent %.2f of its time with a follower that is %v late", share, lag)
		}
		if share := shareRelayed(0, time.Minute); share < 0.8 {
			t.Errorf("the node spent %.2f of its time with a follower that has recovered", share)
		}
	}
}

// A follower that has been very slow is probed seldom, and that must not hold up the heartbeats once it is all that is left.
func TestHeartbeatsDoNotWaitForTheNextProbeOfASlowFollower(t *testing.T) {
	t.Run("the leader dies", func(t *testing.T) { loseAllButASlowFollower(t, (*world).elect) })
	t.Run("the node is cut from the leader", func(t *testing.T) { loseAllButASlowFollower(t, func(*world, string) {}) })
}

func loseAllButASlowFollower(t *testing.T, then func(w *world, follower string)) {
	const step, lag = 10 * time.Millisecond, 2 * time.Second
	for slowFor := 20 * time.Second; slowFor < 25*time.Second; slowFor += 500 * time.Millisecond {
		w, _ := newWorld(1, Config{Servers: []string{"s1"}})
		w.advance(20 * time.Second)
		leader, follower := w.leader, w.follower()
		w.states = map[string]string{"s1": down, "s2": down, "s3": down}
		w.states[leader], w.states[follower] = "up", holding
		arrived := map[*pb.Call]mono.Instant{}
		for range slowFor / step {
			w.advance(step)
			w.answerLate(follower, lag, arrived)
		}

		w.states[leader], w.states[follower] = down, "up"
		then(w, follower)
		w.advance(step)
		renewed := false
		w.tap = func(out *Effects) {
			renewed = renewed || slices.ContainsFunc(out.Finished, func(op *Op) bool { return op.Err == nil })
		}
		if w.advance(time.Second); !renewed {
			t.Errorf("after %v of slowness, no heartbeat was answered in a second", slowFor)
		}
	}
}

// Nor must it once the follower has recovered unnoticed, and the leader falls silent without closing its connection.
func TestALateAnswerHasASlowFollowerTriedAgainAtOnce(t *testing.T) {
	const step, lag = 10 * time.Millisecond, 2 * time.Second
	for slowFor := 20 * time.Second; slowFor < 25*time.Second; slowFor += 500 * time.Millisecond {
		w, _ := newWorld(1, Config{Servers: []string{"s1"}, TTL: 2 * time.Second})
		w.advance(20 * time.Second)
		leader, follower := w.leader, w.follower()
		w.states = map[string]string{"s1": down, "s2": down, "s3": down}
		w.states[leader], w.states[follower] = "up", holding
		arrived := map[*pb.Call]mono.Instant{}
		for range slowFor / step {
			w.advance(step)
			w.answerLate(follower, lag, arrived)
		}
		w.answerLate(follower, 0, arrived)

		w.states[leader], w.states[follower] = silent, "up"
		renewed := false
		w.tap = func(out *Effects) {
			renewed = renewed || slices.ContainsFunc(out.Finished, func(op *Op) bool { return op.Err == nil })
		}
		if w.advance(1200 * time.Millisecond); !renewed {
			t.Errorf("after %v of slowness, no heartbeat was answered in 1.2 s", slowFor)
		}
	}
}

// Its stale round trips must not stretch the wait for a third server beyond what a short lease can bear.
func TestANodeLeavesTwoDeadServersInTimeThoughOneHadBeenSlow(t *testing.T) {
	const step, lag = 10 * time.Millisecond, 2 * time.Second
	w, _ := newWorld(1, Config{Servers: []string{"s1"}, TTL: 2 * time.Second})
	w.advance(20 * time.Second)
	leader, follower := w.leader, w.follower()
	w.states = map[string]string{"s1": down, "s2": down, "s3": down}
	w.states[leader], w.states[follower] = "up", holding
	arrived := map[*pb.Call]mono.Instant{}
	for range 20 * time.Second / step {
		w.advance(step)
		w.answerLate(follower, lag, arrived)
	}

	w.states = map[string]string{"s1": "up", "s2": "up", "s3": "up"}
	w.states[leader], w.states[follower] = silent, silent
	renewed := false
	w.tap = func(out *Effects) {
		renewed = renewed || slices.ContainsFunc(out.Finished, func(op *Op) bool { return op.Err == nil })
	}
	if w.advance(1500 * time.Millisecond); !renewed {
		t.Error("no heartbeat was answered in 1.5 s")
	}
}

func TestARenewalDoesNotWaitForAWriteOnASuspectedSession(t *testing.T) {
	w, _ := newWorld(1, Config{Servers: []string{"s1"}})
	w.advance(20 * time.Second)
	follower := w.follower()
	w.node.Submit(w.now, &Op{Call: pb.CallOf(&pb.PutRequest{Shard: "a", Token: 1, Node: "n1", Incarnation: 1, Key: "k"})})
	w.advance(time.Millisecond)
	w.states = map[string]string{"s1": down, "s2": down, "s3": down}
	w.states[follower] = holding
	w.advance(time.Second)
	for w.answer(follower, "heartbeat", pb.Refuse(pb.Reason_NO_QUORUM, "").Answer()) {
	}
	if w.advance(100 * time.Millisecond); !w.answer(follower, "heartbeat", nil) {
		t.Error("no heartbeat was sent")
	}
}

func TestANodeThatIsAnsweredAgainSparesAStarvedServerItsHandshake(t *testing.T) {
	w, _ := newWorld(1, Config{Servers: []string{"s1"}})
	w.credit = pb.NewCredit(1, pb.MaxGap)
	w.advance(20 * time.Second)
	leader, follower := w.leader, w.follower()
	w.states = map[string]string{"s1": mute, "s2": mute, "s3": mute}
	w.states[leader], w.states[follower] = holding, holding
	dialing := func(l *link) bool { return l.view == "" }
	if w.advance(2400 * time.Millisecond); !slices.ContainsFunc(w.links, dialing) {
		t.Fatal("it has not dialed")
	}
	w.states[leader] = "up"
	if w.advance(time.Millisecond); slices.ContainsFunc(w.links, dialing) {
		t.Error("the handshake goes on")
	}
}

// answerLate has a server that holds calls answer those that it has had for lag.
func (w *world) answerLate(server string, lag time.Duration, arrived map[*pb.Call]mono.Instant) {
	for _, l := range w.links {
		if l.Address != server {
			continue
		}
		for _, call := range l.pending {
			arrived[call] = cmp.Or(arrived[call], w.now)
		}
		for ; len(l.pending) > 0 && w.now.Sub(arrived[l.pending[0]]) >= lag; l.pending = l.pending[1:] {
			w.node.Delivered(w.now, l.Session, &pb.Delivery{Answers: []*pb.Answer{{Id: l.pending[0].Id}}, Credit: w.credit})
		}
	}
}

func TestShortLeasesOutliveAnyOneServer(t *testing.T) {
	faults := map[string]func(w *world, follower string){
		"the follower dies": func(w *world, follower string) { w.states[follower] = silent },
		"the node is cut from a leader that was slow": func(w *world, _ string) {
			w.states["s1"] = holding
			arrived := map[*pb.Call]mono.Instant{}
			for range 2000 {
				w.advance(time.Millisecond)
				w.answerLate("s1", 25*time.Millisecond, arrived)
			}
			w.states["s1"] = silent
		},
		"the leader dies": func(w *world, _ string) {
			w.states["s1"], w.states["s2"], w.states["s3"] = silent, holding, holding
			w.advance(300 * time.Millisecond)
			w.states["s2"], w.states["s3"] = "up", "up"
			w.elect("s2")
		},
	}
	const ttl = 500 * time.Millisecond
	for name, strike := range faults {
		for seed := range uint64(50) {
			w := warmedUp(t, seed, Config{TTL: ttl, MinTTL: ttl})
			w.advance(time.Duration(seed) * 2 * time.Millisecond)
			renewed := w.now
			w.tap = func(out *Effects) {
				for _, op := range out.Finished {
					if op.Err != nil || op.Call.GetHeartbeat() == nil {
						continue
					}
					if gap := w.now.Sub(renewed); gap > ttl*9/10 {
						t.Errorf("%s, seed %d: a heartbeat was answered %v after the last good one was sent", name, seed, gap)
					}
					renewed = max(renewed, op.Sent)
				}
			}
			follower := w.follower()
			strike(w, follower)
			w.advance(5 * time.Second)
			if w.now.Sub(renewed) > ttl {
				t.Errorf("%s, seed %d: heartbeats are no longer answered", name, seed)
			}
		}
	}
}

func TestASlowClusterIsSentNoMoreHeartbeatsThanAQuickOne(t *testing.T) {
	w := warmedUp(t, 1, Config{TTL: 500 * time.Millisecond, MinTTL: 500 * time.Millisecond})
	w.states["s1"], w.states["s2"], w.states["s3"] = holding, holding, holding
	arrived := map[*pb.Call]mono.Instant{}
	sent := 0
	w.tap = func(out *Effects) { sent += len(out.Sends) }
	for range 10_000 {
		w.advance(time.Millisecond)
		for _, server := range []string{"s1", "s2", "s3"} {
			w.answerLate(server, 120*time.Millisecond, arrived)
		}
	}
	if sent > 120 { // A hundred fall due, and a few trials are held before the round trip is known.
		t.Errorf("%d heartbeats were sent in ten seconds", sent)
	}
}

func TestAFollowerThatReturnsGetsItsShareBack(t *testing.T) {
	share := 0
	for seed := range uint64(fleet) {
		w := warmedUp(t, seed, Config{})
		w.states["s2"] = down
		w.advance(10 * time.Second)
		w.states["s2"] = "up"
		w.advance(10 * time.Second)
		if _, follower := w.carriers(); follower == "s2" {
			share++
		}
	}
	if share < fleet*4/10 || share > fleet*6/10 {
		t.Errorf("it relays for %d nodes of %d", share, fleet)
	}
}

func TestTheLastTwoServersShareTheFleet(t *testing.T) {
	atLeader := 0
	for seed := range uint64(fleet) {
		w := warmedUp(t, seed, Config{})
		w.states["s2"], w.missed = down, []uint64{serverID("s2")}
		w.advance(10 * time.Second)
		if _, carrier := w.carriers(); carrier == w.leader {
			atLeader++
		}
		w.states["s2"], w.missed = "up", nil
		w.advance(10 * time.Second)
		if _, carrier := w.carriers(); carrier == w.leader {
			t.Fatalf("seed %d: the node stays with the leader once there are two followers", seed)
		}
	}
	if atLeader < fleet*4/10 || atLeader > fleet*6/10 {
		t.Errorf("the leader has the calls of %d nodes of %d", atLeader, fleet)
	}
}

// A heartbeat out of turn may leave just after another. Two that are unanswered are then no better than one.
func TestASteadyDelayOfOverHalfTheTTLCostsNoLease(t *testing.T) {
	const step = 5 * time.Millisecond
	for seed := range uint64(30) {
		w := warmedUp(t, seed, Config{TTL: 2 * time.Second})
		w.states["s1"], w.states["s2"], w.states["s3"] = holding, holding, holding
		renewed := w.now
		w.tap = func(out *Effects) {
			for _, op := range out.Finished {
				if op.Err == nil && op.Call.GetHeartbeat() != nil {
					renewed = max(renewed, op.Sent)
				}
			}
		}
		arrived := map[*pb.Call]mono.Instant{}
		for i := range 20 * time.Second / step {
			w.advance(step)
			for _, server := range []string{"s1", "s2", "s3"} {
				w.answerLate(server, min(i*step/5, 1300*time.Millisecond), arrived)
			}
			if w.now.Sub(renewed) > mono.AtMost(2*time.Second) {
				t.Fatalf("seed %d: the lease has lapsed after %v", seed, i*step)
			}
		}
	}
}

func TestAFollowersDeathHoldsUpNoCallForLong(t *testing.T) {
	for seed := range uint64(50) {
		w := warmedUp(t, seed, Config{})
		follower := w.follower()
		w.states[follower] = silent
		var longest time.Duration
		w.tap = func(out *Effects) {
			for _, op := range out.Finished {
				longest = max(longest, op.Ended.Sub(op.Due))
			}
		}
		w.advance(time.Duration(seed) * 10 * time.Millisecond)
		longest = max(w.writeThrough(2*time.Second, func(server string) bool { return server != follower }), longest)
		if longest > 110*time.Millisecond {
			t.Errorf("seed %d: a call waited %v", seed, longest)
		}
	}
}

// Every node would, and the leader has no room for them.
func TestSlowDisksAreNoReasonToDialTheLeader(t *testing.T) {
	for seed := range uint64(30) {
		w := warmedUp(t, seed, Config{})
		if w.writeThrough(5*time.Second, func(string) bool { return false }); len(w.dials) > 0 {
			t.Errorf("seed %d: the node has dialed %v", seed, w.dials)
		}
	}
}

// The usual wait before a third server is dialed is longer than this lease has left.
func TestALeaseWithLittleTimeLeftDoesNotWaitForTwoDeadServers(t *testing.T) {
	for seed := range uint64(30) {
		w := warmedUp(t, seed, Config{TTL: time.Second, Margin: 300 * time.Millisecond})
		w.hold("a", 7)
		w.advance(time.Second)
		for _, server := range w.sessions() {
			w.states[server] = silent
		}
		w.tap = func(out *Effects) {
			if slices.ContainsFunc(out.Leases, func(e LeaseEvent) bool { return e.Change == Lapsed }) {
				t.Errorf("seed %d: the lease has lapsed", seed)
			}
		}
		w.advance(2 * time.Second)
	}
}
