package watch

import (
	"context"
	"sync/atomic"
	"time"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/timing"
	"tenure/internal/process/delay"
	"tenure/internal/process/mailbox"
)

const (
	// While a server has watchers, it asks the leader for a confirmation every confirmEvery, for all of them together. It asks sooner for a new
	// watcher, but no more often than confirmAtMost.
	confirmEvery, confirmAtMost = 100 * time.Millisecond, 10 * time.Millisecond
	// A server lags if it takes longer than this to apply an entry that the leader has told it of.
	maxLag = 500 * time.Millisecond
)

// touch is what a server knows about whether its map of holders is current.
type touch struct {
	latest atomic.Pointer[confirmation]
	wanted mailbox.Bell
}

// A confirmation says that a watcher which has reached its revision has all that was acknowledged before askedAt.
// The feed has that revision.
type confirmation struct {
	askedAt    time.Time
	revision   uint64
	superseded chan struct{}
}

// keepInTouch renews the confirmation while there are watchers, and ends their watches when it cannot. They would otherwise
// wait for news at a server that has none to give.
func (h *Hub) keepInTouch(ctx context.Context) {
	for delay.Sleep(ctx, confirmAtMost) {
		var due <-chan time.Time
		if h.Watchers() > 0 {
			due = time.After(confirmEvery)
			h.renew(ctx)
		}
		select {
		case <-due:
		case <-h.touch.wanted:
		case <-ctx.Done():
		}
	}
}

func (h *Hub) renew(ctx context.Context) {
	askedAt := time.Now()
	var revision uint64
	index, refusal := h.Confirm(ctx)
	if refusal == nil {
		revision, refusal = h.catchUp(ctx, index)
	}
	if took := time.Since(askedAt); refusal == nil && took > h.Patience()-maxLag { // The watchers would be better off at another server.
		refusal = pb.Refuse(pb.Reason_NO_QUORUM, "this server lags: the leader's word took %v to reach it", took.Round(time.Millisecond)).After(h.RetryHint())
	}
	switch overdue := time.Now().Add(-h.Patience()); {
	case refusal == nil:
		close(h.touch.latest.Swap(&confirmation{askedAt, revision, make(chan struct{})}).superseded)
	case refusal.Reason == pb.Reason_NOT_LEADER: // This server is not even a follower, so there is nothing to wait for.
		h.endWatches(refusal, askedAt)
	case !h.touch.latest.Load().askedAt.After(overdue):
		h.endWatches(refusal, overdue)
	}
}

// catchUp waits for an entry to be applied, and then for the feed to have its changes. It returns a revision that covers them.
func (h *Hub) catchUp(ctx context.Context, index uint64) (uint64, *pb.Refusal) {
	applied := h.applied.Load()
	for began := time.Now(); ; {
		if applied.Applied.GetIndex() < index {
			applied = h.applied.Load()
		}
		if applied.Applied.GetIndex() >= index && h.feed.skipQuiet() >= applied.Revision {
			return applied.Revision, nil
		}
		if time.Since(began) >= maxLag || !delay.Sleep(ctx, timing.Tick) {
			return 0, pb.Refuse(pb.Reason_NO_QUORUM, "this server lags: it is at entry %d, and the leader at %d", applied.Applied.GetIndex(), index).After(h.RetryHint())
		}
	}
}

// confirmedSince waits for a confirmation that was asked for after the given time.
func (h *Hub) confirmedSince(ctx context.Context, since time.Time) (*confirmation, error) {
	h.touch.wanted.Ring()
	for overdue := time.After(h.Patience()); ; {
		c := h.touch.latest.Load()
		if c.askedAt.After(since) {
			return c, nil
		}
		select {
		case <-c.superseded:
		case <-overdue:
			return nil, pb.Refuse(pb.Reason_NO_QUORUM, "no leader with a majority has confirmed that this server is current").After(h.RetryHint())
		case <-ctx.Done():
			return nil, context.Cause(ctx)
		}
	}
}

// vouches reports whether a watcher that has reached a revision may be told now that it is current.
// A confirmation that has been kept waiting, as in a process that was frozen, proves nothing any more.
func (h *Hub) vouches(c *confirmation, revision uint64) bool {
	return revision >= c.revision && time.Since(c.askedAt) < h.Patience()+maxLag
}
