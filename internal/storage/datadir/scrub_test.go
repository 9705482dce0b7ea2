package datadir

import (
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tenure/internal/storage/disk/disktest"
)

func TestAScrubFindsRotAndQuarantinesNothing(t *testing.T) {
	for name, c := range map[string]struct {
		befall func(mem *vfs.MemFS, values string)
		rot    bool
	}{
		"nothing": {func(*vfs.MemFS, string) {}, false},
		"a file that is still being written": {func(mem *vfs.MemFS, _ string) {
			f, err := mem.Create("dir/data/state/999999.sst", vfs.WriteCategoryUnspecified)
			must(t, err)
			must(t, f.Close())
		}, false},
		"a flipped bit": {func(mem *vfs.MemFS, values string) {
			data, err := mem.UnsafeGetFileDataBuffer(values)
			must(t, err)
			data[len(data)/2] ^= 1
		}, true},
		"a missing file": {func(mem *vfs.MemFS, values string) { must(t, mem.Remove(values)) }, true},
	} {
		mem := vfs.NewMem()
		dir := member(t, disktest.On(mem), "dir")
		must(t, dir.Store().Flush())
		values := ""
		for _, path := range disktest.Files(t, mem, "dir/data/state") {
			if strings.HasSuffix(path, ".blob") {
				values = path
			}
		}
		c.befall(mem, values)
		err := dir.scrubFiles(func(time.Duration) bool { return true })
		if err == nil && strings.Contains(name, "missing") {
			err = dir.scrubCheckpoint("")
		}
		// A snapshot's source finds the same, and must keep its vote too.
		_ = dir.Verify(values)
		if isRot(err) != c.rot || dir.Quarantined() != "" {
			t.Errorf("%s: the scrub gave %v, and the verdict is %q", name, err, dir.Quarantined())
		}
		_ = dir.Close()
	}
}
