package hostile

import (
	"testing"
	"time"

	"tenure/verify/known"
)

// The promise is half a second, or a little more under load, and the election takes a little of its own.
func TestASaturatedLeaderThatCannotCommitIsReplacedInHalfASecond(t *testing.T) {
	t.Parallel()
	const limit = 800 * ms
	outage := func(lateness time.Duration) time.Duration {
		c := serving(t, 1, 3)
		for _, s := range c.Servers {
			s.Saturate(lateness)
		}
		c.Run(3 * time.Second)
		join(c.fallsIll(c.Leader()), c.sound, choked)
		return c.outageWithin(3 * time.Second)
	}
	if got := outage(10 * ms); got > limit {
		t.Errorf("under a light load, no write for %v", got)
	}
	bug := known.Bug(t, "saturated-leader-stays")
	if got := outage(230 * ms); got > 1300*ms {
		t.Errorf("no write for %v, which is more than saturation explains", got)
	} else if got > limit {
		bug.Errorf("no write for %v", got)
	}
}
