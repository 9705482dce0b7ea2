//go:build !race

package hugepages

import (
	"runtime"
	"testing"

	"golang.org/x/sys/unix"
)

// The limit is too high to be reached, or a failure would end the test's process.
func TestNothingIsAllocatedUnderALimitOnMemory(t *testing.T) {
	for _, resource := range []int{unix.RLIMIT_DATA, unix.RLIMIT_AS} {
		var usual unix.Rlimit
		if unix.Getrlimit(resource, &usual) != nil || unix.Setrlimit(resource, &unix.Rlimit{Cur: min(1<<60, usual.Cur), Max: usual.Max}) != nil {
			t.Fatalf("limit %d cannot be set", resource)
		}
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		Use(4 * blockBytes)
		runtime.ReadMemStats(&after)
		if err := unix.Setrlimit(resource, &usual); err != nil || after.TotalAlloc-before.TotalAlloc >= blockBytes {
			t.Errorf("under limit %d, %d bytes were allocated (%v)", resource, after.TotalAlloc-before.TotalAlloc, err)
		}
	}
}
