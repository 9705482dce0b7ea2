//go:build !linux

package nonblock

import "syscall"

// Read and Write are the ordinary calls here. They return zero bytes with any error.
func Read(fd int, b []byte) (int, error) {
	n, err := syscall.Read(fd, b)
	return max(n, 0), err
}

func Write(fd int, b []byte) (int, error) {
	n, err := syscall.Write(fd, b)
	return max(n, 0), err
}

// DelayAcks does nothing here.
func DelayAcks(int) {}
