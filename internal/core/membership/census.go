package membership

import (
	"slices"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/wire"
)

// After a power cut every server is in a new run, so no seated run is left to commit a SEAT entry
// (seats.go). A Census finds runs to count in their place, until such an entry is committed.
//
// The census names the run in which each server was last heard, and asks that run. A run answers with its term and
// the end of its log, and ends by answering. So the answers are final, and they are all from disks that were there
// at one moment. Any server whose log has all that those runs may have committed can then stand for election in a
// later term. It counts the votes of the runs that began with the answers. The answers are enough in two cases:
//
//   - Seated runs, or their continued runs (continued.go), gave a majority of the answers. That is an election's majority,
//     though it comes from servers that may be unable to store a vote.
//   - Every voter has answered. Each commit is on a majority of disks, and only a minority are bad, so one of the answers has it.
//     A seated run that was not asked is an original whose copy was. Those are a minority too, and never decide again.
//
// Fewer answers will not do, since the servers that are away could be all the sound disks of some majority.
//
// Both arguments are about the seats as they were when the census was opened, which are its basis. A leader that was not asked may go on
// to write another SEAT, which could give a server that has answered a vote among the old runs. So a census never overrules such an entry.
type Census struct{ *wire.Census }

// Basis returns the basis of a census that is opened now.
func (o Outlook) Basis() *wire.CensusBasis {
	passing := filter(o.Applied.Config().Servers, func(s *pb.Server) bool { return o.Seat(s.Id) != o.Applied.Seat(s.Id) })
	return &wire.CensusBasis{Applied: o.Applied.Seated, Logged: o.Logged.Seated, Passing: ids(passing)}
}

// Over reports whether the census no longer applies, because a state has a SEAT entry that the census did
// not know of. That may be the entry which the census led to. Over is also true if there is no census.
func (c Census) Over(s State) bool {
	return c.Census == nil || c.Basis.GetApplied().Before(s.Seated) && !s.Seated.Is(c.Basis.GetLogged())
}

// Seat returns the run that counts for a server, at a server where the census has closed. It replaces Outlook.Seat there.
func (c Census) Seat(o Outlook, id uint64) uint64 {
	if o.Applied.Seat(id) == Vacant || o.Logged.Seat(id) == Vacant { // A vacant seat stays vacant, since the next census might not ask its server.
		return o.Seat(id)
	}
	return c.VouchedSeat(o, id)
}

// VouchedSeat is Seat, for a server whose operator has accepted the risk. It fills a vacant seat too, since a bare majority may need that.
func (c Census) VouchedSeat(o Outlook, id uint64) uint64 {
	run, asked := c.Asked[id]
	switch answer := c.Answers[id]; {
	case !asked, answer == nil && run == o.Seat(id): // If the seated run answers later, it is followed by one that has forgotten nothing.
		return o.Seat(id)
	case answer == nil, c.Over(o.Logged) && o.Logged.Seat(id) != answer.Run:
		return NoRun
	default:
		return answer.Run
	}
}

// voters returns every server whose vote may have decided something that this server has not applied. That includes a
// server whose seat was being passed on when the census opened, since this server may yet be given that SEAT entry.
func (c Census) voters(o Outlook) []*pb.Server {
	applied := o.Applied.Config().Servers
	all := slices.Concat(applied, without(o.Logged.Config().Servers, applied))
	return filter(all, func(s *pb.Server) bool {
		vacant := o.Seat(s.Id) == Vacant && !slices.Contains(c.Basis.GetPassing(), s.Id)
		return (s.Role == pb.Voter || o.Logged.Config().Server(s.Id).GetRole() == pb.Voter) && !vacant
	})
}

// Hearsay is what a server knows of another, beside its answer.
type Hearsay struct {
	// The other server's data has been found old, and set aside. It is one of the minority of
	// bad disks, can all be read, and knows of no commit that our log lacks.
	Lost bool
	// An operator has said that its disk is not an old one. Its answer is then as good as a seated run's.
	Vouched bool
	// It has applied an entry that our log lacks.
	Ahead bool
}

// Closes reports whether the answers are enough for a server whose log ends at end, so that it may count votes by the census.
func (c Census) Closes(o Outlook, end *wire.EntryID, of func(id uint64) Hearsay) bool {
	if o.Logged.Seated.Before(c.Basis.GetApplied()) {
		return false
	}
	seated := func(id uint64) bool { return c.Asked[id] == o.Seat(id) && !slices.Contains(c.Basis.GetPassing(), id) }
	covered := func(id uint64) bool { return c.Answers[id] != nil && !c.Exceeds(id, end) }
	mostAre := func(sure func(id uint64) bool) bool {
		return IsQuorum(o.Applied.Config(), func(id uint64) bool { return covered(id) && c.Answers[id].End != nil && (sure(id) || of(id).Vouched) })
	}
	if mostAre(seated) || mostAre(func(id uint64) bool { return c.whole(o, id) }) {
		return true
	}
	missing := func(s *pb.Server) bool {
		return !covered(s.Id) && !of(s.Id).Lost && (!c.strayed(o, s.Id, end) || of(s.Id).Ahead)
	}
	// If more than a minority are plainly bad, the only copy of a write may be on a disk that nobody has asked.
	sound := func(id uint64) bool { return c.Answers[id].GetEnd() != nil && !c.Answers[id].Old }
	return !slices.ContainsFunc(c.voters(o), missing) && IsQuorum(o.Applied.Config(), sound) && !c.MostMoved(o)
}

// MostMoved reports whether a majority has answered from snapshots on other volumes. Their originals may still have their seated runs,
// and could not tell that the cluster had gone on without them. So only an operator can say that it may.
func (c Census) MostMoved(o Outlook) bool {
	return IsQuorum(o.Applied.Config(), func(id uint64) bool { return c.GetAnswers()[id].GetMoved() })
}

// strayed reports whether a newcomer, which is not a voter here yet, has answered with entries of a later term than end. The
// newcomer can neither stand for election nor replace our entries, so to wait for its entries would be to wait for ever. Nor
// is there any need. Until we have applied the joint configuration that makes it a voter, the first commit that we lack is on
// a majority of the voters that we know. The newcomer's answer is wanted only for its term, and to end its run.
func (c Census) strayed(o Outlook, id uint64, end *wire.EntryID) bool {
	return o.Applied.Config().Server(id).GetRole() != pb.Voter && c.Answers[id].GetEnd().GetTerm() > end.GetTerm()
}

// Exceeds reports whether a server's answer has entries that may have been committed, and that a log which ends at end lacks.
func (c Census) Exceeds(id uint64, end *wire.EntryID) bool {
	return end.Before(c.needed(c.Answers[id].GetEnd()))
}

// needed returns the last entry of a log that can have been committed, given the log's end. The longest log may be that of a sick leader, which
// can pass it to nobody, but knows how much it committed and has abandoned the rest. A later leader may have committed more of that log. But the
// later leader did so with an entry of its own term, on a majority of disks, and that entry asks more of a candidate than this log could.
func (c Census) needed(end *wire.EntryID) *wire.EntryID {
	for _, answer := range c.Answers {
		for _, a := range answer.GetAbandoned() {
			if a.Term == end.GetTerm() && a.After.Before(end) {
				return c.needed(a.After)
			}
		}
	}
	return end
}

// LatestTerm returns the last term in which a run that has answered may have voted.
func (c Census) LatestTerm() (term uint64) {
	for _, answer := range c.Answers {
		term = max(term, answer.GetTerm())
	}
	return term
}
