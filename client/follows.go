package client

import (
	"context"

	pb "tenure/api/tenure/v1"
)

// A followsCall is one request, which the calls of Follows that came while the last was under way share.
type followsCall struct {
	request  *pb.FollowsRequest
	answered chan struct{}
	err      error
}

// Follows says that the node's replica of a shard follows the holder of a token, and has no write which that one lacks. It is for
// replicas that give bare numbers: one that was absent or ahead at a failover may have forked, and cannot win on its number until this is said.
// Call it whenever a replica has been rebuilt from a new holder, or has been seen to follow one. It can be repeated.
func (n *Node) Follows(ctx context.Context, shard string, token uint64) error {
	if refusal := pb.ValidName("shard", shard); refusal != nil {
		return refusal
	}
	if ctx.Err() != nil {
		return whyEnded(ctx)
	}
	f := n.gatherFollows(shard, token)
	if err := await(ctx, f.answered); err != nil {
		return uncertain(err)
	}
	return f.err
}

func (n *Node) gatherFollows(shard string, token uint64) *followsCall {
	n.mu.Lock()
	defer n.mu.Unlock()
	if len(n.follows) < 2 || len(n.follows[len(n.follows)-1].request.Shards) == pb.MaxShards {
		n.follows = append(n.follows, &followsCall{request: &pb.FollowsRequest{Node: n.Name(), Incarnation: n.Incarnation()}, answered: make(chan struct{})})
	}
	f := n.follows[len(n.follows)-1]
	f.request.Shards, f.request.Tokens = append(f.request.Shards, shard), append(f.request.Tokens, token)
	if len(n.follows) == 1 {
		go n.sendFollows(f)
	}
	return f
}

func (n *Node) sendFollows(f *followsCall) {
	_, f.err = n.do(context.Background(), pb.CallOf(f.request))
	close(f.answered)
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.follows = n.follows[1:]; len(n.follows) > 0 {
		go n.sendFollows(n.follows[0])
	}
}
