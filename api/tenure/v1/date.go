package tenurev1

import (
	"cmp"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// Message returns the call's request, or nil if it has none. It is the inverse of CallOf.
func (c *Call) Message() proto.Message {
	m := c.ProtoReflect()
	if field := m.WhichOneof(m.Descriptor().Oneofs().ByName("request")); field != nil {
		return m.Get(field).Message().Interface()
	}
	return nil
}

// dateField returns a request's if_none_since, if that is optional. One that is required is the caller's to give.
func dateField(request proto.Message) protoreflect.FieldDescriptor {
	if request == nil || !request.ProtoReflect().IsValid() {
		return nil
	}
	if field := request.ProtoReflect().Descriptor().Fields().ByName("if_none_since"); field != nil && field.HasPresence() {
		return field
	}
	return nil
}

// Date returns the request's optional if_none_since.
func (c *Call) Date() *uint64 {
	request := c.Message()
	if field := dateField(request); field != nil && request.ProtoReflect().Has(field) {
		return new(request.ProtoReflect().Get(field).Uint())
	}
	return nil
}

// LacksDate reports whether WithDate could add anything to a request.
func LacksDate(request proto.Message) bool {
	return !proto.Equal(request, WithDate(request, &StatusResponse{Config: 1, Term: 1}))
}

// WithDate returns a Dated request, or a registration, with each date that it lacks taken from the status. It leaves the one given alone.
func WithDate(request proto.Message, now *StatusResponse) proto.Message {
	call := CallOf(request)
	if !request.ProtoReflect().IsValid() || !call.Kind().Is(Dated) && call.GetRegister() == nil {
		return request
	}
	request = proto.Clone(request)
	switch r := request.(type) {
	case *ReshapeRequest:
		r.IfConfig = cmp.Or(r.IfConfig, now.Config)
	case *TransferRequest:
		r.IfTerm = cmp.Or(r.IfTerm, now.Term)
	}
	if field := dateField(request); field != nil && call.Date() == nil {
		request.ProtoReflect().Set(field, protoreflect.ValueOfUint64(now.Revision))
	}
	return request
}
