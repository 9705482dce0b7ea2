package state

import (
	"fmt"

	"go.etcd.io/raft/v3/raftpb"

	"tenure/internal/core/wire"
)

// understood refuses an entry that this build would apply differently from its proposer's. Two servers that did so could grant one shard twice.
// A batch with no schema is a barrier, or from before version 8.
func understood(e *raftpb.Entry, batch *wire.Batch) error {
	if batch.Rules > wire.Rules {
		return fmt.Errorf("%w: entry %d goes by rules %d, and this build knows only those up to %d", wire.ErrVersion, e.GetIndex(), batch.Rules, wire.Rules)
	}
	if batch.Schema == wire.Schema || batch.Schema == 0 {
		return nil
	}
	if _, err := wire.Needs(e.Data, batch); err != nil {
		return fmt.Errorf("entry %d: %w", e.GetIndex(), err)
	}
	return nil
}

// Rules are those of the cluster's version. A leader decides calls by them, and puts them in its batches.
func (m *Memory) Rules() uint32 { return wire.RulesAt(m.Members.Version()) }

func (m *Memory) goByVersion() { m.Leases.GoBy(m.Rules()) }
