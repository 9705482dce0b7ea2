package postgres

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"os"
	"slices"
	"unsafe"
)

// This file reads WAL as recovery does. A segment is a file of pages, and records run on from page to page, each padded to 8 bytes:
//
//	page     magic:2 flags:2 timeline:4 address:8 remaining:4 :4, and if it is a segment's first, system:8 segment size:4 page size:4
//	record   length:4 xid:4 previous:8 info:1 manager:1 :2 checksum:4 data

type pageHeader struct {
	_, flags     uint16
	_            uint32
	address      uint64
	remaining, _ uint32
}

const (
	continuesRecord = 1 << iota // The page begins with the rest of a record.
	_
	_
	abandonsRecord // It would have, but that record was torn and has been given up.
)

type segmentHeader struct {
	_                     pageHeader
	_                     uint64
	segmentSize, pageSize uint32
}

type recordHeader struct {
	length, _     uint32
	previous      uint64
	info, manager uint8
	_             uint16
	checksum      uint32
}

// decode is for the headers above, which the server writes as they are in its memory.
func decode[T any](from []byte) (header T) {
	copy(unsafe.Slice((*byte)(unsafe.Pointer(&header)), unsafe.Sizeof(header)), from)
	return header
}

// A record is one that has been read whole. The zero one stands for none.
type record struct {
	start, end uint64
	recordHeader
}

var (
	errNoRecord  = errors.New("the WAL has no sound record there")
	errAbandoned = errors.New("the record has been given up")

	castagnoli = crc32.MakeTable(crc32.Castagnoli)
)

// A walReader reads the WAL of one timeline and its ancestors. A file that cannot be read is an error, and never the end.
type walReader struct {
	dir      string
	timeline uint32
	endings  []ending

	segmentSize uint64
	at          uint64 // The next byte.
	page        []byte
	pageAt      uint64
	segment     *os.File
	segmentAt   uint64
	oldestAt    uint64 // Where the oldest segment begins.
}

func (s *server) readWAL(timeline uint32, h history) (*walReader, error) {
	r := &walReader{dir: s.path("pg_wal"), timeline: timeline, endings: h.endings()}
	files, err := os.ReadDir(r.dir)
	for _, file := range files {
		if _, isSegment := segmentsTimeline(file.Name()); !isSegment {
			continue
		}
		f, err := os.Open(r.dir + "/" + file.Name())
		if errors.Is(err, fs.ErrNotExist) { // It has just been recycled.
			continue
		} else if err != nil {
			return nil, err
		}
		first := make([]byte, unsafe.Sizeof(segmentHeader{}))
		_, err = f.ReadAt(first, 0)
		f.Close()
		if sizes := decode[segmentHeader](first); err == nil && sizes.pageSize > uint32(len(first)) && sizes.pageSize < sizes.segmentSize {
			r.segmentSize, r.page, r.oldestAt = uint64(sizes.segmentSize), make([]byte, sizes.pageSize), decode[pageHeader](first).address
			return r, nil
		}
	}
	return nil, errors.Join(fmt.Errorf("%s has no WAL", r.dir), err)
}

func segmentsTimeline(name string) (timeline uint32, isSegment bool) {
	var high, low uint32
	_, err := fmt.Sscanf(name, "%8X%8X%8X\n", &timeline, &high, &low)
	return timeline, err == nil
}

func (r *walReader) close() { r.segment.Close() } // It was only read, and may be nil.

// timelineOf returns the timeline on which a record was written.
func (r *walReader) timelineOf(written record) uint32 {
	for _, e := range r.endings {
		if written.start < e.offset {
			return e.timeline
		}
	}
	return r.timeline
}

// last follows the records from a known one, and returns the last that it has reached, even with an error.
func (r *walReader) last(ctx context.Context, known record) (record, error) {
	for r.pageAt = 0; ctx.Err() == nil; {
		next, err := r.record(known.end)
		if err == errNoRecord || err == nil && next.previous != known.start {
			return known, nil
		} else if err != nil {
			return known, err
		}
		known = next
	}
	return known, context.Cause(ctx)
}

// record reads the one that begins at an offset, or just after the page's header there.
func (r *walReader) record(at uint64) (found record, err error) {
	for r.at, err = at, errAbandoned; err == errAbandoned; {
		found, err = r.next()
	}
	return found, err
}

func (r *walReader) next() (found record, err error) {
	rest, err := r.restOfPage(0)
	if err != nil {
		return found, err
	}
	var header [unsafe.Sizeof(recordHeader{})]byte
	var sum uint32
	start, length := r.at, decode[recordHeader](rest).length
	if length < uint32(len(header)) {
		return found, errNoRecord
	}
	for read := uint32(0); read < length; {
		if rest, err = r.restOfPage(length - read); err != nil {
			return found, err
		}
		rest = rest[:min(uint32(len(rest)), length-read)]
		sum = crc32.Update(sum, castagnoli, rest[copy(header[min(int(read), len(header)):], rest):])
		read += uint32(len(rest))
		r.at += uint64(len(rest))
	}
	found = record{start: start, recordHeader: decode[recordHeader](header[:])}
	if crc32.Update(sum, castagnoli, header[:unsafe.Offsetof(found.recordHeader.checksum)]) != found.checksum {
		return record{}, errNoRecord
	}
	unit := uint64(binary.Size(r.at))
	if found.endsSegment() {
		unit = r.segmentSize
	}
	found.end = (r.at + unit - 1) / unit * unit
	return found, nil
}

func (h recordHeader) endsSegment() bool {
	const kind, switchSegment = 0xF0, 0x40
	return h.manager == 0 && h.info&kind == switchSegment
}

// restOfPage returns the bytes from r.at on. At the start of a page it passes over the header, which must expect that much of a record.
func (r *walReader) restOfPage(remaining uint32) ([]byte, error) {
	within := r.at % uint64(len(r.page))
	if err := r.load(r.at - within); err != nil || within != 0 {
		return r.page[within:], err
	}
	switch page := decode[pageHeader](r.page); {
	case remaining > 0 && page.flags&abandonsRecord != 0:
		return nil, errAbandoned
	case (page.flags&continuesRecord != 0) != (remaining > 0), remaining > 0 && page.remaining != remaining:
		return nil, errNoRecord
	case r.at%r.segmentSize == 0:
		within = uint64(unsafe.Sizeof(segmentHeader{}))
	default:
		within = uint64(unsafe.Sizeof(page))
	}
	r.at += within
	return r.page[within:], nil
}

func (r *walReader) load(address uint64) error {
	if address == r.pageAt && address != 0 {
		return nil
	}
	r.pageAt = 0
	if from := address - address%r.segmentSize; r.segment == nil || from != r.segmentAt {
		if err := r.open(from); err != nil {
			return err
		}
	}
	_, err := r.segment.ReadAt(r.page, int64(address-r.segmentAt))
	if err == io.EOF || err == nil && decode[pageHeader](r.page).address != address {
		return errNoRecord // The page is new, or is left from a segment that has been recycled.
	} else if err == nil {
		r.pageAt = address
	}
	return err
}

// open takes the latest timeline that has the segment, of those that had begun by its end.
func (r *walReader) open(from uint64) error {
	timelines := []uint32{}
	for _, e := range append(slices.Clip(r.endings), ending{timeline: r.timeline}) {
		if timelines = append(timelines, e.timeline); e.offset >= from+r.segmentSize {
			break
		}
	}
	for _, timeline := range slices.Backward(timelines) {
		f, err := os.Open(fmt.Sprintf("%s/%08X%08X%08X", r.dir, timeline, from>>32, uint64(uint32(from))/r.segmentSize))
		if !errors.Is(err, fs.ErrNotExist) {
			r.close()
			r.segment, r.segmentAt = f, from
			return err
		}
	}
	return errNoRecord
}
