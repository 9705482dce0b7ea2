package embargo

import (
	pb "tenure/api/tenure/v1"
	"tenure/internal/core/former"
	"tenure/internal/core/mono"
	"tenure/internal/core/wire"
)

// Former is the Table as former rules changed it. Package former lists the differences. Each method stands in for today's of the same name.
type Former struct{ *Table }

// FormerEmbargo is how the parts above this one reach it.
func (t *Table) FormerEmbargo() Former { return Former{t} }

// BeginHistory leaves etcd's locks open.
func (t Former) BeginHistory(revision uint64) {
	t.Table.BeginHistory(revision)
	t.restored.shut = !t.Had(former.SimpleEmbargo)
}

// AcceptLoss applies the command.
func (t Former) AcceptLoss(now mono.Instant, m *wire.AcceptLoss) *pb.Answer {
	before := t.restored
	answer := t.Table.AcceptLoss(now, m)
	switch {
	case answer.GetRefusal() != nil:
	case t.Had(former.LossRaisesOnlyTable):
		t.restored = before
	case t.Had(former.SimpleEmbargo):
		t.restored.shut = false
	}
	return answer
}

// FinishAcceptance begins the history of a loss that was accepted at version 8, which raised only the table's own revision.
func (t *Table) FinishAcceptance() {
	t.restored.beginAt(t.bars.acceptedAt)
}
