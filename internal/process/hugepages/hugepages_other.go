//go:build !linux || race

// Package hugepages asks for huge pages under Go's heap, where Linux gives them only to programs that ask.
package hugepages

// Use does nothing on other systems. Nor does it under the race detector, which would touch a shadow of every block: that takes a second.
func Use(int) Heap { return Heap{} }

// A Heap is nothing here.
type Heap struct{}

// Touch has nothing to do.
func (*Heap) Touch(from, to int) bool { return false }
