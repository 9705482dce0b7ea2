//go:build !race

package hugepages

import (
	"runtime"
	"testing"

	"golang.org/x/sys/unix"
)

var garbage []byte

func TestTheCoveredHeapIsNotTouchedThoughItBeginsOnUsedPages(t *testing.T) {
	garbage = make([]byte, 12<<20)
	garbage = nil
	runtime.GC()

	before := peakMB(t)
	Use(1 << 30)
	if grown := peakMB(t) - before; grown > 100 {
		t.Errorf("covering 1 GB took %d MB of memory", grown)
	}
}

func peakMB(t *testing.T) int {
	var usage unix.Rusage
	if err := unix.Getrusage(unix.RUSAGE_SELF, &usage); err != nil {
		t.Fatal(err)
	}
	return int(usage.Maxrss >> 10)
}
