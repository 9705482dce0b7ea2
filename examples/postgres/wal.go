//go:build linux

package main

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
)

// This file finds the end of the WAL as recovery would, for a server that cannot be asked. A segment is a row of pages,
// each with a header, and records run on from page to page:
//
//	page     magic:2 flags:2 timeline:4 address:8 remaining:4 :4, and 16 bytes more if it is a segment's first
//	record   length:4 xid:4 previous:8 info:1 manager:1 :2 crc:4 data, padded to 8 bytes
const (
	pageSize, pageHeader, firstPageHeader, recordHeader = 8192, 24, 40, 24

	continues  = 0x1 // The page begins with the rest of a record.
	overwrites = 0x8 // It would have, but that record was torn and has been given up.

	switchInfo = 0x40 // A record of manager zero, which leaves the rest of its segment unused.
)

var (
	errEndOfWAL    = errors.New("there is no record")
	errOverwritten = errors.New("the record has been given up")

	castagnoli = crc32.MakeTable(crc32.Castagnoli)
	native     = binary.NativeEndian
)

// A walReader goes forward through the WAL of a history.
type walReader struct {
	history     history
	segmentSize lsn
	at          lsn    // The next byte.
	unread      uint32 // What is left of the record that it is in.

	segment  *os.File
	from     lsn // Where that begins.
	timeline int // Its timeline. No later segment is of an earlier one.
	page     [pageSize]byte
}

// readEnd is the end of the last whole record. A file that cannot be read is an error, and never the end.
// Only a server that is not running, and has no shadows, is sure to have nothing more.
func readEnd(h history) (end, segmentSize lsn, err error) {
	c, err := readControl()
	if err != nil {
		return 0, 0, err
	}
	if exists(labelFile) {
		return 0, 0, errors.New("recovery has not begun")
	}
	if segmentSize, err = readSegmentSize(); err != nil {
		return 0, 0, err
	}
	r := &walReader{history: h, segmentSize: segmentSize, at: c.Checkpoint, timeline: 1}
	defer func() { r.segment.Close() }()
	if err := r.load(r.at - r.at%pageSize); err != nil {
		return 0, 0, fmt.Errorf("read the last checkpoint: %w", err)
	}
	for previous := lsn(0); ; {
		start, err := r.record(previous)
		switch {
		case err == nil:
			previous, end = start, r.at
		case err == errOverwritten:
		case err == errEndOfWAL && end != 0:
			return end, r.segmentSize, nil
		default:
			return 0, 0, fmt.Errorf("read the WAL at %X/%X: %w", r.at>>32, uint32(r.at), err)
		}
	}
}

func segments() []string {
	names, _ := filepath.Glob(walDir + "/" + strings.Repeat("[0-9A-F]", 24)) // The pattern is well formed.
	return names
}

// readSegmentSize asks the last segment, since a restartpoint may be removing the first.
func readSegmentSize() (lsn, error) {
	names := segments()
	if len(names) == 0 {
		return 0, errors.New("there is no WAL")
	}
	info, err := os.Stat(slices.Max(names))
	if err != nil {
		return 0, err
	}
	return max(lsn(info.Size()), pageSize), nil
}

// fallsShort reports whether a WAL that has reached all of h, and ends there, lacks a whole record that it once had.
// WAL is flushed and sent up to the end of a record or of a page, so only at a page's end can that have been within one.
func fallsShort(h history, end, had lsn) (bool, error) {
	if end >= had || had%pageSize != 0 {
		return end < had, nil
	}
	size, err := readSegmentSize()
	if err != nil {
		return false, err
	}
	r := &walReader{history: h, segmentSize: size, at: end, timeline: h.timeline()}
	defer func() { r.segment.Close() }()
	if err = r.load(end - end%pageSize); err == nil {
		_, err = r.record(0)
	}
	if err != nil && err != errEndOfWAL && err != errOverwritten {
		return false, err
	}
	switch {
	case r.at != had || r.unread == 0:
		return r.at <= had, nil
	case had-end > pageSize:
		return false, nil // Each further page has said how much was left of it.
	}
	// It is all on one page, so it may be a whole record whose length has been damaged.
	r.at = end
	if err := r.load(had - pageSize); err != nil {
		return false, err
	}
	if end%pageSize == 0 {
		if err := r.turnPage(0); err != nil {
			return false, err
		}
	}
	return !beginsRecord(r.page[r.at%pageSize:], r.at), nil
}

// lastRecordEnd is the end of the last whole record in a primary's WAL, as far as that has been flushed or sent. It is
// given the end of an earlier one, and returns no less.
func lastRecordEnd(h history, end, flushed lsn) (lsn, error) {
	if flushed <= end || flushed%pageSize != 0 { // See fallsShort.
		return max(end, flushed), nil
	}
	size, err := readSegmentSize()
	if err != nil {
		return 0, err
	}
	r := &walReader{history: h, segmentSize: size, at: end, timeline: h.timeline()}
	defer func() { r.segment.Close() }()
	for err = r.load(end - end%pageSize); err == nil || err == errOverwritten; {
		if _, err = r.record(0); err == nil && r.at <= flushed {
			end = r.at
		}
		if r.at > flushed || r.at == flushed && (err == nil || err == errEndOfWAL && r.unread > 0) {
			return end, nil
		}
	}
	return 0, fmt.Errorf("read the WAL at %X/%X: %w", r.at>>32, uint32(r.at), err)
}

// beginsRecord reports whether some bytes could be the first of a record at that place. Its checksum is of no use without the
// rest. But it points back to the record before, and its data begins with a header for each part, whose lengths add up to its own.
// This is PostgreSQL 15's DecodeXLogRecord.
func beginsRecord(b []byte, start lsn) bool {
	const (
		longestRecord = 1 << 31 // With the rest of a segment that it has switched from.

		lastBlock, topLevelXID, origin, longData, shortData = 32, 252, 253, 254, 255 // What a header is of.
		hasImage, sameRelation                              = 0x10, 0x80             // A block's flags.
		hasHole, compressed                                 = 0x01, 0x1C             // An image's.
	)
	if len(b) < recordHeader {
		return true
	}
	length, previous := int64(native.Uint32(b)), lsn(native.Uint64(b[8:]))
	if previous == 0 || previous >= start || start-previous > longestRecord {
		return false
	}
	at, data := int64(recordHeader), int64(0)
	// take passes over a field, and is its value if that is of up to four bytes and is all there.
	take := func(size int64) int64 {
		at += size
		if at > int64(len(b)) {
			return 0
		}
		switch field := b[at-size:]; size {
		case 1:
			return int64(field[0])
		case 2:
			return int64(native.Uint16(field))
		default:
			return int64(native.Uint32(field))
		}
	}
	for last := false; !last && at+data < length && at <= int64(len(b)); {
		switch part := take(1); {
		case part == shortData:
			data, last = data+take(1), true
		case part == longData:
			data, last = data+take(4), true
		case part == origin:
			take(2)
		case part == topLevelXID:
			take(4)
		case part > lastBlock:
			return false
		default:
			flags := take(1)
			data += take(2)
			if flags&hasImage != 0 {
				data += take(2)
				take(2)
				if image := take(1); image&hasHole != 0 && image&compressed != 0 {
					take(2)
				}
			}
			if flags&sameRelation == 0 {
				take(12)
			}
			take(4)
		}
	}
	return at > int64(len(b)) || at+data == length
}

// longestHole is how much WAL may be missing, with what follows still found. Every seal reads that much in vain.
const longestHole = 1 << 20

// goesOnAfter reports whether a whole record lies beyond the end of a WAL that has reached all of h. Recovery takes
// the first bad record for the end. But WAL is written in order, so one that a good record follows was once good
// itself, and may have been acknowledged. What a recycled segment has left over points back to before the end.
func goesOnAfter(h history, end lsn) (bool, error) {
	size, err := readSegmentSize()
	if err != nil {
		return false, err
	}
	r := &walReader{history: h, segmentSize: size, timeline: h.timeline()}
	defer func() { r.segment.Close() }()
	for page, written := end-end%pageSize, end; page < written+longestHole; page += pageSize {
		if err := r.load(page); err == errEndOfWAL {
			continue
		} else if err != nil {
			return false, err
		}
		written = page
		for at := max(page+pageHeader, end); at+16 <= page+pageSize; at += 8 {
			if previous := lsn(native.Uint64(r.page[at-page+8:])); previous < end || previous >= at {
				continue
			}
			r.at = at
			if _, err := r.record(0); err != errEndOfWAL && err != errOverwritten {
				return err == nil, err
			}
			if err := r.load(page); err != nil {
				return false, err
			}
		}
	}
	return false, nil
}

// record passes over one, and returns where it began. The one before it is not known if previous is zero.
func (r *walReader) record(previous lsn) (start lsn, err error) {
	if r.at%pageSize == 0 {
		if err := r.turnPage(0); err != nil {
			return 0, err
		}
	}
	start = r.at
	length := native.Uint32(r.page[start%pageSize:])
	if length < recordHeader {
		return 0, errEndOfWAL
	}
	var header []byte
	var sum uint32
	for r.unread = length; r.unread > 0; {
		if r.at%pageSize == 0 {
			if err := r.turnPage(r.unread); err != nil {
				return 0, err
			}
		}
		part := r.page[r.at%pageSize:]
		part = part[:min(uint32(len(part)), r.unread)]
		ofHeader := min(len(part), recordHeader-len(header))
		header = append(header, part[:ofHeader]...)
		sum = crc32.Update(sum, castagnoli, part[ofHeader:])
		r.at += lsn(len(part))
		r.unread -= uint32(len(part))
	}
	if crc32.Update(sum, castagnoli, header[:20]) != native.Uint32(header[20:]) || previous != 0 && lsn(native.Uint64(header[8:])) != previous {
		return 0, errEndOfWAL
	}
	unit := lsn(8)
	if header[17] == 0 && header[16]&0xF0 == switchInfo {
		unit = r.segmentSize
	}
	r.at = (r.at + unit - 1) / unit * unit
	return start, nil
}

// turnPage passes over the header of a page, which must begin with that much of a record.
func (r *walReader) turnPage(remaining uint32) error {
	if err := r.load(r.at); err != nil {
		return err
	}
	flags := native.Uint16(r.page[2:])
	switch {
	case remaining > 0 && flags&overwrites != 0:
		return errOverwritten
	case (flags&continues != 0) != (remaining > 0), remaining > 0 && native.Uint32(r.page[16:]) != remaining:
		return errEndOfWAL
	case r.at%r.segmentSize == 0:
		r.at += firstPageHeader
	default:
		r.at += pageHeader
	}
	return nil
}

func (r *walReader) load(address lsn) error {
	if from := address - address%r.segmentSize; r.segment == nil || from != r.from {
		if err := r.open(from); err != nil {
			return err
		}
	}
	if _, err := r.segment.ReadAt(r.page[:], int64(address-r.from)); err != nil {
		return err
	}
	if lsn(native.Uint64(r.page[8:])) != address {
		return errEndOfWAL // It is new, or has been recycled.
	}
	return nil
}

// open takes the latest timeline that has the segment, of those that had begun by its end.
func (r *walReader) open(from lsn) error {
	for timeline := r.history.timeline(); timeline >= r.timeline; timeline-- {
		if r.history[timeline-1].Start >= from+r.segmentSize {
			continue
		}
		f, err := os.Open(fmt.Sprintf("%s/%08X%s", walDir, timeline, segmentNumber(from, r.segmentSize)))
		if errors.Is(err, fs.ErrNotExist) {
			continue
		}
		r.segment.Close() // It was only read, and may be nil.
		r.segment, r.from, r.timeline = f, from, timeline
		return err
	}
	return errEndOfWAL
}

// segmentNumber is the part of a segment's name that follows its timeline.
func segmentNumber(at, segmentSize lsn) string {
	return fmt.Sprintf("%08X%08X", at>>32, lsn(uint32(at))/segmentSize)
}
