package peers

import "tenure/internal/core/wire"

// Links outlive the certificates that they were made with, and use none of the callers' ports. So a server can be a sound voter though
// no new caller can reach it. Each server's host looks for that, and gossip tells the others.

// SetCheckup takes this server's own.
func (t *Table) SetCheckup(c *wire.Checkup) { t.checkup = c }

// Checkup returns what a server last found wrong with itself, or nil.
func (t *Table) Checkup(id uint64) *wire.Checkup {
	if id == t.env.ID {
		return t.checkup
	}
	return t.Get(id).Gossip.GetCheckup()
}

// ShutOut says which callers can make no new connection to a server.
func (t *Table) ShutOut(id uint64) wire.Checkup_ShutOut { return t.Checkup(id).GetShutOut() }
