package main

import (
	"context"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/lineage/lineagetest"
)

const (
	bidders  = 3
	intruder = "intruder-" // How the name of a node begins that must never win.
	sleeper  = "sleeper"

	drainedIntruder = intruder + "drained"
	// It claims that history is lost, which stops every grant of its certificate's shards. So those are its own.
	aheadIntruder, aheadPrefix = intruder + "ahead", "ahead/"
)

var (
	restlessShards = numbered("restless/", 8) // Their candidates keep restarting.
	offeredShards  = numbered("offered/", 16) // Their candidates stand once, at the start.
	wideShards     = numbered("wide/", 4096)  // The most that one Accept may name.
	dormantShards  = numbered("dormant/", 300)
	aheadShards    = numbered(aheadPrefix, 4)

	bidderNames = numbered("bidder", bidders)
)

// An acceptor is a node on gRPC sessions, which takes its shards by Accept. Each copy of a request may go
// through another server.
type acceptor struct {
	caller
	incarnation, lastID atomic.Uint64
	wonBy               sync.Map // From a shard to the Accept that last won it.
}

func newAcceptor(c *cluster, name string) *acceptor {
	a := &acceptor{caller: newCaller(c, "node", name, bySession)}
	a.register()
	return a
}

// register promises so few heartbeats that no fault here makes the node count as silent. So it must end the last incarnation
// itself, which leaves that one's leases to run out.
func (a *acceptor) register() {
	if last := a.incarnation.Load(); last != 0 {
		a.persist(&pb.DeregisterRequest{Node: a.name, Incarnation: last})
	}
	request := &pb.RegisterRequest{Node: a.name, RequestId: rand.Uint64(), HeartbeatInterval: durationpb.New(10 * time.Second)}
	request.IfNoneSince = new(uint64(math.MaxUint64))
	a.incarnation.Store(ask[*pb.RegisterResponse](a.caller, request).GetIncarnation())
}

func (a *acceptor) claim(shard string) claim { return claim{shard, a.name, 0, a.incarnation.Load()} }

func (a *acceptor) accept(shards []string) *pb.AcceptRequest {
	return a.claim("").accept(a.lastID.Add(1), shards...)
}

func (a *acceptor) stand(candidacies []*pb.Candidacy, withdrawn []string) proto.Message {
	request := &pb.StandRequest{Node: a.name, Incarnation: a.incarnation.Load(), RequestId: a.lastID.Add(1),
		Candidacies: candidacies, Withdrawn: withdrawn}
	a.persist(request)
	return request
}

func (a *acceptor) standFor(shards []string, unfit bool) {
	a.stand(each(shards, func(shard string) *pb.Candidacy { return &pb.Candidacy{Shard: shard, Unfit: unfit} }), nil)
}

func (a *acceptor) beat(ctx context.Context) {
	for ; ctx.Err() == nil; time.Sleep(100 * time.Millisecond) {
		go a.once(&pb.HeartbeatRequest{Node: a.name, Incarnation: a.incarnation.Load()})
	}
}

// bid answers a canvass after a random pause, so that bids arrive in any order. Positions are random where there are no true ones.
func (a *acceptor) bid(n *pb.Notice, shards []string, decline bool) {
	if len(shards) == 0 {
		return
	}
	time.Sleep(rand.N(20 * time.Millisecond))
	a.once(&pb.BidRequest{Node: a.name, Incarnation: a.incarnation.Load(), Bids: each(shards, func(shard string) *pb.BidRequest_Bid {
		b := &pb.BidRequest_Bid{Shard: shard, Position: rand.Uint64N(1000), Decline: decline, CanvassedAt: n.Revision}
		if shard == handedShard || isBereft(shard) || slices.Contains(offeredShards, shard) || slices.Contains(postedShards, shard) {
			b.Position = truePosition(shard, a.name)
		}
		return b
	})})
}

// told returns the leases that a copy of an Accept was told of.
func told(k call) (leases []claim) {
	reply, _ := k.reply.(*pb.AcceptResponse)
	request := k.request.(*pb.AcceptRequest)
	for i, token := range reply.GetTokens() {
		if token != 0 && i < len(request.Shards) {
			leases = append(leases, claim{request.Shards[i], request.Node, token, request.Incarnation})
		}
	}
	return leases
}

func (a *acceptor) release(leases []claim) {
	for _, c := range leases {
		a.persist(c.release())
	}
}

// take accepts shards and uses them. Copies of the request go beside it, just after the leases end, and much later.
func (a *acceptor) take(ctx context.Context, shards []string) {
	request, asked := a.accept(shards), now()
	if rand.IntN(3) == 0 {
		go a.once(request)
	}
	leases := told(a.persist(request))
	if len(leases) == 0 {
		return
	}
	for _, c := range leases {
		a.writeOffered(c, asked)
	}
	for _, c := range leases { // From here on a copy may release them.
		a.wonBy.Store(c.shard, request)
	}
	a.hold(ctx, request, leases)
	late := func() {
		if ctx.Err() == nil {
			a.release(told(a.once(request)))
		}
	}
	late()
	time.AfterFunc(rand.N(3*shortTTL), late)
}

func (a *acceptor) hold(ctx context.Context, request *pb.AcceptRequest, leases []claim) {
	one := pick(leases)
	switch rand.IntN(20) {
	case 0: // Do nothing but repeat, for as long as the answer has the token.
		for ; ctx.Err() == nil; time.Sleep(100 * time.Millisecond) {
			if k := a.once(request); k.final() && !slices.Contains(told(k), one) {
				break
			}
		}
		return
	case 1: // Accept them again under a new id when they have nearly run out, and walk away.
		time.Sleep(shortTTL * 3 / 4)
		a.once(a.accept(request.Shards))
		return
	case 2, 3: // Renew one by an acquire, which uses a higher id.
		a.persist(one.acquire(a.lastID.Add(1)))
	case 4, 5: // End only one.
		a.persist(one.release())
	default:
		a.once(&pb.HeartbeatRequest{Node: a.name, Incarnation: one.incarnation, Tokens: each(leases, func(c claim) uint64 { return c.token })})
		a.persist(one.put(pick(keys), a.lastID.Add(1), nil))
	}
	a.once(request)
	a.release(leases)
}

// newBidder returns a candidate that bids when canvassed, and accepts when invited. That is also when a copy of
// the Accept that last won it the shard has its best chance to win again.
func newBidder(ctx context.Context, c *cluster, name string, shards []string) *acceptor {
	a := newAcceptor(c, name)
	a.heard = func(n *pb.Notice) {
		go a.bid(n, n.Canvass, false)
		if len(n.Invite) == 0 || ctx.Err() != nil {
			return
		}
		go func() {
			if old, ok := a.wonBy.Load(pick(n.Invite)); ok && rand.IntN(3) == 0 {
				a.release(told(a.once(old.(proto.Message))))
			}
			a.take(ctx, n.Invite)
		}()
	}
	a.standFor(shards, false)
	return a
}

// presume accepts shards without waiting to be invited, some of them named twice, and one that it does not stand for.
func (a *acceptor) presume(shards []string) func(context.Context) {
	return func(ctx context.Context) {
		for ; ctx.Err() == nil; time.Sleep(rand.N(100 * time.Millisecond)) {
			twice := pick(shards)
			a.take(ctx, []string{twice, pick(openShards), pick(shards), pick(shards), twice})
		}
	}
}

// restart now and then registers again, while Accepts of the old incarnation are on their way.
func (a *acceptor) restart(ctx context.Context) {
	for ; ctx.Err() == nil; time.Sleep(rand.N(2 * faultTime)) {
		a.register()
		a.standFor(restlessShards, false)
	}
}

// sweep is the only candidate for the widest Accept. It sends that twice at once, and lets all its leases run out
// together. When it is next invited to them, it first sends the old request again.
func (a *acceptor) sweep(ctx context.Context) {
	for request := a.accept(wideShards); ctx.Err() == nil; {
		a.standFor(wideShards, false)
		time.Sleep(300 * time.Millisecond)
		a.once(request)
		request = a.accept(wideShards)
		go a.once(request)
		a.persist(request)
		a.stand(nil, wideShards)
		select {
		case <-time.After(30 * time.Second):
		case <-ctx.Done():
		}
	}
}

// falter is the work of a replica that is down. A shard may wait 5 s for one that declines, which would hide a vacancy of any other cause.
// So it does as the manual says, and soon stands as unfit. Then it tries again.
func (a *acceptor) falter(ctx context.Context) {
	for ctx.Err() == nil {
		a.standFor(offeredShards, false)
		time.Sleep(rand.N(500 * time.Millisecond))
		a.standFor(offeredShards, true)
		time.Sleep(250 * time.Millisecond)
	}
}

// intruders returns the work of nodes that keep asking for shards, and must never win, each for its own reason.
func intruders(operator caller) []func(context.Context) {
	named := func(reason string) *acceptor { return newOnlooker(operator.cluster, intruder+reason) }
	stranger, unfit, declining, drained, ahead := named("stranger"), named("unfit"), named("declining"), named("drained"), named("ahead")
	unfit.standFor(offeredShards, true)
	declining.heard = func(n *pb.Notice) { go declining.bid(n, slices.Concat(n.Canvass, n.Invite), true) }
	operator.persist(&pb.DrainRequest{Node: drained.name})
	drained.standFor(offeredShards, false)
	status, _ := operator.persist(&pb.StatusRequest{}).reply.(*pb.StatusResponse)
	ahead.stamp = lineagetest.Lost(status.GetClusterId(), 1<<60)
	return []func(context.Context){unfit.beat, declining.beat, drained.beat, stranger.intrude(offeredShards), unfit.intrude(offeredShards),
		declining.falter, declining.intrude(offeredShards), drained.intrude(slices.Concat(offeredShards, openShards)), ahead.intrude(aheadShards)}
}

func (a *acceptor) intrude(shards []string) func(context.Context) {
	return func(ctx context.Context) {
		for ; ctx.Err() == nil; time.Sleep(50 * time.Millisecond) {
			go a.once(a.accept([]string{pick(shards), pick(shards), pick(shards)}))
			go a.once(a.claim(pick(shards)).acquire(a.lastID.Add(1)))
		}
	}
}

// doze keeps changing candidacies, sends late copies of its changes, and reads back how many it has. It stops changing
// halfway through each minute, so that what it has must survive faults without being written again.
func (a *acceptor) doze(ctx context.Context) {
	var sent []proto.Message
	for ; ctx.Err() == nil; time.Sleep(100 * time.Millisecond) {
		if len(sent) == 50 {
			a.register()
		}
		if now()%time.Minute < time.Minute/2 || sent == nil {
			shards := each(rand.Perm(len(dormantShards))[:6], func(i int) string { return dormantShards[i] })
			sent = append(sent, a.stand(each(shards[:4], func(shard string) *pb.Candidacy {
				return &pb.Candidacy{Shard: shard, Unfit: rand.IntN(4) == 0}
			}), shards[4:]))
		}
		a.once(pick(sent))
		a.persist(&pb.ListNodesRequest{Prefix: a.name})
	}
}

// wake bids for whatever the node is canvassed for, so that the invitations show which candidacies it still has.
func (a *acceptor) wake() {
	a.persist(&pb.ListNodesRequest{Prefix: a.name})
	ctx, cancel := context.WithTimeout(context.Background(), shortTTL+timeLimit)
	defer cancel()
	a.beat(ctx)
}

// newOnlooker returns a node that bids when canvassed, and ignores its invitations.
func newOnlooker(c *cluster, name string) *acceptor {
	a := newAcceptor(c, name)
	a.heard = func(n *pb.Notice) { go a.bid(n, n.Canvass, false) }
	return a
}
