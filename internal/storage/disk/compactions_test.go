package disk_test

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"tenure/internal/storage/disk/disktest"
)

// A turn that was lost would stop every later compaction, and nothing else would notice until writes stalled.
func TestCompactionsKeepGettingTheirTurn(t *testing.T) {
	db, err := disktest.On(vfs.NewMem()).OpenPebble("db", &pebble.Options{L0CompactionThreshold: 2, L0StopWritesThreshold: 1000})
	disktest.Must(t, err)
	for range 20 {
		for range 20 {
			disktest.Must(t, db.Set([]byte("key"), []byte("value"), pebble.NoSync))
			disktest.Must(t, db.Flush())
		}
		for end := time.Now().Add(10 * time.Second); db.Metrics().Levels[0].Sublevels > 2; time.Sleep(time.Millisecond) {
			if time.Now().After(end) {
				t.Fatalf("compactions have stopped:\n%v", db.Metrics())
			}
		}
	}
	disktest.Must(t, db.Close())
}
