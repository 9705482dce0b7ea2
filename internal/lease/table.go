// Package lease decides who holds each shard, and until when.
//
// Ownership is logged and renewals are not, so the rules come in two halves. A Table is the
// replicated half: every server applies the same commands to it and gets the same grants, tokens and
// candidacies. An Office is the leader's half: it renews leases in memory, and proposes the marks and
// expiries that the passing of time calls for.
//
// Two nodes never hold a shard at once because a shard is granted only while vacant, and falls vacant
// in only two ways. A release comes from a holder that has already stopped. An expiry comes from a
// leader whose deadline has passed, and that deadline is later than the holder's own:
//
//   - the holder counts mono.AtMost(ttl) from sending a request, and the leader counts
//     mono.AtLeast(ttl) from answering it (Shard.extend);
//   - a new leader cannot know what its predecessor renewed, so it starts every count again
//     (Table.TakeOffice), unless the log shows that renewals had stopped (Table.frozen).
//
// Every instant in this package is a reading of a Clock.
package lease

import (
	"slices"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"

	pb "tenure/api/tenure/v1"
	"tenure/internal/mono"
	"tenure/internal/wire"
)

// A Token fences off earlier holders of a shard. It is the revision of its grant, so it is above
// every token before it, of any shard. A renewal keeps it.
type Token uint64

// NodeID and ShardID are places in one server's Table, and mean nothing outside it. They stand in for
// pointers so that the garbage collector has little to follow. Zero is none.
type (
	NodeID  int32
	ShardID int32
)

// A Node is a database node. Other packages only read it.
type Node struct {
	*wire.Node
	ID     NodeID
	Held   []ShardID // By any of its incarnations.
	Stands []ShardID

	heard mono.Instant // Kept by the Office.
	dirty bool
}

// A Shard is in the Table while it has a holder or a candidate. Other packages only read it.
type Shard struct {
	Name       string
	Token      Token // Zero while vacant.
	Holder     NodeID
	Successor  NodeID
	Candidates []Candidate

	incarnation uint64
	ttl         time.Duration
	address     string
	request     uint64
	slot        int32 // Its place in the holder's Held.
	dirty       bool

	// Not replicated. It is right on the leader, and for a frozen lease on every server.
	deadline mono.Instant
}

type Candidate struct {
	Node     NodeID
	Priority int32
	Unfit    bool
}

// A Table is the replicated state of nodes and shards.
type Table struct {
	revision   uint64
	embargo    bool
	embargoEnd mono.Instant

	nodes    []*Node
	shards   []Shard
	free     []ShardID
	nodeIDs  map[string]NodeID
	shardIDs map[string]ShardID
	tokens   map[Token]ShardID

	candidacies int
	limits      limits

	office      *Office // Nil unless this server leads.
	dirtyNodes  []NodeID
	dirtyShards []ShardID
	changes     Changes
}

// Changes is what commands have done to a Table since it was last asked.
type Changes struct {
	// The records to store. A shard with no token and no candidates is to be deleted.
	Nodes  []*wire.Node
	Shards []*wire.Shard
	// Every change of holder, in order.
	Holders []*pb.WatchResponse_Change
	// The shards behind the records, and who gave up those that were released.
	Touched  []ShardID
	Released map[ShardID]NodeID
}

// NewTable starts a table that LoadNode and then LoadShard fill from disk, at the Clock's zero.
func NewTable(head *wire.Head) *Table {
	return &Table{
		revision:   max(head.GetRevision(), 1), // To a watcher, zero means no revision.
		embargo:    head.GetEmbargo(),
		embargoEnd: mono.Instant(0).Add(mono.AtLeast(pb.MaxTTL)),
		nodes:      make([]*Node, 1),
		shards:     make([]Shard, 1),
		nodeIDs:    map[string]NodeID{},
		shardIDs:   map[string]ShardID{},
		tokens:     map[Token]ShardID{},
		limits:     limits{maxNodes, maxShards, maxCandidacies},
	}
}

func (t *Table) LoadNode(record *wire.Node) *Node {
	n := &Node{Node: record, ID: NodeID(len(t.nodes))}
	t.nodes = append(t.nodes, n)
	t.nodeIDs[n.Name] = n.ID
	return n
}

// LoadShard reports false if the record names a node that the table lacks.
func (t *Table) LoadShard(record *wire.Shard) bool {
	id := t.addShard(record.Name)
	s := &t.shards[id]
	s.Successor = t.nodeIDs[record.Successor]
	for _, c := range record.Candidates {
		n := t.NodeNamed(c.Node)
		if n == nil {
			return false
		}
		s.Candidates = append(s.Candidates, Candidate{n.ID, c.Priority, c.Unfit})
		n.Stands = append(n.Stands, id)
		t.candidacies++
	}
	if record.Token == 0 {
		return true
	}
	n := t.NodeNamed(record.Holder)
	if n == nil {
		return false
	}
	t.hold(id, n, Token(record.Token))
	s.incarnation, s.ttl, s.address, s.request = record.Incarnation, time.Duration(record.TtlNs), record.Address, record.RequestId
	// How long we were down is unknown, so a frozen lease's count starts again.
	s.extend(0)
	if n.marked() && s.incarnation == n.Incarnation {
		s.deadline = mono.Instant(n.MarkRemainingNs)
	}
	return true
}

func (t *Table) Revision() uint64 { return t.revision }
func (t *Table) Embargoed() bool  { return t.embargo }
func (t *Table) Leases() int      { return len(t.tokens) }

// Nodes returns every node, in the order of their ids.
func (t *Table) Nodes() []*Node              { return t.nodes[1:] }
func (t *Table) Node(id NodeID) *Node        { return t.nodes[id] }
func (t *Table) NodeNamed(name string) *Node { return t.nodes[t.nodeIDs[name]] }

// ShardIDs yields the id of every shard.
func (t *Table) ShardIDs(yield func(ShardID) bool) {
	for id := range t.shards {
		if t.shards[id].Name != "" && !yield(ShardID(id)) {
			return
		}
	}
}

// Shard is good until the next command. The shard with id zero is vacant and has no candidates.
func (t *Table) Shard(id ShardID) *Shard        { return &t.shards[id] }
func (t *Table) ShardNamed(name string) ShardID { return t.shardIDs[name] }

// Lease describes a shard to a caller.
func (t *Table) Lease(shard string) *pb.Lease {
	record := t.record(&t.shards[t.shardIDs[shard]])
	record.Name = shard
	return Describe(record)
}

// Describe turns a stored shard into what callers see of it.
func Describe(s *wire.Shard) *pb.Lease {
	l := &pb.Lease{Shard: s.Name, Holder: s.Holder, Token: s.Token, Address: s.Address, Successor: s.Successor}
	if s.Token != 0 {
		l.Ttl = durationpb.New(time.Duration(s.TtlNs))
	}
	return l
}

// Check refuses every token but the shard's live one.
func (t *Table) Check(shard string, token Token) *pb.Refusal {
	if token == 0 || t.shards[t.shardIDs[shard]].Token != token {
		return pb.Refuse(pb.Reason_STALE_TOKEN, "%d is not the live token of shard %s", token, shard)
	}
	return nil
}

// Current returns the node, or refuses any incarnation but its newest.
func (t *Table) Current(node string, incarnation uint64) (*Node, *pb.Refusal) {
	switch n := t.NodeNamed(node); {
	case n == nil:
		return nil, pb.Refuse(pb.Reason_STALE_INCARNATION, "node %s has not registered", node)
	case n.Incarnation != incarnation:
		return nil, pb.Refuse(pb.Reason_STALE_INCARNATION, "node %s is at incarnation %d, not %d", node, n.Incarnation, incarnation)
	default:
		return n, nil
	}
}

// A Claim is a request made under a lease.
type Claim interface {
	GetShard() string
	GetToken() uint64
	GetNode() string
	GetIncarnation() uint64
}

// Fence passes a claim only from the incarnation that was granted the shard's live token.
func (t *Table) Fence(c Claim) *pb.Refusal {
	n, refusal := t.Current(c.GetNode(), c.GetIncarnation())
	if refusal != nil {
		return refusal
	}
	if s := &t.shards[t.shardIDs[c.GetShard()]]; s.Token != Token(c.GetToken()) || !s.heldBy(n) {
		return pb.Refuse(pb.Reason_STALE_TOKEN, "node %s does not hold shard %s under token %d", n.Name, c.GetShard(), c.GetToken())
	}
	return nil
}

func (s *Shard) unused() bool { return s.Token == 0 && len(s.Candidates) == 0 }

func (s *Shard) heldBy(n *Node) bool { return s.Holder == n.ID && s.incarnation == n.Incarnation }

// extend counts the lease's ttl from now, which is after the holder sent whatever asked for it.
func (s *Shard) extend(now mono.Instant) {
	s.deadline = max(s.deadline, now.Add(mono.AtLeast(s.ttl)))
}

func (n *Node) marked() bool { return n.MarkRemainingNs != 0 }

// frozen reports whether the log itself rules out renewing the lease, so that every server can count
// down its time, and elections do not keep a dead node's leases alive.
func (t *Table) frozen(s *Shard) bool {
	n := t.nodes[s.Holder]
	return n.marked() || s.incarnation != n.Incarnation
}

// TakeChanges returns what has changed since the last call, as values that the caller may keep.
func (t *Table) TakeChanges() Changes {
	c := t.changes
	for _, id := range t.dirtyNodes {
		t.nodes[id].dirty = false
		c.Nodes = append(c.Nodes, proto.CloneOf(t.nodes[id].Node))
	}
	for _, id := range t.dirtyShards {
		s := &t.shards[id]
		s.dirty = false
		c.Shards = append(c.Shards, t.record(s))
		if s.unused() {
			delete(t.shardIDs, s.Name)
			*s = Shard{}
			t.free = append(t.free, id)
		}
	}
	c.Touched = slices.Clone(t.dirtyShards)
	t.changes, t.dirtyNodes, t.dirtyShards = Changes{}, t.dirtyNodes[:0], t.dirtyShards[:0]
	return c
}

func (t *Table) record(s *Shard) *wire.Shard {
	r := &wire.Shard{
		Name: s.Name, Token: uint64(s.Token), Holder: t.name(s.Holder), Incarnation: s.incarnation,
		TtlNs: int64(s.ttl), Address: s.address, RequestId: s.request, Successor: t.name(s.Successor),
	}
	for _, c := range s.Candidates {
		r.Candidates = append(r.Candidates, &wire.Shard_Candidate{Node: t.name(c.Node), Priority: c.Priority, Unfit: c.Unfit})
	}
	return r
}

func (t *Table) name(id NodeID) string {
	if id == 0 {
		return ""
	}
	return t.nodes[id].Name
}

func (t *Table) addShard(name string) ShardID {
	id := t.shardIDs[name]
	if id != 0 {
		return id
	}
	if last := len(t.free) - 1; last >= 0 {
		id, t.free = t.free[last], t.free[:last]
	} else {
		id, t.shards = ShardID(len(t.shards)), append(t.shards, Shard{})
	}
	t.shards[id].Name, t.shardIDs[name] = name, id
	return id
}

func (t *Table) hold(id ShardID, n *Node, token Token) {
	s := &t.shards[id]
	s.Token, s.Holder, s.slot = token, n.ID, int32(len(n.Held))
	n.Held = append(n.Held, id)
	t.tokens[token] = id
}

// editShard and editNode are the way to anything that a command changes, so that it gets stored.
func (t *Table) editShard(id ShardID) *Shard {
	s := &t.shards[id]
	if !s.dirty {
		s.dirty, t.dirtyShards = true, append(t.dirtyShards, id)
	}
	return s
}

func (t *Table) editNode(n *Node) *Node {
	if !n.dirty {
		n.dirty, t.dirtyNodes = true, append(t.dirtyNodes, n.ID)
	}
	return n
}
