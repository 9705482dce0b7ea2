package lease

import (
	"cmp"
	"slices"
	"time"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/codec"
	"tenure/internal/core/index"
	"tenure/internal/core/mono"
	"tenure/internal/core/timing"
	"tenure/internal/core/wire"
)

// A LeaderState decides about leases for one leader, in one term. A leader "takes office" when it begins one (BeginOffice),
// which is some time after Raft has elected it. The decisions are sound only if the caller keeps three rules:
//
//   - take office after applying an entry of the leader's own term, so that the table has all that
//     earlier leaders committed;
//   - bring a call to Renew or Acquire only after a majority has confirmed the leader since the call was sent, so
//     that any later leader starts its counts after the call was sent;
//   - put what Propose collects in the log in that order, in that term or never.
type LeaderState struct {
	*Table
	proposals []*wire.Command
	promises  Promises

	// How many proposals that are not yet applied may release or revoke each lease, or change each node's standing.
	// A renewal waits for those, or withholds that lease. It waits for no others, so it does not wait for a disk.
	ending   map[Token]int
	revoking map[string]tokenSet // By node.
	changing map[string]int
	dying    map[process]int                 // By incarnation, since a proof of death may come when its successor is leading.
	warning  map[string]int                  // The Warn and Clear proposals of each node. Only the sweep waits for these.
	counted  func(cmd *wire.Command, by int) // It is called with +1 for each proposal, and with -1 when the proposal ends.

	lateness     lateness
	unheard      []unheard
	nodesAtFirst int
	behind       time.Duration // See Behind.

	agenda agenda
	// The expiries that are not yet applied, by node, and how many leases they name. The tokens of each are in order.
	expiring       map[string][]*wire.Expire
	expiringLeases int
	sweeping       bool // More leases had run out than the last sweep could take.
}

type process struct {
	node        string
	incarnation uint64
}

// BeginOffice makes the LeaderState of a new term, and starts the count of every renewable lease again. That costs a step for each
// node, and none for a shard. It calls counted with +1 for each proposal, and with -1 when the proposal is applied or withdrawn.
func (t *Table) BeginOffice(now mono.Instant, promises Promises, counted func(cmd *wire.Command, by int)) *LeaderState {
	if t.leaderState != nil {
		panic("a leader takes office before the last has left")
	}
	t.leaderState = &LeaderState{Table: t, promises: promises, counted: counted, ending: map[Token]int{}, changing: map[string]int{}, dying: map[process]int{}, expiring: map[string][]*wire.Expire{}}
	t.leaderState.revoking = map[string]tokenSet{}
	t.leaderState.warning = map[string]int{}
	t.leaderState.lateness.nodes = map[NodeID]lateNode{}
	if t.NodeCount() > 0 && now.Sub(0) <= 2*maxCredit {
		// We have followed no leader since we started, so the cluster may have been down for any time.
		t.NoteOutage(Absence{now, OneReturn})
	}
	clear(t.glances)
	for _, n := range t.Nodes() {
		if !n.Suspected() {
			n.kept = now // Our predecessor may have renewed its leases a moment ago, and so may our Interim.
		}
		n.heard = now
		n.tenancy = n.tenancy.onTakingOffice()
		n.visit = visit{}
		t.reschedule(n)
	}
	return t.leaderState
}

func (o *LeaderState) Leave() { o.leaderState = nil }

// Propose queues a command for the log. From this moment, renewals that it touches wait for its outcome.
func (o *LeaderState) Propose(cmd *wire.Command) {
	o.count(cmd, +1)
	o.proposals = append(o.proposals, cmd)
}

// Withdraw drops the queued commands that are no longer wanted.
func (o *LeaderState) Withdraw(unwanted func(*wire.Command) bool) {
	o.proposals = slices.DeleteFunc(o.proposals, func(cmd *wire.Command) bool {
		if !unwanted(cmd) {
			return false
		}
		o.count(cmd, -1)
		return true
	})
}

// Queued shows what TakeProposals would return.
func (o *LeaderState) Queued() []*wire.Command { return o.proposals }

// TakeProposals returns the commands queued since the last call.
func (o *LeaderState) TakeProposals() []*wire.Command {
	taken := o.proposals
	o.proposals = nil
	return taken
}

func (o *LeaderState) count(cmd *wire.Command, by int) {
	o.counted(cmd, by)
	switch call := cmd.GetCall(); {
	case call.GetRelease() != nil:
		index.Count(o.ending, Token(call.GetRelease().Token), by)
	case call.GetReleaseMany() != nil:
		for token := range endedBy(call.GetReleaseMany()) {
			index.Count(o.ending, token, by)
		}
	case cmd.GetExpire() != nil:
		o.countExpiry(cmd.GetExpire(), by)
	case call.GetRegister() != nil:
		index.Count(o.changing, call.GetRegister().Node, by)
	case call.GetDeregister() != nil:
		index.Count(o.dying, process{call.GetDeregister().Node, call.GetDeregister().Incarnation}, by)
	case cmd.GetSuspect() != nil:
		index.Count(o.changing, cmd.GetSuspect().Node, by)
	case cmd.GetBar() != nil:
		index.Count(o.changing, cmd.GetBar().Name, by) // It ends the incarnation, so a reminder behind it would cut live leases short.
	case cmd.GetRevoke() != nil:
		o.countRevocation(cmd.GetRevoke(), by)
	case cmd.GetEvict() != nil:
		for _, node := range cmd.GetEvict().Nodes {
			index.Count(o.changing, node, by)
		}
	case cmd.GetWarn() != nil:
		index.Count(o.warning, cmd.GetWarn().Node, by)
	case cmd.GetClear() != nil:
		index.Count(o.warning, cmd.GetClear().Node, by)
	}
}

// Expiring is how many leases the expiries name that are not yet applied.
func (o *LeaderState) Expiring() int { return o.expiringLeases }

// Live reports whether the node has been heard from lately, and can hear us. A new leader gives every node that is not
// suspected the benefit of the doubt.
func (o *LeaderState) Live(now mono.Instant, n *Node) bool {
	return n.Expected() && !n.silent(o.heardThrough(now, n)) && !o.Late(now, n)
}

// Expected reports whether, for all that the log says, the node is alive.
func (n *Node) Expected() bool { return !n.Suspected() && !n.Deregistered }

func (n *Node) silent(now mono.Instant) bool { return now > n.silentAfter() }

// silentAfter is when the node will have missed two heartbeats. The first must be overdue by more than
// a stall of this server could explain, or each stall would have the whole fleet suspected.
func (n *Node) silentAfter() mono.Instant { return max(n.heard, n.awaited).Add(n.patience()) }

func (n *Node) patience() time.Duration { return n.Interval() + max(n.Interval(), maxCredit) }

// Interval is the time between the node's heartbeats.
func (n *Node) Interval() time.Duration {
	return cmp.Or(time.Duration(n.HeartbeatIntervalNs), timing.NodeHeartbeat)
}

// inFlux reports whether a proposal may yet change an incarnation's standing.
func (o *LeaderState) inFlux(node string, incarnation uint64) bool {
	return o.changing[node] > 0 || o.dying[process{node, incarnation}] > 0
}

// Hear notes a sign of life, and returns the node if its leases may be renewed now. With neither a node
// nor a refusal, the call must wait for a proposal.
func (o *LeaderState) Hear(now mono.Instant, node string, incarnation uint64) (*Node, *pb.Refusal) {
	if o.inFlux(node, incarnation) {
		return nil, nil
	}
	n, refusal := o.Current(node, incarnation)
	if refusal != nil {
		return nil, refusal
	}
	o.NoteReturn(now, n)
	n.noteLife(now)
	o.glances[n.ID].until = 0
	if n.Suspected() {
		// Other servers are counting down its leases. They must stop before we promise more time.
		o.proposeClear(n)
		return nil, nil
	}
	return n, nil
}

// Renew answers a Heartbeat or a Renew. It returns nil if the call must wait for a proposal.
func (o *LeaderState) Renew(now mono.Instant, c *pb.Call) *pb.Answer { return o.RenewIn(nil, now, c) }

// RenewIn is Renew, with room for the answer.
func (o *LeaderState) RenewIn(room *codec.Room, now mono.Instant, c *pb.Call) *pb.Answer {
	node, incarnation := c.Actor()
	n, refusal := o.Hear(now, node, incarnation)
	if n == nil {
		return Refused(refusal)
	}
	if r := c.GetRenew(); r != nil {
		return o.renewByName(room, now, n, r.Leases)
	}
	return o.heartbeat(room, now, n, c.GetHeartbeat())
}

func (o *LeaderState) heartbeat(room *codec.Room, now mono.Instant, n *Node, r *pb.HeartbeatRequest) *pb.Answer {
	n.beat = now
	o.revokeIfLate(now, n, r.Late)
	var stale, ending []uint64
	for _, token := range r.Tokens {
		if o.Ends(Token(token)) {
			ending = append(ending, token)
			continue
		}
		if !o.Shard(o.tokens.Shard(token)).renew(now, n, Token(token)) {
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
func (o *LeaderState) orphans(now mono.Instant, n *Node, r *pb.HeartbeatRequest) (orphans []*pb.HeartbeatResponse_Orphan) {
	named := slices.Sorted(slices.Values(r.Tokens))
	var tokens []Token
	for _, id := range n.Held {
		s := o.Shard(id)
		if !s.HeldBy(n) || !r.Complete.Has(uint64(s.Token)) {
			continue
		}
		if _, known := slices.BinarySearch(named, uint64(s.Token)); !known {
			tokens = append(tokens, s.Token)
		}
	}
	n.Charge(now, LookCost*time.Duration(len(n.Held))+CopyCost*time.Duration(len(tokens)))
	slices.Sort(tokens)
	for _, token := range tokens[:min(len(tokens), pb.MaxShards)] {
		orphans = append(orphans, &pb.HeartbeatResponse_Orphan{Shard: o.Shard(o.tokens.Shard(uint64(token))).Name, Token: uint64(token)})
	}
	return orphans
}

func (o *LeaderState) renewByName(room *codec.Room, now mono.Instant, n *Node, leases []*pb.RenewRequest_Held) *pb.Answer {
	var stale []string
	for _, l := range leases {
		if o.Ends(Token(l.Token)) {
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
	if s.Token != token || !s.HeldBy(n) {
		return false
	}
	s.extend(now)
	return true
}

// Reacquire renews a lease for an acquire by its holder, unless refuse objects. It returns nil if the call must wait for a proposal.
func (o *LeaderState) Reacquire(now mono.Instant, r *pb.AcquireRequest, refuse func(*Node, *Shard) *pb.Refusal) *pb.Answer {
	s := o.Shard(o.ShardNamed(r.Shard))
	n, refusal := o.Hear(now, r.Node, r.Incarnation)
	if n == nil || o.Ends(s.Token) {
		return Refused(refusal)
	}
	if refusal := refuse(n, s); refusal != nil {
		return refusal.Answer()
	}
	renewed := s.renew(now, n, s.Token)
	if !renewed {
		return nil
	}
	return GrantAnswer(s.Token)
}

// endedBy yields the tokens that a narrowed release may end.
func endedBy(r *pb.ReleaseManyRequest) func(yield func(Token) bool) {
	return func(yield func(Token) bool) {
		for one := range r.Each {
			if one.Shard != "" && !yield(Token(one.Token)) {
				return
			}
		}
	}
}

// Settled reports whether no proposal is about to register the node, or to change whether it is warned or suspected.
func (o *LeaderState) Settled(n *Node) bool { return o.warning[n.Name] == 0 && o.changing[n.Name] == 0 }
