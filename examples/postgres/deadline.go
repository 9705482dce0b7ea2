//go:build linux

package main

import (
	"fmt"
	"os"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"

	"tenure/client"
)

// Every fuse needs some process to die, and one that waits for a disk or is in the freezer of a cgroup v1 does not. So filter.go also
// has each of the server's answers wait for its parent, which lets none go once the lease may have ended. A backend has read its rows
// before it asks, so an answer that is let go is of a time when the node led, however late it is sent. If the parent cannot run,
// nothing is answered.

// A deadline is the client.Instant until which a server may answer, in memory that its parent and the monitor hook share.
// It is zero until the hook has set it, and until then no application has been let in to a primary: see gate.go.
type deadline struct{ at *atomic.Int64 }

// deadlineFD is the descriptor of that memory which we give the server. So a hook sets the deadline of one server, and of no later one.
const deadlineFD = optionsFD - 2

func newDeadline() (deadline, *os.File, error) {
	fd, err := unix.MemfdCreate("deadline", unix.MFD_CLOEXEC)
	if err != nil {
		return deadline{}, nil, fmt.Errorf("make the memory for a deadline: %w", err)
	}
	f := os.NewFile(uintptr(fd), "deadline")
	d, err := mapDeadline(f)
	return d, f, err
}

func deadlineOf(postmaster int) (deadline, error) {
	f, err := os.OpenFile(fmt.Sprintf("/proc/%d/fd/%d", postmaster, deadlineFD), os.O_RDWR, 0)
	if err != nil {
		return deadline{}, fmt.Errorf("PostgreSQL has ended, or was started by an older tenure-postgres: %w", err)
	}
	defer f.Close()
	return mapDeadline(f)
}

// mapDeadline is for as long as this process lives.
func mapDeadline(f *os.File) (deadline, error) {
	const size = 8
	if err := f.Truncate(size); err != nil {
		return deadline{}, err
	}
	word, err := unix.Mmap(int(f.Fd()), 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err != nil {
		return deadline{}, fmt.Errorf("map the deadline: %w", err)
	}
	return deadline{(*atomic.Int64)(unsafe.Pointer(&word[0]))}, nil
}

// extend has one caller. What hold has once said stays true, and a later line is early if hold has paused.
func (d deadline) extend(to client.Instant) {
	if at := max(int64(to), 1); at > d.at.Load() {
		d.at.Store(at)
	}
}

func (d deadline) hasPassed() bool {
	now := client.Now() // First, or a pause of ours would be held against a deadline that has since been extended.
	at := client.Instant(d.at.Load())
	return at != 0 && now >= at
}
