package registry

import (
	"cmp"
	"math"
	"slices"

	"google.golang.org/protobuf/proto"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/former"
	"tenure/internal/core/lease"
	"tenure/internal/core/mono"
	"tenure/internal/core/records"
	"tenure/internal/core/wire"
)

// formerRules is the Table as former rules changed it. Package former lists the differences. Most methods stand in for today's of the
// same name, and call those where the command's rules agree with them.
type formerRules struct{ *Table }

func (t formerRules) apply(now mono.Instant, cmd *wire.Command) *pb.Answer {
	switch k := cmd.Kind.(type) {
	case *wire.Command_Call:
		return t.applyCall(now, k.Call, cmd.Choices)
	case *wire.Command_Evict:
		t.evict(now, k.Evict)
	case *wire.Command_AcceptLoss:
		return t.FormerEmbargo().AcceptLoss(now, k.AcceptLoss)
	case *wire.Command_RaiseRevision:
		t.FormerEmbargo().BeginHistory(k.RaiseRevision.Revision)
	default:
		return t.Table.apply(now, cmd)
	}
	return nil
}

func (t formerRules) applyCall(now mono.Instant, c *pb.Call, chosen records.Choices) *pb.Answer {
	if t.Had(former.NoShares) {
		defer func(share int) { t.Limits.Share = share }(t.Limits.Share)
		t.Limits.Share = math.MaxInt
	}
	if t.Had(former.NoLeaving) {
		defer t.forgetLeaving(c)
	}
	var refusal *pb.Refusal
	switch r := c.Request.(type) {
	case *pb.Call_Register:
		return t.register(now, r.Register, c.Within())
	case *pb.Call_Acquire:
		return t.acquire(now, r.Acquire, chosen)
	case *pb.Call_Accept:
		return t.accept(now, r.Accept, chosen)
	case *pb.Call_Retire:
		return lease.Refused(t.FormerOrders().Retire(r.Retire))
	case *pb.Call_Move:
		refusal = t.FormerOrders().Move(r.Move)
	case *pb.Call_Drain:
		refusal = t.FormerOrders().Drain(r.Drain)
	case *pb.Call_Pause:
		refusal = t.FormerOrders().Pause(now, r.Pause)
	case *pb.Call_Resume:
		refusal = t.FormerOrders().Resume(r.Resume)
	case *pb.Call_Forget:
		refusal = t.forgetNode(now, r.Forget)
	default:
		return t.Table.applyCall(now, c, chosen)
	}
	if refusal != nil {
		return refusal.Answer()
	}
	return &pb.Answer{}
}

// forgetLeaving is for the shards that a call has released, or withdrawn from.
func (t formerRules) forgetLeaving(c *pb.Call) {
	shards := slices.Concat(c.GetStand().GetWithdrawn(), c.GetReleaseMany().GetShards(), []string{c.GetRelease().GetShard()})
	t.FormerCandidacies().ForgetLeaving(t.ShardsNamed(shards))
}

func (t formerRules) register(now mono.Instant, r *pb.RegisterRequest, within pb.Prefixes) *pb.Answer {
	if refusal := cmp.Or(t.RefuseWhileReissuing(), t.refuseRegister(r), t.RoomForNode(r.Node)); refusal != nil {
		return refusal.Answer()
	}
	n := t.NodeNamed(r.Node)
	if n == nil {
		n = t.LoadNode(&wire.Node{Name: r.Node, DrainedAt: t.dateOfNewcomer()})
	}
	response := n.ToldOf(r)
	if response == nil {
		response = t.supersede(now, n, r, within)
	}
	return &pb.Answer{Response: &pb.Answer_Register{Register: response}}
}

func (t formerRules) refuseRegister(r *pb.RegisterRequest) *pb.Refusal {
	n := t.NodeNamed(r.Node)
	if !t.Had(former.UndatedSupersedes) || r.IfNoneSince != nil || n == nil || n.ToldOf(r) != nil {
		return t.RefuseRegister(r)
	}
	refusal := t.refuseSpentID(n, r)
	if refusal != nil {
		refusal.Revision = t.Revision()
	}
	return refusal
}

func (t formerRules) dateOfNewcomer() uint64 {
	if t.Had(former.NarrowDates) {
		return t.forgotten.revision
	}
	return t.Table.dateOfNewcomer()
}

func (t formerRules) supersede(now mono.Instant, n *lease.Node, r *pb.RegisterRequest, within pb.Prefixes) *pb.RegisterResponse {
	if n.Incarnation != 0 {
		t.NoteRestart(now, n)
	}
	unconfirmed := false
	if t.Had(former.NothingUnconfirmed) {
		t.KeepAll(n)
	} else {
		unconfirmed = t.LeaveUnconfirmed(n)
	}
	dated := r.IfNoneSince != nil && (*r.IfNoneSince < t.Revision() || t.Had(former.UndatedSupersedes))
	response := t.renewRecord(now, n, r, within, unconfirmed, dated)
	if t.Had(former.NoRetiredIDs) {
		t.EditNode(n).RetiredRequestIds = nil
	}
	if t.Had(former.KeptNotRecorded) && r.RequestId != 0 {
		n.Registrations[len(n.Registrations)-1].Kept = 0
	}
	return response
}

func (t formerRules) acquire(now mono.Instant, r *pb.AcquireRequest, chosen records.Choices) *pb.Answer {
	n, _ := t.Current(r.Node, r.Incarnation)
	id := t.ShardNamed(r.Shard)
	switch s := t.Shard(id); {
	case n == nil:
	case s.HeldBy(n):
		if t.Had(former.RefusalSpendsID) && r.RequestId > s.Terms().Request {
			t.NoteRequest(id, r.RequestId)
		}
	case t.passedOver(n, s) && t.RefuseLease(n, s, r.Shard, lease.TermsOf(r)) == nil && !t.Embargoed():
		return refuseDrained(n).Answer()
	}
	return t.Table.acquire(now, r, chosen)
}

func (t formerRules) accept(now mono.Instant, r *pb.AcceptRequest, chosen records.Choices) *pb.Answer {
	if n := t.NodeNamed(r.Node); n != nil && t.Had(former.NoLastResort) {
		r = proto.CloneOf(r)
		for i, name := range r.Shards {
			if s := t.Shard(t.ShardNamed(name)); s.Token == 0 && t.passedOver(n, s) {
				r.Shards[i] = "" // A blank wins nothing.
			}
		}
	}
	return t.Table.accept(now, r, chosen)
}

// passedOver reports whether format 5 refused a drained node a shard for which today's rules might take it as the last resort.
func (t formerRules) passedOver(n *lease.Node, s *lease.Shard) bool {
	return t.Had(former.NoLastResort) && n.Drained && t.HasUndrained(s)
}

// beforeGrant is for a vacant shard that is about to be granted.
func (t formerRules) beforeGrant(id lease.ShardID, n *lease.Node) {
	s := t.Shard(id)
	accepted := s.Successor == n.ID && !s.HandedOver
	t.Overrule(id, accepted)
	t.Succeed(id, n, accepted)
	if t.Had(former.PinsAnyHolder) {
		t.Pin(id, nil)
	}
}

// enlist is called under any rules.
func (t formerRules) enlist(s *lease.Shard) {
	t.Table.enlist(s)
	if t.Had(former.NoDates) {
		s.MovedAt = 0
	}
}

func (t formerRules) forgetNode(now mono.Instant, r *pb.ForgetRequest) *pb.Refusal {
	if !t.Had(former.NarrowDates) {
		return t.Table.forgetNode(now, r)
	}
	refusal := t.FormerOrders().RefuseForget(r)
	if refusal == nil {
		t.evict(now, &wire.Evict{Nodes: []string{r.Node}, Forget: true})
	}
	return refusal
}

func (t formerRules) evict(now mono.Instant, m *wire.Evict) {
	if m.OnlyKept || !t.Had(former.KnownGoesWithNode) {
		t.Table.evict(now, m)
		return
	}
	record := &wire.Forgotten{Revision: t.Revision()}
	for _, name := range m.Nodes {
		if n := t.NodeNamed(name); n != nil && n.Dead() {
			t.EndIncarnation(now, n)
			t.DropKept(n)
			t.Bequeath(n)
			t.UnpinAll(n)
			if m.Forget {
				t.forget(n, record)
			}
		}
	}
	t.changes.Remains = append(t.changes.Remains, t.forgotten.keep(record, 2*t.Limits.Nodes)...)
}

// observerByRules passes what package lease reports to today's observer, unless the command was logged under former rules.
type observerByRules struct{ observer }

func (t observerByRules) LeaseEnding(id lease.ShardID, n *lease.Node, how lease.Ending) {
	if !t.UnderFormerRules() {
		t.observer.LeaseEnding(id, n, how)
		return
	}
	s := t.Shard(id)
	died := how == lease.Lost && !s.Revoked() && !t.Had(former.MoveOutlivesDeath)
	failed := (how == lease.ReplicaDown || how == lease.NeverLed) && !t.Had(former.MoveOutlivesFailure)
	if died || failed {
		s.Successor = 0
	}
	t.noteVacancy(id, n, how)
	t.BequeathFloor(id, s.Token, s.Ending)
}

func (t observerByRules) LeaseEnded(id lease.ShardID, n *lease.Node) {
	if !t.UnderFormerRules() {
		t.observer.LeaseEnded(id, n)
		return
	}
	s, old := t.Shard(id), t.FormerOrders()
	s.Deserted = false
	s.SetLastToken(0)
	old.PinVacated(id, n, s.Ending)
	old.OutdateMoves(s)
	t.SweepOut(n)
}

func (t observerByRules) LeaseRevoked(id lease.ShardID) {
	if !t.UnderFormerRules() {
		t.observer.LeaseRevoked(id)
		return
	}
	s := t.Shard(id)
	t.FormerOrders().OutdateMoves(s)
	if s.RevokedLate() {
		s.Successor = 0
		t.NoteLateInFormat9(id)
	}
}

// NoteUpgrade is called for the entry that raises the cluster to a version.
func (t *Table) NoteUpgrade(to uint32) {
	if t.Had(former.NarrowDates) && t.NodeCount() > 0 {
		t.EditOrders().Upgraded = true
	}
	// A shard that fell vacant before version 10 has kept no last token, and its next grant would pass for its first. The revision is no
	// lower than any that it has had. The entry that raises a cluster to version 10 passes over those whose nodes are all stopped.
	ends := func(d former.Difference) bool { return t.Had(d) && !d.HeldUnder(wire.RulesAt(to)) }
	toTen, toEleven := ends(former.RecordsOfFormat9), ends(former.ThinRecords)
	for id := lease.ShardID(1); id <= t.LastShard() && (toTen || toEleven); id++ {
		s := t.Shard(id)
		if s.Token == 0 && (toTen && !s.Unused() || toEleven && s.LastToken() == 0 && !s.Absent() && !t.Record(id).Restored) {
			t.EditShard(id).SetLastToken(lease.Token(t.Revision()))
		}
	}
}
