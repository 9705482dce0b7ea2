package state

import "tenure/internal/core/former"

// tookAnyBan reports whether the command that is being applied is of a format that did not compare a ban with those before it.
func (m *Memory) tookAnyBan() bool { return m.Leases.Had(former.AnyBanTaken) }
