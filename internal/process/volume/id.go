//go:build linux

package volume

import (
	"cmp"
	"hash/fnv"
	"os"
	"slices"
	"strings"

	"golang.org/x/sys/unix"
)

// ID tells the volume that a directory is on from its snapshots. It is zero if the kernel shows no id for it.
func ID(dir string) uint64 {
	if devices := devicesOf(dir); len(devices) == 1 {
		return idOf(devices[0])
	}
	return 0
}

// IDOrPlace is ID, or else what can be seen of where the volume is. It is zero if nothing can.
func IDOrPlace(dir string) uint64 { return cmp.Or(ID(dir), placeOf(devicesOf(dir), machineID())) }

func devicesOf(dir string) []string {
	switch traces, err := Of(dir); {
	case err != nil:
		return nil
	case len(traces.BtrfsDevices) > 0:
		return traces.BtrfsDevices
	default:
		return []string{traces.Device}
	}
}

// placeOf stands in for the id of a volume that has none. It changes with the machine, the mapping and the disks beneath.
// An honest move changes it too, but that costs only a wait for an operator, and only if a majority moves at once.
func placeOf(devices []string, machine string) uint64 {
	var signs []string
	for len(devices) > 0 {
		device := devices[0]
		devices = slices.Concat(devices[1:], glob(device+"/slaves/*"))
		signs = append(signs, textOf(device+"/dm/uuid"), worldWideID(device))
	}
	slices.Sort(signs) // The kernel may name the disks in another order at each boot.
	return hashOf(strings.Join(signs, "") + machine)
}

// machineID is what the firmware and the system call this machine, as far as this process may read it.
func machineID() string {
	const file = "/etc/machine-id"
	id := textOf("/sys/class/dmi/id/product_uuid")
	var system unix.Statfs_t
	if unix.Statfs(file, &system) == nil && system.Type != unix.TMPFS_MAGIC { // One in memory is drawn anew at each boot.
		id += textOf(file)
	}
	return id
}

// idOf returns a hash of the world-wide id of the disk that has a folder under /sys, or is partitioned or decrypted into it, or zero if it has none.
// A volume keeps that id wherever it is attached, and one that is made from a snapshot has another.
func idOf(device string) uint64 {
	if under := glob(device + "/slaves/*"); len(under) == 1 && strings.HasPrefix(textOf(device+"/dm/uuid"), "CRYPT-") {
		return idOf(under[0])
	}
	return hashOf(worldWideID(device))
}

func worldWideID(device string) string {
	for _, file := range []string{"/wwid", "/device/wwid", "/../wwid", "/../device/wwid"} {
		if id := textOf(device + file); id != "" {
			return id
		}
	}
	return ""
}

func textOf(path string) string {
	text, _ := os.ReadFile(path)
	return strings.TrimSpace(string(text))
}

func hashOf(id string) uint64 {
	if id == "" {
		return 0
	}
	hash := fnv.New64a()
	hash.Write([]byte(id))
	return hash.Sum64()
}
