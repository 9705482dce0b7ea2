package lifecycle

import (
	"log/slog"
	"slices"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/membership"
	"tenure/internal/core/replica/peers"
	"tenure/internal/core/timing"
	"tenure/internal/core/wire"
)

// A census is how a strict server learns what it may have promised, when there is no leader to tell it: it asks every other
// voter for its term and the end of its log. Whatever it helped to decide is on a majority of disks, only a minority are old,
// and so one of the answers has it. Whatever it has promised that is not yet decided, the leader or candidate that
// holds the promise is among those asked, and shows it too.
//
// Fewer answers will not do. Those that are away could be all the sound disks of that majority (membership.Unheard).
// And as a change enters or leaves its joint configuration, that leader may be no voter of ours (outsiders). Its log is no
// use as a bar, since it may never be elected again. So the voters are asked once it has ceased to lead, and can commit no more.
//
// The answers must be true of one moment. A leader could otherwise commit with a voter that had already answered, and
// then itself answer from an old disk, or from a sound one to which it had not yet synced that entry. So the question is put
// again whenever any restart or loss comes to light, and whatever those who answer have forgotten, they forgot before it was put.
type census struct {
	question uint64
	doubted  map[uint64]uint64       // The boot of each voter as of the question, or lostBoot.
	answers  map[uint64]*wire.Gossip // To the present question.
	resigned map[uint64]bool         // Those that are no voters, and have said since we started that they do not lead.
	told     []string                // Whom the log last named as awaited.
}

const lostBoot = 2 // A replica's is odd.

func newCensus() census {
	return census{question: 1, doubted: map[uint64]uint64{}, answers: map[uint64]*wire.Gossip{}, resigned: map[uint64]bool{}}
}

func (l *Life) doubt(id, boot uint64) {
	if c := &l.census; c.doubted[id] != boot {
		c.doubted[id] = boot
		l.askAgain()
	}
}

func (l *Life) askAgain() {
	l.census.question++
	clear(l.census.answers)
	l.peers.GossipNow()
}

// takeAnswer takes any gossip that has found nothing against our disk.
func (l *Life) takeAnswer(p *peers.Peer) {
	c, g := &l.census, p.Gossip
	if !l.asking() {
		return
	}
	if l.peers.Known().Server(p.ID).GetRole() != pb.Voter {
		if g.HeardBoot == l.env.Boot && g.Claim != wire.Gossip_LEADER && !c.resigned[p.ID] {
			c.resigned[p.ID] = true
			l.askAgain()
		}
		return
	}
	l.doubt(p.ID, p.Boot)
	if !l.knowsOfUs(g) || g.Answers != c.question {
		return
	}
	// Each answer is true by itself, so we keep the one that asks least of a candidate.
	earlier, answered := c.answers[p.ID]
	if !answered || g.LogEnd.Before(earlier.LogEnd) {
		c.answers[p.ID] = g
	}
	if !answered && l.recovery.bar == nil {
		l.spend(g.Term)
	}
}

// Asking reports whether a census is open, or a witness is being checked. Either may need any server that we count by.
func (l *Life) Asking() bool { return (l.asking() || l.recovery.unchecked) && l.Applying() }

func (l *Life) asking() bool { return l.strict && !l.recovery.caughtUp }

// closeCensus sets the bar, if everybody has answered.
func (l *Life) closeCensus() {
	if !l.asking() {
		return
	}
	for _, s := range slices.Concat(l.voters(), l.outsiders()) {
		if l.lost(s) {
			l.doubt(s.Id, lostBoot)
		}
	}
	if l.raft.Reconfiguring() || len(l.unheard()) > 0 {
		return
	}
	l.recovery.lower(l.longest(l.recovery.needed))
}

func (l *Life) voters() []*pb.Server { return slices.Concat(membership.Deciders(l.peers.Known())...) }

// longest compares some part of each log.
func (l *Life) longest(part func(end *wire.EntryID) *wire.EntryID) (longest bar) {
	for _, s := range l.voters() {
		if end := part(l.census.answers[s.Id].GetLogEnd()); longest.end.Before(end) {
			longest = bar{end, s.Id}
		}
	}
	return longest
}

func whole(end *wire.EntryID) *wire.EntryID { return end }

func (l *Life) unheard() []*pb.Server {
	heard := func(s *pb.Server) bool { return s.Id == l.env.ID || l.census.answers[s.Id] != nil || l.lost(s) }
	harmless := func(s *pb.Server) bool { return s.Id == l.env.ID || l.census.resigned[s.Id] || l.lost(s) }
	return append(membership.Unheard(l.peers.Known(), heard), slices.DeleteFunc(l.outsiders(), harmless)...)
}

// outsiders returns the servers that may lead by a joint configuration, though they are no voters of the one that we know.
//
// A learner may, if the step that gives it a vote is committed, and then a sound voter has that step in its log. A voter that has
// left may, until the last barrier is committed. But all that it can commit is its first entry, so it matters only if the voters
// have been in a term of which none has an entry.
func (l *Life) outsiders() (outsiders []*pb.Server) {
	own := &wire.Gossip{Applied: l.state.Applied}
	l.tellOutsiders(own)
	furthest, entering, term := own, own.Entering, uint64(0)
	for _, s := range l.voters() {
		if g := l.census.answers[s.Id]; g != nil {
			entering = entering || g.Entering
			term = max(term, g.Term)
			if furthest.Applied.Before(g.Applied) {
				furthest = g
			}
		}
	}
	if entering {
		outsiders = slices.Clone(l.peers.Known().Servers)
	}
	if term > max(l.longest(whole).end.GetTerm(), l.raft.End().Term) {
		outsiders = append(outsiders, furthest.Leavers...)
	}
	return slices.DeleteFunc(outsiders, func(s *pb.Server) bool { return l.peers.Known().Server(s.Id).GetRole() == pb.Voter })
}

// answer adds to gossip what a census needs, beside our term and the end of our log. The asker must learn from us of any voters
// that it has forgotten, and we pass on only configurations that are applied.
func (l *Life) answer(p *peers.Peer, g *wire.Gossip) {
	if p.Gossip.GetQuestion() == 0 || l.raft != nil && l.raft.Reconfiguring() {
		return
	}
	g.Answers = p.Gossip.Question
	if l.raft != nil {
		l.tellOutsiders(g)
	}
}

func (l *Life) tellOutsiders(g *wire.Gossip) {
	g.Entering = l.raft.Entering()
	g.Leavers = l.state.Members.Leavers()
}

// lost reports whether a voter is known to have lost its data while it was one. It is then among the minority of bad disks, and
// need not be waited for. That a spare answers at its address is not enough. A server that has been removed is emptied as a
// matter of course, and it may have been the only one to know of that removal beside us, before our disk was rolled back.
func (l *Life) lost(voter *pb.Server) bool {
	standsIn := func(s *pb.Server) bool {
		return s.Id != voter.Id && s.Address == voter.Address && (s.Id == l.env.ID || l.peers.Live(s.Id))
	}
	return !l.peers.Live(voter.Id) && (l.peers.SetAside(voter.Id) || slices.ContainsFunc(l.peers.Known().Servers, standsIn))
}

// Awaited returns the names of the servers without which this one cannot vote, unless the others elect a leader.
func (l *Life) Awaited() (names []string) {
	switch b := l.recovery.bar; {
	case l.recovery.unchecked && l.Applying():
		for _, s := range l.peers.Known().Servers {
			if s.Role == pb.Voter && s.Id != l.env.ID && !l.confirmed(s.Id) {
				names = append(names, s.Name)
			}
		}
	case !l.asking() || !l.Applying():
	case b == nil:
		for _, s := range l.unheard() {
			names = append(names, s.Name)
		}
	case l.raft.End().Before(b.end):
		names = append(names, l.peers.Name(b.holder))
	}
	return names
}

// noteAwaited logs a wait that is longer than an answer takes.
func (l *Life) noteAwaited() {
	names := l.Awaited()
	if l.env.Since(l.bootedAt) < 2*timing.RestartGrace || slices.Equal(names, l.census.told) {
		return
	}
	l.census.told = names
	if len(names) > 0 {
		l.env.Note(slog.LevelWarn, "nothing vouches for this disk since the restart, so it waits for a leader or for these servers; "+
			"if they will not return, see `tenure cluster accept-risk`", "servers", names)
	}
}

// AcceptRisk has a server that is waiting settle for a bare majority, until its process ends.
func (l *Life) AcceptRisk() {
	if len(l.Awaited()) > 0 {
		l.env.Note(slog.LevelWarn, "an operator has accepted the risk that this disk is old; no longer waiting", "servers", l.Awaited())
		l.strict = false
		if l.recovery.unchecked {
			l.takePart()
		}
	}
}
