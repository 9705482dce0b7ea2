package holder

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"tenure/internal/core/mono"
)

// mislead has the source list so many addresses, all in one state.
func (w *world) mislead(addresses int, state string) {
	for i := range addresses {
		address := fmt.Sprint("wrong", i)
		w.source = append(w.source, address)
		w.states[address] = state
	}
}

// timeToServe returns how long it is until one of the Node's calls succeeds, or limit.
func (w *world) timeToServe(limit time.Duration) time.Duration {
	began := w.now
	served := mono.Never
	w.tap = func(out *Effects) {
		if slices.ContainsFunc(out.Finished, func(op *Op) bool { return op.Err == nil }) {
			served = min(served, w.now)
		}
	}
	for served == mono.Never && w.now.Sub(began) < limit {
		w.advance(100 * time.Millisecond)
	}
	return min(served.Sub(began), limit)
}

func TestHearsayDoesNotKeepANodeFromTheServersThatItKnows(t *testing.T) {
	for _, state := range []string{mute, silent, down, foreign} {
		for _, addresses := range []int{64, 1000} {
			var slowest time.Duration
			for seed := range uint64(20) {
				w := warmedUp(t, seed, Config{})
				if seed%2 == 1 { // It has yet to hear of any configuration.
					w, _ = newWorld(seed, Config{Servers: []string{"s1", "s2", "s3"}, ClusterID: "ours"})
				}
				w.mislead(addresses, state)
				w.states["s1"], w.states["s2"], w.states["s3"] = down, down, down
				w.advance(12*time.Second + time.Duration(seed)*50*time.Millisecond)
				w.states["s1"], w.states["s2"], w.states["s3"] = "up", "up", "up"
				slowest = max(slowest, w.timeToServe(time.Minute))
			}
			t.Logf("with %d addresses that are %s, the slowest took %v", addresses, state, slowest)
			if slowest > 1200*time.Millisecond { // The longest backoff, and a turn or two.
				t.Fail()
			}
		}
	}
}

func TestAServerAtTheEndOfALongListIsFound(t *testing.T) {
	w := warmedUp(t, 1, Config{})
	w.states["s1"], w.states["s2"], w.states["s3"] = down, down, down
	w.configure(4, "s4")
	w.elect("s4")
	w.mislead(200, silent)
	w.source = append(w.source, "s4")
	if limit := 10 * time.Minute; w.timeToServe(limit) == limit {
		t.Error("it was never tried")
	}
}

func TestAThirdFrozenServerDoesNotHoldUpANodeWhoseTwoHaveFrozen(t *testing.T) {
	var slowest time.Duration
	for seed := range uint64(40) {
		w := warmedUp(t, seed, Config{})
		w.configure(4, "s1", "s2", "s3", "s4", "s5", "s6", "s7")
		w.advance(15 * time.Second)
		frozen := w.sessions()
		others := slices.DeleteFunc([]string{"s2", "s3", "s4", "s5"}, func(s string) bool { return slices.Contains(frozen, s) })
		for _, server := range append(frozen, others[0]) {
			w.states[server] = mute
		}
		w.elect(others[1])
		slowest = max(slowest, w.timeToServe(time.Minute))
	}
	if slowest > 1400*time.Millisecond { // A heartbeat's interval, the allowance for an election, and one more dial.
		t.Errorf("the slowest node was served after %v", slowest)
	}
}
