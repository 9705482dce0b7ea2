package sponsors

import (
	"fmt"
	"slices"
	"strings"
	"time"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/lease"
	"tenure/internal/core/mono"
)

// The leader goes round the leases, tells holders which lists are out of date, and counts what an outage would stop. A lease that has
// had no list is found in the same way, so a new holder's call waits until a failover is over. None of this bears on safety.

const (
	// SurveyedInTick makes a round of two million leases take 10 s. journal/leases/failsafe.md has what that costs.
	SurveyedInTick = 1024
	// A retraction may be on its way for this long after a lease has run out, as when the leader is new.
	stuckAfter = time.Second
	// The status names so many shards of each sort.
	shownShards = 5
)

type survey struct {
	next          int // The place among the nodes at which the survey goes on.
	restUntil     mono.Instant
	counted, last *pb.Failsafe
}

func (o *LeaderState) goOnSurveying(now mono.Instant) {
	s, nodes := &o.survey, o.table.Nodes()
	if now < s.restUntil {
		return
	}
	if s.counted == nil {
		s.counted = &pb.Failsafe{}
	}
	for looked := 0; looked < SurveyedInTick && s.next < len(nodes); s.next++ {
		looked += 1 + o.surveyNode(now, nodes[s.next], s.counted)
	}
	if s.next == len(nodes) {
		*s = survey{restUntil: now.Add(roundPulse), last: s.counted}
	}
}

// surveyNode returns how many leases it has looked at.
func (o *LeaderState) surveyNode(now mono.Instant, n *lease.Node, count *pb.Failsafe) int {
	if n.Berth == 0 && o.table.listsOf(n) == nil && len(count.SomeExposed) == shownShards {
		count.Exposed += uint32(len(n.Held))
		return 0
	}
	var outdated []uint64
	o.table.Prefetch(n.Held)
	for _, id := range n.Held {
		s := o.table.Shard(id)
		switch {
		case o.stuck(now, n, s):
			count.Stuck++
			count.SomeStuck = show(count.SomeStuck, s, func() string { return o.whyStuck(n, s) })
		case o.exposure(n, s) != covered:
			count.Exposed++
			count.SomeExposed = show(count.SomeExposed, s, func() string { return string(o.exposure(n, s)) })
		default:
			count.Covered++
		}
		if len(outdated) < pb.MaxRenewals && o.outdated(now, n, s) {
			outdated = append(outdated, uint64(s.Token))
		}
	}
	if outdated != nil {
		slices.Sort(outdated)
		o.post.Notify(n.ID, &pb.Notice{Outdated: &pb.Outdated{Tokens: outdated, AsOf: o.table.Revision()}})
	}
	return len(n.Held)
}

func show(some []*pb.Failsafe_Shard, s *lease.Shard, why func() string) []*pb.Failsafe_Shard {
	if len(some) == shownShards {
		return some
	}
	return append(some, &pb.Failsafe_Shard{Shard: s.Name, Why: why()})
}

// outdated reports whether the holder should ask for another list. It counts no promise meanwhile, and suspicions are likeliest just
// before an outage. So a sponsor that has only just fallen silent stays. One that has restarted may have another address.
func (o *LeaderState) outdated(now mono.Instant, holder *lease.Node, s *lease.Shard) bool {
	if holder.Berth == 0 || !o.table.Renewable(s) {
		return false
	}
	unlisted := o.standbys(holder, s)
	l := o.table.listsOf(holder)
	i, found := l.search(uint64(s.Token))
	if !found {
		return unlisted > 0
	}
	for _, place := range l.placesAt(i) {
		switch n, seat := o.table.directory.onBerth(l.sponsors[place]); {
		case n == holder.ID:
		case s.Candidate(n) == nil, seat.incarnation > l.listedAt[i]:
			return true
		case seat.expected:
			unlisted--
		case now.Sub(o.table.Node(n).LastHeard()) > lease.OneReturn:
			return true
		}
	}
	return unlisted > 0
}

// standbys counts the other nodes that a new list would have.
func (o *LeaderState) standbys(holder *lease.Node, s *lease.Shard) (count int) {
	for _, c := range s.Candidates {
		if c.Node != holder.ID && o.table.directory.seatOf(c.Node).expected {
			count++
		}
	}
	return count
}

// An exposure is why an outage would stop a shard.
type exposure string

const covered exposure = ""

func (o *LeaderState) exposure(holder *lease.Node, s *lease.Shard) exposure {
	l := o.table.listsOf(holder)
	places := l.placesFor(s.Token)
	gone := func(place uint32) bool {
		_, seat := o.table.directory.onBerth(l.sponsors[place])
		return !seat.expected
	}
	switch {
	case !o.table.Renewable(s):
		return "its lease is running out"
	case holder.Berth == 0:
		return "its holder does not have the failsafe"
	case len(places) == 0 && o.standbys(holder, s) == 0:
		return "it has no live standby with the failsafe"
	case len(places) == 0:
		return "its holder has yet to ask for sponsors"
	case slices.ContainsFunc(places, gone):
		return "one of its sponsors has gone, and has yet to be dropped"
	}
	return covered
}

// stuck reports whether a lease would have expired a while ago, had any sponsor retracted.
func (o *LeaderState) stuck(now mono.Instant, n *lease.Node, s *lease.Shard) bool {
	return !o.table.Renewable(s) && now.Sub(o.table.Deadline(s)) > stuckAfter && o.leases.PromisedUntil(n, s) == mono.Never
}

func (o *LeaderState) whyStuck(n *lease.Node, s *lease.Shard) string {
	var names []string
	for _, id := range o.table.listsOf(n).find(uint64(s.Token)).sponsors {
		names = append(names, o.table.directory.stored(id).Node)
	}
	return fmt.Sprintf("node %s may still be leading on its sponsors' promises, and none of those (%s) has retracted; "+
		"start one of them on its own machine and disk, since a copy cannot retract, or make sure that %[1]s is stopped and run `tenure lease revoke --holder-is-stopped`", n.Name, strings.Join(names, ", "))
}

// WhyStuck is empty unless the shard has a lease that no sponsor has retracted in time.
func (o *LeaderState) WhyStuck(now mono.Instant, id lease.ShardID) string {
	if len(o.rounds) == 0 {
		return ""
	}
	if s := o.table.Shard(id); s.Token != 0 && o.stuck(now, o.table.Node(s.Holder), s) {
		return o.whyStuck(o.table.Node(s.Holder), s)
	}
	return ""
}

// Status sums up the failsafe for an operator. It is nil in a cluster that has had no berth.
func (o *LeaderState) Status() *pb.Failsafe {
	if !o.table.HadSponsors() {
		return nil
	}
	last := o.survey.last
	return &pb.Failsafe{
		Counting: last == nil, Covered: last.GetCovered(), Exposed: last.GetExposed(), SomeExposed: last.GetSomeExposed(),
		Stuck: last.GetStuck(), SomeStuck: last.GetSomeStuck(), AwaitsOldNodes: o.table.AwaitsOldNodes(),
	}
}

// Explain adds to a shard's description how its lease stands.
func (o *LeaderState) Explain(now mono.Instant, l *pb.Lease) {
	s := o.table.ShardOf(lease.Token(l.Token))
	if s.Token == 0 || !o.table.HadSponsors() {
		return
	}
	holder := o.table.Node(s.Holder)
	l.Cover = &pb.Cover{WhyExposed: string(o.exposure(holder, s)), Stuck: o.stuck(now, holder, s)}
	for _, id := range o.table.listsOf(holder).find(l.Token).sponsors {
		l.Cover.Sponsors = append(l.Cover.Sponsors, &pb.Cover_Sponsor{
			Node: o.table.directory.stored(id).Node, Live: o.live(now, id), Retracted: o.retracted(holder, s, id),
		})
	}
	if l.Cover.Stuck {
		l.WhyUnled = o.whyStuck(holder, s)
	}
}

func (o *LeaderState) live(now mono.Instant, id sponsorID) bool {
	n, _ := o.table.directory.onBerth(id)
	return n != 0 && o.leases.Live(now, o.table.Node(n))
}

func (o *LeaderState) retracted(holder *lease.Node, s *lease.Shard, id sponsorID) bool {
	r := o.rounds[holder.ID]
	if r == nil || o.table.Renewable(s) {
		return false
	}
	place := slices.Index(r.lists.sponsors, id)
	return place >= 0 && r.runOutAt(s, []uint32{uint32(place)}) != mono.Never
}

// RefuseWord refuses an operator's word that a holder is stopped, while the leader still hears any of the lease's
// sponsors. The holder is one of those. If it is heard the word is false, and if another is heard the word is needless.
func (o *LeaderState) RefuseWord(now mono.Instant, r *pb.RevokeRequest) *pb.Refusal {
	s := o.table.ShardOf(lease.Token(r.Token))
	if !r.HolderStopped || s.Token == 0 || s.Name != r.Shard {
		return nil
	}
	for _, id := range o.table.listsOf(o.table.Node(s.Holder)).find(r.Token).sponsors {
		if o.live(now, id) {
			return pb.Refuse(pb.Reason_RESERVED, "node %s is a sponsor of shard %s, and is running. It can retract, so revoke the lease without that word",
				o.table.directory.stored(id).Node, r.Shard)
		}
	}
	return nil
}
