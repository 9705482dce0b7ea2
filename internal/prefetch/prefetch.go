// Package prefetch asks for memory that is about to be changed.
//
// Each of a fleet's sessions is a few objects that another core last wrote to. To miss on one after another costs more than all else that is done
// with them. A read, as in lease/prefetch.go, would need their locks, and the line would have to be asked for again to be written.
package prefetch

import "unsafe"

// Object never waits, and neither reads nor writes. It does something only on amd64.
func Object[T any](p *T) { lines(unsafe.Pointer(p), unsafe.Sizeof(*p)) }
