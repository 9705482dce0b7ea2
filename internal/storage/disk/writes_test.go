package disk

import (
	"errors"
	"log/slog"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

func TestAFailedWriteAtWhichPebbleWouldPanicStopsTheServerWithItsReason(t *testing.T) {
	for name, fails := range map[string]func(errorfs.Op) bool{
		"the directory's sync": func(op errorfs.Op) bool { return op.Kind == errorfs.OpFileSync && op.Path == "db" },
		"a new write-ahead file": func(op errorfs.Op) bool {
			return (op.Kind == errorfs.OpCreate || op.Kind == errorfs.OpReuseForWrite) && strings.HasSuffix(op.Path, writeAheadExt)
		},
		"a file of values": func(op errorfs.Op) bool {
			return op.Kind.ReadOrWrite() == errorfs.OpIsWrite && op.Kind != errorfs.OpCreate && strings.HasSuffix(op.Path, valuesExt)
		},
	} {
		var failing atomic.Bool
		fs := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
			if failing.Load() && fails(op) {
				return syscall.EIO
			}
			return nil
		}))
		ended := make(chan error)
		d := Disk{FS: fs, Log: slog.New(slog.DiscardHandler), Fatal: func(err error) { ended <- err; select {} }}
		o := new(pebble.Options)
		o.Experimental.ValueSeparationPolicy = func() pebble.ValueSeparationPolicy {
			return pebble.ValueSeparationPolicy{Enabled: true, MinimumSize: 1, MaxBlobReferenceDepth: 10, TargetGarbageRatio: 1}
		}
		db, err := d.OpenPebble("db", o)
		if err != nil {
			t.Fatal(err)
		}
		failing.Store(true)
		go func() { ended <- errors.Join(db.Set([]byte("k"), make([]byte, 2000), nil), db.Flush()) }()
		if err := <-ended; !errors.Is(err, syscall.EIO) {
			t.Errorf("%s failed, and the server is told %v", name, err)
		}
	}
}
