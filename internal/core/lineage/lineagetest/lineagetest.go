// Package lineagetest makes stamps for tests.
package lineagetest

import (
	"go.etcd.io/raft/v3/raftpb"

	"tenure/internal/core/lineage"
	"tenure/internal/core/wire"
)

// Lost returns a stamp of a history that the cluster does not have, and that had reached a revision.
func Lost(cluster string, revision uint64) lineage.Stamp {
	r := lineage.New(cluster)
	r.Extend(&raftpb.Entry{Index: new(uint64(1 << 40))}, wire.Rules, 0)
	return r.Stamp(revision)
}
