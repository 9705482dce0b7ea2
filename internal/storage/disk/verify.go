package disk

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/objstorage"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/sstable/blob"
	"github.com/cockroachdb/pebble/v2/sstable/block"
	"github.com/cockroachdb/pebble/v2/sstable/colblk"
	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	tableExt  = ".sst"
	valuesExt = ".blob"
)

// Immutable reports whether a file of Pebble's is one of those that hold the data and never change.
func Immutable(path string) bool {
	return filepath.Ext(path) == tableExt || filepath.Ext(path) == valuesExt
}

// LiveFiles names the Immutable files that a database uses. Nothing may be changing it.
func LiveFiles(db *pebble.DB) (names []string) {
	version := db.DebugCurrentVersion()
	for _, level := range version.Levels {
		for table := range level.All() {
			names = append(names, table.TableBacking.DiskFileNum.String()+tableExt)
		}
	}
	for values := range version.BlobFiles.All() {
		names = append(names, values.Physical.FileNum.String()+valuesExt)
	}
	return names
}

// Verify checks every block of an Immutable file against its checksum. It passes any other file.
func (d Disk) Verify(path string) error {
	if !Immutable(path) {
		return nil
	}
	f, err := d.FS.Open(path)
	if err != nil {
		return err
	}
	defer f.Close()
	verify := verifyTable
	if filepath.Ext(path) == valuesExt {
		verify = verifyValues
	}
	if err := verify(&readAhead{File: f}); err != nil {
		return Judge(fmt.Errorf("%s: %w", path, err))
	}
	return nil
}

// readAhead serves a run of small reads from one large one. A call for each block of 4 KB would be most of the cost of verifying.
type readAhead struct {
	vfs.File
	window []byte
	from   int64
}

func (r *readAhead) ReadAt(p []byte, offset int64) (int, error) {
	const windowBytes = 256 << 10
	if len(p) > windowBytes {
		return r.File.ReadAt(p, offset)
	}
	if offset < r.from || offset+int64(len(p)) > r.from+int64(len(r.window)) {
		r.window = slices.Grow(r.window[:0], windowBytes)
		n, _ := r.File.ReadAt(r.window[:windowBytes], offset)
		r.window, r.from = r.window[:n], offset
	}
	if rest := r.window[offset-r.from:]; len(rest) >= len(p) {
		return copy(p, rest), nil
	}
	return r.File.ReadAt(p, offset) // Reading only the bytes that were asked for shows whether the fault is in them.
}

// A borrowed file is one that Pebble's readers must not close.
type borrowed struct{ vfs.File }

func (borrowed) Close() error { return nil }

func readable(f vfs.File) (objstorage.Readable, error) { return sstable.NewSimpleReadable(borrowed{f}) }

func openTable(f vfs.File) (*sstable.Reader, error) {
	file, err := readable(f)
	if err != nil {
		return nil, err
	}
	var o pebble.Options
	o.EnsureDefaults()
	return sstable.NewReader(context.Background(), file, o.MakeReaderOptions())
}

func verifyTable(f vfs.File) error {
	table, err := openTable(f)
	if err != nil {
		return err
	}
	return errors.Join(table.ValidateBlockChecksums(), table.Close())
}

func openValues(f vfs.File) (*blob.FileReader, error) {
	file, err := readable(f)
	if err != nil {
		return nil, err
	}
	return blob.NewFileReader(context.Background(), file, blob.FileReaderOptions{})
}

// verifyValues reads the index of a file of values for itself, since Pebble has no call that walks
// one. After a header of four bytes, the index's second column has each block's offset, and the end.
func verifyValues(f vfs.File) error {
	const headerSize, offsetColumn = 4, 1
	values, err := openValues(f)
	if err != nil {
		return err
	}
	var buffers block.BufferPool
	buffers.Init(2)
	defer buffers.Release()
	ctx, env := context.Background(), block.ReadEnv{BufferPool: &buffers}
	index, err := values.ReadIndexBlock(ctx, env, nil)
	if err != nil {
		return err
	}
	defer index.Release()
	columns := colblk.DecodeBlock(index.BlockData(), headerSize)
	offsets := colblk.DecodeColumn(&columns, offsetColumn, columns.Rows()+1, colblk.DataTypeUint, colblk.DecodeUnsafeUints)
	for i := range columns.Rows() {
		at := block.Handle{Offset: offsets.At(i), Length: offsets.At(i+1) - offsets.At(i) - block.TrailerLen}
		b, err := values.ReadValueBlock(ctx, env, nil, at)
		if err != nil {
			return err
		}
		b.Release()
	}
	return nil
}
