package tenurev1

import (
	"testing"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// everyCall has one call for each request that the contract lists, made in the name of a node if it can be.
func everyCall() map[protoreflect.Name]*Call {
	calls := map[protoreflect.Name]*Call{}
	fields := new(Call).ProtoReflect().Descriptor().Oneofs().ByName("request").Fields()
	for i := range fields.Len() {
		call := &Call{}
		request := call.ProtoReflect().Mutable(fields.Get(i)).Message()
		if node := request.Descriptor().Fields().ByName("node"); node != nil {
			request.Set(node, protoreflect.ValueOfString("n1"))
		}
		calls[fields.Get(i).Name()] = call
	}
	return calls
}

func requestOf(call *Call) protoreflect.Message { return call.Message().ProtoReflect() }

func TestEveryCallHasARow(t *testing.T) {
	for name, call := range everyCall() {
		if call.Kind() == unknownKind {
			t.Errorf("%s has no row in Call.Kind", name)
		}
	}
}

func TestNoRowContradictsItself(t *testing.T) {
	for name, call := range everyCall() {
		kind := call.Kind()
		actor, _ := call.Actor()
		for rule, holds := range map[string]bool{
			"it weighs something":                      kind.Weight >= 1,
			"it has an actor just if a node makes it":  (actor != "") == (kind.By == ByNode),
			"what anyone may do changes nothing":       kind.By != ByAnyone || kind.Is(ReadOnly),
			"a follower only reads":                    !kind.Is(AnyServer) || kind.Is(ReadOnly),
			"a read is not logged":                     !kind.Is(ReadOnly | Logged),
			"a read waits for the state":               !kind.Is(ReadOnly | Diskless),
			"a read may be sent again":                 !kind.Is(ReadOnly) || kind.Repeat == AtMostOnce,
			"a large answer may be dropped":            !kind.Is(LargeAnswer) || kind.Is(ReadOnly),
			"a renewal waits for no disk":              kind.Class != Renewals || kind.Is(Diskless) && !kind.Is(Logged),
			"the store serves only the last class":     !kind.Is(NeedsStore) || kind.Class == Metadata,
			"notices are for nodes":                    !kind.Is(DrawsNotices) || kind.By == ByNode,
			"the log has steps, and not cluster calls": !kind.Is(AboutCluster | Logged),
		} {
			if !holds {
				t.Errorf("the row of %s breaks the rule that %s: %+v", name, rule, kind)
			}
		}
	}
}

func TestARequestIDIsWhatMakesACallAtMostOnce(t *testing.T) {
	for name, call := range everyCall() {
		request := requestOf(call)
		id := request.Descriptor().Fields().ByName("request_id")
		if id == nil {
			continue
		}
		without := call.Kind().Repeat
		request.Set(id, protoreflect.ValueOfUint64(1))
		if with := call.Kind().Repeat; without == AtMostOnce || with != AtMostOnce {
			t.Errorf("the Repeat of %s is %d without an id, and %d with one", name, without, with)
		}
	}
}

func TestEveryRequestFindsItsCall(t *testing.T) {
	for name, call := range everyCall() {
		if got := CallOf(requestOf(call).Interface()); !proto.Equal(got, call) {
			t.Errorf("the request of %s was wrapped as %v", name, got)
		}
	}
	if got := CallOf(&DescribeRequest{}); got != nil {
		t.Errorf("a request that no call carries was wrapped as %v", got)
	}
}

// Whoever repeats a call leaves a copy behind, which may come after the operator's next.
func TestEveryOrderThatMayBeRepeatedIsGivenADate(t *testing.T) {
	for name, call := range everyCall() {
		kind, request := call.Kind(), call.Message()
		if repeated := kind.By == ByOperator && kind.Repeat == Idempotent; repeated && !kind.Is(Dated) {
			t.Errorf("%s may be repeated, and is not Dated", name)
		}
		if wanted := kind.Is(Dated) && name != "accept_loss" || name == "register"; LacksDate(request) != wanted { // That one requires its date.
			t.Errorf("%s can be given a date: %t", name, !wanted)
		}
		dated := WithDate(request, &StatusResponse{Revision: 5, Config: 6, Term: 7})
		if LacksDate(dated) {
			t.Errorf("%s still lacks a date: {%v}", name, dated)
		}
	}
}
