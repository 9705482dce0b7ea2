package disk

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/batchrepr"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
)

const writeAheadExt = ".log"

// A Sifted is a key that was once set, which may since have been set again or deleted.
type Sifted struct {
	Key, Value []byte // Good only during the call that they are passed to.
	// Order rises with each change to the database.
	Order uint64
}

// Sift passes to use whatever can still be read in the files of a database that keeps no values apart, in no order.
// Pebble opens a database whole or not at all; this needs no manifest, and passes over whatever is damaged.
// It may leave out keys before the first of the starts, and reads on from each, so damage at one does not hide the next.
// If the system refuses to read some file it still sifts the others, and then returns that error.
func (d Disk) Sift(dir string, starts [][]byte, use func(Sifted)) error {
	names, err := d.FS.List(dir)
	if err != nil {
		return Judge(err)
	}
	var refused error
	for _, name := range names {
		err := d.siftFile(d.FS.PathJoin(dir, name), starts, use)
		if err != nil && !errors.Is(Judge(err), ErrCorrupt) {
			refused = errors.Join(refused, fmt.Errorf("%s: %w", name, err))
		}
	}
	return refused
}

func (d Disk) siftFile(path string, starts [][]byte, use func(Sifted)) error {
	ext := filepath.Ext(path)
	if ext != tableExt && ext != writeAheadExt {
		return nil
	}
	f, err := d.FS.Open(path)
	if err != nil {
		return err
	}
	defer f.Close()
	if ext == tableExt {
		return siftTable(f, starts, use)
	}
	number, err := strconv.ParseUint(strings.TrimSuffix(d.FS.PathBase(path), ext), 10, 64)
	if err != nil {
		return err
	}
	return siftWriteAhead(f, uint32(number), use)
}

// LastWriteAhead returns the bytes of a database's newest write-ahead file, the only one whose end Pebble lets be damaged.
func (d Disk) LastWriteAhead(dir string) ([]byte, error) {
	names, err := d.FS.List(dir)
	names = slices.DeleteFunc(names, func(name string) bool { return filepath.Ext(name) != writeAheadExt })
	if len(names) == 0 {
		return nil, Judge(err)
	}
	byNumber := func(a, b string) int { return cmp.Or(len(a)-len(b), strings.Compare(a, b)) }
	f, err := d.FS.Open(d.FS.PathJoin(dir, slices.MaxFunc(names, byNumber)))
	if err != nil {
		return nil, Judge(err)
	}
	defer f.Close()
	content, err := io.ReadAll(f)
	return content, Judge(err)
}

func siftTable(f vfs.File, starts [][]byte, use func(Sifted)) error {
	table, err := openTable(f)
	if err != nil {
		return err
	}
	defer table.Close()
	for _, start := range starts {
		if err = siftTableFrom(table, start, use); !errors.Is(Judge(err), ErrCorrupt) && BadSector(err) == "" {
			break
		}
	}
	return err
}

func siftTableFrom(table *sstable.Reader, start []byte, use func(Sifted)) error {
	it, err := table.NewPointIter(context.Background(), sstable.IterOptions{
		ReaderProvider: sstable.MakeTrivialReaderProvider(table), BlobContext: sstable.AssertNoBlobHandles,
	})
	if err != nil {
		return err
	}
	defer it.Close()
	for kv := it.SeekGE(start, 0); kv != nil; kv = it.Next() {
		if kind := kv.Kind(); kind != pebble.InternalKeyKindSet && kind != pebble.InternalKeyKindSetWithDelete {
			continue
		}
		value, _, err := kv.Value(nil)
		if err != nil {
			return err
		}
		use(Sifted{kv.K.UserKey, value, uint64(kv.SeqNum())})
	}
	return it.Error()
}

// A write-ahead file is blocks of chunks, which no chunk crosses, and a batch is one chunk or several. Numbers are little-endian.
//
//	checksum (4) | size (2) | kind (1) | file's number (4) | synced offset (8) | payload
//
// Pebble's own reader ends at the first bad chunk, though the file may hold hours of writes after it.
const (
	blockSize       = 32 << 10
	chunkHeaderSize = 19

	wholeChunk, firstChunk, middleChunk, lastChunk = 9, 10, 11, 12
)

func siftWriteAhead(f vfs.File, number uint32, use func(Sifted)) (refused error) {
	info, err := f.Stat()
	if err != nil {
		return err
	}
	var batch []byte // Nil unless every chunk so far of a batch was good.
	block := make([]byte, blockSize)
	for at := int64(0); at < info.Size(); at += blockSize {
		n, err := f.ReadAt(block, at)
		for rest := block[:n]; len(rest) >= chunkHeaderSize; {
			var kind byte
			var payload []byte
			kind, payload, rest = nextChunk(rest, number)
			switch {
			case kind == wholeChunk, kind == firstChunk:
				batch = append([]byte{}, payload...)
			case (kind == middleChunk || kind == lastChunk) && batch != nil:
				batch = append(batch, payload...)
			default:
				batch = nil
			}
			if kind == wholeChunk || kind == lastChunk {
				siftBatch(batch, use)
				batch = nil
			}
		}
		if err != nil && !errors.Is(err, io.EOF) { // A bad sector costs the rest of its block, and no more.
			batch, refused = nil, err
		}
	}
	return refused
}

// nextChunk returns a kind of zero for a chunk that is damaged, or is left from when the file had an earlier number. It never searches for the start
// of a chunk, because a caller's value could be made to look like one. So a wrong size loses the rest of the block.
func nextChunk(block []byte, number uint32) (kind byte, payload, rest []byte) {
	le := binary.LittleEndian
	end := chunkHeaderSize + int(le.Uint16(block[4:]))
	if end > len(block) {
		return 0, nil, nil
	}
	sum := crc32.Checksum(block[6:end], castagnoli)
	if masked := (sum>>15 | sum<<17) + 0xa282ead8; le.Uint32(block) != masked || le.Uint32(block[7:]) != number {
		return 0, nil, block[end:]
	}
	return block[6], block[chunkHeaderSize:end], block[end:]
}

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

func siftBatch(batch []byte, use func(Sifted)) {
	header, ok := batchrepr.ReadHeader(batch)
	if !ok {
		return
	}
	changes := batchrepr.Read(batch)
	for order := uint64(header.SeqNum); ; order++ {
		kind, key, value, ok, _ := changes.Next()
		if !ok {
			return
		}
		if kind == pebble.InternalKeyKindSet {
			use(Sifted{key, value, order})
		}
	}
}
