package network

import (
	"os"
	"strconv"

	"golang.org/x/sys/unix"
)

// Deafen makes the kernel drop, with no acknowledgement and no reset, every packet for the TCP
// connections that this process has open. Together with SIGSTOP it is a loss of power that needs no
// firewall, for machines on which the lab has no namespace of its own.
func Deafen() error {
	open, err := os.ReadDir("/proc/self/fd")
	if err != nil {
		return err
	}
	acceptNothing := unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K}}
	for _, entry := range open {
		fd, _ := strconv.Atoi(entry.Name())
		if protocol, err := unix.GetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_PROTOCOL); err != nil || protocol != unix.IPPROTO_TCP {
			continue
		}
		err := unix.SetsockoptSockFprog(fd, unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &acceptNothing)
		if err != nil && err != unix.EBADF { // It may have been closed meanwhile.
			return err
		}
	}
	return nil
}
