package syncmarker

import (
	"fmt"
	"os"

	"golang.org/x/sys/unix"

	"tenure/internal/process/volume"
)

func usualFolder() string { return "/dev/shm" }

// settingOf changes at a reboot, and whenever the data directory's volume could have been elsewhere or rolled back.
func settingOf(dataDir string) (string, error) {
	boot, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	if err != nil {
		return "", err
	}
	traces, err := volume.Of(dataDir)
	return fmt.Sprint(string(boot), traces.Device, traces.Attachment, traces.Subvolume, traces.Mounts), err
}

// safeFromRollback reports whether a folder is in memory, or else the data cannot be rolled back without changing the setting.
func safeFromRollback(folder, dataDir string) bool {
	traces, _ := volume.Of(dataDir) // With an error there are none.
	var system unix.Statfs_t
	return unix.Statfs(folder, &system) == nil && system.Type == unix.TMPFS_MAGIC || len(traces.Mounts) > 0
}
