package datadir

import (
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

func sealOf(f vfs.File) (seal, error) {
	if f.Fd() == vfs.InvalidFd {
		return seal{}, nil
	}
	var st unix.Stat_t
	err := unix.Fstat(int(f.Fd()), &st)
	return seal{st.Ino, st.Btim.Nano()}, os.NewSyscallError("fstat", err)
}
