// Package watch serves the map of holders, at any server, from what that server has applied.
//
//	feed.go       the latest changes, in batches
//	batch.go      one of those, and how it is sorted
//	views.go      the views of the store that opening lists share
//	encodings.go  the bytes of each batch and each page of a list, made once for all who want them
//	confirm.go    how a server knows that its map is current, and what it does when it does not
//	watcher.go    one watch, from its list to its end
//
// Everything that a server has applied is committed, and every server gives it the same revisions. So any server's map is exact at its revision, and a
// watcher may go on from that revision at any other server. The leader is needed only to confirm that a map is current. Everything that is sent waits
// for the server's one budget. docs/design/routers.md has the whole design.
package watch

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/state"
	"tenure/internal/core/wire"
	"tenure/internal/process/delay"
	"tenure/internal/process/mailbox"
	"tenure/internal/server/budget"
)

const (
	// Changes gather for a time in this range after a batch, since a message costs a server as much as hundreds of changes in it.
	// The longest is well short of maxLag, since a confirmation waits for the next batch.
	minGather, maxGather = 50 * time.Millisecond, 200 * time.Millisecond
	// Each message is a packet, and its acknowledgement is another. In a storm, 20 batches a second for 1,700 routers would fill the links that the
	// failover needs (journal/runs/real-machines.md). So changes gather for this long for each watcher that the last batch woke.
	gatherPerWatcher = 120 * time.Microsecond
	// An encoding that nobody asks for is kept for one or two such periods.
	ageEvery = 5 * time.Second
)

// A Host is what a Hub needs of its server.
type Host struct {
	Budget   *budget.Budget
	Store    state.Reader
	OpenView func() View
	// Confirm returns an index of the log that covers all that was acknowledged before the call. The index comes from a leader whom a majority has
	// confirmed since the call began.
	Confirm func(context.Context) (uint64, *pb.Refusal)
	// Patience is how long that may take at present.
	Patience  func() time.Duration
	Describe  func() *pb.Description
	RetryHint func() time.Duration
}

// A Hub has the watchers of one replica. It is safe for concurrent use.
type Hub struct {
	Host
	feed      *Feed
	applied   atomic.Pointer[wire.Head]
	encodings encodings
	views     views
	touch     touch
	grown     mailbox.Bell

	mu       sync.Mutex
	watchers map[string]map[*watcher]struct{} // By prefix.
	count    int
	closed   error
}

// NewHub returns the hub of a replica that has applied so much.
func NewHub(host Host, applied *wire.Head) *Hub {
	h := &Hub{Host: host, feed: NewFeed(applied.Revision), grown: mailbox.NewBell(), watchers: map[string]map[*watcher]struct{}{}}
	h.applied.Store(applied)
	h.views.opening = make(chan struct{}, 1)
	h.touch.wanted = mailbox.NewBell()
	h.touch.latest.Store(&confirmation{superseded: make(chan struct{})})
	return h
}

// Applied takes the changes that some applied entries have made. It costs the same however many there are, and never waits.
func (h *Hub) Applied(u *state.Update) {
	h.feed.Add(max(u.Head.FirstRevision, u.Head.LossAcceptedAt), u.Head.Revision, u.Holders)
	h.applied.Store(u.Head)
	if len(u.Holders) > 0 {
		h.grown.Ring()
	}
}

// Run serves until ctx ends, and then ends every watch.
func (h *Hub) Run(ctx context.Context) {
	var confirming sync.WaitGroup
	confirming.Go(func() { h.keepInTouch(ctx) })
	defer confirming.Wait()
	for aging := time.Tick(ageEvery); ctx.Err() == nil; {
		select {
		case <-h.grown:
			h.sendBatch(ctx)
		case <-aging:
			h.encodings.age()
		case <-ctx.Done():
		}
	}
	closed := pb.Refuse(pb.Reason_NOT_LEADER, "this server is stopping, or installing a state").After(h.RetryHint())
	h.mu.Lock()
	h.closed = closed
	h.mu.Unlock()
	h.endWatches(closed, time.Now())
}

// sendBatch sends the changes that have gathered, and returns when the next batch may be sent. That is once news has used no more than half of the
// budget since this batch, and gatherPerWatcher has passed for each watcher that it woke. So a storm makes the batches larger, and does not build a
// queue of them at each watcher.
func (h *Hub) sendBatch(ctx context.Context) {
	began, used := time.Now(), h.Budget.Used(budget.News)
	var packets time.Duration
	h.feed.seal(func(b *batch) { packets += gatherPerWatcher * time.Duration(h.announce(b)) })
	for wait := minGather - time.Since(began); delay.Sleep(ctx, wait); {
		wait = min(max(2*(h.Budget.Used(budget.News)-used), packets), maxGather) - time.Since(began)
		if wait <= 0 {
			return
		}
	}
}

// announce wakes the watchers that a batch concerns, and no others.
func (h *Hub) announce(b *batch) (woken int) {
	h.mu.Lock()
	defer h.mu.Unlock()
	for prefix, watchers := range h.watchers {
		if len(b.under(prefix)) > 0 {
			for w := range watchers {
				w.news.Ring()
			}
			woken += len(watchers)
		}
	}
	return woken
}

// endWatches ends those that had begun by the given time.
func (h *Hub) endWatches(why error, begunBy time.Time) {
	h.mu.Lock()
	defer h.mu.Unlock()
	for _, watchers := range h.watchers {
		for w := range watchers {
			if !w.began.After(begunBy) {
				w.end(why)
			}
		}
	}
}

func (h *Hub) enter(w *watcher) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.closed != nil {
		w.end(h.closed)
	}
	if h.watchers[w.prefix] == nil {
		h.watchers[w.prefix] = map[*watcher]struct{}{}
	}
	h.watchers[w.prefix][w] = struct{}{}
	h.count++
}

func (h *Hub) leave(w *watcher) {
	h.mu.Lock()
	defer h.mu.Unlock()
	delete(h.watchers[w.prefix], w)
	if len(h.watchers[w.prefix]) == 0 {
		delete(h.watchers, w.prefix)
	}
	h.count--
}

// Watchers is how many there are.
func (h *Hub) Watchers() int {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.count
}
