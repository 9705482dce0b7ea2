package transport

import (
	"bufio"
	"errors"
	"fmt"
	"io"

	"google.golang.org/protobuf/proto"

	"tenure/internal/core/codec"
	"tenure/internal/network/frame"
)

// Each frame on a connection holds a byte that gives its kind, and then a protobuf message.
type kind byte

const (
	greetingFrame     kind = iota + 1 // A wire.Greeting.
	welcomeFrame                      // A wire.Welcome.
	envelopeFrame                     // A wire.Envelope.
	pulseFrame                        // The sender is still there. It may have an echo, or else no message.
	goodbyeFrame                      // No message: the dialer is alive, and has no more use for the connection.
	introductionFrame                 // A pb.Description, of a dialer that has been turned away by a server of its own cluster.
	echoFrame                         // Version 9 asked for an echo so. It is ignored.
)

const (
	// MaxEnvelopeBytes is the size of the largest envelope that is sent. A larger one is dropped.
	MaxEnvelopeBytes = frame.MaxPayload - 1
	// A welcome may describe 14 servers with five names of 255 bytes each: 18 KB.
	maxGreetingBytes = 64 << 10
	// A buffer that a burst has grown beyond this is given back.
	maxKeptBytes = 2 << 20
)

var errBadFrame = errors.New("bad frame")

// An encoder writes messages as frames.
type encoder struct {
	to  io.Writer
	buf []byte
}

// write writes a frame in one piece.
func (e *encoder) write(k kind, m proto.Message) error {
	whole, err := codec.Append(append(frame.Begin(e.buf[:0]), byte(k)), m)
	if err != nil {
		return fmt.Errorf("%w: %w", errBadFrame, err)
	}
	if cap(whole) <= maxKeptBytes {
		e.buf = whole
	}
	if err := frame.Seal(whole); err != nil {
		return err
	}
	_, err = e.to.Write(whole)
	return err
}

func writeOne(w io.Writer, k kind, m proto.Message) error { return (&encoder{to: w}).write(k, m) }

// A decoder reads no further than the frame that it returns.
type decoder struct {
	from  io.Reader
	limit uint32
	buf   []byte
}

// next returns a frame's kind and its message, which is valid until the next call.
func (d *decoder) next() (kind, []byte, error) {
	payload, err := frame.ReadAtMost(d.from, d.buf, d.limit)
	switch {
	case errors.Is(err, frame.ErrDamaged):
		return 0, nil, fmt.Errorf("%w: %w", errBadFrame, err)
	case err != nil:
		return 0, nil, err
	case len(payload) == 0:
		return 0, nil, fmt.Errorf("%w: it is empty", errBadFrame)
	}
	if cap(payload) <= maxKeptBytes {
		d.buf = payload
	}
	return kind(payload[0]), payload[1:], nil
}

// caughtUp reports whether nothing has been read ahead of the last frame.
func (d *decoder) caughtUp() bool {
	buffer, ok := d.from.(*bufio.Reader)
	return ok && buffer.Buffered() == 0
}

// readOpening reads the first frame from the other end, which must be of the given kind.
func readOpening(from io.Reader, want kind, m proto.Message) error {
	k, message, err := (&decoder{from: from, limit: maxGreetingBytes}).next()
	if err != nil {
		return err
	}
	if k != want {
		return fmt.Errorf("%w: it is of kind %d, not %d", errBadFrame, k, want)
	}
	return unmarshal(message, m)
}

func unmarshal(message []byte, m proto.Message) error {
	if err := codec.Decode(message, m); err != nil {
		return fmt.Errorf("%w: %w", errBadFrame, err)
	}
	return nil
}
