package process

import (
	"runtime"

	"golang.org/x/sys/unix"
)

// UseHugePages asks for huge pages under the next so many bytes of this process's heap. Go has no setting for that, so
// the heap is grown by a block that is never touched, and which the next collection frees for everything else.
func UseHugePages(bytes int) {
	_ = unix.Madvise(make([]byte, bytes), unix.MADV_HUGEPAGE) // Without them the process is only slower.
	runtime.GC()
}
