package disk

import (
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// Pebble takes a hint to write back for what it is only on ext4. On XFS it would sync the file at each, and so write no more
// than a few megabytes a second to a disk with slow syncs.
func hinted(f vfs.File) vfs.File {
	var system unix.Statfs_t
	if unix.Fstatfs(int(f.Fd()), &system) == nil && system.Type == unix.XFS_SUPER_MAGIC {
		return xfsFile{f}
	}
	return f
}

type xfsFile struct{ vfs.File }

// SyncTo waits for the last hint's writes, and begins the next. It makes nothing durable.
func (f xfsFile) SyncTo(length int64) (fullSync bool, err error) {
	err = unix.SyncFileRange(int(f.Fd()), 0, length, unix.SYNC_FILE_RANGE_WAIT_BEFORE|unix.SYNC_FILE_RANGE_WRITE)
	return false, os.NewSyscallError("sync_file_range", err)
}
