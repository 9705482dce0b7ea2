package calls

import (
	"time"

	"tenure/internal/core/mono"
)

// After this long without a refusal, an overload is taken to be over.
const calmAfter = time.Second

// An aimdWindow is the backpressure on one class of calls: additive increase and multiplicative decrease, as in TCP.
//
// Obeying retry hints is not enough. After each pause every node would send its whole backlog again, and
// its renewals would queue behind that on the same connection. So a refusal also halves how many calls
// may be on their way. That number grows by one for each round trip, and doubles once it is calm.
type aimdWindow struct {
	heldUntil mono.Instant
	calmAt    mono.Instant
	size      float64 // Zero until the first refusal, and no limit.
}

func (w *aimdWindow) allows(owed int) bool { return w.size == 0 || owed < int(w.size) }

// delay is how long a new call should keep away, if so many are waiting to be sent.
func (w *aimdWindow) delay(now mono.Instant, waiting int) time.Duration {
	if now >= w.heldUntil && !w.allows(waiting) {
		return minHint
	}
	return max(0, w.heldUntil.Sub(now))
}

func (w *aimdWindow) hold(now mono.Instant, pause time.Duration) {
	w.heldUntil = max(w.heldUntil, now.Add(pause))
}

// overloaded takes a refusal, after which so many other calls are still on their way. Refusals that come
// during a pause are of calls sent before it, and are no news.
func (w *aimdWindow) overloaded(now mono.Instant, pause time.Duration, owed int) {
	if now >= w.heldUntil {
		w.size = max(1, float64(owed+1)/2)
	}
	w.hold(now, pause)
	w.calmAt = w.heldUntil.Add(calmAfter)
}

func (w *aimdWindow) served(now mono.Instant) {
	switch {
	case w.size == 0:
	case now < w.calmAt:
		w.size += 1 / w.size
	default:
		w.size++
	}
}
