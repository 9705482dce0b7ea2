package codec

import (
	"errors"
	"unicode/utf8"
	"unsafe"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
)

// A field's tag is its number, shifted left by three, and one of these.
const (
	Varint  = uint64(protowire.VarintType)
	Fixed64 = uint64(protowire.Fixed64Type)
	Sized   = uint64(protowire.BytesType)
)

var errMalformed = errors.New("the message is malformed, or has a string that is not UTF-8")

// Fields walks over a message, for a parser that picks out the common fields by hand and leaves the rest to Merge.
// What it gives out points into the message, which must never change afterwards.
type Fields struct {
	Tag    uint64
	Number uint64 // The value of a Varint or a Fixed64, or the length of a Sized.

	message    []byte
	start, end int // Of the present field.
	*walk
}

// A walk is what a message's Fields share with those of the messages in it.
type walk struct {
	foreign bool // A caller has made the message.
	err     error
}

// FieldsOf takes bytes that a server has made.
func FieldsOf(message []byte) Fields { return Fields{message: message, walk: &walk{}} }

// Another walks over a further message, without FieldsOf's allocation. A fault in either ends both.
func (f *Fields) Another(message []byte) Fields { return Fields{message: message, walk: f.walk} }

// Inner walks over the message in the present field.
func (f *Fields) Inner() Fields { return Fields{message: f.Bytes(), walk: f.walk} }

// Err returns the first fault at any depth.
func (f *Fields) Err() error { return f.err }

// Next moves to the next field, and reports false at the end or after a fault.
func (f *Fields) Next() bool {
	b := f.message[f.end:]
	if len(b) == 0 || f.err != nil {
		return false
	}
	tag, size := varint(b)
	n := -1
	switch {
	case size < 0:
	case tag&7 == Varint:
		f.Number, n = varint(b[size:])
	case tag&7 == Sized:
		if f.Number, n = varint(b[size:]); n < 0 || f.Number > uint64(len(b)-size-n) {
			n = -1
		} else {
			n += int(f.Number)
		}
	case tag&7 == Fixed64:
		f.Number, n = protowire.ConsumeFixed64(b[size:])
	default:
		number, kind := protowire.DecodeTag(tag)
		n = protowire.ConsumeFieldValue(number, kind, b[size:])
	}
	if n < 0 {
		f.err = errMalformed
		return false
	}
	f.Tag, f.start, f.end = tag, f.end, f.end+size+n
	return true
}

// NextElement is Next for a message that is only a list of messages, as AppendElement makes.
func (f *Fields) NextElement() bool { return f.Next() && f.Tag == 1<<3|Sized }

// varint is protowire.ConsumeVarint in a form that is inlined.
func varint(b []byte) (value uint64, size int) {
	for i, c := range b {
		if i == 9 && c > 1 {
			break
		}
		if value |= uint64(c&0x7f) << (7 * uint(i) & 63); c < 0x80 {
			return value, i + 1
		}
	}
	return 0, -1
}

// Run counts the Sized fields in a row that have the present one's tag, itself included. Encoders put a list in one run.
func (f *Fields) Run() int {
	for count, b := 1, f.message[f.end:]; ; count++ {
		tag, size := varint(b)
		if tag != f.Tag {
			return count
		}
		length, n := varint(b[size:])
		if n < 0 || length > uint64(len(b)-size-n) {
			return count
		}
		b = b[size+n+int(length):]
	}
}

// Bytes returns the contents of a Sized field.
func (f *Fields) Bytes() []byte { return f.message[f.end-int(f.Number) : f.end : f.end] }

// Text returns them as a string, without copying them.
func (f *Fields) Text() string {
	b := f.Bytes()
	switch {
	case len(b) == 0:
		return ""
	case f.foreign && !utf8.Valid(b):
		f.err = errMalformed
	}
	return unsafe.String(&b[0], len(b))
}

// Merge decodes the present field in the ordinary way. A caller's is dropped if this server does not know it.
func (f *Fields) Merge(into proto.Message) {
	field := f.message[f.start:f.end]
	if g, ok := into.(generated); ok && !f.foreign {
		f.err = g.UnmarshalVT(field)
	} else {
		f.err = proto.UnmarshalOptions{Merge: true, DiscardUnknown: f.foreign}.Unmarshal(field, into)
	}
}

// texts adds the present field to a list, which is given room for the whole run at once.
func (f *Fields) texts(list *[]string) {
	if *list == nil {
		*list = make([]string, 0, f.Run())
	}
	*list = append(*list, f.Text())
}

// Element adds an empty message to a list for the present field. Those of a run are one allocation.
func Element[T any](f *Fields, list *[]*T) *T {
	if *list == nil {
		all := make([]T, f.Run())
		*list = make([]*T, len(all))
		for i := range all {
			(*list)[i] = &all[i]
		}
		*list = (*list)[:0]
	}
	next := len(*list)
	if next == cap(*list) || (*list)[:next+1][next] == nil {
		*list = append(*list, new(T))
	}
	*list = (*list)[:next+1]
	return (*list)[next]
}
