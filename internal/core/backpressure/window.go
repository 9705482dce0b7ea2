package backpressure

import (
	"iter"
	"time"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/queue"
)

// A Work is a sort of call for the log, with a share of the Window to itself.
type Work uint8

const (
	Granting    Work = iota // And releasing, and operators' calls.
	Writing                 // Of metadata.
	Registering             // And deregistering.
	Standing
	Works // How many there are.
)

// WorkOf takes a call that is pb.Logged.
func WorkOf(c *pb.Call, kind pb.Kind) Work {
	switch {
	case kind.Class == pb.Metadata:
		return Writing
	case c.GetRegister() != nil, c.GetDeregister() != nil:
		return Registering
	case c.GetStand() != nil:
		return Standing
	}
	return Granting
}

// queueing is how long each work may make the log's queue, and so its share of the log while all are waiting. A shard is unled for as long
// as its grant waits. A fleet that returns has seconds of registrations and stands, and nothing waits for those but their own nodes.
var queueing = [Works]time.Duration{
	Granting: 400 * time.Millisecond, Writing: 200 * time.Millisecond, Registering: 50 * time.Millisecond, Standing: 20 * time.Millisecond,
}

// A Window lets calls into the log only as fast as they come out of the store at its other end.
//
// The log is first in, first out, so whatever is let in holds up all that follows. What does not fit waits here
// instead, where it holds up only its own work, and where callers take turns. A work that has nothing in the log takes a call of any cost.
type Window[T any] struct {
	waiting [Works]Fair[string, T]
	size    [Works]int
	in      [Works]int // The cost of all that has been charged, and is not yet stored.
	unsent  [Works]int // Of that, what is in no entry yet.
	entries []entryCost
}

type entryCost struct {
	index uint64
	cost  [Works]int
}

// Resize takes what the log does in a second, and how long a commit takes without any queue. Slow disks and long links thus slow no flow.
func (w *Window[T]) Resize(pace int, commit time.Duration) {
	for work, queued := range queueing {
		w.size[work] = max(1, int(float64(pace)*(queued+commit).Seconds()))
	}
}

// Open reports whether a call of that work need not wait.
func (w *Window[T]) Open(work Work) bool {
	return w.in[work] < w.size[work] && w.waiting[work].Cost() == 0
}

// Behind is the cost of what waits.
func (w *Window[T]) Behind(work Work) int { return w.waiting[work].Cost() }

// Wait keeps a node's call until Admit gets to it. Calls that name no node stand for a crowd.
func (w *Window[T]) Wait(work Work, node string, call T, cost int) {
	w.waiting[work].Add(node, node == "", call, cost)
}

// Admit starts the calls for which there is room, and drops those that are no longer wanted. Start should Charge what it proposes.
func (w *Window[T]) Admit(wanted func(T) bool, start func(T)) {
	for work := range Works {
		for w.in[work] < w.size[work] && w.waiting[work].Cost() > 0 {
			if call, _, ok := w.waiting[work].Next(wanted); ok {
				start(call)
			}
		}
	}
}

// Charge counts a call that is on its way to the log. It counts until it is stored, even if its caller has been given up.
func (w *Window[T]) Charge(work Work, cost int) {
	w.in[work] += cost
	w.unsent[work] += cost
}

// Proposed notes that all that has been charged is in the entries up to index, if anywhere.
func (w *Window[T]) Proposed(index uint64) {
	if w.unsent != [Works]int{} {
		w.entries = append(w.entries, entryCost{index, w.unsent})
		w.unsent = [Works]int{}
	}
}

// Stored notes how far the store has got.
func (w *Window[T]) Stored(index uint64) {
	for len(w.entries) > 0 && w.entries[0].index <= index {
		for work, cost := range queue.Shift(&w.entries).cost {
			w.in[work] -= cost
		}
	}
}

// Firsts yields each caller's oldest call of a work.
func (w *Window[T]) Firsts(work Work) iter.Seq[T] { return w.waiting[work].Firsts }

// Waiting yields every call that waits.
func (w *Window[T]) Waiting(yield func(T) bool) {
	for work := range Works {
		for call := range w.waiting[work].All {
			if !yield(call) {
				return
			}
		}
	}
}
