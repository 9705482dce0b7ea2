package backpressure

import (
	"cmp"

	"tenure/internal/core/queue"
)

// quantum is what a caller may cost in a round. A session's usual message is within it, and so stays together.
const quantum = 16

// A Fair queue serves its callers by deficit round robin, and each caller's items in order. So one that sends more than
// can be served waits behind its own items, and nobody else does. Costs are by pb.Kind.Weight. The zero Fair is empty.
type Fair[Caller comparable, T any] struct {
	// Quantum is for costs in another unit. Zero means the usual one.
	Quantum int

	flows map[Caller]*flow[Caller, T]
	round []*flow[Caller, T] // Those that have items. It is the turn of the first.
	spare []*flow[Caller, T]
	cost  int
	// What all the callers that speak for no crowd have been served.
	singly int
}

type flow[Caller comparable, T any] struct {
	caller  Caller
	items   []costed[T]
	crowd   bool
	grown   bool // Its items have had more room than is worth keeping.
	singly  int  // The queue's, at its last turn.
	deficit int  // What it may yet cost in this round. An item may overdraw it, and later rounds pay for that.
}

type costed[T any] struct {
	item T
	cost int
}

// maxSpare flows are kept for the next callers. That is more than come in a turn of the loop.
const maxSpare = 1 << 10

// Add queues an item. A caller that speaks for a crowd, as a relay does, gets as much of each round as all that do not together.
func (q *Fair[Caller, T]) Add(from Caller, crowd bool, item T, cost int) {
	f := q.flows[from]
	if f == nil {
		f = q.begin(from, crowd)
	}
	f.items = append(f.items, costed[T]{item, cost})
	f.grown = f.grown || len(f.items) > quantum
	q.cost += cost
}

func (q *Fair[Caller, T]) begin(from Caller, crowd bool) *flow[Caller, T] {
	if q.flows == nil {
		q.flows = map[Caller]*flow[Caller, T]{}
	}
	if len(q.spare) == 0 {
		q.spare = append(q.spare, new(flow[Caller, T]))
	}
	f := q.spare[len(q.spare)-1]
	q.spare = q.spare[:len(q.spare)-1]
	f.caller, f.crowd, f.deficit, f.singly = from, crowd, cmp.Or(q.Quantum, quantum), q.singly
	q.flows[from] = f
	q.round = append(q.round, f)
	return f
}

// replenish gives a crowd what the others have had since its last turn.
func (q *Fair[Caller, T]) replenish(f *flow[Caller, T]) {
	if f.crowd {
		f.deficit += q.singly - f.singly
		f.singly = q.singly
	}
}

// Next takes the item whose turn it is. One that is not wanted is dropped on the way, and costs its caller nothing.
func (q *Fair[Caller, T]) Next(wanted func(T) bool) (item T, cost int, ok bool) {
	for len(q.round) > 0 {
		f := q.round[0]
		q.replenish(f)
		switch {
		case len(f.items) == 0: // Trim has emptied it.
			q.endFirst()
		case f.deficit <= 0:
			f.deficit += cmp.Or(q.Quantum, quantum)
			q.round = append(q.round, f)
			queue.Shift(&q.round)
		default:
			next := q.shift(f)
			if len(f.items) == 0 {
				q.endFirst()
			}
			if wanted(next.item) {
				f.deficit -= next.cost
				if !f.crowd {
					q.singly += next.cost
				}
				return next.item, next.cost, true
			}
		}
	}
	return item, 0, false
}

// shift keeps a little room in a flow that it empties, so that the usual caller allocates nothing.
func (q *Fair[Caller, T]) shift(f *flow[Caller, T]) costed[T] {
	first := f.items[0]
	q.cost -= first.cost
	switch {
	case len(f.items) > 1:
		queue.Shift(&f.items)
	case f.grown:
		f.items, f.grown = nil, false
	default:
		clear(f.items)
		f.items = f.items[:0]
	}
	return first
}

func (q *Fair[Caller, T]) endFirst() {
	f := queue.Shift(&q.round)
	delete(q.flows, f.caller)
	if len(q.spare) < maxSpare {
		q.spare = append(q.spare, f)
	}
}

// Charge adds to what a caller has cost, for an item whose cost was not known beforehand. One that has no more waiting owes nothing.
func (q *Fair[Caller, T]) Charge(from Caller, cost int) {
	if f := q.flows[from]; f != nil {
		f.deficit -= cost
	}
}

// Callers is how many are waiting.
func (q *Fair[Caller, T]) Callers() int { return len(q.round) }

// Trim drops a caller's oldest items for as long as they are not wanted.
func (q *Fair[Caller, T]) Trim(from Caller, wanted func(T) bool) {
	for f := q.flows[from]; f != nil && len(f.items) > 0 && !wanted(f.items[0].item); {
		q.shift(f)
	}
}

// Cost is that of all that waits.
func (q *Fair[Caller, T]) Cost() int { return q.cost }

// Firsts yields each caller's oldest item.
func (q *Fair[Caller, T]) Firsts(yield func(T) bool) {
	for _, f := range q.round {
		if len(f.items) > 0 && !yield(f.items[0].item) {
			return
		}
	}
}

// All yields every item.
func (q *Fair[Caller, T]) All(yield func(T) bool) {
	for _, f := range q.round {
		for _, c := range f.items {
			if !yield(c.item) {
				return
			}
		}
	}
}

// Neediest divides something among a few classes by fixed shares. Each is to add to served what it gets, over its share. It returns the class
// that has had least among those that wait, if any does, and keeps the others from saving up turns meanwhile.
func Neediest[T ~int64 | ~float64](served []T, waits func(class int) bool) (next int, any bool) {
	for class := range served {
		if waits(class) && (!any || served[class] < served[next]) {
			next, any = class, true
		}
	}
	if !any {
		return 0, false
	}
	least := served[next]
	for class := range served {
		served[class] = max(0, served[class]-least)
	}
	return next, true
}
