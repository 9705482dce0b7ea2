package registry

import (
	"testing"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/former"
	"tenure/internal/core/wire"
)

// The first process gave up, and its request arrives after the second's. Had it been started after the second, it would have sent the same.
func TestADelayedRegistrationWithNoDateSupersedesNobody(t *testing.T) {
	table := NewTable(&wire.Head{})
	delayed := &pb.RegisterRequest{Node: "n", RequestId: 1}
	live := applyRequest(table, &pb.RegisterRequest{Node: "n", RequestId: 2}).GetRegister().GetIncarnation()
	if _, refusal := table.Current("n", live); refusal != nil {
		t.Fatal(refusal)
	}
	told := applyRequest(table, delayed).GetRefusal()
	if _, refusal := table.Current("n", live); refusal != nil || told.GetReason() != pb.Reason_TOO_OLD {
		t.Fatalf("the live process is told %v, and the delayed one %v", refusal, told)
	}
	delayed.IfNoneSince = &told.Revision
	if again := applyRequest(table, delayed); again.GetRegister().GetIncarnation() <= live {
		t.Errorf("a sender that lives, and asks again with the refusal's revision, is told %v", again)
	}
}

func TestARegistrationWithNoDateIsReplayedAsItWasApplied(t *testing.T) {
	table := NewTable(&wire.Head{})
	table.GoBy(former.RulesOf7)
	applyRequest(table, &pb.RegisterRequest{Node: "n"})
	if again := applyRequest(table, &pb.RegisterRequest{Node: "n"}); again.GetRefusal() != nil {
		t.Errorf("under the rules of format 7 it is told %v", again)
	}
}

func TestACopyOfARegistrationOutlastsACrashLoopAndSupersedesNobody(t *testing.T) {
	for name, c := range map[string]struct {
		dated    bool
		restarts uint64
	}{"by its date": {true, 5000}, "by its id": {false, rememberedRegistrations + retiredRegistrations - 1}} {
		table := NewTable(&wire.Head{})
		register := func(id, since uint64) *pb.Answer {
			r := &pb.RegisterRequest{Node: "n", RequestId: id}
			if c.dated || id > 1 {
				r.IfNoneSince = &since
			}
			return table.Apply(0, &wire.Command{Kind: &wire.Command_Call{Call: pb.CallOf(r)}})
		}
		register(1, 0)
		for i := range c.restarts {
			live := register(2+i, table.Revision()).GetRegister().GetIncarnation()
			copied := register(1, 0)
			if _, refusal := table.Current("n", live); refusal != nil {
				t.Fatalf("%s: after %d restarts the copy is told %v, and the live process %v", name, i+1, copied, refusal)
			}
		}
		if kept := len(table.NodeNamed("n").RetiredRequestIds); c.dated && kept > 0 {
			t.Errorf("%s: %d ids are kept for nothing", name, kept)
		}
	}
}

func TestALeaseKeepsTheAddressAtWhichItWasGranted(t *testing.T) {
	table, d := NewTable(&wire.Head{}), newDisk()
	apply := func(request proto.Message) *pb.Answer {
		return table.Apply(0, &wire.Command{Kind: &wire.Command_Call{Call: pb.CallOf(request)}})
	}
	for _, name := range []string{"a", "b", "c"} {
		registered := apply(&pb.RegisterRequest{Node: "n1", Address: name + ":1", IfNoneSince: new(table.Revision())}).GetRegister()
		apply(&pb.AcquireRequest{Node: "n1", Incarnation: registered.Incarnation, Shard: name, Ttl: durationpb.New(time.Second)})
	}
	d.store(table.TakeChanges())
	for _, table := range []*Table{table, d.load(t, table)} {
		for _, name := range []string{"a", "b", "c"} {
			if got := table.Lease(name).Address; got != name+":1" {
				t.Errorf("shard %s is at %q", name, got)
			}
		}
	}
}
