package leader

import (
	pb "tenure/api/tenure/v1"
)

// leave answers a node that is about to stop.
func (d *desk) leave(req *pb.LeaveRequest) *pb.Answer {
	n, refusal := d.office.Current(req.Node, req.Incarnation)
	if refusal != nil {
		return refusal.Answer()
	}
	return &pb.Answer{Response: &pb.Answer_Leave{Leave: &pb.LeaveResponse{Done: d.chooser.Leave(n)}}}
}

// drainedZone leaves out the counts that cost a step for each shard. The Chooser finds the drained nodes by itself.
func (d *desk) drainedZone(req *pb.DrainRequest) *pb.Answer {
	drain := &pb.DrainResponse{}
	for _, n := range d.office.NodesIn(req.Zone) {
		drain.Nodes++
		drain.Leases += uint32(len(n.Held))
	}
	if req.Undo {
		d.chooser.LetBack()
	}
	return &pb.Answer{Response: &pb.Answer_Drain{Drain: drain}}
}
