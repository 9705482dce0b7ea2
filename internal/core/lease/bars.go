package lease

import (
	"slices"
	"strings"
	"time"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/mono"
	"tenure/internal/core/wire"
)

// The status names so many barred nodes.
const barredInStatus = 16

// bars has the nodes that were told of history which the cluster lacks (package lineage). Their databases may have seen
// tokens that the cluster is about to issue again, so they get nothing until an operator has accepted the loss.
//
// A bar goes by name, so that it outlasts the node's own memory. It also stops every grant of the shards that the node's certificate
// is for, since the lost history may have granted those. It stops no others, because the claim may be a lie.
type bars struct {
	nodes      []*pb.BarredNode // By name. At most as many as the table may have nodes, though they need not be in it.
	stopped    []pb.Prefixes    // The shards of those nodes. None includes a later one, so a fleet needs few.
	acceptedAt uint64           // Where the last AcceptLoss put the revision.
	liftedAt   *mono.Instant    // When this replica applied that, if it did.
}

// A BarChange is a record to store under a node's name, or with none the lifting of its bar.
type BarChange struct {
	Node   string
	Record *pb.BarredNode
}

func (b *bars) find(node string) (int, bool) {
	return slices.BinarySearchFunc(b.nodes, node, func(n *pb.BarredNode, name string) int { return strings.Compare(n.Name, name) })
}

// LoadBar reports false if the node is barred already.
func (t *Table) LoadBar(record *pb.BarredNode) bool {
	i, found := t.bars.find(record.Name)
	if !found {
		t.bars.nodes = slices.Insert(t.bars.nodes, i, record)
		t.bars.stop(record.Prefixes)
	}
	return !found
}

func (b *bars) stop(shards pb.Prefixes) {
	if !slices.ContainsFunc(b.stopped, func(p pb.Prefixes) bool { return p.Include(shards) }) {
		b.stopped = append(b.stopped, shards)
	}
}

// SetParted takes whether a server is running that has committed another history, whose loss has not been accepted. That one may have granted any shard.
func (o *Office) SetParted(parted bool) { o.parted = parted }

// Halted returns why nobody may be granted a shard, though it is vacant here: it may have a holder in another history.
// It returns "" if there is no sign of that.
func (o *Office) Halted(shard string) string {
	switch {
	case o.Embargoed():
		return embargoed
	case o.lostHistoryOf(shard):
		return "the cluster has lost history in which the shard may have been granted, and waits for an operator; see `tenure cluster status`"
	}
	return ""
}

func (o *Office) lostHistoryOf(shard string) bool {
	return o.parted || slices.ContainsFunc(o.bars.stopped, func(p pb.Prefixes) bool { return p.Cover(shard) })
}

// bar also ends the node's incarnation, which has leases and candidacies in mind that this history may not have.
func (t *Table) bar(now mono.Instant, record *pb.BarredNode) {
	if n := t.NodeNamed(record.Name); n != nil && !n.Deregistered {
		t.endIncarnation(now, n)
	}
	if !t.LossAccepted(record.SeenRevision) && t.LoadBar(record) { // An acceptance may have been ahead of it in the log.
		t.changes.Bars = append(t.changes.Bars, BarChange{record.Name, record})
	}
}

func (t *Table) acceptLoss(now mono.Instant, m *wire.AcceptLoss) *pb.Answer {
	if t.bars.acceptedAt > m.IfNoneSince { // A late copy must not accept a loss that nobody has looked at.
		refusal := pb.Refuse(pb.Reason_TOO_OLD, "a loss has been accepted since revision %d; look at the cluster's status again", m.IfNoneSince)
		refusal.Revision = t.Revision()
		return refusal.Answer()
	}
	for _, n := range t.bars.nodes {
		t.changes.Bars = append(t.changes.Bars, BarChange{Node: n.Name})
	}
	if t.rules >= wire.RulesOf9 {
		t.beginHistory(m.Revision)
	} else {
		t.revision = max(t.revision, Revision(m.Revision))
	}
	for id := ShardID(1); id <= t.LastShard() && t.rules >= wire.RulesOf10; id++ {
		if t.Record(id).Final { // The lost history may have had later holders.
			t.editRecord(id, func(r *stored) { r.Final = false })
		}
	}
	if m.Embargo {
		t.restored.beginEmbargo(now)
	}
	answer := t.LossAnswer()
	t.bars = bars{acceptedAt: t.Revision(), liftedAt: &now}
	return answer
}

// FinishAcceptance begins the history of a loss that was accepted at version 8, which raised only the table's own revision.
func (t *Table) FinishAcceptance() {
	t.restored.beginAt(t.bars.acceptedAt)
}

// LossAnswer is the answer to an AcceptLoss that finds the table as it is.
func (t *Table) LossAnswer() *pb.Answer {
	return &pb.Answer{Response: &pb.Answer_AcceptLoss{AcceptLoss: &pb.AcceptLossResponse{Nodes: uint32(len(t.bars.nodes)), Revision: t.Revision()}}}
}

// LossAccepted reports whether an operator has given up any other history that reached a revision. No token that it issued will be again.
func (t *Table) LossAccepted(revision uint64) bool { return revision < t.bars.acceptedAt }

// LossAcceptedAt is the revision at which a loss was last accepted, or zero.
func (t *Table) LossAcceptedAt() uint64 { return t.bars.acceptedAt }

// Readmitted reports whether a node has registered since a loss was accepted, and that was less than so long ago.
func (t *Table) Readmitted(now mono.Instant, id NodeID, within time.Duration) bool {
	return t.bars.liftedAt != nil && now.Sub(*t.bars.liftedAt) < within && t.Node(id).Incarnation > t.bars.acceptedAt
}

// LostHistory is nil unless nodes are barred.
func (t *Table) LostHistory() *pb.LostHistory {
	nodes := t.bars.nodes
	if len(nodes) == 0 {
		return nil
	}
	return &pb.LostHistory{Barred: uint32(len(nodes)), Nodes: slices.Clone(nodes[:min(len(nodes), barredInStatus)])}
}

// Barred reports whether the call is made in the name of a node that is barred, or is about to be.
func (o *Office) Barred(c *pb.Call) bool {
	if len(o.bars.nodes)+len(o.barring) == 0 {
		return false
	}
	node, _ := c.Actor()
	_, barred := o.bars.find(node)
	return barred || o.barring[node] > 0
}

// Bar proposes to bar the call's node, which has been told of a revision in another history, and reports whether it has done so now.
// A node for which there is no room is still refused for its stamp.
func (o *Office) Bar(c *pb.Call, seen uint64) bool {
	if o.Barred(c) || len(o.bars.nodes)+len(o.barring) >= o.limits.nodes {
		return false
	}
	node, _ := c.Actor()
	record := &pb.BarredNode{Name: node, SeenRevision: seen, NoticedAt: o.Revision()}
	if o.rules >= wire.RulesOf10 { // Before that the log has no room for prefixes, and a bar stops every shard.
		record.Prefixes = c.Within()
	}
	o.Propose(&wire.Command{Kind: &wire.Command_Bar{Bar: record}})
	return true
}

// AcceptanceOfLoss returns the command for an operator's request. It goes by the wall clock, as a restore does, and not by what the
// barred nodes tell of. They may lie, and the lost history may have had an acceptance of its own that none of them has seen.
func (t *Table) AcceptanceOfLoss(r *pb.AcceptLossRequest, wall time.Time) (*wire.Command, *pb.Refusal) {
	if !r.LeasesEnded && t.rules < wire.RulesOf10 {
		return nil, pb.Refuse(pb.Reason_INVALID, "at its present version the cluster cannot wait out the leases of the lost history; run `tenure cluster upgrade` first, "+
			"or wait until that history has been stopped for your longest ttl and --promote-time, and add --leases-ended")
	}
	revision, err := RevisionAfter(t.Revision()+1, 0, wall)
	if err != nil {
		return nil, pb.Refuse(pb.Reason_RESERVED, "the leader's wall clock reads %v, which is too early for revision %d; set it right, and restart that server", wall.UTC().Truncate(time.Second), t.Revision())
	}
	accept := &wire.AcceptLoss{Revision: revision, IfNoneSince: r.IfNoneSince, Embargo: !r.LeasesEnded}
	return &wire.Command{Kind: &wire.Command_AcceptLoss{AcceptLoss: accept}}, nil
}
