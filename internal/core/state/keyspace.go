package state

import (
	"bytes"
	"errors"
	"fmt"

	"tenure/internal/core/keyspace"
	"tenure/internal/core/wire"
)

// loadKeyspace has damage to the keyspace treated like any other.
func loadKeyspace(r Reader, head *wire.Head) (*keyspace.Replica, error) {
	keys, err := keyspace.Load(r, head)
	if errors.Is(err, keyspace.ErrCorrupt) {
		err = fmt.Errorf("%w: %w", ErrCorrupt, err)
	}
	return keys, err
}

// KeyspaceUnraised reports whether the cluster was restored, and the keyspace that can be read is still at its backup's revision.
func (m *Memory) KeyspaceUnraised() bool { return m.Leases.Reissuing() || m.Keyspace.Raising() }

// KeyspaceShut reports whether etcd's locks are refused under any prefix. The keyspace forgets what was opened only when it is raised.
func (m *Memory) KeyspaceShut() bool {
	_, all := m.Keyspace.Opened()
	return m.Leases.Shut() && (!all || m.Keyspace.Raising())
}

// Outlives reports whether a record is of the part of the state that outlives a cluster: the metadata, the keyspace, and how far each shard had got.
func Outlives(key []byte) bool {
	return IsMetadata(key) || keyspace.Outlives(key) || bytes.HasPrefix(key, []byte(shardPrefix))
}

// IsCallers reports whether such a record counts as a key in a backup.
func IsCallers(key []byte) bool { return IsMetadata(key) || keyspace.IsKey(key) }

// ScanOutliving visits every record that Outlives, in order, until visit returns false. Of a shard's record that is only the known position.
func ScanOutliving(r Reader, visit func(key, record []byte) bool) error {
	for _, prefix := range []string{keyspace.Prefix, metaPrefix} {
		more := true
		err := scanKeys(r, prefix, "", func(key, record []byte) bool {
			more = visit(key, record)
			return more
		})
		if err != nil || !more {
			return err
		}
	}
	return scan(r, shardPrefix, "", func(s *wire.Shard) bool {
		outliving := &wire.Shard{Name: s.Name, Retired: s.Retired, Known: outlivingPosition(s)}
		return outliving.Known == nil || visit([]byte(shardPrefix+s.Name), wire.Encode(outliving))
	})
}

// outlivingPosition may return nil. A floor that binds becomes a position with no lag, since only that keeps a shard that has no node.
func outlivingPosition(s *wire.Shard) *wire.Known {
	switch floor := s.Succession.GetFloor(); {
	case s.Known != nil:
		return &wire.Known{Position: s.Known.Position, MaxLag: s.Known.MaxLag}
	case floor > 0 && (s.Token == 0 || s.Succession.Final):
		return &wire.Known{Position: floor}
	}
	return nil
}
