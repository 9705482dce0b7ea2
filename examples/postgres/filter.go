//go:build linux

package main

import (
	"fmt"
	"os"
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
// The filter also has each write to the log, and each read of one byte, wait for the server's parent: see cancels.go. So does each
// send to a socket: see deadline.go. So does the opening of a folder: see decoding.go.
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
	second, third := first+8, first+16
	return []unix.SockFilter{
		load(call), equals(unix.SYS_SHMCTL, 0, 3),
		load(second), equals(unix.IPC_RMID, 0, 1),
		answer(unix.SECCOMP_RET_ERRNO | uint32(unix.EPERM)),

		load(call), equals(unix.SYS_RT_SIGACTION, 0, 5),
		load(first), equals(uint32(unix.SIGPWR), 0, 3),
		load(second), equals(0, 1, 0), // It only asks what the handler is.
		answer(unix.SECCOMP_RET_ERRNO), // An error would end an archive_command that is written in Go.

		load(call), equals(unix.SYS_SENDTO, 0, 1),
		answer(unix.SECCOMP_RET_USER_NOTIF),

		load(call), equals(unix.SYS_WRITE, 0, 3),
		load(first), equals(uint32(unix.Stderr), 0, 1),
		answer(unix.SECCOMP_RET_USER_NOTIF),

		load(call), equals(unix.SYS_READ, 0, 5),
		load(third), equals(1, 0, 3),
		load(first), equals(uint32(unix.Stdin), 1, 0), // A shell reads that byte by byte.
		answer(unix.SECCOMP_RET_USER_NOTIF),

		load(call), equals(unix.SYS_OPENAT, 0, 3),
		load(third), {Code: unix.BPF_JMP | unix.BPF_JSET | unix.BPF_K, K: unix.O_DIRECTORY, Jf: 1},
		answer(unix.SECCOMP_RET_USER_NOTIF),

		answer(unix.SECCOMP_RET_ALLOW),
	}
}()

// filterThisThread is for good, and the processes that the thread starts inherit the filter. It returns the descriptor on which
// the kernel asks whether one of their calls may go on.
func filterThisThread() (*os.File, error) {
	if err := unix.Prctl(unix.PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0); err != nil {
		return nil, err
	}
	program := unix.SockFprog{Len: uint16(len(filter)), Filter: &filter[0]}
	const flags = unix.SECCOMP_FILTER_FLAG_SPEC_ALLOW | unix.SECCOMP_FILTER_FLAG_NEW_LISTENER
	listener, _, errno := unix.Syscall(unix.SYS_SECCOMP, unix.SECCOMP_SET_MODE_FILTER, flags, uintptr(unsafe.Pointer(&program)))
	if errno != 0 {
		return nil, fmt.Errorf("PostgreSQL needs a seccomp filter with a listener, so run this on Linux 5.5 or later, and under no other listener: %w", errno)
	}
	return os.NewFile(listener, "listener"), nil
}
