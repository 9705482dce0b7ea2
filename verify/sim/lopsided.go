package sim

import (
	"time"

	pb "tenure/api/tenure/v1"
)

// Rebalancing waits for three calm seconds and needs something to even out, so the usual run sees little of it. A lopsided run is
// longer, has more shards, and keeps the automatic mode on, so that its moves meet the faults.
func (r *run) drawLopsidedness() {
	r.shards = 12
	r.turmoil += 12 * time.Second
	r.faultEvery = max(r.faultEvery, time.Second)
	r.repeat(2*time.Second, func() {
		if !r.over {
			r.ask(pb.CallOf(&pb.RebalanceRequest{Mode: pb.RebalanceRequest_AUTOMATIC}), func(*pb.Answer) {})
		}
	})
}
