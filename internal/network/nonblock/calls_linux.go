package nonblock

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

// Read and Write return zero bytes with any error.
func Read(fd int, b []byte) (int, error)  { return transfer(unix.SYS_RECVFROM, fd, b, 0) }
func Write(fd int, b []byte) (int, error) { return transfer(unix.SYS_SENDTO, fd, b, unix.MSG_NOSIGNAL) }

func transfer(call uintptr, fd int, b []byte, flags uintptr) (int, error) {
	n, _, errno := unix.RawSyscall6(call, uintptr(fd), uintptr(unsafe.Pointer(unsafe.SliceData(b))), uintptr(len(b)), flags, 0, 0)
	if errno != 0 {
		return 0, errno
	}
	return int(n), nil
}

// Poll returns the events that an epoll set has at this moment.
func Poll(set int, events []unix.EpollEvent) []unix.EpollEvent {
	n, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(set), uintptr(unsafe.Pointer(unsafe.SliceData(events))), uintptr(len(events)), 0, 0, 0)
	if errno != 0 { // A signal has interrupted it.
		return nil
	}
	return events[:n]
}

// DelayAcks has the kernel wait up to 40 ms for something to send with an acknowledgement, or for a second packet to acknowledge. It
// would otherwise send one for nearly every message. This lasts until such a wait has been in vain.
func DelayAcks(fd int) {
	var off int32
	_, _, _ = unix.RawSyscall6(unix.SYS_SETSOCKOPT, uintptr(fd), unix.IPPROTO_TCP, unix.TCP_QUICKACK, uintptr(unsafe.Pointer(&off)), unsafe.Sizeof(off), 0)
}
