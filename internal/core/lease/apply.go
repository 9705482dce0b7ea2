package lease

import (
	"cmp"
	"slices"
	"time"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/mono"
	"tenure/internal/core/wire"
)

// A copy of a Register that is older than this many others supersedes the live process. That stops
// a node, but cannot make two holders.
const rememberedRegistrations = 16

// Apply carries out one command, and gives it the next revision whether or not it takes effect; an
// accept takes one more for each grant, a deregistration for each release, and an expiry for each token after
// its first. The outcome depends on the table and the command alone: now only sets deadlines, which are not
// replicated.
//
// It returns nil where the table does not have the answer: for a command that is no call, for a write
// that has passed the fence, and for an acquire by the holder or by a suspected node, which is for an Office
// to answer.
func (t *Table) Apply(now mono.Instant, cmd *wire.Command) *pb.Answer {
	t.revision++
	if t.office != nil {
		t.office.count(cmd, -1)
	}
	switch k := cmd.Kind.(type) {
	case *wire.Command_Call:
		return t.applyCall(now, k.Call)
	case *wire.Command_Expire:
		t.expire(k.Expire)
	case *wire.Command_Suspect:
		t.suspect(now, k.Suspect)
	case *wire.Command_Revoke:
		t.revoke(now, k.Revoke)
	case *wire.Command_Warn:
		t.warn(k.Warn)
	case *wire.Command_Clear:
		t.clear(k.Clear)
	case *wire.Command_RaiseRevision:
		t.revision = max(t.revision, Revision(k.RaiseRevision.Revision))
		t.restored.firstRevision = t.Revision()
	case *wire.Command_LiftEmbargo:
		t.restored.embargo = false
	}
	return nil
}

func (t *Table) applyCall(now mono.Instant, c *pb.Call) *pb.Answer {
	var refusal *pb.Refusal
	switch r := c.Request.(type) {
	case *pb.Call_Put:
		return refused(t.Fence(r.Put))
	case *pb.Call_Delete:
		return refused(t.Fence(r.Delete))
	case *pb.Call_Register:
		if refusal := cmp.Or(t.restored.refuseRegister(), t.roomForNode(r.Register.Node)); refusal != nil {
			return refusal.Answer()
		}
		return &pb.Answer{Response: &pb.Answer_Register{Register: &pb.RegisterResponse{Incarnation: uint64(t.register(now, r.Register))}}}
	case *pb.Call_Acquire:
		return t.acquire(now, r.Acquire)
	case *pb.Call_Accept:
		return t.accept(now, r.Accept)
	case *pb.Call_Deregister:
		refusal = t.deregister(now, r.Deregister)
	case *pb.Call_Drain:
		refusal = t.drain(r.Drain)
	case *pb.Call_Release:
		refusal = t.release(r.Release)
	case *pb.Call_Stand:
		refusal = t.stand(r.Stand)
	case *pb.Call_Move:
		refusal = t.move(r.Move)
	default: // No leader proposes one. But a panic here would come again at every replay.
		refusal = pb.Refuse(pb.Reason_INVALID, "the call changes nothing")
	}
	if refusal != nil {
		return refusal.Answer()
	}
	return &pb.Answer{}
}

func refused(r *pb.Refusal) *pb.Answer {
	if r == nil {
		return nil
	}
	return r.Answer()
}

func granted(token Token) *pb.Answer {
	return &pb.Answer{Response: &pb.Answer_Acquire{Acquire: &pb.AcquireResponse{Token: uint64(token)}}}
}

func (t *Table) register(now mono.Instant, r *pb.RegisterRequest) Incarnation {
	n := t.NodeNamed(r.Node)
	if n == nil {
		n = t.LoadNode(&wire.Node{Name: r.Node})
	}
	for _, earlier := range n.Registrations {
		if earlier.RequestId == r.RequestId {
			return Incarnation(earlier.Incarnation)
		}
	}
	t.startCountdown(now, n, mono.AtLeast(pb.MaxTTL))
	t.withdrawAll(n)

	registrations := n.Registrations
	if r.RequestId != 0 {
		registrations = append(registrations, &wire.Node_Registration{RequestId: r.RequestId, Incarnation: t.Revision()})
	}
	t.editNode(n).Node = &wire.Node{
		Name: n.Name, Incarnation: t.Revision(), Address: r.Address, Zone: r.Zone, Drained: n.Drained,
		HeartbeatIntervalNs: int64(r.HeartbeatInterval.AsDuration()),
		Registrations:       registrations[max(0, len(registrations)-rememberedRegistrations):],
	}
	n.tokenSum = 0
	n.heard = now
	t.survey(n)
	return n.newest()
}

// startCountdown sets this server's deadlines for the node's leases, which are about to become unrenewable.
// The leader keeps the deadlines that it has: they are exact.
func (t *Table) startCountdown(now mono.Instant, n *Node, remaining time.Duration) {
	for _, id := range n.Held {
		t.countDown(now, t.Shard(id), remaining)
	}
}

func (t *Table) countDown(now mono.Instant, s *Shard, remaining time.Duration) {
	switch {
	case t.unrenewable(s):
	case t.office != nil:
		s.ownDeadline = t.deadline(s)
	default:
		s.ownDeadline = now.Add(s.timeLeft(remaining))
	}
}

// timeLeft is how long a lease can last that will not be renewed, given how long the longest of its node's can.
func (s *Shard) timeLeft(longest time.Duration) time.Duration {
	return min(longest, mono.AtLeast(s.ttl))
}

func (t *Table) suspect(now mono.Instant, m *wire.Suspect) {
	n, refusal := t.Current(m.Node, m.Incarnation)
	// A grant that was on its way when the suspicion was decided is not covered by its remaining time.
	uncovered := func(id ShardID) bool { return t.Shard(id).Token > Token(m.AsOf) }
	if refusal != nil || n.suspected() || slices.ContainsFunc(n.Held, uncovered) {
		return
	}
	t.startCountdown(now, n, time.Duration(m.RemainingNs))
	t.editNode(n).SuspectRemainingNs = max(m.RemainingNs, 1)
	t.survey(n)
}

func (t *Table) warn(m *wire.Warn) {
	if n := t.NodeNamed(m.Node); n != nil {
		t.editNode(n).Warned = true
		n.visit.lookedAt = 0 // The last look was put off for this.
		t.reschedule(n)
	}
}

func (t *Table) clear(m *wire.Clear) {
	if n := t.NodeNamed(m.Node); n != nil {
		t.editNode(n).Warned = false
		n.SuspectRemainingNs = 0
		t.survey(n)
	}
}

func (t *Table) expire(m *wire.Expire) {
	for i, token := range m.Tokens {
		if i > 0 {
			t.revision++ // A watcher may resume between any two changes.
		}
		if id := t.tokens[Token(token)]; id != 0 {
			t.vacate(id, 0)
		}
	}
}

// refuseAcquire gives the reasons for which a node can neither be granted a shard nor renew it.
func (t *Table) refuseAcquire(n *Node, s *Shard, r *pb.AcquireRequest) *pb.Refusal {
	switch {
	case s.heldBy(n) && s.ttl != r.Ttl.AsDuration():
		return pb.Refuse(pb.Reason_INVALID, "the lease was granted with a ttl of %v; release it to change that", s.ttl)
	case s.heldBy(n):
		return nil
	case s.revoked:
		return pb.Refuse(pb.Reason_RESERVED, "the lease of shard %s has been revoked, and is being waited out", r.Shard)
	case s.Token != 0:
		return pb.Refuse(pb.Reason_HELD, "shard %s is held by node %s", r.Shard, t.name(s.Holder))
	case r.RequestId != 0 && r.RequestId <= n.SpentAcquire:
		return pb.Refuse(pb.Reason_TOO_OLD, "request %d may be a copy of one whose lease has ended; ask with a new id", r.RequestId)
	case t.Embargoed():
		return pb.Refuse(pb.Reason_RESERVED, "the cluster was restored, and grants nothing until every earlier lease has run out").After(time.Second)
	case n.Drained && !t.LastResort(n, s):
		return pb.Refuse(pb.Reason_RESERVED, "node %s is drained", n.Name)
	case s.unused():
		return t.roomForShards(1)
	}
	return nil
}

// LastResort reports whether n stands for a vacant shard whose fit candidates are all drained. Such a
// shard goes to one of them all the same: its holder may have yielded to a node that was drained a moment
// later, and a drain must not leave it unled.
func (t *Table) LastResort(n *Node, s *Shard) bool {
	available := func(c Candidate) bool { return !c.Unfit && !t.Node(c.Node).Drained }
	return s.Token == 0 && s.Candidate(n.ID) != nil && !slices.ContainsFunc(s.Candidates, available)
}

// Unrecorded reports whether the acquire renews a lease under a request id that the log has not seen. It
// must go through the log before it is answered, or a late copy could win the shard again after a release.
func (t *Table) Unrecorded(r *pb.AcquireRequest) bool {
	n, _ := t.Current(r.Node, r.Incarnation)
	s := t.Shard(t.shardIDs[r.Shard])
	return n != nil && s.heldBy(n) && r.RequestId > s.request
}

func (t *Table) acquire(now mono.Instant, r *pb.AcquireRequest) *pb.Answer {
	n, refusal := t.Current(r.Node, r.Incarnation)
	if refusal != nil {
		return refusal.Answer()
	}
	s := t.Shard(t.shardIDs[r.Shard])
	if t.Unrecorded(r) {
		t.editShard(t.shardIDs[r.Shard]).request = r.RequestId
	}
	if refusal := t.refuseAcquire(n, s, r); refusal != nil {
		return refusal.Answer()
	}
	if s.heldBy(n) || n.suspected() {
		return nil // The Office renews the lease, or clears the node and proposes this again.
	}
	return granted(t.grant(now, t.addShard(r.Shard), n, r))
}

// grant gives a vacant shard to a node, under the present revision.
func (t *Table) grant(now mono.Instant, id ShardID, n *Node, r *pb.AcquireRequest) Token {
	t.hold(id, n, Token(t.revision))
	s := t.editShard(id)
	s.incarnation = n.newest()
	s.ttl = r.Ttl.AsDuration()
	s.address = n.Address
	s.request = r.RequestId
	s.Successor = 0
	s.extend(now)
	t.enrol(n, s)
	t.reschedule(n)
	t.announce(s)
	return s.Token
}

// accept grants those of the shards that an acquire would win, if they have candidates. It renews
// nothing: a holder counts from the first copy that it sent, which was before any copy was granted.
func (t *Table) accept(now mono.Instant, r *pb.AcceptRequest) *pb.Answer {
	n, refusal := t.Current(r.Node, r.Incarnation)
	if refusal != nil {
		return refusal.Answer()
	}
	tokens := make([]uint64, len(r.Shards))
	terms := &pb.AcquireRequest{Ttl: r.Ttl, RequestId: r.RequestId}
	for i, name := range r.Shards {
		id := t.shardIDs[name]
		switch s := t.Shard(id); {
		case s.wonBy(n, r):
			tokens[i] = uint64(s.Token)
		case s.Token == 0 && !s.unused() && !n.suspected() && t.refuseAcquire(n, s, terms) == nil:
			t.revision++
			tokens[i] = uint64(t.grant(now, id, n, terms))
		}
	}
	return &pb.Answer{Response: &pb.Answer_Accept{Accept: &pb.AcceptResponse{Tokens: tokens}}}
}

// wonBy reports whether a copy of the accept has been granted the shard.
func (s *Shard) wonBy(n *Node, r *pb.AcceptRequest) bool {
	return s.heldBy(n) && s.request == r.RequestId && s.ttl == r.Ttl.AsDuration()
}

func (t *Table) release(r *pb.ReleaseRequest) *pb.Refusal {
	if refusal := t.Fence(r); refusal != nil {
		return refusal
	}
	id := t.shardIDs[r.Shard]
	t.vacate(id, t.Shard(id).Holder)
	return nil
}

func (t *Table) vacate(id ShardID, releaser NodeID) {
	if t.changes.Vacated == nil {
		t.changes.Vacated = map[ShardID]NodeID{}
	}
	s := t.editShard(id)
	n := t.nodes[s.Holder]
	if s.revoked {
		releaser = n.ID // It too should come last in the choice of a successor.
	}
	t.changes.Vacated[id] = releaser
	if s.grantedTo(n) && s.request > n.SpentAcquire {
		// Otherwise a late copy of the acquire would be granted again, to a node that no longer wants it.
		t.editNode(n).SpentAcquire = s.request
	}
	t.drop(id)
	t.announce(s)
}

func (t *Table) announce(s *Shard) {
	t.changes.Holders = append(t.changes.Holders, HolderChange{
		Revision: t.Revision(), Token: uint64(s.Token), TTL: s.ttl, Shard: s.Name, Holder: t.name(s.Holder), Address: s.address,
	})
}

func (t *Table) move(r *pb.MoveRequest) *pb.Refusal {
	id := t.shardIDs[r.Shard]
	n := t.NodeNamed(r.Node)
	switch s := t.Shard(id); {
	case s.unused():
		return pb.Refuse(pb.Reason_NOT_FOUND, "shard %s has no holder and no candidates", r.Shard)
	case n != nil && s.heldBy(n):
		t.editShard(id).Successor = 0 // Which is how a move is called off.
	case n == nil || s.Candidate(n.ID) == nil:
		return pb.Refuse(pb.Reason_INVALID, "node %s does not stand for shard %s", r.Node, r.Shard)
	case s.Candidate(n.ID).Unfit || n.Drained:
		return pb.Refuse(pb.Reason_INVALID, "node %s is drained, or says that it is unfit to lead shard %s", r.Node, r.Shard)
	default:
		t.editShard(id).Successor = n.ID
	}
	return nil
}

func (t *Table) drain(r *pb.DrainRequest) *pb.Refusal {
	n := t.NodeNamed(r.Node)
	if n == nil {
		return pb.Refuse(pb.Reason_NOT_FOUND, "node %s has never registered", r.Node)
	}
	t.editNode(n).Drained = !r.Undo
	return nil
}
