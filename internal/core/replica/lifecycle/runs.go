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
		l.env.Note(slog.LevelWarn, "this server has been run from another disk since it last used this one, which must catch up first", "says", l.peers.Name(p.ID))
		l.recovery = recovery{contradicted: true}
		clear(l.confirmers)
		l.peers.GossipNow()
	}
}

// witnessBorneOut does not count a server that is waiting for word of its own disk, which may have lost the note.
func (l *Life) witnessBorneOut() bool {
	agrees := func(id uint64) bool {
		g := l.peers.Get(id).Gossip
		return id == l.env.ID || l.confirmed(id) && g != nil && (!g.Recovering || g.Stage == pb.Description_MEMBER)
	}
	return l.recovery.unchecked && (membership.IsQuorum(l.peers.Applied(), agrees) || membership.IsQuorum(l.peers.Known(), agrees))
}

// widelyKnown reports whether our run has been noted by enough others, counting one that has just said so. A census has seen to that.
func (l *Life) widelyKnown(by uint64) bool {
	return !l.strict || l.Member() || membership.MeetEveryMajority(l.peers.Known(), func(id uint64) bool { return id == by || l.confirmed(id) })
}
