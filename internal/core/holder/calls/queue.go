package calls

import "slices"

// A queue is first in, first out. It allocates nothing once it has grown to its working size.
type queue[T any] struct {
	items []T
	head  int
}

func (q *queue[T]) len() int { return len(q.items) - q.head }
func (q *queue[T]) all() []T { return q.items[q.head:] }
func (q *queue[T]) first() T { return q.items[q.head] }
func (q *queue[T]) push(v T) { q.items = append(q.items, v) }

func (q *queue[T]) pop() T {
	var zero T
	v := q.items[q.head]
	q.items[q.head] = zero
	q.head++
	if 2*q.head >= len(q.items) {
		left := copy(q.items, q.all())
		clear(q.items[left:])
		q.items = q.items[:left]
		q.head = 0
	}
	return v
}

func (q *queue[T]) deleteFunc(unwanted func(T) bool) {
	kept := slices.DeleteFunc(q.all(), unwanted)
	q.items = q.items[:q.head+len(kept)]
}
