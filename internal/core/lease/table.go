// Package lease decides who holds each shard, and until when.
//
// Ownership is logged and renewals are not, so the rules come in two halves. A Table is the
// replicated half: every server applies the same commands to it and gets the same grants, tokens and
// candidacies. An Office is the leader's half: it renews leases in memory, and proposes the suspicions
// and expiries that the passing of time calls for.
//
// Two nodes never hold a shard at once because a shard is granted only while vacant (grant.go), and falls vacant
// in only two ways. A release comes from a holder that has already stopped, or from whoever has proof that
// it is dead (incarnations.go). An expiry comes from a leader whose deadline has passed, and that deadline is
// later than the holder's own:
//
//   - a lease lasts for its ttl after the last request that covered it: its grant, a renewal that names it,
//     or a heartbeat that keeps all of its incarnation's leases (Table.deadline). The holder counts
//     mono.AtMost(ttl) from sending the request, and the leader mono.AtLeast(ttl) from acting on it. Any
//     copy of an accept may be the one that was granted, so there the holder counts from the first;
//   - a heartbeat that names no lease cannot say which it has kept. So the holder counts it only for a lease whose
//     time has not run out when the answer comes, which for that very reason no leader has begun to expire. A lease that is
//     revoked is extended no more, so the answer to such a heartbeat says that it is withheld, or else keeps none (revoke.go);
//   - a new leader cannot know what its predecessor renewed, so it starts every count again
//     (Table.TakeOffice), unless the log shows that renewals had stopped (Table.unrenewable), and then it goes by what it has
//     counted down since, or by an earlier leader's count (remind.go);
//   - a leader that has yet to commit an entry renews too, and an earlier one cannot know of that. So it renews only for
//     nodes of which its log has no warning, and no leader suspects a node or expires its leases before it has committed one (interim.go).
//
// Every instant in this package is a reading of a Clock.
package lease

import (
	"cmp"
	"strings"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/failovers"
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

	keptStands int // See kept.go.

	tokenSum uint64   // Of the current incarnation's leases.
	usable   int      // How many those are.
	request  uint64   // No lease that it holds was granted or renewed under a later id. It may differ between servers.
	revoked  tokenSet // Those of Held that are.
	left     map[ShardID]bool
	knows    map[ShardID]bool // The shards whose known position counts towards its share.
	pinned   map[ShardID]bool // The shards that a pause has pinned to it.
	dirty    bool

	// The rest is not replicated.
	heard   mono.Instant // When it last gave a sign of life...
	kept    mono.Instant // ...and when all of its renewable leases were last covered.
	paidAt  mono.Instant // When it will have paid for its costly calls.
	horizon horizon
	visit   visit
	reach   reach
	tenancy

	Absence     Absence      // Its last.
	missedSince mono.Instant // When it was last heard, if the log has given it up.
	Restart     Restart      // Its last.
	GrantedAt   mono.Instant // When it was last granted a lease.
}

// A Shard is in the Table while it has a holder or a candidate, has been left (left.go), has a lasting record (records.go) or is pinned (pause.go).
// Kept candidacies leave it there too, unused (kept.go).
// Other packages only read it. It is just three cache lines, and the first has all that says when its lease ends.
type Shard struct {
	grant
	bookkeeping

	Name       string
	Candidates []Candidate
	movedAt    uint64
	Successor  NodeID
	LeftBy     NodeID
	kept       uint8 // Candidacies. See kept.go.
	form       form  // Of its record.
	deserted   bool  // A candidate has withdrawn while the holder was drained.
	known      bool  // It has a record that keeps it in the table.
	pinned     bool  // To its last holder.
	handedOver bool  // The move to its Successor accepts no loss. It means nothing without one.
	format9    bool  // It has a record of that format.
	Retired    bool

	room [3]Candidate // For the usual number of Candidates, which are then no cache miss away, and no object for the collector.
	vacancy
	_ [4]byte
}

// A grant is a shard's lease, as the log has it.
type grant struct {
	Token       Token       // Zero while vacant.
	incarnation Incarnation // While the shard is vacant, this is its LastToken.
	ttl         time.Duration
	request     uint64
	Holder      NodeID
	revoked     bool
	late        bool // It was revoked for its holder's lateness. Before version 9 that is not stored.
}

// bookkeeping differs between servers.
type bookkeeping struct {
	// This is the whole deadline of an unrenewable lease, on every server. See Table.deadline.
	// While the shard is vacant, it is when the last lease ended.
	ownDeadline mono.Instant
	slot        int32 // Its place in the holder's Held.
	touched     int32 // Its place among the shards that have changed in any way, from one.
	dirty       bool  // Its record has changed.
}

// A vacancy is what this server remembers of a vacant shard's last lease. It is not replicated.
type vacancy struct {
	LastHolder NodeID
	failover   failovers.Ref
	Ending     Ending
	Continuous bool // The last holder has stood for it ever since, as one process.
}

type Candidate struct {
	Node      NodeID
	Priority  int32
	Unfit     bool
	Condition uint8 // A pb.Replica_Condition, by the node's word.

	bounded bool  // It asks for a max_lag.
	slot    int32 // The shard's place in the node's Stands.
}

// A Table is the replicated state of nodes and shards. Between commands:
//
//   - a shard has a token just if it has a holder, and is then in tokens and in that node's Held;
//   - no token is above the revision;
//   - a node is among a shard's Candidates just if the shard is in its Stands;
//   - a node has left a shard just if it is its LeftBy. The shard is then vacant, and the node is not among its Candidates.
type Table struct {
	revision  Revision
	restored  restoration
	forgotten forgotten
	bars      bars
	pauses    pauses
	retired   retirements
	departed  departed
	history   history

	nodeIndex
	shardIndex
	tokens  liveTokens
	records records
	// The addresses of the leases that were granted to an earlier incarnation of their node, at another address.
	addresses map[ShardID]string
	maxLags   map[candidacy]uint64
	returns   returns // Not replicated.

	policies    *wire.Policies // Never changed in place.
	known       map[ShardID]lastKnown
	successions map[ShardID]*wire.Succession
	candidacies int
	revoked     int // Of the leases.
	limits      limits
	orders      *wire.Orders
	rules       uint32 // Under which the command that is being applied was logged.

	rebalancing *wire.Rebalancing

	office     *Office // Nil unless this server leads.
	dirtyPages []page
	changes    Changes
	scratch    wire.Shard      // Spares each record an allocation...
	pageRoom   []*pb.Candidacy // ...and each page...
	fenced     []string        // ...and each entry...
	edited     struct {        // ...and each change to a history.
		record  stored
		members members
	}
}

// NewTable starts a table at the Clock's zero. LoadNode, LoadShard and LoadPage, in that order, and LoadForgotten fill it.
func NewTable(head *wire.Head) *Table {
	return &Table{
		revision:   Revision(max(head.GetRevision(), 1)), // To a watcher, zero means no revision.
		restored:   restorationOf(head),
		forgotten:  forgotten{revision: head.GetForgotten(), requests: map[uint64]bool{}},
		bars:       bars{acceptedAt: head.GetLossAcceptedAt()},
		pauses:     pauses{pins: map[ShardID]NodeID{}},
		retired:    retirements{erased: map[string]bool{}, begun: map[string]begun{}, at: map[string]uint64{}, undoneAt: head.GetUnretiredAt()},
		departed:   departed{floor: head.GetRevision()},
		history:    history{History: failovers.New()},
		nodeIndex:  nodeIndex{nodes: make([]*Node, 1), glances: make([]Glance, 1), company: make([]uint8, 1), dataSince: make([]uint64, 1), nodeIDs: map[string]NodeID{}, spelt: spellings{}, resting: restingIDs},
		shardIndex: shardIndex{shards: [][]Shard{make([]Shard, shardsInBlock)}, names: newNames()},
		tokens:     newLiveTokens(),
		records:    newRecords(),
		addresses:  map[ShardID]string{},
		maxLags:    map[candidacy]uint64{},
		known:      map[ShardID]lastKnown{},
		returns:    returns{restarting: map[NodeID]bool{}},
		limits:     limits{maxNodes, maxShards, maxCandidacies, maxShare},
		orders:     head.GetOrders(),
		rules:      wire.Rules,

		rebalancing: head.GetRebalancing(),
		successions: map[ShardID]*wire.Succession{},
	}
}

// LoadShard reports false if the record names a node that the table lacks, or a lease that it has already. Like LoadPage, it keeps none of the record's strings.
func (t *Table) LoadShard(record *wire.Shard) bool {
	id := t.addShard(record.Name)
	s := t.Shard(id)
	s.Successor = t.nodeIDs[record.Successor]
	s.movedAt = record.MovedAt
	s.handedOver = record.HandedOver
	if k := record.Known; k != nil {
		if k.Node != "" && t.NodeNamed(k.Node) == nil {
			return false
		}
		t.setKnown(id, lastKnown{k.Position, k.MaxLag, t.nodeIDs[k.Node], true, k.Overruled})
	}
	if record.Succession != nil {
		t.setSuccession(id, ownCopy(record.Succession))
	}
	s.Retired = record.Retired
	if record.PinnedTo != "" {
		if t.NodeNamed(record.PinnedTo) == nil {
			return false
		}
		t.pin(id, t.NodeNamed(record.PinnedTo))
	}
	if record.LeftBy != "" {
		n := t.NodeNamed(record.LeftBy)
		if n == nil || record.Token != 0 {
			return false
		}
		t.markLeft(id, n)
	}
	if record.Token == 0 {
		s.incarnation = Incarnation(record.LastToken)
		return true
	}
	n := t.NodeNamed(record.Holder)
	if n == nil || s.Token != 0 || t.tokens.shard(Token(record.Token)) != 0 {
		return false
	}
	t.hold(id, n, Token(record.Token))
	s.incarnation = Incarnation(record.Incarnation)
	s.ttl = time.Duration(record.TtlNs)
	if record.Address != n.Address {
		t.addresses[id] = strings.Clone(record.Address)
	}
	s.request = record.RequestId
	s.deserted = record.Deserted
	s.late = record.Late || record.Succession.GetLate()
	if record.Revoked {
		t.markRevoked(n, s)
	}
	s.ownDeadline = mono.Instant(t.storedTimeLeft(s)) // How long we were down is unknown, so none of that counts.
	t.enrol(n, s)
	return true
}

func (t *Table) Revision() uint64 { return uint64(t.revision) }
func (t *Table) Leases() int      { return t.tokens.count }

// Head returns what NewTable would need, were the table stored as of an entry.
func (t *Table) Head(applied *wire.EntryID) *wire.Head {
	return &wire.Head{
		Applied: applied, Revision: t.Revision(), Orders: t.orders,
		Forgotten: t.forgotten.revision, LossAcceptedAt: t.bars.acceptedAt, UnretiredAt: t.retired.undoneAt,
		Embargo: t.restored.embargo, BackupTakenAtUnix: t.restored.takenAtUnix, FirstRevision: t.restored.firstRevision, RestoredAt: t.restored.restoredAt,
		Rebalancing: t.rebalancing, Shut: t.restored.shut,
	}
}

// address is where the holder was when it was granted the lease. It is empty for a vacant shard.
func (t *Table) address(id ShardID, holder *Node) string {
	if len(t.addresses) > 0 {
		if address, moved := t.addresses[id]; moved {
			return address
		}
	}
	if holder == nil {
		return ""
	}
	return holder.Address
}

// Lease describes a shard to a caller.
func (t *Table) Lease(shard string) *pb.Lease {
	record := &wire.Shard{}
	t.record(t.ShardNamed(shard), record)
	record.Name = shard
	record.Retired = t.Retired(shard)
	return Describe(record)
}

// Describe turns a stored shard into what callers see of it.
func Describe(s *wire.Shard) *pb.Lease {
	l := &pb.Lease{Shard: s.Name, Holder: s.Holder, Token: s.Token, Address: s.Address, Successor: s.Successor, Revoked: s.Revoked, Retired: s.Retired}
	if s.Token != 0 {
		l.Ttl = durationpb.New(time.Duration(s.TtlNs))
	}
	return l
}

// Check refuses every token but the shard's live one.
func (t *Table) Check(shard string, token Token) *pb.Refusal {
	if s := t.Shard(t.ShardNamed(shard)); token == 0 || s.Token != token || s.revoked {
		return pb.Refuse(pb.Reason_STALE_TOKEN, "%d is not the live token of shard %s", token, shard)
	}
	return nil
}

// Current returns the node, or refuses any incarnation but its newest.
func (t *Table) Current(node string, incarnation uint64) (*Node, *pb.Refusal) {
	return current(t.NodeNamed(node), node, incarnation)
}

func current(n *Node, node string, incarnation uint64) (*Node, *pb.Refusal) {
	switch {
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
	s := t.Shard(t.ShardNamed(c.GetShard()))
	n := t.nodes[s.Holder] // It nearly always is, and this spares a search.
	if n == nil || n.Name != c.GetNode() {
		n = t.NodeNamed(c.GetNode())
	}
	n, refusal := current(n, c.GetNode(), c.GetIncarnation())
	if refusal != nil {
		return refusal
	}
	if s.Token != Token(c.GetToken()) || !s.heldBy(n) {
		return pb.Refuse(pb.Reason_STALE_TOKEN, "node %s does not hold shard %s under token %d", n.Name, c.GetShard(), c.GetToken())
	}
	return nil
}

func (s *Shard) unused() bool {
	return s.Token == 0 && len(s.Candidates) == 0 && s.LeftBy == 0 && !s.known && !s.pinned
}

// Vacant reports whether the shard is waiting for a holder.
func (s *Shard) Vacant() bool { return s.Token == 0 && len(s.Candidates) > 0 && !s.Retired }

// LastToken is that of the shard's lease, or of its last. It is zero if the table has had the shard only since. See also NoteUpgrade.
func (s *Shard) LastToken() Token { return cmp.Or(s.Token, Token(s.incarnation)) }

// Revoked reports whether the shard's lease is being waited out.
func (s *Shard) Revoked() bool { return s.revoked }

// InUse reports whether the shard has a lease that its holder's present process may act on.
func (t *Table) InUse(s *Shard) bool { return s.Token != 0 && s.heldBy(t.nodes[s.Holder]) }

// heldBy reports whether the node's current incarnation may use the lease.
func (s *Shard) heldBy(n *Node) bool { return s.grantedTo(n) && !s.revoked }

func (s *Shard) grantedTo(n *Node) bool {
	return s.Holder == n.ID && s.incarnation == n.newest() && !n.Deregistered
}

func (n *Node) newest() Incarnation { return Incarnation(n.Incarnation) }
