package world

import (
	"tenure/internal/core/holder"
	"tenure/internal/core/mono"
)

// ask carries a holder's ask to its sponsors. A node's peer address is its name, so every process of that name gets it.
func (n *Node) ask(fx *holder.Effects) {
	ask := fx.Ask
	for _, peer := range fx.AskOf {
		for _, sponsor := range n.w.Nodes {
			if sponsor.Name != peer.Address || !sponsor.Up() {
				continue
			}
			n.tell(sponsor, func(h *holder.Node, now mono.Instant) {
				promise := h.Asked(now, ask)
				n.follow("asks %s at revision %d, and is promised: %t", sponsor.Name, ask.Revision, promise != nil)
				if promise != nil {
					sponsor.tell(n, func(h *holder.Node, now mono.Instant) { h.Promised(now, promise) })
				}
			})
		}
	}
}

// tell sends another node a message, which may be lost, late or repeated.
func (n *Node) tell(other *Node, arrive func(*holder.Node, mono.Instant)) {
	w, link := n.w, n.To(&other.Machine)
	if link.Cut || w.Chance(w.Loss+link.Loss) {
		return
	}
	for again := true; again; again = w.Chance(w.Duplication) {
		takes := w.Draw(w.Latency) + w.Draw(link.Delay)
		if w.Chance(w.Straggling) {
			takes += w.Draw(w.Straggle)
		}
		w.After(takes, func() { other.Do(arrive) })
	}
}

// Sponsors names those on whose promises the node could keep a lease.
func (n *Node) Sponsors(token uint64) []string {
	if !n.Up() {
		return nil
	}
	return n.holder.Sponsors(holder.Token(token))
}
