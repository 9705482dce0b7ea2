//go:build !race

package hugepages

import (
	"runtime"
	"slices"
	"testing"
	"unsafe"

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

// The memory is the test's own, since the runtime may give back what it does not use at any moment.
func TestTouchSuppliesWhatLiesBetweenTwoSizesAndChangesNoByte(t *testing.T) {
	memory, err := unix.Mmap(-1, 0, 5*blockBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	if err != nil {
		t.Fatal(err)
	}
	defer unix.Munmap(memory)
	if unix.Madvise(memory[:1], unix.MADV_POPULATE_WRITE) != nil {
		t.Skip("this kernel cannot supply pages in advance")
	}
	var heap Heap
	for block := range slices.Chunk(memory, blockBytes) {
		heap.blocks = append(heap.blocks, uintptr(unsafe.Pointer(&block[0])))
	}
	memory[blockBytes] = 7
	for heap.Touch(blockBytes, 4*blockBytes) {
	}
	for i, block := range heap.blocks {
		var present byte
		_, _, errno := unix.Syscall(unix.SYS_MINCORE, block+blockBytes/2, 1, uintptr(unsafe.Pointer(&present)))
		if want := i >= 1 && i < 4; errno != 0 || (present&1 == 1) != want || memory[blockBytes] != 7 {
			t.Errorf("block %d has the state %d (%v), and the byte that was 7 is %d", i, present, errno, memory[blockBytes])
		}
	}
	if heap.Touch(blockBytes, 2*blockBytes) || !heap.Touch(blockBytes, 3*blockBytes) {
		t.Error("a heap that has shrunk is not touched again as it grows")
	}
}

func peakMB(t *testing.T) int {
	var usage unix.Rusage
	if err := unix.Getrusage(unix.RUSAGE_SELF, &usage); err != nil {
		t.Fatal(err)
	}
	return int(usage.Maxrss >> 10)
}
