package state

import (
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

// Outlives reports whether a record is of the part of the state that outlives a cluster: the metadata, and the keyspace.
func Outlives(key []byte) bool {
	return IsMetadata(key) || keyspace.Outlives(key)
}

// IsCallers reports whether such a record counts as a key in a backup.
func IsCallers(key []byte) bool { return IsMetadata(key) || keyspace.IsKey(key) }

// ScanOutliving visits every record that Outlives, in order, until visit returns false.
func ScanOutliving(r Reader, visit func(key, record []byte) bool) error {
	more := true
	err := scanKeys(r, keyspace.Prefix, "", func(key, record []byte) bool {
		more = visit(key, record)
		return more
	})
	if err != nil || !more {
		return err
	}
	return scanKeys(r, metaPrefix, "", visit)
}
