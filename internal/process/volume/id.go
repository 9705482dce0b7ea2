//go:build linux

package volume

import (
	"hash/fnv"
	"os"
	"strings"
)

// ID tells the volume that a directory is on from its snapshots. It is zero if the kernel shows no id for it.
func ID(dir string) uint64 {
	traces, err := Of(dir)
	if err != nil {
		return 0
	}
	if len(traces.BtrfsDevices) == 1 {
		return idOf(traces.BtrfsDevices[0])
	}
	return idOf(traces.Device)
}

// idOf returns a hash of the world-wide id of the disk that has a folder under /sys, or is partitioned or decrypted into it, or zero if it has none.
// A volume keeps that id wherever it is attached, and one that is made from a snapshot has another. Nothing less firm will do: a machine's
// id changes when a pod is rescheduled, and the disks under LVM can be changed in service. Sound servers would then wait for an operator.
func idOf(device string) uint64 {
	mapping, _ := os.ReadFile(device + "/dm/uuid")
	if under := glob(device + "/slaves/*"); len(under) == 1 && strings.HasPrefix(string(mapping), "CRYPT-") {
		return idOf(under[0])
	}
	for _, file := range []string{"/wwid", "/device/wwid", "/../wwid", "/../device/wwid"} {
		text, _ := os.ReadFile(device + file)
		if id := strings.TrimSpace(string(text)); id != "" {
			hash := fnv.New64a()
			hash.Write([]byte(id))
			return hash.Sum64()
		}
	}
	return 0
}
