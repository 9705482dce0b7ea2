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
	// A batch waits for the one before, but on a slow network for no longer than this. And since it wakes several threads on
	// every server, the next after one that has served a crowd waits this long in any case, and serves more for the same price.
	batchOverlap, crowd = 2 * time.Millisecond, 8
)

// readIndex confirms with a majority that we led when some calls arrived (Raft thesis, section 6.4). All that
// arrive between two requests share the second. Those that are confirmed by a relay have been confirmed on their way here.
type readIndex struct {
	*Post
	next, confirmedByRelay batch
	unconfirmed            []batch // In the order begun, which is the order in which Raft confirms them.
	behind                 []batch // Confirmed, and waiting for the store to reach their index.

	begunAt     mono.Instant
	gathering   gathering
	ticked      bool // Since the last flush.
	confirmedAt mono.Instant
}

type batch struct {
	begunAt mono.Instant
	index   uint64
	calls   []*requests.Call
	vectors []requests.Vector
	probes  int // How many of the calls are.
}

func (b *batch) size() int {
	size := len(b.calls)
	for _, v := range b.vectors {
		size += len(v.Tickets)
	}
	return size
}

// add lets a call be confirmed by a relay only once. One that comes back here waits for something, and must not go round within a flush.
func (r *readIndex) add(c *requests.Call) {
	b := r.batchFor(c.ConfirmedByRelay)
	b.calls = append(b.calls, c)
	c.ConfirmedByRelay = false
	r.gathering.add(c.Unary && len(r.unconfirmed) == 0)
	if !c.Unary && c.GetGetLease().GetExplain() {
		b.probes++
	}
}

func (r *readIndex) addVector(v requests.Vector) {
	b := r.batchFor(v.ConfirmedByRelay)
	b.vectors = append(b.vectors, v)
}

func (r *readIndex) batchFor(confirmedByRelay bool) *batch {
	if confirmedByRelay {
		return &r.confirmedByRelay
	}
	return &r.next
}

// wait is how long the oldest batch has waited for a majority.
func (r *readIndex) wait() time.Duration {
	if len(r.unconfirmed) == 0 {
		return 0
	}
	return r.Env.Since(r.unconfirmed[0].begunAt)
}

// begin also begins an empty batch now and then, to keep the lease.Clock going.
//
// A fleet probes its spare sessions hundreds of times a second, and among three voters little else needs a round. So a batch of nothing
// but probes waits for the next tick.
func (r *readIndex) begin() {
	size, ticked := r.next.size(), r.ticked
	r.ticked = false
	switch since := r.Env.Since(r.begunAt); {
	case size == 0 && since < timing.IdleReadIndex:
		return
	case size > 0 && size == r.next.probes && !ticked:
		return
	case r.gathering.goesOn(r.Env.Now), since < batchOverlap && len(r.unconfirmed) > 0:
		return
	}
	if size-len(r.next.calls) >= crowd || fromCrowd(r.next.calls) {
		r.gathering.begin(r.Env.Now, batchOverlap, size)
	}
	r.begunAt, r.next.begunAt = r.Env.Now, r.Env.Now
	r.unconfirmed = append(r.unconfirmed, r.next)
	r.next = batch{}
	r.Raft.ReadIndex()
}

// confirm takes the index of the oldest batch.
func (r *readIndex) confirm(index uint64, d *dispatcher) {
	confirmed := queue.Shift(&r.unconfirmed)
	r.confirmedAt = r.Env.Now
	r.roundTrip = r.Env.Since(confirmed.begunAt)
	r.Requests.Confirmed(r.roundTrip)
	d.chooser.Confirmed(r.roundTrip)
	confirmed.index = index
	r.decide(confirmed, d)
}

// takeConfirmedByRelay goes by our commit index, as a ReadIndex does. Nobody can have heard of a later one.
func (r *readIndex) takeConfirmedByRelay(d *dispatcher) {
	confirmed := r.confirmedByRelay
	r.confirmedByRelay = batch{}
	confirmed.begunAt, confirmed.index = r.Env.Now, r.Raft.Hard().GetCommit()
	r.decide(confirmed, d)
}

// decide takes a confirmed batch's calls, but for those that must first see all that was committed.
func (r *readIndex) decide(confirmed batch, d *dispatcher) {
	for _, v := range confirmed.vectors {
		r.Requests.Decide(v, d.renewAtOnce)
	}
	behind := batch{begunAt: confirmed.begunAt, index: confirmed.index}
	for _, c := range confirmed.calls {
		switch {
		case c.Answered():
		case confirmed.index <= r.State.StoredIndex(), d.needNotCatchUp(c):
			d.decide(c)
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

// begun returns the calls of every batch that has begun or needs no beginning, and is not decided.
func (r *readIndex) begun() (calls []*requests.Call) {
	for _, b := range slices.Concat(r.unconfirmed, r.behind, []batch{r.confirmedByRelay}) {
		calls = append(calls, b.calls...)
	}
	return calls
}
