package leaseclock

import (
	"math/rand/v2"
	"testing"
	"time"

	"tenure/internal/core/mono"
)

// A machine has two clocks, which run at rates of their own.
type machine struct {
	steered, raw mono.Instant
	*Clock[mono.Instant]
}

func newMachine(side func(steered, raw func() mono.Instant, terms Terms) *Clock[mono.Instant]) *machine {
	m := &machine{steered: mono.Instant(time.Hour), raw: 5}
	m.Clock = side(func() mono.Instant { return m.steered }, func() mono.Instant { return m.raw }, Terms{mono.Slack, time.Millisecond})
	m.Compare(m.Now())
	return m
}

// run lets true time pass, and returns how far the Clock has run.
func (m *machine) run(t *testing.T, d time.Duration, steered, raw float64) time.Duration {
	const step = 250 * time.Millisecond
	began := m.Now()
	for ; d > 0; d -= step {
		before := m.Now()
		m.steered = m.steered.Add(time.Duration(float64(step) * steered))
		m.raw = m.raw.Add(time.Duration(float64(step) * raw))
		if m.Before(m.Now()) || !m.Before(m.Now()+1) {
			t.Fatal("Before differs from Now")
		}
		if m.Compare(m.Now()); m.Now() < before {
			t.Fatal("the clock has gone back")
		}
	}
	return m.Now().Sub(began)
}

func TestAHolderStopsBeforeItsServerMovesOnWhileOneClockOfEachIsRight(t *testing.T) {
	const ttl = 10 * time.Second
	rng := rand.New(rand.NewPCG(1, 1))
	holder, server := newMachine(ForHolder), newMachine(ForServer)
	for range 1000 {
		rates := []float64{1, 0.9 + 0.2*rng.Float64()}
		rng.Shuffle(2, func(i, j int) { rates[i], rates[j] = rates[j], rates[i] })
		if ran := holder.run(t, ttl, rates[0], rates[1]); ran < mono.AtMost(ttl) {
			t.Fatalf("at the rates %v a holder counts %v in a ttl", rates, ran)
		}
		if ran := server.run(t, ttl, rates[0], rates[1]); ran > mono.AtLeast(ttl) {
			t.Fatalf("at the rates %v a server counts %v in a ttl", rates, ran)
		}
	}
}

func TestOrdinaryDisciplineAndASuspendLeaveAHolderWithItsSteeredClock(t *testing.T) {
	holder, server := newMachine(ForHolder), newMachine(ForServer)
	holder.run(t, time.Hour, 0.999, 1)
	holder.run(t, time.Hour, 1, 0)
	server.run(t, time.Hour, 1.001, 1)
	if holder.Now() != holder.steered || server.Now() != server.steered || holder.Steered(time.Second) != time.Second {
		t.Errorf("the holder is %v ahead, and the server %v", holder.Now().Sub(holder.steered), server.Now().Sub(server.steered))
	}
}

func TestATimerIsSetForTheSlewOfTheMoment(t *testing.T) {
	holder := newMachine(ForHolder)
	holder.run(t, time.Second, 0.92, 1)
	if truly := time.Duration(float64(holder.Steered(mono.AtMost(time.Second))) / 0.92); truly > time.Second {
		t.Errorf("a timer for a lease of a second fires after %v", truly)
	}
	if holder.run(t, time.Second, 1, 1); holder.Steered(time.Second) != time.Second {
		t.Error("timers stay short after the slew")
	}
}
