// Package namelock tells a node's restart from a copy of the node that runs elsewhere. A process locks the node's name in its kernel, and
// registers with a number for that lock. One that comes with the same number has the same lock, so the process before it has ended.
// python/tenure_client/namelock.py does the same.
package namelock

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"os"
	"runtime"
	"syscall"

	"golang.org/x/sys/unix"

	"tenure/internal/process/boot"
)

// Take locks a name until release is called, which must be once. If another process has the lock, or it cannot be taken, the number is one
// that no other process has. It is zero where the kernel has no such locks.
//
// The lock is an abstract socket that nobody can connect to. That needs no file, and belongs to one network namespace.
func Take(cluster, node string) (number uint64, release func()) {
	if runtime.GOOS != "linux" {
		return 0, func() {}
	}
	name := fmt.Sprintf("@tenure-%x", sha256.Sum256([]byte(cluster+" "+node)))
	namespace, _ := os.Readlink("/proc/self/ns/net")
	bootID := boot.ID()
	socket, err := bind(name)
	if err != nil {
		return rand.Uint64() | 1, func() {}
	}
	release = func() { unix.Close(socket) }
	if namespace == "" || bootID == "" {
		return rand.Uint64() | 1, release
	}
	digest := sha256.Sum256([]byte(bootID + " " + namespace))
	return binary.BigEndian.Uint64(digest[:]) | 1, release
}

func bind(name string) (socket int, err error) {
	syscall.ForkLock.RLock() // A child must not keep the lock.
	if socket, err = unix.Socket(unix.AF_UNIX, unix.SOCK_STREAM, 0); err == nil {
		unix.CloseOnExec(socket)
	}
	syscall.ForkLock.RUnlock()
	if err != nil {
		return 0, err
	}
	if err = unix.Bind(socket, &unix.SockaddrUnix{Name: name}); err != nil {
		unix.Close(socket)
	}
	return socket, err
}
