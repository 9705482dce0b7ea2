package tenurev1

import (
	"maps"
	"testing"

	"google.golang.org/protobuf/reflect/protoreflect"
)

// A server cannot decode such a call, and hangs up. Its node would send it again on every session, and renew nothing meanwhile.
func TestNoCallWithAStringThatIsNotUTF8IsValid(t *testing.T) {
	tried := 0
	for name, call := range everyCall() {
		texts := fillValidly(requestOf(call))
		if stand := call.GetStand(); stand != nil {
			if call.Validate() == nil {
				t.Error("a stand is valid with both names and a digest")
			}
			stand.AsBefore = nil
			stand.Candidacies[0].Quorum.Members[0], stand.Candidacies[0].Quorum.Members[2], stand.Candidacies[0].Quorum.Copies = "y", "z", 1
		}
		if accept := call.GetAccept(); accept != nil {
			if call.Validate() == nil {
				t.Error("an accept is valid with both names and an offer")
			}
			accept.Offer = nil
		}
		if quorum := call.GetQuorum(); quorum != nil {
			quorum.Shards[0].Quorum.Members[0], quorum.Shards[0].Quorum.Members[2], quorum.Shards[0].Quorum.Copies = "y", "z", 1
		}
		if refusal := call.Validate(); refusal != nil {
			t.Fatalf("%s {%v} is refused as it is: %v", name, call, refusal)
		}
		for field, set := range texts {
			tried++
			set("é"[:1])
			if call.Validate() == nil {
				t.Errorf("%s is valid with half a character in %s", name, field)
			}
			set("node")
		}
	}
	if tried < 30 {
		t.Errorf("only %d strings were tried", tried)
	}
}

// fillValidly gives a request what it needs to be valid, and returns a way to set each of its strings.
func fillValidly(m protoreflect.Message) map[protoreflect.FullName]func(string) {
	texts := map[protoreflect.FullName]func(string){}
	fields := m.Descriptor().Fields()
	for i := range fields.Len() {
		field := fields.Get(i)
		var inner protoreflect.Message
		switch kind := field.Kind(); {
		case field.Name() == "never_zones": // They cannot have the preferred zone, and have their own test.
		case kind == protoreflect.StringKind && field.IsList():
			list := m.Mutable(field).List()
			for range MinVoters {
				list.Append(protoreflect.ValueOfString("x"))
			}
			texts[field.FullName()] = func(text string) { list.Set(1, protoreflect.ValueOfString(text)) }
		case kind == protoreflect.StringKind && m.Descriptor().Name() == "DrainRequest": // It has a node or a zone.
			texts[field.FullName()] = func(text string) {
				m.Interface().(*DrainRequest).Reset()
				m.Set(field, protoreflect.ValueOfString(text))
			}
		case field.Name() == "stop": // It goes with no node, and has its own test.
		case field.FullName() == "tenure.v1.ReleaseManyRequest.tokens":
			m.Interface().(*ReleaseManyRequest).Tokens = make([]uint64, MinVoters)
		case field.FullName() == "tenure.v1.FollowsRequest.tokens":
			m.Interface().(*FollowsRequest).Tokens = make([]uint64, MinVoters)
		case field.FullName() == "tenure.v1.UpgradeRequest.version":
			m.Set(field, protoreflect.ValueOfUint32(1))
		case field.Name() == "mode":
			m.Set(field, protoreflect.ValueOfEnum(1))
		case kind == protoreflect.StringKind:
			texts[field.FullName()] = func(text string) { m.Set(field, protoreflect.ValueOfString(text)) }
			texts[field.FullName()]("node") // It is also a role.
		case kind == protoreflect.MessageKind && field.IsList():
			inner = m.Mutable(field).List().AppendMutable().Message()
		case kind == protoreflect.MessageKind:
			inner = m.Mutable(field).Message()
		case field.Name() == "seconds":
			m.Set(field, protoreflect.ValueOfInt64(1))
		case field.Name() == "request_id", field.Name() == "canvassed_at", field.Name() == "if_none_since", field.Name() == "berth":
			m.Set(field, protoreflect.ValueOfUint64(1))
		}
		if inner != nil {
			maps.Copy(texts, fillValidly(inner))
		}
	}
	return texts
}

func TestStopsZonesAndConditionsAreChecked(t *testing.T) {
	half := "é"[:1]
	stop := func(s *Stop) *Call { return CallOf(&FindLeasesRequest{Stop: s}) }
	never := func(zones ...string) *Call {
		return CallOf(&PolicyRequest{Policy: &Policy{PreferZone: "a", NeverZones: zones}})
	}
	stand := func(c Replica_Condition) *Call {
		return CallOf(&StandRequest{Node: "n", Candidacies: []*Candidacy{{Shard: "a", Condition: c}}})
	}
	for call, valid := range map[*Call]bool{
		stop(&Stop{Nodes: []string{"n"}}): true, stop(&Stop{Zone: "a"}): true, stop(&Stop{}): false, stop(&Stop{Nodes: []string{"n"}, Zone: "a"}): false,
		stop(&Stop{Nodes: []string{"n", half}}): false, stop(&Stop{Zone: half}): false,
		never("b", "c"): true, never("b", half): false, never(""): false, never("a"): false,
		stand(Replica_BEHIND): true, stand(Replica_BEHIND + 1): false, stand(-1): false,
	} {
		if refusal := call.Validate(); (refusal == nil) != valid {
			t.Errorf("{%v} is answered with %v", call, refusal)
		}
	}
}

func TestAPositionNeedsADate(t *testing.T) {
	r := &BidRequest{Node: "n", Incarnation: 1, Bids: []*BidRequest_Bid{{Shard: "a", Position: 1}}}
	if refusal := CallOf(r).Validate(); refusal.GetReason() != Reason_INVALID {
		t.Errorf("it is answered with %v", refusal)
	}
}

// It would be acknowledged, and a late copy of a request that it had settled would take effect all the same.
func TestAWriteCannotSettleMoreThanTheStateWould(t *testing.T) {
	for id, valid := range map[uint64]bool{0: false, 6: false, 7: true, 8: true} {
		for _, call := range []*Call{
			CallOf(&PutRequest{Shard: "a", Node: "n", Key: "k", RequestId: id, SettledBelow: 7}),
			CallOf(&DeleteRequest{Shard: "a", Node: "n", Key: "k", RequestId: id, SettledBelow: 7}),
		} {
			if refusal := call.Validate(); (refusal == nil) != valid {
				t.Errorf("{%v} is answered with %v", call, refusal)
			}
		}
	}
}

func TestANodeCannotRegisterWhatWouldSteerATerminal(t *testing.T) {
	for text, valid := range map[string]bool{"": true, "rack 7, Zürich": true, "\x1b[2J": false, "a\nb": false, "a\tb": false, "\u009b2J": false, "\u202e": false} {
		for _, r := range []*RegisterRequest{{Node: "n", Address: text}, {Node: "n", Zone: text}} {
			if refusal := CallOf(r).Validate(); (refusal == nil) != valid {
				t.Errorf("{%v} is answered with %v", r, refusal)
			}
		}
	}
}
