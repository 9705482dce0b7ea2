package sim

import (
	"time"

	pb "tenure/api/tenure/v1"
)

// startForgetting has an operator forget nodes and retire shards, with no regard for whether they are in use. In some runs the
// leader forgets a node as soon as it is dead. Nodes that were only cut off must come back, or requireHolders will say so.
func (r *run) startForgetting() {
	r.repeat(pick(r, 100*ms, time.Second, 10*time.Second), func() {
		if r.over {
			return
		}
		call := pb.CallOf(&pb.ForgetRequest{Node: r.anyNode()})
		if r.Chance(0.5) { // The judge allows for no deletions, and knows nothing of these shards' keys.
			call = pb.CallOf(&pb.RetireRequest{Shards: shuffled(r, ownShards)[:pick(r, 1, 1, 2)], Force: r.Chance(0.5)})
		}
		s := r.Server(pick(r, r.Config().Servers...).Name)
		pick(r, s.Call, s.Relay)(call, func(*pb.Answer) {})
		s.Relay(pb.CallOf(&pb.ListShardsRequest{Prefix: r.prefix(), After: pick(r, "", r.anyShard()), Limit: r.limit()}), func(*pb.Answer) {})
	})
}
