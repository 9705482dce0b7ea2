package world

import (
	"time"

	"tenure/internal/core/mono"
)

// MaxDrift is how far a clock's rate may be from true, in parts per million. It is stated here and
// not taken from package mono, because it is the promise that mono has to keep.
const MaxDrift = 10_000

// A Machine runs one server or one node.
type Machine struct {
	Name string

	w      *World
	index  int
	drift  int64
	origin mono.Instant
	links  []Link // By the receiver's index.

	paused       bool          // For any of these reasons:
	held, sliced bool          // by Pause, by Throttle,
	busyUntil    Time          // or by Server.Busy.
	frozen       time.Duration // How long each pause of Throttle's lasts.
	inbox        []func()      // What has happened to it while paused.
}

func (w *World) newMachine(name string) Machine {
	w.machines++
	return Machine{Name: name, w: w, index: w.machines - 1, origin: mono.Instant(w.Draw(Range{time.Second, time.Hour}))}
}

func (m *Machine) String() string { return m.Name }

func (m *Machine) logf(format string, args ...any) { m.w.Logf(m.Name, format, args...) }

// Clock reads the machine's own clock, which runs through a pause.
func (m *Machine) Clock() mono.Instant {
	return m.origin.Add(m.w.now + m.w.now*time.Duration(m.drift)/1e6)
}

// SetDrift makes the clock run fast or slow from now on, by so many parts per million.
func (m *Machine) SetDrift(ppm int64) {
	reading := m.Clock()
	m.drift = ppm
	m.origin += reading - m.Clock()
}

// SetClockBack is for a machine that is resumed from an image of its memory, which has the clock in it.
func (m *Machine) SetClockBack(by time.Duration) { m.origin = m.origin.Add(-by) }

// until returns the true time that must pass before the clock reads t.
func (m *Machine) until(t mono.Instant) time.Duration {
	return (t.Sub(m.Clock())*1e6 + time.Duration(1e6+m.drift-1)) / time.Duration(1e6+m.drift)
}

func (m *Machine) Paused() bool { return m.paused }

// Pause freezes the process. What arrives meanwhile waits for it.
func (m *Machine) Pause() {
	m.logf("is paused")
	m.held, m.paused = true, true
}

func (m *Machine) Resume() {
	if m.held {
		m.logf("resumes")
		m.held = false
		m.wake()
	}
}

// Throttle makes the machine run in slices from now on, as under a CPU quota.
func (m *Machine) Throttle(running, frozen time.Duration) {
	m.logf("runs for %v in every %v", running, running+frozen)
	m.frozen, m.w.frozen = max(m.frozen, frozen), max(m.w.frozen, frozen)
	var freeze func()
	freeze = func() {
		m.sliced, m.paused = true, true
		m.w.After(frozen, func() {
			m.w.After(running, freeze)
			m.sliced = false
			m.wake()
		})
	}
	freeze()
}

func (m *Machine) wake() {
	if m.held || m.sliced || m.w.now < m.busyUntil {
		return
	}
	inbox := m.inbox
	m.paused, m.inbox = false, nil
	for _, do := range inbox {
		m.awake(do)
	}
}

// awake does something as soon as the process is not paused.
func (m *Machine) awake(do func()) {
	if m.paused {
		m.inbox = append(m.inbox, do)
	} else {
		do()
	}
}
