package requests

import (
	"math/rand/v2"
	"testing"
)

func TestEachTicketIsTakenOnceThoughSomeAreOvertaken(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 1))
	var served servedTickets
	for base := uint64(0); base < 10_000; base += 100 {
		taken := map[int]bool{}
		for _, i := range append(rng.Perm(10), rng.Perm(10)...) {
			first := base + 10*uint64(i) + 1
			if got := served.take(first, first+uint64(i)); got == taken[i] {
				t.Fatalf("ticket %d: taken before: %t; and now: %t", first, taken[i], got)
			}
			taken[i] = true
		}
	}
	if served.take(1, 1) || len(served.gaps) > 2*maxGaps {
		t.Errorf("the first ticket was taken again, or %d gaps are kept", len(served.gaps))
	}
}
