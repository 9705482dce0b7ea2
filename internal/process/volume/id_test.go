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
