// Package lease decides who holds each shard, and until when.
//
// Ownership is logged and renewals are not, so the rules come in two halves. A Table is the
// replicated half: every server applies the same commands to it and gets the same grants, tokens and
// candidacies. A LeaderState is the leader's half: it renews leases in memory, and proposes the suspicions
// and expiries that the passing of time calls for.
//
// Two nodes never hold a shard at once because a shard is granted only while vacant (grant.go), and falls vacant
// in only two ways. A release comes from a holder that has already stopped, or from whoever has proof that
// it is dead (incarnations.go). An expiry comes from a leader whose deadline has passed, and that deadline is
// later than the holder's own:
//
//   - a lease lasts for its ttl after the last request that covered it: its grant, a renewal that names it,
//     or a heartbeat that keeps all of its incarnation's leases (Table.Deadline). The holder counts
//     mono.AtMost(ttl) from sending the request, and the leader mono.AtLeast(ttl) from acting on it. Any
//     copy of an accept may be the one that was granted, so there the holder counts from the first;
//   - a heartbeat that names no lease cannot say which it has kept. So the holder counts it only for a lease whose
//     time has not run out when the answer comes, which for that very reason no leader has begun to expire. A lease that is
//     revoked is extended no more, so the answer to such a heartbeat says that it is withheld, or else keeps none (revoke.go);
//   - a new leader cannot know what its predecessor renewed, so it starts every count again
//     (Table.BeginOffice), unless the log shows that renewals had stopped (Table.unrenewable), and then it goes by what it has
//     counted down since, or by an earlier leader's count (remind.go);
//   - a leader that has yet to commit an entry renews too, and an earlier one cannot know of that. So it renews only for
//     nodes of which its log has no warning, and no leader suspects a node or expires its leases before it has committed one (interim.go);
//   - a holder that has sponsors counts their promises too, and the leader then also waits for one of those to run out (promises.go).
//
// Nothing outside this package can end or extend a lease, except by the commands and calls above. The parts that say who should
// be granted a shard are built on it, and package registry lists them. Their tests, which play whole stories, are there too.
//
// Every instant in this package is a reading of a Clock.
package lease

import (
	"cmp"
	"fmt"
	"strings"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/claims"
	"tenure/internal/core/failovers"
	"tenure/internal/core/index"
	"tenure/internal/core/mono"
	"tenure/internal/core/wire"
)

// A Revision rises with each command that a table applies, and with each lease when a command changes many. Tokens and incarnations are
// drawn from it, and on the wire all three are plain numbers, as they are in this package's exported methods.
type Revision uint64

// An Incarnation is one process of a node. It is the revision of its registration.
type Incarnation uint64

// A Token fences off earlier holders of a shard. It is the revision of its grant, so it is above
// every token before it, of any shard. A renewal keeps it.
type Token uint64

// These names are repeated here, so that a caller of the Table need not import their packages.
type (
	NodeID    = index.NodeID
	ShardID   = index.ShardID
	Candidate = claims.Candidate
)

// Batch is index.Batch.
const Batch = index.Batch

// A Node is a database node. Other packages change none of what bears on its leases.
type Node struct {
	*wire.Node
	ID NodeID
	holdings
	claims.OfNode
	observed
}

// holdings are a node's leases, as the log has them.
type holdings struct {
	Held     []ShardID // The shards that any of its incarnations holds.
	tokenSum uint64    // The sum of the tokens of the leases that its current incarnation may use.
	usable   int       // How many leases its current incarnation may use.
	revoked  tokenSet  // The tokens of the leases in Held that are revoked.
}

// observed is what this server alone knows of a node.
type observed struct {
	heard   mono.Instant // When it last gave a sign of life...
	kept    mono.Instant // ...and when all of its renewable leases were last covered.
	paidAt  mono.Instant // When it will have paid for its costly calls.
	request uint64       // No lease that it holds was granted or renewed under a later id.
	horizon horizon
	visit   visit
	Reach   claims.Reach
	tenancy
	dirty bool // Its record has changed.

	Absence     Absence      // Its last absence.
	missedSince mono.Instant // When it was last heard, if the log has since suspected it or ended its incarnation.
	Restart     Restart      // Its last restart.
	GrantedAt   mono.Instant // When it was last granted a lease.
	Foreseen    []ShardID    // The shards of the last accept that this leader has proposed for it.
}

// A Shard is in the Table while it has a holder or a claim. It is just three cache lines, and the first has all that says when its lease ends.
// Other packages change neither its Token nor its Holder. It may be given no other pointer: see blocks.go.
type Shard struct {
	grant
	bookkeeping
	Name string
	claims.OfShard
	Vacancy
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
	late        bool // The lease was revoked because its holder's answers came late. Before version 9 that is not stored.
}

// bookkeeping is what this server alone keeps about a shard. It is not replicated.
type bookkeeping struct {
	// This is the whole deadline of an unrenewable lease, on every server. See Table.Deadline.
	// While the shard is vacant, it is when the last lease ended.
	ownDeadline mono.Instant
	slot        int32 // Its place in the holder's Held.
	touched     int32 // Its place among the shards that have changed in any way, from one.
	dirty       bool  // Its record has changed.
}

// A Vacancy is what this server remembers of a vacant shard's last lease. It is not replicated.
type Vacancy struct {
	LastHolder NodeID
	Failover   failovers.Ref
	Ending     Ending
	Continuous bool // The last holder has stood for it ever since, as one process.
}

// A Table is the replicated state of nodes and their leases. Between commands:
//
//   - a shard has a token just if it has a holder, and is then in tokens and in that node's Held;
//   - no token is above the revision.
type Table struct {
	revision Revision
	nodeIndex
	shardIndex
	tokens  index.Tokens
	revoked int // How many of the leases are revoked.
	// The addresses of the leases that were granted to an earlier incarnation of their node, at another address.
	addresses map[ShardID]string

	local
}

// local is the part of a Table that differs between servers.
type local struct {
	observer    Observer
	leaderState *LeaderState // Nil unless this server leads.
	returns     returns
	fetching    fetching
	lastRest    *restOfRecord
	holders     []HolderChange // The changes of holder since TakeHolders was last called.
}

// An Observer keeps candidacies, moves and pins in step with the leases. It can neither prevent a change to a lease, nor cause one.
type Observer interface {
	// LeaseEnding is called just before a shard loses its holder, and LeaseEnded just after.
	LeaseEnding(id ShardID, holder *Node, how Ending)
	LeaseEnded(id ShardID, holder *Node)
	LeaseRevoked(id ShardID)
	IncarnationEnding(n *Node)
}

// New starts a table at the Clock's zero. AddNode and then LoadLease fill it.
func New(revision uint64, observer Observer) Table {
	return Table{
		revision:   Revision(max(revision, 1)), // To a watcher, zero means no revision.
		nodeIndex:  nodeIndex{nodes: make([]*Node, 1), glances: make([]Glance, 1), nodeIDs: index.NewNames(), RestingIDs: restingIDs},
		shardIndex: shardIndex{blocks: newBlocks(), names: index.NewNames()},
		tokens:     index.NewTokens(),
		addresses:  map[ShardID]string{},
		local:      local{observer: observer},
	}
}

// LoadLease adds a stored lease, and keeps none of the record's strings. It reports false if the table lacks the holder, or has the lease already.
func (t *Table) LoadLease(id ShardID, record *wire.Shard) bool {
	s := t.Shard(id)
	if record.Token == 0 {
		s.incarnation = Incarnation(record.LastToken)
		return true
	}
	n := t.NodeNamed(record.Holder)
	if n == nil || s.Token != 0 || t.tokens.Shard(record.Token) != 0 {
		return false
	}
	t.hold(id, n, Token(record.Token))
	s.incarnation = Incarnation(record.Incarnation)
	s.ttl = time.Duration(record.TtlNs)
	if record.Address != n.Address {
		t.addresses[id] = strings.Clone(record.Address)
	}
	s.request = record.RequestId
	s.late = record.Late
	if record.Revoked {
		t.markRevoked(n, s)
	}
	s.ownDeadline = mono.Instant(t.storedTimeLeft(s)) // How long we were down is unknown, so none of that counts.
	t.enrol(n, s)
	return true
}

// Begin gives the next revision to a command that is about to be applied.
func (t *Table) Begin(cmd *wire.Command) {
	t.revision++
	if t.leaderState != nil {
		t.leaderState.count(cmd, -1)
	}
}

// Advance raises the revision, unless it is there already. Nothing lowers it, so no token is given twice.
func (t *Table) Advance(to uint64) { t.revision = max(t.revision, Revision(to)) }

func (t *Table) Revision() uint64 { return uint64(t.revision) }
func (t *Table) Leases() int      { return t.tokens.Len() }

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
	n := t.nodes[s.Holder] // The caller is nearly always the holder, and this guess spares a search by name.
	if n == nil || n.Name != c.GetNode() {
		n = t.NodeNamed(c.GetNode())
	}
	n, refusal := current(n, c.GetNode(), c.GetIncarnation())
	if refusal != nil {
		return refusal
	}
	if s.Token != Token(c.GetToken()) || !s.HeldBy(n) {
		return pb.Refuse(pb.Reason_STALE_TOKEN, "node %s does not hold shard %s under token %d", n.Name, c.GetShard(), c.GetToken())
	}
	return nil
}

// Unused reports whether the shard has neither a holder nor a claim. Kept candidacies may leave it in the table all the same.
func (s *Shard) Unused() bool { return s.Token == 0 && !s.Any() }

// Absent reports whether the table needs nothing of the shard, not even its name.
func (s *Shard) Absent() bool { return s.Unused() && s.KeptCount == 0 }

// Vacant reports whether the shard is waiting for a holder. One that has no lease and no candidate, or is retired, waits for nobody.
func (s *Shard) Vacant() bool { return s.Token == 0 && len(s.Candidates) > 0 && !s.Retired }

// LastToken returns the token of the shard's lease, or of its last lease. It is zero if the shard has had none since it entered the table.
func (s *Shard) LastToken() Token { return cmp.Or(s.Token, Token(s.incarnation)) }

// SetLastToken changes what a vacant shard remembers as its last token. New tokens come from the revision, and never from this.
func (s *Shard) SetLastToken(token Token) {
	if s.Token != 0 {
		panic(fmt.Sprintf("shard %s has token %d, and is given a last one", s.Name, s.Token))
	}
	s.incarnation = Incarnation(token)
}

// Terms returns the ttl and the request id of the shard's lease.
func (s *Shard) Terms() Terms { return Terms{s.ttl, s.request} }

// Superseded reports whether the shard's lease was granted to an earlier incarnation of its holder.
func (s *Shard) Superseded(holder *Node) bool { return s.incarnation != holder.newest() }

// RevokedLate reports whether the shard's lease was revoked for its holder's lateness.
func (s *Shard) RevokedLate() bool { return s.late }

// Revoked reports whether the shard's lease is being waited out.
func (s *Shard) Revoked() bool { return s.revoked }

// InUse reports whether the shard has a lease that its holder's present process may act on.
func (t *Table) InUse(s *Shard) bool { return s.Token != 0 && s.HeldBy(t.nodes[s.Holder]) }

// HeldBy reports whether the node's current incarnation may use the lease.
func (s *Shard) HeldBy(n *Node) bool { return s.GrantedTo(n) && !s.revoked }

// GrantedTo is HeldBy, but true of a revoked lease too.
func (s *Shard) GrantedTo(n *Node) bool {
	return s.Holder == n.ID && s.incarnation == n.newest() && !n.Deregistered
}

func (n *Node) newest() Incarnation { return Incarnation(n.Incarnation) }

// Candidacies counts the shards that the node's present incarnation stands for, and then the kept candidacies that it could confirm.
func (n *Node) Candidacies() (standing, kept int) {
	if n.Unconfirmed {
		return 0, len(n.Stands)
	}
	return len(n.Stands), n.KeptCount
}
