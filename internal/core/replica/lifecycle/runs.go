package lifecycle

import (
	"cmp"
	"fmt"
	"log/slog"
	"slices"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/membership"
	"tenure/internal/core/replica/effects"
	"tenure/internal/core/replica/peers"
	"tenure/internal/core/timing"
	"tenure/internal/core/wire"
)

// A witness shows that a disk has lost nothing. It cannot show that the id has promised nothing elsewhere: a snapshot of the volume
// may have been started on another machine, while the original lay here untouched. So every server notes the run in which it last heard
// each id, and a witnessed disk takes part only when a majority, with itself, knows of no run that it has not had.
//
// That is enough, because the snapshot had no witness. It had to recover, and did so only when its run had been noted by servers that
// meet every majority. A disk that is contradicted is not set aside, since the other run may have promised nothing. It recovers too.
//
// The original may not even have stopped, but only have been frozen or cut off. So Raft hears an id only in the run that is noted, and a
// note gives way only to a run that has heard it and asks for that. One that finds itself replaced asks only when it has begun to recover.

// Runs are odd. A note that is even is in doubt: it was of the next number, but there may have been a later run.
const unknownRun = 1<<64 - 2 // No disk has had the next.

// noteRun hands the note to the host before any gossip can tell of it.
func (l *Life) noteRun(p *peers.Peer) {
	g, note := p.Gossip, l.marks[p.ID].GetRun()
	if g.Run != 0 && g.Run != note && (note == 0 || g.Replaces == note) {
		if l.handover.from != nil && g.Run != note|1 {
			l.handover.later[p.ID] = true
		}
		note = g.Run
		l.raiseMark(p.ID, &wire.HighWater{Run: note})
		l.save()
		l.peers.GossipNow()
	}
	earlier := g.Run == 0 && g.Stage == pb.Description_MEMBER // Such a version has no run with which to clear a doubt.
	if mark := l.marks[p.ID]; earlier && note != 0 && note&1 == 0 {
		l.marks[p.ID] = &wire.HighWater{Term: mark.Term, Voted: mark.Voted, Index: mark.Index}
		l.save()
	}
	switch {
	case g.Run == note|1, earlier:
		l.noted[p.ID] = p.Boot
	case l.noted[p.ID] == p.Boot:
		delete(l.noted, p.ID)
	}
}

// Admits reports whether Raft may hear a server's present replica.
func (l *Life) Admits(p *peers.Peer) bool {
	return l.noted[p.ID] == p.Boot || l.marks[p.ID].GetRun() == 0
}

// knowsOfUs reports whether gossip was sent after its sender had heard of this start, and noted its run if it keeps such notes.
func (l *Life) knowsOfUs(g *wire.Gossip) bool {
	note := g.Yours.GetRun()
	return g.HeardBoot == l.env.Boot && (note == 0 || note == l.run() || l.recovery.unchecked && slices.Contains(l.runs, note))
}

func (l *Life) run() uint64 {
	switch r := l.recovery; {
	case r.unchecked || len(l.runs) == 0: // Or it would replace the very note that it has to hear.
		return 0
	case r.superseded: // The snapshot's disk has had our run too, and would not know that it had been replaced in its turn.
		return r.alias
	case r.alias != 0 && !l.Sure(): // Its witness goes on vouching for it, so a restart must be contradicted again.
		return r.alias
	}
	return l.runs[len(l.runs)-1]
}

// hearNote takes the run in which another server last heard our id. It reports false if we must give way to that.
func (l *Life) hearNote(p *peers.Peer) (ours bool) {
	r, note := &l.recovery, p.Gossip.Yours.GetRun()
	switch run := note | 1; {
	case note == 0, slices.Contains(l.runs, note):
	case r.unchecked && (note == unknownRun || slices.Contains(l.runs, run)) && l.env.Since(l.bootedAt) < timing.Stall:
		// A mere doubt is no word for us, but the others may be enough.
	case r.unchecked:
		l.env.Note(slog.LevelWarn, "another server cannot rule out that this one has been run from another disk meanwhile, so it must catch up first", "says", l.peers.Name(p.ID))
		*r = recovery{alias: l.newAlias(), replaced: []uint64{run}}
		clear(l.confirmers)
		l.peers.GossipNow()
	case note == unknownRun, run == r.alias, slices.Contains(l.runs, run), len(l.runs) == 0:
	case l.confirmed(p.ID): // It has had our run, and has given that up for another.
		return false
	case slices.Contains(r.replaced, run):
	case l.Member():
		return false
	default:
		r.replaced = append(r.replaced, run)
	}
	if l.replaces[p.ID] != note {
		l.replaces[p.ID] = note
		if note != l.run() {
			l.peers.GossipNow()
		}
	}
	return true
}

func (l *Life) newAlias() uint64 { return l.env.Rand.Uint64() | 1 }

// giveWay ends the replica. The next one recovers, as if the machine had rebooted.
func (l *Life) giveWay(p *peers.Peer) {
	r := &l.recovery
	*r = recovery{superseded: true, alias: l.newAlias(), replaced: append(r.replaced, r.alias, p.Gossip.Yours.Run|1)}
	l.gaveWay = true
	l.end(&effects.End{Superseded: true, Reason: fmt.Sprintf("server %s has heard its id from another disk", l.peers.Name(p.ID))})
}

// doubtNotes is for when a server's run may have been noted without us. One that is still running clears that at once.
func (l *Life) doubtNotes(of func(id uint64) bool) {
	l.handover = handover{}
	for _, s := range l.peers.Known().Servers {
		if s.Id != l.env.ID && of(s.Id) {
			l.raiseMark(s.Id, &wire.HighWater{Run: cmp.Or(l.marks[s.Id].GetRun()&^1, unknownRun)})
		}
	}
	l.save()
	l.peers.GossipNow()
}

// forgetRuns is for a disk that takes part without a witness. It may be old and have lost a note, so it bears out nobody unheard.
func (l *Life) forgetRuns() {
	l.doubtNotes(func(id uint64) bool { return l.peers.Get(id).Gossip.GetRun() == 0 })
}

// witnessBorneOut counts members, and other witnessed disks that have heard a majority of the same servers. Of any that were left
// behind, the first would be contradicted by those: its noters still had the disks that they have now.
func (l *Life) witnessBorneOut() bool {
	if !l.recovery.unchecked {
		return false
	}
	agree := slices.DeleteFunc(slices.Clone(l.peers.All()), func(p *peers.Peer) bool {
		behind := p.Knows < l.peers.Known().Number // It has yet to doubt its notes.
		return behind || p.Gossip == nil || !l.knowsOfUs(p.Gossip) || !l.confirmed(p.ID) || p.Gossip.Recovering && !l.isMember(p.ID)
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
	noted := func(id uint64) bool {
		p := l.peers.Get(id) // One that has since seen a change of voters may have given our note up in the handover.
		return id == by || l.confirmed(id) && l.isMember(id) && p.Knows >= l.peers.Known().Number && l.knowsOfUs(p.Gossip)
	}
	return !l.strict || l.Member() || membership.MeetEveryMajority(l.peers.Known(), noted)
}

func (l *Life) isMember(id uint64) bool {
	return l.peers.Get(id).Gossip.GetStage() == pb.Description_MEMBER
}
