//go:build !race

// Package hugepages asks for huge pages under Go's heap, where Linux gives them only to programs that ask.
package hugepages

import (
	"os"
	"runtime"
	"strings"

	"golang.org/x/sys/unix"
)

// The runtime clears the whole of a block if any of its pages has been used before. So a block is as much as may be touched for nothing.
const blockBytes = 8 << 20

// Use covers the next so many bytes of this process's heap, and at most a quarter of the machine's memory. Go has no setting for
// that, so the heap is grown by blocks that are never touched, and which the next collection frees for everything else.
func Use(bytes int) {
	if limited(unix.RLIMIT_DATA) || limited(unix.RLIMIT_AS) { // The blocks count towards those, and the runtime dies at either.
		return
	}
	var machine unix.Sysinfo_t
	// Under strict accounting even a block that is never touched takes memory from other programs.
	if mode, _ := os.ReadFile("/proc/sys/vm/overcommit_memory"); strings.TrimSpace(string(mode)) == "2" || unix.Sysinfo(&machine) != nil {
		return
	}
	bytes = int(min(uint64(bytes), uint64(machine.Totalram)*uint64(machine.Unit)/4))
	blocks := make([][]byte, bytes/blockBytes)
	for i := range blocks {
		blocks[i] = make([]byte, blockBytes)
		_ = unix.Madvise(blocks[i], unix.MADV_HUGEPAGE) // Without them the process is only slower.
	}
	runtime.GC()
}

func limited(resource int) bool {
	var limit unix.Rlimit
	return unix.Getrlimit(resource, &limit) != nil || limit.Cur != unix.RLIM_INFINITY
}
