package lease

import (
	"testing"
	"time"

	"tenure/internal/core/mono"
)

func TestTheClockStopsWhileNobodyCouldRenew(t *testing.T) {
	const ms = mono.Instant(time.Millisecond)
	c := StartClock(5000 * ms)
	c.Served(5100 * ms)
	if got := c.Read(5200 * ms); got != 200*ms {
		t.Errorf("after 200 ms of service it reads %v", got.Sub(0))
	}
	c.Served(60_000 * ms)
	if got, want := c.Read(60_010*ms), (110 * ms).Add(maxCredit); got != want {
		t.Errorf("after an outage of a minute it reads %v, want %v", got.Sub(0), want.Sub(0))
	}
}
