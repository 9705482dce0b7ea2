package placement

import (
	"fmt"
	"slices"
	"strings"
	"time"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/lease"
	"tenure/internal/core/mono"
	"tenure/internal/core/records"
	"tenure/internal/core/registry"
	"tenure/internal/core/succession"
)

// The rule would rather wait than lose a write. An operator should hear of that while the shard is still led, and can still be mended.

const (
	// A tick looks at so many shards, which is up to 4% of the loop's time. A count of 2 million thus takes 80 s. The next begins after a rest, if anything has changed.
	risksPerTick = 128
	risksRest    = 250 * time.Millisecond
	// The status names so many shards of each kind.
	few = 5
)

// risks counts the shards that are at risk or degraded, a few at a time.
type risks struct {
	last, next *pb.Risks // The last is never changed.
	counted    lease.ShardID
	restUntil  mono.Instant
	current    bool               // Nothing that bears on a count has changed since the last one began.
	record     records.RecordCopy // That of the shard which is being looked at.
}

// note takes what commands have done.
func (r *risks) note(changes *registry.Changes) {
	r.current = r.current && len(changes.Touched)+len(changes.Nodes)+len(changes.Records) == 0 && changes.Policies == nil
}

// noteLife takes a look at a node, since no command tells of a standby's silence.
func (c *Chooser) noteLife(n *node, live bool) {
	if n.seenSilent == live {
		n.seenSilent, c.risks.current = !live, false
	}
}

// Risks returns the last count, or nil if there has been none.
func (c Explainer) Risks() *pb.Risks { return c.risks.last }

func (c *Chooser) countRisks(now mono.Instant) {
	r := &c.risks
	if now < r.restUntil || r.current && r.next == nil || c.hasLine() && r.last != nil { // Failovers go first.
		return
	}
	if r.next == nil {
		r.next, r.current = &pb.Risks{}, true
	}
	for end := min(r.counted+risksPerTick, c.leaderState.LastShard()); r.counted < end; {
		r.counted++
		c.countRisksOf(now, r.counted, r.next)
		c.noteProbes(now, r.counted) // Questions follow from the state, so this asks whatever no event has.
	}
	if r.counted == c.leaderState.LastShard() {
		*r = risks{last: r.next, restUntil: now.Add(risksRest), current: r.current}
	}
}

func (c *Chooser) countRisksOf(now mono.Instant, id lease.ShardID, sum *pb.Risks) {
	if risk := c.riskOf(now, id); risk != nil {
		if sum.Shards++; len(sum.Some) < few {
			sum.Some = append(sum.Some, &pb.Risks_Shard{Shard: c.leaderState.Shard(id).Name, Why: risk()})
		}
	}
	degraded := false
	c.ailing(now, id, func(_ lease.NodeID, condition pb.Replica_Condition) {
		degraded = true
		switch condition {
		case pb.Replica_DOWN:
			sum.Down++
		case pb.Replica_NEEDS_REBUILD:
			sum.NeedsRebuild++
		default:
			sum.Behind++
		}
	})
	if degraded {
		if sum.Degraded++; len(sum.SomeDegraded) < few {
			sum.SomeDegraded = append(sum.SomeDegraded, &pb.Risks_Shard{Shard: c.leaderState.Shard(id).Name, Why: c.WhyDegraded(now, id)})
		}
	}
}

var conditions = [...]string{pb.Replica_DOWN: "down", pb.Replica_NEEDS_REBUILD: "in need of a rebuild", pb.Replica_BEHIND: "behind"}

// WhyUnfit returns the condition for which a standby stands as unfit, if its node has given one.
func (c Explainer) WhyUnfit(shard, node string) string {
	s, n := c.leaderState.Shard(c.leaderState.ShardNamed(shard)), c.leaderState.NodeNamed(node)
	if n == nil || n.ID == s.Holder || s.Candidate(n.ID) == nil || !s.Candidate(n.ID).Unfit {
		return ""
	}
	return conditions[s.Candidate(n.ID).Condition]
}

// WhyDegraded names a led shard's standbys that are in a bad condition, if it has any.
func (c *Chooser) WhyDegraded(now mono.Instant, id lease.ShardID) string {
	return strings.Join(c.describeAiling(now, id), ", ")
}

func (c *Chooser) describeAiling(now mono.Instant, id lease.ShardID) (all []string) {
	c.ailing(now, id, func(n lease.NodeID, condition pb.Replica_Condition) {
		state := conditions[condition]
		if !c.leaderState.Live(now, c.leaderState.Node(n)) {
			state = "silent"
		}
		all = append(all, c.leaderState.Node(n).Name+" is "+state)
	})
	slices.Sort(all)
	return all
}

// WhyAtRisk says why one more failure would stop a led shard, if it would.
func (c Explainer) WhyAtRisk(now mono.Instant, id lease.ShardID) string {
	if risk := c.riskOf(now, id); risk != nil {
		return risk()
	}
	return ""
}

// A muster counts the replicas that a shard can rely on.
type muster struct {
	sound            int // With the holder, if that is live.
	members          int // Those of them that are in the quorum.
	forcedSuccessors int // Those of them that could take over from the holder.
	voters           int // The members that would count in the choice of its successor.
}

// muster leaves out the nodes that are gone.
func (c *Chooser) muster(now mono.Instant, id lease.ShardID, record *succession.Record, gone func(lease.NodeID) bool) (m muster) {
	s := c.leaderState.Shard(id)
	count := func(each lease.Candidate) {
		if gone(each.Node) {
			return
		}
		condition := c.conditionOf(now, id, each)
		member := record.Quorum.Set() && record.Quorum.Has(c.leaderState.Node(each.Node).Name)
		if member && each.Node != s.Holder && condition != pb.Replica_DOWN && !c.leaderState.RestartedSinceRead(record, each.Node) {
			m.voters++
		}
		if condition != 0 {
			return
		}
		m.sound++
		if member {
			m.members++
		}
		if each.Node != s.Holder && !each.Unfit && !c.forbidden(s, each.Node) && !c.unproven(s, record, each.Node) {
			m.forcedSuccessors++
		}
	}
	for _, each := range s.Candidates {
		count(each)
	}
	if s.Token != 0 && s.Candidate(s.Holder) == nil {
		count(lease.Candidate{Node: s.Holder})
	}
	return m
}

// riskOf returns nil unless the shard is led, and one more failure might stop it. The result puts the reason into words. A shard that
// was given only one replica, or a quorum of all, is as its owner wants it.
func (c *Chooser) riskOf(now mono.Instant, id lease.ShardID) func() string {
	s := c.leaderState.Shard(id)
	if s.Token == 0 || s.Retired {
		return nil
	}
	record := c.leaderState.CopyRecord(id, &c.risks.record)
	if risk := c.riskToChoice(now, id, record); risk != nil {
		return risk
	}
	m, quorum := c.muster(now, id, record, func(lease.NodeID) bool { return false }), &record.Quorum
	standbys := len(s.Candidates) + len(s.Kept())
	if s.Has(s.Holder) {
		standbys--
	}
	switch members, voters := m.members, m.voters; {
	case quorum.Set() && members < quorum.Copies:
		return func() string {
			return fmt.Sprintf("it may confirm no write, since that takes %d of its members %s, and it has %d", quorum.Copies, strings.Join(quorum.Members, ", "), members)
		}
	case quorum.Set() && voters < quorum.Needs():
		return func() string {
			return fmt.Sprintf("a failover needs %d of its members %s, and besides the holder only %d are live and have been compared with it since they started",
				quorum.Needs(), strings.Join(quorum.Members, ", "), voters)
		}
	case members == quorum.Copies && members < len(quorum.Members):
		return func() string {
			return fmt.Sprintf("a write needs %d of its members %s, and it has none to spare", quorum.Copies, strings.Join(quorum.Members, ", "))
		}
	case m.forcedSuccessors == 0 && standbys > 0:
		return func() string {
			return "no standby is ready to take over: each is down, behind, stopped, unfit or in a forbidden zone"
		}
	}
	return nil
}

// riskToChoice is riskOf for what would make the rule wait, though the standbys are there.
func (c *Chooser) riskToChoice(now mono.Instant, id lease.ShardID, record *succession.Record) func() string {
	s := c.leaderState.Shard(id)
	for _, each := range s.Candidates {
		if q := c.leaderState.DeclaredBy(id, each.Node); each.Declares && !q.Equal(record.Quorum) {
			return func() string {
				return fmt.Sprintf("%s declares a quorum of %d of %s, which is not the shard's, and would impose it after a failover; give all of its nodes the same",
					c.leaderState.Node(each.Node).Name, q.Copies, strings.Join(q.Members, ", "))
			}
		}
	}
	if record.Kind == succession.None && record.Unmeasured == "" {
		return nil
	}
	if m := c.misfit(id); m != nil {
		return func() string { return c.describeMisfit(id, c.leaderState.Node(m.node).Name, m.reading) }
	}
	if record.Quorum.Set() {
		return nil
	}
	if record.Unmeasured != "" {
		return func() string {
			return record.Unmeasured + " leads it without giving a position, so no other is known to be within max_lag; mend its position"
		}
	}
	for i, each := range s.Candidates {
		if n := c.leaderState.Node(each.Node); n.ID != s.Holder && c.unproven(s, record, n.ID) && c.hasSay(now, s, &s.Candidates[i]) && c.conditionOf(now, id, each) != pb.Replica_DOWN {
			return func() string {
				return fmt.Sprintf("%s missed a failover, and its bare number cannot show that it follows beyond position %d; "+
					"once it does, run `tenure node rebuilt %[1]s`", n.Name, record.ProvenTo(n.Name))
			}
		}
	}
	return nil
}

// unproven reports whether a replica has a mark that would keep it from winning.
func (c *Chooser) unproven(s *lease.Shard, record *succession.Record, id lease.NodeID) bool {
	if len(record.Marks) == 0 {
		return false
	}
	n, known := c.leaderState.Node(id), c.node(id)
	keepsNone := known.givesAs == n.Incarnation && known.gives == succession.None
	return record.HasMark(n.Name) && !keepsNone && !c.leaderState.PolicyOf(s).GetOrdered()
}

func (c *Chooser) describeMisfit(id lease.ShardID, node string, r succession.Reading) string {
	if r.Kind == succession.Paired {
		return fmt.Sprintf("%s gives epoch %d, and the shard has had no token above %d, so its data is of another shard or cluster; "+
			"mend or rebuild that replica", node, r.Epoch, c.ceiling(c.leaderState.Shard(id)))
	}
	return node + " gives no epoch, which this shard's choice needs; have it give one"
}
