package host

import (
	"google.golang.org/protobuf/proto"

	"tenure/internal/core/mono"
	"tenure/internal/core/replica"
	"tenure/internal/core/wire"
	"tenure/internal/network/certs"
	"tenure/internal/process/delay"
)

// checkUp tells the replica whether a new caller could reach this server. It looks as often as the certificates are read again.
func (h *host) checkUp() {
	defer h.setHasPeers(false)
	var last *wire.Checkup
	for again := true; again; again = delay.Sleep(h.ctx, certs.RereadAfter) {
		view := h.Status.Load().View
		h.setHasPeers(view.Configuration.Server(view.Server) != nil && !h.front.AuthorityHasChanged(h.ctx, view))
		found := h.front.Examine(h.ctx, view)
		if h.ctx.Err() != nil || proto.Equal(found, last) {
			continue
		}
		last = found
		h.post(func(r *replica.Replica, _ mono.Instant) { r.CheckedUp(found) })
		if found.GetMismatch() != "" {
			h.Log.Warn("this server " + found.Mismatch)
		}
		if found.GetShutOut() != 0 {
			h.Log.Error("new callers cannot reach this server, so it leads only if no other can", "because", found.Why)
		}
	}
}

func (s *Server) setHasPeers(has bool) {
	if s.Certs != nil {
		s.Certs.SetHasPeers(has)
	}
}

// lookAtSpare tells the replica what answers at the address of a spare that an operator has named.
func (h *host) lookAtSpare(address string) {
	seen := h.front.VetSpare(h.ctx, address)
	h.post(func(r *replica.Replica, now mono.Instant) { r.Sighted(now, seen) })
}
