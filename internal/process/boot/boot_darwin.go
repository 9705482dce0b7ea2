package boot

import "golang.org/x/sys/unix"

// ID is empty if the kernel does not say.
func ID() string {
	id, _ := unix.Sysctl("kern.bootsessionuuid")
	return id
}
