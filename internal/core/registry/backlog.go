package registry

import (
	"slices"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/index"
	"tenure/internal/core/lease"
)

// A Backlog describes the expiries, and the calls about who holds what, that a LeaderState has proposed, and has not seen applied.
type Backlog struct {
	Weight   int  // By pb.Kind.Weight.
	Grants   bool // Some of them ask for shards.
	Expiring bool // More leases have run out than one sweep could take.
}

type backlog struct {
	weight               int
	accepting, acquiring map[string]int // By node.
	bulk                 map[bulkID]int
}

// A bulkID is what all copies of an accept or a stand have in common. Those are the calls that can name thousands of
// shards. It is zero for any other call, and for one whose copies cannot be told from new calls.
type bulkID struct {
	node                       string
	incarnation, accept, stand uint64
}

func bulkIDOf(call *pb.Call) bulkID {
	id := bulkID{accept: call.GetAccept().GetRequestId(), stand: call.GetStand().GetRequestId()}
	if id != (bulkID{}) {
		id.node, id.incarnation = call.Actor()
	}
	return id
}

func newBacklog() backlog {
	return backlog{accepting: map[string]int{}, acquiring: map[string]int{}, bulk: map[bulkID]int{}}
}

func (b *backlog) count(call *pb.Call, by int) {
	if kind := call.Kind(); call != nil && kind.Class == pb.Grants {
		b.weight += by * kind.Weight
	}
	if r := call.GetAccept(); r != nil {
		index.Count(b.accepting, r.Node, by)
	}
	if r := call.GetAcquire(); r != nil {
		index.Count(b.acquiring, r.Node, by)
	}
	if id := bulkIDOf(call); id != (bulkID{}) {
		index.Count(b.bulk, id, by)
	}
}

// Backlog returns how much is on its way through the log. Package placement paces itself by that.
func (o *LeaderState) Backlog() Backlog {
	return Backlog{o.backlog.weight + o.Expiring()/4, len(o.backlog.accepting)+len(o.backlog.acquiring) > 0, o.Sweeping()}
}

// Accepting reports whether an accept of the node's is on its way through the log.
func (o *LeaderState) Accepting(n *lease.Node) bool { return o.backlog.accepting[n.Name] > 0 }

// Acquiring reports whether an acquire is.
func (o *LeaderState) Acquiring(n *lease.Node) bool { return o.backlog.acquiring[n.Name] > 0 }

// AcceptInLog reports whether the accept with a request id is.
func (o *LeaderState) AcceptInLog(node string, incarnation, request uint64) bool {
	return o.backlog.bulk[bulkID{node: node, incarnation: incarnation, accept: request}] > 0
}

// Repeats reports whether a call is plainly a copy of an accept or a stand that is in the log. Copies come when the
// log is slow, so they are kept out of it, and wait for Recall. One that this misses is judged by the log like the first.
//
// It must not miss a copy of an accept while any lease that the first won lasts, or the copy would win what the first did not.
// Once such a lease has ended, the log sees to that (Node.SpentAcquire).
func (o *LeaderState) Repeats(call *pb.Call) bool {
	if call.GetAccept() == nil && call.GetStand() == nil {
		return false
	}
	id := bulkIDOf(call)
	n, _ := o.Current(id.node, id.incarnation)
	switch shards := call.GetAccept().GetShards(); {
	case n == nil:
		return false
	case o.backlog.bulk[id] > 0:
		return true
	case len(shards) > 0:
		return n.MayHaveHad(id.accept) && slices.ContainsFunc(o.ShardsNamed(shards), func(shard lease.ShardID) bool {
			s := o.Shard(shard)
			return s.GrantedTo(n) && s.Terms().Request >= id.accept // An acquire may have renewed it since, under a later id.
		})
	}
	return id.stand != 0 && id.stand == n.LastStand
}

// MayRepeat is Repeats for an accept whose shards are not at hand. It is true at least whenever that would be.
func (o *LeaderState) MayRepeat(r *pb.AcceptRequest) bool {
	n, _ := o.Current(r.Node, r.Incarnation)
	return n != nil && (n.MayHaveHad(r.RequestId) || o.AcceptInLog(r.Node, r.Incarnation, r.RequestId))
}

// Recall answers a call that Repeats with what the earlier copy did. It returns nil if the call must wait for that
// to be applied.
func (o *LeaderState) Recall(call *pb.Call) *pb.Answer {
	r := call.GetAccept()
	switch {
	case o.backlog.bulk[bulkIDOf(call)] > 0:
		return nil
	case r == nil:
		return &pb.Answer{}
	}
	n := o.NodeNamed(r.Node)
	tokens := make([]uint64, len(r.Shards))
	for i, name := range r.Shards {
		if s := o.Shard(o.ShardNamed(name)); s.WonBy(n, r) {
			tokens[i] = uint64(s.Token)
		}
	}
	return &pb.Answer{Response: &pb.Answer_Accept{Accept: &pb.AcceptResponse{Tokens: tokens}}}
}
