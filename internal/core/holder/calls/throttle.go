package calls

import (
	"time"

	"tenure/internal/core/mono"
)

// After this long without a refusal, an overload is taken to be over.
const calmAfter = time.Second

// A throttle holds back one class of calls from an overloaded cluster.
//
// Obeying retry hints is not enough. After each pause every node would send its whole backlog again, and
// its renewals would queue behind that on the same connection. So a refusal also halves how many calls
// may be on their way. That number grows by one for each round trip, and doubles once it is calm.
type throttle struct {
	heldUntil mono.Instant
	calmAt    mono.Instant
	allowance float64 // Zero until the first refusal, and no limit.
}

func (t *throttle) allows(owed int) bool { return t.allowance == 0 || owed < int(t.allowance) }

// delay is how long a new call should keep away, if so many are waiting to be sent.
func (t *throttle) delay(now mono.Instant, waiting int) time.Duration {
	if now >= t.heldUntil && !t.allows(waiting) {
		return minHint
	}
	return max(0, t.heldUntil.Sub(now))
}

func (t *throttle) hold(now mono.Instant, pause time.Duration) {
	t.heldUntil = max(t.heldUntil, now.Add(pause))
}

// overloaded takes a refusal, after which so many other calls are still on their way. Refusals that come
// during a pause are of calls sent before it, and are no news.
func (t *throttle) overloaded(now mono.Instant, pause time.Duration, owed int) {
	if now >= t.heldUntil {
		t.allowance = max(1, float64(owed+1)/2)
	}
	t.hold(now, pause)
	t.calmAt = t.heldUntil.Add(calmAfter)
}

func (t *throttle) served(now mono.Instant) {
	switch {
	case t.allowance == 0:
	case now < t.calmAt:
		t.allowance += 1 / t.allowance
	default:
		t.allowance++
	}
}
