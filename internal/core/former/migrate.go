package former

import (
	"slices"
	"strings"

	"tenure/internal/core/lease"
	"tenure/internal/core/succession"
	"tenure/internal/core/wire"
)

// Format 9 kept a floor, a bound's position and doubts in the shard's own record (format9.go). A leader reads those as a
// succession.Record, and the first command of version 10 that bears on one stores it as that.

// Migrate turns the two parts of a shard's record of format 9, either of which may be nil, into today's record.
// token is that of the shard's lease, if it has one, and grantedBy is a revision no earlier than its last grant.
func Migrate(k *wire.Known, old *wire.Succession, token lease.Token, grantedBy uint64) succession.Record {
	r := succession.Record{Kind: succession.Bare, Bounded: k != nil, MaxLag: k.GetMaxLag(), Unmeasured: old.GetUnmeasured(), MarkedAt: grantedBy}
	if k == nil && old.GetFloor() == 0 && len(old.GetDoubts()) == 0 && old.GetSuspended() == nil {
		r.Kind = succession.None
	}
	if token != 0 {
		r.MarkedAt = uint64(token)
	}
	if !k.GetOverruled() {
		r.Known.Offset = k.GetPosition()
	}
	switch floor, own := old.GetFloor(), old.GetFloorToken() == uint64(token); {
	case token == 0 || old.GetFinal():
		r.Known.Offset = max(r.Known.Offset, floor)
		r.Final = old.GetStopped() && !old.Outlived && (token == 0 || own)
	case own:
		r.Leaving.Offset = floor
	} // Otherwise a later holder has led, and the floor was only waiting for that one's lease to end.
	doubts := old.GetDoubts()
	if old.GetSuspended() != nil && (token == 0 || old.Final) {
		doubts = append(slices.Clone(doubts), old.Suspended)
	}
	for _, d := range doubts {
		r.Marks = append(r.Marks, succession.Mark{Node: d.Node, ProvenTo: d.Beyond})
	}
	slices.SortStableFunc(r.Marks, func(a, b succession.Mark) int { return strings.Compare(a.Node, b.Node) })
	r.Marks = slices.CompactFunc(r.Marks, func(a, b succession.Mark) bool { return a.Node == b.Node })
	return r
}

// Migrated returns the record of a shard that has one of format 9, and the node to whose share it counts.
func (t *Table) Migrated(id lease.ShardID) (_ succession.Record, payer string) {
	s, k := t.Shard(id), t.KnownRecord(id)
	return Migrate(k, t.successions[id], s.Token, max(s.MovedAt, uint64(s.Token))), k.GetNode()
}

// DropFormat9 removes the old record of a shard, once that has been migrated.
func (t *Table) DropFormat9(id lease.ShardID) {
	if t.Shard(id).Format9 {
		t.EditShard(id)
		t.setKnown(id, lastKnown{})
		t.SetSuccession(id, nil)
	}
}
