package lease

import pb "tenure/api/tenure/v1"

// A Backlog describes the calls about who holds what that an Office has proposed, and has not seen applied.
type Backlog struct {
	Weight int  // By pb.Kind.Weight.
	Grants bool // Some of them ask for shards.
}

type backlog struct {
	weight  int
	asking  map[string]int // Accepts and acquires, by node.
	accepts map[acceptID]int
}

// An acceptID is what all copies of an accept have in common.
type acceptID struct {
	node                 string
	incarnation, request uint64
}

func idOf(r *pb.AcceptRequest) acceptID { return acceptID{r.Node, r.Incarnation, r.RequestId} }

func newBacklog() backlog { return backlog{asking: map[string]int{}, accepts: map[acceptID]int{}} }

func (b *backlog) count(call *pb.Call, by int) {
	if kind := call.Kind(); call != nil && kind.Class == pb.Grants {
		b.weight += by * kind.Weight
	}
	if call.GetAccept() != nil || call.GetAcquire() != nil {
		node, _ := call.Actor()
		add(b.asking, node, by)
	}
	if accept := call.GetAccept(); accept != nil {
		add(b.accepts, idOf(accept), by)
	}
}

// Backlog is what placement paces itself by.
func (o *Office) Backlog() Backlog { return Backlog{o.backlog.weight, len(o.backlog.asking) > 0} }

// Accepting reports whether an accept or an acquire of the node's is on its way through the log.
func (o *Office) Accepting(n *Node) bool { return o.backlog.asking[n.Name] > 0 }

// Repeats reports whether an accept is plainly a copy of one that is in the log. Copies come when the log is slow, so
// they are kept out of it, and wait for Recall. One that this misses is judged by the log like the first.
func (o *Office) Repeats(r *pb.AcceptRequest) bool {
	n, _ := o.Current(r.Node, r.Incarnation)
	return n != nil && (o.backlog.accepts[idOf(r)] > 0 || len(r.Shards) > 0 && o.Shard(o.shardIDs[r.Shards[0]]).wonBy(n, r))
}

// Recall answers an accept that Repeats with what the earlier copy won. It returns nil if the call must wait for that
// to be applied.
func (o *Office) Recall(r *pb.AcceptRequest) *pb.Answer {
	if o.backlog.accepts[idOf(r)] > 0 {
		return nil
	}
	n := o.NodeNamed(r.Node)
	tokens := make([]uint64, len(r.Shards))
	for i, name := range r.Shards {
		if s := o.Shard(o.shardIDs[name]); s.wonBy(n, r) {
			tokens[i] = uint64(s.Token)
		}
	}
	return &pb.Answer{Response: &pb.Answer_Accept{Accept: &pb.AcceptResponse{Tokens: tokens}}}
}

// LastShard is the highest id that a shard has had.
func (t *Table) LastShard() ShardID { return t.lastID }
