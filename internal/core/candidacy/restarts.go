package candidacy

import (
	"cmp"
	"math"

	"tenure/internal/core/lease"
	"tenure/internal/core/mono"
)

// To choose a holder, a leader needs to know which nodes have just restarted. Every server notes that as it applies the log. It is not stored.

type restarts struct {
	// The nodes that have registered again, and have yet to stand again, and when the last of them registered.
	pending map[lease.NodeID]bool
	latest  mono.Instant
	company []uint8 // By node: the most candidates that any of its shards has had.
}

func (r *restarts) companyOf(n lease.NodeID) *uint8 {
	for len(r.company) <= int(n) {
		r.company = append(r.company, 0)
	}
	return &r.company[n]
}

// ForgetCompany drops what is noted under a node's id, which is about to be freed.
func (t *Table) ForgetCompany(n *lease.Node) { *t.restarts.companyOf(n.ID) = 0 }

// Restarting reports whether some node may be about to stand again, for shards that the table no longer knows of.
func (t *Table) Restarting(now mono.Instant) bool {
	return len(t.restarts.pending) > 0 && now.Sub(t.restarts.latest) < lease.OneReturn
}

// NoteRestart is called when a node registers again, just before that withdraws its candidacies.
func (t *Table) NoteRestart(now mono.Instant, n *lease.Node) {
	t.NoteReturn(now, n)
	n.Restart = lease.Restart{At: now, Company: cmp.Or(int(*t.restarts.companyOf(n.ID)), math.MaxInt)}
	if !t.Restarting(now) {
		clear(t.restarts.pending) // The nodes that registered so long ago do not mean to stand again.
	}
	if len(n.Stands) > 0 {
		t.restarts.pending[n.ID] = true
		t.restarts.latest = now
	}
}

// noteCompany is called when a shard has gained a candidate. It raises each candidate's count of the most company that it has had.
func (t *Table) noteCompany(s *lease.Shard) {
	for _, c := range s.Candidates {
		most := t.restarts.companyOf(c.Node)
		*most = max(*most, uint8(len(s.Candidates)))
	}
}
