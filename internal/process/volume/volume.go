//go:build linux

// Package volume tells whether the volume under a directory has been attached or mounted anew. It could then have been
// elsewhere, or have been rolled back. What it reads is the same in every container and sandbox of a machine.
package volume

import (
	"fmt"
	"os"
	"path/filepath"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Traces are what the kernel shows of one mount of a volume.
type Traces struct {
	// Device is the folder that the device's number has, or would have, under /sys.
	Device string
	// Attachment changes when a device is attached anew. An older kernel shows none.
	Attachment string
	// Subvolume changes when a snapshot takes its original's place. Only Btrfs has one.
	Subvolume string
	// BtrfsDevices are the folders under /sys of the devices that such a file system is on.
	BtrfsDevices []string
	// Mounts are the inodes of the file system's folders under /sys/fs, which are others at each mount. Only ext4, XFS, F2FS and Btrfs have any.
	Mounts []uint64
}

// Of returns the traces of the volume that a file or a directory is on.
func Of(path string) (Traces, error) {
	f, err := os.Open(path)
	if err != nil {
		return Traces{}, err
	}
	defer f.Close()
	var file unix.Stat_t
	if err := unix.Fstat(int(f.Fd()), &file); err != nil {
		return Traces{}, fmt.Errorf("stat %s: %w", path, err)
	}
	t := Traces{Device: fmt.Sprintf("/sys/dev/block/%d:%d", unix.Major(file.Dev), unix.Minor(file.Dev))}
	var folders []string
	if target, err := os.Readlink(t.Device); err == nil {
		t.Attachment = diskseq(t.Device)
		folders = glob("/sys/fs/*/" + filepath.Base(target))
	} else if folder, subvolume := btrfsOf(f); folder != "" {
		t.Subvolume, t.BtrfsDevices = subvolume, glob(folder+"/devices/*")
		for _, device := range t.BtrfsDevices {
			t.Attachment += diskseq(device)
		}
		folders = []string{folder}
	}
	for _, folder := range folders {
		if unix.Stat(folder, &file) == nil {
			t.Mounts = append(t.Mounts, file.Ino)
		}
	}
	return t, nil
}

// IsOverlay reports whether a file is on an overlay, as those of a container's image are.
func IsOverlay(path string) bool {
	var system unix.Statfs_t
	return unix.Statfs(path, &system) == nil && uint32(system.Type) == unix.OVERLAYFS_SUPER_MAGIC
}

func glob(pattern string) []string {
	paths, _ := filepath.Glob(pattern) // It fails only for a bad pattern.
	return paths
}

func diskseq(device string) string {
	disk, _ := os.ReadFile(device + "/diskseq")
	partitioned, _ := os.ReadFile(device + "/../diskseq")
	return string(disk) + string(partitioned)
}

// btrfsOf returns nothing for another file system. Btrfs gives its files the number of no real device, and goes by its UUID under /sys.
func btrfsOf(f *os.File) (folder, subvolume string) {
	var system unix.Statfs_t
	if unix.Fstatfs(int(f.Fd()), &system) != nil || uint32(system.Type) != unix.BTRFS_SUPER_MAGIC {
		return "", ""
	}
	const fsInfo = 0x8400941f // BTRFS_IOC_FS_INFO, which needs no privilege. The UUID follows two 64-bit numbers.
	var info [1024]byte
	if _, _, errno := unix.Syscall(unix.SYS_IOCTL, f.Fd(), fsInfo, uintptr(unsafe.Pointer(&info))); errno != 0 {
		return "", ""
	}
	id := info[16:32]
	// The kernel mixes the subvolume's id into Fsid, so that tells a snapshot from its original.
	return fmt.Sprintf("/sys/fs/btrfs/%x-%x-%x-%x-%x", id[:4], id[4:6], id[6:8], id[8:10], id[10:]), fmt.Sprint(system.Fsid.Val)
}
