package placement

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/lease"
	"tenure/internal/core/mono"
)

// Vacancies yields the shards that have candidates and no holder.
func (c *Chooser) Vacancies(yield func(lease.ShardID) bool) {
	left := c.vacancies.count
	for _, block := range c.vacancies.blocks {
		for i := 0; block != nil && left > 0 && i < len(block); i++ {
			if block[i] == nil {
				continue
			}
			left--
			if !yield(block[i].shard) {
				return
			}
		}
	}
}

// Explain describes a shard with its candidates, and with what keeps it from being led, if anything does.
func (c *Chooser) Explain(now mono.Instant, shard string) *pb.Lease {
	id := c.office.ShardNamed(shard)
	s, v := c.office.Shard(id), c.vacancies.at(id)
	l := c.office.Lease(shard)
	for _, candidate := range s.Candidates {
		n := c.office.Node(candidate.Node)
		l.Candidates = append(l.Candidates, &pb.Lease_Candidate{
			Node: n.Name, Zone: n.Zone, Priority: candidate.Priority, State: c.stateOf(now, candidate, v.bid(n.ID)),
		})
	}
	slices.SortFunc(l.Candidates, func(a, b *pb.Lease_Candidate) int {
		return cmp.Or(cmp.Compare(b.Priority, a.Priority), cmp.Compare(a.Node, b.Node))
	})
	switch {
	case s.Token != 0:
		l.Trouble = c.holdersTrouble(now, s, l)
	case len(s.Candidates) == 0:
		l.Trouble = "no node stands for it"
	case v == nil:
		l.Trouble = "the leader is new, and has yet to look at it"
	default:
		l.Trouble = c.whyVacant(now, s, v)
		l.VacantFor = durationpb.New(now.Sub(v.foundAt))
	}
	return l
}

func (c *Chooser) stateOf(now mono.Instant, candidate lease.Candidate, b *bid) pb.Lease_Candidate_State {
	switch n := c.office.Node(candidate.Node); {
	case c.office.Late(now, n):
		return pb.Lease_Candidate_LATE
	case !c.office.Live(now, n):
		return pb.Lease_Candidate_SILENT
	case candidate.Unfit:
		return pb.Lease_Candidate_UNFIT
	case b != nil && b.stage == asked:
		return pb.Lease_Candidate_ASKED
	case b != nil && b.stage == invited:
		return pb.Lease_Candidate_INVITED
	case n.Drained:
		return pb.Lease_Candidate_DRAINED
	}
	return pb.Lease_Candidate_READY
}

func (c *Chooser) holdersTrouble(now mono.Instant, s *lease.Shard, l *pb.Lease) string {
	n := c.office.Node(s.Holder)
	left, renewable := c.office.TimeLeft(now, s)
	runsOut := fmt.Sprint(", and the lease runs out in ", left.Round(100*time.Millisecond))
	switch {
	case l.Revoked:
		return "it has been revoked from " + n.Name + runsOut
	case !renewable:
		return "the process of " + n.Name + " that was granted it has ended" + runsOut
	case c.office.Late(now, n):
		return n.Name + " gets its answers too late to lead, and its leases are about to be revoked"
	case !c.office.Live(now, n):
		return n.Name + " has fallen silent" + runsOut
	}
	return ""
}

// whyVacant gives the lasting reason before the passing one, since a canvass that fails is begun again and again.
func (c *Chooser) whyVacant(now mono.Instant, s *lease.Shard, v *vacancy) string {
	switch {
	case c.office.Embargoed():
		return "the cluster was restored, and grants nothing until every earlier lease has run out"
	case !c.hasOther(now, s):
		return "every candidate is silent, late, unfit or drained"
	case v.ignored:
		return "its candidates are live, but do not answer when they are offered it"
	case v.fruitless:
		return "its candidates were offered it, and those that answered declined"
	case v.has(invited):
		return "a candidate has been invited, and has yet to accept"
	}
	return "its candidates are being asked how far they have got"
}
