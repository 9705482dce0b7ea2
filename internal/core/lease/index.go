package lease

import (
	"fmt"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"tenure/internal/core/index"
	"tenure/internal/core/queue"
	"tenure/internal/core/wire"
)

// The indexes find nodes and shards, and note which have changed. They know nothing of leases.

type nodeIndex struct {
	nodes      []*Node
	byName     []*Node
	nodeIDs    index.Names
	dirtyNodes []NodeID
	glances    []Glance // By id. Only a LeaderState reads them.

	freeNodes  []NodeID // The ids of those that were forgotten, oldest first.
	RestingIDs int      // So many of them are not used again yet.
}

// restingIDs gives a leader time to drop what it knew under an id, such as the node's part in a canvass.
const restingIDs = 4096

// AddNode adds a node that the table lacks.
func (x *nodeIndex) AddNode(record *wire.Node) *Node {
	n := &Node{Node: record, ID: NodeID(len(x.nodes)), observed: observed{horizon: noHorizon}}
	if len(x.freeNodes) > x.RestingIDs {
		free := x.nodes[queue.Shift(&x.freeNodes)]
		free.Node = record
		n = free
	} else {
		x.nodes = append(x.nodes, n)
		x.glances = append(x.glances, Glance{})
	}
	x.nodeIDs.Add(x.nodeIDs.Hash(n.Name), ShardID(n.ID))
	x.byName = slices.Insert(x.byName, x.placeOf(n.Name), n)
	return n
}

// RemoveNode removes a node that has no shards. Whoever still has its id finds a node with no name, which has been deregistered.
func (x *nodeIndex) RemoveNode(n *Node) {
	if len(n.Held) > 0 {
		panic(fmt.Sprintf("node %s is removed with %d leases", n.Name, len(n.Held)))
	}
	place := x.placeOf(n.Name)
	x.byName = slices.Delete(x.byName, place, place+1)
	x.nodeIDs.Remove(x.nodeIDs.Hash(n.Name), ShardID(n.ID))
	x.freeNodes = append(x.freeNodes, n.ID)
	x.glances[n.ID] = Glance{}
	*n = Node{Node: &wire.Node{Deregistered: true}, ID: n.ID, observed: observed{horizon: noHorizon, visit: n.visit}}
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

// NodeNamed returns nil if the table has no such node.
func (x *nodeIndex) NodeNamed(name string) *Node {
	return x.nodes[x.nodeIDs.Find(x.nodeIDs.Hash(name), func(id ShardID) bool { return x.nodes[id].Name == name })]
}

// NameOf is empty for the id zero.
func (x *nodeIndex) NameOf(id NodeID) string {
	if id == 0 {
		return ""
	}
	return x.nodes[id].Name
}

// EditNode is the way to a node that a command changes, so that it gets stored.
func (x *nodeIndex) EditNode(n *Node) *Node {
	x.glances[n.ID].until = 0
	if !n.dirty {
		n.dirty = true
		x.dirtyNodes = append(x.dirtyNodes, n.ID)
	}
	return n
}

// EditedNodes has those that TakeNodes would return, and perhaps some that have been forgotten.
func (x *nodeIndex) EditedNodes() []NodeID { return x.dirtyNodes }

// TakeNodes returns the records that have changed.
func (x *nodeIndex) TakeNodes() (records []*wire.Node) {
	for _, id := range x.dirtyNodes {
		if n := x.nodes[id]; n.dirty { // Otherwise it has been forgotten.
			n.dirty = false
			records = append(records, proto.CloneOf(n.Node))
		}
	}
	x.dirtyNodes = x.dirtyNodes[:0]
	return records
}

type shardIndex struct {
	blocks
	lastID  ShardID
	free    []ShardID
	names   index.Names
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

// LastShard is the highest id that a shard has had.
func (x *shardIndex) LastShard() ShardID { return x.lastID }

// ShardCount includes those that are absent, and have yet to be removed.
func (x *shardIndex) ShardCount() int { return x.names.Len() }

// AddShard returns the shard with a name, and makes one if there is none.
func (x *shardIndex) AddShard(name string) ShardID {
	hash := x.names.Hash(name)
	id := x.find(hash, name)
	if id == 0 {
		id = x.freeID()
		x.open(id, name)
		x.names.Add(hash, id)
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
	if x.lastID%index.ShardsInBlock == 0 {
		x.addBlock()
	}
	return x.lastID
}

// EditShard is the way to a shard that a command changes, so that it gets stored.
func (x *shardIndex) EditShard(id ShardID) *Shard {
	s := x.Touch(id)
	s.dirty = true
	return s
}

// Touched returns the shards that have changed since TakeTouched.
func (x *shardIndex) Touched() []Touch { return x.touched }

// TouchOf returns the note of a shard that has changed.
func (x *shardIndex) TouchOf(s *Shard) *Touch { return &x.touched[s.touched-1] }

// Touch is the way to a shard of which something other than its own record changes.
func (x *shardIndex) Touch(id ShardID) *Shard {
	s := x.Shard(id)
	if s.touched == 0 {
		index.AppendInBlocks(&x.touched, x.lastID).Shard = id
		s.touched = int32(len(x.touched))
	}
	return s
}

// RemoveShard removes a shard that is Absent.
func (x *shardIndex) RemoveShard(id ShardID) {
	if s := x.Shard(id); s.Token != 0 {
		panic(fmt.Sprintf("shard %s is removed with token %d", s.Name, s.Token))
	}
	x.free = append(x.free, id)
	x.names.Remove(x.names.Hash(x.Shard(id).Name), id)
	x.empty(id)
}

// ShardNamed returns zero if the table has no such shard.
func (x *shardIndex) ShardNamed(name string) ShardID { return x.find(x.names.Hash(name), name) }

func (x *shardIndex) find(hash uint32, name string) ShardID {
	return x.names.Find(hash, func(id ShardID) bool { return x.Shard(id).Name == name })
}

// ShardsNamed is ShardNamed for each name, and leaves the shards in the processor's cache.
func (x *shardIndex) ShardsNamed(all []string) []ShardID { return x.confirm(x.LikelyShards(all), all) }

// ShardsAccepted is ShardsNamed for a node's accept. What the leader has foreseen spares it a search, and cannot change the result.
func (x *shardIndex) ShardsAccepted(n *Node, all []string) []ShardID {
	ids := n.Foreseen
	if len(ids) != len(all) || slices.Contains(ids, 0) {
		return x.ShardsNamed(all)
	}
	n.Foreseen = nil
	return x.confirm(ids, all)
}

// confirm checks each guessed id against its shard's name, and corrects those that are wrong. It leaves a zero as it is.
func (x *shardIndex) confirm(ids []ShardID, all []string) []ShardID {
	x.Prefetch(ids)
	x.PrefetchNames(ids)
	for i, name := range all {
		if ids[i] != 0 && (x.Shard(ids[i]).Name != name || name == "") {
			ids[i] = x.ShardNamed(name)
		}
	}
	return ids
}

// LikelyShards looks only at the hashes of names, so about one answer in two thousand is another shard.
func (x *shardIndex) LikelyShards(all []string) []ShardID { return x.names.Likely(all, nil) }
