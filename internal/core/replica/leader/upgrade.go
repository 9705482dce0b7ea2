package leader

import (
	"fmt"

	"google.golang.org/protobuf/proto"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/replica/requests"
	"tenure/internal/core/wire"
)

// upgrade is like decide.
func (r *reshaper) upgrade(c *requests.Call) *pb.Answer {
	step, refusal := r.State.Members.PlanUpgrade(c.GetUpgrade().Version, r.followers.health)
	switch {
	case refusal != nil:
		return refusal.Answer()
	case step == nil || c.GetUpgrade().DryRun:
		return r.upgraded()
	}
	r.step = step
	r.call = c
	return nil
}

func (r *reshaper) upgraded() *pb.Answer {
	return &pb.Answer{Response: &pb.Answer_Upgrade{Upgrade: &pb.UpgradeResponse{Version: r.State.Members.Version()}}}
}

// checkVersion stops a leader that has itself made an entry too new for the cluster. Once in the log, that would stop
// every older server, and close the way back.
func (p *proposals) checkVersion(encoded []byte, as proto.Message) {
	version := p.State.Members.Version()
	if version == p.Env.Build.Newest {
		return
	}
	if needs, err := wire.Needs(encoded, as); err != nil || needs > version {
		panic(fmt.Sprintf("an entry that needs version %d is proposed at version %d: %v", needs, version, err))
	}
}
