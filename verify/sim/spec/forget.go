package spec

import (
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/lease"
	"tenure/internal/core/wire"
)

const rightErasure = "nothing is deleted unasked, or under a lease"

// erase takes the table's word that a node is dead or that a shard has no live candidate, since those depend on suspicion.
// It checks the rest.
func (s *Spec) erase(cmd *wire.Command, e lease.Erasure) {
	st := s.latest()
	if e.Node == "" {
		if _, leased := st.leases[e.Shard]; leased || !slices.Contains(cmd.GetCall().GetRetire().GetShards(), e.Shard) {
			s.violate(rightErasure, "{%v} retired %s in the state %#v", cmd, e.Shard, *st)
		}
		s.retired = true
		return
	}
	asked := cmd.GetCall().GetForget().GetNode() == e.Node || slices.Contains(cmd.GetForget().GetNodes(), e.Node)
	if !asked || st.heldBy(e.Node) > 0 {
		s.violate(rightErasure, "{%v} forgot %s in the state %#v", cmd, e.Node, *st)
	}
	st.withdrawAll(e.Node)
	delete(st.nodes, e.Node)
}

// forget follows erase.
func (s *Spec) forget(r *pb.ForgetRequest) outcome {
	before := &s.steps[len(s.steps)-2].state
	n, known := before.nodes[r.Node]
	_, stays := s.latest().nodes[r.Node]
	switch {
	case !known:
		return refusedAs(pb.Reason_NOT_FOUND)
	case !stays:
		return outcome{true, succeeded}
	}
	return outcome{allows: func(a *pb.Answer) bool {
		reason := a.GetRefusal().GetReason()
		return reason == pb.Reason_HELD && before.heldBy(r.Node) > 0 || reason == pb.Reason_RESERVED && !n.deregistered
	}}
}

// retire follows erase too.
func (s *Spec) retire(r *pb.RetireRequest) outcome {
	st, retired := s.latest(), s.retired
	s.retired = false
	leased := slices.ContainsFunc(r.Shards, func(shard string) bool { return st.leases[shard].token != 0 })
	if !r.Force && !retired {
		stood := slices.ContainsFunc(r.Shards, st.hasCandidates)
		return outcome{allows: func(a *pb.Answer) bool {
			reason := a.GetRefusal().GetReason()
			return reason == pb.Reason_HELD && leased || reason == pb.Reason_RESERVED && stood
		}}
	}
	want := &pb.RetireResponse{}
	for _, shard := range r.Shards {
		for name := range st.nodes {
			st.withdraw(candidacy{shard, name})
		}
		if st.leases[shard].token != 0 {
			want.Leases = append(want.Leases, st.describe(shard))
		} else {
			maps.DeleteFunc(st.values, func(k key, _ value) bool { return k.shard == shard })
		}
	}
	return outcome{true, func(a *pb.Answer) bool { return (r.Force || !leased) && proto.Equal(a.GetRetire(), want) }}
}

func (s *state) listShards(r *pb.ListShardsRequest) *pb.ListShardsResponse {
	var names []string
	for k := range s.values {
		names = append(names, k.shard)
	}
	names, next := page(names, r)
	list := &pb.ListShardsResponse{Next: next}
	for _, name := range names {
		list.Shards = append(list.Shards, &pb.ListShardsResponse_Shard{Name: name, Abandoned: s.leases[name].token == 0 && !s.hasCandidates(name)})
	}
	return list
}
