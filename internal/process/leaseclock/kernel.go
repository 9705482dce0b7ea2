package leaseclock

import "golang.org/x/sys/unix"

// Raw reads the clock that no time daemon slews.
func Raw[T ~int64]() T { return Read[T](unix.CLOCK_MONOTONIC_RAW) }

// Read reads any of the kernel's clocks, by a system call.
func Read[T ~int64](clock int32) T {
	var t unix.Timespec
	if err := unix.ClockGettime(clock, &t); err != nil {
		panic("read the clock: " + err.Error())
	}
	return T(t.Nano())
}
