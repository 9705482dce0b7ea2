package sim

import (
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/holder"
	"tenure/internal/core/wire"
	"tenure/verify/sim/world"
)

func (r *run) acquireAs(node string, incarnation uint64, at *world.Server, shard string, ttl time.Duration) (token uint64) {
	request := &pb.AcquireRequest{Node: node, Incarnation: incarnation, Shard: shard, Ttl: durationpb.New(ttl)}
	return r.served(at, pb.CallOf(request)).GetAcquire().GetToken()
}

// overtake makes a call that needs no disk, while the entries in flight wait for theirs.
func (r *run) overtake(leader *world.Server, call *pb.Call) {
	for _, s := range r.Servers {
		s.Stall(world.Log)
		r.After(r.between(0, 60*ms), s.Free)
	}
	leader.Call(call, func(*pb.Answer) {})
	r.Run(world.Promptly)
}

// renewWhileExpiring has a node that is heard all along, since the calls of a suspect wait for the log in any case.
func (r *run) renewWhileExpiring() {
	leader, _, _ := r.foundThree()
	incarnation := r.served(leader, register("c1")).GetRegister().GetIncarnation()
	token := r.acquireAs("c1", incarnation, leader, ownShards[0], r.shortestTTL)
	r.every(100*ms, func() {
		leader.Call(pb.CallOf(&pb.HeartbeatRequest{Node: "c1", Incarnation: incarnation}), func(*pb.Answer) {})
	})
	r.awaitProposal(func(c *wire.Command) bool { return c.GetExpire() != nil })
	r.overtake(leader, pick(r,
		pb.CallOf(&pb.HeartbeatRequest{Node: "c1", Incarnation: incarnation, Tokens: []uint64{token}}),
		pb.CallOf(&pb.RenewRequest{Node: "c1", Incarnation: incarnation, Leases: []*pb.RenewRequest_Held{{Shard: ownShards[0], Token: token}}})))
}

func (r *run) keepAliveWhileLapsing() {
	leader, _, _ := r.foundThree()
	session := r.served(leader, pb.CallOf(&pb.KeyspaceRequest{Op: pb.KeyspaceRequest_OPEN_SESSION})).GetKeyspace().GetSession()
	r.served(leader, pb.CallOf(&pb.KeyspaceRequest{Op: pb.KeyspaceRequest_GRANT, Session: session, Lease: 1, Ttl: 1}))
	r.awaitProposal(func(c *wire.Command) bool { return c.GetCall().GetKeyspace().GetOp() == pb.KeyspaceRequest_LAPSE })
	r.overtake(leader, pb.CallOf(&pb.KeyspaceRequest{Op: pb.KeyspaceRequest_KEEP_ALIVE, Lease: 1}))
	r.requireLapses()
}

// suspectUnevenLeases has a new leader count down the leases of a silent node from its predecessor's word.
func (r *run) suspectUnevenLeases() {
	leader, _, _ := r.foundThree()
	incarnation := r.served(leader, register("c1")).GetRegister().GetIncarnation()
	for i, ttl := range shuffled(r, []time.Duration{2 * r.shortestTTL, pb.MaxTTL}) {
		r.acquireAs("c1", incarnation, leader, ownShards[i], ttl)
	}
	r.awaitProposal(func(c *wire.Command) bool { return c.GetSuspect() != nil })
	r.After(r.between(0, 100*ms), leader.Kill)
	r.require(expires, 2*r.shortestTTL+vacancySlack, func() bool {
		return r.Spec().Lease(ownShards[0]).Holder == "" || r.Spec().Lease(ownShards[1]).Holder == ""
	})
	r.Run(2 * r.shortestTTL)
}

// grantUnheard is as if an acquire that the node had given up were to arrive after all.
func (r *run) grantUnheard() {
	leader, _, _ := r.foundThree()
	n := r.StartNode(holder.Config{Name: "n1", Known: r.Config(), TTL: r.shortestTTL}, r.drift())
	r.fleet, r.longestAwaited = []*world.Node{n}, r.shortestTTL
	r.require(rejoins, rejoinTime, func() bool { return n.Incarnation() != 0 })
	r.Run(r.between(0, time.Second))
	r.acquireAs(n.Name, n.Incarnation(), leader, ownShards[0], r.shortestTTL)
	r.Run(max(0, r.watchOrphans()-r.Now()))
}
