package keyspace

import (
	pb "tenure/api/tenure/v1"
	"tenure/internal/core/former"
)

// writeByFormerRules is write for a command of an old log. Package former lists the differences.
func (b *Batch) writeByFormerRules(req *pb.KeyspaceRequest, serial uint64, terms Terms) *pb.KeyspaceResponse {
	switch {
	case !former.PlainKeyspace.HeldUnder(terms.Rules):
		return b.write(req, serial, terms)
	case req.Op == pb.KeyspaceRequest_RAISE && !terms.NoRoom:
		b.skipTo(req.FromRevision)
		return &pb.KeyspaceResponse{Revision: b.revision}
	}
	return b.carryOut(req, serial, terms)
}
