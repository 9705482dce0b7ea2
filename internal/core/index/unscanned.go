package index

import "unsafe"

// Unscanned makes a block of values that the garbage collector does not look into. It would otherwise read 400 MB and follow
// four million pointers in each cycle, which took the loop's time just when a storm had made the garbage.
//
// So whatever a value points to must be kept alive from elsewhere, until that pointer has been overwritten.
func Unscanned[T any](count int) []T {
	var value T
	words := make([]uint64, (uintptr(count)*unsafe.Sizeof(value)+7)/8)
	return unsafe.Slice((*T)(unsafe.Pointer(&words[0])), count)
}
