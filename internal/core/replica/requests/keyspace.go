package requests

import (
	pb "tenure/api/tenure/v1"
	"tenure/internal/core/replica/effects"
)

// RefuseUnraised keeps a restored cluster from telling a caller of etcd's API of a revision or a term that is below one which it has seen.
func (t *Table) RefuseUnraised(c *Call) (refused bool) {
	if t.state.KeyspaceUnraised() {
		t.Refuse(c, pb.Refuse(pb.Reason_OVERLOADED, "the cluster was restored, and has yet to raise its revision").After(t.Policy.RetryHint()))
	}
	return c.Answered()
}

// queryKeyspace is Query for a read that needs no disk, and so says nothing of the store's health however long it takes.
func (t *Table) queryKeyspace(c *Call) {
	if t.RefuseUnraised(c) {
		return
	}
	t.tickets++
	t.queries[t.tickets] = c
	t.env.Out.Lookups = append(t.env.Out.Lookups, effects.Lookup{Ticket: t.tickets, Request: c.GetKeyspace(), In: t.state.Keyspace.Snapshot, Term: t.state.Applied.Term})
}
