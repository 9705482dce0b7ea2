package leader

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/membership"
	"tenure/internal/core/mono"
	"tenure/internal/core/wire"
)

// A look at a spare costs a handshake. One that dies in between costs a replacement five seconds.
const lookEvery = time.Second

// A healer watches for dead voters, and looks at the named spares. Package membership decides what to do about them.
//
// It measures in the time that this server has run, and counts a silence only within its own term. A server that was itself
// paused, cut off or without a majority would otherwise take all that time for another's death.
type healer struct {
	*Post
	heardAt map[uint64]time.Duration // When some server last heard from each member.
	looks   map[string]*look         // By address.
	headway map[uint64]headway       // Of each learner.
}

// headway is how far a learner had got at the last tick, and when it last got further.
type headway struct {
	fetched, stored uint64
	at              time.Duration
}

type look struct {
	seen    *membership.Sighting // Nil until the first has ended.
	dueAt   mono.Instant
	pending bool
}

// Reconfigured has every server count the rest that follows a healing, from when it applied the beginning or else from its own
// start. So an election does not lengthen the rest, a restart may, and neither shortens it.
func (p *Post) Reconfigured(before membership.State) {
	if p.State.Members.LastHealing() > before.LastHealing() {
		p.RestsFrom = p.Env.Now
	}
}

func (h *healer) restLeft() time.Duration {
	if !h.State.Members.Resting {
		return 0
	}
	return max(0, h.State.Members.AtMostEvery()-h.Env.Since(h.RestsFrom))
}

func (h *healer) tick() {
	members := h.State.Members
	maps.DeleteFunc(h.heardAt, func(id uint64, _ time.Duration) bool { return members.Config().Server(id) == nil })
	for _, s := range members.Config().Servers {
		if _, watched := h.heardAt[s.Id]; !watched || h.anyoneHears(s.Id) {
			h.heardAt[s.Id] = h.Peers.Ran()
		}
	}
	h.followLearners()
	h.lookAtSpares()
}

// lookAtSpares looks at those that are named, and those that have taken the places of members.
func (h *healer) lookAtSpares() {
	addresses := slices.Clone(h.State.Members.Spares.GetAddresses())
	for _, s := range h.State.Members.Config().Servers {
		if h.Peers.SpareInPlaceOf(s.Id) != nil {
			addresses = append(addresses, s.Address)
		}
	}
	maps.DeleteFunc(h.looks, func(address string, _ *look) bool { return !slices.Contains(addresses, address) })
	for _, address := range addresses {
		if h.looks[address] == nil {
			h.looks[address] = &look{dueAt: h.Env.Now}
		}
		if l := h.looks[address]; !l.pending && h.Env.Now >= l.dueAt {
			l.pending = true
			h.Env.Out.Sights = append(h.Env.Out.Sights, address)
		}
	}
}

func (h *healer) followLearners() {
	config := h.State.Members.Config()
	maps.DeleteFunc(h.headway, func(id uint64, _ headway) bool { return config.Server(id).GetRole() != pb.Learner })
	for _, s := range config.Servers {
		if s.Role != pb.Learner {
			continue
		}
		g := h.Peers.Get(s.Id).Gossip
		next := headway{g.GetDownload().GetBytes(), g.GetStored(), h.Peers.Ran()}
		if last, followed := h.headway[s.Id]; followed && next.fetched <= last.fetched && next.stored <= last.stored {
			next.at = last.at
		}
		h.headway[s.Id] = next
	}
}

func (h *healer) idle(id uint64) time.Duration {
	if last, followed := h.headway[id]; followed {
		return h.Peers.Ran() - last.at
	}
	return 0
}

// anyoneHears spares a voter that is only cut off from us. The fault may as well be ours.
// It also spares one that has another history, of which the status must go on telling until an operator has chosen.
func (h *healer) anyoneHears(id uint64) bool {
	return h.Peers.Live(id) || h.Peers.Parted(id) || slices.ContainsFunc(h.State.Members.Config().Servers, func(s *pb.Server) bool {
		return h.Peers.Live(s.Id) && slices.Contains(h.Peers.Get(s.Id).Gossip.GetHears(), id)
	})
}

func (h *healer) unheard(id uint64) time.Duration {
	if at, watched := h.heardAt[id]; watched && !h.anyoneHears(id) { // It may have spoken since the last tick.
		return h.Peers.Ran() - at
	}
	return 0
}

// Sighted takes what has answered at a named address.
func (t *Term) Sighted(seen membership.Sighting) {
	if l := t.healer.looks[seen.Address]; l != nil {
		*l = look{seen: &seen, dueAt: t.Env.Now.Add(lookEvery)}
	}
}

// watch also reports whether every spare has been looked at. Until then the best may be missing.
func (h *healer) watch() (w membership.Watch, whole bool) {
	w.Unheard = h.unheard
	w.Idle = h.idle
	named := h.State.Members.Spares.GetAddresses()
	for _, address := range named {
		if seen := h.seenAt(address); seen != nil {
			w.Spares = append(w.Spares, *seen)
		}
	}
	return w, len(w.Spares) == len(named)
}

func (h *healer) seenAt(address string) *membership.Sighting {
	if l := h.looks[address]; l != nil {
		return l.seen
	}
	return nil
}

// againstStandIn says why the spare in a member's place cannot be taken yet, or returns "". Its greeting shows only that its Raft
// port answers, and it must pass the checks that an operator's newcomer would.
func (h *healer) againstStandIn(id uint64) string {
	spare := h.Peers.SpareInPlaceOf(id)
	if spare == nil {
		return ""
	}
	address := h.Peers.Server(id).GetAddress()
	if seen := h.seenAt(address); seen != nil && seen.Found.GetServer().GetId() == spare.Id {
		return seen.Trouble
	}
	return "that has yet to answer at " + address
}

// next is State.Next, with healing. A voter that can be repaired in its own place uses up no spare.
func (h *healer) next(unvetted func(id uint64) membership.Health) (step *wire.Step, handOver bool) {
	members := h.State.Members
	health := func(id uint64) membership.Health {
		of := unvetted(id)
		if h.againstStandIn(id) != "" {
			of.Spare = nil
		}
		return of
	}
	if step := cmp.Or(members.OverdueUpgrade(), members.NextEpoch(h.State.Leases.LossAcceptedAt())); step != nil {
		return step, false
	}
	step, handOver = members.Next(h.Env.Now, h.Env.ID, health)
	if step.GetKind() == wire.Step_ENTER && h.Comparer.Reviewing() {
		step = nil
	}
	switch w, whole := h.watch(); {
	case members.Change() != nil && (whole || len(members.Change().Spares) == 0):
		step = cmp.Or(members.RethinkHealing(h.Env.Now, w, health), step)
		if step == nil && whole && h.restLeft() == 0 && !h.Peers.Thawing() {
			step = members.MakeWayForHealing(h.Env.Now, w, health)
		}
		return step, handOver
	case members.Change().GetPhase() == pb.Change_CATCHING_UP: // Its spare may just have been named no longer.
		return nil, false
	case step != nil || !whole || members.Spares == nil || h.Peers.Thawing():
		return step, handOver
	case members.Resting && h.restLeft() == 0:
		return members.Step(wire.Step_RESTED), false
	default:
		return members.Heal(w), false
	}
}

func (h *healer) status() *pb.Healing {
	members := h.State.Members
	if members.Spares == nil {
		return nil
	}
	status := &pb.Healing{DeadAfter: durationpb.New(members.DeadAfter()), AtMostEvery: durationpb.New(members.AtMostEvery())}
	if left := h.restLeft(); left > 0 {
		status.RestsFor = durationpb.New(left)
	}
	for _, address := range members.Spares.Addresses {
		spare := &pb.Healing_Spare{Address: address}
		if seen := h.seenAt(address); seen != nil {
			found := seen.Found
			spare.Name, spare.Zone, spare.Build = found.GetServer().GetName(), found.GetServer().GetZone(), found.GetBuild()
			_, spare.Reason = members.AsSpare(*seen)
			spare.Ready = spare.Reason == ""
		}
		status.Spares = append(status.Spares, spare)
	}
	for _, s := range membership.Outgoing(members.Config()) {
		if silence := h.unheard(s.Id); silence > 0 {
			status.Dead = append(status.Dead, &pb.Healing_Dead{Name: s.Name, Silence: durationpb.New(silence)})
		}
	}
	slices.SortStableFunc(status.Dead, func(a, b *pb.Healing_Dead) int { return cmp.Compare(b.Silence.AsDuration(), a.Silence.AsDuration()) })
	return status
}
