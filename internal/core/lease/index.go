package lease

import (
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"tenure/internal/core/wire"
)

// The indexes find nodes and shards, and note which have changed. They know nothing of leases.

type nodeIndex struct {
	nodes      []*Node // By id.
	freeNodes  []NodeID
	byName     []*Node
	nodeIDs    map[string]NodeID
	dirtyNodes []NodeID
	removed    []NodeID // Their ids are free once the changes have been taken.
}

// nobody is at every id that is free. Whoever still has such an id finds a node that is not live, and has no shards.
var nobody = &Node{Node: &wire.Node{Deregistered: true}}

func (x *nodeIndex) LoadNode(record *wire.Node) *Node {
	if len(x.freeNodes) == 0 {
		x.freeNodes = append(x.freeNodes, NodeID(len(x.nodes)))
		x.nodes = append(x.nodes, nobody)
	}
	last := len(x.freeNodes) - 1
	n := &Node{Node: record, ID: x.freeNodes[last], horizon: noHorizon}
	x.freeNodes = x.freeNodes[:last]
	x.nodes[n.ID] = n
	x.nodeIDs[n.Name] = n.ID
	x.byName = slices.Insert(x.byName, x.placeOf(n.Name), n)
	return n
}

// removeNode frees the name at once.
func (x *nodeIndex) removeNode(n *Node) {
	place := x.placeOf(n.Name)
	x.byName = slices.Delete(x.byName, place, place+1)
	delete(x.nodeIDs, n.Name)
	n.dirty = false
	x.removed = append(x.removed, n.ID)
}

// NodesFrom returns the nodes in the order of their names, from the first whose name is not below the one given.
func (x *nodeIndex) NodesFrom(name string) []*Node { return x.byName[x.placeOf(name):] }

func (x *nodeIndex) placeOf(name string) int {
	place, _ := slices.BinarySearchFunc(x.byName, name, func(n *Node, name string) int { return strings.Compare(n.Name, name) })
	return place
}

// Nodes returns every node, in the order of their names.
func (x *nodeIndex) Nodes() []*Node { return x.byName }

func (x *nodeIndex) Node(id NodeID) *Node { return x.nodes[id] }

func (x *nodeIndex) NodeNamed(name string) *Node { return x.nodes[x.nodeIDs[name]] }

func (x *nodeIndex) name(id NodeID) string {
	if id == 0 {
		return ""
	}
	return x.nodes[id].Name
}

// editNode is the way to a node that a command changes, so that it gets stored.
func (x *nodeIndex) editNode(n *Node) *Node {
	if !n.dirty {
		n.dirty = true
		x.dirtyNodes = append(x.dirtyNodes, n.ID)
	}
	return n
}

// takeNodes returns the records that have changed, and the ids that it has freed.
func (x *nodeIndex) takeNodes() (records []*wire.Node, freed []NodeID) {
	for _, id := range x.dirtyNodes {
		if n := x.nodes[id]; n.dirty {
			n.dirty = false
			records = append(records, proto.CloneOf(n.Node))
		}
	}
	x.dirtyNodes = x.dirtyNodes[:0]
	freed, x.removed = x.removed, nil
	for _, id := range freed {
		x.nodes[id] = nobody
	}
	x.freeNodes = append(x.freeNodes, freed...)
	return records, freed
}

// Shards are kept in blocks. Growing one slice of 120,000 stopped the leader for 77 ms.
const shardsInBlock = 256

type block [shardsInBlock]Shard

// noShards stands in for every block that is empty, so that a table which shrinks gives its memory back. It is never written.
var noShards = new(block)

type shardIndex struct {
	shards    []*block
	free      [][]ShardID // In each block.
	firstOpen int         // No block before this has a free id. Filling the first lets the last ones empty.
	lastID    ShardID
	names     *names
	touched   []ShardID

	prefetched int // Never read. Without it the compiler would drop what prefetch does.
}

func newShardIndex() shardIndex {
	x := shardIndex{names: newNames()}
	x.freeID() // Zero is none.
	return x
}

// ShardIDs yields the id of every shard.
func (x *shardIndex) ShardIDs(yield func(ShardID) bool) {
	for id := range x.lastID + 1 {
		if x.Shard(id).Name != "" && !yield(id) {
			return
		}
	}
}

// Shard is good until the next command. The shard with id zero is vacant and has no candidates.
func (x *shardIndex) Shard(id ShardID) *Shard { return &x.shards[id/shardsInBlock][id%shardsInBlock] }

// LastShard is the highest id that a shard has had.
func (x *shardIndex) LastShard() ShardID { return x.lastID }

func (x *shardIndex) addShard(name string) ShardID {
	id := x.ShardNamed(name)
	if id == 0 {
		id = x.freeID()
		x.Shard(id).Name = name
		x.names.add(name, id)
	}
	return id
}

func (x *shardIndex) freeID() ShardID {
	for x.firstOpen < len(x.shards) && x.full(x.firstOpen) {
		x.firstOpen++
	}
	b := x.firstOpen
	if b == len(x.shards) {
		x.shards = append(x.shards, noShards)
		x.free = append(x.free, nil)
	}
	if x.shards[b] == noShards {
		x.shards[b] = new(block)
		for i := range shardsInBlock {
			x.free[b] = append(x.free[b], ShardID((b+1)*shardsInBlock-1-i))
		}
	}
	last := len(x.free[b]) - 1
	id := x.free[b][last]
	x.free[b] = x.free[b][:last]
	x.lastID = max(x.lastID, id)
	return id
}

func (x *shardIndex) full(b int) bool { return x.shards[b] != noShards && len(x.free[b]) == 0 }

// editShard is the way to a shard that a command changes, so that it gets stored.
func (x *shardIndex) editShard(id ShardID) *Shard {
	s := x.touch(id)
	s.dirty = true
	return s
}

func (x *shardIndex) touch(id ShardID) *Shard {
	s := x.Shard(id)
	if !s.touched {
		s.touched = true
		x.touched = append(x.touched, id)
	}
	return s
}

func (x *shardIndex) removeShard(id ShardID) {
	x.names.remove(x.Shard(id).Name, id)
	*x.Shard(id) = Shard{}
	b := int(id / shardsInBlock)
	x.firstOpen = min(x.firstOpen, b)
	x.free[b] = append(x.free[b], id)
	if len(x.free[b]) == shardsInBlock {
		x.shards[b] = noShards
		x.free[b] = nil
	}
}
