package holder

import (
	"cmp"
	"fmt"
	"slices"
	"testing"
	"time"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/mono"
	"tenure/internal/core/timing"
	"tenure/verify/known"
)

// writeThrough makes a write every 100 ms, and has the given servers answer them. It returns the longest that one waited.
func (w *world) writeThrough(period time.Duration, answering func(server string) bool) (longest time.Duration) {
	const step = 10 * time.Millisecond
	var writes []*Op
	for i := range period / step {
		if i%10 == 0 {
			writes = append(writes, put(fmt.Sprint("k", i), 1))
			w.node.Submit(w.now, writes[len(writes)-1])
		}
		w.advance(step)
		for _, server := range []string{"s1", "s2", "s3"} {
			for answering(server) && w.answer(server, "put", &pb.Answer{}) {
			}
		}
	}
	for _, op := range writes {
		if op.Err != nil {
			return period
		} else if op.Ended == 0 {
			longest = max(longest, w.now.Sub(op.Started))
		} else {
			longest = max(longest, op.Ended.Sub(op.Started))
		}
	}
	return longest
}

func TestWritesLeaveAFollowerThatRelaysOnlyHeartbeats(t *testing.T) {
	for seed := range uint64(10) {
		w := warmedUp(t, seed, Config{})
		follower := w.follower()
		w.states[follower] = choked
		dials := len(w.dials)
		if longest := w.writeThrough(9*time.Second, func(server string) bool { return server != follower }); longest > time.Second {
			t.Errorf("seed %d: a write waited %v", seed, longest)
		}

		w.states[follower] = "up"
		w.writeThrough(15*time.Second, func(string) bool { return true })
		if _, carrier := w.carriers(); carrier != follower || len(w.dials) > dials {
			t.Errorf("seed %d: %s has mended, and the node writes through %s, having dialed %v", seed, follower, carrier, w.dials[dials:])
		}
	}
}

func TestANodeThatHasJustJoinedThroughAStuckFollowerDialsTheLeaderInTime(t *testing.T) {
	for seed := range uint64(30) {
		w, err := newWorld(seed, Config{Servers: []string{"s2"}})
		if err != nil {
			t.Fatal(err)
		}
		w.advance(10 * time.Millisecond)
		w.states["s2"] = choked
		if longest := w.writeThrough(6*time.Second, func(server string) bool { return server != "s2" }); longest > timing.CallTimeout {
			t.Errorf("seed %d: a write waited %v", seed, longest)
		}
	}
}

func TestWritesStayWithAFollowerThatIsNotToBlame(t *testing.T) {
	causes := map[string]func(w *world, follower string){
		"the disks are slow": func(*world, string) {},
		"the leader's store is behind": func(w *world, _ string) {
			w.states["s1"], w.states["s2"], w.states["s3"] = choked, choked, choked
		},
		"the cluster is overloaded": func(w *world, follower string) {
			w.credit = pb.NewCredit(0, 50*time.Millisecond)
			w.states[follower] = choked
		},
	}
	for name, strike := range causes {
		w := warmedUp(t, 1, Config{})
		follower := w.follower()
		strike(w, follower)
		probes := 0
		w.tap = func(out *Effects) {
			for _, send := range out.Sends {
				for _, call := range send.Calls.Calls {
					if call.GetGetLease() != nil {
						probes++
					}
				}
			}
		}
		w.writeThrough(5*time.Second, func(string) bool {
			if carrier := w.follower(); carrier != follower {
				t.Fatalf("%s: the node writes through %s, not %s", name, carrier, follower)
			}
			return false
		})
		if probes > 5 {
			t.Errorf("%s: the node has sent %d probes", name, probes)
		}
	}
}

// The follower's link to the next leader may be sound.
func TestWritesReturnToAStuckFollowerInANewTerm(t *testing.T) {
	for seed := range uint64(10) {
		w := warmedUp(t, seed, Config{})
		follower := w.follower()
		w.states[follower] = choked
		w.writeThrough(2*time.Second, func(server string) bool { return server != follower })
		w.states[follower] = "up"
		w.elect(w.leader)
		w.writeThrough(time.Second, func(string) bool { return true })
		if carrier := w.follower(); carrier != follower {
			t.Errorf("seed %d: the node writes through %s, not %s", seed, carrier, follower)
		}
	}
}

// Writes that have waited for a leader to be replaced cannot afford to find out that it is no better as a relay.
func TestWritesAreNotRelayedByTheLeaderThatHeldThemUp(t *testing.T) {
	for seed := range uint64(10) {
		w := warmedUp(t, seed, Config{})
		leader, follower := w.leader, w.follower()
		w.states[leader] = choked
		w.writeThrough(500*time.Millisecond, func(string) bool { return false })
		w.elect(follower)
		if longest := w.writeThrough(5*time.Second, func(server string) bool { return server != leader }); longest > 100*time.Millisecond {
			t.Errorf("seed %d: after the election a write waited %v", seed, longest)
		}
	}
}

// A node may have no other way round the old leader.
func TestASuspectedSessionIsTriedAgainInANewTerm(t *testing.T) {
	const step = 10 * time.Millisecond
	bug := known.Bug(t, "deposed-leader-is-tried-first")
	waitAfter := func(lag, slowFor time.Duration) time.Duration {
		w := warmedUp(t, 1, Config{})
		leader, follower := w.leader, w.follower()
		w.states = map[string]string{"s1": down, "s2": down, "s3": down}
		w.states[leader], w.states[follower] = "up", holding
		arrived := map[*pb.Call]mono.Instant{}
		for range slowFor / step {
			w.advance(step)
			w.answerLate(follower, lag, arrived)
		}

		w.states[follower] = "up"
		w.advance(step)
		w.answerLate(follower, 0, arrived)
		w.states[leader] = choked
		w.elect(follower)
		return w.writeThrough(time.Second, func(server string) bool { return server == follower })
	}
	for slowFor := 10 * time.Second; slowFor < 15*time.Second; slowFor += 500 * time.Millisecond {
		slow, sound := waitAfter(1500*time.Millisecond, slowFor), waitAfter(0, slowFor)
		if slow > step {
			bug.Errorf("a write waited %v to go by the new leader", slow)
		}
		if slow > min(sound+step, 100*time.Millisecond) {
			t.Errorf("a write waited %v to go by a new leader that had been slow for %v, and %v by one that had not", slow, slowFor, sound)
		}
	}
}

func TestANodeThatHasJustJoinedGoesRoundTwoStuckFollowersInTime(t *testing.T) {
	for seed := range uint64(30) {
		w, err := newWorld(seed, Config{Servers: []string{"s2"}})
		if err != nil {
			t.Fatal(err)
		}
		w.advance(10 * time.Millisecond)
		w.states["s2"], w.states["s3"] = choked, choked
		if longest := w.writeThrough(12*time.Second, func(server string) bool { return server == "s1" }); longest > timing.Promise {
			t.Errorf("seed %d: a write waited %v", seed, longest)
		}
	}
}

// On a crowded machine handshakes and answers are slow. The node may then reach its own follower before it has judged the first.
func TestANodeWithSlowAnswersGoesRoundItsStuckFollowersInTime(t *testing.T) {
	const step, handshake, lag = 10 * time.Millisecond, 300 * time.Millisecond, 100 * time.Millisecond
	for seed := range uint64(200) {
		w, err := newWorld(seed, Config{Servers: []string{"s2"}})
		if err != nil {
			t.Fatal(err)
		}
		w.configure(1, "s1", "s2", "s3", "s4", "s5", "s6", "s7")
		w.advance(step)
		arrived := map[*pb.Call]mono.Instant{}
		var writes []*Op
		for i := range timing.Promise / step {
			if i%10 == 0 {
				writes = append(writes, put(fmt.Sprint("k", i), 1))
				w.node.Submit(w.now, writes[len(writes)-1])
			}
			for _, server := range w.config.Servers {
				w.states[server.Name] = mute
			}
			for _, l := range w.links {
				if l.view != "" || w.now.Sub(l.dialed) >= handshake {
					w.states[l.Address] = holding
				}
			}
			w.advance(step)
			w.answerPastStuckFollowers(lag, arrived)
		}
		if first := writes[0]; first.Ended == 0 || first.Err != nil {
			t.Errorf("seed %d: the first write has not succeeded in %v (%v), and the node has dialed %v", seed, timing.Promise, first.Err, w.dials)
			return
		}
	}
}

// answerPastStuckFollowers has the leader answer every call after a lag, and the followers only heartbeats.
func (w *world) answerPastStuckFollowers(lag time.Duration, arrived map[*pb.Call]mono.Instant) {
	for _, l := range w.links {
		l.pending = slices.DeleteFunc(l.pending, func(call *pb.Call) bool {
			arrived[call] = cmp.Or(arrived[call], w.now)
			if w.now.Sub(arrived[call]) < lag || l.Address != w.leader && call.GetHeartbeat() == nil {
				return false
			}
			answer := cmp.Or(w.reflex("up", w.view(l.Address), call), &pb.Answer{})
			answer.Id = call.Id
			w.node.Delivered(w.now, l.Session, &pb.Delivery{Answers: []*pb.Answer{answer}})
			return true
		})
	}
}

// After an election the write is relayed again, by another link.
func TestAProbeDoesNotVouchForAWriteBeyondItsTerm(t *testing.T) {
	for seed := range uint64(10) {
		w := warmedUp(t, seed, Config{})
		leader, follower := w.leader, w.follower()
		write := put("k", 1)
		w.node.Submit(w.now, write)
		w.advance(500 * time.Millisecond)
		w.states[follower] = choked
		w.elect(leader)
		w.advance(250 * time.Millisecond)
		for _, server := range []string{"s1", "s2", "s3"} {
			if server != follower {
				w.answer(server, "put", &pb.Answer{})
			}
		}
		if !write.Done() || write.Err != nil {
			t.Errorf("seed %d: a quarter of a second after the election the write has not succeeded: %v", seed, write.Err)
		}
	}
}
