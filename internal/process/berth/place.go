package berth

import (
	"bytes"
	"os"
	"path/filepath"
	"syscall"

	"tenure/internal/process/boot"
	"tenure/internal/process/volume"
)

// A place is what tells a file from a snapshot of it, which has the same text and inode.
type place struct {
	Boot   string `json:"boot"`
	Device uint64 `json:"device"` // Its number means nothing in another boot.
	Volume uint64 `json:"volume"` // Zero if the kernel shows no id for it.
	Path   string `json:"path"`

	machine []byte // The machine's id, which many containers lack.
	ownID   bool   // That id is the machine's own, and not one that every container of an image has.
}

func placeOf(path string, file *syscall.Stat_t) place {
	const machineID = "/etc/machine-id"
	p := place{Boot: boot.ID(), Device: uint64(file.Dev), Volume: volume.ID(filepath.Dir(path))}
	p.Path, _ = filepath.Abs(path)
	p.machine, _ = os.ReadFile(machineID)
	p.ownID = len(bytes.TrimSpace(p.machine)) > 0 && !volume.IsOverlay(machineID)
	return p
}

// isSurely is the rule for keeping a berth. Within one boot the lock shows that the last process has ended, if it is the same file's.
// In another boot, something must show that this is the machine or the volume that the last process had, and no copy beside it.
func (p place) isSurely(last place) bool {
	switch {
	case p.Volume != last.Volume:
		return false
	case p.Boot != "" && p.Boot == last.Boot:
		return p.Device == last.Device
	}
	return p.Path == last.Path && (p.Volume != 0 || p.ownID)
}
