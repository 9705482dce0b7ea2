package datadir

import (
	"errors"
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

func kernelSealOf(f vfs.File) (seal, error) {
	var st unix.Statx_t
	err := unix.Statx(int(f.Fd()), "", unix.AT_EMPTY_PATH, unix.STATX_INO|unix.STATX_BTIME, &st)
	switch {
	case errors.Is(err, unix.ENOSYS), errors.Is(err, unix.EPERM): // An old kernel, or a strict sandbox.
		var st unix.Stat_t
		err := unix.Fstat(int(f.Fd()), &st)
		return seal{inode: st.Ino}, os.NewSyscallError("fstat", err)
	case err != nil:
		return seal{}, os.NewSyscallError("statx", err)
	case st.Mask&unix.STATX_BTIME == 0:
		return seal{inode: st.Ino}, nil
	}
	return seal{st.Ino, st.Btime.Sec*1e9 + int64(st.Btime.Nsec)}, nil
}
