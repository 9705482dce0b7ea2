package membership

import (
	"slices"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/wire"
)

// After a power cut no seated run is left to commit a SEAT. A census then finds runs to count in their place, until one is committed.
//
// It names the run in which each server was heard. A run answers with its term and the end of its log, and in doing so ends. So the
// answers are final, and they are all from disks that were there at one moment. Any server whose log has all that they may have
// committed can then stand, in a later term, and counts the runs that have taken their places. The answers are enough in two cases:
//
//   - Seated runs, or their continued runs (continued.go), gave a majority of them. That is an election's majority, from servers that may be unable to store a vote.
//   - Every voter has answered. Each commit is on a majority of disks, and only a minority are bad, so one of the answers has it.
//     A seated run that was not asked is an original whose copy was. Those are a minority too, and never decide again.
//
// Fewer will not do, since those that are away could be all the sound disks of some majority.
//
// Both arguments are about the seats as they were when it was opened, its basis. A leader that was not asked may go on to write
// another SEAT, which could give a server that has answered a vote among the old runs. So a census never overrules such an entry.
type Census struct{ *wire.Census }

// Basis is for a census that is opened now.
func (o Outlook) Basis() *wire.CensusBasis {
	passing := filter(o.Applied.Config().Servers, func(s *pb.Server) bool { return o.Seat(s.Id) != o.Applied.Seat(s.Id) })
	return &wire.CensusBasis{Applied: o.Applied.Seated, Logged: o.Logged.Seated, Passing: ids(passing)}
}

// Over reports whether a state has seats that the census did not know of, perhaps its own. There may be no census.
func (c Census) Over(s State) bool {
	return c.Census == nil || c.Basis.GetApplied().Before(s.Seated) && !s.Seated.Is(c.Basis.GetLogged())
}

// Seat is Outlook.Seat, for a server at which the census has closed.
func (c Census) Seat(o Outlook, id uint64) uint64 {
	if o.Applied.Seat(id) == Vacant || o.Logged.Seat(id) == Vacant { // The next census might not ask it.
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

// voters returns all with which anything may have been decided that the server has not applied. It may yet be given the opener's last SEAT.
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
	// Its data has been found damaged or old, and set aside. It is one of the minority of bad disks, and knows of no commit that our log lacks.
	Lost bool
	// An operator has said that its disk is not an old one. Its answer is then as good as a seated run's.
	Vouched bool
	// It has applied an entry that our log lacks.
	Ahead bool
}

// Closes reports whether a server whose log ends so may count by the census.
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

// strayed reports whether a newcomer has answered with entries of a later term than a log that ends so. It can neither stand nor
// replace our entries, so to wait for those would be to wait for ever. Nor is there need: until we have applied its joint configuration,
// the first commit that we lack is on a majority of the voters that we know. Its answer is wanted only for its term, and to end its run.
func (c Census) strayed(o Outlook, id uint64, end *wire.EntryID) bool {
	return o.Applied.Config().Server(id).GetRole() != pb.Voter && c.Answers[id].GetEnd().GetTerm() > end.GetTerm()
}

// Exceeds reports whether a server has answered with more than a log that ends so, of what can have been committed.
func (c Census) Exceeds(id uint64, end *wire.EntryID) bool {
	return end.Before(c.needed(c.Answers[id].GetEnd()))
}

// needed returns as much of a log as can have been committed, given its end. The longest log may be that of a sick leader, which can
// pass it to nobody, but knows what it committed. A later leader may have committed more of it. But it did so with an entry of its
// own term, on a majority of disks, and that asks more of a candidate than this log could.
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

// LatestTerm returns the last in which a run that has answered may have voted.
func (c Census) LatestTerm() (term uint64) {
	for _, answer := range c.Answers {
		term = max(term, answer.GetTerm())
	}
	return term
}
