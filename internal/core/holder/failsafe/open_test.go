package failsafe

import (
	"testing"

	pb "tenure/api/tenure/v1"
	"tenure/verify/known"
)

// Nothing ties an ask's incarnation to its sender, so one node can send all of these.
func TestInventedHoldersLeaveRoomForATrueOne(t *testing.T) {
	bug, b := known.Bug(t, "banned-node-fills-a-sponsor"), newBench(t)
	promised := func(holder uint64) bool {
		return b.own.Asked(b.now, &pb.Ask{ClusterId: "cluster", Incarnation: holder, Revision: 100}) != nil
	}
	if !promised(1) {
		t.Fatal("an idle sponsor promises nothing")
	}
	for invented := range uint64(maxHolders) {
		promised(1000 + invented)
	}
	if !promised(2) {
		bug.Errorf("a true holder is refused")
	}
}
