package datadir

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tenure/verify/known"
)

// The mount looks the same throughout, as it does on ZFS, overlayfs or NFS.
func TestASyncMarkerDoesNotVouchForAVolumeThatHasRunElsewhereAndBeenPutBack(t *testing.T) {
	bug := known.Bug(t, "sync-marker-is-fooled")
	v, m := &volume{t: t, fs: vfs.NewCrashableMem()}, newMachine()
	v.run(m, func(dir *Dir) { must(t, dir.Found(writeState(1, 1, 1))); v.promise(dir) })
	before := v.image()
	v.run(newMachine(), v.promise)
	if v.fs = before; v.run(m, nil) {
		bug.Errorf("it is sure of a disk that has forgotten a promise")
	}
}
