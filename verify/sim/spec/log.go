package spec

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"time"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/wire"
)

// A copy of one of a node's last so many registrations is told its incarnation, and an older one is refused. No run has the
// thousand more after which one that is not dated would be forgotten.
const rememberedRegistrations = 16

// memory is what the model knows of earlier requests, in order to recognize their copies.
type memory struct {
	registrations map[string][]registration // By node.
	receipts      map[numbered]uint64       // The revision of a write, or zero if its condition failed.
	settledBelow  map[process]uint64
	stoodFor      map[candidacy]*pb.Candidacy // By any incarnation, on its latest terms.
	wishes        map[wish]bool               // Each has its call's date for its setAt.
}

type registration struct {
	id, incarnation uint64
	dated           bool
}

type numbered struct {
	process
	id uint64
}

func newMemory() memory {
	return memory{map[string][]registration{}, map[numbered]uint64{}, map[process]uint64{}, map[candidacy]*pb.Candidacy{}, map[wish]bool{}}
}

// An outcome is whether a call took effect, and what it may be answered beyond what some state gives.
type outcome struct {
	effect bool
	allows func(*pb.Answer) bool
}

func refusedAs(reason pb.Reason) outcome {
	return outcome{allows: func(a *pb.Answer) bool { return a.GetRefusal().GetReason() == reason }}
}

func succeeded(a *pb.Answer) bool { return a.GetRefusal() == nil }

// Commit takes the next command of the log, and the time at which it was committed.
func (s *Spec) Commit(at time.Duration, cmd *wire.Command) {
	own := s.latest().revision + 1
	s.table.Apply(0, cmd)
	var grants []*pb.Lease
	for _, change := range s.table.TakeChanges().Holders {
		if change.Token != 0 {
			grants = append(grants, change.Lease())
		}
	}
	next := step{state: s.latest().clone()}
	next.revision = s.table.Revision()
	s.steps = append(s.steps, next)
	for i, token := range cmd.GetExpire().GetTokens() {
		s.expire(at, token, own+uint64(i))
	}
	for _, token := range cmd.GetRevoke().GetTokens() {
		s.revoke(token, cmd.GetRevoke().Late)
	}
	s.endUnconfirmed(cmd)
	s.evict(cmd.GetEvict())
	s.countPauses(at, cmd.GetCountPauses())
	s.pin(cmd.GetPin())
	if done := cmd.GetRebalanced(); done != nil {
		s.latest().endSingleRun(done.AskedAt)
	}
	for _, granted := range grants {
		s.grant(cmd.GetCall(), granted.Shard, granted.Token)
		s.promise(granted.Token, at) // So that heartbeats keep it while the answer is on its way.
	}
	if call := cmd.GetCall(); call != nil {
		s.commitCall(at, call, len(grants) > 0, cmd.NoRoom)
	}
	s.followQuorums(cmd)
	s.followOrphans()
	s.checkCandidacies(cmd)
}

func (s *Spec) commitCall(at time.Duration, call *pb.Call, granted, noRoom bool) {
	var o outcome
	switch p := actor(call); r := call.Request.(type) {
	case *pb.Call_Register:
		o = s.register(at, r.Register)
	case *pb.Call_Deregister:
		o = s.deregister(p, r.Deregister)
	case *pb.Call_Stand:
		o = s.stand(p, r.Stand)
	case *pb.Call_Acquire:
		if s.latest().leases[r.Acquire.Shard].ttl == r.Acquire.Ttl.AsDuration() {
			s.noteAcquire(p, r.Acquire.Shard, r.Acquire.RequestId)
		}
		o.effect = granted
	case *pb.Call_Accept:
		o = s.accept(p, r.Accept)
		o.effect = granted
		if granted && s.copiesOf(identify(call)).effects > 0 {
			s.violate(noEffect, "{%v} has won a shard, and so had an earlier copy", call)
		}
	case *pb.Call_Release:
		o = s.release(p, r.Release)
	case *pb.Call_ReleaseMany:
		o = s.releaseMany(p, r.ReleaseMany)
	case *pb.Call_Rebalance:
		o = s.rebalance(r.Rebalance)
	case *pb.Call_Put:
		o = s.write(p, r.Put, r.Put.IfRevision, &value{string(r.Put.Value), s.latest().revision}, noRoom)
	case *pb.Call_Delete:
		o = s.write(p, r.Delete, r.Delete.IfRevision, nil, false)
	case *pb.Call_Keyspace:
		noRoom = noRoom && r.Keyspace.Op != pb.KeyspaceRequest_DELETE // No answer here is large enough to be refused.
		o.effect = s.commitKeyspace(at, r.Keyspace, noRoom) && !noRoom
	case *pb.Call_Move:
		o = s.move(r.Move)
	case *pb.Call_Pause:
		o = s.pause(at, r.Pause)
	case *pb.Call_Resume:
		o = s.resume(r.Resume)
	case *pb.Call_Forget:
		o = s.forget(r.Forget)
	case *pb.Call_Retire:
		o = s.retire(r.Retire)
	case *pb.Call_SetSpares:
		o = s.setSpares(r.SetSpares)
	case *pb.Call_Ban:
		o = s.ban(r.Ban, call.Certificate)
	case *pb.Call_Policy:
		o = s.setPolicy(r.Policy)
	case *pb.Call_AcceptShardLoss:
		o = s.nameForcedSuccessors(r.AcceptShardLoss)
	case *pb.Call_Rebuilt:
		o = s.rebuilt(r.Rebuilt)
	case *pb.Call_Follows:
		o = s.follows(p)
	case *pb.Call_Drain:
		o = s.drain(r.Drain)
	default:
		s.violate(RightAnswer, "{%v} is in the log, and the spec does not know what it does", call)
	}
	last := &s.steps[len(s.steps)-1]
	last.request = identify(call)
	last.allows = o.allows
	last.noRoom = noRoom
	if o.effect {
		s.copiesOf(last.request).effects++
		s.checkEffects(call, last.request)
	}
}

func (s *Spec) register(at time.Duration, r *pb.RegisterRequest) outcome {
	told := func(incarnation uint64) func(*pb.Answer) bool {
		return func(a *pb.Answer) bool { return a.GetRegister().GetIncarnation() == incarnation }
	}
	st := s.latest()
	remembered, _ := s.registeredIn(st, r.Node)
	for _, earlier := range remembered[max(0, len(remembered)-rememberedRegistrations):] {
		if earlier.id == r.RequestId {
			return outcome{allows: told(earlier.incarnation)}
		}
	}
	if s.late(st, r) {
		return refusedAs(pb.Reason_TOO_OLD)
	}
	if r.RequestId != 0 {
		s.registrations[r.Node] = append(s.registrations[r.Node], registration{r.RequestId, st.revision, r.IfNoneSince != nil && *r.IfNoneSince < st.revision})
	}
	was, known := st.nodes[r.Node]
	if !known {
		was = node{since: st.revision, drainedAt: st.forgotten}
		if st.forgotten != 0 {
			was.drainedAt = st.revision
		}
	}
	old, askedAt := process{r.Node, was.incarnation}, s.copiesOf(identify(pb.CallOf(r))).firstRevision
	if st.current(old) && st.hasLedSince(old, askedAt) && at < s.liveUntil[old] {
		s.violate(keptName, "{%v} superseded a holder at %v, which counted as live until %v", r, at, s.liveUntil[old])
	}
	patience := 2 * cmp.Or(r.HeartbeatInterval.AsDuration(), 500*time.Millisecond) * 98 / 100
	st.nodes[r.Node] = node{incarnation: st.revision, patience: patience, since: was.since, address: r.Address, zone: r.Zone, drained: was.drained, drainedAt: was.drainedAt}
	s.supersede(r.Node)
	return outcome{true, told(st.revision)}
}

// late reports whether a registration must supersede nobody in a state.
func (s *Spec) late(st *state, r *pb.RegisterRequest) bool {
	earlier, forgotten := s.registeredIn(st, r.Node)
	if i := slices.IndexFunc(earlier, func(e registration) bool { return e.id == r.RequestId }); i >= 0 {
		return i < len(earlier)-rememberedRegistrations
	}
	if slices.ContainsFunc(forgotten, func(e registration) bool { return e.id == r.RequestId && !e.dated }) {
		return true
	}
	if r.IfNoneSince == nil {
		return st.nodes[r.Node].incarnation != 0
	}
	return cmp.Or(st.nodes[r.Node].incarnation, st.forgotten) > *r.IfNoneSince
}

// registeredIn returns a node's registrations up to a state: those since it was last forgotten, and those before.
func (s *Spec) registeredIn(st *state, name string) (since, before []registration) {
	n, known := st.nodes[name]
	for _, r := range s.registrations[name] {
		switch {
		case r.incarnation > st.revision:
		case known && r.incarnation >= n.since:
			since = append(since, r)
		default:
			before = append(before, r)
		}
	}
	return since, before
}

func (s *Spec) deregister(p process, r *pb.DeregisterRequest) outcome {
	st := s.latest()
	n, registered := st.nodes[p.name]
	if !registered || p.incarnation > n.incarnation {
		return refusedAs(pb.Reason_NOT_FOUND)
	}
	ends := st.current(p)
	if ends {
		n.deregistered = true
		st.nodes[p.name] = n
		st.withdrawAll(p.name)
	}
	own := s.steps[len(s.steps)-2].revision + 1
	revision := own
	for _, shard := range slices.Sorted(maps.Keys(st.leases)) {
		if l := st.leases[shard]; l.by == p && (r.GetReleaseAll() || r.GetReleaseToken() == l.token) {
			revision++
			s.abandon(shard, revision)
		}
	}
	return outcome{ends || revision > own, succeeded}
}

func (s *state) use(shard string) {
	if !s.inUse(shard) {
		s.movedAt[shard] = s.revision
	}
}

func (s *state) withdrawAll(node string) {
	s.setUnconfirmed(node, false)
	maps.DeleteFunc(s.leftBy, func(_, by string) bool { return by == node })
	for c := range s.unfit {
		if c.node == node {
			s.withdraw(c)
			s.cutShort = append(slices.Clip(s.cutShort), c)
		}
	}
}

func (s *state) withdraw(c candidacy) {
	_, stood := s.unfit[c]
	if l, leased := s.leases[c.shard]; stood && leased && l.by.name != c.node && s.nodes[l.by.name].drained {
		l.deserted = true
		s.leases[c.shard] = l
	}
	delete(s.unfit, c)
	if s.successors[c.shard] == c.node {
		delete(s.successors, c.shard)
	}
}

func (s *Spec) stand(p process, r *pb.StandRequest) outcome {
	st := s.latest()
	switch {
	case !st.current(p):
		return refusedAs(pb.Reason_STALE_INCARNATION)
	case r.RequestId != 0 && r.RequestId == st.nodes[p.name].lastStand:
		return outcome{allows: succeeded}
	case r.RequestId != 0 && r.RequestId < st.nodes[p.name].lastStand:
		return refusedAs(pb.Reason_TOO_OLD)
	}
	candidacies := r.Candidacies
	if all := s.confirmAll(p, r); !all && r.AsBefore != nil {
		var confirmed bool
		if candidacies, confirmed = s.confirmed(p, r); !confirmed {
			return refusedAs(pb.Reason_CONFLICT)
		}
	}
	n := st.nodes[p.name]
	n.lastStand = max(n.lastStand, r.RequestId)
	st.nodes[p.name] = n
	for c := range st.unfit {
		if r.WithdrawAll && c.node == p.name {
			st.cutShort = append(slices.Clip(st.cutShort), c)
			st.withdraw(c)
		}
	}
	for _, shard := range r.Withdrawn {
		st.withdraw(candidacy{shard, p.name})
	}
	for _, c := range candidacies {
		s.stoodFor[candidacy{c.Shard, p.name}] = c
		st.use(c.Shard)
		st.unfit[candidacy{c.Shard, p.name}] = c.Unfit
		if st.leftBy[c.Shard] == p.name {
			delete(st.leftBy, c.Shard)
		}
	}
	st.cutShort = slices.DeleteFunc(slices.Clone(st.cutShort), func(c candidacy) bool {
		_, stands := st.unfit[c]
		return stands
	})
	return outcome{true, succeeded}
}

// grant takes the table's word that a call has won a shard, and checks that it could.
func (s *Spec) grant(call *pb.Call, shard string, token uint64) {
	asked, ttl, id := call.GetAccept().GetShards(), call.GetAccept().GetTtl(), call.GetAccept().GetRequestId()
	if r := call.GetAcquire(); r != nil {
		asked, ttl, id = []string{r.Shard}, r.Ttl, r.RequestId
	}
	st, p := s.latest(), actor(call)
	_, leased := st.leases[shard]
	_, stands := st.unfit[candidacy{shard, p.name}]
	switch {
	case !slices.Contains(asked, shard) || !st.current(p) || leased:
		s.violate(rightGrant, "{%v} won %s in the state %#v", call, shard, *st)
	case st.nodes[p.name].drained && !stands && st.leftBy[shard] != p.name:
		s.violate(rightGrant, "{%v} won %s for a drained node that neither stands for it nor has left it", call, shard)
	case id != 0 && id <= s.spent(p, shard):
		s.violate(rightGrant, "{%v} won %s, though request %d has had a lease of it that is over", call, shard, s.spent(p, shard))
	}
	st.use(shard)
	s.noteGrant(shard, p.name)
	st.leases[shard] = held{token, p, ttl.AsDuration(), st.nodes[p.name].address, false, id, false, 0}
	delete(st.successors, shard)
	delete(st.leftBy, shard)
	s.tenures[token] = &tenure{shard: shard, owner: p, ttl: ttl.AsDuration(), toldTo: id}
	s.noteAcquire(p, shard, id)
	s.changes = append(s.changes, &pb.WatchResponse_Change{Revision: token, Lease: st.describe(shard)})
}

// spent returns the highest request id that has won or renewed a lease of the shard for the process.
func (s *Spec) spent(p process, shard string) (id uint64) {
	for _, t := range s.tenures {
		if t.owner == p && t.shard == shard {
			id = max(id, t.toldTo)
		}
	}
	return id
}

func (s *Spec) noteAcquire(p process, shard string, id uint64) {
	if st := s.latest(); st.current(p) && st.leases[shard].usableBy(p) {
		n := st.nodes[p.name]
		n.lastAcquire = max(n.lastAcquire, id)
		st.nodes[p.name] = n
		l := st.leases[shard]
		l.askedBy = max(l.askedBy, id)
		st.leases[shard] = l
	}
}

func (s *Spec) accept(p process, r *pb.AcceptRequest) outcome {
	st := *s.latest()
	if !st.current(p) {
		return refusedAs(pb.Reason_STALE_INCARNATION)
	}
	return outcome{allows: func(a *pb.Answer) bool { return st.tellsWon(p, r, a) }}
}

func (s *Spec) release(p process, r *pb.ReleaseRequest) outcome {
	if reason := s.latest().fence(p, r.Shard, r.Token); reason != 0 {
		return refusedAs(reason)
	}
	st := s.latest()
	offered := st.hasCandidates(r.Shard) || st.leases[r.Shard].deserted
	if r.Why == pb.ReleaseRequest_REPLICA_DOWN || r.Why == pb.ReleaseRequest_NEVER_LED {
		delete(st.successors, r.Shard)
	}
	s.vacate(r.Shard, st.revision, r.Why != pb.ReleaseRequest_NEVER_LED)
	if _, stands := st.unfit[candidacy{r.Shard, p.name}]; st.nodes[p.name].drained && !stands && offered {
		st.leftBy[r.Shard] = p.name
	}
	return outcome{true, succeeded}
}

func (s *Spec) expire(at time.Duration, token, revision uint64) {
	if t := s.tenures[token]; t != nil && s.latest().leases[t.shard].token == token {
		t.expiredAt = at
		s.checkExpiry(token)
		s.abandon(t.shard, revision)
	}
}

// revoke checks that somebody has asked for it: an operator, or the holder by saying that it was late.
func (s *Spec) revoke(token uint64, late bool) {
	t := s.tenures[token]
	l := s.latest().leases[t.shard]
	if l.token != token {
		return
	}
	asked := s.copiesOf(identify(pb.CallOf(&pb.RevokeRequest{Shard: t.shard, Token: token})))
	if asked.sent == asked.refused && !s.saidLate[t.owner] {
		s.violate(noEffect, "token %d of %s is revoked, and no call for that is open", token, t.shard)
	}
	if late && !l.revoked {
		delete(s.latest().successors, t.shard)
	}
	if !l.revoked {
		s.latest().movedAt[t.shard] = s.latest().revision
	}
	l.revoked, l.revokedAt = true, cmp.Or(l.revokedAt, s.latest().revision)
	s.latest().leases[t.shard] = l
}

// abandon ends a lease that its holder has not released. A move outlives that only if an operator has revoked it.
func (s *Spec) abandon(shard string, revision uint64) {
	if !s.latest().leases[shard].revoked {
		delete(s.latest().successors, shard)
	}
	s.vacate(shard, revision, true)
}

func (s *Spec) vacate(shard string, revision uint64, led bool) {
	s.noteEnd(shard, led)
	delete(s.latest().leases, shard)
	s.latest().movedAt[shard] = revision
	s.changes = append(s.changes, &pb.WatchResponse_Change{Revision: revision, Lease: &pb.Lease{Shard: shard}})
}

type writeRequest interface {
	GetShard() string
	GetToken() uint64
	GetKey() string
	GetRequestId() uint64
	GetSettledBelow() uint64
}

// write puts a value, or deletes the key if there is none.
func (s *Spec) write(p process, r writeRequest, ifRevision *uint64, v *value, noRoom bool) outcome {
	st, k, id := s.latest(), key{r.GetShard(), r.GetKey()}, r.GetRequestId()
	first, repeated := s.receipts[numbered{p, id}]
	forgotten := id != 0 && id < s.settledBelow[p]
	fenced := st.fence(p, k.shard, r.GetToken())
	switch {
	case !st.current(p) && (repeated || forgotten): // Its receipts are kept until its successor first writes.
		return outcome{allows: func(a *pb.Answer) bool {
			reason := a.GetRefusal().GetReason()
			return reason == fenced || forgotten && reason == pb.Reason_TOO_OLD || repeated && written(first)(a)
		}}
	case forgotten:
		return refusedAs(pb.Reason_TOO_OLD)
	case repeated:
		return outcome{allows: written(first)}
	case fenced != 0:
		return refusedAs(fenced)
	}
	revision := st.revision
	switch {
	case ifRevision != nil && *ifRevision != st.values[k].revision:
		revision = 0
	case noRoom:
		revision = refusedForRoom
	case v != nil:
		st.values[k] = *v
	default:
		delete(st.values, k)
	}
	if id != 0 {
		s.receipts[numbered{p, id}] = revision
		s.settledBelow[p] = max(s.settledBelow[p], min(r.GetSettledBelow(), id))
	}
	return outcome{revision != 0 && revision != refusedForRoom, written(revision)}
}

// refusedForRoom is the receipt of a put that found the disks full. Whether they were is the leader's to say.
const refusedForRoom = math.MaxUint64

func written(revision uint64) func(*pb.Answer) bool {
	switch revision {
	case 0:
		return refusedAs(pb.Reason_CONFLICT).allows
	case refusedForRoom:
		return refusedAs(pb.Reason_QUOTA_EXCEEDED).allows
	}
	return func(a *pb.Answer) bool { return a.GetWrite().GetRevision() == revision }
}

func (s *Spec) move(r *pb.MoveRequest) outcome {
	st := s.latest()
	l := st.leases[r.Shard]
	unfit, stands := st.unfit[candidacy{r.Shard, r.Node}]
	holds := l.by.name == r.Node && st.current(l.by) && !l.revoked
	switch {
	case !st.inUse(r.Shard):
		return refusedAs(pb.Reason_NOT_FOUND)
	case st.retired[r.Shard] != 0:
		return refusedAs(pb.Reason_INVALID)
	case since(r.IfNoneSince, st.movedAt[r.Shard]), since(r.IfNoneSince, st.pausedAt(r.Shard)),
		r.GetAcceptLoss() && since(r.IfNoneSince, l.token) && !s.table.KeepsThinRecords():
		if next := st.successors[r.Shard]; next == r.Node || next == "" && holds {
			return outcome{allows: succeeded}
		}
		return refusedAs(pb.Reason_TOO_OLD)
	case holds:
		delete(st.successors, r.Shard)
	case !stands || st.nodes[r.Node].unconfirmed || unfit || st.nodes[r.Node].drained:
		return refusedAs(pb.Reason_INVALID)
	default:
		st.successors[r.Shard] = r.Node
	}
	st.movedAt[r.Shard] = st.revision
	n := st.nodes[r.Node]
	s.orders.movedAt = st.revision
	if !n.drained {
		n.drainedAt = st.revision
		st.nodes[r.Node] = n
	}
	return outcome{true, succeeded}
}

func (s *Spec) drain(r *pb.DrainRequest) outcome {
	if r.Zone != "" {
		return s.drainZone(r)
	}
	n, registered := s.latest().nodes[r.Node]
	if !registered {
		return refusedAs(pb.Reason_NOT_FOUND)
	}
	late := r.IfNoneSince != nil && n.drainedAt > *r.IfNoneSince
	if late && n.drained == r.Undo {
		return refusedAs(pb.Reason_TOO_OLD)
	}
	if !late {
		n.drained = !r.Undo
		n.drainedAt = s.latest().revision
		s.latest().nodes[r.Node] = n
	}
	from := len(s.steps) - 1
	return outcome{!late, func(a *pb.Answer) bool {
		told := a.GetDrain() // Its count may be from later in the same entry.
		counts := func(st step) bool { return st.heldBy(r.Node) == told.Leases }
		return told != nil && told.Stranded <= told.Leases && slices.ContainsFunc(s.steps[from:], counts)
	}}
}
