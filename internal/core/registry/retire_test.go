package registry

import (
	"fmt"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/orders"
	"tenure/internal/core/wire"
)

func operate(t *Table, request proto.Message) *pb.Refusal {
	return t.Apply(0, &wire.Command{Kind: &wire.Command_Call{Call: pb.CallOf(request)}}).GetRefusal()
}

func TestTheOldestRetiredNamesAreDropped(t *testing.T) {
	table := NewTable(&wire.Head{Revision: 10})
	stored := []orders.Retirement{{Shard: "second", Revision: 2}, {Shard: "again", Revision: 1}, {Shard: "first", Revision: 2}}
	for i := len(stored); i < orders.MaxRetired; i++ {
		stored = append(stored, orders.Retirement{Shard: fmt.Sprint(i), Revision: 3})
	}
	table.LoadRetirements(stored)
	operate(table, &pb.RetireRequest{Shards: []string{"again"}, Undo: true})
	operate(table, &pb.RetireRequest{Shards: []string{"again", "new"}})
	if got := fmt.Sprint(table.TakeChanges().Retirements); got != "[{again 0 false} {again 12 false} {new 12 false} {first 0 false}]" {
		t.Errorf("the changes are %s", got)
	}
}

func TestOnlySoManyPrefixesArePaused(t *testing.T) {
	table := NewTable(&wire.Head{})
	pause := func(i int) *pb.Refusal {
		return operate(table, &pb.PauseRequest{Prefix: fmt.Sprint(i), Duration: durationpb.New(time.Minute)})
	}
	for i := range orders.MaxPauses {
		if refusal := pause(i); refusal != nil {
			t.Fatal(refusal)
		}
	}
	if again, another := pause(0), pause(orders.MaxPauses); again != nil || another.GetReason() != pb.Reason_INVALID {
		t.Errorf("the first is paused again with %v, and one more with %v", again, another)
	}
}
