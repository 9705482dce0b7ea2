package tenurev1

import (
	"cmp"
	"slices"
)

// MaxCandidates is how many nodes may stand for one shard, which bounds its canvass. No database keeps so many replicas.
const MaxCandidates = 64

// requireDate refuses a call that could lose writes if a copy of it came late.
func requireDate(c *Call) *Refusal {
	if c.Date() == nil {
		return Refuse(Reason_INVALID, "the call needs if_none_since, so that a late copy undoes nothing; give the revision of the status")
	}
	return nil
}

func (r *QuorumRequest) validate() *Refusal {
	if refusal := cmp.Or(validShards(r.GetShards(), (*QuorumRequest_Shard).GetShard, MaxShards), requireDate(CallOf(r))); refusal != nil {
		return refusal
	}
	named := make(map[string]bool, len(r.Shards))
	for _, s := range r.Shards {
		if named[s.Shard] {
			return Refuse(Reason_INVALID, "shard %s is named twice", s.Shard)
		}
		named[s.Shard] = true
		if refusal := s.Quorum.validate(s.Shard); refusal != nil {
			return refusal
		}
	}
	if r.Node == "" {
		return nil
	}
	return ValidName("node", r.Node)
}

// AppendCanonical appends a form of the quorum that does not depend on the order of its members. See CandidacyDigest.
func (q *Quorum) AppendCanonical(b []byte) []byte {
	members := q.Members
	if !slices.IsSorted(members) {
		members = slices.Sorted(slices.Values(members))
	}
	b = append(b, byte(q.Copies))
	for _, member := range members {
		b = append(append(b, member...), ' ')
	}
	return b
}

func (q *Quorum) validate(shard string) *Refusal {
	if q == nil {
		return nil
	}
	if refusal := atMost("members", len(q.Members), MaxCandidates); refusal != nil {
		return refusal
	}
	for i, member := range q.Members {
		if refusal := ValidName("member", member); refusal != nil {
			return refusal
		}
		if slices.Contains(q.Members[:i], member) {
			return Refuse(Reason_INVALID, "the quorum of shard %s names %s twice", shard, member)
		}
	}
	if q.Copies < 1 || int(q.Copies) > len(q.Members) {
		return Refuse(Reason_INVALID, "the quorum of shard %s has %d members and %d copies; it needs at least one copy, and a member for each", shard, len(q.Members), q.Copies)
	}
	return nil
}

func (r *FollowsRequest) validate() *Refusal {
	if len(r.GetShards()) != len(r.GetTokens()) {
		return Refuse(Reason_INVALID, "the call has %d shards and %d tokens; it needs a token for each", len(r.Shards), len(r.Tokens))
	}
	return cmp.Or(ValidName("node", r.GetNode()), validShards(r.GetShards(), itself, MaxShards))
}
