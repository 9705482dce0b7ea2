package client

import (
	"fmt"
	"sync"

	"tenure/internal/process/vmclock"
)

// ErrResumed ends a Node whose machine has been resumed from an image of its memory. Its clock is then as old as the image, so
// its leases may have run out long ago, and the original may still be running. It matches [ErrClosed].
var ErrResumed = fmt.Errorf("%w, since its machine has been resumed from an image of its memory", ErrClosed)

// machineGeneration is never closed, since a Lease may be asked long after its Node has ended.
var machineGeneration = sync.OnceValue(func() *vmclock.Generation { return vmclock.Open(vmclock.Device) })

// A birth is how many times the machine had been resumed from an image when a Node began.
type birth struct {
	generation *vmclock.Generation
	bornIn     uint64 // The generation's reading before the Node registered.
}

// resumed costs one load from memory, and nothing where the hypervisor keeps no count.
func (n *birth) resumed() bool { return n.generation.Read() != n.bornIn }
