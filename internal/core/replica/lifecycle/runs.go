package lifecycle

import (
	"log/slog"
	"slices"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/membership"
	"tenure/internal/core/replica/peers"
	"tenure/internal/core/wire"
)

// A witness shows that a disk has lost nothing. It cannot show that the id has promised nothing elsewhere: a snapshot of the volume
// may have been started on another machine, while the original lay here untouched. So every server notes the run in which it last heard
// each id, and a witnessed disk takes part only when a majority, with itself, knows of no run that it has not had.
//
// That is enough, because the snapshot had no witness. It had to recover, and did so only when its run had been noted by servers that
// meet every majority. A disk that is contradicted is not set aside, since the other run may have promised nothing. It recovers too.

const unknownRun = 1<<64 - 2 // No disk has had it.

// noteRun hands the note to the host before any gossip can tell of it.
func (l *Life) noteRun(p *peers.Peer) {
	if run := p.Gossip.Run; run != 0 && run != l.marks[p.ID].GetRun() {
		l.raiseMark(p.ID, &wire.HighWater{Run: run})
		l.save()
		l.peers.GossipNow()
	}
}

// knowsOfUs reports whether gossip was sent after its sender had heard of this start, and noted its run if it keeps such notes.
func (l *Life) knowsOfUs(g *wire.Gossip) bool {
	return g.HeardBoot == l.env.Boot && (l.recovery.unchecked || g.Yours.GetRun() == 0 || g.Yours.Run == l.run())
}

func (l *Life) run() uint64 {
	switch r := l.recovery; {
	case r.unchecked || len(l.runs) == 0: // Or it would replace the very note that it has to hear.
		return 0
	case r.contradicted && !l.Sure(): // Its witness goes on vouching for it, so a restart must be contradicted again.
		return l.env.Boot
	}
	return l.runs[len(l.runs)-1]
}

// checkWitness ceases to go by the witness, if another server knows of a run that this disk has not had.
func (l *Life) checkWitness(p *peers.Peer) {
	if run := p.Gossip.Yours.GetRun(); l.recovery.unchecked && run != 0 && !slices.Contains(l.runs, run) {
		l.env.Note(slog.LevelWarn, "another server cannot rule out that this one has been run from another disk meanwhile, so it must catch up first", "says", l.peers.Name(p.ID))
		l.recovery = recovery{contradicted: true}
		clear(l.confirmers)
		l.peers.GossipNow()
	}
}

// forgetRuns is for a disk that takes part without a witness. It may be old and have lost a note, so it bears out nobody unheard.
func (l *Life) forgetRuns() {
	for _, s := range l.peers.Known().Servers {
		if s.Id != l.env.ID && l.peers.Get(s.Id).Gossip.GetRun() == 0 {
			l.raiseMark(s.Id, &wire.HighWater{Run: unknownRun})
		}
	}
	l.save()
}

// doubtUnheard is for a newcomer. It may take the place of a server that had a note, so that it has none must not pass for agreement.
func (l *Life) doubtUnheard() {
	for _, s := range l.peers.Known().Servers {
		if s.Id != l.env.ID && s.Role == pb.Voter && l.marks[s.Id].GetRun() == 0 {
			l.raiseMark(s.Id, &wire.HighWater{Run: unknownRun})
			l.save()
		}
	}
}

// doubtAbsent is for a change that removes voters. Those that stay may lack a note that they had, so a voter that is away must recover.
func (l *Life) doubtAbsent(joint *pb.Configuration) {
	if !slices.ContainsFunc(joint.Servers, func(s *pb.Server) bool { return s.Leaving }) {
		return
	}
	for _, s := range joint.Servers {
		if !s.Leaving && !l.peers.Live(s.Id) && l.marks[s.Id].GetRun() != unknownRun {
			l.raiseMark(s.Id, &wire.HighWater{Run: unknownRun})
			l.save()
		}
	}
}

// witnessBorneOut counts members, and other witnessed disks that have heard a majority of the same servers. Of any that were left
// behind, the first would be contradicted by those: its noters still had the disks that they have now.
func (l *Life) witnessBorneOut() bool {
	if !l.recovery.unchecked {
		return false
	}
	agree := slices.DeleteFunc(slices.Clone(l.peers.All()), func(p *peers.Peer) bool {
		return !l.confirmed(p.ID) || p.Gossip == nil || p.Gossip.Recovering && !l.isMember(p.ID)
	})
	majority := func(heard func(id uint64) bool) bool {
		counts := func(id uint64) bool {
			return heard(id) && (id == l.env.ID || slices.Contains(agree, l.peers.Get(id)))
		}
		return membership.IsQuorum(l.peers.Known(), counts) // The one that this disk has applied may be long over.
	}
	hasty := func(p *peers.Peer) bool {
		return !l.isMember(p.ID) && !majority(func(id uint64) bool { return id == p.ID || slices.Contains(p.Gossip.Hears, id) })
	}
	for i := slices.IndexFunc(agree, hasty); i >= 0; i = slices.IndexFunc(agree, hasty) {
		agree = slices.Delete(agree, i, i+1)
	}
	return majority(func(uint64) bool { return true })
}

// widelyKnown reports whether our run has been noted by enough members, counting one that has just said so. A census has seen to that.
func (l *Life) widelyKnown(by uint64) bool {
	noted := func(id uint64) bool { return id == by || l.confirmed(id) && l.isMember(id) }
	return !l.strict || l.Member() || membership.MeetEveryMajority(l.peers.Known(), noted)
}

func (l *Life) isMember(id uint64) bool {
	return l.peers.Get(id).Gossip.GetStage() == pb.Description_MEMBER
}
