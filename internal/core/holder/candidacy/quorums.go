package candidacy

import (
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/holder/calls"
	"tenure/internal/core/mono"
)

// A cluster that has yet to be upgraded refuses a candidacy that declares a quorum. So the node stands without that, and stands again
// once the cluster's configuration shows the upgrade.

// Parts cuts a list of candidacies into as many requests as it takes. Long lists of members fill a message before pb.MaxShards do.
func Parts(candidacies []*pb.Candidacy) (parts [][]*pb.Candidacy) {
	first, size := 0, 0
	for i, candidacy := range candidacies {
		size += candidacy.SizeVT()
		if i+1 == len(candidacies) || i+1-first == pb.MaxShards || size >= pb.MaxMessageBytes/2 {
			parts = append(parts, candidacies[first:i+1])
			first, size = i+1, 0
		}
	}
	return parts
}

// AtVersion takes the cluster's version, and declares the quorums that have waited for it. They also wait for the changes that are under way,
// which they would otherwise undo.
func (c *Candidate) AtVersion(now mono.Instant, version uint32) {
	c.declares = version >= 11
	if !c.declares || len(c.undeclared) == 0 || len(c.changes) > 0 || c.retired {
		return
	}
	var all []*pb.Candidacy
	for _, shard := range slices.Sorted(maps.Keys(c.undeclared)) {
		all = append(all, c.undeclared[shard])
	}
	clear(c.undeclared)
	for _, part := range Parts(all) {
		c.Stand(now, c.Change(part, nil))
	}
}

// withholdQuorums takes the quorums out of a request if the cluster would refuse them, and returns the candidacies that had one.
func (c *Candidate) withholdQuorums(r *pb.StandRequest) (whole []*pb.Candidacy) {
	if c.declares {
		return nil
	}
	r.Candidacies = slices.Clone(r.Candidacies)
	for i, candidacy := range r.Candidacies {
		if candidacy.Quorum != nil {
			whole = append(whole, candidacy)
			r.Candidacies[i] = proto.CloneOf(candidacy)
			r.Candidacies[i].Quorum = nil
		}
	}
	return whole
}

// noteUndeclared takes a Stand that has finished, and what withholdQuorums returned for it.
func (c *Candidate) noteUndeclared(op *calls.Op, whole []*pb.Candidacy) {
	if op.Err != nil || len(c.undeclared)+len(whole) == 0 {
		return
	}
	for _, candidacy := range op.Call.GetStand().Candidacies {
		delete(c.undeclared, candidacy.Shard)
	}
	for _, candidacy := range whole {
		c.undeclared[candidacy.Shard] = candidacy
	}
	for _, shard := range op.Call.GetStand().Withdrawn {
		delete(c.undeclared, shard)
	}
}
