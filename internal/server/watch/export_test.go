package watch

import "tenure/internal/process/mailbox"

const MaxLooks, LookCost = maxLooks, lookCost

// BellOf enters a watcher that only sleeps, and returns what would wake it.
func (h *Hub) BellOf(prefix string) mailbox.Bell {
	w := &watcher{prefix: prefix, news: mailbox.NewBell(), end: func(error) {}}
	h.enter(w)
	return w.news
}

// Seal ends a batch before its time.
func (h *Hub) Seal() { h.feed.seal(func(b *batch) { h.announce(b) }) }
