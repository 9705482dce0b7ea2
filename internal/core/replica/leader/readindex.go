package leader

import (
	"slices"
	"time"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/mono"
	"tenure/internal/core/queue"
	"tenure/internal/core/replica/requests"
	"tenure/internal/core/timing"
)

const (
	// A batch waits for the one before, but on a slow network for no longer than this.
	batchOverlap = 2 * time.Millisecond
	// A batch wakes several threads on every server. After one that has served a crowd, the next waits for
	// this long, and serves a larger crowd for the same price.
	crowd, crowdedBatchEvery = 8, 5 * time.Millisecond
	// So many calls are worth that price already. One pass over a busy fleet's sessions brings them, and they would
	// otherwise wait twice: for the pass, and then for the batch.
	fullBatch = 48
)

// readIndex confirms with a majority that we led when some calls arrived (Raft thesis, section 6.4). All that
// arrive between two requests share the second.
type readIndex struct {
	*Post
	next        []*requests.Call
	unconfirmed []batch // In the order begun, which is the order in which Raft confirms them.
	behind      []batch // Confirmed, and waiting for the store to reach their index.

	begunAt     mono.Instant
	crowded     bool // The last batch to begin was.
	confirmedAt mono.Instant
}

type batch struct {
	begunAt mono.Instant
	index   uint64
	calls   []*requests.Call
}

func (r *readIndex) add(c *requests.Call) { r.next = append(r.next, c) }

// wait is how long the oldest batch has waited for a majority.
func (r *readIndex) wait() time.Duration {
	if len(r.unconfirmed) == 0 {
		return 0
	}
	return r.Env.Since(r.unconfirmed[0].begunAt)
}

// begin also begins an empty batch now and then, to keep the lease.Clock going.
func (r *readIndex) begin() {
	switch since := r.Env.Since(r.begunAt); {
	case len(r.next) == 0 && since < timing.IdleReadIndex:
		return
	case since < batchOverlap && (r.crowded || len(r.unconfirmed) > 0):
		return
	case since < crowdedBatchEvery && r.crowded && len(r.next) < fullBatch:
		return
	}
	r.crowded = len(r.next) >= crowd
	r.unconfirmed = append(r.unconfirmed, batch{begunAt: r.Env.Now, calls: r.next})
	r.next = nil
	r.begunAt = r.Env.Now
	r.Raft.ReadIndex()
}

// confirm decides the oldest batch's calls, but for those that must first see all that was committed.
func (r *readIndex) confirm(index uint64, needNotCatchUp func(*requests.Call) bool, decide func(*requests.Call)) {
	confirmed := queue.Shift(&r.unconfirmed)
	r.confirmedAt = r.Env.Now
	r.roundTrip = r.Env.Since(confirmed.begunAt)
	r.Requests.Confirmed(r.roundTrip)
	behind := batch{begunAt: confirmed.begunAt, index: index}
	for _, c := range confirmed.calls {
		switch {
		case c.Answered():
		case index <= r.State.StoredIndex(), needNotCatchUp(c):
			decide(c)
		default:
			behind.calls = append(behind.calls, c)
		}
	}
	if len(behind.calls) > 0 {
		r.behind = append(r.behind, behind)
	}
}

// takeCaughtUp decides the calls that were waiting for the store.
func (r *readIndex) takeCaughtUp(decide func(*requests.Call)) {
	for len(r.behind) > 0 && r.behind[0].index <= r.State.StoredIndex() {
		for _, c := range queue.Shift(&r.behind).calls {
			decide(c)
		}
	}
}

// refuseStalled gives up on the calls that our own disk keeps waiting. The store is behind a commit by no more
// than we take to acknowledge a write, so they need not stay open for as long as a write.
func (r *readIndex) refuseStalled() {
	for len(r.behind) > 0 && r.Env.Since(r.behind[0].begunAt) > max(timing.CallTimeout, r.Disks.UsualSync(r.Env.ID)) {
		for _, c := range queue.Shift(&r.behind).calls {
			r.Requests.Refuse(c, pb.Refuse(pb.Reason_OVERLOADED, "the leader's disk is behind").After(r.Requests.Policy.RetryHint()))
		}
	}
}

// begun returns the calls of every batch that has begun and is not decided.
func (r *readIndex) begun() (calls []*requests.Call) {
	for _, b := range slices.Concat(r.unconfirmed, r.behind) {
		calls = append(calls, b.calls...)
	}
	return calls
}
