package lease

import (
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"tenure/internal/core/queue"
	"tenure/internal/core/wire"
)

// The indexes find nodes and shards, and note which have changed. They know nothing of leases.

type nodeIndex struct {
	nodes      []*Node
	byName     []*Node
	nodeIDs    map[string]NodeID
	spelt      spellings
	dirtyNodes []NodeID
	glances    []Glance // By id. Only an Office reads them.
	dataSince  []uint64 // By id: each Node's, where a search of all shards finds it in the cache.
	company    []uint8  // By id: the most candidates that any of the node's shards has had.

	freeNodes []NodeID // The ids of those that were forgotten, oldest first.
	resting   int      // So many of them are not used again yet.
}

// restingIDs gives a leader time to drop what it knew under an id, such as the node's part in a canvass.
const restingIDs = 4096

func (x *nodeIndex) LoadNode(record *wire.Node) *Node {
	n := &Node{Node: record, ID: NodeID(len(x.nodes)), horizon: noHorizon}
	if len(x.freeNodes) > x.resting {
		free := x.nodes[queue.Shift(&x.freeNodes)]
		free.Node = record
		n = free
	} else {
		x.nodes = append(x.nodes, n)
		x.glances = append(x.glances, Glance{})
		x.company = append(x.company, 0)
		x.dataSince = append(x.dataSince, 0)
	}
	x.dataSince[n.ID] = n.dataSince()
	n.reach = reach{within: record.Prefixes}
	x.nodeIDs[n.Name] = n.ID
	x.spelt.count(n.Name, n.Zone, +1)
	x.byName = slices.Insert(x.byName, x.placeOf(n.Name), n)
	return n
}

// removeNode takes a node that has no shards. Whoever still has its id finds one with no name, which has been deregistered.
func (x *nodeIndex) removeNode(n *Node) {
	place := x.placeOf(n.Name)
	x.byName = slices.Delete(x.byName, place, place+1)
	delete(x.nodeIDs, n.Name)
	x.spelt.count(n.Name, n.Zone, -1)
	x.freeNodes = append(x.freeNodes, n.ID)
	x.glances[n.ID], x.company[n.ID] = Glance{}, 0
	*n = Node{Node: &wire.Node{Deregistered: true}, ID: n.ID, horizon: noHorizon, visit: n.visit}
}

// NodeCount leaves out those that were forgotten.
func (x *nodeIndex) NodeCount() int { return len(x.byName) }

// NodesFrom returns the nodes in the order of their names, from the first whose name is not below the one given.
func (x *nodeIndex) NodesFrom(name string) []*Node { return x.byName[x.placeOf(name):] }

func (x *nodeIndex) placeOf(name string) int {
	place, _ := slices.BinarySearchFunc(x.byName, name, func(n *Node, name string) int { return strings.Compare(n.Name, name) })
	return place
}

// Nodes returns what is at each id, in order.
func (x *nodeIndex) Nodes() []*Node { return x.nodes[1:] }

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
	x.glances[n.ID].until = 0
	if !n.dirty {
		n.dirty = true
		x.dirtyNodes = append(x.dirtyNodes, n.ID)
	}
	return n
}

// takeNodes returns the records that have changed.
func (x *nodeIndex) takeNodes() (records []*wire.Node) {
	for _, id := range x.dirtyNodes {
		if n := x.nodes[id]; n.dirty { // Otherwise it has been forgotten.
			n.dirty = false
			records = append(records, proto.CloneOf(n.Node))
		}
	}
	x.dirtyNodes = x.dirtyNodes[:0]
	return records
}

// Shards are kept in blocks. Growing one slice of 120,000 stopped the leader for 77 ms.
const shardsInBlock = 256

type shardIndex struct {
	shards  [][]Shard // Not pointers to arrays: to check one of those for nil, Go reads the block's first byte, which is a cache miss.
	lastID  ShardID
	free    []ShardID
	names   *names
	touched []Touch

	prefetched int // Never read. Without it the compiler would drop what prefetch does.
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
func (x *shardIndex) Shard(id ShardID) *Shard {
	return &x.shards[uint32(id)/shardsInBlock][uint32(id)%shardsInBlock]
}

// LastShard is the highest id that a shard has had.
func (x *shardIndex) LastShard() ShardID { return x.lastID }

func (x *shardIndex) addShard(name string) ShardID {
	id := x.ShardNamed(name)
	if id == 0 {
		id = x.freeID()
		name = strings.Clone(name) // It may point into an entry of the log.
		s := x.Shard(id)
		s.Name, s.Candidates = name, s.room[:0]
		x.names.add(name, id)
	}
	return id
}

func (x *shardIndex) freeID() ShardID {
	if last := len(x.free) - 1; last >= 0 {
		id := x.free[last]
		x.free = x.free[:last]
		return id
	}
	x.lastID++
	if x.lastID%shardsInBlock == 0 {
		x.shards = append(x.shards, make([]Shard, shardsInBlock))
	}
	return x.lastID
}

// editShard is the way to a shard that a command changes, so that it gets stored.
func (x *shardIndex) editShard(id ShardID) *Shard {
	s := x.touch(id)
	s.dirty = true
	return s
}

func (x *shardIndex) touch(id ShardID) *Shard {
	s := x.Shard(id)
	if s.touched == 0 {
		x.touched = append(x.touched, Touch{Shard: id})
		s.touched = int32(len(x.touched))
	}
	return s
}

func (x *shardIndex) removeShard(id ShardID) {
	x.free = append(x.free, id)
	x.names.remove(x.Shard(id).Name, id)
	*x.Shard(id) = Shard{}
}
