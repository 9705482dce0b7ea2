// Package hugepages asks for huge pages under Go's heap, where Linux gives them only to programs that ask.
package hugepages

import (
	"os"
	"runtime"
	"strings"

	"golang.org/x/sys/unix"
)

// Use covers the next so many bytes of this process's heap, and at most a quarter of the machine's memory. Go has no setting for
// that, so the heap is grown by a block that is never touched, and which the next collection frees for everything else.
func Use(bytes int) {
	var machine unix.Sysinfo_t
	// Under strict accounting even a block that is never touched takes memory from other programs.
	if mode, _ := os.ReadFile("/proc/sys/vm/overcommit_memory"); strings.TrimSpace(string(mode)) == "2" || unix.Sysinfo(&machine) != nil {
		return
	}
	bytes = int(min(uint64(bytes), uint64(machine.Totalram)*uint64(machine.Unit)/4))
	_ = unix.Madvise(make([]byte, bytes), unix.MADV_HUGEPAGE) // Without them the process is only slower.
	runtime.GC()
}
