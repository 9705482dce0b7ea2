package syncmarker

import (
	"fmt"
	"os"

	"golang.org/x/sys/unix"
)

func usualFolder() string { return os.TempDir() }

// settingOf changes at a reboot, and when the data directory is on another device.
func settingOf(dataDir string) (string, error) {
	boot, err := unix.Sysctl("kern.bootsessionuuid")
	if err != nil {
		return "", err
	}
	info, err := os.Stat(dataDir)
	if err != nil {
		return "", err
	}
	return fmt.Sprint(boot, statOf(info).Dev), nil
}

// safeFromRollback reports whether a folder is on the system's own volume, which cannot be rolled back without a reboot.
func safeFromRollback(folder, _ string) bool {
	own, err := os.Stat(folder)
	system, systemErr := os.Stat("/private/var")
	return err == nil && systemErr == nil && statOf(own).Dev == statOf(system).Dev
}
