package leader

import (
	"time"

	"tenure/internal/core/mono"
)

// A gathering puts off a round or an entry that follows a crowded one, so that it serves more calls for the same price.
//
// Callers may each wait for an answer before they call again. So once as many have come back as were last served, there may be no more to wait for.
type gathering struct {
	until   mono.Instant
	awaited int
}

func (g *gathering) begin(now mono.Instant, lasts time.Duration, served int) {
	g.until, g.awaited = now.Add(lasts), served
}

// add counts a call, given whether all that were served before have been answered. Until then it is from a further caller.
func (g *gathering) add(answered bool) {
	if answered {
		g.awaited--
	}
}

func (g *gathering) goesOn(now mono.Instant) bool { return now < g.until && g.awaited > 0 }
