package tenurev1

import (
	"cmp"
	"encoding/binary"

	"github.com/cespare/xxhash/v2"
)

// MaxDigested is the most candidacies in one digest, which weigh as much as MaxShards by name.
const MaxDigested = 8 * MaxShards

// DigestOf returns what a StandRequest may carry in place of the candidacies.
func DigestOf(candidacies []*Candidacy) *CandidacyDigest {
	d := &CandidacyDigest{}
	d.Add(candidacies)
	return d
}

// Add makes it the digest of these too.
func (d *CandidacyDigest) Add(candidacies []*Candidacy) {
	d.Count += uint32(len(candidacies))
	for _, c := range candidacies {
		d.Sum += c.Hash()
	}
}

// Hash is the candidacy's term in a CandidacyDigest.
func (c *Candidacy) Hash() uint64 {
	traits := byte(c.Condition) << 2
	if c.Unfit {
		traits |= 1
	}
	if c.MaxLag != nil {
		traits |= 2
	}
	b := binary.LittleEndian.AppendUint32(make([]byte, 0, 64), uint32(c.Priority))
	b = binary.LittleEndian.AppendUint64(append(b, traits), c.GetMaxLag())
	if b = append(b, c.Shard...); c.Quorum != nil {
		b = c.Quorum.AppendCanonical(append(b, ' '))
	}
	return xxhash.Sum64(b)
}

func (r *StandRequest) validate() *Refusal {
	named, digested := len(r.GetCandidacies())+len(r.GetWithdrawn())+len(r.GetRestarted()) > 0, r.GetAsBefore() != nil
	if named && digested || r.GetWithdrawAll() && (named || digested) {
		return Refuse(Reason_INVALID, "a stand has names, or as_before, or withdraw_all, and this has more than one")
	}
	for _, c := range r.GetCandidacies() {
		if c.GetCondition() < 0 || c.GetCondition() > Replica_BEHIND {
			return Refuse(Reason_INVALID, "the condition %d is unknown", c.Condition)
		}
		if refusal := c.GetQuorum().validate(c.GetShard()); refusal != nil {
			return refusal
		}
	}
	return cmp.Or(ValidName("node", r.GetNode()),
		atMost("candidacies in as_before", int(r.GetAsBefore().GetCount()), MaxDigested),
		validShards(r.GetCandidacies(), (*Candidacy).GetShard, MaxShards),
		validShards(r.GetWithdrawn(), itself, MaxShards),
		validShards(r.GetRestarted(), itself, MaxShards))
}
