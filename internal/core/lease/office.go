package lease

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/codec"
	"tenure/internal/core/mono"
	"tenure/internal/core/queue"
	"tenure/internal/core/wire"
)

const usualHeartbeat = 500 * time.Millisecond // Of a node that has not said.

// An Office is one leader's term of deciding about leases. Its decisions are sound only if the caller
// keeps three rules:
//
//   - take office after applying an entry of the leader's own term, so that the table has all that
//     earlier leaders committed;
//   - bring a call to Renew or Acquire only after a majority has confirmed the leader since the call was sent, so
//     that any later leader starts its counts after the call was sent;
//   - put what Propose collects in the log in that order, in that term or never.
type Office struct {
	*Table
	proposals []*wire.Command

	// How many proposals that are not yet applied may release or revoke each lease, or change each node's standing.
	// A renewal waits for those, or withholds that lease. It waits for no others, so it does not wait for a disk.
	ending    map[Token]int
	revoking  map[string]tokenSet // By node.
	changing  map[string]int
	dying     map[process]int // By incarnation, since a proof of death may come when its successor is leading.
	warning   map[string]int  // Warn and Clear, for which only the sweep waits.
	draining  map[drainee]int // Drains, which hold up grants.
	moving    map[string]int  // Moves, likewise.
	reporting map[Token]int   // The leases whose holders' last words are on their way.
	measuring int             // Measurements, likewise.
	barring   map[string]int
	keeping   map[string]int // Retirements that keep a shard's metadata.
	arriving  spellings      // Of registrations.
	backlog   backlog
	lateness  lateness
	evictions evictions

	embargoing int  // How many proposals that are not yet applied may begin or end an embargo.
	parted     bool // See SetParted.

	overdueFrom   int // Where EndOverdue goes on...
	endingOverdue int // ...and how many of its proposals are not yet applied.

	unheard      []unheard
	nodesAtFirst int
	behind       time.Duration // See Behind.

	memberIDs []memberID // By NodeID.

	agenda agenda
	// The expiries that are not yet applied, by node, and how many leases they name. The tokens of each are in order.
	expiring       map[string][]*wire.Expire
	expiringLeases int
	sweeping       bool // The last sweep left more.
}

type process struct {
	node        string
	incarnation uint64
}

// TakeOffice costs a step for each node, and none for a shard.
func (t *Table) TakeOffice(now mono.Instant) *Office {
	if t.office != nil {
		panic("a leader takes office before the last has left")
	}
	t.office = &Office{Table: t, ending: map[Token]int{}, changing: map[string]int{}, dying: map[process]int{}, expiring: map[string][]*wire.Expire{}}
	t.office.revoking = map[string]tokenSet{}
	t.office.warning = map[string]int{}
	t.office.draining = map[drainee]int{}
	t.office.moving = map[string]int{}
	t.office.reporting = map[Token]int{}
	t.office.barring = map[string]int{}
	t.office.keeping = map[string]int{}
	t.office.arriving = spellings{}
	t.office.backlog = newBacklog()
	t.office.lateness.nodes = map[NodeID]lateNode{}
	if t.NodeCount() > 0 && now.Sub(0) <= 2*maxCredit {
		// We have followed no leader since we started, so the cluster may have been down for any time.
		t.NoteOutage(Absence{now, oneReturn})
	}
	clear(t.glances)
	for _, n := range t.Nodes() {
		if !n.suspected() {
			n.kept = now // Our predecessor may have renewed its leases a moment ago, and so may our Interim.
		}
		n.heard = now
		n.tenancy = tenancy{stays: n.stays, leavingUntil: n.leavingUntil}
		n.visit = visit{}
		t.reschedule(n)
	}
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

// Queued shows what TakeProposals would return.
func (o *Office) Queued() []*wire.Command { return o.proposals }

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
	case call.GetReleaseMany() != nil:
		for token := range endedBy(call.GetReleaseMany()) {
			add(o.ending, token, by)
		}
	case cmd.GetExpire() != nil:
		o.countExpiry(cmd.GetExpire(), by)
	case call.GetRegister() != nil:
		add(o.changing, call.GetRegister().Node, by)
		o.arriving.count(call.GetRegister().Node, call.GetRegister().Zone, by)
	case call.GetDeregister() != nil:
		add(o.dying, process{call.GetDeregister().Node, call.GetDeregister().Incarnation}, by)
	case call.GetDrain() != nil && !call.GetDrain().Undo:
		add(o.draining, drainee{call.GetDrain().Node, call.GetDrain().Zone}, by)
	case keeps(call.GetRetire()):
		for _, name := range call.GetRetire().Shards {
			add(o.keeping, name, by)
		}
	case call.GetMove() != nil:
		add(o.moving, call.GetMove().Shard, by)
	case call.GetAcceptShardLoss() != nil:
		for _, shard := range call.GetAcceptShardLoss().Shards {
			add(o.moving, shard, by)
		}
	case cmd.GetSuspect() != nil:
		add(o.changing, cmd.GetSuspect().Node, by)
	case cmd.GetBar() != nil:
		add(o.barring, cmd.GetBar().Name, by)
		add(o.changing, cmd.GetBar().Name, by) // It ends the incarnation, so a reminder behind it would cut live leases short.
	case cmd.GetAcceptLoss() != nil, cmd.GetLiftEmbargo() != nil:
		o.embargoing += by
	case cmd.GetRevoke() != nil:
		o.countRevocation(cmd.GetRevoke(), by)
	case cmd.GetEvict() != nil:
		o.evictions.proposed += by
		for _, node := range cmd.GetEvict().Nodes {
			add(o.changing, node, by)
		}
	case cmd.GetEndUnconfirmed() != nil:
		o.endingOverdue += by
	case cmd.GetReached() != nil:
		o.measuring += by * len(cmd.GetReached().Shards)
	case cmd.GetReported() != nil:
		o.countReports(cmd.GetReported(), by)
	case cmd.GetLearned() != nil:
		for _, news := range cmd.GetLearned().Shards {
			if news.Floor > 0 {
				add(o.reporting, Token(news.Token), by)
			}
		}
	case cmd.GetWarn() != nil:
		add(o.warning, cmd.GetWarn().Node, by)
	case cmd.GetClear() != nil:
		add(o.warning, cmd.GetClear().Node, by)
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

// Live reports whether the node has been heard from lately, and can hear us. A new leader gives every node that is not
// suspected the benefit of the doubt.
func (o *Office) Live(now mono.Instant, n *Node) bool {
	return n.expected() && !n.silent(o.heardThrough(now, n)) && !o.Late(now, n)
}

// Draining reports whether the node is drained, or will be by the time that what is proposed now is applied.
func (o *Office) Draining(n *Node) bool {
	return n.Drained || o.draining[drainee{node: n.Name}] > 0 || o.draining[drainee{zone: n.Zone}] > 0
}

// Moving reports whether a move of the shard is ahead of what is proposed now. A grant behind it would undo it.
func (o *Office) Moving(shard string) bool { return len(o.moving) > 0 && o.moving[shard] > 0 }

// expected reports whether, for all that the log says, the node is alive.
func (n *Node) expected() bool { return !n.suspected() && !n.Deregistered }

func (n *Node) silent(now mono.Instant) bool { return now > n.silentAfter() }

// silentAfter is when the node will have missed two heartbeats. The first must also be later than a stall of our
// own could make it seem, or each stall would have the whole fleet suspected.
func (n *Node) silentAfter() mono.Instant { return max(n.heard, n.awaited).Add(n.patience()) }

func (n *Node) patience() time.Duration { return n.Interval() + max(n.Interval(), maxCredit) }

// Interval is the time between the node's heartbeats.
func (n *Node) Interval() time.Duration {
	return cmp.Or(time.Duration(n.HeartbeatIntervalNs), usualHeartbeat)
}

// inFlux reports whether a proposal may yet change an incarnation's standing.
func (o *Office) inFlux(node string, incarnation uint64) bool {
	return o.changing[node] > 0 || o.dying[process{node, incarnation}] > 0
}

// hear notes a sign of life, and returns the node if its leases may be renewed now. With neither a node
// nor a refusal, the call must wait for a proposal.
func (o *Office) hear(now mono.Instant, node string, incarnation uint64) (*Node, *pb.Refusal) {
	if o.inFlux(node, incarnation) {
		return nil, nil
	}
	n, refusal := o.Current(node, incarnation)
	if refusal != nil {
		return nil, refusal
	}
	o.noteReturn(now, n)
	n.noteLife(now)
	o.glances[n.ID].until = 0
	if n.suspected() {
		// Other servers are counting down its leases. They must stop before we promise more time.
		o.proposeClear(n)
		return nil, nil
	}
	return n, nil
}

// Renew answers a Heartbeat or a Renew. It returns nil if the call must wait for a proposal.
func (o *Office) Renew(now mono.Instant, c *pb.Call) *pb.Answer { return o.RenewIn(nil, now, c) }

// RenewIn is Renew, with room for the answer.
func (o *Office) RenewIn(room *codec.Room, now mono.Instant, c *pb.Call) *pb.Answer {
	node, incarnation := c.Actor()
	n, refusal := o.hear(now, node, incarnation)
	if n == nil {
		return refused(refusal)
	}
	if r := c.GetRenew(); r != nil {
		return o.renewByName(room, now, n, r.Leases)
	}
	return o.heartbeat(room, now, n, c.GetHeartbeat())
}

func (o *Office) heartbeat(room *codec.Room, now mono.Instant, n *Node, r *pb.HeartbeatRequest) *pb.Answer {
	n.beat = now
	o.revokeIfLate(now, n, r.Late)
	var stale, ending []uint64
	for _, token := range r.Tokens {
		if o.ends(Token(token)) {
			ending = append(ending, token)
			continue
		}
		if !o.Shard(o.tokens.shard(Token(token))).renew(now, n, Token(token)) {
			stale = append(stale, token)
		}
	}
	if ending != nil && !r.InPart {
		return nil
	}
	if stale == nil && ending == nil && !r.KeepAll && r.Complete == nil {
		return &pb.Answer{}
	}
	revoked, kept := n.mayKeep(r, o.revoking[n.Name])
	answer := room.Kept()
	response := answer.GetHeartbeat()
	response.Stale, response.Withheld = stale, inOrder(ending, revoked)
	if r.KeepAll {
		response.TokenSum = n.tokenSum
	}
	if kept {
		// This need not wait for a release or an expiry: by the time that one is proposed, the holder has stopped.
		n.kept = now
		response.Kept = true
	}
	if r.Complete != nil {
		response.Orphans = o.orphans(now, n, r)
	}
	return answer
}

// orphans returns the leases that a complete list leaves out, the oldest first.
func (o *Office) orphans(now mono.Instant, n *Node, r *pb.HeartbeatRequest) (orphans []*pb.HeartbeatResponse_Orphan) {
	named := slices.Sorted(slices.Values(r.Tokens))
	var tokens []Token
	for _, id := range n.Held {
		s := o.Shard(id)
		if !s.heldBy(n) || !r.Complete.Has(uint64(s.Token)) {
			continue
		}
		if _, known := slices.BinarySearch(named, uint64(s.Token)); !known {
			tokens = append(tokens, s.Token)
		}
	}
	n.charge(now, lookCost*time.Duration(len(n.Held))+copyCost*time.Duration(len(tokens)))
	slices.Sort(tokens)
	for _, token := range tokens[:min(len(tokens), pb.MaxShards)] {
		orphans = append(orphans, &pb.HeartbeatResponse_Orphan{Shard: o.Shard(o.tokens.shard(token)).Name, Token: uint64(token)})
	}
	return orphans
}

func (o *Office) renewByName(room *codec.Room, now mono.Instant, n *Node, leases []*pb.RenewRequest_Held) *pb.Answer {
	var stale []string
	for _, l := range leases {
		if o.ends(Token(l.Token)) {
			return nil
		}
		if !o.Shard(o.ShardNamed(l.Shard)).renew(now, n, Token(l.Token)) {
			stale = append(stale, l.Shard)
		}
	}
	answer := room.Renewed()
	answer.GetRenew().Stale = stale
	return answer
}

// renew succeeds even past the deadline: until an expiry is proposed, nobody else can have the shard.
func (s *Shard) renew(now mono.Instant, n *Node, token Token) bool {
	if s.Token != token || !s.heldBy(n) {
		return false
	}
	s.extend(now)
	return true
}

// Grantable reports whether the acquire would be granted as things stand. If so it may be proposed
// without a ReadIndex, since the log will judge it again.
func (o *Office) Grantable(now mono.Instant, r *pb.AcquireRequest) bool {
	s := o.Shard(o.ShardNamed(r.Shard))
	n, _ := o.hear(now, r.Node, r.Incarnation)
	if n != nil {
		n.noteAsking()
	}
	return n != nil && s.Token == 0 && o.refuseAcquire(n, s, r.Shard, termsOf(r)) == nil && o.Halted(r.Shard) == ""
}

// Acquire answers an acquire that is not Grantable: a renewal if the node holds the shard, and
// otherwise a refusal. It returns nil if the call must wait for a proposal.
func (o *Office) Acquire(now mono.Instant, r *pb.AcquireRequest) *pb.Answer {
	s := o.Shard(o.ShardNamed(r.Shard))
	n, refusal := o.hear(now, r.Node, r.Incarnation)
	if n == nil || o.ends(s.Token) {
		return refused(refusal)
	}
	if refusal := o.refuseAcquire(n, s, r.Shard, termsOf(r)); refusal != nil {
		return refusal.Answer()
	}
	if why := o.Halted(r.Shard); why != "" && s.Token == 0 {
		return pb.Refuse(pb.Reason_RESERVED, "%s", why).After(time.Second).Answer()
	}
	renewed := s.renew(now, n, s.Token)
	if !renewed {
		return nil
	}
	return granted(s.Token)
}

// Narrow returns the accept as it should be proposed: with a blank, which wins nothing, for each shard
// that the node is not permitted to take and has not already won by this request.
func (o *Office) Narrow(now mono.Instant, r *pb.AcceptRequest, permitted func([]ShardID, NodeID) []bool) *pb.AcceptRequest {
	o.hear(now, r.Node, r.Incarnation) // If that proposes to clear the node, that goes ahead of the accept.
	narrowed := &pb.AcceptRequest{Node: r.Node, Incarnation: r.Incarnation, Ttl: r.Ttl, RequestId: r.RequestId, Shards: make([]string, len(r.Shards))}
	n := o.NodeNamed(r.Node)
	if n == nil {
		return narrowed
	}
	ids := o.ShardsNamed(r.Shards)
	vacant := slices.DeleteFunc(slices.Clone(ids), func(id ShardID) bool { return o.Shard(id).Token != 0 })
	verdicts := permitted(vacant, n.ID)
	for i, id := range ids {
		if s := o.Shard(id); s.wonBy(n, r) || s.Token == 0 && queue.Shift(&verdicts) && o.Halted(s.Name) == "" {
			narrowed.Shards[i] = r.Shards[i]
		}
	}
	return narrowed
}
