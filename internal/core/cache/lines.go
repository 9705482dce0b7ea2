//go:build amd64 || arm64

package cache

import "unsafe"

// lines prefetches each cache line that has any of so many bytes. An ordinary load would do too, but holds up the instructions
// behind it, and took half as long again. Go has no function for it.
//
//go:noescape
func lines(p unsafe.Pointer, size uintptr)
