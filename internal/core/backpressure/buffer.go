package backpressure

// A Buffer is a bound that callers share as a switch's ports share its memory: none may have more of it than is still free. So one by
// itself gets half, and there is always room for a newcomer. The zero Buffer is empty.
type Buffer[Caller comparable] struct{ has map[Caller]int }

// Take reports whether a caller may have so much more, given what is free, and if so counts it.
func (b *Buffer[Caller]) Take(caller Caller, size, free int) bool {
	if b.has[caller] >= free {
		return false
	}
	if b.has == nil {
		b.has = map[Caller]int{}
	}
	b.has[caller] += size
	return true
}

// Return gives back what was taken.
func (b *Buffer[Caller]) Return(caller Caller, size int) {
	if b.has[caller] -= size; b.has[caller] == 0 {
		delete(b.has, caller)
	}
}
