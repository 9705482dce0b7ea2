package disk_test

import (
	"testing"

	"google.golang.org/protobuf/types/known/wrapperspb"

	"tenure/internal/storage/disk"
	"tenure/internal/storage/disk/disktest"
)

func TestACrashWhileAFileIsReplacedLeavesTheOldOneOrTheNew(t *testing.T) {
	crashes := disktest.Crashes(func(d disk.Disk, acknowledge func()) {
		for version := range int64(3) {
			disktest.Must(t, d.WriteMessage("file", wrapperspb.Int64(1+version)))
			acknowledge()
		}
	})
	for _, c := range crashes {
		version := new(wrapperspb.Int64Value)
		err := c.ReadMessage("file", version)
		if c.Acknowledged > 0 && (err != nil || version.Value < int64(c.Acknowledged)) {
			t.Errorf("%s: version %d had been written, and %d is left: %v", c.Name, c.Acknowledged, version.Value, err)
		}
	}
}
