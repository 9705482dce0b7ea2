package disk

import (
	"bufio"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// OpenPebble opens a database with the given tuning, and with the format and the handling of
// failures that all of ours share.
func (d Disk) OpenPebble(dir string, o *pebble.Options) (*pebble.DB, error) {
	files := &pebbleFS{FS: d.FS, disk: d, dir: d.FS.PathJoin(dir)}
	o.FS = files
	o.MemTableSize = uint64(d.Shares().MemTable)
	o.Logger = pebbleLogger{d}
	o.FormatMajorVersion = pebble.FormatValueSeparation
	o.BytesPerSync = WritebackBytes
	o.TargetByteDeletionRate = deletionRate
	o.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.DBCompressionNone })
	turn := &compactions{}
	failed := func(err error) { d.backgroundError(turn, err) }
	o.AddEventListener(pebble.EventListener{
		DataCorruption:  func(info pebble.DataCorruptionInfo) { d.corrupt(fmt.Errorf("%s: %w", info.Path, info.Details)) },
		BackgroundError: failed,
		BlobFileRewriteBegin: func(info pebble.BlobFileRewriteInfo) {
			files.rewriting = d.FS.PathJoin(dir, info.Input.DiskFileNum.String()+valuesExt)
		},
		// Pebble tells nobody else that a rewrite has failed, and begins it again at once.
		BlobFileRewriteEnd: func(info pebble.BlobFileRewriteInfo) {
			if info.Err != nil && !errors.Is(info.Err, pebble.ErrCancelledCompaction) {
				failed(info.Err)
			}
		},
	})
	o.Experimental.CompactionScheduler = turn
	db, err := pebble.Open(dir, o)
	if err != nil {
		return nil, Judge(err)
	}
	files.opened.Store(true)
	if !o.ReadOnly {
		turn.Done()
	} else if err := d.checkValues(db, dir); err != nil {
		return nil, errors.Join(err, db.Close())
	}
	return db, nil
}

// checkValues notices that a file of values is missing or cut short. Pebble checks only its tables, and panics
// when it wants the file. Nothing may be changing the database.
func (d Disk) checkValues(db *pebble.DB, dir string) error {
	for values := range db.DebugCurrentVersion().BlobFiles.All() {
		path := d.FS.PathJoin(dir, values.Physical.FileNum.String()+valuesExt)
		info, err := d.FS.Stat(path)
		if err != nil {
			return Judge(err)
		}
		if uint64(info.Size()) != values.Physical.Size {
			return Corruptf("%s has %d bytes, and had %d", path, info.Size(), values.Physical.Size)
		}
	}
	return nil
}

const (
	// WritebackBytes is how much of a large file may be dirty before the kernel is told to start
	// writing it. What is left dirty goes out in a burst, with the log's next sync behind it.
	WritebackBytes = 512 << 10

	// deletionRate, in bytes a second, spreads out the freeing of blocks, which shares the file
	// system's journal with the log. Pebble goes faster if it falls behind.
	deletionRate = 256 << 20
)

// backgroundError stops the server where Pebble would retry a failed flush for ever. It does not stop for a bad sector: the same compaction would run
// first after every restart, so the server would never stay up.
func (d Disk) backgroundError(turn *compactions, err error) {
	switch {
	case pebble.IsCorruptionError(err) || errors.Is(err, ErrCorrupt):
		d.corrupt(err)
	case d.Unreadable != nil && BadSector(err) != "":
		d.Unreadable(err)
	default:
		d.fatal(err)
	}
	turn.failed.Store(true)
}

func (d Disk) corrupt(err error) {
	if d.Corrupt != nil {
		d.Corrupt(err)
	}
}

func (d Disk) fatal(err error) {
	if d.Fatal != nil {
		d.Fatal(err)
	}
	d.Log.Error("stopping: the disk failed", "err", err)
	os.Exit(1)
}

type pebbleLogger struct{ Disk }

func (l pebbleLogger) Infof(format string, args ...any) {
	l.Log.Debug("pebble", "says", fmt.Sprintf(format, args...))
}

func (l pebbleLogger) Errorf(format string, args ...any) {
	l.Log.Warn("pebble", "says", fmt.Sprintf(format, args...))
}

// Fatalf is how Pebble reports a failed sync. If it returned, the write would be acknowledged.
func (l pebbleLogger) Fatalf(format string, args ...any) { l.fatal(fmt.Errorf(format, args...)) }

// A pebbleFS is the file system as Pebble sees it. It makes up for things that Pebble leaves out.
type pebbleFS struct {
	vfs.FS
	disk   Disk
	dir    string
	opened atomic.Bool
	// The file of values that is being rewritten without its garbage. Only the one running compaction uses this.
	rewriting string
}

const rewriteCategory = "pebble-blob-file-rewrite"

// Create syncs the directory before it creates a marker. A marker names the manifest that Pebble has
// just created, and Pebble syncs the two names together: a file system that kept only the second
// would leave a database that cannot be opened.
//
// It also verifies a file of values that is about to be rewritten. This is the one moment at which a rewrite holds no lock, and can
// still fail: Pebble panics at damage that it meets later, and picks the same file at every start.
func (p *pebbleFS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if category == rewriteCategory {
		if err := p.disk.Verify(p.rewriting); err != nil {
			return nil, Judge(err)
		}
	}
	if strings.HasPrefix(p.PathBase(path), "marker.") {
		if err := p.disk.SyncDir(p.PathDir(path)); err != nil {
			return nil, err
		}
	}
	f, err := p.FS.Create(path, category)
	if ext := filepath.Ext(path); err == nil && (ext == tableExt || ext == valuesExt) {
		f = gatheredFile{f, bufio.NewWriterSize(f, gatheredBytes)}
	}
	return p.watch(path, f, err)
}

// Open checks that a file of values is there and has a whole footer. Pebble panics if it finds out for
// itself, and the server would then die at every start, without ever setting its data aside.
func (p *pebbleFS) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	f, err := p.FS.Open(path, options...)
	if err == nil && filepath.Ext(path) == tableExt {
		return pacedTable{f}, nil
	} else if filepath.Ext(path) != valuesExt {
		return f, err
	}
	if err == nil {
		if _, err = openValues(f); err == nil {
			return valuesFile{f, &p.disk}, nil
		}
		f.Close()
	}
	if errors.Is(Judge(err), ErrCorrupt) {
		err = Corruptf("%s: %v", path, err) // Only the error's text is kept, since Pebble would panic at the error itself.
		p.disk.corrupt(err)
	}
	return nil, err
}

// A pacedTable pauses after a read that fails. Pebble reads each table's figures once it has opened, and begins again
// at once for as long as one cannot be read, which would take a core until the state had been replaced.
type pacedTable struct{ vfs.File }

func (t pacedTable) ReadAt(p []byte, offset int64) (int, error) {
	n, err := t.File.ReadAt(p, offset)
	if BadSector(err) != "" {
		time.Sleep(10 * time.Millisecond) // No more, since Close waits for a round of all the tables.
	}
	return n, err
}
