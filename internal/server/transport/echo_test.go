package transport

import (
	"testing"
	"time"
)

func TestPulsesTimeTheRoundTripAndNotTheWaitForTheNext(t *testing.T) {
	const ms, skew = time.Millisecond, 50 * time.Minute
	var ours, theirs echoes
	now := time.Duration(0)
	exchange := func(out, held, back time.Duration) {
		theirs.take(ours.give(nil, now), skew+now+out)
		ours.take(theirs.give(nil, skew+now+out+held), now+out+held+back)
		now += 30 * time.Minute // Stamps wrap around meanwhile.
	}
	for range 5 {
		exchange(3*ms, 17*ms, 4*ms)
		if !ours.fresh || ours.latest != 0 {
			t.Fatalf("a clear path shows a queue of %v, or nothing (%v)", ours.latest, !ours.fresh)
		}
	}
	now -= 30*time.Minute - time.Second
	if exchange(13*ms, 2*ms, 9*ms); ours.latest != 15*ms {
		t.Errorf("a queue of 15 ms shows as %v", ours.latest)
	}
	ours.fresh = false
	if ours.take(theirs.give(nil, skew+now), now); ours.fresh {
		t.Error("one pulse was echoed twice")
	}
}

func TestServersThatReachEachOtherHaveEchoes(t *testing.T) {
	a, b := startEnd(t, 1, "c", nil), startEnd(t, 2, "c", nil)
	a.keepSending(t, 2, b.address)
	b.keepSending(t, 1, a.address)
	for came, began := 0, time.Now(); came < 3; time.Sleep(time.Millisecond) {
		a.TakeEchoes(func(time.Duration) { came++ })
		if time.Since(began) > patience {
			t.Fatalf("only %d echoes came", came)
		}
	}
}
