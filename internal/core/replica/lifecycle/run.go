package lifecycle

import (
	"log/slog"

	"go.etcd.io/raft/v3"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/membership"
	"tenure/internal/core/replica/peers"
	"tenure/internal/core/wire"
)

// A standing is what a server knows of its present run. membership/seats.go says what runs are for.
type standing struct {
	census   membership.Census // The one whose answer began this run, if any.
	over     membership.Census // That one instead, once our state has later seats.
	question *wire.Census      // One that asks this run, and that it has yet to answer.
	// Another server has applied an entry that took its seat away, and our log may never have that.
	unseated bool
	// Another server has applied an entry that gave it the seat.
	admitted bool
	// It has been without a seat, and has not had both a seat and a leader since.
	waiting bool
	// The disk has been known to hold a SEAT that it lacked at this start.
	old bool
}

// seated reports whether our own log gives this run the seat.
func (l *Life) seated() bool { return l.raft != nil && l.raft.Outlook().Seat(l.env.ID) == l.env.Run }

// moved reports whether the disk is on another volume than when it last had a seat. It is then a snapshot, whose original may still be there.
func (l *Life) moved() bool { return l.seatedOn != l.volume }

// hearOfRun takes what gossip says of our run.
func (l *Life) hearOfRun(g *wire.Gossip) {
	l.hearCensus(g)
	if l.raft == nil {
		return
	}
	l.standing.old = l.standing.old || g.Yours.GetSeated() > l.raft.Last()
	l.standing.admitted = l.standing.admitted || g.YourSeat != nil && *g.YourSeat == l.env.Run
	if g.YourSeat != nil && *g.YourSeat != l.env.Run && g.Applied.GetIndex() > l.state.Applied.Index && l.seated() {
		l.standing.unseated = true
	}
}

// KeepRun acts on all that has been heard. It does so only when Raft has nothing in hand, so that the end of the log is known.
func (l *Life) KeepRun() {
	if l.ended || l.stage == pb.Description_RETIRED || l.raft != nil && l.raft.HasReady() {
		return
	}
	if l.Member() && l.raft.Status().GetTerm() < l.peers.Known().Epoch {
		l.raft.EnterTerm(l.peers.Known().Epoch)
		return
	}
	if l.Member() {
		l.noteSeat()
		l.weighCensus()
		l.openCensus()
	}
	switch s := &l.standing; {
	case s.question != nil && l.resigned():
		l.answer()
	// Originals that were all left at one time would otherwise be a majority by the seats of that time.
	case s.unseated && l.resigned():
		l.env.Note(slog.LevelWarn, "this server's seat has been given away, as when a snapshot of its disk has run elsewhere; it must get it back before it counts")
		l.beginRun()
	}
	if l.Member() && !l.raft.HasReady() {
		l.closeCensus()
	}
}

// resigned has Raft give up what it holds in this run, and reports whether that is done.
func (l *Life) resigned() bool {
	if l.raft == nil {
		return true
	}
	l.raft.Resign()
	return !l.raft.HasReady()
}

func (l *Life) beginRun() {
	l.env.Run = membership.NewRun(l.env.Rand.Uint64())
	l.env.Out.NewRun = l.env.Run
	l.standing = standing{waiting: true, old: l.standing.old}
	l.peers.GossipNow()
}

// noteSeat ends the wait for a seat.
func (l *Life) noteSeat() {
	led := l.raft.Role().Leader != raft.None
	l.led = l.led || led
	switch s := &l.standing; {
	case !l.seated():
		s.waiting = true
	case led:
		if s.waiting {
			l.env.Note(slog.LevelInfo, "caught up", "last", l.raft.Last())
		}
		s.waiting = false
		s.old = false
		l.seatedOn = l.volume
		l.risk.once = false
		l.opening.attempts = 0
		l.opening.closed = 0
		l.opening.ledByCensus = false
	}
}

// Votes reports whether this run counts towards every majority. Until its change has ended a newcomer does not, and the voter
// whose place it takes may be gone already.
func (l *Life) Votes() bool {
	return l.Member() && l.seated() && l.state.Members.Established(l.env.ID)
}

// CountedOn reports whether a leader that is there has said that this very replica is sound.
func (l *Life) CountedOn() bool {
	leader := l.raft.Role().Leader
	if leader == raft.None {
		return false
	}
	g := l.peers.Get(leader).Gossip
	return l.peers.Live(leader) && g.GetKeepsUp() && g.HeardBoot == l.env.Boot
}

// SeatWanted reports whether a voter is there that does not count, perhaps this one.
func (l *Life) SeatWanted() bool {
	if !l.Member() {
		return false
	}
	for _, s := range l.peers.Applied().Servers {
		if s.Role == pb.Voter && !l.raft.Counts(s.Id) && l.peers.InTouch(s.Id) {
			return true
		}
	}
	return false
}

func (l *Life) tellRun(p *peers.Peer, g *wire.Gossip) {
	g.Run = l.env.Run
	g.Census = l.standing.census.Census
	g.Forebears = l.forebears()
	if l.opening.ledByCensus && !l.raft.Leads() && !l.raft.HasReady() {
		g.Abandoned = l.raft.Abandoned()
	}
	g.Old = l.standing.old
	g.Moved = l.moved()
	g.WantsCensus = l.opening.wanted
	g.AcceptsRisk = l.risk.accepted()
	if l.raft != nil && l.peers.Applied().Server(p.ID) != nil {
		g.YourSeat = new(l.state.Members.Seat(p.ID))
		g.SeatsYou = l.raft.Outlook().Seat(p.ID) == p.Gossip.GetRun()
	}
}
