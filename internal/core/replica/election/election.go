// Package election decides who should lead. None of it bears on safety: any server may campaign or step down at any
// time, and whose votes count is settled in package consensus.
//
// A leader is judged by two questions, and never by a list of causes. Is it there? Is it getting anything done? Each
// server answers them from one record of Health for each server, by four rules:
//
//  1. It backs one server: a leader or candidate that it has not accused, or else the first in turn of those that a
//     majority could elect. Its gossip gives that one its pre-vote.
//  2. It campaigns when a majority backs it, and stands for as long as they can still vote for it.
//  3. It accuses the server that it backs, if that falls silent, resigns, keeps work waiting for too long, or cannot be given any. The
//     accused goes last in turn, everywhere, and is not backed again until the others have had a moment to come forward.
//  4. Once it has accused more often than ill servers can explain, each accusation doubles the limit that was broken. A calm
//     stretch brings it down again (backoff.go). A leader that is plainly to blame gets none of that. A majority that
//     drops out of sight and returns counts as an accusation too, if the others have none without us (sight.go).
//
// Why an election ends: suppose that a majority stays up and connected, with bounded delays, and that nothing commits.
// The one among them with the longest log could be elected, so each of them backs somebody, and every moment is charged
// to the server that it backs. So accusations go on, and the limits come to exceed the delays. From then on only an ill
// server fails its turn, and each that does goes behind that one, and waits for it to come forward. It is soon first in turn
// for all of the majority, and has time to be elected and to commit. journal/consensus/slow-servers.md has the choices.
//
// This file is the decision, and knows nothing but its arguments. elector.go gathers those, and acts on the result.
package election

import (
	"cmp"
	"maps"
	"slices"
	"time"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/membership"
	"tenure/internal/core/mono"
	"tenure/internal/core/replica/latency"
	"tenure/internal/core/timing"
	"tenure/internal/core/wire"
)

const (
	nobody = 0
	// After an accusation, those that have been accused, or are badly linked, are benched for this part of our patience.
	benchedFor = 5
	// A server whose log has filled up behind a hung store still votes, so only the length of its wait tells it from one that is slow.
	hungAfter = 10 * timing.Stall
)

// Health is all that the decision knows of a server, this one included.
type Health struct {
	ID uint64
	// Which of its processes we last heard.
	Boot uint64
	// For how long we have run without a sign of it, and how long that may be.
	Silence, Timeout time.Duration
	// It is a member that hears us. If it is also willing, its log and its disk allow it to vote for us, and that vote would count.
	InTouch, Willing bool
	// Whom another server heard, when it last said.
	Hears []uint64
	// Its run does not count.
	Unseated bool
	// It would vote for nobody just now, as when its log has hung.
	Refuses bool
	// How long its disk, and its own pauses, would keep a write waiting, and the part of that which is so only if it leads.
	Delay, StoreDelay time.Duration
	// How much of a delay its pauses could explain.
	Frozen time.Duration
	// Its disk keeps it waiting for far longer than it usually does.
	Faltering bool
	// How much longer its work may wait, because its process is saturated, or the log has a mass event.
	Saturation time.Duration
	// Its links to a majority lose large packets.
	Choked bool
	// Some callers can make no new connection to it.
	ShutsOut bool
	// A change of servers is removing it.
	Leaving bool

	Claim wire.Gossip_Claim
	Term  uint64
	// The term in which it would vote for us, or zero.
	PreVote uint64
	// It leads, and has committed an entry.
	InOffice bool
	// If it leads: it has finished all the work that it had then.
	DoneAsOf mono.Instant
	// And its oldest had waited so long, when it last said.
	Admits time.Duration
}

func (h Health) there() bool { return h.Silence <= h.Timeout }

// available reports whether a server may be backed.
func (h Health) available() bool { return h.there() && h.Claim >= wire.Gossip_ELECTABLE }

// A View is what one server knows at one moment.
type View struct {
	Now mono.Instant
	// Our own record comes first. Its claim is what Raft says, if we are a candidate or the leader.
	Servers []Health
	// The configuration by which Raft counts, and the newest heard of. A sick leader may never bring us up to that.
	Applied, Known *pb.Configuration
	// For how long a server may finish nothing, before any doubling.
	Stall time.Duration
	// Whom we have voted for in our term.
	Vote uint64
}

func (v View) self() *Health { return &v.Servers[0] }

func (v View) health(id uint64) Health {
	for i := range v.Servers {
		if v.Servers[i].ID == id {
			return v.Servers[i]
		}
	}
	return Health{ID: id, Silence: membership.Forever}
}

// majority reports whether the servers that are in touch and pass a test could decide by themselves.
func (v View) majority(test func(Health) bool) bool {
	return membership.IsQuorum(v.Applied, func(id uint64) bool {
		h := v.health(id)
		return h.InTouch && test(h)
	})
}

// A Decision is what to say in gossip, and what to do.
type Decision struct {
	Claim wire.Gossip_Claim
	// The server that we back, and the term in which we would vote for it. That is zero if it leads already.
	Backed, PreVote uint64

	Accused  uint64 // Just now, if anybody.
	Campaign uint64 // The term to stand in, or zero.
	StepDown bool
	Yield    bool // We lead, and should propose nothing.
}

// A Judge is the little that the decision remembers. The zero Judge is ready to use.
type Judge struct {
	// Each accusation gives its server a number above all the others. They are passed on in gossip, and never modified.
	turns map[uint64]uint64

	decidedAt   mono.Instant
	standsUntil mono.Instant // As a candidate, in whatever term it has.
	backed      Health       // As it was then.
	accounts    map[uint64]account
	awayAt      map[uint64]mono.Instant // When each server was last out of touch.
	lapses      lapses
	// A server is electable only once a majority has left the leader. An ill one with the longest log needs only the first
	// majority to do so, and a sound one may need all that are sound. Without a bench, two ill servers could take turns for ever.
	benchedUntil mono.Instant
	// The last accusation, or when a server was last seen to be content with a leader. Soon after it all have come forward, however
	// long the limit on silence has grown.
	followedAt mono.Instant
	// Each limit has its own, so that a run of pauses earns an idle leader no time.
	silence, idleness backoff
	// For how long we have led without a majority.
	alone time.Duration
	sight sight
}

// An account is what we hold against one server.
type account struct {
	// For how long it has kept us waiting, and how much of that we have run for and backed it.
	owed, watched time.Duration
	// The term that it was in when we accused it, or zero if we have not.
	accusedIn uint64
}

// accused reports whether we have accused a server in its present term.
func (j *Judge) accused(h Health) bool { return j.accounts[h.ID].accusedIn >= max(h.Term, 1) }

// Decide takes for how long this server has been running since the last call. Time in which it was not is held against
// nobody, since what it would have heard may be waiting to be read.
func (j *Judge) Decide(v View, ran time.Duration) Decision {
	self := v.self()
	role := self.Claim
	self.Claim = claim(v)
	accused := j.charge(v, ran)
	if accused != nobody || slices.ContainsFunc(v.Servers, func(h Health) bool { return h.InTouch && h.Claim == wire.Gossip_FOLLOWER }) {
		j.followedAt = v.Now
	}
	backed := j.choose(v)
	j.backed = backed

	d := Decision{Claim: self.Claim, Backed: backed.ID, PreVote: preVote(v, backed), Accused: accused}
	switch {
	case role == wire.Gossip_LEADER:
		d.StepDown = j.alone > timing.QuorumGrace<<j.doublings()
		d.Yield = d.PreVote != 0 || deserted(v)
	case backed.ID == self.ID:
		self.PreVote = d.PreVote
		d.Campaign = j.campaign(v)
	case j.holdsTo(v, backed) && backed.Claim == wire.Gossip_LEADER:
		d.Claim = wire.Gossip_FOLLOWER
	}
	return d
}

// deserted reports whether the others are about to elect one of themselves.
func deserted(v View) bool {
	left := func(h Health) bool { return h.ID != v.self().ID && h.Willing && h.Claim != wire.Gossip_FOLLOWER }
	return v.majority(left) && slices.ContainsFunc(v.Servers[1:], Health.available)
}

// claim is what we say of ourselves. Those that are content with a leader do not count, so a server that has lost
// sight of it disturbs nobody. A candidate has raised the term already.
func claim(v View) wire.Gossip_Claim {
	self := v.self()
	mayVote := func(h Health) bool {
		return h.Willing && (h.Claim != wire.Gossip_FOLLOWER || self.Claim == wire.Gossip_CANDIDATE)
	}
	switch {
	case self.Claim == wire.Gossip_LEADER:
		return wire.Gossip_LEADER
	case !self.Willing || !v.majority(mayVote):
		return wire.Gossip_CLAIM_UNSPECIFIED
	}
	return max(self.Claim, wire.Gossip_ELECTABLE)
}

// choose is rule 1.
func (j *Judge) choose(v View) Health {
	best := j.firstOf(v, func(h Health) bool { return !j.benched(v, h) })
	mayComeForward := func(h Health) bool { return h.there() && !h.available() && v.Known.Server(h.ID).GetRole() == pb.Voter }
	if best.ID == nobody && !slices.ContainsFunc(v.Servers, mayComeForward) { // The bench would be for nobody's sake.
		return j.firstOf(v, Health.available)
	}
	return best
}

func (j *Judge) firstOf(v View, test func(Health) bool) (best Health) {
	for _, h := range v.Servers {
		if h.available() && test(h) && (best.ID == nobody || j.compare(v, h, best) < 0) {
			best = h
		}
	}
	return best
}

func (j *Judge) benched(v View, h Health) bool {
	awaited := v.Now < min(j.benchedUntil, j.followedAt.Add(j.patience(v)/benchedFor))
	return awaited && h.Claim == wire.Gossip_ELECTABLE && (j.accounts[h.ID].accusedIn != 0 || j.badlyLinked(v, h))
}

func (j *Judge) badlyLinked(v View, h Health) bool {
	return h.Choked || h.ShutsOut || j.lapses.singleOut(v, h.ID)
}

// compare puts first the server that we would rather back.
func (j *Judge) compare(v View, a, b Health) int {
	standing := func(h Health) uint64 {
		if !j.holdsTo(v, h) {
			return 0
		}
		return 2*h.Term + uint64(h.Claim-wire.Gossip_CANDIDATE) // A leader comes before a candidate of its term.
	}
	return cmp.Or(cmp.Compare(standing(b), standing(a)), cmp.Compare(j.turns[a.ID], j.turns[b.ID]),
		falseFirst(j.badlyLinked(v, a), j.badlyLinked(v, b)), falseFirst(a.Leaving, b.Leaving), cmp.Compare(a.ID, b.ID))
}

// holdsTo reports whether a server comes before its turn. An election with slow disks would otherwise begin again
// whenever the turns changed.
func (j *Judge) holdsTo(v View, h Health) bool {
	return h.Claim >= wire.Gossip_CANDIDATE && h.Term >= v.self().Term && !j.accused(h)
}

// preVote is the first term in which we could vote for a server.
func preVote(v View, h Health) uint64 {
	own := v.self().Term
	free := own < h.Term || own == h.Term && (v.Vote == nobody || v.Vote == h.ID)
	switch {
	case h.ID == nobody, h.Claim == wire.Gossip_LEADER:
		return 0
	case h.Claim == wire.Gossip_CANDIDATE && free:
		return h.Term
	}
	return max(own, h.Term) + 1
}

// campaign is rule 2. No clock can tell a slow election from a lost one, but the voters know which it is.
func (j *Judge) campaign(v View) (term uint64) {
	self := v.self()
	backs := func(h Health) bool { return h.Willing && h.PreVote > self.Term }
	if self.Claim == wire.Gossip_CANDIDATE {
		backs = func(h Health) bool { return h.Willing && h.PreVote != 0 }
		// A split vote is tried again at once. But a voter that keeps restarting needs a new term each time.
		if v.Now < j.standsUntil || v.majority(func(h Health) bool { return backs(h) && h.PreVote <= self.Term }) {
			return 0
		}
	}
	if !v.majority(backs) {
		return 0
	}
	if self.Claim == wire.Gossip_CANDIDATE {
		j.standsUntil = v.Now.Add(j.patience(v))
	}
	for _, h := range v.Servers {
		if h.InTouch && backs(h) {
			term = max(term, h.PreVote)
		}
	}
	return term
}

// charge is rule 3.
func (j *Judge) charge(v View, ran time.Duration) (accused uint64) {
	passed := v.Now.Sub(j.decidedAt)
	j.decidedAt = v.Now
	j.alone += ran
	if v.self().Claim != wire.Gossip_LEADER || v.majority(func(Health) bool { return true }) {
		j.alone = 0
	}
	j.noteAbsent(v)
	if j.sight.regained(v) && v.wantsLongerTimeout() {
		j.silence.strike(Health{}, v.Applied)
	}
	j.lapses.note(v)
	backed := v.health(j.backed.ID)
	limit := j.limit(v, backed)
	if j.backed.ID != nobody && limit != membership.Forever {
		j.debit(backed, passed, ran)
	}
	for _, h := range v.Servers {
		j.credit(v, h)
	}
	if j.backed.ID == nobody || limit == membership.Forever { // Without a majority in sight, the fault may be ours.
		return nobody
	}
	// A leader that has restarted or stepped down is as good as gone. One that hands over enters a later term.
	resigned := j.backed.Claim == wire.Gossip_LEADER && backed.Claim < wire.Gossip_CANDIDATE && backed.Term == j.backed.Term
	switch {
	case backed.Silence == membership.Forever: // A closed connection is no sign that a limit was too short.
	case !backed.there():
		j.silence.strike(j.backed, v.Applied)
	case j.sitting(backed) && j.turnsWorkAway(v, backed):
	case resigned, j.overdue(v, backed, limit):
		if !v.toBlame(backed, j.disksFor(v, backed)) {
			j.idleness.strike(j.backed, v.Applied)
		}
	default:
		j.relax(v, backed, ran)
		return nobody
	}
	j.accuse(v, backed)
	return backed.ID
}

func (j *Judge) noteAbsent(v View) {
	if j.awayAt == nil {
		j.awayAt = map[uint64]mono.Instant{}
	}
	for _, h := range v.Servers {
		if !h.InTouch || h.Unseated {
			j.awayAt[h.ID] = v.Now
		}
	}
}

func (j *Judge) sitting(h Health) bool { return h.Claim == wire.Gossip_LEADER && !j.accused(h) }

func (j *Judge) overdue(v View, h Health, limit time.Duration) bool {
	if j.sitting(h) && h.Silence > limit { // Saturation explains work that waits, but not so long a silence.
		return true
	}
	// What a leader admits needs watching only for long enough to know that it was not waiting for us. A server that runs in slices
	// would otherwise accuse long after the rest, and until it had, only ill servers could come forward.
	// But the disk that it was waiting for must have had its time.
	watch := v.Stall
	if j.sitting(h) && h.Admits > limit+h.Saturation {
		watch = min(watch, watch/4+j.disksFor(v, h))
	}
	if a := j.accounts[h.ID]; a.owed <= limit+h.Saturation || a.watched <= watch {
		return false
	}
	// To accuse the only one that could lead would double the limit for nothing. But rivals to a leader come
	// forward only once it is accused.
	return j.sitting(h) || slices.ContainsFunc(v.Servers, func(rival Health) bool { return rival.ID != h.ID && rival.available() })
}

// turnsWorkAway reports whether a leader has no work waiting only because none that is large can reach it. Nothing bounds how
// often that would be held against it, so there must be a better server that has yet to fail.
func (j *Judge) turnsWorkAway(v View, h Health) bool {
	return h.InOffice && h.Choked && v.hasWideVoter(func(id uint64) bool { return j.accounts[id].accusedIn == 0 })
}

func (v View) hasWideVoter(test func(id uint64) bool) bool {
	return slices.ContainsFunc(v.Servers, func(h Health) bool {
		return h.InTouch && !h.Choked && v.Applied.Server(h.ID).GetRole() == pb.Voter && test(h.ID)
	})
}

// doublings is for the limit on silence, which follows the other a little. A candidate may be failing only because a voter seems to come and go.
func (j *Judge) doublings() int {
	return max(j.silence.doublings(), min(j.idleness.doublings(), maxFollowed))
}

func (j *Judge) patience(v View) time.Duration { return v.Stall << j.idleness.doublings() }

// bare reports whether every server that is left is needed. Those that are away are then all the minority that may be ill. So a leader
// that is late is most likely sound, and has only its predecessor's backlog, on links that may be longer.
func (v View) bare() bool {
	there := func(id uint64) bool { return v.health(id).there() }
	return !slices.ContainsFunc(membership.Deciders(v.Applied), func(set []*pb.Server) bool { return membership.Margin(there, set) > 0 })
}

// limit is for how long a server may finish nothing.
func (j *Judge) limit(v View, h Health) time.Duration {
	disks := j.disksFor(v, h)
	switch {
	case disks == membership.Forever:
		return membership.Forever
	case v.toBlame(h, disks):
		return v.Stall + disks
	case v.bare():
		return max(j.patience(v), 2*v.Stall) + disks
	}
	return j.patience(v) + disks
}

// toBlame reports whether a leader is plainly worse than others would be. It then gets no doublings, which are for delays that nobody
// can explain. It must be in office, so that the argument for an election's end stands.
func (v View) toBlame(h Health, disks time.Duration) bool {
	return h.InOffice && (max(h.Delay, h.Silence)-v.Stall > disks || h.Choked && v.hasWideVoter(func(uint64) bool { return true }))
}

// disksFor allows for the quickest majority that we know of, so when all disks are slow alike, nobody is accused for that. A quick disk
// that no entry reaches is of no use to a sound leader. That may be so of one that has just failed to lead, or has only just come into
// touch, and so those count as no quicker than the slowest follower's log. One that has hung would earn a leader time without end.
func (j *Judge) disksFor(v View, leader Health) time.Duration {
	var slowest time.Duration
	for _, h := range v.Servers {
		if h.InTouch && !h.Refuses && h.Delay < hungAfter && h.ID != leader.ID && v.Known.Server(h.ID).GetRole() == pb.Voter {
			slowest = max(slowest, h.excuses(leader)-h.StoreDelay)
		}
	}
	quickest := func(withChoked bool) time.Duration {
		return membership.QuorumWait(v.Known, func(id uint64) time.Duration {
			switch h := v.health(id); {
			case !h.InTouch, h.Choked && !withChoked:
				return membership.Forever
			case id != leader.ID && (j.accounts[id].accusedIn != 0 || v.Now.Sub(j.awayAt[id]) <= v.Stall):
				return max(h.excuses(leader), slowest)
			default:
				return h.excuses(leader)
			}
		})
	}
	delay := quickest(leader.Choked)
	if delay == membership.Forever {
		delay = quickest(true)
	}
	if delay == membership.Forever {
		return membership.Forever
	}
	return latency.SlowerBy * delay
}

// excuses is how much of a leader's wait a server may be the cause of. Pauses are no part of its Delay until they have long recurred,
// and are meanwhile allowed for with no margin.
func (h Health) excuses(leader Health) time.Duration {
	switch {
	case leader.InOffice && leader.Faltering: // It is waiting for its own disk, and not for anybody to wake.
		return max(0, h.Delay-h.Frozen)
	case leader.Silence > timing.Stall, leader.InOffice && leader.Delay > timing.Stall: // It may be lost, or its disk hung.
		return h.Delay
	}
	return max(h.Delay, h.Frozen/latency.SlowerBy)
}

// debit charges the server that we back for the time that has passed. To have gathered its pre-votes is progress.
func (j *Judge) debit(h Health, passed, ran time.Duration) {
	a := j.accounts[h.ID]
	if j.backed.Claim == wire.Gossip_ELECTABLE && h.Claim == wire.Gossip_CANDIDATE {
		a.owed = 0
	}
	a.owed += passed
	a.watched += ran
	j.enter(h.ID, a)
}

// credit takes a leader's word for how long its oldest work has waited. All hear the same figure, and so accuse together.
func (j *Judge) credit(v View, h Health) {
	if h.Claim != wire.Gossip_LEADER || !h.there() {
		return
	}
	a := j.accounts[h.ID]
	waited := v.Now.Sub(h.DoneAsOf)
	a.watched = min(a.watched, waited)
	a.owed = min(a.owed, waited)
	if j.sitting(h) { // Otherwise it has answered for that wait already.
		a.owed = waited
	}
	if waited < j.limit(v, h)/2 && !j.turnsWorkAway(v, h) {
		a.accusedIn = 0
	}
	j.enter(h.ID, a)
}

func (j *Judge) accuse(v View, h Health) {
	patience := j.patience(v)
	switch { // What other leaders have taught us must not delay this one's successor.
	case v.toBlame(h, j.disksFor(v, h)):
		patience = v.Stall
	case !h.there():
		patience = v.Stall << j.doublings()
	}
	j.benchedUntil = v.Now.Add(patience / benchedFor)
	id := h.ID
	j.enter(id, account{accusedIn: max(h.Term, 1)})
	last := uint64(0)
	for other, turn := range j.turns {
		if other != id {
			last = max(last, turn)
		}
	}
	j.Hear(id, last+1)
}

// relax goes by leaders alone. The calm of each adds to the last one's, or a run of failed hand-overs would double the limits without end.
func (j *Judge) relax(v View, backed Health, ran time.Duration) {
	if !j.sitting(backed) {
		return
	}
	silence := backed.Silence
	if backed.ID == v.self().ID {
		silence = membership.QuorumWait(v.Applied, func(id uint64) time.Duration { return v.health(id).Silence })
	}
	j.silence.relax(silence, backed.Timeout, ran, v.Stall)
	if backed.InOffice && !slices.ContainsFunc(v.Servers, func(h Health) bool { return h.Choked }) {
		j.idleness.widen()
	}
	if j.idleness.relax(j.accounts[backed.ID].owed, j.patience(v), ran, v.Stall) {
		maps.DeleteFunc(j.accounts, func(id uint64, _ account) bool { return id != backed.ID })
	}
}

func (j *Judge) enter(id uint64, a account) {
	if j.accounts == nil {
		j.accounts = map[uint64]account{}
	}
	j.accounts[id] = a
}

// Hear takes a server's place in turn, as another server has it.
func (j *Judge) Hear(id, turn uint64) {
	if turn > j.turns[id] {
		turns := map[uint64]uint64{}
		maps.Copy(turns, j.turns)
		turns[id] = turn
		j.turns = turns
	}
}

// Forget drops a server that has gone from the turns.
func (j *Judge) Forget(id uint64) {
	j.turns = maps.Clone(j.turns)
	delete(j.turns, id)
	delete(j.awayAt, id)
	delete(j.lapses, id)
}

func falseFirst(a, b bool) int {
	switch {
	case a == b:
		return 0
	case b:
		return -1
	}
	return 1
}
