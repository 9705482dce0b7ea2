//go:build !race

// Package hugepages asks for huge pages under Go's heap, where Linux gives them only to programs that ask.
package hugepages

import (
	"os"
	"runtime"
	"slices"
	"strings"
	"unsafe"

	"golang.org/x/sys/unix"
)

// The runtime clears the whole of a block if any of its pages has been used before. So a block is as much as may be touched for nothing.
const blockBytes = 8 << 20

// A Heap is what Use has covered. The runtime fills it from the lowest address up.
type Heap struct {
	blocks  []uintptr // In order. They are not pointers, which would keep the blocks from being freed.
	touched int       // How many of them.
}

// Use covers the next so many bytes of this process's heap, and at most a quarter of the machine's memory. Go has no setting for
// that, so the heap is grown by blocks that are never touched, and which the next collection frees for everything else.
func Use(bytes int) (h Heap) {
	if limited(unix.RLIMIT_DATA) || limited(unix.RLIMIT_AS) { // The blocks count towards those, and the runtime dies at either.
		return h
	}
	var machine unix.Sysinfo_t
	// Under strict accounting even a block that is never touched takes memory from other programs.
	if mode, _ := os.ReadFile("/proc/sys/vm/overcommit_memory"); strings.TrimSpace(string(mode)) == "2" || unix.Sysinfo(&machine) != nil {
		return h
	}
	bytes = int(min(uint64(bytes), uint64(machine.Totalram)*uint64(machine.Unit)/4))
	blocks := make([][]byte, bytes/blockBytes)
	for i := range blocks {
		blocks[i] = make([]byte, blockBytes)
		_ = unix.Madvise(blocks[i], unix.MADV_HUGEPAGE) // Without them the process is only slower.
		h.blocks = append(h.blocks, uintptr(unsafe.Pointer(&blocks[i][0])))
	}
	slices.Sort(h.blocks)
	runtime.GC()
	return h
}

// Touch has the kernel supply the next block between two sizes of the heap, and reports false if it has them all. It changes no byte.
//
// A virtual machine's host may have taken back its free memory, and the first touch then takes 3 ms for a megabyte. Whoever is about to
// grow the heap should not be the one who waits for that.
func (h *Heap) Touch(from, to int) bool {
	end := min(to/blockBytes, len(h.blocks))
	if h.touched = max(min(h.touched, end), from/blockBytes); h.touched >= end { // The runtime gives back what the heap has ceased to need.
		return false
	}
	_, _, _ = unix.Syscall(unix.SYS_MADVISE, h.blocks[h.touched], blockBytes, unix.MADV_POPULATE_WRITE) // Before Linux 5.14 it fails, and the process is only slower.
	h.touched++
	return true
}

func limited(resource int) bool {
	var limit unix.Rlimit
	return unix.Getrlimit(resource, &limit) != nil || limit.Cur != unix.RLIM_INFINITY
}
