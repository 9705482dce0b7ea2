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
	"tenure/internal/core/records"
	"tenure/internal/core/succession"
)

// An Explainer says why a shard is unled or at risk. It reads a Chooser, and may have it ask a node for news. No choice of a holder calls it.
type Explainer struct{ *Chooser }

// Explainer returns the Chooser's.
func (c *Chooser) Explainer() Explainer { return Explainer{c} }

// Explain describes a shard. If it counts as unled, or in any case if asked, it adds the candidates and what keeps it from being led.
func (c Explainer) Explain(now mono.Instant, r *pb.GetLeaseRequest) *pb.Lease {
	id := c.leaderState.ShardNamed(r.Shard)
	s, l, why := c.leaderState.Shard(id), c.leaderState.Lease(r.Shard), c.whyUnled(now, id)
	l.Promoting = r.AskHolder && s.Token != 0 && c.askReign(now, id, 0) != led
	if r.Explain && r.AskPositions {
		c.inquire(now, id)
	}
	if !r.Explain && (why == "" || len(s.Candidates) == 0) {
		return l
	}
	l.WhyUnled = why
	if l.Retired && l.Token == 0 {
		l.WhyUnled = "it has been retired"
	}
	l.HolderExpected = c.expectsHolder(now, id)
	l.Unknown = !c.leaderState.Known(r.Shard)
	l.Failover = c.leaderState.OpenFailover(r.Shard)
	l.LastHolder = c.lastHolder(s, l.Failover)
	record := c.leaderState.Record(id)
	if lag := c.leaderState.MaxLag(id); lag != nil {
		l.MaxLag = new(*lag)
	}
	l.KnownEpoch, l.KnownPosition, l.Quorum = record.Known.Epoch, record.Known.Offset, records.DescribeQuorum(record.Quorum)
	l.WhyAtRisk = c.WhyAtRisk(now, id)
	l.WhyDegraded = c.WhyDegraded(now, id)
	for _, candidate := range slices.SortedFunc(slices.Values(s.Candidates), c.leaderState.ByName) {
		l.Candidates = append(l.Candidates, c.describe(now, id, candidate))
	}
	for _, kept := range slices.SortedFunc(slices.Values(s.Kept()), c.leaderState.ByName) {
		l.Stopped = append(l.Stopped, c.leaderState.Node(kept.Node).Name)
	}
	return l
}

func (c Explainer) describe(now mono.Instant, id lease.ShardID, candidate lease.Candidate) *pb.Lease_Candidate {
	s, record, n := c.leaderState.Shard(id), c.leaderState.Record(id), c.leaderState.Node(candidate.Node)
	described := &pb.Lease_Candidate{
		Node: n.Name, Live: c.leaderState.Glance(now, n.ID).Live, Failures: uint32(c.trouble(id).by(n.ID).count),
		Restarted: record.Quorum.Has(n.Name) && c.leaderState.RestartedSinceRead(record, n.ID),
		Unfit:     candidate.Unfit, Forbidden: c.forbidden(s, n.ID),
	}
	if described.Live {
		described.Condition = c.conditionOf(now, id, candidate)
	}
	reading := c.vacancies.at(id).reading(n.ID)
	if n.ID == s.Holder && c.measuredByLag(id) && !record.Known.IsZero() {
		reading = succession.Reading{Position: record.Known, Kind: max(record.Kind, succession.Bare)}
	}
	if last := c.inquiries[id].answer(n.ID); last != nil && s.Token != 0 {
		described.Asked = last.awaited
		if last.reading.Kind != succession.None && !last.reading.Below(reading.Position) {
			reading = last.reading
		}
	}
	if reading.Kind != succession.None {
		described.Position = &reading.Offset
	}
	if reading.Kind == succession.Paired {
		described.Epoch = &reading.Epoch
	}
	if record.HasMark(n.Name) && !c.leaderState.PolicyOf(s).GetOrdered() {
		described.ProvenTo = new(record.ProvenTo(n.Name))
	}
	return described
}

func (c Explainer) lastHolder(s *lease.Shard, f *pb.Failover) string {
	if last := c.leaderState.LastHolder(s); s.Token == 0 && last != 0 {
		return c.leaderState.Node(last).Name
	}
	return f.GetFrom()
}

// HeldAreLed reports whether only vacant shards count as unled.
func (c Explainer) HeldAreLed(now mono.Instant) bool {
	return len(c.troubles.restless)+len(c.promotions.overdue) == 0 && c.leaderState.Unusable(now) == 0 && len(c.leaderState.Pauses(now)) == 0
}

// Unled describes a shard that counts as unled and has the prefix, and returns nil for any other.
func (c Explainer) Unled(now mono.Instant, id lease.ShardID, prefix string) *pb.Lease {
	s := c.leaderState.Shard(id)
	if s.Token == 0 && !s.Vacant() && !c.expectsHolder(now, id) && c.leaderState.StrandedBy(s) == nil ||
		s.Token != 0 && c.whyUnled(now, id) == "" || !strings.HasPrefix(s.Name, prefix) {
		return nil
	}
	l := c.leaderState.Lease(s.Name)
	l.WhyUnled = c.whyUnled(now, id)
	l.HolderExpected = c.expectsHolder(now, id)
	l.Failover = c.leaderState.OpenFailover(s.Name)
	l.LastHolder = c.lastHolder(s, l.Failover)
	return l
}

// reading returns what the node has bid in the present canvass or the last, or the zero one.
func (v *vacancy) reading(n lease.NodeID) succession.Reading {
	if b := v.bid(n); b != nil && b.positioned() {
		return b.reading
	}
	for i := 0; v != nil && v.lastBids != nil && i < len(*v.lastBids); i++ {
		if b := (*v.lastBids)[i]; b.node == n {
			return b.reading
		}
	}
	return succession.Reading{}
}

// SomeUnled names a few of the shards that are vacant or restless, or whose promotion is overdue.
func (c Explainer) SomeUnled(now mono.Instant) (some []*pb.StatusResponse_Unled) {
	ids := append(c.vacancies.first(few), c.dormant.all.first(min(few, c.dormant.all.count))...)
	if c.auctions.vacant > 0 {
		ids = append(ids, slices.DeleteFunc(c.auctions.first(few), func(id lease.ShardID) bool { return c.auctions.at(id).stage == prepared })...)
	}
	for _, held := range [...]map[lease.ShardID]bool{c.troubles.restless, c.promotions.overdue} {
		if len(held) <= sliceSize { // More would take too long to sort.
			ids = append(ids, slices.Sorted(maps.Keys(held))...)
		}
	}
	for _, id := range ids[:min(len(ids), few)] {
		some = append(some, &pb.StatusResponse_Unled{Shard: c.leaderState.Shard(id).Name, Why: c.whyUnled(now, id)})
	}
	return some
}

func (c Explainer) whyUnled(now mono.Instant, id lease.ShardID) string {
	s := c.leaderState.Shard(id)
	switch holder := c.leaderState.Node(s.Holder); {
	case s.Token == 0:
		return c.whyVacant(now, id)
	case s.Revoked():
		return "its lease has been revoked, and is being waited out"
	case c.leaderState.Late(now, holder):
		return holder.Name + " gets its answers too late to lead"
	case c.leaderState.Paused(s) && !c.leaderState.InUse(s):
		return "the process that held it has ended, and its lease is being waited out"
	case c.troubles.restless[id]:
		return c.trouble(id).String()
	case c.promotions.overdue[id]:
		return fmt.Sprintf("%s holds it, and has said for over %v that it has yet to be promoted, or cannot finish stepping down; see its log", holder.Name, promotionOverdue)
	}
	return ""
}

// whyVacant gives the lasting reason before the passing one, since a canvass that fails is begun again and again.
func (c Explainer) whyVacant(now mono.Instant, id lease.ShardID) string {
	switch s, v, t := c.leaderState.Shard(id), c.vacancies.at(id), c.trouble(id); {
	case c.leaderState.PinnedTo(s) != 0 && !c.hasOther(now, s):
		pause := c.leaderState.PauseOf(now, s)
		return fmt.Sprintf("the prefix %q is paused for another %v, so it waits for its last holder, %s",
			pause.Prefix, pause.Left.AsDuration().Round(time.Second), c.leaderState.Node(c.leaderState.PinnedTo(s)).Name)
	case c.leaderState.StrandedBy(s) != nil:
		return fmt.Sprintf("no node stands for it, since %s has died, has stopped or is restarting; start a replica, or retire the shard", c.leaderState.StrandedBy(s).Name)
	case len(s.Candidates) == 0:
		return "no node stands for it"
	case c.auctions.at(id) != nil:
		return beingAsked
	case v == nil && !c.dormant.all.has(id):
		return "the leader is new, and has yet to look at it"
	case c.leaderState.Halted(s.Name) != "":
		return c.leaderState.Halted(s.Name)
	case !c.hasOther(now, s) && slices.ContainsFunc(s.Candidates, func(each lease.Candidate) bool { return c.forbidden(s, each.Node) }):
		return "every candidate is silent, late, unfit or in a zone that its policy forbids; start another, or name one with `tenure lease move`"
	case !c.hasOther(now, s):
		return "every candidate is silent, late or unfit"
	case v == nil, v.obstacle == returning:
		return "its candidates are coming back from an absence, and it waits a few seconds for one that may be further ahead"
	case v.obstacle == ruledOut:
		return c.whyRuledOut(now, v)
	case v.obstacle == silent:
		return fmt.Sprintf("it waits for %s, which is live and may be the furthest ahead, but does not answer; "+
			"mend or stop that node, or accept the loss with `tenure lease move --accept-loss`", c.leaderState.Node(v.awaited).Name)
	case v.obstacle == restarting:
		return fmt.Sprintf("it waits a few seconds for %s, which is coming back from a restart and may be the furthest ahead", c.leaderState.Node(v.awaited).Name)
	case v.obstacle == catchingUp:
		return fmt.Sprintf("it was given up by plan, and waits a few seconds for %s to catch up", c.leaderState.Node(v.awaited).Name)
	case v.obstacle == noOffers && len(v.decliners) == 0:
		return "its candidates are live, but do not answer when they are offered it"
	case t != nil && t.total >= restlessAfter:
		return t.String()
	case v.obstacle == pausing:
		return "its best candidate has just failed again, and is tried after a pause"
	case v.obstacle == noOffers:
		return "the candidates that answer decline it"
	case v.obstacle == declining:
		return fmt.Sprintf("it waits a few seconds for %s, which declines it and may be the furthest ahead", c.leaderState.Node(v.awaited).Name)
	case v.has(invited):
		return "a candidate has been invited, and has yet to accept"
	}
	return beingAsked
}

const beingAsked = "its candidates are being asked how far they have got"

// WhyReserved ends a sentence about a vacant shard that a node has asked for, and may not have.
func (c Explainer) WhyReserved(now mono.Instant, id lease.ShardID, n lease.NodeID) string {
	switch s, record := c.leaderState.Shard(id), c.leaderState.Record(id); {
	case c.forbidden(s, n):
		return "has a policy that forbids this node's zone"
	case c.hasOther(now, s):
		return "has live candidates; stand for it and wait to be invited"
	case record.Quorum.Set():
		return fmt.Sprintf("has a quorum, so it goes only to a candidate that its members %s show to have every confirmed write; "+
			"start those, stand for it and wait to be invited", strings.Join(record.Quorum.Members, ", "))
	}
	return "goes only to a candidate that has given its position; stand for it and wait to be invited"
}

// whyRuledOut puts the rule's verdict into words.
func (c Explainer) whyRuledOut(now mono.Instant, v *vacancy) string {
	const orAccept = ", or accept the loss with `tenure lease move --accept-loss`"
	s, record, node := c.leaderState.Shard(v.shard), c.leaderState.Record(v.shard), v.verdict.Node
	switch lag := c.ballotOf(now, v, nil, nil).Lag; v.verdict.Why {
	case succession.Misfits:
		if v.foreign != nil {
			return fmt.Sprintf("%s has token %d, which is of shard %s, so it is a replica of that one; mend the shard's name on that node%s", node, v.foreign.token, v.foreign.shard, orAccept)
		}
		var reading succession.Reading
		if n := c.leaderState.NodeNamed(node); n != nil {
			reading = v.reading(n.ID)
		}
		return c.describeMisfit(v.shard, node, reading) + orAccept
	case succession.Unmeasured:
		return node + " had led it without giving a position, so no other is known to have enough of its writes; bring that back" + orAccept
	case succession.Absent:
		if c.leaderState.Declared(v.shard) != nil {
			return "its nodes declare a quorum that no holder has yet vouched for, so all members must show that the winner has every write; it waits for " + node + ", so bring that back" + orAccept
		}
		return "the cluster has been restored or has given up history, in which any replica may have led it; it waits for " + node + ", so bring that back" + orAccept
	case succession.Tokenless:
		return node + " has data and no token, so it may have writes that the others lack; stop it if it has not" + orAccept
	case succession.Unproven:
		if record.Restored {
			return "the cluster has been restored or has given up history, and bare numbers that differ cannot show which replica has forked since; " +
				"name the one that led last with `tenure lease move --accept-loss`"
		}
		return fmt.Sprintf("%s is the furthest ahead, but perhaps by writes that an earlier failover gave up, which a bare number cannot show; "+
			"run `tenure node rebuilt %[1]s` if it has followed the last holder, and otherwise stop it%s", node, orAccept)
	case succession.Outrun:
		if n := c.leaderState.NodeNamed(node); n != nil && c.forbidden(s, n.ID) {
			return fmt.Sprintf("%s has writes that the others lack, and its policy forbids zone %s; `tenure lease move %s %[1]s` gives it the shard all the same", node, n.Zone, s.Name)
		}
		if c.leaderState.PinnedTo(s) != 0 {
			return fmt.Sprintf("it is paused, and its last holder is behind %s; let that catch up, or run `tenure lease resume`", node)
		}
		return node + " keeps failing, and has writes that the others lack; mend it" + orAccept
	case succession.NoQuorum:
		return c.whyNoQuorum(v, record) + orAccept
	case succession.NoSecondAnswer:
		return fmt.Sprintf("it is paused, and its last holder, %s, has restarted and may have lost writes; start another replica to compare it with%s", node, orAccept)
	default:
		if lag != nil && !record.Quorum.Set() {
			return fmt.Sprintf("every candidate that answers is more than max_lag (%d) behind %s; bring back one that is nearer%s", *lag, describePosition(record.Known), orAccept)
		}
		return fmt.Sprintf("it waits for %s to catch up with %s, since a holder had writes that the others lack; start a replica that has them%s",
			node, describePosition(record.Known), orAccept)
	}
}

// whyNoQuorum names the members that have not answered, and those whose answers count only if all have.
func (c Explainer) whyNoQuorum(v *vacancy, record *succession.Record) string {
	var missing, restarted []string
	var bids []bid
	if v.lastBids != nil {
		bids = *v.lastBids
	}
	for _, member := range record.Quorum.Members {
		n := c.leaderState.NodeNamed(member)
		answered := n != nil && slices.ContainsFunc(bids, func(b bid) bool { return b.node == n.ID && b.stage == offered })
		if !answered {
			missing = append(missing, member)
		} else if c.leaderState.RestartedSinceRead(record, n.ID) || record.Known.Epoch > 0 && v.reading(n.ID).Epoch == 0 {
			restarted = append(restarted, member)
		}
	}
	why := fmt.Sprintf("its quorum needs %d of %d members to show that the winner has every confirmed write", record.Quorum.Needs(), len(record.Quorum.Members))
	if len(restarted) > 0 {
		why += fmt.Sprintf(", or all of them since %s restarted", strings.Join(restarted, " and "))
	}
	if unsure := slices.IndexFunc(bids, func(b bid) bool { return b.stage == offered && b.unsure != 0 }); len(missing) == 0 && unsure >= 0 {
		return fmt.Sprintf("%s, and %s cannot tell how far it had got, so it may have writes that the furthest lacks; bring back the last holder's data",
			why, c.leaderState.Node(bids[unsure].node).Name)
	}
	if len(missing) == 0 {
		return why + ", and one that cannot lead is further, gives no epoch or has lost its token; mend that"
	}
	return fmt.Sprintf("%s; it waits for %s, so bring that back", why, strings.Join(missing, " or "))
}

func describePosition(p succession.Position) string {
	switch {
	case p.Epoch == 0:
		return fmt.Sprint("position ", p.Offset)
	case p.Offset == 0:
		return fmt.Sprint("epoch ", p.Epoch)
	}
	return fmt.Sprintf("position %d of epoch %d", p.Offset, p.Epoch)
}

func (t *trouble) String() string {
	return fmt.Sprintf("it keeps changing hands: its holders have given it up or lost it %d times in a row; see their logs, "+
		"and if many shards do so, suspect the check. A replica that is behind gets it only if that is safe, or by `tenure lease move --accept-loss`", t.total)
}
