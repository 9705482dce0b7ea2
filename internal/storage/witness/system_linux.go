package witness

import (
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"
)

func usualFolder() string { return "/dev/shm" }

// settingOf changes at a reboot, and whenever the data directory's volume could have been elsewhere or rolled back: its device
// gets another diskseq when it is attached anew, and its folder under /sys/fs another inode when it is mounted anew. Both are
// the same in every container and sandbox.
func settingOf(dataDir string) (string, error) {
	boot, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	if err != nil {
		return "", err
	}
	info, err := os.Stat(dataDir)
	if err != nil {
		return "", err
	}
	device := deviceOf(info)
	// An older kernel has neither, nor has a file system without a device.
	disk, _ := os.ReadFile(device + "/diskseq")
	partitioned, _ := os.ReadFile(device + "/../diskseq")
	return fmt.Sprint(string(boot), device, string(disk), string(partitioned), mountsOf(device)), nil
}

func deviceOf(info fs.FileInfo) string {
	return fmt.Sprintf("/sys/dev/block/%d:%d", unix.Major(statOf(info).Dev), unix.Minor(statOf(info).Dev))
}

func mountsOf(device string) (inodes []uint64) {
	target, err := os.Readlink(device)
	if err != nil {
		return nil
	}
	folders, _ := filepath.Glob("/sys/fs/*/" + filepath.Base(target)) // It fails only for a bad pattern.
	for _, folder := range folders {
		if info, err := os.Stat(folder); err == nil {
			inodes = append(inodes, statOf(info).Ino)
		}
	}
	return inodes
}

// safeFromRollback reports whether a folder is in memory, or else the data cannot be rolled back without changing the setting.
func safeFromRollback(folder string, data fs.FileInfo) bool {
	var system unix.Statfs_t
	return unix.Statfs(folder, &system) == nil && system.Type == unix.TMPFS_MAGIC || len(mountsOf(deviceOf(data))) > 0
}
