package lease

import pb "tenure/api/tenure/v1"

// A Backlog describes the calls about who holds what that an Office has proposed, and has not seen applied.
type Backlog struct {
	Weight int  // By pb.Kind.Weight.
	Grants bool // Some of them ask for shards.
}

type backlog struct {
	weight int
	asking map[string]int // Accepts and acquires, by node.
}

func (b *backlog) count(call *pb.Call, by int) {
	if kind := call.Kind(); call != nil && kind.Class == pb.Grants {
		b.weight += by * kind.Weight
	}
	if call.GetAccept() != nil || call.GetAcquire() != nil {
		node, _ := call.Actor()
		add(b.asking, node, by)
	}
}

// Backlog is what placement paces itself by.
func (o *Office) Backlog() Backlog { return Backlog{o.backlog.weight, len(o.backlog.asking) > 0} }

// Accepting reports whether an accept or an acquire of the node's is on its way through the log.
func (o *Office) Accepting(n *Node) bool { return o.backlog.asking[n.Name] > 0 }

// LastShard is the highest id that a shard has had.
func (t *Table) LastShard() ShardID { return t.lastID }
