// Package vmclock tells whether the machine has been resumed from an image of its memory.
package vmclock

import (
	"encoding/binary"
	"os"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"
)

// vmClock is the page that a hypervisor shares with its guest, as Linux's vmclock-abi.h lays it out in little-endian numbers.
type vmClock struct {
	magic      [4]byte
	_          [20]byte
	flags      [8]byte
	_          [72]byte
	generation atomic.Uint64
}

// A Generation is the hypervisor's count of the times that this machine has been resumed from an image of its memory. All else that
// a process could consult is in the image too. A nil Generation is that of a machine which has no such count.
type Generation struct{ page []byte }

// Device is where Linux has the page.
const Device = "/dev/vmclock0"

// Open returns nil if the device cannot be read, or has no count.
func Open(device string) *Generation {
	f, err := os.Open(device)
	if err != nil {
		return nil
	}
	defer f.Close()
	page, err := unix.Mmap(int(f.Fd()), 0, int(unsafe.Sizeof(vmClock{})), unix.PROT_READ, unix.MAP_SHARED)
	if err != nil {
		return nil
	}
	const hasGeneration = 1 << 8
	g := &Generation{page}
	if c := g.clock(); string(c.magic[:]) != "VCLK" || binary.LittleEndian.Uint64(c.flags[:])&hasGeneration == 0 {
		g.Close()
		return nil
	}
	return g
}

func (g *Generation) clock() *vmClock { return (*vmClock)(unsafe.Pointer(&g.page[0])) }

// Read costs one load from memory.
func (g *Generation) Read() uint64 {
	if g == nil {
		return 0
	}
	return g.clock().generation.Load()
}

// Close must be the last call.
func (g *Generation) Close() {
	if g != nil {
		_ = unix.Munmap(g.page) // It fails only for memory that is not mapped.
	}
}
