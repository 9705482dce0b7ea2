package orders

import (
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/lease"
	"tenure/internal/core/wire"
)

// maxPolicies bounds the search for a shard's policy, and the record, which is stored whole.
const maxPolicies = 256

// LoadPolicies loads the stored policies.
func (t *Table) LoadPolicies(record *wire.Policies) { t.policies = record }

// Policies returns those that are in force, by prefix. The caller must not change them.
func (t *Table) Policies() []*pb.Policy { return t.policies.GetPolicies() }

// PolicyOf returns the policy with the longest prefix of the shard's name, or nil. With none in force it does not even read the shard.
func (t *Table) PolicyOf(s *lease.Shard) *pb.Policy {
	for _, p := range slices.Backward(t.Policies()) {
		if strings.HasPrefix(s.Name, p.Prefix) {
			return p
		}
	}
	return nil
}

// SetPolicy sets or removes the policy of a prefix.
func (t *Table) SetPolicy(r *pb.PolicyRequest) *pb.Refusal {
	wanted := &pb.Policy{Prefix: strings.Clone(r.Policy.GetPrefix()), Ordered: r.Policy.GetOrdered(), PreferZone: strings.Clone(r.Policy.GetPreferZone())}
	for _, zone := range r.Policy.GetNeverZones() {
		wanted.NeverZones = append(wanted.NeverZones, strings.Clone(zone))
	}
	all := slices.Clone(t.Policies())
	i, found := slices.BinarySearchFunc(all, wanted.Prefix, func(p *pb.Policy, prefix string) int { return strings.Compare(p.Prefix, prefix) })
	switch {
	case overtaken(r.IfNoneSince, t.policies.GetRevision()):
		return tooLate("the list of policies", r.Remove && !found && t.mayBeCopy(r) || !r.Remove && found && proto.Equal(all[i], wanted))
	case r.Remove && !found:
		t.replacePolicies(all) // The policy that it was meant for may be on its way.
		return pb.Refuse(pb.Reason_NOT_FOUND, "the prefix %q has no policy; `tenure lease policy` lists those that are in force", wanted.Prefix)
	case r.Remove:
		all = slices.Delete(all, i, i+1)
	case found:
		all[i] = wanted
	case len(all) >= maxPolicies:
		return pb.Refuse(pb.Reason_INVALID, "%d prefixes have a policy already; remove some, or use a shorter prefix", maxPolicies)
	default:
		all = slices.Insert(all, i, wanted)
	}
	t.NoteDone(pb.CallOf(r))
	t.replacePolicies(all)
	return nil
}

func (t *Table) replacePolicies(all []*pb.Policy) {
	t.policies = &wire.Policies{Policies: all, Revision: t.Revision()}
	t.toStore.Policies = t.policies
}
