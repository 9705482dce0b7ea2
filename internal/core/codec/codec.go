// Package codec encodes and decodes messages with generated code (vtprotobuf), which takes about half as long as the
// protobuf library's reflection. The format is the same.
//
// That code does not check that strings are UTF-8, and keeps the fields that it does not know. So what a caller sends is
// decoded by DecodeCall or the library, once, where it comes in. Everything else is made of what has passed that.
//
// The commonest calls and answers are parsed by hand, and in place (calls.go).
package codec

import (
	"slices"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
)

type generated interface {
	SizeVT() int
	MarshalToSizedBufferVT([]byte) (int, error)
	UnmarshalVT([]byte) error
}

// Append encodes a message to the end of b.
func Append(b []byte, m proto.Message) ([]byte, error) {
	g, ok := m.(generated)
	if !ok {
		return proto.MarshalOptions{}.MarshalAppend(b, m) // It is Raft's.
	}
	start, size := len(b), g.SizeVT()
	b = slices.Grow(b, size)[:start+size]
	_, err := g.MarshalToSizedBufferVT(b[start:])
	return b, err
}

// AppendElement adds a message of our own making to an encoded one, as an element of the list in its field 1.
func AppendElement(b []byte, m generated) []byte {
	size := m.SizeVT()
	b = protowire.AppendVarint(append(b, byte(1<<3|Sized)), uint64(size))
	b = slices.Grow(b, size)[:len(b)+size]
	_, _ = m.MarshalToSizedBufferVT(b) // It fills the end, and generated code has no way to fail.
	return b
}

// Decode fills an empty message from bytes that a server has made. It keeps no reference to them.
func Decode(b []byte, into proto.Message) error {
	if g, ok := into.(generated); ok {
		return g.UnmarshalVT(b)
	}
	return proto.Unmarshal(b, into)
}
