package candidacy

import (
	"slices"

	"tenure/internal/core/former"
	"tenure/internal/core/lease"
)

// Former is the Table as former rules changed it. Package former lists the differences.
type Former struct{ *Table }

// FormerCandidacies is how the parts above this one reach it.
func (t *Table) FormerCandidacies() Former { return Former{t} }

func (t Former) keepAll(n *lease.Node) {
	if t.Had(former.NothingKept) {
		t.withdrawAll(n)
		return
	}
	if !t.Had(former.NothingCutShort) {
		t.noteCutShort(n)
	}
	t.unmarkAllLeft(n)
	t.standAllDown(n)
}

func (t Former) withdrawAll(n *lease.Node) {
	stood := slices.Clone(n.Stands)
	t.unmarkAllLeft(n)
	t.Prefetch(n.Stands)
	for len(n.Stands) > 0 {
		t.standDown(n)
	}
	t.DropKept(n)
	if t.Had(former.NoLeaving) {
		t.ForgetLeaving(stood)
	}
}

// ForgetLeaving removes from some shards what left.go has just noted. Formats 5 and 6 had no such notes.
func (t Former) ForgetLeaving(ids []lease.ShardID) {
	for _, id := range ids {
		t.UnmarkLeft(id)
		if t.Shard(id).Deserted {
			t.EditShard(id).Deserted = false
		}
	}
}
