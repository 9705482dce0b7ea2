package witness

import (
	"fmt"
	"os"

	"golang.org/x/sys/unix"
)

func usualFolder() string { return "/dev/shm" }

// settingOf changes at a reboot, and when the data directory's device is attached anew, which gives that another diskseq.
func settingOf(dataDir string) (string, error) {
	boot, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	if err != nil {
		return "", err
	}
	info, err := os.Stat(dataDir)
	if err != nil {
		return "", err
	}
	device := fmt.Sprintf("/sys/dev/block/%d:%d", unix.Major(statOf(info).Dev), unix.Minor(statOf(info).Dev))
	// An older kernel has neither, nor has a file system without a device.
	disk, _ := os.ReadFile(device + "/diskseq")
	partitioned, _ := os.ReadFile(device + "/../diskseq")
	return fmt.Sprint(string(boot), device, string(disk), string(partitioned)), nil
}

// alwaysThere reports whether a folder is in memory, which has no volume to roll back.
func alwaysThere(folder string) bool {
	var fs unix.Statfs_t
	return unix.Statfs(folder, &fs) == nil && fs.Type == unix.TMPFS_MAGIC
}
