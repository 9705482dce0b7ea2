package peer

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"slices"

	"google.golang.org/protobuf/proto"
)

// Everything on a connection is a frame. Numbers are big-endian, and the checksum is the CRC-32C of
// all that follows it.
//
//	+----------+--------+------+--------------------+
//	| checksum | length | kind | a protobuf message |
//	|    4     |   4    |  1   |       length       |
//	+----------+--------+------+--------------------+
const headerBytes = 9

type kind byte

const (
	greetingFrame kind = iota + 1 // A wire.Greeting.
	welcomeFrame                  // A wire.Welcome.
	envelopeFrame                 // A wire.Envelope.
	pulseFrame                    // Empty: the sender is still there.
	goodbyeFrame                  // Empty: the dialer is alive, and has no more use for the connection.
)

const (
	// MaxEnvelopeBytes is the size of the largest envelope that is sent. A larger one is dropped.
	MaxEnvelopeBytes = 16 << 20
	// A welcome may describe 14 servers with five names of 255 bytes each: 18 KB.
	maxGreetingBytes = 64 << 10
	// A buffer that a burst has grown beyond this is given back.
	maxKeptBytes = 2 << 20
)

var (
	castagnoli  = crc32.MakeTable(crc32.Castagnoli)
	errBadFrame = errors.New("bad frame")
)

// appendFrame appends a frame to buf. The message is nil for the kinds that have none.
func appendFrame(buf []byte, k kind, m proto.Message) ([]byte, error) {
	start := len(buf)
	buf, err := proto.MarshalOptions{}.MarshalAppend(append(buf, make([]byte, headerBytes)...), m)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", errBadFrame, err)
	}
	frame := buf[start:]
	binary.BigEndian.PutUint32(frame[4:], uint32(len(frame)-headerBytes))
	frame[8] = byte(k)
	binary.BigEndian.PutUint32(frame, crc32.Checksum(frame[4:], castagnoli))
	return buf, nil
}

func writeFrame(w io.Writer, k kind, m proto.Message) error {
	frame, err := appendFrame(nil, k, m)
	if err == nil {
		_, err = w.Write(frame)
	}
	return err
}

// A frameReader reads no further than the frame that it returns.
type frameReader struct {
	from  io.Reader
	limit uint32
	buf   []byte
}

// next returns a frame's kind and its message, which is valid until the next call.
func (r *frameReader) next() (kind, []byte, error) {
	if cap(r.buf) > maxKeptBytes {
		r.buf = nil
	}
	r.buf = slices.Grow(r.buf[:0], headerBytes)[:headerBytes]
	if _, err := io.ReadFull(r.from, r.buf); err != nil {
		return 0, nil, err
	}
	length := binary.BigEndian.Uint32(r.buf[4:])
	if length > r.limit {
		return 0, nil, fmt.Errorf("%w: it claims %d bytes, and the limit is %d", errBadFrame, length, r.limit)
	}
	r.buf = slices.Grow(r.buf, int(length))[:headerBytes+length]
	if _, err := io.ReadFull(r.from, r.buf[headerBytes:]); err != nil {
		return 0, nil, err
	}
	if crc32.Checksum(r.buf[4:], castagnoli) != binary.BigEndian.Uint32(r.buf) {
		return 0, nil, fmt.Errorf("%w: its checksum is wrong", errBadFrame)
	}
	return kind(r.buf[8]), r.buf[headerBytes:], nil
}

// readOpening reads the first frame from the other end, which must be of the given kind.
func readOpening(from io.Reader, want kind, m proto.Message) error {
	k, message, err := (&frameReader{from: from, limit: maxGreetingBytes}).next()
	if err != nil {
		return err
	}
	if k != want {
		return fmt.Errorf("%w: it is of kind %d, not %d", errBadFrame, k, want)
	}
	return decode(message, m)
}

func decode(message []byte, m proto.Message) error {
	if err := proto.Unmarshal(message, m); err != nil {
		return fmt.Errorf("%w: %w", errBadFrame, err)
	}
	return nil
}
