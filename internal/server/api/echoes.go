package api

import (
	"encoding/json"
	"maps"

	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"
)

// A caller may copy a whole answer into its next request, as a node does with that of its registration. It must go on working when
// the answer gains a field. But JSON cannot drop every unknown field: a renewal that had its token under the wrong name would succeed,
// and renew nothing. So it drops only echoes, which are the names that answers have and no request has.
var echoes = func() map[string]bool {
	asked, answered := map[string]bool{}, map[string]bool{}
	protoregistry.GlobalFiles.RangeFilesByPackage("tenure.v1", func(file protoreflect.FileDescriptor) bool {
		for i := range file.Services().Len() {
			methods := file.Services().Get(i).Methods()
			for j := range methods.Len() {
				if method := methods.Get(j); !method.IsStreamingServer() {
					noteNames(asked, method.Input())
					noteNames(answered, method.Output())
				}
			}
		}
		return true
	})
	maps.DeleteFunc(answered, func(name string, _ bool) bool { return asked[name] })
	return answered
}()

func noteNames(names map[string]bool, of protoreflect.MessageDescriptor) {
	for i := range of.Fields().Len() {
		names[of.Fields().Get(i).TextName()] = true
	}
}

// withoutEchoes reports false if the body has none. It leaves one that the request has as a condition: a put with a revision in place
// of an if_revision would overwrite what its caller meant to protect.
func withoutEchoes(body []byte, request protoreflect.MessageDescriptor) ([]byte, bool) {
	var fields map[string]json.RawMessage
	if json.Unmarshal(body, &fields) != nil {
		return nil, false
	}
	before := len(fields)
	maps.DeleteFunc(fields, func(name string, _ json.RawMessage) bool {
		return echoes[name] && request.Fields().ByTextName("if_"+name) == nil
	})
	if len(fields) == before {
		return nil, false
	}
	rest, err := json.Marshal(fields)
	return rest, err == nil
}
