package wire

import (
	"fmt"
	"hash/crc32"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// Needs returns the version that it takes to understand all of an encoded message of the log or the state, or zero if
// any will do. If this build does not understand all of it, the error is ErrVersion, and names the part.
//
// Protocol buffers pass over a field or an enum value that they do not know. This reads the bytes against tables made
// from the .proto files, and so need not be told of each new message. It allocates nothing.
func Needs(encoded []byte, as proto.Message) (version uint32, err error) {
	return known[as.ProtoReflect().Descriptor()].needs(encoded)
}

var known schema

// Schema is a hash of all that Needs understands. It is never zero.
var Schema uint32

func init() {
	file_wire_disk_proto_init() // It may not have had its turn.
	known = newSchema(introduced)
	Schema = known.hash()
}

// A schema has every message of disk.proto, and all that those can contain.
type schema map[protoreflect.MessageDescriptor]*messageSchema

type messageSchema struct {
	name   protoreflect.FullName
	fields []*fieldSchema // By number.
}

type fieldSchema struct {
	name    protoreflect.FullName
	version uint32
	message *messageSchema
	values  map[protoreflect.EnumNumber]uint32 // Of an enum, each with its version.
}

func newSchema(versions map[protoreflect.FullName]uint32) schema {
	s, messages := schema{}, File_wire_disk_proto.Messages()
	for i := range messages.Len() {
		s.add(messages.Get(i), versions)
	}
	return s
}

// hash is a sum, since maps have no order.
func (s schema) hash() (sum uint32) {
	for _, m := range s {
		for number, field := range m.fields {
			if field != nil {
				sum += crc32.ChecksumIEEE(fmt.Append(nil, field.name, number, field.values))
			}
		}
	}
	return max(sum, 1)
}

func (s schema) add(d protoreflect.MessageDescriptor, versions map[protoreflect.FullName]uint32) *messageSchema {
	if d == nil || s[d] != nil {
		return s[d]
	}
	m := &messageSchema{name: d.FullName()}
	s[d] = m
	for i := range d.Fields().Len() {
		f := d.Fields().Get(i)
		field := &fieldSchema{f.FullName(), versions[f.FullName()], s.add(f.Message(), versions), enumValues(f.Enum(), versions)}
		m.fields = append(m.fields, make([]*fieldSchema, max(0, int(f.Number())+1-len(m.fields)))...)
		m.fields[f.Number()] = field
	}
	return m
}

func enumValues(d protoreflect.EnumDescriptor, versions map[protoreflect.FullName]uint32) map[protoreflect.EnumNumber]uint32 {
	if d == nil {
		return nil
	}
	values := map[protoreflect.EnumNumber]uint32{}
	for i := range d.Values().Len() {
		v := d.Values().Get(i)
		values[v.Number()] = versions[v.FullName()]
	}
	return values
}

func (m *messageSchema) needs(b []byte) (version uint32, err error) {
	for len(b) > 0 {
		number, kind, size := protowire.ConsumeField(b)
		if size < 0 {
			return 0, fmt.Errorf("%s: %w", m.name, protowire.ParseError(size))
		}
		if int(number) >= len(m.fields) || m.fields[number] == nil {
			return 0, notUnderstood("field", int64(number), m.name)
		}
		field := m.fields[number]
		within, err := field.needs(kind, b[protowire.SizeTag(number):size])
		if err != nil {
			return 0, err
		}
		version = max(version, field.version, within)
		b = b[size:]
	}
	return version, nil
}

func (f *fieldSchema) needs(kind protowire.Type, value []byte) (version uint32, err error) {
	if f.message == nil && f.values == nil {
		return 0, nil
	}
	if kind == protowire.BytesType {
		value, _ = protowire.ConsumeBytes(value)
	}
	if f.message != nil {
		return f.message.needs(value)
	}
	for len(value) > 0 { // More than one, if they are packed.
		number, size := protowire.ConsumeVarint(value)
		since, ok := f.values[protoreflect.EnumNumber(number)]
		if size < 0 || !ok {
			return 0, notUnderstood("value", int64(number), f.name)
		}
		version = max(version, since)
		value = value[size:]
	}
	return version, nil
}

func notUnderstood(part string, number int64, of protoreflect.FullName) error {
	return fmt.Errorf("%w: this build does not understand %s %d of %s", ErrVersion, part, number, of)
}
