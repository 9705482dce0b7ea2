package spec

import (
	"maps"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	pb "tenure/api/tenure/v1"
	tables "tenure/internal/core/lease"
	"tenure/internal/core/wire"
)

const rightQuorum = "a quorum that was asked for, of a shard that is led"

// advice is what operators and holders have said of the shards' replicas. States share its maps, so they are replaced and never changed.
// Positions and marks are not in this model. Package world holds the choices that follow from them to what the replicas truly have.
type advice struct {
	policies   map[string]bool // By prefix: whether its numbers are ordered.
	policiesAt uint64
	quorums    map[string]quorum
	orphaned   map[string]bool // The shards that their positions, marks or bounds keep in use, by the table's word.
}

type quorum struct {
	members string // In order, with commas.
	copies  int
	setAt   uint64
}

// A wish is a quorum that some call has asked for.
type wish struct {
	shard string
	quorum
}

func quorumOf(q *pb.Quorum, setAt uint64) quorum {
	return quorum{strings.Join(slices.Sorted(slices.Values(q.GetMembers())), ","), int(q.GetCopies()), setAt}
}

// QuorumAsked reports whether any call has asked for a quorum for the shard.
func (s *Spec) QuorumAsked(shard string) bool { return s.quorumAsked[shard] }

func (s *Spec) noteWishes(r *pb.QuorumRequest) {
	for _, each := range r.GetShards() {
		s.wishes[wish{each.Shard, quorumOf(each.Quorum, r.GetIfNoneSince())}] = true
		s.quorumAsked = with(s.quorumAsked, each.Shard, s.quorumAsked[each.Shard] || each.Quorum != nil)
	}
}

// followQuorums takes the table's word for whether a holder's reading could go with a quorum, and checks that the change was allowed.
func (s *Spec) followQuorums(cmd *wire.Command) {
	st := s.latest()
	for shard, l := range st.leases {
		if declared := s.quorumInTable(shard); st.quorums[shard].copies == 0 && declared.copies > 0 && declared.setAt == l.token { // It came with the grant.
			st.quorums = with(maps.Clone(st.quorums), shard, declared)
		}
	}
	for shard, was := range st.quorums {
		switch now := s.quorumInTable(shard); {
		case now == was, now.setAt > was.setAt && cmd.GetReported() != nil:
		case now.copies == 0 && (was.copies == 0 || s.wonAsForcedSuccessor(shard)):
			st.quorums = with(maps.Clone(st.quorums), shard, now)
		default:
			s.violate(rightQuorum, "{%v} changed the quorum of %s from %v to %v", cmd, shard, was, now)
		}
	}
	for _, news := range cmd.GetReported().GetShards() {
		was, now := st.quorums[news.Name], s.quorumInTable(news.Name)
		if now == was || news.IfNoneSince == nil {
			continue
		}
		asked := wish{news.Name, quorum{now.members, now.copies, news.GetIfNoneSince()}}
		if !s.wishes[asked] || was.setAt > asked.setAt || st.leases[news.Name].token != news.Token {
			s.violate(rightQuorum, "{%v} changed the quorum of %s from %v to %v, in the state %#v", cmd, news.Name, was, now, *st)
		}
		st.quorums = with(maps.Clone(st.quorums), news.Name, now)
	}
}

// followOrphans takes the table's word for which records outlast their shards' nodes.
func (s *Spec) followOrphans() {
	var orphaned map[string]bool
	for id := tables.ShardID(1); id <= s.table.LastShard(); id++ {
		if r := s.table.Record(id); s.table.Shard(id).Lasting && (r.Orphaned || r.Bounded) {
			orphaned = with(orphaned, s.table.Shard(id).Name, true)
		}
	}
	s.latest().orphaned = orphaned
}

func (s *Spec) quorumInTable(shard string) quorum {
	r := s.table.Record(s.table.ShardNamed(shard))
	return quorum{strings.Join(r.Quorum.Members, ","), r.Quorum.Copies, r.QuorumSetAt}
}

// wonAsForcedSuccessor reports whether the last command granted the shard to the node that an operator had named.
func (s *Spec) wonAsForcedSuccessor(shard string) bool {
	before, l := &s.steps[len(s.steps)-2].state, s.latest().leases[shard]
	return l.token > before.revision && before.successors[shard] == l.by.name
}

// answersQuorum reports whether the state explains an answer, which is a success if the reason is zero.
func (s *state) answersQuorum(p process, r *pb.QuorumRequest, reason pb.Reason) bool {
	date, done := r.GetIfNoneSince(), true
	for _, each := range r.Shards {
		if fenced := s.fence(p, each.Shard, each.Token); r.Node != "" && fenced != 0 {
			return reason == fenced
		}
		has := s.quorums[each.Shard]
		outdated := has.setAt > date
		if outdated && has == quorumOf(each.Quorum, has.setAt) {
			continue
		}
		done = false
		l := s.leases[each.Shard]
		stranger := slices.ContainsFunc(each.Quorum.GetMembers(), func(member string) bool {
			_, stands := s.unfit[candidacy{each.Shard, member}]
			return !stands
		})
		switch {
		case reason == pb.Reason_TOO_OLD && outdated, reason == pb.Reason_NOT_FOUND && !s.inUse(each.Shard):
			return true
		case reason == pb.Reason_CONFLICT && (!s.current(l.by) || l.revoked), reason == pb.Reason_INVALID && stranger:
			return true
		case (reason == pb.Reason_CONFLICT || reason == pb.Reason_INVALID) && l.token != 0 && each.Quorum != nil: // The holder's reading may not do.
			return true
		}
	}
	return reason == 0 && done || reason == pb.Reason_INVALID && date > s.revision
}

func (s *Spec) setPolicy(r *pb.PolicyRequest) outcome {
	st, prefix := s.latest(), r.Policy.GetPrefix()
	ordered, found := st.policies[prefix]
	switch late := since(r.IfNoneSince, st.policiesAt); {
	case late && (r.Remove && !found && s.mayBeCopy(r) || !r.Remove && found && ordered == r.Policy.GetOrdered()):
		return outcome{allows: succeeded}
	case late:
		return refusedAs(pb.Reason_TOO_OLD)
	}
	st.policiesAt = st.revision
	st.policies = with(maps.Clone(st.policies), prefix, r.Policy.GetOrdered())
	if r.Remove {
		delete(st.policies, prefix)
	}
	if r.Remove && !found {
		return refusedAs(pb.Reason_NOT_FOUND)
	}
	return s.carriedOut(r)
}

func (a advice) isShown(policies []*pb.Policy) bool {
	return slices.EqualFunc(slices.Sorted(maps.Keys(a.policies)), policies, func(prefix string, p *pb.Policy) bool {
		return proto.Equal(p, &pb.Policy{Prefix: prefix, Ordered: a.policies[prefix]})
	})
}

// nameForcedSuccessors takes the leader's word for who should have each shard. An earlier call's forced successor is told again, so that a copy gets the same answer.
func (s *Spec) nameForcedSuccessors(r *pb.AcceptShardLossRequest) outcome {
	st := s.latest()
	named, next := make([]bool, len(r.Shards)), make([]string, len(r.Shards))
	for i, shard := range r.Shards {
		_, stands := st.unfit[candidacy{shard, r.Heirs[i]}]
		late := since(r.IfNoneSince, st.movedAt[shard]) || since(r.IfNoneSince, st.pausedAt(shard))
		if named[i] = stands && !late && st.leases[shard].token == 0 && st.retired[shard] == 0; named[i] {
			st.successors[shard], st.movedAt[shard] = r.Heirs[i], st.revision
		}
		next[i] = st.successors[shard]
	}
	return outcome{slices.Contains(named, true), func(a *pb.Answer) bool {
		told := a.GetAcceptShardLoss().GetHeirs()
		for i := range min(len(told), len(next)) {
			if told[i] != next[i] && (named[i] || told[i] != "") {
				return false
			}
		}
		return len(told) == len(next)
	}}
}

func (s *Spec) rebuilt(r *pb.RebuiltRequest) outcome {
	if _, known := s.latest().nodes[r.Node]; !known {
		return refusedAs(pb.Reason_NOT_FOUND)
	}
	var stoodFor uint32
	for c := range s.stoodFor {
		if c.node == r.Node && strings.HasPrefix(c.shard, r.Prefix) {
			stoodFor++
		}
	}
	return outcome{allows: func(a *pb.Answer) bool { return a.GetRebuilt() != nil && a.GetRebuilt().Shards <= stoodFor }}
}

func (s *Spec) follows(p process) outcome {
	if !s.latest().current(p) {
		return refusedAs(pb.Reason_STALE_INCARNATION)
	}
	return outcome{allows: succeeded}
}
