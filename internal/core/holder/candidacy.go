package holder

import (
	"cmp"
	"maps"
	"slices"
	"time"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/mono"
)

// A bid waits this long for positions that the application is still finding, so that they share a call.
const bidGather = 5 * time.Millisecond

type candidacy struct {
	// fit has the shards that the node stands for, and whether it may lead each. It changes when
	// the application says so, ahead of the cluster.
	fit       map[string]bool
	stands    queue[*Op] // Only the first is under way, so they apply in order.
	lastStand uint64

	canvassed map[string]bool // The application is finding its position.
	// Bids gather here while a call with earlier ones is under way. A shard's latest bid counts.
	bids    map[string]*pb.BidRequest_Bid
	bidding bool
	bidAt   mono.Instant // Zero unless bids are waiting for other positions.
	// Invitations gather in the same way.
	invitations map[string]bool
	accepting   bool
}

func newCandidacy() candidacy {
	return candidacy{fit: map[string]bool{}, canvassed: map[string]bool{}, bids: map[string]*pb.BidRequest_Bid{}, invitations: map[string]bool{}}
}

// Stand changes the node's candidacies, at most pb.MaxShards of each kind at a time.
func (n *Node) Stand(now mono.Instant, candidacies []*pb.Candidacy, withdraw []string) *Op {
	op := n.standOp(candidacies, withdraw)
	if n.admit(now, op, withdrawn) {
		n.stand(now, op)
	}
	return op
}

// WithdrawAll ends every candidacy for good. The Node keeps the leases that it has, and takes no more.
func (n *Node) WithdrawAll(now mono.Instant) {
	for shards := range slices.Chunk(slices.Sorted(maps.Keys(n.fit)), pb.MaxShards) {
		if n.stage == running {
			n.stand(now, n.standOp(nil, shards))
		}
	}
	n.stage = max(n.stage, withdrawn)
}

func (n *Node) standOp(candidacies []*pb.Candidacy, withdraw []string) *Op {
	n.lastStand++
	return &Op{purpose: toStand, Call: &pb.Call{Request: &pb.Call_Stand{Stand: &pb.StandRequest{
		Node: n.cfg.Name, Incarnation: n.incarnation, Candidacies: candidacies, Withdrawn: withdraw, RequestId: n.lastStand,
	}}}}
}

func (n *Node) stand(now mono.Instant, op *Op) {
	for _, c := range op.Call.GetStand().Candidacies {
		n.fit[c.Shard] = !c.Unfit
	}
	for _, shard := range op.Call.GetStand().Withdrawn {
		delete(n.fit, shard)
	}
	n.track(now, op)
	if n.stands.push(op); n.stands.len() == 1 {
		n.enqueue(op)
	}
}

func (n *Node) stood() {
	if n.stands.pop(); n.stands.len() > 0 {
		n.enqueue(n.stands.first())
	}
}

// notice acts on a notice, which may be late or repeated.
func (n *Node) notice(now mono.Instant, notice *pb.Notice) {
	for _, shard := range notice.Canvass {
		if !n.fit[shard] {
			n.decline(shard)
		} else if !n.cfg.Positions {
			n.Bid(shard, 0, true)
		} else if !n.canvassed[shard] {
			n.canvassed[shard] = true
			n.out.Canvass = append(n.out.Canvass, shard)
		}
	}
	for _, shard := range notice.Invite {
		if !n.fit[shard] {
			n.decline(shard)
		} else {
			n.invitations[shard] = true
		}
	}
	for _, token := range notice.Yield {
		if l := n.byToken[token]; l != nil && !l.yielding {
			l.yielding = true
			n.tell(now, l, Yield)
		}
	}
}

// Bid answers Effects.Canvass with the node's position in a shard, or declines if !ok.
func (n *Node) Bid(shard string, position uint64, ok bool) {
	delete(n.canvassed, shard)
	n.bids[shard] = &pb.BidRequest_Bid{Shard: shard, Position: position, Decline: !ok || !n.fit[shard]}
}

func (n *Node) decline(shard string) {
	n.bids[shard] = &pb.BidRequest_Bid{Shard: shard, Decline: true}
}

func (n *Node) sendBids(now mono.Instant) {
	if n.bidding || len(n.bids) == 0 || n.incarnation == 0 {
		return
	}
	if n.bidAt = cmp.Or(n.bidAt, now.Add(bidGather)); len(n.canvassed) > 0 && !n.due(now, n.bidAt) {
		return
	}
	request := &pb.BidRequest{Node: n.cfg.Name, Incarnation: n.incarnation}
	for _, shard := range slices.Sorted(maps.Keys(n.bids))[:min(len(n.bids), pb.MaxShards)] {
		request.Bids = append(request.Bids, n.bids[shard])
		delete(n.bids, shard)
	}
	n.bidding, n.bidAt = true, 0
	n.start(now, &Op{purpose: toBid, Call: &pb.Call{Request: &pb.Call_Bid{Bid: request}}})
}
