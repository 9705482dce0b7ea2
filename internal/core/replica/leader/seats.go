package leader

import (
	"log/slog"
	"time"

	"go.etcd.io/raft/v3"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/membership"
	"tenure/internal/core/wire"
)

// seat proposes the seats that are due, and reports whether any were. They come before all else that waits for the log.
func (r *reshaper) seat() bool {
	// A commit index is stored only with entries. Servers that restarted without it would count neither run, for good if the leader had gone.
	if r.State.JustSeated() && r.proposals.none() {
		r.proposals.empty()
	}
	step := r.dueSeats()
	if step == nil || !r.Raft.MayProposeStep() {
		return false
	}
	r.proposals.step(step)
	r.proposed = true
	r.trial = 0
	for _, seat := range step.Seats {
		r.followers.reseated[seat.Server]++
		r.Env.Note(slog.LevelInfo, "proposed a seat", "server", r.Peers.Name(seat.Server), "vacant", seat.Run == membership.Vacant)
	}
	return true
}

func (r *reshaper) dueSeats() *wire.Step {
	members := r.State.Members
	if r.Raft.ByCensus() { // Others may count by it until they have applied this entry, so the two must agree.
		return members.Reseat(func(s *pb.Server) uint64 { return r.Raft.Seat(s.Id) })
	}
	config := members.Config()
	if config.Joint && !r.lacksSuccessor() { // Any other leader that could commit the seats can end this without them.
		return nil
	}
	step := members.Reseat(r.wantedRun)
	stays := func(id uint64) bool { return r.Peers.InTouch(id) && r.Raft.Counts(id) }
	if step == nil || !membership.IsQuorum(config, stays) { // The entry would only hold up all that came after it.
		return nil
	}
	return step
}

// lacksSuccessor reports whether we must hand over, and nobody could be elected in our place.
func (r *reshaper) lacksSuccessor() bool {
	members := r.State.Members
	return members.Change().GetPhase() == pb.Change_HANDING_OVER && members.Config().Server(r.Env.ID).GetLeaving() && r.transfer.successor(raft.None) == raft.None
}

// wantedRun does not wait for a run to catch up. Raft is safe with a voter that is behind, and until it has its seat, the cluster
// tolerates one failure fewer.
func (r *reshaper) wantedRun(s *pb.Server) uint64 {
	switch g := r.Peers.Get(s.Id).Gossip; {
	case r.Peers.InTouch(s.Id) && r.Peers.Outdated(s.Id): // A census may have given it another run since, whose seat this would take.
	case r.Peers.InTouch(s.Id) && r.Raft.Ended(s.Id, g.GetRun()): // Its answer has come by way of another server, ahead of its own gossip.
	case r.Peers.Thawing() && r.asksUs(g.GetCensus()): // We answer it only once we have thawed, and this SEAT would cross it.
	case s.Id != r.Env.ID && r.Peers.InTouch(s.Id) && g.HeardBoot == r.Env.Boot && r.hasLasted(s.Id):
		return g.Run
	case s.Role == pb.Voter && r.Peers.SpareInPlaceOf(s.Id) != nil:
		return membership.Vacant
	}
	return r.State.Members.Seat(s.Id)
}

func (r *reshaper) asksUs(census *wire.Census) bool {
	run, asked := census.GetAsked()[r.Env.ID]
	return asked && run == r.Env.Run && !membership.Census{Census: census}.Over(r.State.Members)
}

// hasLasted makes a server that keeps rebooting wait for its seat, for up to 31 commits. Nothing is proposed behind a SEAT, so it
// could otherwise hold up a slow majority's writes again and again.
func (r *reshaper) hasLasted(id uint64) bool {
	const maxDoublings = 5
	commits := 1<<min(r.followers.reseated[id], maxDoublings) - 1
	return r.Env.Since(r.Peers.Get(id).MetAt) >= time.Duration(commits)*r.Disks.UsualCommit() && !r.Peers.Get(id).Belated()
}
