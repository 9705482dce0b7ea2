package history

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
)

// A Value names the bytes of one write. The bytes are the name followed by noise drawn from it, so a
// reader can tell whose value it got, and that all of it is there, without a table of what was sent.
//
//	written    1 | node (21 bits) | microseconds on the run's clock (42 bits)
//	preloaded  01 | shard (30 bits) | key (32 bits)
type Value uint64

const (
	// Absent is what a read of a missing key returns.
	Absent Value = 0
	// Garbled is what a read returns if nobody wrote those bytes.
	Garbled Value = 1<<62 - 1

	// MinValueBytes is the room that a value needs for its name.
	MinValueBytes = 8
)

// Preloaded is the value that a key starts with.
func Preloaded(shard, key int32) Value { return 1<<62 | Value(shard)<<32 | Value(key) }

func written(node int32, micros int64) Value { return 1<<63 | Value(node)<<42 | Value(micros) }

// Bytes returns the value at a size of at least MinValueBytes. It does not compress.
func (v Value) Bytes(size int) []byte {
	b := binary.LittleEndian.AppendUint64(make([]byte, 0, size+8), uint64(v))
	noise := rand.NewPCG(uint64(v), uint64(size))
	for len(b) < size {
		b = binary.LittleEndian.AppendUint64(b, noise.Uint64())
	}
	return b[:size]
}

// Identify names the bytes that a read returned.
func Identify(b []byte) Value {
	if len(b) == 0 {
		return Absent
	}
	if len(b) >= MinValueBytes {
		if v := Value(binary.LittleEndian.Uint64(b)); v != Absent && bytes.Equal(b, v.Bytes(len(b))) {
			return v
		}
	}
	return Garbled
}

func (v Value) String() string {
	switch {
	case v == Absent:
		return "nothing"
	case v == Garbled:
		return "garbled bytes"
	case v>>62 == 1:
		return fmt.Sprintf("preloaded %d/%d", v>>32&(1<<30-1), uint32(v))
	}
	return fmt.Sprintf("#%x", uint64(v))
}
