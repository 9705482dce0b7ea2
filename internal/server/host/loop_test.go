package host

import (
	"runtime/debug"
	"strings"
	"testing"
	"time"

	"tenure/internal/core/mono"
	"tenure/internal/core/replica"
	"tenure/internal/core/timing"
)

// takesTheTurn reports whether an event is heard on the goroutine that brings it, and whether the loop was busy then.
func (r *rig) takesTheTurn(idle bool) (took, busy bool) {
	heard := make(chan [2]bool, 1)
	r.report(idle, func(*replica.Replica, mono.Instant) {
		heard <- [2]bool{strings.Contains(string(debug.Stack()), "takesTheTurn("), r.workload.busy()}
	})
	found := receive(r.t, "the event", heard)
	return found[0], found[1]
}

func TestOnlyAnIdleGoroutineTakesATurnAndNotOfABusyLoop(t *testing.T) {
	r := newRig(t)
	for taken, left, began := 0, 0, time.Now(); taken < 10 || left < 10; {
		if time.Since(began) > patience {
			t.Fatalf("an idle goroutine has taken %d turns, and left %d of a busy loop", taken, left)
		}
		if taken > left {
			r.hold(func() { r.workload.add(timing.Tick) })()
		}
		time.Sleep(time.Millisecond) // For the loop lock to be put down.
		switch took, busy := r.takesTheTurn(true); {
		case took && busy:
			t.Fatal("it took a turn of a busy loop")
		case took:
			taken++
		case busy:
			left++
		}
		if took, _ := r.takesTheTurn(false); took {
			t.Fatal("a goroutine with more to do took a turn")
		}
	}
}

func TestALoopDozesOnlyWhileItHasNoWork(t *testing.T) {
	r := newRig(t)
	for began := time.Now(); !r.dozing.Load(); time.Sleep(time.Millisecond) {
		if time.Since(began) > patience {
			t.Fatal("an idle loop does not doze")
		}
	}
	ticks := func() int {
		count := make(chan int, 1)
		r.post(func(*replica.Replica, mono.Instant) { count <- r.ticks })
		return receive(t, "the count of ticks", count)
	}
	for first, began := ticks(), time.Now(); ticks() < first+3; time.Sleep(time.Millisecond) {
		if time.Since(began) > patience {
			t.Fatal("a loop that dozes has no ticks")
		}
	}
	dozesOn := make(chan bool, 1)
	r.post(func(_ *replica.Replica, now mono.Instant) {
		r.pace(now, true)
		dozesOn <- r.dozing.Load()
	})
	if receive(t, "the loop", dozesOn) {
		t.Error("it dozes on after work")
	}
}
