//go:build !linux

// Package hugepages asks for huge pages under Go's heap, where Linux gives them only to programs that ask.
package hugepages

// Use does nothing on this system.
func Use(int) {}
