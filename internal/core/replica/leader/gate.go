package leader

import (
	"fmt"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/replica/applier"
	"tenure/internal/core/replica/requests"
	"tenure/internal/core/wire"
)

// A gate turns away the calls that need a later version than the cluster's. A server stops at an entry that it does not
// understand, so without this one caller could stop them all.
type gate struct {
	state   *applier.Applier
	build   *pb.Build
	encoded []byte
}

func (g *gate) refuse(c *requests.Call) *pb.Refusal {
	version, needs := g.state.Members.Config().Version, c.NeedsVersion
	if c.Kind.Is(pb.Logged) || version < g.build.Newest {
		g.encoded = wire.Append(g.encoded[:0], c.Call)
		found, err := wire.Needs(g.encoded, c.Call)
		if err != nil {
			return pb.Refuse(pb.Reason_UNSUPPORTED, "%v", err)
		}
		needs = max(needs, found)
	}
	if needs > version {
		return pb.Refuse(pb.Reason_UNSUPPORTED, "the call needs version %d, and the cluster is at version %d; see `tenure cluster upgrade`", needs, version)
	}
	return nil
}

// checkVersion stops a leader that has itself made a command too new for the cluster. Once in the log, that would stop
// every older server, and close the way back.
func checkVersion(batch []byte, version uint32) {
	if needs, err := wire.Needs(batch, (*wire.Batch)(nil)); err != nil || needs > version {
		panic(fmt.Sprintf("an entry that needs version %d is proposed at version %d: %v", needs, version, err))
	}
}
