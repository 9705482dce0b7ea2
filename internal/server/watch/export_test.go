package watch

// Seal ends a batch before its time.
func (h *Hub) Seal() { h.feed.seal(h.announce) }
