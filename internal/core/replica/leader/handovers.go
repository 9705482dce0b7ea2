package leader

import (
	"cmp"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/replica/requests"
)

// A move is three trips through the servers' queues while its shard is unled.
const tooBusyToRebalance = 100 * time.Millisecond

var usualPlanAge = durationpb.New(time.Minute)

func (d *dispatcher) rebalance(c *requests.Call, req *pb.RebalanceRequest) {
	if c.Kind.Is(pb.Logged) {
		d.start(c) // It came this way only to have its stamp checked.
		return
	}
	policy, refusal := d.leaderState.PolicyFor(req)
	if refusal != nil {
		d.Requests.Refuse(c, refusal)
		return
	}
	plan := d.balancer.DryRun(d.now(), policy.PreferZone, cmp.Or(req.MaxAge, usualPlanAge).AsDuration())
	d.Requests.Answer(c, &pb.Answer{Response: &pb.Answer_Rebalance{Rebalance: plan}})
}

// leave answers a node that is about to stop.
func (d *dispatcher) leave(req *pb.LeaveRequest) *pb.Answer {
	n, refusal := d.leaderState.Current(req.Node, req.Incarnation)
	if refusal != nil {
		return refusal.Answer()
	}
	return &pb.Answer{Response: &pb.Answer_Leave{Leave: &pb.LeaveResponse{Done: d.chooser.Leave(n)}}}
}

// drainedZone gives no count that costs a step for each shard. The Chooser finds the drained nodes by itself.
func (d *describer) drainedZone(req *pb.DrainRequest) *pb.Answer {
	drain := &pb.DrainResponse{Vacant: uint32(d.chooser.Progress(d.now()).Unled)}
	for _, n := range d.leaderState.NodesIn(req.Zone) {
		drain.Nodes++
		drain.Vacant += uint32(n.Left())
		drain.Leases += uint32(len(n.Held))
	}
	if req.Undo {
		d.chooser.LetBack()
	}
	return &pb.Answer{Response: &pb.Answer_Drain{Drain: drain}}
}

// explain returns the release as it should be logged. Only the leader knows what it has asked for, and every server records why a lease ended.
func (d *describer) explain(r *pb.ReleaseRequest) *pb.ReleaseRequest {
	if r.Why == pb.ReleaseRequest_WHY_UNSPECIFIED && d.chooser.AskedFor(d.now(), r.Shard) {
		r = proto.CloneOf(r)
		r.Why = pb.ReleaseRequest_PLANNED
	}
	return r
}

// explainMany is explain for a narrowed release, which it changes in place.
func (d *describer) explainMany(r *pb.ReleaseManyRequest) *pb.ReleaseManyRequest {
	unasked := func(shard string) bool { return shard != "" && !d.chooser.AskedFor(d.now(), shard) }
	if r.Why == pb.ReleaseRequest_WHY_UNSPECIFIED && !slices.ContainsFunc(r.Shards, unasked) {
		r.Why = pb.ReleaseRequest_PLANNED
	}
	return r
}
