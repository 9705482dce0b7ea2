package spec

import (
	"maps"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/wire"
)

const rightCandidates = "only an incarnation that has stood is a candidate"

// confirmed returns the candidacies that a digest has stood for. What the cluster has kept is its own affair, so this takes the table's word
// for which those are, and for a refusal. It checks that they have that digest, on the terms that the node last gave.
func (s *Spec) confirmed(p process, r *pb.StandRequest) (candidacies []*pb.Candidacy, ok bool) {
	for _, id := range s.table.NodeNamed(p.name).Stands {
		c := candidacy{s.table.Shard(id).Name, p.name}
		if _, stood := s.latest().unfit[c]; !stood {
			candidacies = append(candidacies, s.stoodFor[c])
		}
	}
	if len(candidacies) == 0 {
		return nil, r.AsBefore.Count == 0 && r.AsBefore.Sum == 0
	}
	s.Confirmed++
	if !proto.Equal(pb.DigestOf(candidacies), r.AsBefore) {
		s.violate(rightCandidates, "{%v} stood for %v", r, candidacies)
	}
	return candidacies, true
}

// checkCandidacies compares the model's with those that a leader would choose from.
func (s *Spec) checkCandidacies(cmd *wire.Command) {
	if cmd.GetCall().Kind().Is(pb.Write) {
		return
	}
	for name, n := range s.latest().nodes {
		if record := s.table.NodeNamed(name); record != nil && record.Unconfirmed != n.unconfirmed {
			s.violate(rightCandidates, "after {%v} node %s is unconfirmed: %v", cmd, name, record.Unconfirmed)
		}
	}
	unfit := map[candidacy]bool{}
	for id := range s.table.ShardIDs {
		for _, c := range s.table.Shard(id).Candidates {
			unfit[candidacy{s.table.Shard(id).Name, s.table.Node(c.Node).Name}] = c.Unfit
		}
	}
	if !maps.Equal(unfit, s.latest().unfit) {
		s.violate(rightCandidates, "after {%v} the candidacies are %v, in the state %#v", cmd, unfit, *s.latest())
	}
}

func (s *state) setUnconfirmed(name string, unconfirmed bool) {
	if n, known := s.nodes[name]; known {
		n.unconfirmed = unconfirmed
		s.nodes[name] = n
	}
}

// supersede ends a node's candidacies, or leaves them unconfirmed. That depends on suspicion, so it takes the table's word for which.
func (s *Spec) supersede(name string) {
	st := s.latest()
	if !s.table.NodeNamed(name).Unconfirmed {
		st.withdrawAll(name)
		return
	}
	st.setUnconfirmed(name, true)
	maps.DeleteFunc(st.leftBy, func(_, by string) bool { return by == name })
}

// confirmAll takes a stand, and reports whether it is the digest of all that the node has yet to confirm. Any other ends those.
func (s *Spec) confirmAll(p process, r *pb.StandRequest) bool {
	st := s.latest()
	if !st.nodes[p.name].unconfirmed {
		return false
	}
	var all []*pb.Candidacy
	for c := range st.unfit {
		if c.node == p.name {
			all = append(all, s.stoodFor[c])
		}
	}
	if !proto.Equal(pb.DigestOf(all), r.AsBefore) {
		st.withdrawAll(p.name)
		return false
	}
	s.Confirmed++
	st.setUnconfirmed(p.name, false)
	maps.DeleteFunc(st.successors, func(_, next string) bool { return next == p.name })
	return true
}

// endUnconfirmed comes before anything that the command grants.
func (s *Spec) endUnconfirmed(cmd *wire.Command) {
	st, names := s.latest(), cmd.GetEndUnconfirmed().GetNodes()
	switch call := cmd.GetCall(); {
	case cmd.GetEvict().GetOnlyKept():
		names = cmd.GetEvict().Nodes
	case (call.GetAcquire() != nil || call.GetAccept() != nil) && st.current(actor(call)):
		names = []string{actor(call).name}
	}
	for _, name := range names {
		if st.nodes[name].unconfirmed {
			st.withdrawAll(name)
		}
	}
}

// stranded reports whether a shard is rightly said to have been left with nobody by a node that died or stopped, and stands for nothing.
func (s *state) stranded(l *pb.Lease) bool {
	return s.retired[l.Shard] == 0 && !s.hasCandidates(l.Shard) && slices.ContainsFunc(s.cutShort, func(c candidacy) bool {
		_, known := s.nodes[c.node]
		for other := range s.unfit {
			known = known && other.node != c.node
		}
		return known && c.shard == l.Shard && strings.Contains(l.WhyUnled, "since "+c.node+" has died")
	})
}
