package raftlog

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"

	"tenure/internal/storage/disk"
)

// Pebble takes damage near the end of its write-ahead file for a write that never finished, and drops all that follows. So each
// write ends with a note of how many had been synced before it began. A note that outlives damage shows that the damaged write
// was synced, and may have been acknowledged. Pebble keeps a note in that file alone, and skips it when it reads.
//
//	mark (8) | synced writes (8) | checksum of both (4)
//
// Notes are found by searching for the mark, since damage may have hit the lengths that lead to them. The mark is a secret. Otherwise a caller could
// store a value that looks like a note, and so have a sound disk condemned.
const noteSize = 20

// Mark has every later write leave a note. Append must not be running.
func (l *Log) Mark(secret uint64) { l.mark = secret }

func note(mark, synced uint64) []byte {
	be := binary.BigEndian
	b := be.AppendUint64(be.AppendUint64(make([]byte, 0, noteSize), mark), synced)
	return be.AppendUint32(b, crc32.ChecksumIEEE(b))
}

// NotedWrites returns how many writes a closed log is known to have synced, according to its notes with that mark. It must be called before Open,
// which deletes the notes.
func NotedWrites(d disk.Disk, dir string, mark uint64) (synced uint64, err error) {
	if mark == 0 {
		return 0, nil
	}
	rest, err := d.LastWriteAhead(dir)
	for start := binary.BigEndian.AppendUint64(nil, mark); ; rest = rest[1:] {
		at := bytes.Index(rest, start)
		if at < 0 || len(rest)-at < noteSize {
			return synced, err
		}
		rest = rest[at:]
		if count := binary.BigEndian.Uint64(rest[len(start):]); bytes.HasPrefix(rest, note(mark, count)) {
			synced = max(synced, count)
		}
	}
}
