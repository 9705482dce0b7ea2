// Package cache asks the processor for memory before it is needed.
//
// A failover touches millions of records, in no order. A record that is not in the cache costs up to 300 ns if the program waits for it, and
// about 15 if it was asked for a little earlier, since the processor fetches dozens at once. So before a batch is worked on, short loops
// ask for all that the work will need, one level of pointers at a time. None of that changes anything.
package cache

import "unsafe"

// Fetch asks for a value. The pointer may be nil.
func Fetch[T any](p *T) { lines(unsafe.Pointer(p), unsafe.Sizeof(*p)) }

// FetchText asks for the bytes of a short string.
func FetchText(s string) { lines(unsafe.Pointer(unsafe.StringData(s)), uintptr(len(s))) }

// FetchEnd asks for the place where the next element would be appended to a slice.
func FetchEnd[T any](s []T) {
	if len(s) < cap(s) {
		Fetch(&s[:len(s)+1][len(s)])
	}
}
