// Package lease decides who holds each shard, and until when.
//
// Ownership is logged and renewals are not, so the rules come in two halves. A Table is the
// replicated half: every server applies the same commands to it and gets the same grants, tokens and
// candidacies. An Office is the leader's half: it renews leases in memory, and proposes the suspicions
// and expiries that the passing of time calls for.
//
// Two nodes never hold a shard at once because a shard is granted only while vacant, and falls vacant
// in only two ways. A release comes from a holder that has already stopped, or from whoever has proof that
// it is dead (deregister.go). An expiry comes from a leader whose deadline has passed, and that deadline is
// later than the holder's own:
//
//   - a lease lasts for its ttl after the last request that covered it: its grant, a renewal that names it,
//     or a heartbeat that keeps all of its incarnation's leases (Table.deadline). The holder counts
//     mono.AtMost(ttl) from sending the request, and the leader mono.AtLeast(ttl) from acting on it. Any
//     copy of an accept may be the one that was granted, so there the holder counts from the first;
//   - a heartbeat that names no lease cannot say which it has kept. So the holder counts it only for a lease whose
//     time has not run out when the answer comes, which for that very reason no leader has begun to expire. While one
//     of the node's leases is revoked, and so is extended no more, such a heartbeat keeps none (revoke.go);
//   - a new leader cannot know what its predecessor renewed, so it starts every count again
//     (Table.TakeOffice), unless the log shows that renewals had stopped (Table.unrenewable);
//   - a leader that has yet to commit an entry renews too, and an earlier one cannot know of that. So it renews only for
//     nodes of which its log has no warning, and no leader suspects a node or expires its leases before it has committed one (interim.go).
//
// Every instant in this package is a reading of a Clock.
package lease

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/mono"
	"tenure/internal/core/wire"
)

// A Revision counts the commands that a table has applied. Tokens and incarnations are drawn from it, and on
// the wire all three are plain numbers, as they are in this package's exported methods.
type Revision uint64

// An Incarnation is one process of a node. It is the revision of its registration.
type Incarnation uint64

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

	tokenSum uint64 // Of the current incarnation's leases.
	revoked  int    // How many of Held are.
	dirty    bool

	// The rest is not replicated.
	heard   mono.Instant // When it last gave a sign of life...
	kept    mono.Instant // ...and when all of its renewable leases were last covered.
	horizon horizon
	visit   visit
}

// A Shard is in the Table while it has a holder or a candidate. Other packages only read it.
type Shard struct {
	Name       string
	Token      Token // Zero while vacant.
	Holder     NodeID
	Successor  NodeID
	Candidates []Candidate

	incarnation Incarnation
	ttl         time.Duration
	address     string
	request     uint64
	revoked     bool
	slot        int32 // Its place in the holder's Held.
	dirty       bool  // Its record has changed...
	touched     bool  // ...or at least its candidates have.

	// Not replicated. It is the whole deadline of an unrenewable lease, on every server. See Table.deadline.
	ownDeadline mono.Instant
}

type Candidate struct {
	Node     NodeID
	Priority int32
	Unfit    bool

	slot int32 // The shard's place in the node's Stands.
}

// Shards are kept in blocks. Growing one slice of 120,000 stopped the leader for 77 ms.
const shardsInBlock = 256

// A Table is the replicated state of nodes and shards. Between commands:
//
//   - a shard has a token just if it has a holder, and is then in tokens and in that node's Held;
//   - no token is above the revision;
//   - a node is among a shard's Candidates just if the shard is in its Stands.
type Table struct {
	revision Revision
	restored restoration

	nodes    []*Node
	byName   []*Node
	shards   []*[shardsInBlock]Shard
	lastID   ShardID
	free     []ShardID
	nodeIDs  map[string]NodeID
	shardIDs map[string]ShardID
	tokens   map[Token]ShardID

	candidacies int
	revoked     int // Of the leases.
	limits      limits

	office     *Office // Nil unless this server leads.
	dirtyNodes []NodeID
	dirtyPages []page
	touched    []ShardID
	changes    Changes
}

// Changes is what commands have done to a Table since it was last asked.
type Changes struct {
	// The records to store, and the shards whose records to delete. An empty page is deleted too.
	Nodes   []*wire.Node
	Shards  []*wire.Shard
	Pages   []*wire.CandidacyPage
	Removed []string
	// Every change of holder, in order.
	Holders []HolderChange
	// The shards that have changed in any way. Of those, the ones that lost a holder, and who it was if
	// it released or was revoked.
	Touched []ShardID
	Vacated map[ShardID]NodeID
}

// A HolderChange is a grant, or with no Token the end of a lease. It is flat, and its strings are the table's
// own. As messages, a storm's changes would be most of the garbage collector's work.
type HolderChange struct {
	Revision, Token        uint64
	TTL                    time.Duration
	Shard, Holder, Address string
}

// Lease describes the shard as the change left it.
func (c HolderChange) Lease() *pb.Lease {
	return Describe(&wire.Shard{Name: c.Shard, Holder: c.Holder, Token: c.Token, TtlNs: int64(c.TTL), Address: c.Address})
}

// NewTable starts a table at the Clock's zero. LoadNode, LoadShard and LoadPage, in that order, fill it.
func NewTable(head *wire.Head) *Table {
	return &Table{
		revision: Revision(max(head.GetRevision(), 1)), // To a watcher, zero means no revision.
		restored: restorationOf(head),
		nodes:    make([]*Node, 1),
		shards:   []*[shardsInBlock]Shard{{}},
		nodeIDs:  map[string]NodeID{},
		shardIDs: map[string]ShardID{},
		tokens:   map[Token]ShardID{},
		limits:   limits{maxNodes, maxShards, maxCandidacies},
	}
}

func (t *Table) LoadNode(record *wire.Node) *Node {
	n := &Node{Node: record, ID: NodeID(len(t.nodes)), horizon: noHorizon}
	t.nodes = append(t.nodes, n)
	t.nodeIDs[n.Name] = n.ID
	t.byName = slices.Insert(t.byName, t.placeOf(n.Name), n)
	return n
}

// LoadShard reports false if the record names a node that the table lacks, or a lease that it has already.
func (t *Table) LoadShard(record *wire.Shard) bool {
	id := t.addShard(record.Name)
	s := t.Shard(id)
	s.Successor = t.nodeIDs[record.Successor]
	if record.Token == 0 {
		return true
	}
	n := t.NodeNamed(record.Holder)
	if n == nil || s.Token != 0 || t.tokens[Token(record.Token)] != 0 {
		return false
	}
	t.hold(id, n, Token(record.Token))
	s.incarnation = Incarnation(record.Incarnation)
	s.ttl = time.Duration(record.TtlNs)
	s.address = record.Address
	s.request = record.RequestId
	if record.Revoked {
		t.markRevoked(n, s)
	}
	// How long we were down is unknown, so an unrenewable lease's count starts again.
	s.extend(0)
	if n.suspected() && s.heldBy(n) {
		s.ownDeadline = mono.Instant(s.timeLeft(time.Duration(n.SuspectRemainingNs)))
	}
	t.enrol(n, s)
	return true
}

func (t *Table) Revision() uint64 { return uint64(t.revision) }
func (t *Table) Leases() int      { return len(t.tokens) }

// Head returns what NewTable would need, were the table stored as of an entry.
func (t *Table) Head(applied *wire.EntryID) *wire.Head {
	return &wire.Head{
		Applied: applied, Revision: t.Revision(),
		Embargo: t.restored.embargo, BackupTakenAtUnix: t.restored.takenAtUnix, FirstRevision: t.restored.firstRevision,
	}
}

// NodesFrom returns the nodes in the order of their names, from the first whose name is not below the one given.
func (t *Table) NodesFrom(name string) []*Node { return t.byName[t.placeOf(name):] }

func (t *Table) placeOf(name string) int {
	place, _ := slices.BinarySearchFunc(t.byName, name, func(n *Node, name string) int { return strings.Compare(n.Name, name) })
	return place
}

// Nodes returns every node, in the order of their ids.
func (t *Table) Nodes() []*Node              { return t.nodes[1:] }
func (t *Table) Node(id NodeID) *Node        { return t.nodes[id] }
func (t *Table) NodeNamed(name string) *Node { return t.nodes[t.nodeIDs[name]] }

// ShardIDs yields the id of every shard.
func (t *Table) ShardIDs(yield func(ShardID) bool) {
	for id := range t.lastID + 1 {
		if t.Shard(id).Name != "" && !yield(id) {
			return
		}
	}
}

// Shard is good until the next command. The shard with id zero is vacant and has no candidates.
func (t *Table) Shard(id ShardID) *Shard { return &t.shards[id/shardsInBlock][id%shardsInBlock] }

func (t *Table) ShardNamed(name string) ShardID { return t.shardIDs[name] }

// Lease describes a shard to a caller.
func (t *Table) Lease(shard string) *pb.Lease {
	record := t.record(t.Shard(t.shardIDs[shard]))
	record.Name = shard
	return Describe(record)
}

// Describe turns a stored shard into what callers see of it.
func Describe(s *wire.Shard) *pb.Lease {
	l := &pb.Lease{Shard: s.Name, Holder: s.Holder, Token: s.Token, Address: s.Address, Successor: s.Successor, Revoked: s.Revoked}
	if s.Token != 0 {
		l.Ttl = durationpb.New(time.Duration(s.TtlNs))
	}
	return l
}

// Check refuses every token but the shard's live one.
func (t *Table) Check(shard string, token Token) *pb.Refusal {
	if s := t.Shard(t.shardIDs[shard]); token == 0 || s.Token != token || s.revoked {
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
	case n.Deregistered:
		return nil, pb.Refuse(pb.Reason_STALE_INCARNATION, "incarnation %d of node %s has been deregistered", incarnation, node)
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
	if s := t.Shard(t.shardIDs[c.GetShard()]); s.Token != Token(c.GetToken()) || !s.heldBy(n) {
		return pb.Refuse(pb.Reason_STALE_TOKEN, "node %s does not hold shard %s under token %d", n.Name, c.GetShard(), c.GetToken())
	}
	return nil
}

func (s *Shard) unused() bool { return s.Token == 0 && len(s.Candidates) == 0 }

// heldBy reports whether the node's current incarnation may use the lease.
func (s *Shard) heldBy(n *Node) bool { return s.grantedTo(n) && !s.revoked }

func (s *Shard) grantedTo(n *Node) bool {
	return s.Holder == n.ID && s.incarnation == n.newest() && !n.Deregistered
}

// enrol adds a lease that has just been granted or loaded to what its node knows of all its leases.
func (t *Table) enrol(n *Node, s *Shard) {
	if s.heldBy(n) {
		n.tokenSum += uint64(s.Token)
	}
	t.include(n, s)
}

// disown takes from the node's sum a lease that is about to end or be revoked.
func (n *Node) disown(s *Shard) {
	if s.heldBy(n) {
		n.tokenSum -= uint64(s.Token)
	}
}

// extend counts the lease's ttl from now, which is after the holder sent whatever asked for it.
func (s *Shard) extend(now mono.Instant) {
	s.ownDeadline = max(s.ownDeadline, now.Add(mono.AtLeast(s.ttl)))
}

// deadline is when a lease may be ended without its holder's word. It is right on the leader, and for an
// unrenewable lease on every server.
func (t *Table) deadline(s *Shard) mono.Instant {
	if t.unrenewable(s) {
		return s.ownDeadline
	}
	return max(s.ownDeadline, t.nodes[s.Holder].kept.Add(mono.AtLeast(s.ttl)))
}

func (n *Node) newest() Incarnation { return Incarnation(n.Incarnation) }

// suspected reports whether the log says that the node has fallen silent. It is granted nothing and renews
// nothing until the log has cleared it.
func (n *Node) suspected() bool { return n.SuspectRemainingNs != 0 }

// unrenewable reports whether the log itself rules out renewing the lease, so that every server can count
// down its time, and elections do not keep a dead node's leases alive.
func (t *Table) unrenewable(s *Shard) bool {
	n := t.nodes[s.Holder]
	return n.suspected() || !s.heldBy(n)
}

// TakeChanges returns what has changed since the last call, as values that the caller may keep.
func (t *Table) TakeChanges() Changes {
	c := t.changes
	c.Shards = make([]*wire.Shard, 0, len(t.touched))
	for _, id := range t.dirtyNodes {
		t.nodes[id].dirty = false
		c.Nodes = append(c.Nodes, proto.CloneOf(t.nodes[id].Node))
	}
	for _, id := range t.touched {
		s := t.Shard(id)
		switch {
		case s.unused():
			c.Removed = append(c.Removed, s.Name)
			t.free = append(t.free, id)
			delete(t.shardIDs, s.Name)
			*s = Shard{}
		case s.dirty:
			c.Shards = append(c.Shards, t.record(s))
		}
		s.dirty = false
		s.touched = false
	}
	c.Pages = t.takePages()
	c.Touched = slices.Clone(t.touched)
	t.changes = Changes{}
	t.dirtyNodes = t.dirtyNodes[:0]
	t.touched = t.touched[:0]
	return c
}

func (t *Table) record(s *Shard) *wire.Shard {
	return &wire.Shard{
		Name: s.Name, Token: uint64(s.Token), Holder: t.name(s.Holder), Incarnation: uint64(s.incarnation),
		TtlNs: int64(s.ttl), Address: s.address, RequestId: s.request, Successor: t.name(s.Successor), Revoked: s.revoked,
	}
}

func (t *Table) name(id NodeID) string {
	if id == 0 {
		return ""
	}
	return t.nodes[id].Name
}

func (t *Table) addShard(name string) ShardID {
	id := t.shardIDs[name]
	if id == 0 {
		id = t.freeID()
		t.Shard(id).Name = name
		t.shardIDs[name] = id
	}
	return id
}

func (t *Table) freeID() ShardID {
	if last := len(t.free) - 1; last >= 0 {
		id := t.free[last]
		t.free = t.free[:last]
		return id
	}
	t.lastID++
	if t.lastID%shardsInBlock == 0 {
		t.shards = append(t.shards, new([shardsInBlock]Shard))
	}
	return t.lastID
}

// hold is the only way in which a shard gets a holder, and drop the only way in which it loses one.
func (t *Table) hold(id ShardID, n *Node, token Token) {
	s := t.Shard(id)
	if s.Token != 0 || t.tokens[token] != 0 {
		panic(fmt.Sprintf("shard %s has token %d, and is given token %d, which is that of %q", s.Name, s.Token, token, t.Shard(t.tokens[token]).Name))
	}
	s.Token = token
	s.Holder = n.ID
	s.slot = int32(len(n.Held))
	n.Held = append(n.Held, id)
	t.tokens[token] = id
}

func (t *Table) drop(id ShardID) {
	s := t.Shard(id)
	n := t.nodes[s.Holder]
	if s.Token == 0 || t.tokens[s.Token] != id || n.Held[s.slot] != id {
		panic(fmt.Sprintf("shard %s loses token %d, which node %d does not have", s.Name, s.Token, s.Holder))
	}
	n.disown(s)
	if s.revoked {
		n.revoked--
		t.revoked--
	}
	last := n.Held[len(n.Held)-1]
	t.Shard(last).slot = s.slot
	n.Held[s.slot] = last
	n.Held = n.Held[:len(n.Held)-1]
	delete(t.tokens, s.Token)
	*s = Shard{Name: s.Name, Successor: s.Successor, Candidates: s.Candidates, dirty: s.dirty, touched: s.touched}
}

// editShard and editNode are the way to anything that a command changes, so that it gets stored.
func (t *Table) editShard(id ShardID) *Shard {
	s := t.touch(id)
	s.dirty = true
	return s
}

func (t *Table) touch(id ShardID) *Shard {
	s := t.Shard(id)
	if !s.touched {
		s.touched = true
		t.touched = append(t.touched, id)
	}
	return s
}

func (t *Table) editNode(n *Node) *Node {
	if !n.dirty {
		n.dirty = true
		t.dirtyNodes = append(t.dirtyNodes, n.ID)
	}
	return n
}
