package api

import (
	"bytes"
	"time"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/backpressure"
	"tenure/internal/core/codec"
	"tenure/internal/server/callers"
)

// Two bytes of a message can become a hundred in memory. So a message is measured and paid for before it is decoded, and a
// request that its caller's role could never make is not decoded at all.

const (
	// The fields of a message up to this size are estimated, since counting them would cost more than the estimate can be wrong by. A fleet's renewals
	// and most of its writes are this small.
	smallMessage = 512
	// JSON costs about this many times as much to decode.
	jsonMarkup = 10
)

var errTooManyFields = pb.Refuse(pb.Reason_INVALID, "the message is malformed, or has more than %d fields and elements", pb.MaxFields)

// weigh charges for decoding a message, or refuses it.
func weigh(from *callers.Conn, message []byte, of protoreflect.MessageDescriptor) *pb.Refusal {
	fields := len(message) / 8
	if len(message) > smallMessage {
		fields = countFields(message, of, pb.MaxFields)
	}
	from.Spend(time.Duration(fields) * backpressure.FieldCost)
	if fields > pb.MaxFields {
		return errTooManyFields
	}
	return nil
}

// countFields counts at every depth, and stops once it is past the limit. What cannot be counted is taken to be past it.
func countFields(message []byte, of protoreflect.MessageDescriptor, limit int) (count int) {
	for count <= limit && len(message) > 0 {
		number, inner, rest, ok := cutField(message)
		if !ok {
			return limit + 1
		}
		message = rest
		count++
		if len(inner) == 0 {
			continue
		}
		switch field := of.Fields().ByNumber(number); {
		case field == nil:
		case field.Message() != nil:
			count += countFields(inner, field.Message(), limit-count)
		case field.IsPacked():
			count += len(inner) / 8 // A token has up to ten bytes, and one of a single byte grows only to eight.
		}
	}
	return count
}

// cutField splits off a message's first field. Its contents are returned only if it has a length.
func cutField(message []byte) (number protowire.Number, contents, rest []byte, ok bool) {
	number, kind, tag := protowire.ConsumeTag(message)
	if tag < 0 || kind == protowire.StartGroupType { // No request has a group, which could hide any number of fields.
		return 0, nil, message, false
	}
	var size int
	if kind == protowire.BytesType {
		contents, size = protowire.ConsumeBytes(message[tag:])
	} else {
		size = protowire.ConsumeFieldValue(number, kind, message[tag:])
	}
	if size < 0 {
		return 0, nil, message, false
	}
	return number, contents, message[tag+size:], true
}

// decodeRequest drops the fields that this server does not know. Kept, they would ride into the log with
// no bound on their size, and a later version would apply what this one had ignored.
func decodeRequest(b []byte, into proto.Message) error {
	return proto.UnmarshalOptions{DiscardUnknown: true}.Unmarshal(b, into)
}

// decodeCall is decodeRequest for a call in a session. The call's names and value point into one copy of the encoded bytes. But if over half of those
// bytes are unknown fields, the call is decoded again without sharing, since its caller is charged only for the fields that were kept.
func decodeCall(b []byte) (*pb.Call, error) {
	call, err := codec.DecodeCall(bytes.Clone(b))
	if err != nil || len(b) <= smallMessage || call.SizeVT() >= len(b)/2 {
		return call, err
	}
	call = new(pb.Call)
	return call, decodeRequest(b, call)
}

func decodeJSON(from *callers.Conn, body []byte, into proto.Message) error {
	if err := weighJSON(from, body); err != nil {
		return err
	}
	err := protojson.Unmarshal(body, into)
	if err == nil {
		return nil
	}
	if rest, found := withoutEchoes(body, into.ProtoReflect().Descriptor()); found {
		return decodeJSON(from, rest, into)
	}
	return err
}

// weighJSON is weigh for JSON. It estimates the fields by counting commas, since base64 has none, and names and keys are short.
func weighJSON(from *callers.Conn, body []byte) error {
	fields := bytes.Count(body, []byte(","))
	if fields > pb.MaxFields {
		return errTooManyFields
	}
	from.Spend(jsonMarkup * (time.Duration(fields)*backpressure.FieldCost + time.Duration(len(body))*backpressure.ByteCost))
	return nil
}

// rights says who may make each request, by its number in a Call.
var rights = func() map[protowire.Number]pb.Right {
	rights := map[protowire.Number]pb.Right{}
	requests := new(pb.Call).ProtoReflect().Descriptor().Oneofs().ByName("request").Fields()
	for i := range requests.Len() {
		call := new(pb.Call)
		call.ProtoReflect().Mutable(requests.Get(i))
		rights[requests.Get(i).Number()] = call.Kind().By
		if call.GetQuorum() != nil { // It is a node's if it names one.
			rights[requests.Get(i).Number()] = pb.ByNodeOrOperator
		}
	}
	return rights
}()

// rightTo says who may call a method that takes the given request. A request that no Call carries is small, so anybody may send it, and its method
// checks the caller's right itself.
func rightTo(request protoreflect.MessageDescriptor) pb.Right {
	fields := new(pb.Call).ProtoReflect().Descriptor().Fields()
	for i := range fields.Len() {
		if field := fields.Get(i); field.Message() == request {
			return rights[field.Number()]
		}
	}
	return pb.ByAnyone
}
