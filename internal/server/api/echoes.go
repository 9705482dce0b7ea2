package api

import (
	"encoding/json"
	"maps"

	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"
)

// echoes are the names of the fields that some answer has and no request has. A caller may copy a whole answer into its next request, as a node does
// with the answer to its registration, and must go on working when that answer gains a field. But the JSON port cannot ignore every unknown field: a
// renewal that had its token under the wrong name would succeed, and renew nothing. So it ignores only these.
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

// withoutEchoes removes the echoes from a body, and reports false if there were none. It keeps a field NAME if the request has a condition if_NAME, so
// that the call is refused. A put that said revision where it meant if_revision would otherwise overwrite what its caller meant to protect.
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
