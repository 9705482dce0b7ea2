//go:build linux

package main

import (
	"fmt"
	"os/exec"
	"runtime"
	"sync"
	"unsafe"

	"golang.org/x/sys/unix"
)

// PostgreSQL has two habits that no setting turns off, and that matter just when none of our processes can run. So it runs
// under a seccomp filter, which needs no privilege, and in which the kernel takes away a system call for each.
//
//   - A server that ends by itself removes its shared memory, with the figure that memory.go needs. It is refused, and logs that.
//   - Each child of the postmaster has the kernel send it SIGPWR when that dies, and catches the signal, so as to end when it
//     next waits. It is told that it has set a handler, and has none. So the signal kills it, whatever it is doing: see fuse.go.
//
// This is no sandbox, so it does not ask of which architecture a call is.
var filter = func() []unix.SockFilter {
	load := func(offset uint32) unix.SockFilter {
		return unix.SockFilter{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS, K: offset}
	}
	// equals passes over one number of instructions if what was loaded is k, and another if not.
	equals := func(k uint32, ifSo, ifNot uint8) unix.SockFilter {
		return unix.SockFilter{Code: unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K, K: k, Jt: ifSo, Jf: ifNot}
	}
	answer := func(k uint32) unix.SockFilter { return unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K, K: k} }
	// These are offsets in a struct seccomp_data. An argument has eight bytes, of which four are loaded.
	const call = 0
	first := uint32(16)
	if native.Uint16([]byte{0, 1}) == 1 {
		first += 4
	}
	second := first + 8
	return []unix.SockFilter{
		load(call), equals(unix.SYS_SHMCTL, 0, 3),
		load(second), equals(unix.IPC_RMID, 0, 1),
		answer(unix.SECCOMP_RET_ERRNO | uint32(unix.EPERM)),

		load(call), equals(unix.SYS_RT_SIGACTION, 0, 5),
		load(first), equals(uint32(unix.SIGPWR), 0, 3),
		load(second), equals(0, 1, 0), // It only asks what the handler is.
		answer(unix.SECCOMP_RET_ERRNO), // An error would end an archive_command that is written in Go.

		answer(unix.SECCOMP_RET_ALLOW),
	}
}()

// filteredThread runs what it is sent. A filter cannot be taken off again, so the thread is kept for this alone. Nor may it
// end, since it may have started a process that has a Pdeathsig.
var filteredThread = sync.OnceValues(func() (chan<- func(), error) {
	work, filtered := make(chan func()), make(chan error)
	go func() {
		runtime.LockOSThread()
		filtered <- filterThisThread()
		for f := range work {
			f()
		}
	}()
	return work, <-filtered
})

func filterThisThread() error {
	if err := unix.Prctl(unix.PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0); err != nil {
		return err
	}
	program := unix.SockFprog{Len: uint16(len(filter)), Filter: &filter[0]}
	if _, _, errno := unix.Syscall(unix.SYS_SECCOMP, unix.SECCOMP_SET_MODE_FILTER, unix.SECCOMP_FILTER_FLAG_SPEC_ALLOW, uintptr(unsafe.Pointer(&program))); errno != 0 {
		return errno
	}
	return nil
}

// startFiltered starts a process from that thread, whose filter it inherits.
func startFiltered(cmd *exec.Cmd) error {
	thread, err := filteredThread()
	if err != nil {
		return fmt.Errorf("PostgreSQL needs a seccomp filter, so allow this process to set one: %w", err)
	}
	started := make(chan error)
	thread <- func() { started <- cmd.Start() }
	return <-started
}
