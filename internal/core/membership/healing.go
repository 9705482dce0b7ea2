package membership

import (
	"cmp"
	"slices"
	"time"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/mono"
	"tenure/internal/core/wire"
)

// Healing swaps one dead voter for one of the spares that an operator has named. It is a repair, and so an ordinary reshape
// that yields to an operator's. Nothing safe depends on the voter's really being dead.
//
// Its BEGIN makes the state Resting, and no other is applied until a leader has logged that the rest is over.

// WithSpares returns the state after an operator's request.
func (s State) WithSpares(r *pb.SetSparesRequest) (State, *pb.Refusal) {
	for _, member := range s.Config().Servers {
		if member.Role == pb.Voter && slices.Contains(r.Spares, member.Address) {
			return s, pb.Refuse(pb.Reason_INVALID, "%s is the address of the voter %s; name servers that are in no cluster", member.Address, member.Name)
		}
	}
	next := s.At(s.Entry)
	if r.Off {
		next.Spares = nil
		return next, nil
	}
	next.Spares = &wire.Spares{
		Addresses:     s.Spares.GetAddresses(),
		DeadAfterNs:   int64(cmp.Or(r.DeadAfter.AsDuration(), s.DeadAfter(), pb.DefaultDeadAfter)),
		AtMostEveryNs: int64(cmp.Or(r.AtMostEvery.AsDuration(), s.AtMostEvery(), pb.DefaultAtMostEvery)),
	}
	if len(r.Spares) > 0 {
		next.Spares.Addresses = slices.Compact(slices.Sorted(slices.Values(r.Spares)))
	}
	return next, nil
}

// DeadAfter and AtMostEvery return the operator's settings for healing. Both are zero while healing is off.
func (s State) DeadAfter() time.Duration   { return time.Duration(s.Spares.GetDeadAfterNs()) }
func (s State) AtMostEvery() time.Duration { return time.Duration(s.Spares.GetAtMostEveryNs()) }

// Named reports whether an address is that of a named spare.
func (s State) Named(address string) bool { return slices.Contains(s.Spares.GetAddresses(), address) }

// mayUseSpare is asked as a step is applied, since an operator's request may be ahead of it in the log.
func (s State) mayUseSpare(step *wire.Step) bool {
	return step.Spare == "" || s.Named(step.Spare) && !(step.Kind == wire.Step_BEGIN && s.Resting)
}

// trying records which spare a change is trying. It is called when the change has just been begun or retargeted.
func (s State) trying(step *wire.Step) State {
	if step.Spare != "" {
		s.LastChange().Spares = append(s.LastChange().Spares, step.Spare)
		s.Resting = s.Resting || step.Kind == wire.Step_BEGIN
	}
	return s
}

// spent completes a state whose newcomers have just become voters. They are spares no longer, or a machine that was
// removed and emptied a year later could be brought back unasked.
func (s State) spent() State {
	if s.Spares == nil {
		return s
	}
	c := s.LastChange()
	used := func(address string) bool { return address == lastTried(c) || slices.ContainsFunc(c.To, at(address)) }
	s.Spares = &wire.Spares{Addresses: slices.DeleteFunc(slices.Clone(s.Spares.Addresses), used), DeadAfterNs: s.Spares.DeadAfterNs, AtMostEveryNs: s.Spares.AtMostEveryNs}
	return s
}

// lastTried is the address under which a change's spare was named, or is empty if it has none.
func lastTried(c *pb.Change) string {
	if _, spare := swapIn(c); spare == nil {
		return ""
	}
	return c.Spares[len(c.Spares)-1]
}

// swapIn returns the dead voter that a change replaces, and the spare, or nil. Its other newcomers have voters' names, and any address.
func swapIn(c *pb.Change) (dead, spare *pb.Server) {
	only := func(among, notIn []*pb.Server) *pb.Server {
		return cmp.Or(filter(among, func(s *pb.Server) bool {
			return !slices.ContainsFunc(notIn, called(s.Name))
		})...)
	}
	if len(c.GetSpares()) == 0 {
		return nil, nil
	}
	return only(c.From, c.To), only(c.To, c.From)
}

func at(address string) func(*pb.Server) bool {
	return func(s *pb.Server) bool { return s.Address == address }
}

func called(name string) func(*pb.Server) bool {
	return func(s *pb.Server) bool { return s.Name == name }
}

// LastHealing is the id of the newest change that is remembered to have replaced a dead voter, or to have tried.
func (s State) LastHealing() uint64 {
	for _, c := range slices.Backward(s.Changes) {
		if len(c.Spares) > 0 {
			return c.Id
		}
	}
	return 0
}

// AsSpare returns the server that was seen at a named address, or says why it could not take a voter's place.
func (s State) AsSpare(seen Sighting) (spare *pb.Server, whyNot string) {
	spare, refusal := s.identify(seen)
	switch members := s.Config().Servers; {
	case refusal != nil:
		return nil, refusal.Message
	case contains(members, spare.Id):
		return nil, "it is the member " + spare.Name
	case seen.Trouble != "":
		return nil, seen.Trouble
	case seen.Found.Backup != "":
		return nil, "it holds a restored backup, which joining would delete"
	case slices.ContainsFunc(members, at(spare.Address)), slices.ContainsFunc(members, called(spare.Name)):
		return nil, "it has the name or the address of a member; give it its own"
	}
	return spare, ""
}

// A Watch is what a leader has seen that bears on healing.
type Watch struct {
	// For how long no server has heard from a voter.
	Unheard func(id uint64) time.Duration
	// For how long a server has fetched no byte of a snapshot, and stored no entry.
	Idle func(id uint64) time.Duration
	// What has lately answered at each named address.
	Spares []Sighting
}

// Heal returns the step that begins to replace the voter that has been dead for longest, or nil.
func (s State) Heal(w Watch) *wire.Step {
	if s.Spares == nil || s.Resting || s.Change() != nil {
		return nil
	}
	voters := s.Config().Servers
	dead := slices.MaxFunc(voters, func(a, b *pb.Server) int { return cmp.Compare(w.Unheard(a.Id), w.Unheard(b.Id)) })
	if w.Unheard(dead.Id) < s.DeadAfter() {
		return nil
	}
	return s.bringIn(wire.Step_BEGIN, voters, dead, dead.Zone, w.Spares)
}

// MakeWayForHealing returns the step that cancels a repair which has got nowhere for a minute, if a healing could then begin, or nil.
func (s State) MakeWayForHealing(now mono.Instant, w Watch, health func(id uint64) Health) *wire.Step {
	c := s.Change()
	getsOn := func(standIn *pb.Server) bool {
		if h := health(standIn.Id); h.KeepingUp() {
			return !h.MayVote(now.Add(-holdUpTime))
		}
		return w.Idle(standIn.Id) < holdUpTime
	}
	if !c.Repair || len(c.Spares) > 0 || c.Phase != pb.Change_CATCHING_UP || slices.ContainsFunc(without(c.To, c.From), getsOn) {
		return nil
	}
	cancel := s.Step(wire.Step_CANCEL)
	after, _ := s.Apply(cancel)
	after.Resting = false // The leader counts the rest, and can log its end only between changes.
	if after.Heal(w) == nil {
		return nil
	}
	return cancel
}

// RethinkHealing returns the step that gives up the spare that is catching up, or nil. Each other spare is tried once.
func (s State) RethinkHealing(now mono.Instant, w Watch, health func(id uint64) Health) *wire.Step {
	c := s.Change()
	dead, spare := swapIn(c)
	if spare == nil || c.Phase != pb.Change_CATCHING_UP {
		return nil
	}
	heldUp := func(other *pb.Server) bool { return health(other.Id).MayVote(now.Add(-holdUpTime)) }
	untried := slices.DeleteFunc(slices.Clone(w.Spares), func(seen Sighting) bool { return slices.Contains(c.Spares, seen.Address) })
	tryAnother := func() *wire.Step { return s.bringIn(wire.Step_RETARGET, c.To, spare, dead.Zone, untried) }
	switch h := health(spare.Id); {
	case health(dead.Id).KeepingUp(): // It has come back.
	case h.Silence >= abandonTime, !s.Named(lastTried(c)), slices.ContainsFunc(without(c.To, c.From), heldUp):
		if step := tryAnother(); step != nil {
			return step
		}
	case !h.KeepingUp() && w.Idle(spare.Id) >= holdUpTime:
		return tryAnother() // The last is kept. The delay may be its sources', and a healing that is cancelled must rest.
	default:
		return nil
	}
	if to := swapped(c.To, spare, dead); !sameIDs(to, c.From) {
		return s.aim(wire.Step_RETARGET, c.To, to) // It goes on as the repair of another voter.
	}
	return s.Step(wire.Step_CANCEL)
}

// bringIn puts a spare in one server's place: one in the zone if it can, and otherwise one in the zone that has fewest of the rest.
func (s State) bringIn(kind wire.Step_Kind, servers []*pb.Server, out *pb.Server, zone string, spares []Sighting) *wire.Step {
	crowding := func(spare *pb.Server) int {
		if spare.Zone == zone {
			return -1
		}
		return len(filter(servers, func(other *pb.Server) bool { return other != out && other.Zone == spare.Zone }))
	}
	var best *pb.Server
	var named string
	for _, seen := range spares {
		if spare, _ := s.AsSpare(seen); spare != nil && (best == nil || crowding(spare) < crowding(best)) {
			best, named = spare, seen.Address
		}
	}
	if best == nil {
		return nil
	}
	step := s.aim(kind, servers, swapped(servers, out, best))
	step.Spare = named
	return step
}

func swapped(servers []*pb.Server, out, in *pb.Server) []*pb.Server {
	servers = slices.Clone(servers)
	servers[slices.Index(servers, out)] = in
	return servers
}
