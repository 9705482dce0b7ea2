package disk

import (
	"log/slog"
	"os"
	"os/exec"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestOnXFSAHintToWriteBackIsNoSync(t *testing.T) {
	const mounted = "DISK_TEST_XFS"
	if dir := os.Getenv(mounted); dir != "" {
		f, err := Real(slog.Default()).FS.Create(dir+"/file", vfs.WriteCategoryUnspecified)
		if err != nil {
			t.Fatal(err)
		}
		defer f.Close()
		n, err := f.Write(make([]byte, WritebackBytes))
		if err != nil {
			t.Fatal(err)
		}
		if fullSync, err := f.SyncTo(int64(n)); fullSync || err != nil {
			t.Errorf("the hint was a sync: %v (%v)", fullSync, err)
		}
		return
	}
	// The mount is in a namespace of its own, and so ends with the process.
	const script = `truncate -s 300M image && mkfs.xfs -q image && mkdir xfs && mount -o loop image xfs || exit 77; exec "$@"`
	self, err := os.Executable()
	if err != nil {
		t.Fatal(err)
	}
	cmd := exec.Command("sh", "-c", script, "sh", self, "-test.run=^"+t.Name()+"$")
	cmd.Dir, cmd.Env = t.TempDir(), append(os.Environ(), mounted+"=xfs")
	cmd.SysProcAttr = &syscall.SysProcAttr{Unshareflags: syscall.CLONE_NEWNS}
	if out, err := cmd.CombinedOutput(); cmd.ProcessState == nil || cmd.ProcessState.ExitCode() == 77 {
		t.Skipf("this needs root, a loop device and xfsprogs: %v: %s", err, out)
	} else if err != nil {
		t.Errorf("%v: %s", err, out)
	}
}
