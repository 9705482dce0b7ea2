package spec

import (
	"maps"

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
