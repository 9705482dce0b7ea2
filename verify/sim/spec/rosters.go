package spec

import (
	"google.golang.org/protobuf/proto"

	pb "tenure/api/tenure/v1"
)

// An accept with an offer is held to all the rules of one that names its shards. It may also be told to name them.

// Listed takes a roster that a server is about to deliver.
func (s *Spec) Listed(r *pb.Roster) {
	if s.rosters == nil {
		s.rosters = map[uint64][]string{}
	}
	s.rosters[r.Id] = nil
	for _, name := range r.Names() {
		s.rosters[r.Id] = append(s.rosters[r.Id], name)
	}
}

// named returns the accept for which an offer stands.
func (s *Spec) named(call *pb.Call) *pb.Call {
	call = proto.CloneOf(call)
	r := call.GetAccept()
	readings, _ := r.Offer.AppendReadings(nil)
	for _, reading := range readings {
		r.Shards = append(r.Shards, s.rosters[r.Offer.Roster][reading.Place])
	}
	r.Offer = nil
	return call
}

// awards reports whether the step is the accept that was logged for the window's offer, and allows a. That names only what the offer won.
func (st *step) awards(w Window, a *pb.Answer) bool {
	return w.offered && st.request == w.request && st.current(actor(w.call)) && st.tellsWon(actor(w.call), w.call.GetAccept(), a)
}
