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

// KeyspaceShut reports whether etcd's locks are refused under any prefix. The keyspace forgets what was opened only when it is raised.
func (m *Memory) KeyspaceShut() bool {
	_, all := m.Keyspace.Opened()
	return m.Leases.Shut() && (!all || m.Keyspace.Raising())
}
