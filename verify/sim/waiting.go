package sim

import (
	"slices"

	pb "tenure/api/tenure/v1"
	"tenure/verify/sim/world"
)

// A strict server that has lost its sync marker waits for a leader or for every voter, so a bare majority may rightly not serve.
// It must if enough of it have their sync markers. Otherwise the operator does one of the two things that the status advises,
// and then it must serve as promptly as any other.
type waiting struct {
	startsAll bool // And accepts the risk only if some voter has come back empty.
	accepting bool
}

// endWaiting is for when a majority has just been healed.
func (r *run) endWaiting() {
	if r.Replica.BareMajority || !slices.ContainsFunc(r.sets(), r.lacksSyncMarkers) {
		return
	}
	if r.startsAll {
		for _, listed := range slices.Concat(r.sets()...) {
			r.heal(r.Server(listed.Name))
		}
	}
	if !r.accepting {
		r.accepting = true
		r.every(50*ms, r.acceptRisk)
	}
}

func (r *run) lacksSyncMarkers(set []*pb.Server) bool {
	sure := slices.DeleteFunc(r.intact(set), func(s *world.Server) bool { return !slices.Contains(r.healed, s) || !s.SeatedAmong(r.healed) })
	return 2*len(sure) <= len(set)
}

// acceptRisk is right about every disk that it speaks for.
func (r *run) acceptRisk() {
	if r.startsAll && !slices.ContainsFunc(slices.Concat(r.sets()...), r.vanished) {
		return
	}
	for _, s := range r.healed {
		if s.Up() && s.Intact(s.ID()) && !s.SeatedAmong(r.healed) && len(s.Status().Description.Awaits) > 0 {
			s.AcceptRisk()
		}
	}
}

// vanished reports whether a voter has gone, and left no spare in its place that could say what became of it.
func (r *run) vanished(listed *pb.Server) bool {
	s := r.Server(listed.Name)
	return s.ID() != listed.Id && (!s.HasSetAside(listed.Id) || s.HasSetAsideACopy(listed.Id))
}
