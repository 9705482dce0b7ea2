package world

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/wire"
	"tenure/verify/sim/spec"
)

// A disk may be rolled back at any moment. Nothing is excused a strict server, which is the default. Under --restart=majority
// docs/guarantees.md excuses one consequence: the server acts
// against something that it has forgotten, while every server that could remind it is away. This file says
// when that has happened. It goes by the true state of the world, and knows nothing of how servers find out.
//
// Such an act excuses only what it explains, and the run goes on being checked:
//
//	a vote in a term          that the term has two leaders, or one that lacks a committed entry
//	following a term's leader that it commits an entry which a later leader lacks, or gives stale answers once there is one

const (
	// A voter counts as present once it has been so for a few rounds of gossip, some of which may be lost...
	presenceTime = 300 * time.Millisecond
	// ...or for all the time that the forgetful server has been up, give or take a tick.
	startSkew = 5 * time.Millisecond
	// A server that is contradicted for this long must have given up its id.
	verdictTime = 700 * time.Millisecond

	givesUp = "a disk that is known to have forgotten gives up its id"
)

// An act is a forgetful server's support for the leader of a term.
type act struct {
	verb string
	term uint64
}

const voted, followed = "voted", "followed a leader"

var brokenByStaleAnswers = []string{oneHolder, linearizable, spec.RightAnswer, spec.WholeTTL}

// reminders is what a forgetful server could have learnt since it started, and from whom.
type reminders struct {
	// How far the others had got when it started. What it does afterwards must not change who counts as there.
	termsAtBoot map[*Server]uint64
	endsAtBoot  map[*Server]position
	// When each was last out of hearing, unable to defend its log, or without a record against this one.
	unheardAt, awayAt, uncontradictedAt map[*Server]Time

	toldTerm uint64 // The latest of termsAtBoot among the members that have been heard for presenceTime.
	judged   map[act]bool
}

func newReminders(w *World) reminders {
	r := reminders{
		termsAtBoot: map[*Server]uint64{}, endsAtBoot: map[*Server]position{}, judged: map[act]bool{},
		unheardAt: map[*Server]Time{}, awayAt: map[*Server]Time{}, uncontradictedAt: map[*Server]Time{},
	}
	for _, s := range w.Servers {
		r.termsAtBoot[s] = s.disk.Hard.GetTerm()
		r.endsAtBoot[s] = s.disk.promises().end
	}
	return r
}

// promises is the most that a server has told others about its disk.
type promises struct {
	term  uint64
	voted bool
	end   position
}

func (d *Disk) promises() promises {
	return promises{d.Hard.GetTerm(), d.Hard.GetVote() != 0, position{d.Last(), d.term(d.Last())}}
}

// before is the order in which Raft's elections compare logs.
func (p position) before(other position) bool {
	return p.term < other.term || p.term == other.term && p.index < other.index
}

// promised returns the most that any disk has held under the server's id.
func (s *Server) promised() (most promises) {
	for _, d := range s.w.disks[s.ID()] {
		p := d.promises()
		if p.term > most.term || p.term == most.term && p.voted {
			most.term, most.voted = p.term, p.voted
		}
		if most.end.before(p.end) {
			most.end = p.end
		}
	}
	return most
}

// Forgetful reports whether the server's disk has been rolled back, and has not yet got as far again.
func (s *Server) Forgetful() bool {
	if !s.disk.rolledBack {
		return false
	}
	has, lost := s.disk.promises(), s.disk.lost
	voteMatters := lost.voted && has.end.term < lost.term // Until that term, or a later one, has had a leader.
	return has.term < lost.term || has.end.before(lost.end) || voteMatters
}

// watchPresence notes who is away from a forgetful server, and who has nothing to say against it. It is called at
// every tick.
func (h *host) watchPresence() {
	if !h.Forgetful() {
		return
	}
	for _, other := range h.w.Servers {
		heard := h.w.now-h.tickedAt <= startSkew*2 && other.Up() && !other.Paused() && h.soundlyLinked(other)
		if !heard || !other.counts(h.Server) || !h.counts(other) {
			h.unheardAt[other] = h.w.now
		} else if h.w.now-max(h.unheardAt[other], h.bootedAt) > presenceTime {
			h.toldTerm = max(h.toldTerm, h.termsAtBoot[other])
		}
		if !heard || !other.electable(h.endsAtBoot) && !other.couldExtend(h.Server) {
			h.awayAt[other] = h.w.now
		}
		if !heard || !other.contradicts(h.Server) {
			h.uncontradictedAt[other] = h.w.now
		} else if h.w.now-max(h.uncontradictedAt[other], h.bootedAt) > verdictTime {
			h.w.Violate(givesUp, "%s keeps its id, though %s has had a record against it for %v", h, other, verdictTime)
		}
	}
}

func (s *Server) soundlyLinked(other *Server) bool {
	return s.To(&other.Machine).sound() && other.To(&s.Machine).sound()
}

// couldExtend reports whether the server is able to send another the rest of its log.
func (s *Server) couldExtend(other *Server) bool {
	theirs := other.disk.promises().end
	return s.Up() && !s.Paused() && s.stalled&Log == 0 && !s.Forgetful() && !s.disk.Identity.Retired && s.disk.state != nil &&
		s.disk.term(theirs.index) == theirs.term
}

// electable reports whether the server is a voter that a majority could elect, if the others' logs ended there.
func (s *Server) electable(ends map[*Server]position) bool {
	able := func(voter *Server) bool {
		return voter.Up() && !voter.Paused() && voter.stalled == 0 && !voter.Stopping()
	}
	if !able(s) || s.Forgetful() {
		return false
	}
	history := s.Status().Description.History
	if len(history) == 0 || history[len(history)-1].Server(s.ID()).GetRole() != pb.Voter {
		return false
	}
	opposes := func(listed *pb.Server) bool {
		voter := s.w.serverAt(listed.Address)
		return voter.ID() != listed.Id || !able(voter) || voter.disk.state == nil || voter.disk.Identity.Retired ||
			!s.soundlyLinked(voter) || s.disk.promises().end.before(ends[voter])
	}
	old, new := Voters(history[len(history)-1])
	return !slices.ContainsFunc([][]*pb.Server{old, new}, func(set []*pb.Server) bool {
		return 2*len(slices.DeleteFunc(slices.Clone(set), opposes)) <= len(set)
	})
}

// reminded reports whether a server that passes the test, or that has a record against this one, has been present
// for long enough to be heard.
func (h *host) reminded(knows func(*Server) bool) bool {
	return slices.ContainsFunc(h.w.Servers, func(other *Server) bool {
		return other != h.Server && (h.longAgo(h.awayAt[other]) && knows(other) || h.longAgo(h.uncontradictedAt[other]))
	})
}

func (h *host) longAgo(absence Time) bool {
	return absence <= h.bootedAt+startSkew || absence < h.w.now-presenceTime
}

// contradicts reports whether the server has saved a record that another member has held more than it now does.
// That needs neither the entries nor a majority.
func (s *Server) contradicts(other *Server) bool {
	has := other.disk.promises()
	against := func(mark *wire.HighWater) bool {
		return mark.Server == other.ID() && (mark.Term > has.term || mark.Index > has.end.index)
	}
	return slices.ContainsFunc(s.disk.Identity.HighWater, against) && s.counts(other) && other.counts(s)
}

// counts reports whether the server takes itself and another for members.
func (s *Server) counts(other *Server) bool {
	history := s.Status().Description.History
	if s.disk.Identity.Retired || len(history) == 0 {
		return false
	}
	lists := func(c *pb.Configuration) bool { return c.Server(s.ID()) != nil && c.Server(other.ID()) != nil }
	return lists(history[len(history)-1]) && lists(s.disk.Identity.Configuration)
}

// judgeForgetful takes a message that a forgetful server is sending.
func (h *host) judgeForgetful(m *Message) {
	lost := h.disk.lost
	h.watchPresence()
	for _, sent := range m.Raft() {
		term := sent.GetTerm()
		vote := func(backed *Server) {
			spent := term < lost.term || term == lost.term && lost.voted
			h.judge(act{voted, term}, spent && !h.remindedOfTerm() || h.loses(backed.disk.promises().end))
		}
		switch kind := sent.GetType(); {
		case sent.GetReject():
		case kind == raftpb.MsgVote:
			vote(h.Server)
		case kind == raftpb.MsgVoteResp:
			vote(m.To)
		case kind == raftpb.MsgAppResp, kind == raftpb.MsgHeartbeatResp, kind == raftpb.MsgApp: // A leader counts itself among its followers.
			h.judge(act{followed, term}, term < lost.term && !h.remindedOfTerm())
		}
	}
}

// remindedOfTerm needs only that another has been heard at some time since the restart. A term once told is not
// forgotten, whatever then becomes of the teller.
func (h *host) remindedOfTerm() bool {
	return h.toldTerm >= h.disk.lost.term || h.reminded(func(s *Server) bool { return h.termsAtBoot[s] >= h.disk.lost.term })
}

// loses reports whether a vote for a log that ends so gives up forgotten entries that nobody is there to defend.
// Those that no other server has ever held cannot have been committed, so they excuse nothing.
func (h *host) loses(end position) bool {
	holdsMore := func(s *Server) bool { return end.before(s.disk.promises().end) }
	return end.before(h.disk.lost.end) && h.othersHaveHeldMore(end) && !h.reminded(holdsMore)
}

func (h *host) othersHaveHeldMore(end position) bool {
	for id, disks := range h.w.disks {
		if id != h.ID() && slices.ContainsFunc(disks, func(d *Disk) bool { return end.before(d.promises().end) }) {
			return true
		}
	}
	return false
}

// judge goes by the first time that the server does a thing: what that leads to cannot excuse it.
func (h *host) judge(a act, unreminded bool) {
	if h.judged[a] {
		return
	}
	h.judged[a] = true
	if !unreminded || !h.w.Replica.BareMajority {
		return
	}
	h.logf("has %s in term %d against what it has forgotten, while all who could remind it are away", a.verb, a.term)
	h.w.excuses[a] = true
}

// violateUnless reports a broken promise, which is excused if one of those acts was.
func (w *World) violateUnless(causes []act, promise, format string, args ...any) {
	if w.err == nil {
		w.excused = slices.ContainsFunc(causes, func(a act) bool { return w.excuses[a] })
		w.Violate(promise, format, args...)
	}
}

// Excused reports whether a rollback that the guarantees do not cover explains the promise that was broken.
func (w *World) Excused() bool {
	v, broken := w.err.(*Violation)
	return w.excused || broken && slices.Contains(brokenByStaleAnswers, v.Promise) && w.deposedLeaderFollowed()
}

func (w *World) deposedLeaderFollowed() bool {
	for a := range w.excuses {
		if a.verb == followed && a.term < w.lastLedTerm {
			return true
		}
	}
	return false
}
