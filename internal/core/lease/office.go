package lease

import (
	"fmt"
	"slices"
	"time"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/mono"
	"tenure/internal/core/wire"
)

const (
	minSilence  = time.Second            // Two missed heartbeats of the usual half a second.
	sweepPeriod = 100 * time.Millisecond // Every deadline is looked at once in this long.
)

// An Office is one leader's term of deciding about leases. Its decisions are sound only if the caller
// keeps three rules:
//
//   - take office after applying an entry of the leader's own term, so that the table has all that
//     earlier leaders committed;
//   - bring a call to Renew or Acquire only after a ReadIndex that began after the call arrived, so
//     that any later leader starts its counts after the call was sent;
//   - put what Propose collects in the log in that order, in that term or never.
type Office struct {
	*Table
	proposals []*wire.Command

	// How many proposals that are not yet applied may end each lease, or change each node's standing.
	// A renewal waits for those, and for no others, so it does not wait for a disk.
	ending   map[Token]int
	changing map[string]int
	lifting  bool
	backlog  backlog

	sweptAt   mono.Instant
	nextShard ShardID
	nextNode  int
}

func (t *Table) TakeOffice(now mono.Instant) *Office {
	if t.office != nil {
		panic("a leader takes office before the last has left")
	}
	for id := range t.ShardIDs {
		if s := t.Shard(id); s.Token != 0 && !t.unrenewable(s) {
			// Our predecessor may have renewed this lease just before it lost office.
			s.extend(now)
		}
	}
	for _, n := range t.Nodes() {
		n.heard = now
	}
	t.office = &Office{Table: t, ending: map[Token]int{}, changing: map[string]int{}, sweptAt: now}
	t.office.backlog.asking = map[string]int{}
	return t.office
}

func (o *Office) Leave() { o.office = nil }

// Propose queues a command for the log. From this moment, renewals that it touches wait for its outcome.
func (o *Office) Propose(cmd *wire.Command) {
	o.count(cmd, +1)
	o.proposals = append(o.proposals, cmd)
}

// Withdraw drops the queued commands that are no longer wanted.
func (o *Office) Withdraw(unwanted func(*wire.Command) bool) {
	o.proposals = slices.DeleteFunc(o.proposals, func(cmd *wire.Command) bool {
		if !unwanted(cmd) {
			return false
		}
		o.count(cmd, -1)
		return true
	})
}

// TakeProposals returns the commands queued since the last call.
func (o *Office) TakeProposals() []*wire.Command {
	taken := o.proposals
	o.proposals = nil
	return taken
}

func (o *Office) count(cmd *wire.Command, by int) {
	o.backlog.count(cmd.GetCall(), by)
	switch call := cmd.GetCall(); {
	case call.GetRelease() != nil:
		add(o.ending, Token(call.GetRelease().Token), by)
	case cmd.GetExpire() != nil:
		add(o.ending, Token(cmd.GetExpire().Token), by)
	case call.GetRegister() != nil:
		add(o.changing, call.GetRegister().Node, by)
	case call.GetDeregister() != nil:
		add(o.changing, call.GetDeregister().Node, by)
	case cmd.GetSuspect() != nil:
		add(o.changing, cmd.GetSuspect().Node, by)
	case cmd.GetClear() != nil:
		add(o.changing, cmd.GetClear().Node, by)
	}
}

func add[K comparable](counts map[K]int, key K, by int) {
	switch count := counts[key] + by; {
	case count < 0:
		panic(fmt.Sprintf("a command about %v was applied or withdrawn, which this office did not propose", key))
	case count == 0:
		delete(counts, key)
	default:
		counts[key] = count
	}
}

// Live reports whether the node has been heard from lately. A new leader gives every node that is not
// suspected the benefit of the doubt.
func (o *Office) Live(now mono.Instant, n *Node) bool { return n.expected() && !n.silent(now) }

// expected reports whether, for all that the log says, the node is alive.
func (n *Node) expected() bool { return !n.suspected() && !n.Deregistered }

func (n *Node) silent(now mono.Instant) bool {
	return now.Sub(n.heard) > max(minSilence, 2*time.Duration(n.HeartbeatIntervalNs))
}

// hear notes a sign of life, and returns the node if its leases may be renewed now. With neither a node
// nor a refusal, the call must wait for a proposal.
func (o *Office) hear(now mono.Instant, node string, incarnation uint64) (*Node, *pb.Refusal) {
	if o.changing[node] > 0 {
		return nil, nil
	}
	n, refusal := o.Current(node, incarnation)
	if refusal != nil {
		return nil, refusal
	}
	n.heard = now
	if n.suspected() {
		// Other servers are counting down its leases. They must stop before we promise more time.
		o.Propose(&wire.Command{Kind: &wire.Command_Clear{Clear: &wire.Clear{Node: node}}})
		return nil, nil
	}
	return n, nil
}

// Renew answers a Heartbeat or a Renew. It returns nil if the call must wait for a proposal.
func (o *Office) Renew(now mono.Instant, c *pb.Call) *pb.Answer {
	node, incarnation := c.Actor()
	n, refusal := o.hear(now, node, incarnation)
	if n == nil {
		return refused(refusal)
	}
	if r := c.GetRenew(); r != nil {
		return o.renewByName(now, n, r.Leases)
	}
	return o.renewByToken(now, n, c.GetHeartbeat().Tokens)
}

func (o *Office) renewByToken(now mono.Instant, n *Node, tokens []uint64) *pb.Answer {
	var stale []uint64
	for _, token := range tokens {
		if o.ending[Token(token)] > 0 {
			return nil
		}
		if !o.Shard(o.tokens[Token(token)]).renew(now, n, Token(token)) {
			stale = append(stale, token)
		}
	}
	if stale == nil {
		return &pb.Answer{}
	}
	return &pb.Answer{Response: &pb.Answer_Heartbeat{Heartbeat: &pb.HeartbeatResponse{Stale: stale}}}
}

func (o *Office) renewByName(now mono.Instant, n *Node, leases []*pb.RenewRequest_Held) *pb.Answer {
	var stale []string
	for _, l := range leases {
		if o.ending[Token(l.Token)] > 0 {
			return nil
		}
		if !o.Shard(o.shardIDs[l.Shard]).renew(now, n, Token(l.Token)) {
			stale = append(stale, l.Shard)
		}
	}
	return &pb.Answer{Response: &pb.Answer_Renew{Renew: &pb.RenewResponse{Stale: stale}}}
}

// renew succeeds even past the deadline: until an expiry is proposed, nobody else can have the shard.
func (s *Shard) renew(now mono.Instant, n *Node, token Token) bool {
	if s.Token != token || !s.heldBy(n) {
		return false
	}
	s.extend(now)
	return true
}

// expired reports whether a lease may be ended without its holder's word.
func (s *Shard) expired(now mono.Instant) bool { return s.Token != 0 && now > s.deadline }

// Grantable reports whether the acquire would be granted as things stand. If so it may be proposed
// without a ReadIndex, since the log will judge it again.
func (o *Office) Grantable(now mono.Instant, r *pb.AcquireRequest) bool {
	s := o.Shard(o.shardIDs[r.Shard])
	n, _ := o.hear(now, r.Node, r.Incarnation)
	return n != nil && s.Token == 0 && o.refuseAcquire(n, s, r) == nil
}

// Acquire answers an acquire that is not Grantable: a renewal if the node holds the shard, and
// otherwise a refusal. It returns nil if the call must wait for a proposal.
func (o *Office) Acquire(now mono.Instant, r *pb.AcquireRequest) *pb.Answer {
	s := o.Shard(o.shardIDs[r.Shard])
	n, refusal := o.hear(now, r.Node, r.Incarnation)
	if n == nil || o.ending[s.Token] > 0 {
		return refused(refusal)
	}
	if refusal := o.refuseAcquire(n, s, r); refusal != nil {
		return refusal.Answer()
	}
	renewed := s.renew(now, n, s.Token)
	if !renewed {
		return nil
	}
	return granted(s.Token)
}

// Narrow returns the accept as it should be proposed: with a blank, which wins nothing, for each shard
// that the node is not permitted to take and has not already won by this request.
func (o *Office) Narrow(now mono.Instant, r *pb.AcceptRequest, permitted func(ShardID, NodeID) bool) *pb.AcceptRequest {
	o.hear(now, r.Node, r.Incarnation) // If that proposes to clear the node, that goes ahead of the accept.
	narrowed := &pb.AcceptRequest{Node: r.Node, Incarnation: r.Incarnation, Ttl: r.Ttl, RequestId: r.RequestId, Shards: slices.Clone(r.Shards)}
	n := o.NodeNamed(r.Node)
	for i, name := range r.Shards {
		id := o.shardIDs[name]
		if s := o.Shard(id); n == nil || !s.wonBy(n, r) && (s.Token != 0 || !permitted(id, n.ID)) {
			narrowed.Shards[i] = ""
		}
	}
	return narrowed
}

// Sweep proposes the expiries and suspicions that are due, in a part of the table that grows with the
// time since the last sweep. There is no cap on their number.
//
// While the log is slow it suspects nobody. The silence may be our own lateness, and a live node that is
// suspected cannot renew until two entries have committed. Suspicion only saves time, so it can wait.
func (o *Office) Sweep(now mono.Instant, slowLog bool) {
	elapsed := min(now.Sub(o.sweptAt), sweepPeriod)
	share := func(n int) int { return int((time.Duration(n)*elapsed + sweepPeriod - 1) / sweepPeriod) }
	o.sweptAt = now
	for range share(int(o.lastID)) {
		o.nextShard = o.nextShard%o.lastID + 1
		if s := o.Shard(o.nextShard); s.expired(now) && o.ending[s.Token] == 0 {
			o.Propose(&wire.Command{Kind: &wire.Command_Expire{Expire: &wire.Expire{Token: uint64(s.Token)}}})
		}
	}
	if slowLog {
		return
	}
	for range share(len(o.Nodes())) {
		o.nextNode = (o.nextNode + 1) % len(o.Nodes())
		if n := o.Nodes()[o.nextNode]; n.silent(now) && n.expected() && o.changing[n.Name] == 0 {
			o.proposeSuspect(now, n)
		}
	}
}

func (o *Office) proposeSuspect(now mono.Instant, n *Node) {
	var remaining time.Duration
	for _, id := range n.Held {
		if s := o.Shard(id); s.heldBy(n) {
			remaining = max(remaining, s.deadline.Sub(now))
		}
	}
	o.Propose(&wire.Command{Kind: &wire.Command_Suspect{Suspect: &wire.Suspect{
		Node: n.Name, Incarnation: n.Incarnation, RemainingNs: int64(remaining), AsOf: o.Revision(),
	}}})
}
