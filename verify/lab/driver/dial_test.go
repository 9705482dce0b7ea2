package driver

import (
	"slices"
	"testing"
	"testing/synctest"

	"tenure/verify/bubble"
)

func TestTheGateLetsTheMostUrgentThroughFirst(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		var g gate
		var order []urgency
		g.enter(reading)
		for _, u := range []urgency{redialing, starting, reading, standing, starting} {
			go func() {
				g.enter(u)
				order = append(order, u)
				g.leave()
			}()
			synctest.Wait()
		}
		if len(order) > 0 {
			t.Fatalf("%v went through while the gate was busy", order)
		}
		g.leave()
		synctest.Wait()
		if want := []urgency{reading, standing, starting, starting, redialing}; !slices.Equal(order, want) || g.busy {
			t.Fatalf("the order was %v; want %v", order, want)
		}
	})
}
