// Package backup gets a cluster's metadata out of a disaster: into a file, from a running cluster or
// from the disk of a survivor, and out of that file into the seed of a new cluster.
//
// A backup holds the metadata, etcd's keyspace, the revision, the bans, the drains, the policies and each shard's history. It leaves out
// the servers, the nodes and the shards' leases, all of which a new cluster must learn afresh. Its records are always in the forms
// of the build's newest version.
//
//	"tenure backup 6\n"
//	frame      a wire.BackupHeader
//	frames     records:  uvarint length, key, uvarint length, value
//	frame      empty
//	32 bytes   SHA-256 of all the above, which is also the backup's name
//
// The digest catches only accidents. With a Key, all of the above is inside an age file, which also keeps out readers and forgers.
package backup

import (
	"bufio"
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"strings"
	"time"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/state"
	"tenure/internal/core/wire"
	"tenure/internal/network/frame"
)

const (
	magic = "tenure backup "
	// format changes only with the file itself, so that a backup outlives changes to the protocol and to the data directory.
	format = 6
	// formatOf8 is only read, and has the same layout. The programs that wrote it would drop the records that they do not know.
	formatOf8 = 5
	// frameTarget is when a frame is full. With one more record it is still far below frame.MaxPayload.
	frameTarget = 256 << 10
)

func firstLine(format int) string { return fmt.Sprintf("%s%d\n", magic, format) }

func knownFormat(line []byte) bool {
	return string(line) == firstLine(format) || string(line) == firstLine(formatOf8)
}

// ErrDamaged means that a file is not a whole backup, as it was written.
var ErrDamaged = errors.New("the backup is truncated or altered")

// A Summary describes a backup that has been read or written to its end.
type Summary struct {
	ClusterID string    `json:"cluster_id"`
	Revision  uint64    `json:"revision,string"`
	TakenAt   time.Time `json:"taken_at"`
	Keys      int       `json:"keys"`
	Digest    string    `json:"digest"`
	Encrypted bool      `json:"encrypted,omitempty"`

	// Nodes had the failsafe, so a cluster that is restored from it grants nothing until an operator says that they are stopped.
	HadSponsors bool `json:"had_sponsors,omitempty"`

	version uint32
}

func summarize(h *wire.BackupHeader) Summary {
	return Summary{ClusterID: h.ClusterId, Revision: h.Revision, TakenAt: time.Unix(h.TakenAtUnix, 0).UTC(), HadSponsors: h.HadSponsors, version: h.Version}
}

// Write writes a backup of a state, which must not change meanwhile. No write to w is much over 256 KB
// and one record.
func Write(w io.Writer, from state.Reader, now time.Time) (Summary, error) {
	head, err := state.Head(from)
	if err != nil {
		return Summary{}, err
	}
	// Or a restored cluster whose clock has been refused could write a backup that such a clock would pass.
	takenAt := max(now.Unix(), head.BackupTakenAtUnix)
	config, err := state.Config(from)
	if err == nil {
		err = wire.Outgrown(wire.Build(), "the cluster", config.Version)
	}
	if err != nil {
		return Summary{}, err
	}
	header := &wire.BackupHeader{ClusterId: config.ClusterId, Version: wire.Version, Revision: head.Revision, TakenAtUnix: takenAt, HadSponsors: head.HadSponsors}
	banned, err := state.Bans(from)
	if err != nil {
		return Summary{}, err
	}
	header.Bans = banned.GetBans()
	summary, digest := summarize(header), sha256.New()
	hashed := io.MultiWriter(digest, w)
	if _, err := io.WriteString(hashed, firstLine(format)); err != nil {
		return Summary{}, err
	}
	if err := frame.WriteMessage(hashed, header); err != nil {
		return Summary{}, err
	}
	if summary.Keys, err = writeRecords(hashed, from); err != nil {
		return Summary{}, err
	}
	summary.Digest = hex.EncodeToString(digest.Sum(nil))
	_, err = w.Write(digest.Sum(nil))
	return summary, err
}

// writeRecords writes the frames of records, and the empty one after them.
func writeRecords(w io.Writer, from state.Reader) (keys int, err error) {
	var records []byte
	var failed error
	err = state.ScanOutliving(from, func(key, value []byte) bool {
		if len(records) >= frameTarget {
			failed = frame.Write(w, records)
			records = records[:0]
		}
		records = appendField(appendField(records, key), value)
		keys += countOf(key)
		return failed == nil
	})
	if err = errors.Join(err, failed); err == nil && len(records) > 0 {
		err = frame.Write(w, records)
	}
	if err != nil {
		return 0, err
	}
	return keys, frame.Write(w, nil)
}

// countOf leaves the keyspace's own records out of the number of keys.
func countOf(key []byte) int {
	if state.IsCallers(key) {
		return 1
	}
	return 0
}

func appendField(b, field []byte) []byte {
	return append(binary.AppendUvarint(b, uint64(len(field))), field...)
}

func cutField(b []byte) (field, rest []byte, ok bool) {
	length, n := binary.Uvarint(b)
	if n <= 0 || length > uint64(len(b)-n) {
		return nil, nil, false
	}
	return b[n:][:length], b[n:][length:], true
}

// eachRecord visits the records of one frame.
func eachRecord(records []byte, visit func(key, value []byte)) error {
	for len(records) > 0 {
		key, rest, _ := cutField(records)
		value, rest, ok := cutField(rest)
		if !ok || !state.Outlives(key) {
			return fmt.Errorf("%w: it has a record that is not metadata", ErrDamaged)
		}
		visit(key, value)
		records = rest
	}
	return nil
}

// Verify reads a backup to its end.
func Verify(r io.Reader, key Key) (Summary, error) {
	return read(r, key, func([]*pb.Ban) {}, func([]byte) error { return nil })
}

// read passes on the bans, and then each frame of records. Only its success shows that they were the whole backup.
func read(file io.Reader, key Key, useBans func([]*pb.Ban), use func(records []byte) error) (Summary, error) {
	file, encrypted, err := key.decrypt(file)
	if err != nil {
		return Summary{}, err
	}
	r, digest := bufio.NewReader(file), sha256.New()
	line, err := r.ReadSlice('\n')
	if err != nil && encrypted {
		return Summary{}, damage(err)
	}
	if version, ok := strings.CutPrefix(string(line), magic); !ok {
		return Summary{}, errors.New("the file is not a Tenure backup")
	} else if !knownFormat(line) {
		return Summary{}, fmt.Errorf("the backup is in format %.10q, and this program knows only formats %d and %d", strings.TrimSpace(version), formatOf8, format)
	} else if !encrypted && !key.IsZero() { // Or a forger would need only to leave the encryption out.
		return Summary{}, ErrNotEncrypted
	}
	digest.Write(line)
	hashed, header := io.TeeReader(r, digest), new(wire.BackupHeader)
	if err := frame.ReadMessage(hashed, header); err != nil {
		return Summary{}, fmt.Errorf("%w: %w", ErrDamaged, err)
	}
	if err := wire.Outgrown(wire.Build(), "the backup", header.Version); err != nil {
		return Summary{}, err
	}
	useBans(header.Bans)
	summary := summarize(header)
	summary.Encrypted = encrypted
	if summary.Keys, err = readRecords(hashed, use); err != nil {
		return Summary{}, err
	}
	// One byte more than the digest, so that anything after it is noticed.
	if end, err := io.ReadAll(io.LimitReader(r, sha256.Size+1)); err != nil {
		return Summary{}, damage(err)
	} else if !bytes.Equal(end, digest.Sum(nil)) {
		return Summary{}, fmt.Errorf("%w: its digest is wrong", ErrDamaged)
	}
	summary.Digest = hex.EncodeToString(digest.Sum(nil))
	return summary, nil
}

func readRecords(r io.Reader, use func(records []byte) error) (keys int, err error) {
	for records := []byte(nil); ; {
		if records, err = frame.Read(r, records); err != nil {
			return 0, fmt.Errorf("%w: %w", ErrDamaged, err)
		} else if len(records) == 0 {
			return keys, nil
		}
		if err := eachRecord(records, func(key, _ []byte) { keys += countOf(key) }); err != nil {
			return 0, err
		}
		if err := use(records); err != nil {
			return 0, err
		}
	}
}
