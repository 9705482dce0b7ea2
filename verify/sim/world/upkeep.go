package world

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/wire"
)

const (
	understood = "only a build that knows the cluster's version takes part"
	sparing    = "a spare replaces only a dead voter, and seldom"
)

// Two builds, which differ only in what they claim to know.
var (
	OldBuild = &pb.Build{Oldest: wire.Version - 1, Newest: wire.Version - 1}
	NewBuild = &pb.Build{Oldest: wire.Version - 1, Newest: wire.Version}
)

// upkeep is the ledger's record of upgrades and healing.
type upkeep struct {
	knew     map[uint64]uint32 // The newest version that each id has ever run.
	proposed uint32            // The newest that any leader has proposed.

	heardAt  map[[2]uint64]Time // When the first id last took gossip from the second.
	healedAt Time               // When the last healing was committed, or zero.
}

func (u *upkeep) booted(s *Server) { u.knew[s.ID()] = max(u.knew[s.ID()], s.Build.Newest) }

func (u *upkeep) hear(h *host, e *wire.Envelope) {
	if e.Gossip != nil && h.w.Spares() != nil {
		u.heardAt[[2]uint64{e.To, e.From}] = h.w.now
	}
}

// Spares returns what operators have last asked for, or nil.
func (l *Ledger) Spares() *wire.Spares { return l.members.GetSpares() }

func (l *Ledger) checkVersion(h *host, next *pb.Configuration) {
	for _, s := range next.Servers {
		if l.upkeep.knew[s.Id] < next.Version || next.Version < l.Config().Version {
			l.world.Violate(understood, "%s commits version %d after %d, and %s has run at most %d", h, next.Version, l.Config().Version, s.Name, l.upkeep.knew[s.Id])
		}
	}
}

func (l *Ledger) checkAuthor(h *host, e *raftpb.Entry) {
	if l.world.Replica.Build == nil {
		return // All builds are alike, and a status is not free.
	}
	if d := h.Status().Description; !d.Build.Knows(d.History[len(d.History)-1].Version) {
		l.world.Violate(understood, "%s proposes entry %d, and knows only %s", h, e.GetIndex(), d.Build.Versions())
	}
}

// outgrown stops a server that has met a later version.
func (h *host) outgrown(err error) {
	h.logf("halts: %v", err)
	if build := h.Status().Description.Build; build.Newest >= h.w.upkeep.proposed {
		h.w.Violate(understood, "%s halts although it knows %s: %v", h, build.Versions(), err)
	}
	h.exit()
	if h.w.OnHalt != nil {
		h.w.OnHalt(h.Server)
	}
}

// lookAt waits for a server that is between two slices, as a real look does for up to a second.
func (h *host) lookAt(address string, waited time.Duration) {
	if other := h.w.serverAt(address); other != nil && other.Up() && other.sliced && waited < time.Second {
		h.w.After(time.Millisecond, func() { h.lookAt(address, waited+time.Millisecond) })
		return
	}
	seen := h.sight(address)
	takes := 6 * h.w.Draw(h.w.Latency)
	if seen.Found == nil && h.w.Chance(0.5) {
		takes = time.Second
	}
	h.after(takes, func() { h.replica.Sighted(h.Clock(), seen) })
}

// atFastest is how soon the fastest clock can have counted so long.
func atFastest(nanos int64) time.Duration { return time.Duration(nanos - nanos/1e6*MaxDrift) }

// checkUnasked takes a step as it is proposed.
func (l *Ledger) checkUnasked(h *host, step *wire.Step) {
	l.upkeep.proposed = max(l.upkeep.proposed, step.Version)
	if step.Kind != wire.Step_BEGIN || !step.Repair {
		return
	}
	if len(step.To) != len(l.Config().Servers) {
		l.world.Violate(sparing, "%s proposes %v in place of %v, unasked", h, Names(step.To), Names(l.Config().Servers))
	}
	for _, s := range l.Config().Servers {
		silence := l.world.now - l.upkeep.heardAt[[2]uint64{h.ID(), s.Id}]
		if !slices.Contains(Names(step.To), s.Name) && silence < atFastest(l.Spares().GetDeadAfterNs()) {
			l.world.Violate(sparing, "%s would replace %s, which it heard %v ago", h, s.Name, silence)
		}
	}
}

// checkHealing takes the membership as it is about to be.
func (l *Ledger) checkHealing(next *wire.Membership) {
	n := len(next.Changes)
	if n == 0 || slices.ContainsFunc(l.Changes(), func(c *pb.Change) bool { return c.Id == next.Changes[n-1].Id }) {
		return
	}
	c := next.Changes[n-1]
	for _, s := range c.To {
		if !c.Repair || slices.Contains(Names(c.From), s.Name) {
			continue
		}
		if !slices.Contains(next.Spares.GetAddresses(), s.Address) {
			l.world.Violate(sparing, "change %d brings in %s, which is not named", c.Id, s.Name)
		}
		if since := l.world.now - l.upkeep.healedAt; l.upkeep.healedAt != 0 && since < atFastest(next.Spares.GetAtMostEveryNs()) {
			l.world.Violate(sparing, "change %d brings in %s, %v after the last", c.Id, s.Name, since)
		}
		l.upkeep.healedAt = l.world.now
	}
}
