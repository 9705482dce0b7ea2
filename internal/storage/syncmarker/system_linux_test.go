package syncmarker

import (
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
)

// A server may run once where this sync marker does not see it, as by hand beside its unit. If its volume is then rolled back to before
// that, the disk is just as the sync marker last saw it. Only the mount shows that something has happened.
func TestTheSettingChangesWhenTheVolumeIsMountedAgain(t *testing.T) {
	for _, system := range []string{"ext4", "btrfs"} {
		t.Run(system, func(t *testing.T) { mountTwice(t, system) })
	}
}

func mountTwice(t *testing.T, system string) {
	image, volume := filepath.Join(t.TempDir(), "image"), t.TempDir()
	out, err := exec.Command("sh", "-c", `truncate -s 128M "$0" && mkfs.$1 -q "$0" >&2 && losetup --find --show "$0"`, image, system).Output()
	if err != nil {
		t.Skip("there is no loop device, or no mkfs:", err)
	}
	device := strings.TrimSpace(string(out))
	defer exec.Command("losetup", "--detach", device).Run()
	mounted := func() string {
		if err := exec.Command("mount", device, volume).Run(); err != nil {
			t.Skip("nothing can be mounted:", err)
		}
		defer exec.Command("umount", volume).Run()
		first, err := settingOf(volume)
		must(t, err)
		if again, _ := settingOf(volume); again != first {
			t.Errorf("under one mount it is %q, and then %q", first, again)
		}
		return first
	}
	if first, second := mounted(), mounted(); first == second {
		t.Errorf("it is %q under both mounts", first)
	}
}

func TestAFolderOnADiskIsRefusedIfTheVolumesMountCannotBeSeen(t *testing.T) {
	const noDevice = "/proc"
	if outsideTheVolume("/", noDevice) == nil {
		t.Error("the root is taken, though in a container it may be rolled back")
	}
	must(t, outsideTheVolume("/dev/shm", noDevice))
}
