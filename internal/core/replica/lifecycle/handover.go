package lifecycle

import (
	"slices"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/membership"
	"tenure/internal/core/replica/peers"
	"tenure/internal/core/wire"
)

// A run is noted by servers that meet every majority of its own time (runs.go). A majority of other voters can miss them all, so a
// server doubts its notes of those that are away, when it becomes a voter and when voters go.
//
// To clear that, the old voters say what they had noted as they entered the joint configuration. A majority of them has
// one of its noters, so if such a majority agrees, that run was the last. Any later one has learnt of the joint configuration from
// one of them, and has had to be noted by the new voters too. A server that misses this goes on doubting, which costs only a wait.
type handover struct {
	from  *pb.Configuration // The last before the joint one; nil if we did not see that begin, or have since had other doubts.
	notes map[uint64]uint64 // Ours of that moment.
}

// followVoters takes a configuration, if it is new.
func (l *Life) followVoters() {
	was, now := l.notedUnder, l.peers.Known()
	if now.GetNumber() <= was {
		return
	}
	from := l.followed
	l.notedUnder, l.followed = now.Number, now
	invited := was == 0 && now.Server(l.env.ID).GetRole() != pb.Voter
	if next := now.Number == was+1; invited || next && !now.Joint {
		return
	}
	notes := map[uint64]uint64{}
	for _, s := range now.Servers {
		if run := l.marks[s.Id].GetRun(); run&1 == 1 && l.Member() { // Or our disk may be old.
			notes[s.Id] = run
		}
	}
	if l.mayMissNoters(from, now) {
		// Not of one that we have just heard in that run. Were it killed before it could answer, it might be needed to commit the change.
		l.doubtNotes(func(id uint64) bool { return !l.peers.Live(id) || l.noted[id] != l.peers.Get(id).Boot })
	}
	if now.Joint && from != nil && from.Number+1 == now.Number {
		l.handover = handover{from, notes}
	}
}

// A change of voters takes three configurations. So fewer than five cannot hide the end of one change and the whole of another.
const hidesNoVoters = 4

// mayMissNoters is false for an old voter if no other has gone. A majority then has a newcomer, or is one of the old voters too.
func (l *Life) mayMissNoters(from, now *pb.Configuration) bool {
	if from.Server(l.env.ID).GetRole() != pb.Voter || now.Number > from.Number+hidesNoVoters {
		return true
	}
	gone := func(s *pb.Server) bool { return s.Role == pb.Voter && now.Server(s.Id) == nil }
	return slices.ContainsFunc(from.Servers, gone) || now.Joint && slices.ContainsFunc(now.Servers, (*pb.Server).GetLeaving)
}

func (l *Life) tellHandover(p *peers.Peer, g *wire.Gossip) {
	for id, run := range l.handover.notes {
		if id != p.ID && (!l.peers.InTouch(id) || !slices.Contains(p.Gossip.GetHears(), id)) {
			if g.Handover == nil {
				g.Handover = &wire.Handover{From: l.handover.from.Number, Runs: map[uint64]uint64{}}
			}
			g.Handover.Runs[id] = run
		}
	}
}

// takeHandover clears the doubts on which a majority of the old voters now agrees.
func (l *Life) takeHandover(told *wire.Handover) {
	from := l.handover.from
	if from == nil || told.GetFrom() != from.Number {
		return
	}
	for _, s := range from.Servers {
		run := told.Runs[s.Id]
		agrees := func(id uint64) bool {
			theirs := l.peers.Get(id).Gossip.GetHandover()
			return id == l.env.ID && l.handover.notes[s.Id] == run || theirs.GetFrom() == from.Number && theirs.Runs[s.Id] == run
		}
		if run != 0 && s.Id != l.env.ID && l.marks[s.Id].GetRun()&1 == 0 && membership.IsQuorum(from, agrees) {
			l.raiseMark(s.Id, &wire.HighWater{Run: run})
			delete(l.noted, s.Id)
			l.save()
		}
	}
}
