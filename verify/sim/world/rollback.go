package world

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/wire"
)

// A disk may be rolled back at any moment, and docs/guarantees.md excuses one consequence: the server acts
// against something that it has forgotten, while every server that could remind it is away. This file says
// when that has happened. It goes by the true state of the world, and knows nothing of how servers find out.

const (
	// A voter counts as present once it has been so for a few rounds of gossip, some of which may be lost...
	presenceTime = 300 * time.Millisecond
	// ...or for all the time that the forgetful server has been up, give or take a tick.
	startSkew = 5 * time.Millisecond
	// A server that is contradicted for this long must have given up its id.
	verdictTime = 700 * time.Millisecond

	givesUp = "a disk that is known to have forgotten gives up its id"
)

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

// RolledBack reports whether the server runs on a disk that has ever been rolled back.
func (s *Server) RolledBack() bool { return s.disk.rolledBack }

// Forgetful reports whether the server's disk has been rolled back, and has not yet got as far again.
func (s *Server) Forgetful() bool {
	if !s.disk.rolledBack {
		return false
	}
	has, lost := s.disk.promises(), s.disk.lost
	voteMatters := lost.voted && has.end.term < lost.term // Until that term, or a later one, has had a leader.
	return has.term < lost.term || has.end.before(lost.end) || voteMatters
}

// Excused reports whether a rollback that is not covered by the guarantees has had an effect.
func (w *World) Excused() bool { return w.excused }

// watchPresence notes who is away from a forgetful server, and who has nothing to say against it. It is called at
// every tick.
func (h *host) watchPresence() {
	if !h.Forgetful() {
		return
	}
	for _, other := range h.w.Servers {
		heard := h.w.now-h.tickedAt <= startSkew*2 && other.Up() && !other.Paused() && h.soundlyLinked(other)
		if !heard || !other.electable() && !other.couldExtend(h.Server) {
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

// electable reports whether the server is a voter that a majority could elect as things are.
func (s *Server) electable() bool {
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
			!s.soundlyLinked(voter) || s.disk.promises().end.before(voter.disk.promises().end)
	}
	old, new := Voters(history[len(history)-1])
	return !slices.ContainsFunc([][]*pb.Server{old, new}, func(set []*pb.Server) bool {
		return 2*len(slices.DeleteFunc(slices.Clone(set), opposes)) <= len(set)
	})
}

// reminded reports whether a server that passes the test, or that has a record against this one, has been present
// for long enough to be heard.
func (h *host) reminded(knows func(*Server) bool) bool {
	h.watchPresence()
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
	for _, sent := range m.Raft() {
		backed, breaksTerm := m.To, sent.GetTerm() < lost.term
		switch sent.GetType() {
		case raftpb.MsgVote:
			backed = h.Server
			fallthrough
		case raftpb.MsgVoteResp:
			breaksTerm = breaksTerm || sent.GetTerm() == lost.term && lost.voted
		case raftpb.MsgAppResp, raftpb.MsgHeartbeatResp:
			backed = nil
		default:
			continue
		}
		if sent.GetReject() {
			continue
		}
		if breaksTerm && !h.reminded(func(s *Server) bool { return h.termsAtBoot[s] >= lost.term }) {
			h.excuse("its term or its vote")
		}
		if backed != nil && h.loses(backed.disk.promises().end) {
			h.excuse("the end of its log")
		}
	}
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

// excuse never applies to strict servers while only one disk has forgotten.
func (h *host) excuse(forgotten string) {
	alone := !slices.ContainsFunc(h.w.Servers, func(other *Server) bool { return other != h.Server && other.disk.rolledBack })
	if h.w.excused || h.w.Replica.Strict && alone {
		return
	}
	h.logf("has forgotten %s, and all who could remind it are away; no promise holds from here on", forgotten)
	h.w.excused = true
}
