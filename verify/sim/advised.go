package sim

import (
	"time"

	pb "tenure/api/tenure/v1"
)

// In an advised run operators and holders set quorums and policies, accept losses and say that replicas follow, all through the turmoil.
// None of it need be true of these replicas, whose positions are drawn at random. The spec checks the answers.

var adviceCalls = []string{"quorum", "policy", "accept_shard_loss", "rebuilt", "follows"}

func (r *run) startAdvising() {
	r.repeat(pick(r, 30*ms, 100*ms, 400*ms), func() {
		if r.over {
			return
		}
		call := r.advise()
		r.sendAnywhere(call)
		if r.Chance(0.2) { // A late copy.
			r.After(r.between(0, time.Second), func() { r.sendAnywhere(call) })
		}
	})
}

func (r *run) advise() *pb.Call {
	since := pick(r, new(r.anyToken().Token), new(r.Spec().Revision()), new(r.Spec().Revision()))
	shards, n := shuffled(r, r.allShards())[:2], pick(r, r.fleet...)
	if r.Chance(0.7) {
		shards = []string{r.shard()}
	}
	switch dice := r.Rand.IntN(100); {
	case dice < 40:
		request := &pb.QuorumRequest{IfNoneSince: since}
		if r.Chance(0.4) {
			request.Node, request.Incarnation = n.Name, n.Incarnation()
		}
		for _, shard := range shards {
			request.Shards = append(request.Shards, &pb.QuorumRequest_Shard{Shard: shard, Quorum: r.drawQuorum(), Token: r.Spec().Lease(shard).Token})
		}
		return pb.CallOf(request)
	case dice < 55:
		return pb.CallOf(&pb.PolicyRequest{Policy: &pb.Policy{Prefix: r.pausable(), Ordered: r.Chance(0.7)}, Remove: r.Chance(0.4), IfNoneSince: pick(r, since, nil)})
	case dice < 80:
		return pb.CallOf(&pb.AcceptShardLossRequest{Shards: shards, IfNoneSince: since, Heirs: pick(r, nil, []string{r.anyNode()})})
	case dice < 90:
		return pb.CallOf(&pb.RebuiltRequest{Node: pick(r, r.anyNode(), r.anyNode(), "stranger"), Prefix: r.prefix(), IfNoneSince: since})
	}
	t := r.anyToken()
	return pb.CallOf(&pb.FollowsRequest{Node: n.Name, Incarnation: n.Incarnation(), Shards: []string{t.Shard}, Tokens: []uint64{t.Token}})
}

// drawQuorum returns nil for a call that removes one.
func (r *run) drawQuorum() *pb.Quorum {
	q := &pb.Quorum{}
	for _, n := range shuffled(r, r.fleet)[:r.Rand.IntN(len(r.fleet)+1)] {
		q.Members = append(q.Members, n.Name)
	}
	if len(q.Members) == 0 {
		return nil
	}
	q.Copies = 1 + r.Rand.Uint32N(uint32(len(q.Members)))
	return q
}
