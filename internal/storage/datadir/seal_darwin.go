package datadir

import (
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

func kernelSealOf(f vfs.File) (seal, error) {
	var st unix.Stat_t
	err := unix.Fstat(int(f.Fd()), &st)
	return seal{st.Ino, st.Btim.Nano()}, os.NewSyscallError("fstat", err)
}
