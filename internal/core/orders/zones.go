package orders

import (
	"maps"
	"slices"
	"strings"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/lease"
)

// A drainee is a node or a zone.
type drainee struct{ node, zone string }

// NodesIn returns the nodes whose last registration was in a zone. It costs a step for each node of the table.
func (t *Table) NodesIn(zone string) (nodes []*lease.Node) {
	for _, n := range t.NodesFrom("") {
		if n.Zone == zone {
			nodes = append(nodes, n)
		}
	}
	return nodes
}

// noSuchZone names the zones that there are, since this one has probably been mistyped.
func (t *Table) noSuchZone(zone string) *pb.Refusal {
	const mostNamed = 10
	found := map[string]bool{}
	for _, n := range t.NodesFrom("") {
		if n.Zone != "" && len(found) < mostNamed {
			found[n.Zone] = true
		}
	}
	if len(found) == 0 {
		return pb.Refuse(pb.Reason_NOT_FOUND, "no node has registered in zone %q, nor in any other", zone)
	}
	return pb.Refuse(pb.Reason_NOT_FOUND, "no node has registered in zone %q; the zones include %s", zone, strings.Join(slices.Sorted(maps.Keys(found)), ", "))
}

// drainZone changes all of the zone's nodes or none.
func (t *Table) drainZone(r *pb.DrainRequest) *pb.Refusal {
	nodes := t.NodesIn(r.Zone)
	if len(nodes) == 0 {
		return t.noSuchZone(r.Zone)
	}
	if slices.ContainsFunc(nodes, func(n *lease.Node) bool { return overtaken(r.IfNoneSince, n.DrainedAt) }) {
		return tooLate("the drain of zone "+r.Zone, !slices.ContainsFunc(nodes, func(n *lease.Node) bool { return n.Drained == r.Undo }))
	}
	for _, n := range nodes {
		t.EditNode(n).Drained = !r.Undo
		n.DrainedAt = t.Revision()
	}
	return nil
}

// Drain applies the call.
func (t *Table) Drain(r *pb.DrainRequest) *pb.Refusal {
	if r.Zone != "" {
		return t.drainZone(r)
	}
	n := t.NodeNamed(r.Node)
	if n == nil {
		return t.NoSuchNode(r.Node, nil)
	}
	if overtaken(r.IfNoneSince, n.DrainedAt) {
		return tooLate("the drain of node "+r.Node, n.Drained != r.Undo)
	}
	t.EditNode(n).Drained = !r.Undo
	t.EditNode(n).DrainedAt = t.Revision()
	return nil
}
