package api

import (
	"fmt"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	pb "tenure/api/tenure/v1"
)

// Each of these answers gives a number that later requests need, so a caller may well pass all of it on.
func TestARequestThatNeedsAnAnswersNumberTakesTheWholeAnswer(t *testing.T) {
	call := new(pb.Call).ProtoReflect()
	requests := call.Descriptor().Oneofs().ByName("request").Fields()
	for _, answer := range []proto.Message{&pb.RegisterResponse{}, &pb.AcquireResponse{}, &pb.AcceptResponse{}} {
		fields := answer.ProtoReflect().Descriptor().Fields()
		var all []string
		for i := range fields.Len() {
			all = append(all, fmt.Sprintf("%q: null", fields.Get(i).Name()))
		}
		body := "{" + strings.Join(all, ", ") + "}"
		for i := range requests.Len() {
			request := call.NewField(requests.Get(i)).Message()
			if request.Descriptor().Fields().ByName(fields.Get(0).Name()) == nil {
				continue
			}
			if err := decodeJSON(newConn(), []byte(body), request.Interface()); err != nil {
				t.Errorf("%s refuses %s: %v", request.Descriptor().Name(), body, err)
			}
		}
	}
}

func TestAnEchoChangesNothingElseInARequest(t *testing.T) {
	got, want := new(pb.StandRequest), &pb.StandRequest{Node: "<é>", Incarnation: 1<<64 - 1}
	err := decodeJSON(newConn(), []byte(`{"node": "<é>", "kept": 3, "incarnation": 18446744073709551615}`), got)
	if err != nil || !proto.Equal(got, want) {
		t.Errorf("it was read as %v (%v)", got, err)
	}
}

func TestAFieldThatMayBeMeantAsAnInstructionIsNoEcho(t *testing.T) {
	for field, request := range map[string]proto.Message{
		"token":       new(pb.RenewRequest),
		"leases":      new(pb.HeartbeatRequest),
		"token_sum":   new(pb.HeartbeatRequest),
		"revision":    new(pb.PutRequest),
		"if_revisoin": new(pb.PutRequest),
	} {
		err := decodeJSON(newConn(), fmt.Appendf(nil, `{"kept": 1, %q: "7"}`, field), request)
		if err == nil || !strings.Contains(err.Error(), fmt.Sprintf("unknown field %q", field)) {
			t.Errorf("a %T with %s: %v", request, field, err)
		}
	}
}
