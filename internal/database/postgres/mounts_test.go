//go:build linux

package postgres

import (
	"os"
	"testing"

	"tenure/verify/known"
)

// The volume is not in /etc/fstab, and the directory that it is mounted over is the user's own.
func TestDataOnAVolumeThatAScriptHasYetToMountIsNotBlank(t *testing.T) {
	bug, volume := known.Bug(t, "unmounted-volume-is-blank"), t.TempDir()+"/volume"
	do := func(err error) {
		if t.Helper(); err != nil {
			t.Fatal(err)
		}
	}
	d := &driver{server: &server{dir: volume + "/data"}}
	do(os.MkdirAll(d.server.dir+"/global", 0o700))
	do(os.WriteFile(d.server.dir+"/global/pg_control", []byte("some data"), 0o600))
	if d.IsBlank() {
		t.Fatal("it is blank with its volume mounted")
	}
	do(os.Rename(volume, volume+"-unmounted"))
	do(os.Mkdir(volume, 0o700))
	if d.IsBlank() {
		bug.Errorf("it would answer for its quorum as an empty replica")
	}
}
