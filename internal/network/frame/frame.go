// Package frame cuts a stream of bytes into checksummed pieces, for sessions, links, snapshots, backups and small files.
//
//	+------------+-------------------------------+---------+
//	| length (4) | CRC-32C of length, payload (4) | payload |
//	+------------+-------------------------------+---------+
//
// Numbers are big-endian. The checksum covers the length so that a run of zeros is not a frame.
package frame

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"slices"

	"google.golang.org/protobuf/proto"

	"tenure/internal/core/codec"
)

const (
	headerSize = 8

	// MaxPayload bounds what a damaged or hostile length can make a reader allocate. It is four times
	// the largest log entry, and so more than any record of the state or message between servers.
	MaxPayload = 16 << 20
)

// ErrDamaged means that a frame is not as it was written.
var ErrDamaged = errors.New("wrong checksum or length")

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

func checksum(length, payload []byte) uint32 {
	return crc32.Update(crc32.Checksum(length, castagnoli), castagnoli, payload)
}

func intact(header, payload []byte) bool {
	return checksum(header[:4], payload) == binary.BigEndian.Uint32(header[4:])
}

// fillHeader refuses a payload that no reader would take.
func fillHeader(header, payload []byte) error {
	if len(payload) > MaxPayload {
		return fmt.Errorf("a frame of %d bytes is over the limit of %d", len(payload), MaxPayload)
	}
	binary.BigEndian.PutUint32(header, uint32(len(payload)))
	binary.BigEndian.PutUint32(header[4:], checksum(header[:4], payload))
	return nil
}

// Write writes one frame.
func Write(w io.Writer, payload []byte) error {
	header := make([]byte, headerSize)
	if err := fillHeader(header, payload); err != nil {
		return err
	}
	_, err := w.Write(header)
	if err != nil || len(payload) == 0 {
		return err
	}
	_, err = w.Write(payload)
	return err
}

// Read returns the next frame's payload, in buf if it fits.
func Read(r io.Reader, buf []byte) ([]byte, error) { return ReadAtMost(r, buf, MaxPayload) }

// ReadAtMost is Read with a lower limit, for a sender that is not yet trusted with much memory.
func ReadAtMost(r io.Reader, buf []byte, limit uint32) ([]byte, error) {
	var header [headerSize]byte
	if _, err := io.ReadFull(r, header[:]); err != nil {
		return nil, err
	}
	length := binary.BigEndian.Uint32(header[:4])
	if length > limit {
		return nil, ErrDamaged
	}
	payload := slices.Grow(buf[:0], int(length))[:length]
	if _, err := io.ReadFull(r, payload); err != nil {
		return nil, err
	}
	if !intact(header[:], payload) {
		return nil, ErrDamaged
	}
	return payload, nil
}

// Cut splits the first frame's payload from what follows it. The payload is nil if b ends before it does.
func Cut(b []byte, limit uint32) (payload, rest []byte, err error) {
	if len(b) < headerSize {
		return nil, b, nil
	}
	length := binary.BigEndian.Uint32(b)
	if length > limit {
		return nil, nil, ErrDamaged
	}
	end := headerSize + int(length)
	if len(b) < end {
		return nil, b, nil
	}
	payload = b[headerSize:end]
	if !intact(b[:headerSize], payload) {
		return nil, nil, ErrDamaged
	}
	return payload, b[end:], nil
}

// Begin appends room for a header. The caller appends the payload, and gives both to Seal.
func Begin(b []byte) []byte { return append(b, make([]byte, headerSize)...) }

// Seal fills in the header of a frame.
func Seal(whole []byte) error { return fillHeader(whole[:headerSize], whole[headerSize:]) }

// AppendMessage appends a message to b as one frame.
func AppendMessage(b []byte, m proto.Message) ([]byte, error) {
	start := len(b)
	b, err := codec.Append(Begin(b), m)
	if err != nil {
		return nil, err
	}
	if err := Seal(b[start:]); err != nil {
		return nil, err
	}
	return b, nil
}

// WriteMessage writes a message as one frame.
func WriteMessage(w io.Writer, m proto.Message) error {
	b, err := AppendMessage(nil, m)
	if err != nil {
		return err
	}
	_, err = w.Write(b)
	return err
}

// ReadMessage reads what WriteMessage wrote.
func ReadMessage(r io.Reader, m proto.Message) error {
	payload, err := Read(r, nil)
	if err != nil {
		return err
	}
	return proto.Unmarshal(payload, m)
}
