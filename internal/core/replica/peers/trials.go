package peers

import (
	"time"

	"tenure/internal/core/mono"
	"tenure/internal/core/timing"
	"tenure/internal/core/wire"
)

// A trial is as much as a write, sent by the way that entries take. Gossip echoes it.
const trialEvery, trialBytes = 2 * timing.Gossip, 2000

func (t *Table) try(p *Peer) {
	if t.env.Since(p.triedAt) >= trialEvery {
		p.triedAt = t.env.Now
		t.Envelope(p.ID, wire.Entries, trialBytes).Padding = padding[:trialBytes]
	}
}

// Tried is how long the oldest trial to a server may have waited for its echo.
func (t *Table) Tried(id uint64) time.Duration {
	if id == t.env.ID {
		return 0
	}
	p := t.Get(id)
	echoed := p.MetAt
	if p.Gossip.GetHeardBoot() == t.env.Boot {
		echoed = max(echoed, mono.Instant(p.Gossip.GetTrialEcho()))
	}
	return max(0, t.env.Since(echoed)-trialEvery-2*timing.Gossip)
}
