package placement

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/lease"
	"tenure/internal/core/mono"
)

// Explain describes a shard. If it counts as unled, or in any case if asked, it adds the candidates and what keeps it from being led.
func (c *Chooser) Explain(now mono.Instant, r *pb.GetLeaseRequest) *pb.Lease {
	id := c.office.ShardNamed(r.Shard)
	s, l, why := c.office.Shard(id), c.office.Lease(r.Shard), c.whyUnled(now, id)
	l.Promoting = r.AskHolder && s.Token != 0 && c.askReign(now, id, 0) != led
	if !r.Explain && (why == "" || len(s.Candidates) == 0) {
		return l
	}
	l.WhyUnled = why
	if l.Retired && l.Token == 0 {
		l.WhyUnled = "it has been retired"
	}
	l.HolderExpected = c.expectsHolder(now, id)
	l.Unknown = !c.office.Known(r.Shard)
	l.Failover = c.office.OpenFailover(r.Shard)
	l.LastHolder = c.lastHolder(s, l.Failover)
	if bound := c.office.Bound(id); bound.Set {
		l.MaxLag = &bound.MaxLag
		l.KnownPosition = bound.Position
	}
	for _, candidate := range slices.SortedFunc(slices.Values(s.Candidates), c.office.ByName) {
		n := c.office.Node(candidate.Node)
		position := c.vacancies.at(id).position(n.ID)
		if n.ID == s.Holder && l.KnownPosition != 0 {
			position = new(l.KnownPosition)
		}
		l.Candidates = append(l.Candidates, &pb.Lease_Candidate{
			Node: n.Name, Live: c.office.Glance(now, n.ID).Live, Position: position, Failures: uint32(c.trouble(id).by(n.ID).count),
		})
	}
	return l
}

func (c *Chooser) lastHolder(s *lease.Shard, f *pb.Failover) string {
	if last := c.office.LastHolder(s); s.Token == 0 && last != 0 {
		return c.office.Node(last).Name
	}
	return f.GetFrom()
}

// HeldAreLed reports whether only vacant shards count as unled.
func (c *Chooser) HeldAreLed(now mono.Instant) bool {
	return len(c.troubles.restless)+len(c.promotions.overdue) == 0 && c.office.Unusable(now) == 0 && len(c.office.Pauses(now)) == 0
}

// Unled describes a shard that counts as unled and has the prefix, and returns nil for any other.
func (c *Chooser) Unled(now mono.Instant, id lease.ShardID, prefix string) *pb.Lease {
	s := c.office.Shard(id)
	if s.Token == 0 && !s.Vacant() && !c.expectsHolder(now, id) && c.office.StrandedBy(s) == nil ||
		s.Token != 0 && c.whyUnled(now, id) == "" || !strings.HasPrefix(s.Name, prefix) {
		return nil
	}
	l := c.office.Lease(s.Name)
	l.WhyUnled = c.whyUnled(now, id)
	l.HolderExpected = c.expectsHolder(now, id)
	l.Failover = c.office.OpenFailover(s.Name)
	l.LastHolder = c.lastHolder(s, l.Failover)
	return l
}

// position returns what the node has bid in the present canvass or the last, or nil.
func (v *vacancy) position(n lease.NodeID) *uint64 {
	if b := v.bid(n); b != nil && b.positioned {
		return new(b.position)
	}
	for i := 0; v != nil && v.lastBids != nil && i < len(*v.lastBids); i++ {
		if b := (*v.lastBids)[i]; b.node == n && b.positioned {
			return &b.position
		}
	}
	return nil
}

// SomeUnled names a few of the shards that are vacant or restless, or whose promotion is overdue.
func (c *Chooser) SomeUnled(now mono.Instant) (some []*pb.StatusResponse_Unled) {
	const few = 5
	ids := c.vacancies.first(few)
	for _, held := range [...]map[lease.ShardID]bool{c.troubles.restless, c.promotions.overdue} {
		if len(held) <= sliceSize { // More would take too long to sort.
			ids = append(ids, slices.Sorted(maps.Keys(held))...)
		}
	}
	for _, id := range ids[:min(len(ids), few)] {
		some = append(some, &pb.StatusResponse_Unled{Shard: c.office.Shard(id).Name, Why: c.whyUnled(now, id)})
	}
	return some
}

func (c *Chooser) whyUnled(now mono.Instant, id lease.ShardID) string {
	s := c.office.Shard(id)
	switch holder := c.office.Node(s.Holder); {
	case s.Token == 0:
		return c.whyVacant(now, id)
	case s.Revoked():
		return "its lease has been revoked, and is being waited out"
	case c.office.Late(now, holder):
		return holder.Name + " gets its answers too late to lead"
	case c.office.Paused(s) && !c.office.InUse(s):
		return "the process that held it has ended, and its lease is being waited out"
	case c.troubles.restless[id]:
		return c.trouble(id).String()
	case c.promotions.overdue[id]:
		return fmt.Sprintf("%s was granted it over %v ago, and has yet to be promoted; see its log", holder.Name, promotionOverdue)
	}
	return ""
}

// whyVacant gives the lasting reason before the passing one, since a canvass that fails is begun again and again.
func (c *Chooser) whyVacant(now mono.Instant, id lease.ShardID) string {
	switch s, v, t := c.office.Shard(id), c.vacancies.at(id), c.trouble(id); {
	case c.office.PinnedTo(s) != 0 && !c.hasOther(now, s):
		pause := c.office.PauseOf(now, s)
		return fmt.Sprintf("the prefix %q is paused for another %v, so it waits for its last holder, %s",
			pause.Prefix, pause.Left.AsDuration().Round(time.Second), c.office.Node(c.office.PinnedTo(s)).Name)
	case c.office.StrandedBy(s) != nil:
		return fmt.Sprintf("no node stands for it, since %s has died or is restarting; start a replica, or forget its nodes", c.office.StrandedBy(s).Name)
	case len(s.Candidates) == 0:
		return "no node stands for it"
	case v == nil:
		return "the leader is new, and has yet to look at it"
	case c.halted(v):
		return c.office.Halted(s.Name)
	case !c.hasOther(now, s):
		return "every candidate is silent, late or unfit"
	case v.obstacle == lagging:
		bound := c.office.Bound(id)
		return fmt.Sprintf("every candidate that answers is more than max_lag (%d) behind position %d; "+
			"bring back one that is nearer, or accept the loss with `tenure lease move --accept-loss`", bound.MaxLag, bound.Position)
	case v.obstacle == outrun:
		return fmt.Sprintf("it is paused, and its last holder is behind %s; let that catch up, or run `tenure lease resume`", c.office.Node(v.awaited).Name)
	case v.obstacle == emptied:
		return fmt.Sprintf("it is paused, and its last holder, %s, has come back empty; "+
			"start another replica, or accept the loss with `tenure lease move --accept-loss`", c.office.Node(v.awaited).Name)
	case v.obstacle == silent:
		return fmt.Sprintf("it waits for %s, which is live and may be the furthest ahead, but does not answer; "+
			"mend or stop that node, or accept the loss with `tenure lease move --accept-loss`", c.office.Node(v.awaited).Name)
	case v.obstacle == owed:
		return fmt.Sprintf("it waits for %s to catch up with position %d, since it was given up by plan with writes that the others lack; "+
			"start a replica that has them, or accept the loss with `tenure lease move --accept-loss`", c.office.Node(v.awaited).Name, c.floor(now, v))
	case v.obstacle == disputed:
		return fmt.Sprintf("%s is the furthest ahead, but perhaps by writes that an earlier failover gave up, since it has not been seen to follow; "+
			"stop %[1]s if it has not been rebuilt; otherwise bring back the last holder, or name a holder with `tenure lease move --accept-loss`", c.office.Node(v.awaited).Name)
	case v.obstacle == unmeasured:
		return fmt.Sprintf("%s had long led it without giving a position, so no other is known to be within max_lag; "+
			"bring that back, or accept the loss with `tenure lease move --accept-loss`", c.office.Succession(id).GetUnmeasured())
	case v.obstacle == restarting:
		return fmt.Sprintf("it waits a few seconds for %s, which is coming back from a restart and may be the furthest ahead", c.office.Node(v.awaited).Name)
	case v.obstacle == catchingUp:
		return fmt.Sprintf("it was given up by plan, and waits a few seconds for %s to catch up", c.office.Node(v.awaited).Name)
	case v.obstacle == returning:
		return "its candidates are coming back from an absence, and it waits a few seconds for one that may be further ahead"
	case v.obstacle == noOffers && len(v.decliners) == 0:
		return "its candidates are live, but do not answer when they are offered it"
	case t != nil && t.total >= restlessAfter:
		return t.String()
	case v.obstacle == pausing:
		return "its best candidate has just failed again, and is tried after a pause"
	case v.obstacle == noOffers:
		return "the candidates that answer decline it"
	case v.obstacle == declining:
		return fmt.Sprintf("it waits a few seconds for %s, which declines it and may be the furthest ahead", c.office.Node(v.awaited).Name)
	case v.has(invited):
		return "a candidate has been invited, and has yet to accept"
	}
	return "its candidates are being asked how far they have got"
}

func (t *trouble) String() string {
	return fmt.Sprintf("it keeps changing hands: its holders have given it up or lost it %d times in a row; see their logs", t.total)
}
