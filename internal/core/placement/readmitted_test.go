package placement

import (
	"testing"
	"time"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/wire"
)

func TestTheFirstNodeBackAfterAnAcceptedLossWaitsForTheOthers(t *testing.T) {
	f := newFleet(t)
	f.run(time.Minute)
	f.leaderState.Propose(&wire.Command{Kind: &wire.Command_AcceptLoss{AcceptLoss: &wire.AcceptLoss{Revision: 1000}}})
	f.commit()
	comeBack := func(node string) {
		f.apply(pb.CallOf(&pb.RegisterRequest{Node: node}))
		f.stand(&pb.Candidacy{Shard: "a"}, node)
	}
	comeBack("n4")
	f.waits("back", 5*time.Second, mute, mute, mute, 5)
	comeBack("n5")
	f.goesTo("n5", maxReturnWait, mute, mute, mute, 5, 1000)
}
