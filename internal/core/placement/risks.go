package placement

import (
	"fmt"
	"slices"
	"strings"
	"time"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/lease"
	"tenure/internal/core/mono"
	"tenure/internal/core/succession"
)

// The rule would rather wait than lose a write. An operator should hear of that while the shard is still led, and can still be mended.

const (
	// A tick looks at so many shards, in under 0.1 ms. A count of 2 million thus takes 20 s, and the next begins after a rest.
	risksPerTick = 512
	risksRest    = 250 * time.Millisecond
	// The status names so many shards of each kind.
	few, barePrefixes = 5, 16
)

// risks counts the shards that could not fail over, a few at a time.
type risks struct {
	last, next *pb.Risks // The last is never changed.
	counted    lease.ShardID
	restUntil  mono.Instant
}

// Risks returns the last count, or nil if there has been none.
func (c *Chooser) Risks() *pb.Risks { return c.risks.last }

func (c *Chooser) countRisks(now mono.Instant) {
	r := &c.risks
	if now < r.restUntil || c.turns.len() > 0 && r.last != nil { // Failovers go first.
		return
	}
	if r.next == nil {
		r.next = &pb.Risks{}
	}
	for end := min(r.counted+risksPerTick, c.office.LastShard()); r.counted < end; {
		r.counted++
		if risk := c.riskOf(now, r.counted); risk != nil {
			if r.next.Shards++; len(r.next.Some) < few {
				r.next.Some = append(r.next.Some, &pb.Risks_Shard{Shard: c.office.Shard(r.counted).Name, Why: risk()})
			}
		}
		if prefix := c.barePrefix(r.counted); prefix != "" && len(r.next.BarePrefixes) < barePrefixes && !slices.Contains(r.next.BarePrefixes, prefix) {
			r.next.BarePrefixes = append(r.next.BarePrefixes, prefix)
		}
	}
	if r.counted == c.office.LastShard() {
		slices.Sort(r.next.BarePrefixes)
		*r = risks{last: r.next, restUntil: now.Add(risksRest)}
	}
}

// barePrefix returns the beginning of the shard's name if one of its nodes gives positions that may be bare numbers.
func (c *Chooser) barePrefix(id lease.ShardID) string {
	s := c.office.Shard(id)
	mayBeBare := func(each lease.Candidate) bool {
		n := c.node(each.Node)
		return n.positioned && n.gives <= succession.Bare
	}
	if c.office.Record(id).Kind > succession.Bare || !slices.ContainsFunc(s.Candidates, mayBeBare) || c.office.PolicyOf(s).GetOrdered() {
		return ""
	}
	if slash := strings.IndexByte(s.Name, '/'); slash >= 0 {
		return s.Name[:slash+1]
	}
	return s.Name
}

// AtRisk describes a shard that has the prefix and could not fail over, and returns nil for any other.
func (c *Chooser) AtRisk(now mono.Instant, id lease.ShardID, prefix string) *pb.Lease {
	risk, s := c.riskOf(now, id), c.office.Shard(id)
	if risk == nil || !strings.HasPrefix(s.Name, prefix) {
		return nil
	}
	l := c.office.Lease(s.Name)
	l.WhyAtRisk = risk()
	return l
}

// riskOf returns nil unless the shard is led, and might wait if its holder died. The result puts the reason into words.
func (c *Chooser) riskOf(now mono.Instant, id lease.ShardID) func() string {
	s, record := c.office.Shard(id), c.office.Record(id)
	if s.Token == 0 || record.Kind == succession.None && record.Unmeasured == "" {
		return nil
	}
	if m, found := c.misfits[id]; found && s.Candidate(m.node) != nil {
		return func() string { return c.describeMisfit(id, c.office.Node(m.node).Name, m.reading) }
	}
	if record.Quorum.Set() {
		return c.riskToQuorum(now, s, record)
	}
	if record.Unmeasured != "" {
		return func() string {
			return record.Unmeasured + " leads it without giving a position, so no other is known to be within max_lag; mend its position"
		}
	}
	if !record.Marked() || c.office.PolicyOf(s).GetOrdered() {
		return nil
	}
	for i, each := range s.Candidates {
		n, known := c.office.Node(each.Node), c.node(each.Node)
		keepsNone := known.givesAs == n.Incarnation && known.gives == succession.None
		if n.ID != s.Holder && record.HasMark(n.Name) && c.hasSay(now, s, &s.Candidates[i]) && !keepsNone {
			return func() string {
				return fmt.Sprintf("%s missed a failover, and its bare number cannot show that it follows beyond position %d; "+
					"once it does, run `tenure node rebuilt %[1]s`", n.Name, record.ProvenTo(n.Name))
			}
		}
	}
	return nil
}

func (c *Chooser) riskToQuorum(now mono.Instant, s *lease.Shard, record *succession.Record) func() string {
	sound, _ := c.liveMembers(now, s, record)
	if sound >= record.Quorum.Needs() {
		return nil
	}
	return func() string {
		return fmt.Sprintf("a failover needs %d of its members %s, and besides the holder only %d are live and have been compared with it since they started",
			record.Quorum.Needs(), strings.Join(record.Quorum.Members, ", "), sound)
	}
}

func (c *Chooser) describeMisfit(id lease.ShardID, node string, r succession.Reading) string {
	if r.Kind == succession.Paired {
		return fmt.Sprintf("%s gives epoch %d, and the shard has had no token above %d, so its data is of another shard or cluster; "+
			"mend or rebuild that replica", node, r.Epoch, c.ceiling(c.office.Shard(id)))
	}
	return node + " gives no epoch, which this shard's choice needs; have it give one"
}
