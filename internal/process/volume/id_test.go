//go:build linux

package volume

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
)

// device makes the folder of a partition, as /sys has it, with one file.
func device(t *testing.T, file, content string) string {
	partition := filepath.Join(t.TempDir(), "disk", "partition")
	path := filepath.Join(partition, file)
	for _, folder := range []string{partition, filepath.Dir(path)} {
		if err := os.MkdirAll(folder, 0o700); err != nil {
			t.Fatal(err)
		}
	}
	if err := os.WriteFile(path, []byte(content), 0o600); err != nil {
		t.Fatal(err)
	}
	return partition
}

func TestAVolumeIsKnownByItsWorldWideIDAlone(t *testing.T) {
	original := idOf(device(t, "wwid", "eui.01\n"))
	for _, file := range []string{"wwid", "device/wwid", "../wwid", "../device/wwid"} {
		if same, other := idOf(device(t, file, "eui.01 \n")), idOf(device(t, file, "eui.02\n")); same != original || other == original || other == 0 {
			t.Errorf("by %s, volume %x is taken for %x, and its snapshot for %x", file, original, same, other)
		}
	}
	for file, content := range map[string]string{"wwid": "\n", "serial": "chosen at each attachment"} {
		if id := idOf(device(t, file, content)); id != 0 {
			t.Errorf("a %s of %q gives the id %x", file, content, id)
		}
	}
}

func TestAnEncryptedVolumeHasTheIDOfItsDiskAndOneOfLVMHasNone(t *testing.T) {
	disk := device(t, "../wwid", "eui.01\n")
	for uuid, want := range map[string]uint64{"CRYPT-LUKS2-0a-data\n": idOf(disk), "LVM-0a\n": 0} {
		mapped := device(t, "dm/uuid", uuid)
		if err := errors.Join(os.Mkdir(mapped+"/slaves", 0o700), os.Symlink(disk, mapped+"/slaves/nvme1n1p1")); err != nil {
			t.Fatal(err)
		}
		if got := idOf(mapped); got != want {
			t.Errorf("%q has the id %x, and not %x", uuid, got, want)
		}
	}
}

func TestAVolumeWithNoIDIsKnownByItsPlace(t *testing.T) {
	place := func(machine, uuid string, disks ...string) uint64 {
		mapped := device(t, "dm/uuid", uuid)
		err := os.Mkdir(mapped+"/slaves", 0o700)
		for i, id := range disks {
			err = errors.Join(err, os.Symlink(device(t, "../wwid", id), filepath.Join(mapped, "slaves", string(rune('a'+i)))))
		}
		if err != nil {
			t.Fatal(err)
		}
		return placeOf([]string{mapped}, machine)
	}
	original := place("m1", "LVM-0a", "eui.01", "eui.02")
	if place("m1", "LVM-0a", "eui.02", "eui.01") != original {
		t.Error("a reboot that renames the disks passes for a move")
	}
	for what, id := range map[string]uint64{
		"on another machine": place("m2", "LVM-0a", "eui.01", "eui.02"),
		"made by LVM":        place("m1", "LVM-0b", "eui.01", "eui.02"),
		"of the disks":       place("m1", "LVM-0a", "eui.03", "eui.04"),
	} {
		if id == original || id == 0 {
			t.Errorf("a snapshot %s passes for its original", what)
		}
	}
	if place("", "") != 0 {
		t.Error("a volume of which nothing shows has an id")
	}
}
