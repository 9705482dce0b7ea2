package api

import (
	"cmp"
	"encoding/json"
	"fmt"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// decodeKnownFields passes over the fields that a message lacks. It refuses a name that an enum lacks, which protojson would
// pass over too: the field would be taken for zero, and a comparison for another than was asked.
func decodeKnownFields(text []byte, into proto.Message) error {
	if err := (protojson.UnmarshalOptions{DiscardUnknown: true}).Unmarshal(text, into); err != nil {
		return err
	}
	var object map[string]any
	if err := json.Unmarshal(text, &object); err != nil {
		return err
	}
	return checkEnums(object, into.ProtoReflect().Descriptor().Fields())
}

func checkEnums(object map[string]any, fields protoreflect.FieldDescriptors) error {
	for name, value := range object {
		if field := cmp.Or(fields.ByJSONName(name), fields.ByTextName(name)); field != nil {
			if err := checkEnumsOf(field, value); err != nil {
				return err
			}
		}
	}
	return nil
}

func checkEnumsOf(field protoreflect.FieldDescriptor, value any) error {
	switch value := value.(type) {
	case string:
		if enum := field.Enum(); enum != nil && enum.Values().ByName(protoreflect.Name(value)) == nil {
			return fmt.Errorf("unknown value %.100q for the field %s", value, field.Name())
		}
	case []any:
		for _, element := range value {
			if err := checkEnumsOf(field, element); err != nil {
				return err
			}
		}
	case map[string]any:
		if field.Message() != nil {
			return checkEnums(value, field.Message().Fields())
		}
	}
	return nil
}
