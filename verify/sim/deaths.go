package sim

import (
	"time"

	pb "tenure/api/tenure/v1"
	"tenure/verify/sim/world"
)

// crashNode kills a node's process on a machine that lives, and proves it. The proof is always true. What is
// tested is what the cluster makes of one that comes before the dead process's last calls, after its successor's
// first, or many times.
func (r *run) crashNode(*world.Server) bool {
	i := r.Rand.IntN(len(r.fleet))
	n := r.fleet[i]
	if !n.Up() || n.Incarnation() == 0 {
		return false
	}
	// Like a database that `tenure hold` has not yet stopped, these are led on for as long as their leases last.
	var outliving, stopped []world.Tenure
	outlives := pick(r, 0, 0, 0.5)
	for _, t := range n.Acting() {
		if r.Chance(outlives) {
			outliving = append(outliving, t)
		} else {
			stopped = append(stopped, t)
		}
	}
	n.Crash(outliving)
	for _, proof := range proofsOf(n, stopped, len(outliving) == 0) {
		r.deliver(proof)
	}
	r.restartNode(i, pick(r, 0, r.outage()))
	return true
}

func proofsOf(n *world.Node, stopped []world.Tenure, all bool) (proofs []*pb.DeregisterRequest) {
	proof := func() *pb.DeregisterRequest { return &pb.DeregisterRequest{Node: n.Name, Incarnation: n.Incarnation()} }
	proofs = append(proofs, proof()) // As it stands, it releases nothing.
	if all {
		proofs[0].Release = &pb.DeregisterRequest_ReleaseAll{ReleaseAll: true}
		return proofs
	}
	for _, t := range stopped {
		one := proof()
		one.Release = &pb.DeregisterRequest_ReleaseToken{ReleaseToken: t.Token}
		proofs = append(proofs, one)
	}
	return proofs
}

// deliver sends copies of a proof by any way, from at once until several leases later.
func (r *run) deliver(proof *pb.DeregisterRequest) {
	var after time.Duration
	for range pick(r, 1, 2, 5) {
		after += r.between(0, pick(r, 0, 50*ms, 3*time.Second))
		r.After(after, func() {
			s := r.victim(r.Leader())
			pick(r, s.Call, s.Relay)(pb.CallOf(proof), func(*pb.Answer) {})
		})
	}
}
