package membership

import (
	"cmp"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/wire"
)

// Raft needs voters that never forget, and a server can: its disk may be rolled back, or a snapshot of it started elsewhere. So the
// voters are runs. A run is a stretch of a server's life in which it has provably forgotten nothing (package hosting), and any other
// start begins a new one. Each server has one seat, the log says which run has it, and majorities are of all the seats.
//
// A SEAT entry passes seats on. A server whose log has that entry unapplied counts neither the old run nor the new (Outlook.Seat).
// Any majority that it finds is therefore one both before and after, as in a joint configuration, and one entry is enough.
//
// Seats only ever keep a vote or an acknowledgement from counting. While every disk is honest, Raft is safe whatever they are.

// The numbers of runs are drawn at random, and are odd. These even numbers have special meanings.
const (
	// FirstRun is the run in which a server's id was drawn. It has the seat until the log says otherwise.
	FirstRun = 0
	// NoRun stands in a seat that no run can use for now.
	NoRun = 2
	// Vacant is NoRun, for a server that has lost its data. Nothing has been decided with it since, so no census need ask it.
	Vacant = 4
)

func NewRun(random uint64) uint64 { return random | 1 }

// Seat returns the run that has a server's seat.
func (s State) Seat(id uint64) uint64 {
	for _, seat := range s.Seats {
		if seat.Server == id {
			return seat.Run
		}
	}
	return FirstRun
}

// seat returns the state with the seats that a SEAT entry has changed. The state must be At that entry.
func (s State) seat(changed []*wire.Seat) State {
	seats := slices.Concat(changed, s.Seats)
	slices.SortStableFunc(seats, func(a, b *wire.Seat) int { return cmp.Compare(a.Server, b.Server) })
	s.Seats = slices.CompactFunc(seats, func(a, b *wire.Seat) bool { return a.Server == b.Server })
	s.Seated = s.Entry
	return s
}

// Reseat returns the step that gives each seat to the run that is wanted in it, or nil if they all have theirs.
func (s State) Reseat(wanted func(*pb.Server) uint64) (step *wire.Step) {
	for _, server := range s.Config().Servers {
		run := wanted(server)
		if run == s.Seat(server.Id) {
			continue
		}
		if step == nil {
			step = s.Step(wire.Step_SEAT)
		}
		step.Seats = append(step.Seats, &wire.Seat{Server: server.Id, Run: run})
	}
	return step
}

// An Outlook is the membership that a server has applied, and the one after the rest of its log, which may be in force elsewhere.
type Outlook struct{ Applied, Logged State }

// Seat returns the run that counts for a server.
func (o Outlook) Seat(id uint64) uint64 {
	if run := o.Applied.Seat(id); run == o.Logged.Seat(id) || o.Logged.Config().Server(id) == nil {
		return run
	}
	return NoRun
}

// Readmit takes a server out of the Raft library's configuration and puts it back, which must not be joint.
func Readmit(s *pb.Server) (changes []*raftpb.ConfChangeV2) {
	add := raftpb.ConfChangeAddNode
	if s.Role != pb.Voter {
		add = raftpb.ConfChangeAddLearnerNode
	}
	for _, change := range []raftpb.ConfChangeType{raftpb.ConfChangeRemoveNode, add} {
		changes = append(changes, &raftpb.ConfChangeV2{Changes: each(change, []*pb.Server{s})})
	}
	return changes
}
