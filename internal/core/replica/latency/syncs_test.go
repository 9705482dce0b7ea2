package latency

import (
	"testing"
	"time"

	"tenure/internal/core/mono"
	"tenure/verify/known"
)

func TestOneStallIsNotTakenForASlowDisk(t *testing.T) {
	const usual, slow = time.Millisecond, 2 * time.Second
	for apart, want := range map[time.Duration]time.Duration{usual: usual, slow: slow} {
		s, now := newSyncTimes(usual), mono.Instant(time.Hour)
		s.add(now, slow)
		s.add(now.Add(apart), slow)
		if got := s.expected(now.Add(apart + time.Second)); got != want {
			t.Errorf("after two slow writes that ended %v apart, it expects %v", apart, got)
		}
	}
}

func TestAShortGapBetweenFreezesDoesNotHideThem(t *testing.T) {
	gapBetweenFreezes(70*time.Millisecond, t.Errorf)
}

func TestALongerGapBetweenFreezesDoesNotHideThem(t *testing.T) {
	gapBetweenFreezes(400*time.Millisecond, known.Bug(t, "short-gap-hides-freezes").Errorf)
}

func gapBetweenFreezes(gap time.Duration, fail func(string, ...any)) {
	const freeze = 1500 * time.Millisecond
	var p pauses
	now := mono.Instant(time.Hour)
	for range 4 {
		now = now.Add(2 * freeze)
		p.note(now, freeze)
	}
	now = now.Add(freeze / 2)
	if p.note(now, gap); p.likely(now) != freeze {
		fail("it expects a pause of %v", p.likely(now))
	}
}
