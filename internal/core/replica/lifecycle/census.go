package lifecycle

import (
	"cmp"
	"log/slog"
	"maps"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"google.golang.org/protobuf/proto"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/membership"
	"tenure/internal/core/mono"
	"tenure/internal/core/replica/latency"
	"tenure/internal/core/replica/peers"
	"tenure/internal/core/timing"
	"tenure/internal/core/wire"
)

// This file opens, answers and closes a census. membership/census.go says why that is safe, whenever it is done.
//
// A census belongs to nobody. Every server that has answered passes on all the answers that it knows, and each closes it for itself.
// So the one that opened it may die, and the election that follows is an ordinary one.

// An opening is what a server goes by in deciding to open a census.
type opening struct {
	adrift      bool         // It knows of no leader in office that has not failed.
	adriftSince mono.Instant // Since when that has been so, while a voter has had no seat.
	ledIn       uint64       // The last term in which it has known a leader.
	prolonged   bool         // A leader's election has begun that time again.
	wanted      bool         // It has given up on the runs that count.
	dueSince    mono.Instant // Since when enough servers have, and a census could have closed.
	attempts    int          // How many it has answered since one last closed.
	closed      int          // How many have closed since it last had a seat and a leader.
	ledByCensus bool         // One of those has made it leader.

	lastSeat   *wire.EntryID // The last SEAT in its log...
	lastSeatAt mono.Instant  // ...and since when it has known of that.
}

// Rival censuses end each other's runs. So servers take turns to open one, and the turns get longer until they fit the network.
const (
	openingTurn  = 2 * timing.Gossip
	maxDoublings = 6
)

// SetAdrift takes the election's word.
func (l *Life) SetAdrift(adrift bool) { l.opening.adrift = adrift }

// hearCensus takes any that gossip has.
func (l *Life) hearCensus(g *wire.Gossip) {
	s, heard := &l.standing, g.Census
	asked, isAsked := heard.GetAsked()[l.env.ID]
	switch ours := heard.GetAnswers()[l.env.ID]; {
	case !isAsked, l.state != nil && membership.Census{Census: heard}.Over(l.state.Members):
	case l.seated() && asked == l.env.Run && (!slices.Contains(g.Hears, l.env.ID) || l.peers.Thawing() && l.disks.OwnPause() == 0):
		// It was sent while we were frozen, and may have been over for long. If not it will come again.
	case asked == l.env.Run && l.seated() && l.overElsewhere(heard):
		// To answer would only cost us the seat.
	case asked == l.env.Run:
		s.question = heard
		l.resigned() // At once, or a leader would seat the runs that have answered, in an entry that the census does not know.
	case s.census.Census == nil && ours != nil && ours.Run == l.env.Run: // The process has restarted since it answered.
		s.census.Census = heard
	case maps.Equal(s.census.GetAsked(), heard.Asked) && proto.Equal(s.census.Basis, heard.Basis): // Several may open the same one.
		l.addAnswers(heard, s.census.Answers)
	}
}

// recallCensus takes the one that was saved with the identity. Runs are drawn at random, so no old disk has an answer that names ours.
func (l *Life) recallCensus(saved []byte) {
	c := &wire.Census{}
	if err := proto.Unmarshal(saved, c); err != nil || l.answered().Census != nil {
		return
	}
	if ours := c.Answers[l.env.ID]; ours != nil && ours.Run == l.env.Run {
		l.standing.census.Census = c
	}
}

// overElsewhere reports whether a run that has answered a census no longer passes any on, as when it has applied the SEAT that followed.
// One that has applied nothing since its answer may only have restarted its process.
func (l *Life) overElsewhere(c *wire.Census) bool {
	return slices.ContainsFunc(l.peers.All(), func(p *peers.Peer) bool {
		answer := c.Answers[p.ID]
		return answer != nil && l.peers.InTouch(p.ID) && p.Gossip.Run == answer.Run && p.Gossip.Census == nil && answer.End.Before(p.Gossip.Applied)
	})
}

// addAnswers makes a new value, since the one before may be in gossip.
func (l *Life) addAnswers(census *wire.Census, more map[uint64]*wire.CensusAnswer) {
	answers := map[uint64]*wire.CensusAnswer{}
	maps.Copy(answers, census.Answers)
	maps.Copy(answers, more)
	if len(answers) > len(l.standing.census.GetAnswers()) {
		l.standing.census.Census = &wire.Census{Asked: census.Asked, Eldest: census.Eldest, Basis: census.Basis, Answers: answers}
	}
}

// answer ends the run. Whoever opened the census has ended its own, so to hold back could only leave both kinds short of a majority.
func (l *Life) answer() {
	question, answer := l.standing.question, &wire.CensusAnswer{Old: l.standing.old, Moved: l.moved()}
	l.speakForForebears(question, answer)
	if l.raft != nil {
		answer.Term = l.raft.Status().GetTerm()
		answer.End = l.raft.End()
		answer.Abandoned = l.raft.Abandoned()
	}
	for _, p := range l.peers.All() { // If an operator has vouched for us wrongly, these may know of a term that we have forgotten.
		if !l.peers.Removed(p) {
			answer.Term = max(answer.Term, p.Gossip.GetTerm())
		}
	}
	l.beginRun()
	answer.Run = l.env.Run
	l.addAnswers(question, map[uint64]*wire.CensusAnswer{l.env.ID: answer})
	l.opening.dueSince = mono.Never
	l.opening.attempts++
	l.save()
	l.env.Note(slog.LevelInfo, "answered a census", "asked", len(question.Asked))
}

// answered returns the census whose answer began this run, if any, whether or not it is over.
func (l *Life) answered() membership.Census { return cmp.Or(l.standing.census, l.standing.over) }

// forebears are of no use to a run that has the seat itself.
func (l *Life) forebears() []uint64 {
	if l.raft == nil || l.answered().Census == nil || l.seated() {
		return nil
	}
	return l.answered().Forebears(l.raft.Outlook(), l.env.ID)
}

// speakForForebears never gives them without the doubts that they have left us.
func (l *Life) speakForForebears(question *wire.Census, answer *wire.CensusAnswer) {
	if answer.Forebears = l.forebears(); answer.Forebears != nil {
		answer.Doubted = l.answered().Doubted(membership.Census{Census: question}, l.env.ID)
	}
}

func (l *Life) closeCensus() {
	switch c := l.standing.census; {
	case c.Over(l.state.Members):
		l.standing.over = l.answered()
		l.standing.census = membership.Census{}
	case l.raft.ByCensus():
		l.raft.CountBy(c, l.vouched(c))
	case l.closes(c):
		l.raft.CountBy(c, l.vouched(c))
		l.opening.attempts = 0
		l.opening.closed++
		l.opening.adriftSince = mono.Never
		l.opening.wanted = false
		l.peers.GossipNow()
		l.env.Note(slog.LevelInfo, "closed a census", "answers", len(c.Answers))
	}
}

func (l *Life) closes(c membership.Census) bool {
	vouched := l.vouched(c)
	hearsay := func(id uint64) membership.Hearsay {
		return membership.Hearsay{Lost: l.peers.SetAside(id) && !l.lacksAside(id), Vouched: vouched[id], Ahead: l.lacks(l.peers.Get(id).Gossip.GetApplied())}
	}
	return !l.raft.Reconfiguring() && c.Closes(l.raft.Outlook(), l.raft.End(), hearsay)
}

// openCensus asks only if the answers would be enough for this very server. A seated run that has answered in vain has lost its seat.
func (l *Life) openCensus() {
	o := &l.opening
	if l.standing.question != nil || !l.censusNeeded() {
		o.dueSince = mono.Never
		return
	}
	expected := l.expectedCensus()
	if l.hasAsked(expected) || !l.closes(expected) {
		o.dueSince = mono.Never
		return
	}
	if o.ledByCensus && l.raft.Leads() { // Nobody would vote for the rival meanwhile.
		l.raft.Resign()
	}
	o.dueSince = min(o.dueSince, l.env.Now)
	if l.env.Since(o.dueSince) >= l.turnToOpen(expected) {
		l.standing.question = &wire.Census{Asked: expected.Asked, Eldest: expected.Eldest, Basis: expected.Basis}
	}
}

// weighCensus decides whether this server wants one. A census ends any election and any leader's term. So while the runs that count
// are a majority, they get the time that their disks need to elect a leader and to commit a seat.
func (l *Life) weighCensus() {
	o, wanted := &l.opening, false
	o.ledByCensus = o.ledByCensus || l.raft.Leads() && l.raft.ByCensus()
	if last := l.raft.Outlook().Logged.Seated; o.lastSeat.Before(last) {
		o.lastSeat, o.lastSeatAt = last, l.env.Now
	}
	knowsBetter := func(p *peers.Peer) bool {
		applied := p.Gossip.GetApplied()
		lacked := applied.GetIndex() > l.raft.Last() || l.raft.End().Before(applied) // A deposed leader's log may be as long.
		return lacked && (l.deniesSeat(p) || p.Gossip.WantsCensus && l.peers.InTouch(p.ID))
	}
	seatWanted := l.SeatWanted() || o.adrift && slices.ContainsFunc(l.peers.All(), knowsBetter)
	l.timeDrift(seatWanted && o.adrift)
	if seatWanted {
		switch delay := l.countedDelay(); {
		case delay == membership.Forever:
			wanted = o.adrift || l.raft.Leads()
		case o.adrift:
			wanted = l.env.Since(o.adriftSince) >= (openingTurn+2*latency.SlowerBy*delay)<<min(o.closed, maxDoublings)
		}
	}
	if wanted != o.wanted {
		o.wanted = wanted
		l.peers.GossipNow()
	}
}

// timeDrift begins the time again when a leader is elected. A census that crossed its SEAT would leave nobody a seat.
// It does so only once, so leaders that fail cannot put a census off for ever.
func (l *Life) timeDrift(goesOn bool) {
	o, role := &l.opening, l.raft.Role()
	elected := role.Leader != raft.None && role.Term > o.ledIn
	if elected {
		o.ledIn = role.Term
	}
	switch {
	case !goesOn:
		o.adriftSince = mono.Never
		o.prolonged = false
	case elected && !o.prolonged:
		o.adriftSince = l.env.Now
		o.prolonged = true
	default:
		o.adriftSince = min(o.adriftSince, l.env.Now)
	}
}

// countedDelay is how long the quickest majority of the runs that count keeps a write waiting.
func (l *Life) countedDelay() time.Duration {
	return membership.QuorumWait(l.peers.Applied(), func(id uint64) time.Duration {
		hung := id == l.env.ID && l.disks.Stuck() || l.peers.Get(id).Gossip.GetRefuses()
		if hung || !l.peers.InTouch(id) || !l.raft.Counts(id) {
			return membership.Forever
		}
		return l.disks.UsualSync(id)
	})
}

// censusNeeded reports whether we want one, and either lead or have a majority that does.
func (l *Life) censusNeeded() bool {
	if !l.opening.wanted || l.raft.Outlook().Logged.Config().Number < l.peers.Known().Number || l.peers.JustWoken() {
		return false
	}
	if l.peers.Applied().Server(l.env.ID).GetRole() != pb.Voter { // Only voters have turns.
		return false
	}
	wants := func(id uint64) bool { // A wish from before a SEAT may be for the very census that led to it.
		p := l.peers.Get(id)
		return id == l.env.ID || l.peers.InTouch(id) && p.Gossip.GetWantsCensus() && p.GossipAt > l.opening.lastSeatAt
	}
	return membership.IsQuorum(l.peers.Applied(), wants) || l.raft.Leads()
}

// turnToOpen orders the servers by log and by id. After one attempt, the first turn is for answers that are on their way.
// If a census has closed and a voter will not vote for us, or we have led by it and seated nobody, that turn is for a rival's election,
// which we would otherwise undo each time.
func (l *Life) turnToOpen(expected membership.Census) (wait time.Duration) {
	refuses := func(p *peers.Peer) bool {
		return l.peers.InTouch(p.ID) && p.Gossip.GetRefuses() && l.peers.Applied().Server(p.ID).GetRole() == pb.Voter
	}
	refused := l.opening.closed > 0 && slices.ContainsFunc(l.peers.All(), refuses) || l.opening.ledByCensus
	if l.opening.attempts > 0 || refused {
		// Servers that hear different voters may each take the same turn for theirs, so each has its own moment within it.
		servers := l.peers.Applied().Servers
		place := max(0, slices.Index(servers, l.peers.Applied().Server(l.env.ID)))
		wait = openingTurn + openingTurn*time.Duration(place)/time.Duration(len(servers))
	}
	end := l.raft.End()
	for id, a := range expected.Answers {
		if l.peers.Applied().Server(id).GetRole() == pb.Voter && (end.Before(a.End) || id < l.env.ID && !a.End.Before(end)) {
			wait += openingTurn
		}
	}
	doublings := l.opening.attempts
	if l.awaitedForOurLog() {
		doublings = 0
	}
	if refused { // On a slow network an election takes more than one turn.
		doublings = max(doublings, l.opening.closed-1)
	}
	return wait << min(doublings, maxDoublings)
}

// awaitedForOurLog reports whether a server that has answered our census accepts the risk, and lacks entries that we cannot pass on to it.
// It votes for nobody who lacks them too, so there is no rival's election to back off for.
func (l *Life) awaitedForOurLog() bool {
	c := l.standing.census
	return c.GetAnswers()[l.env.ID] != nil && !l.raft.ByCensus() && slices.ContainsFunc(l.peers.All(), func(p *peers.Peer) bool {
		g := p.Gossip
		return l.peers.InTouch(p.ID) && g.AcceptsRisk && g.LogEnd != nil && c.GetAnswers()[p.ID].GetRun() == g.Run && c.Exceeds(l.env.ID, g.LogEnd) && !l.raft.MayExtend(g.LogEnd)
	})
}

// expectedCensus is the one that we would open, with the answers that gossip leads us to expect.
func (l *Life) expectedCensus() membership.Census {
	c := &wire.Census{Asked: map[uint64]uint64{l.env.ID: l.env.Run}, Eldest: map[uint64]uint64{}, Basis: l.raft.Outlook().Basis()}
	c.Answers = map[uint64]*wire.CensusAnswer{l.env.ID: {Run: l.env.Run, End: l.raft.End(), Old: l.standing.old, Moved: l.moved(), Forebears: l.forebears()}}
	for _, s := range l.peers.Applied().Servers {
		if g := l.peers.Get(s.Id).Gossip; s.Id != l.env.ID && l.couldAnswer(s.Id) {
			c.Asked[s.Id] = g.Run
			c.Answers[s.Id] = &wire.CensusAnswer{Run: g.Run, End: g.LogEnd, Old: g.Old, Moved: g.Moved, Forebears: g.Forebears}
		} else if s.Id != l.env.ID { // It may return, and make up for one that dies before it has answered.
			c.Asked[s.Id] = l.raft.Outlook().Seat(s.Id)
		}
	}
	for id, answer := range c.Answers {
		if len(answer.Forebears) > 0 {
			c.Eldest[id] = answer.Forebears[0]
		}
	}
	l.speakForForebears(c, c.Answers[l.env.ID])
	return membership.Census{Census: c}
}

func (l *Life) couldAnswer(id uint64) bool {
	if l.peers.Get(id).Belated() { // Continued runs would take a run that has ended for a copy, and doubt the seated one.
		return false
	}
	if g := l.peers.Get(id).Gossip; g.GetHeardBoot() != l.env.Boot && g.GetRun() != l.raft.Outlook().Seat(id) { // It may be from before our own restart.
		return false
	}
	retired := l.peers.Get(id).Gossip.GetStage() == pb.Description_RETIRED
	return l.peers.Linked(l.env.ID, id) && l.peers.Silence(id) <= l.peers.Timeout(id) && !l.peers.Outdated(id) && !retired
}

// hasAsked reports whether the census that we have answered has asked all that would answer another, or has had their answers.
func (l *Life) hasAsked(another membership.Census) bool {
	c := l.standing.census
	overtaken := c.Over(l.raft.Outlook().Logged) // By a SEAT, which may have left out a run that had answered.
	if overtaken && !l.raft.Counts(l.env.ID) {
		return false
	}
	for id := range another.Answers {
		if l.raft.Outlook().Logged.Config().Server(id).GetRole() == pb.Learner { // No census is worth repeating for it.
			continue
		}
		if overtaken && l.raft.ByCensus() && !l.raft.Counts(id) {
			return false
		}
		run := another.Asked[id]
		latest, asked := c.GetAsked()[id]
		if answer := c.GetAnswers()[id]; !asked || run != latest && (answer == nil || run != answer.Run) {
			return false
		}
	}
	return true
}

// lacksAside reports whether a server may have set aside a committed entry that our log lacks. If no answer has it, another disk is old.
// Damaged data may have any such entry, unless its seat has been vacated since.
// The entry's term may be higher than is said, if only the identity knew of it.
func (l *Life) lacksAside(id uint64) bool {
	end, committed := l.raft.End(), l.peers.CommittedAside(id)
	damaged := l.peers.SetAside(id) && !l.peers.WholeAside(id) && l.raft.Outlook().Seat(id) != membership.Vacant
	return damaged || end.Before(committed) || end.GetIndex() < committed.Index
}

// excused reports whether a server is known to have no data that it could speak for.
func (l *Life) excused(id uint64) bool {
	return l.peers.SetAside(id) || l.raft.Outlook().Seat(id) == membership.Vacant
}
