// Package membership decides who the servers are: the numbered configurations, the steps that take a
// reshape from one set of voters to another, when a newcomer may be counted on, and which run of
// each server counts (seats.go, census.go).
//
// Every reshape goes through joint consensus, in this order, which any new leader resumes:
//
//	BEGIN     configuration n+1: the newcomers are learners       CATCHING_UP
//	ENTER     configuration n+2: both majorities decide           JOINT
//	BARRIER   both majorities know that they do                   HANDING_OVER
//	LEAVE     configuration n+3: the new voters decide alone      LEAVING
//	BARRIER   the new majority knows that it does                 DONE
//
// The barriers are there because the Raft library puts a configuration in force when a server applies
// it, and a server applies only what it knows to be committed. A barrier is proposed after the step
// before it was applied, so whoever stores the barrier stores a commit index that covers that step
// (consensus/steps.go holds every log to that).
// Without the last one, new voters could be left asking switched-off servers for votes, for ever.
package membership

import (
	"slices"

	"google.golang.org/protobuf/proto"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/wire"
)

// How many configurations and changes are remembered: a year of weekly swaps, for changes.
const historyLength = 64

// State is the replicated membership. It is a value: nothing that it points to is ever modified.
type State struct{ *wire.Membership }

func Founded(first *pb.Configuration) State {
	return State{&wire.Membership{Configurations: []*pb.Configuration{first}}}
}

// Config returns the configuration in force.
func (s State) Config() *pb.Configuration { return s.Configurations[len(s.Configurations)-1] }

// LastChange returns the newest change, ended or not, or nil.
func (s State) LastChange() *pb.Change {
	if len(s.Changes) == 0 {
		return nil
	}
	return s.Changes[len(s.Changes)-1]
}

// Change returns the change in flight, or nil.
func (s State) Change() *pb.Change {
	if c := s.LastChange(); c.InFlight() {
		return c
	}
	return nil
}

// Involved returns the servers that take part: the members, and until the last barrier has committed
// the voters that have just left, because a new voter that has not applied the leave still needs them.
func (s State) Involved() []*pb.Server {
	servers := s.Config().Servers
	if c := s.Change(); c.GetPhase() == pb.Change_LEAVING {
		servers = slices.Concat(servers, without(c.From, c.To))
	}
	return servers
}

// Leavers returns the voters that a change is removing, from its joint configuration until its last barrier.
func (s State) Leavers() []*pb.Server {
	if c := s.Change(); c != nil && c.Phase != pb.Change_CATCHING_UP {
		return without(c.From, c.To)
	}
	return nil
}

// Established reports whether a server is a voter, and was one before any change in flight.
func (s State) Established(id uint64) bool {
	return contains(s.Config().Servers, id) && (s.Change() == nil || contains(s.Change().From, id))
}

// Removed reports whether a server is out for good, given the newest configuration number that it
// knows. A server knows no configuration from before it joined, so one that is missing from ours and
// knows nothing newer has joined and left. One that knows more may be a newcomer, and must be heard.
func (s State) Removed(id, knows uint64) bool {
	return knows <= s.Config().Number && !contains(s.Involved(), id)
}

// EverVoted reports whether the server is a voter in any configuration that is remembered.
func (s State) EverVoted(id uint64) bool {
	return slices.ContainsFunc(s.Configurations, func(c *pb.Configuration) bool { return c.Server(id).GetRole() == pb.Voter })
}

// Step makes a step that applies only to this very state.
func (s State) Step(kind wire.Step_Kind) *wire.Step {
	return &wire.Step{Kind: kind, Config: s.Config().Number, Change: s.Change().GetId(), Phase: s.Change().GetPhase()}
}

// Apply returns the state after a step. A step that was made for another state, or is out of order,
// changes nothing on any server. This is what keeps one change in flight at a time.
func (s State) Apply(step *wire.Step) (next State, ok bool) {
	c := s.Change()
	if step.Config != s.Config().Number || step.Change != c.GetId() || step.Phase != c.GetPhase() {
		return s, false
	}
	catchingUp := step.Phase == pb.Change_CATCHING_UP
	switch {
	case !s.mayUseSpare(step):
	case step.Kind == wire.Step_BEGIN && c == nil && validVoters(step.To):
		return s.begin(step), true
	case step.Kind == wire.Step_BEGIN && catchingUp && c.Repair && validVoters(step.To):
		return s.inPhase(pb.Change_CANCELLED, step.Config+1).begin(step), true
	case step.Kind == wire.Step_RETARGET && catchingUp && validVoters(step.To):
		next = s.inPhase(pb.Change_CATCHING_UP, 0)
		next.LastChange().To = step.To
		return next.trying(step).configured(staged(c.From, step.To, pb.Learner), false), true
	case step.Kind == wire.Step_CANCEL && catchingUp:
		return s.inPhase(pb.Change_CANCELLED, step.Config+1).configured(c.From, false), true
	case step.Kind == wire.Step_ENTER && catchingUp:
		return s.inPhase(pb.Change_JOINT, 0).configured(staged(c.From, c.To, pb.Voter), true).spent(), true
	case step.Kind == wire.Step_BARRIER && step.Phase == pb.Change_JOINT:
		return s.inPhase(pb.Change_HANDING_OVER, 0), true
	case step.Kind == wire.Step_LEAVE && step.Phase == pb.Change_HANDING_OVER:
		return s.inPhase(pb.Change_LEAVING, 0).configured(c.To, false), true
	case step.Kind == wire.Step_BARRIER && step.Phase == pb.Change_LEAVING:
		return s.inPhase(pb.Change_DONE, step.Config), true
	case step.Kind == wire.Step_UPGRADE && c == nil && step.Version > s.Version():
		next = s.configured(s.Config().Servers, false)
		next.Config().Version = step.Version
		return next, true
	case step.Kind == wire.Step_EPOCH && s.mayBeginEpoch(step.Epoch):
		return s.inEpoch(step.Epoch), true
	case step.Kind == wire.Step_RESTED && c == nil:
		next = s.At(s.Entry)
		next.Resting = false
		return next, true
	}
	return s, false
}

// NumberAfter is that of the configuration once a step has taken effect. Its leader had applied every step before it.
func NumberAfter(step *wire.Step) uint64 {
	if step.Kind == wire.Step_SEAT || step.Kind == wire.Step_RESTED || step.Kind == wire.Step_BARRIER {
		return step.Config
	}
	return max(step.Config+1, step.Epoch)
}

// At returns the state with the configuration entry that it has just applied.
func (s State) At(entry *wire.EntryID) State {
	return State{&wire.Membership{Configurations: s.Configurations, Changes: s.Changes, Entry: entry, Seats: s.Seats, Seated: s.Seated, Spares: s.Spares, Resting: s.Resting}}
}

// After returns the state once it has applied a configuration entry.
func (s State) After(step *wire.Step, entry *wire.EntryID) State {
	if step.Kind == wire.Step_SEAT {
		return s.At(entry).seat(step.Seats)
	}
	next, _ := s.Apply(step)
	return next.At(entry)
}

func (s State) begin(step *wire.Step) State {
	from := asVoters(Outgoing(s.Config()))
	change := &pb.Change{Id: step.Config + 1, Phase: pb.Change_CATCHING_UP, From: from, To: step.To, By: step.By, Repair: step.Repair}
	next := s.At(s.Entry)
	next.Changes = remember(s.Changes, change)
	return next.trying(step).configured(staged(from, step.To, pb.Learner), false)
}

func (s State) inPhase(phase pb.Change_Phase, endedAt uint64) State {
	change := proto.CloneOf(s.LastChange())
	change.Phase = phase
	change.EndedAt = endedAt
	next := s.At(s.Entry)
	next.Changes = remember(s.Changes[:len(s.Changes)-1], change)
	return next
}

func (s State) configured(servers []*pb.Server, joint bool) State {
	next := s.At(s.Entry)
	next.Configurations = remember(s.Configurations,
		&pb.Configuration{ClusterId: s.Config().ClusterId, Number: s.Config().Number + 1, Servers: servers, Joint: joint, Version: s.Config().Version, Epoch: s.Config().Epoch})
	next.Seats = slices.DeleteFunc(slices.Clone(s.Seats), func(seat *wire.Seat) bool { return !contains(servers, seat.Server) })
	return next
}

func remember[T any](history []T, item T) []T {
	return append(slices.Clone(history[max(0, len(history)+1-historyLength):]), item)
}

// staged lists the servers of a change in flight, with the newcomers in the given role.
func staged(from, to []*pb.Server, role string) []*pb.Server {
	servers := asVoters(slices.Concat(from, without(to, from)))
	for i, s := range servers {
		s.Leaving = !contains(to, s.Id)
		if i >= len(from) {
			s.Role = role
			s.Joining = true
		}
	}
	return servers
}

// asVoters copies servers as they are in a settled configuration.
func asVoters(servers []*pb.Server) []*pb.Server {
	voters := make([]*pb.Server, len(servers))
	for i, s := range servers {
		voters[i] = proto.CloneOf(s)
		voters[i].Role = pb.Voter
		voters[i].Joining = false
		voters[i].Leaving = false
	}
	return voters
}

// validVoters guards the log: the Raft library panics, at every replay, on a change that leaves no voter.
func validVoters(servers []*pb.Server) bool {
	for i, s := range servers {
		if !validID(s.GetId()) || contains(servers[:i], s.Id) {
			return false
		}
	}
	return len(servers) >= pb.MinVoters && len(servers) <= pb.MaxVoters
}

// The Raft library reserves zero and the highest ids.
func validID(id uint64) bool { return id != 0 && id < 1<<63 }

func contains(servers []*pb.Server, id uint64) bool {
	return slices.ContainsFunc(servers, func(s *pb.Server) bool { return s.Id == id })
}

func without(servers, others []*pb.Server) []*pb.Server {
	return filter(servers, func(s *pb.Server) bool { return !contains(others, s.Id) })
}

func filter(servers []*pb.Server, keep func(*pb.Server) bool) []*pb.Server {
	return slices.DeleteFunc(slices.Clone(servers), func(s *pb.Server) bool { return !keep(s) })
}
