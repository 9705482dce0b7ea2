package embargo

import (
	"slices"
	"time"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/index"
	"tenure/internal/core/mono"
	"tenure/internal/core/wire"
)

// A Guard is the leader's part, for one term.
type Guard struct {
	table   *Table
	propose func(*wire.Command)

	barring    map[string]int // How many proposals that are not yet applied may bar each node...
	embargoing int            // ...and begin or end an embargo.
	parted     bool           // See SetParted.
}

// NewGuard returns a Guard that sends its commands to the log through propose.
func (t *Table) NewGuard(propose func(*wire.Command)) *Guard {
	return &Guard{table: t, propose: propose, barring: map[string]int{}}
}

// CountBars is called with +1 for a proposal, and with -1 when the proposal is applied or withdrawn.
func (g *Guard) CountBars(cmd *wire.Command, by int) {
	switch {
	case cmd.GetBar() != nil:
		index.Count(g.barring, cmd.GetBar().Name, by)
	case cmd.GetAcceptLoss() != nil, cmd.GetLiftEmbargo() != nil:
		g.embargoing += by
	}
}

// SetParted records whether a server is running that has committed another history, whose loss has not
// been accepted. That history may have granted any shard.
func (g *Guard) SetParted(parted bool) { g.parted = parted }

// Halted returns why nobody may be granted a shard, though it is vacant here: it may have a holder in another history.
// It returns "" if there is no sign of that.
func (g *Guard) Halted(shard string) string {
	switch {
	case g.table.Embargoed():
		return g.table.WhyEmbargoed()
	case g.LostHistoryOf(shard):
		return "the cluster has lost history in which the shard may have been granted, and waits for an operator; see `tenure cluster status`"
	}
	return ""
}

// LostHistoryOfNode reports whether there is a sign of lost history that the node has given, or that bears on every shard.
func (g *Guard) LostHistoryOfNode(name string) bool {
	_, barred := g.table.bars.find(name)
	return barred || g.LostHistoryOf("")
}

// LostHistoryOf reports whether there is a sign of lost history in which the shard may have been granted.
func (g *Guard) LostHistoryOf(shard string) bool {
	return g.parted || slices.ContainsFunc(g.table.bars.stopped, func(p pb.Prefixes) bool { return p.Cover(shard) })
}

// Barred reports whether the call is made in the name of a node that is barred, or is about to be.
func (g *Guard) Barred(c *pb.Call) bool {
	if len(g.table.bars.nodes)+len(g.barring) == 0 {
		return false
	}
	node, _ := c.Actor()
	_, barred := g.table.bars.find(node)
	return barred || g.barring[node] > 0
}

// Bar proposes to bar the call's node, which has been told of a revision in another history, and reports whether it has done so now.
// A node for which there is no room is still refused for its stamp.
func (g *Guard) Bar(c *pb.Call, seen uint64) bool {
	if g.Barred(c) || len(g.table.bars.nodes)+len(g.barring) >= g.table.Limits.Nodes {
		return false
	}
	node, _ := c.Actor()
	record := &pb.BarredNode{Name: node, SeenRevision: seen, NoticedAt: g.table.Revision(), Prefixes: c.Within()}
	g.propose(&wire.Command{Kind: &wire.Command_Bar{Bar: record}})
	return true
}

// RaiseRevision proposes to raise a restored cluster's revision, unless that has been done. It is for the
// start of a term, ahead of every call. A leader whose clock is refused does not try again: that clock
// would pass the backup in time, and be as wrong as before.
func (g *Guard) RaiseRevision(wall time.Time) error {
	if !g.table.restored.reissuing() {
		return nil
	}
	revision, err := RevisionAfter(g.table.Revision(), g.table.restored.takenAtUnix, wall)
	if err == nil {
		g.propose(&wire.Command{Kind: &wire.Command_RaiseRevision{RaiseRevision: &wire.RaiseRevision{Revision: revision}}})
	}
	return err
}

// LiftEmbargo proposes to end the embargo, once the revision has been raised and this server's Clock has run for the longest ttl
// since it knew of the embargo. It does not do so behind an acceptance, whose new embargo would then end at once.
func (g *Guard) LiftEmbargo(now mono.Instant) {
	if g.table.restored.embargo && !g.table.restored.awaitsOldNodes && !g.table.restored.reissuing() && g.embargoing == 0 && now.Sub(g.table.embargoAt) > mono.AtLeast(pb.MaxTTL) {
		g.propose(&wire.Command{Kind: &wire.Command_LiftEmbargo{LiftEmbargo: &wire.LiftEmbargo{}}})
	}
}
