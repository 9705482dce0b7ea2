package world

import (
	"bytes"
	"maps"
	"slices"
	"sort"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/membership"
	"tenure/internal/core/replica"
	"tenure/internal/core/state"
	"tenure/internal/core/wire"
)

// The promises, as a Violation names them.
const (
	oneLeader      = "one leader a term"
	completeLeader = "a leader holds all that is committed"
	oneValue       = "one value an index"
	oneState       = "one state an index"
	durable        = "on disk on every majority"
	oneSequence    = "one sequence of configurations"
	caughtUp       = "no vote before catching up"
	honestDisk     = "an honest server keeps its place"
	answered       = "one answer within 2 s"
)

// A newcomer gets its vote only when it has stored all that was committed this long before. The leader
// allows it half a second, and learns of its progress late.
const maxNewcomerLag = time.Second

// A Phase is how far a reshape has got. It is finer than a Change's, because the moments at which a
// configuration entry is in a log and not yet committed are the dangerous ones.
type Phase int

const (
	Settled Phase = iota
	Beginning
	CatchingUp
	Cancelling
	Entering
	Joint
	HandingOver
	Leaving
	Left // The last barrier has not committed.
	Phases
)

func (p Phase) String() string {
	return [Phases]string{"settled", "beginning", "catching up", "cancelling", "entering", "joint", "handing over", "leaving", "left"}[p]
}

// A Ledger is what has truly happened to the log. An entry is committed from the moment that any server
// applies it, which is before anyone can be told of it.
type Ledger struct {
	upkeep upkeep
	world  *World
	disks  map[uint64][]*Disk // Every disk that has been under each id.

	leaders     map[uint64]election // By term.
	lastLedTerm uint64
	written     map[position]*raftpb.Entry
	committed   []commitment      // By index.
	digests     map[uint64]uint64 // Of the state, by index.
	stores      map[uint64]uint64 // The highest index that each id has stored.
	revision    uint64
	fork        fork

	configurations []*pb.Configuration // In order.
	members        membership.State
	seatedAt       map[uint64]uint64 // The entry that last changed each server's seat.
	phase          Phase
}

type position struct{ index, term uint64 }

type commitment struct {
	term   uint64
	at     Time
	by     uint64 // The term in which it was committed, or a later one.
	config *pb.Configuration
}

type election struct {
	winner *host
	end    position // Of its log at the time.
}

func newLedger(w *World) Ledger {
	return Ledger{
		world: w, disks: map[uint64][]*Disk{}, leaders: map[uint64]election{}, written: map[position]*raftpb.Entry{},
		digests: map[uint64]uint64{}, stores: map[uint64]uint64{}, upkeep: upkeep{knew: map[uint64]uint32{}, heardAt: map[[2]uint64]Time{}},
	}
}

func (l *Ledger) found(first *pb.Configuration) {
	l.committed, l.configurations = []commitment{{}, {term: 1}}, []*pb.Configuration{first}
	l.members, l.seatedAt = membership.Founded(first), map[uint64]uint64{}
}

// Committed is the index of the last entry committed.
func (l *Ledger) Committed() uint64 { return uint64(len(l.committed) - 1) }

// Config is the last configuration committed.
func (l *Ledger) Config() *pb.Configuration { return l.configurations[len(l.configurations)-1] }

// ConfigurationsSince returns those committed, from a number on.
func (l *Ledger) ConfigurationsSince(number uint64) []*pb.Configuration {
	return l.configurations[sort.Search(len(l.configurations), func(i int) bool { return l.configurations[i].Number >= number }):]
}

// Changes returns the recent changes as last committed, oldest first.
func (l *Ledger) Changes() []*pb.Change { return l.members.GetChanges() }

// Change returns the change in flight, or nil.
func (l *Ledger) Change() *pb.Change {
	if n := len(l.members.GetChanges()); n > 0 && l.members.GetChanges()[n-1].InFlight() {
		return l.members.GetChanges()[n-1]
	}
	return nil
}

func (l *Ledger) Phase() Phase { return l.phase }

func (l *Ledger) enter(phase Phase, s *Server) {
	if l.phase != phase {
		l.phase = phase
		l.announce(s)
	}
}

func (l *Ledger) announce(s *Server) {
	if l.world.OnPhase != nil {
		l.world.OnPhase(l.phase, s)
	}
}

// observe checks a replica's effects before they are carried out.
func (l *Ledger) observe(h *host, fx *replica.Effects) {
	if l.world.forked {
		return
	}
	if term := h.replica.InOffice(); term != 0 {
		l.leads(h, term)
	}
	// Updates first: a leader proposes the next step in the flush that applies the last.
	for _, u := range fx.Updates {
		l.applied(h, u)
	}
	for _, a := range fx.Appends {
		for _, e := range a.Entries {
			l.appended(h, e)
		}
	}
	if term := h.replica.Won(); term != 0 { // A second winner's first entry is the same as the first's, so it does not show above.
		l.leads(h, term)
	}
	l.checkNobodyParts(h, fx)
	if identity := fx.Identity; identity != nil {
		l.known(h, identity.Configuration)
		if identity.Retired && l.needs(identity.Id) && !l.fork.lost[identity.Id] {
			l.world.Violate(honestDisk, "%s has retired while it is still needed", h)
		}
	}
}

// leads holds a term to one replica: a server that won it again after a restart would be a second leader.
func (l *Ledger) leads(h *host, term uint64) {
	if term < l.fork.epoch {
		return
	}
	if first := l.leaders[term].winner; first == nil {
		l.elected(h, term)
	} else if first != h {
		l.world.violateUnless([]act{{voted, term}}, oneLeader, "%s leads term %d, as %s did", h, term, first.Name)
	}
}

func (l *Ledger) elected(h *host, term uint64) {
	l.leaders[term] = election{h, h.disk.promises().end}
	if spec := l.world.spec; spec != nil && term > l.lastLedTerm {
		spec.Elected(h.startedAt)
	}
	l.lastLedTerm = max(l.lastLedTerm, term)
	index := l.Committed()
	for index > 0 && l.committed[index].by >= term {
		index--
	}
	l.checkComplete(term, index)
	l.announce(h.Server)
}

// ledBetween returns the terms that have had a leader, after one and through another.
func (l *Ledger) ledBetween(after, through uint64) []uint64 {
	if after >= through {
		return nil
	}
	return slices.DeleteFunc(slices.Sorted(maps.Keys(l.leaders)), func(term uint64) bool { return term <= after || term > through })
}

// checkComplete requires that a term's leader was elected with an entry that an earlier term commits, be that before
// or afterwards. This is Raft's leader completeness, and so the first thing that a forgetful disk breaks.
func (l *Ledger) checkComplete(term, index uint64) {
	leader, entry := l.leaders[term], l.committed[index]
	if leader.winner != nil && leader.end.before(position{index, entry.term}) {
		l.world.violateUnless([]act{{voted, term}, {followed, entry.by}}, completeLeader,
			"%s was elected in term %d without entry %d, which term %d commits", leader.winner, term, index, entry.by)
	}
}

// appended takes the first server to write an entry for its author.
func (l *Ledger) appended(h *host, e *raftpb.Entry) {
	at := position{e.GetIndex(), e.GetTerm()}
	if at.term < l.fork.epoch {
		return
	}
	if first := l.written[at]; first != nil {
		if first.GetType() != e.GetType() || !bytes.Equal(first.Data, e.Data) {
			l.world.Violate(oneValue, "%s writes a second entry %d of term %d", h, at.index, at.term)
		}
		return
	}
	l.written[at] = e
	l.leads(h, at.term)
	l.checkAuthor(h, e)
	if e.GetType() == raftpb.EntryConfChangeV2 {
		l.proposed(h, e)
	}
}

func (l *Ledger) proposed(h *host, e *raftpb.Entry) {
	var change raftpb.ConfChangeV2
	var step wire.Step
	if proto.Unmarshal(e.Data, &change) != nil || proto.Unmarshal(change.Context, &step) != nil || step.Config != l.Config().Number {
		return // A deposed leader's, which will never commit.
	}
	l.checkUnasked(h, &step)
	switch step.Kind {
	case wire.Step_BEGIN, wire.Step_RETARGET:
		l.enter(Beginning, h.Server)
	case wire.Step_CANCEL:
		l.enter(Cancelling, h.Server)
	case wire.Step_ENTER:
		l.checkNewcomers(h, e.GetTerm())
		l.enter(Entering, h.Server)
	case wire.Step_LEAVE:
		l.enter(Leaving, h.Server)
	}
}

func (l *Ledger) checkNewcomers(leader *host, term uint64) {
	// The leader cannot have watched while it was paused, nor can it know what a later one has committed.
	since := leader.runningTime() - maxNewcomerLag - 4*(l.slowestVoter()+l.world.frozen)
	due := sort.Search(len(l.committed), func(i int) bool { return l.committed[i].at > since || l.committed[i].term > term })
	for _, s := range l.Config().Servers {
		if s.Joining && l.stores[s.Id] < uint64(max(due-1, 1)) {
			l.world.Violate(caughtUp, "%s proposes a vote for %s, which has stored %d of %d entries", leader, s.Name, l.stores[s.Id], l.Committed())
		}
	}
}

// slowestVoter leaves out the newcomers, whose own disks must earn them nothing.
func (l *Ledger) slowestVoter() (slowest time.Duration) {
	old, _ := Voters(l.Config())
	for _, s := range old {
		slowest = max(slowest, l.world.serverAt(s.Address).slowest)
	}
	return slowest
}

func (l *Ledger) applied(h *host, u *state.Update) {
	last := u.Head.Applied
	switch {
	case last.Term < l.fork.epoch:
	case h.disk.term(last.Index) != last.Term:
		l.world.Violate(durable, "%s applies entry %d before it is in its own log", h, last.Index)
	case l.committed[min(last.Index, l.Committed())].term != h.disk.term(min(last.Index, l.Committed())):
		l.diverges(h, min(last.Index, l.Committed()))
	case last.Index > l.Committed():
		for index := l.Committed() + 1; index <= last.Index; index++ {
			l.commit(h, h.disk.Entry(index), u.Membership)
		}
		l.advance(h, u)
	}
	if m := u.Membership; m != nil {
		l.known(h, m.Configurations[len(m.Configurations)-1])
	}
}

// diverges takes a server that has committed an entry where a later term has committed another.
func (l *Ledger) diverges(h *host, index uint64) {
	causes := []act{{followed, h.latestTerm}}
	for term := max(h.latestTerm+1, l.Config().Epoch); term <= l.committed[index].term; term++ {
		causes = append(causes, act{voted, term})
	}
	l.world.violateUnless(causes, oneValue, "%s applies a log that differs at entry %d from the one committed", h, index)
}

// commit takes an entry that is applied for the first time, and the membership at the end of its update.
func (l *Ledger) commit(h *host, e *raftpb.Entry, after *wire.Membership) {
	l.committed = append(l.committed, commitment{e.GetTerm(), l.world.now, h.latestTerm, l.Config()})
	for _, term := range l.ledBetween(h.latestTerm, l.lastLedTerm) {
		l.checkComplete(term, e.GetIndex())
	}
	// A new leader's empty entry is acknowledged to nobody. It may follow a configuration entry, and
	// commit with it under the configuration before.
	if len(e.Data) > 0 {
		l.checkDurable(h, e)
	}
	if e.GetType() == raftpb.EntryConfChangeV2 && after != nil {
		if next := after.Configurations[len(after.Configurations)-1]; next.Number != l.Config().Number {
			l.reconfigure(h, next)
		}
	}
}

// checkDurable counts a disk that was lost while its acknowledgement was on the way.
func (l *Ledger) checkDurable(h *host, e *raftpb.Entry) {
	holds := func(d *Disk) bool { return d.term(e.GetIndex()) == e.GetTerm() }
	old, new := Voters(l.Config())
	for _, voters := range [][]*pb.Server{old, new} {
		var have []string
		for _, s := range voters {
			if slices.ContainsFunc(l.disks[s.Id], holds) {
				have = append(have, s.Name)
			}
		}
		if 2*len(have) <= len(voters) {
			l.world.Violate(durable, "%s commits entry %d, which of %v only %v have synced", h, e.GetIndex(), Names(voters), have)
		}
	}
}

// Voters returns the two sets of which a decision needs a majority. They differ only while joint.
func Voters(c *pb.Configuration) (old, new []*pb.Server) {
	for _, s := range c.Servers {
		if s.Role == pb.Voter && !s.Joining {
			old = append(old, s)
		}
		if s.Role == pb.Voter && !(c.Joint && s.Leaving) {
			new = append(new, s)
		}
	}
	return old, new
}

func Names(servers []*pb.Server) (names []string) {
	for _, s := range servers {
		names = append(names, s.Name)
	}
	return names
}

// reconfigure requires that every majority of a configuration meets every majority of the next.
func (l *Ledger) reconfigure(h *host, next *pb.Configuration) {
	_, before := Voters(l.Config())
	old, new := Voters(next)
	same := len(before) == len(old) && !slices.ContainsFunc(before, func(s *pb.Server) bool { return !hasID(old, s.Id) })
	if next.Number != max(l.Config().Number+1, next.Epoch) || !same || l.Config().Joint && next.Joint || len(new) < pb.MinVoters || len(new) > pb.MaxVoters {
		l.world.Violate(oneSequence, "%s follows %v with %v", h, l.Config(), next)
	}
	l.checkVersion(h, next)
	l.configurations = append(l.configurations, next)
	l.world.Logf("", "configuration %d is committed at entry %d: voters %v and %v, of %v", next.Number, l.Committed(), Names(old), Names(new), Names(next.Servers))
}

func hasID(servers []*pb.Server, id uint64) bool {
	return slices.ContainsFunc(servers, func(s *pb.Server) bool { return s.Id == id })
}

// advance takes the first update to reach its index.
func (l *Ledger) advance(h *host, u *state.Update) {
	for _, change := range u.Holders {
		if change.Revision > l.revision {
			l.world.changeHolder(change.Lease(), h.Server)
		}
	}
	for _, write := range u.Writes {
		if write.Revision > l.revision {
			l.world.wrote(write)
		}
	}
	l.revision = u.Head.Revision
	if u.Membership != nil {
		before := l.Change()
		for _, seat := range u.Membership.Seats {
			if seat.Run != l.members.Seat(seat.Server) {
				l.seatedAt[seat.Server] = u.Membership.Seated.Index
			}
		}
		l.checkHealing(u.Membership)
		l.members = membership.State{Membership: u.Membership}
		// Only a repair that is still catching up yields to another change.
		if c := l.Change(); before != nil && c != nil && c.Id != before.Id && !(before.Repair && before.Phase == pb.Change_CATCHING_UP) {
			l.world.Violate(oneSequence, "change %d begins while change %d is in flight", c.Id, before.Id)
		}
	}
	// A configuration entry that is still ahead keeps the phase that its proposal began.
	if u.Membership != nil || h.disk.Last() == l.Committed() && len(h.appends) == 0 {
		l.enter(phaseOf(l.Change()), h.Server)
	}
}

func phaseOf(c *pb.Change) Phase {
	switch c.GetPhase() {
	case pb.Change_CATCHING_UP:
		return CatchingUp
	case pb.Change_JOINT:
		return Joint
	case pb.Change_HANDING_OVER:
		return HandingOver
	case pb.Change_LEAVING:
		return Left
	}
	return Settled
}

// known checks a configuration that a server has applied or heard of.
func (l *Ledger) known(h *host, c *pb.Configuration) {
	if c == nil || c.Number < l.fork.epoch {
		return
	}
	if committed := l.Configuration(c.Number); c != committed && !proto.Equal(c, committed) {
		l.world.Violate(oneSequence, "%s has a configuration that was never committed: %v", h, c)
	}
}

func (l *Ledger) stored(s *Server, state *store) {
	if state.applied.Term < l.fork.epoch {
		return
	}
	index := state.applied.Index
	l.stores[s.ID()] = max(l.stores[s.ID()], index)
	if digest, seen := l.digests[index]; seen && digest != state.digest {
		l.world.Violate(oneState, "the state of %s at entry %d differs from another server's", s, index)
	}
	l.digests[index] = state.digest
}

// needs reports whether a server is a member, or was before a change that has not ended. A learner that has
// been let go once may give up: it can hear of that just after the next change has named it, and is then replaced.
func (l *Ledger) needs(id uint64) bool {
	member := l.Config().Server(id)
	return member != nil && (member.Role == pb.Voter || !l.wasLetGo(id)) || hasID(l.Change().GetFrom(), id)
}

func (l *Ledger) wasLetGo(id uint64) bool {
	for n := 1; n < len(l.configurations); n++ {
		if l.configurations[n-1].Server(id) != nil && l.configurations[n].Server(id) == nil {
			return true
		}
	}
	return false
}

func (l *Ledger) ended(s *Server, end *replica.End) {
	if s.Intact(s.ID()) && !l.fork.lost[s.ID()] && (end.Quarantined || l.needs(s.ID())) {
		l.world.Violate(honestDisk, "%s gave up its id: %s", s, end.Reason)
	}
}
