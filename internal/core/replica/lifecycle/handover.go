package lifecycle

import (
	"slices"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/membership"
	"tenure/internal/core/replica/peers"
	"tenure/internal/core/wire"
)

// A run is noted by servers that meet every majority of its own time (runs.go). A joint configuration still needs a majority of the
// old voters. But a majority of the next can miss all the noters, so a server then doubts its notes of those that are away.
//
// To clear that, the old voters say what they had noted as they entered the joint configuration. A majority of them has
// one of its noters, so if such a majority agrees, that run was the last. Any later one has learnt of the joint configuration from
// one of them, and has had to be noted by the new voters too. A server that misses this goes on doubting, which costs only a wait.
type handover struct {
	from  *pb.Configuration // The last before the joint one; nil if we did not see that begin, or have since had other doubts.
	notes map[uint64]uint64 // Ours of that moment.
	later map[uint64]bool   // The servers of which we have noted another run since.
}

// followVoters takes a configuration, if it is new.
func (l *Life) followVoters() {
	was, now := l.notedUnder, l.peers.Known()
	if now.GetNumber() <= was {
		return
	}
	from := l.followed
	l.notedUnder, l.followed = now.Number, now
	if l.stage == pb.Description_VERIFYING && len(l.census.answers) > 0 {
		l.askAgain() // An answer also says that our run is noted, and a handover may have replaced that note.
	}
	if l.mayMissNoters(from, now) {
		told := l.handover
		// One that we have just heard is spared. Were it killed before it could answer, it would have to recover for nothing.
		l.doubtNotes(func(id uint64) bool {
			p := l.peers.Get(id)
			return !l.peers.Fresh(p) || l.noted[id] != p.Boot || p.Knows+2 < now.Number
		})
		if told.from != nil && told.from.Number+2 == now.Number {
			l.handover = told
		}
	}
	if now.Joint && from != nil && from.Number+1 == now.Number {
		l.handover = handover{from, map[uint64]uint64{}, map[uint64]bool{}}
		for _, s := range from.Servers {
			if run := l.marks[s.Id].GetRun(); s.Role == pb.Voter && run&1 == 1 && l.Member() { // Or our disk may be old.
				l.handover.notes[s.Id] = run
			}
		}
	}
	for _, p := range l.peers.All() {
		l.takeHandover(p.Gossip.GetHandover())
	}
}

// A change of voters takes three configurations. So fewer than five cannot hide the end of one change and the whole of another.
const hidesNoVoters = 4

// mayMissNoters is false for an old voter if no other has gone. A majority then has a newcomer, or is one of the old voters too.
func (l *Life) mayMissNoters(from, now *pb.Configuration) bool {
	established := func(c *pb.Configuration) bool {
		s := c.Server(l.env.ID)
		return s.GetRole() == pb.Voter && !(c.Joint && s.Joining)
	}
	gone := func(s *pb.Server) bool { return s.Role == pb.Voter && now.Server(s.Id) == nil }
	switch {
	case now.First(), !established(now):
		return false
	case !established(from), now.Number > from.Number+hidesNoVoters:
		return true
	}
	return slices.ContainsFunc(from.Servers, gone)
}

// tellHandover tells an old voter only of those that are away.
func (l *Life) tellHandover(p *peers.Peer, g *wire.Gossip) {
	for id, run := range l.handover.notes {
		newcomer := l.handover.from.Server(p.ID).GetRole() != pb.Voter
		if newcomer || id != p.ID && (!l.peers.InTouch(id) || !slices.Contains(p.Gossip.GetHears(), id)) {
			if g.Handover == nil {
				g.Handover = &wire.Handover{From: l.handover.from.Number, Runs: map[uint64]uint64{}}
			}
			g.Handover.Runs[id] = run
		}
	}
}

// takeHandover takes the runs on which a majority of the old voters now agrees, unless we have noted a later one.
func (l *Life) takeHandover(told *wire.Handover) {
	h := l.handover
	if h.from == nil || told.GetFrom() != h.from.Number {
		return
	}
	for _, s := range h.from.Servers {
		run, note := told.Runs[s.Id], l.marks[s.Id].GetRun()
		agrees := func(id uint64) bool {
			theirs := l.peers.Get(id).Gossip.GetHandover()
			return id == l.env.ID && h.notes[s.Id] == run || theirs.GetFrom() == h.from.Number && theirs.Runs[s.Id] == run
		}
		open := note&1 == 0 || note == h.notes[s.Id] && note != run
		if run != 0 && s.Id != l.env.ID && open && !h.later[s.Id] && membership.IsQuorum(h.from, agrees) {
			if h.notes[s.Id] != run {
				delete(h.notes, s.Id) // If ours was the later run after all, it will claim the note again, and keep it.
			}
			l.raiseMark(s.Id, &wire.HighWater{Run: run})
			delete(l.noted, s.Id)
			l.save()
		}
	}
}
