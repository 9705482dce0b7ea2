package requests

import (
	"time"

	"tenure/internal/core/queue"
	"tenure/internal/core/timing"
	"tenure/internal/core/wire"
)

// A node's silence means something only up to the instant through which every renewal that reached any server has been
// answered. Since then the node may have spoken, or may be waiting for us before it speaks again.
type hearing struct {
	inHost time.Duration
	open   []*Call // Renewals, in the order taken in, among some that have been answered.
}

// Queued takes how long renewals spend in the host at present: in its sockets, its inbox and its outboxes.
func (t *timeliness) Queued(inHost time.Duration) { t.hearing.inHost = inHost }

// behindHere counts a relayed renewal until its answer is back, so it includes the links and the leader's inbox.
func (t *timeliness) behindHere() time.Duration {
	h := &t.hearing
	for len(h.open) > 0 && h.open[0].Answered() {
		queue.Shift(&h.open)
	}
	if len(h.open) == 0 {
		return h.inHost
	}
	return h.inHost + t.env.Since(h.open[0].Arrived)
}

// Tell adds to gossip how far behind we are.
func (t *timeliness) Tell(g *wire.Gossip) { g.BehindNanos = int64(t.behindHere()) }

// Behind is how long ago that instant was. A relay is believed for no more than a call's time. By then its nodes have
// turned to another server, and one sick relay must not keep dead nodes' leases alive.
func (t *timeliness) Behind() time.Duration {
	behind := t.behindHere()
	for _, p := range t.peers.All() {
		if t.peers.Live(p.ID) {
			behind = max(behind, min(time.Duration(p.Gossip.GetBehindNanos()), timing.CallTimeout))
		}
	}
	return behind
}
