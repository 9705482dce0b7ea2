package embargo

import (
	"slices"
	"strings"
	"time"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/lease"
	"tenure/internal/core/mono"
	"tenure/internal/core/wire"
)

// The status names so many barred nodes.
const BarredInStatus = 16

// bars has the nodes that were told of history which the cluster lacks (package lineage). Their databases may have seen
// tokens that the cluster is about to issue again, so they get nothing until an operator has accepted the loss.
//
// A bar goes by name, so that it outlasts the node's own memory. It also stops every grant of the shards that the node's certificate
// is for, since the lost history may have granted those. It stops no others, because the claim may be a lie.
type bars struct {
	nodes      []*pb.BarredNode // By name. At most as many as the table may have nodes, though they need not be in it.
	stopped    []pb.Prefixes    // The shards of those nodes. None includes a later one, so a fleet needs few.
	acceptedAt uint64           // Where the last AcceptLoss put the revision.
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

// ApplyBar also ends the node's incarnation, which has leases and candidacies in mind that this history may not have.
func (t *Table) ApplyBar(now mono.Instant, record *pb.BarredNode) {
	if n := t.NodeNamed(record.Name); n != nil && !n.Deregistered {
		t.EndIncarnation(now, n)
	}
	if !t.LossAccepted(record.SeenRevision) && t.LoadBar(record) { // An acceptance may have been ahead of it in the log.
		t.barChanges = append(t.barChanges, BarChange{record.Name, record})
	}
}

// TakeBars returns the changes since the last call, in order.
func (t *Table) TakeBars() (changes []BarChange) {
	changes, t.barChanges = t.barChanges, nil
	return changes
}

// AcceptLoss applies the command.
func (t *Table) AcceptLoss(now mono.Instant, m *wire.AcceptLoss) *pb.Answer {
	if t.bars.acceptedAt > m.IfNoneSince { // A late copy must not accept a loss that nobody has looked at.
		refusal := pb.Refuse(pb.Reason_TOO_OLD, "a loss has been accepted since revision %d; look at the cluster's status again", m.IfNoneSince)
		refusal.Revision = t.Revision()
		return refusal.Answer()
	}
	for _, n := range t.bars.nodes {
		t.barChanges = append(t.barChanges, BarChange{Node: n.Name})
	}
	t.BeginHistory(m.Revision)
	t.restored.hadSponsors = t.restored.hadSponsors || m.HadSponsors
	if m.Embargo {
		t.beginEmbargo(now)
	}
	answer := t.LossAnswer()
	t.bars, t.liftedAt = bars{acceptedAt: t.Revision()}, &now
	return answer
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
func (t *Table) Readmitted(now mono.Instant, id lease.NodeID, within time.Duration) bool {
	return t.liftedAt != nil && now.Sub(*t.liftedAt) < within && t.Node(id).Incarnation > t.bars.acceptedAt
}

// LostHistory is nil unless nodes are barred.
func (t *Table) LostHistory() *pb.LostHistory {
	nodes := t.bars.nodes
	if len(nodes) == 0 {
		return nil
	}
	return &pb.LostHistory{Barred: uint32(len(nodes)), Nodes: slices.Clone(nodes[:min(len(nodes), BarredInStatus)])}
}

// AcceptanceOfLoss returns the command for an operator's request. It goes by the wall clock, as a restore does, and not by what the
// barred nodes tell of. They may lie, and the lost history may have had an acceptance of its own that none of them has seen.
func (t *Table) AcceptanceOfLoss(r *pb.AcceptLossRequest, wall time.Time) (*wire.Command, *pb.Refusal) {
	revision, err := RevisionAfter(t.Revision()+1, 0, wall)
	if err != nil {
		return nil, pb.Refuse(pb.Reason_RESERVED, "the leader's wall clock reads %v, which is too early for revision %d; set it right, and restart that server", wall.UTC().Truncate(time.Second), t.Revision())
	}
	accept := &wire.AcceptLoss{Revision: revision, IfNoneSince: r.IfNoneSince, Embargo: !r.LeasesEnded, HadSponsors: r.HadSponsors}
	return &wire.Command{Kind: &wire.Command_AcceptLoss{AcceptLoss: accept}}, nil
}
