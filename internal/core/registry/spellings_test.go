package registry

import (
	"testing"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/wire"
)

func TestSpellingsThatAreBothStoredBothWork(t *testing.T) {
	table := NewTable(&wire.Head{})
	table.LoadNode(&wire.Node{Name: "db-1", Zone: "east", Incarnation: 1})
	logged := pb.CallOf(&pb.RegisterRequest{Node: "DB-1", Zone: "EAST"})
	if a := table.Apply(0, &wire.Command{Kind: &wire.Command_Call{Call: logged}}); a.GetRefusal() != nil {
		t.Fatalf("an older leader's entry is refused: %v", a)
	}
	leaderState := table.TakeOffice(0)
	for r, refused := range map[*pb.RegisterRequest]bool{
		{Node: "db-1", Zone: "east"}: false,
		{Node: "DB-1", Zone: "EAST"}: false,
		{Node: "db-2", Zone: "EAST"}: false,
		{Node: "Db-1", Zone: "east"}: true,
		{Node: "db-2", Zone: "East"}: true,
	} {
		if got := leaderState.RefuseSpelling(r); (got != nil) != refused {
			t.Errorf("{%v} is answered {%v}", r, got)
		}
	}
}
