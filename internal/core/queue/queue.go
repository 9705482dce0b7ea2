// Package queue uses a slice as a queue.
package queue

// Shift takes the first item, and lets go of it so that it can be collected.
func Shift[T any](queue *[]T) T {
	first := (*queue)[0]
	clear((*queue)[:1])
	*queue = (*queue)[1:]
	return first
}
