//go:build linux

package main

import (
	"errors"
	"hash/crc32"
	"slices"
)

// A primary that is resumed from an old image of its memory leads on under the same token, and writes other WAL where it has already
// written some. Its reign has *forked*: two nodes at the same position may have different records. The primary cannot know that, so
// wherever one WAL is taken for a prefix of another, their bytes are compared too:
//
//   - A standby compares with its upstream before each connection (receiver.go).
//   - The primary compares with the mark (mark.go).
//   - A node that seals compares with the mark, and one that is to be promoted also with each promise (promise.outranks).

var errForked = errors.New("the primary lacks WAL that it once had, as when it has been resumed from an old image of its memory")

// tail is the last bytes before a place in the WAL: what that page has so far, and the page before it in the segment. Commits carry
// the time, so two branches do not end alike. It fails if this node does not have the segment.
func tail(h history, end lsn) (from lsn, wal []byte, err error) {
	size, err := readSegmentSize()
	if err != nil {
		return 0, nil, err
	}
	r := &walReader{history: h.reached(end), segmentSize: size, timeline: 1}
	defer func() { r.segment.Close() }()
	first := (end - 1) / size * size
	if err := r.open(first); err != nil {
		return 0, nil, err
	}
	for from = end; from > first && len(wal) < pageSize; {
		page := (from - 1) / pageSize * pageSize
		err := r.load(page)
		if err != nil && err != errEndOfWAL {
			return 0, nil, err
		}
		if err == nil || len(wal) > 0 { // A switch leaves the rest of its segment blank.
			wal = slices.Concat(r.page[:from-page], wal)
		}
		from = page
	}
	return from, wal, nil
}

// positionAt is of a place in this node's WAL. It has no sum if that is gone.
func positionAt(h history, end lsn) position {
	p := position{Reign: h.reached(end).last().Token, End: end}
	if _, wal, err := tail(h, end); err == nil {
		p.Sum = max(1, crc32.Checksum(wal, castagnoli))
	}
	return p
}

// contradicts reports whether this node's WAL, which has reached all of h and ends there, has other bytes at a position of its last reign.
func contradicts(h history, end lsn, p position) bool {
	if p.Reign != h.last().Token || p.End > end || p.Sum == 0 {
		return false
	}
	ours := positionAt(h, p.End).Sum
	return ours != 0 && ours != p.Sum
}

// missesMark is for a node that has sealed, and reports whether its WAL may have got past the mark without the commits under it.
//
// A node that no longer has the segment is believed if it was sent that WAL, as a new clone was. The reign's own primary is not:
// pg_resetwal removes every segment, and goes on beyond them.
func missesMark(h history, end lsn, mark position) bool {
	passedIt := mark.Reign == h.last().Token && mark.End <= end
	return contradicts(h, end, mark) || passedIt && isOwnReign(h) && positionAt(h, mark.End).Sum == 0
}

// hasLost is for a primary, and reports whether it lacks WAL that was marked in its own reign.
func hasLost(h history, mark position) bool {
	size, err := readSegmentSize()
	if err != nil || mark.Reign != h.last().Token {
		return false
	}
	marked := segmentNumber(mark.End-1, size)
	gotThatFar := slices.ContainsFunc(segments(), func(name string) bool { return name[len(name)-len(marked):] >= marked })
	return !gotThatFar || contradicts(h, mark.End, mark)
}
