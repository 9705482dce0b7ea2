package leader

import (
	"google.golang.org/protobuf/proto"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/replica/requests"
)

// This file has the dispatcher's part in the calls that say who may lead a shard next.

func (d *dispatcher) refuseMove(req *pb.MoveRequest) *pb.Refusal {
	if n := d.leaderState.NodeNamed(req.Node); n != nil && !d.leaderState.Live(d.now(), n) {
		return pb.Refuse(pb.Reason_INVALID, "node %s has fallen silent, or its answers come too late; choose a live candidate", req.Node)
	}
	if state := d.chooser.Explainer().WhyUnfit(req.Shard, req.Node); state != "" {
		return pb.Refuse(pb.Reason_INVALID, "the replica of shard %s on node %s is %s, and so unfit to lead; mend that, or choose another", req.Shard, req.Node, state)
	}
	return nil
}

// refuseRebuilt refuses a date from the future, with which a late copy would end the marks of failovers that were still to come.
func (d *dispatcher) refuseRebuilt(req *pb.RebuiltRequest) *pb.Refusal {
	if date := req.GetIfNoneSince(); date > d.leaderState.Revision() {
		return pb.Refuse(pb.Reason_INVALID, "if_none_since is %d, and the cluster is only at revision %d", date, d.leaderState.Revision())
	}
	return nil
}

// acceptingOnlyIfSaid returns a move as it should be logged. The table would take one that does not say to accept the loss of a vacant shard.
func acceptingOnlyIfSaid(req *pb.MoveRequest) *pb.MoveRequest {
	req = proto.CloneOf(req)
	req.AcceptLoss = new(req.GetAcceptLoss())
	return req
}

// withForcedSuccessors returns the request as it should be logged.
func (d *dispatcher) withForcedSuccessors(req *pb.AcceptShardLossRequest) *pb.AcceptShardLossRequest {
	logged := &pb.AcceptShardLossRequest{Shards: req.Shards, IfNoneSince: req.IfNoneSince}
	for _, id := range d.leaderState.ShardsNamed(req.Shards) {
		logged.Heirs = append(logged.Heirs, d.chooser.ForcedSuccessor(d.now(), id))
	}
	return logged
}

func (d *dispatcher) setQuorums(c *requests.Call, req *pb.QuorumRequest) {
	switch done, refusal := d.chooser.SetQuorums(d.now(), req); {
	case refusal != nil:
		d.Requests.Refuse(c, refusal)
	case done:
		d.Requests.Answer(c, &pb.Answer{})
	default:
		c.InDoubt = true // The holders' answers are logged, whatever becomes of the call.
		d.block(c)
	}
}
