package sim

import (
	"fmt"
	"math"
	"slices"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/holder"
	"tenure/verify/sim/world"
)

// A caller is a node whose client is written in another language, and not carefully. It makes each call by
// itself at any server, with a request id or without. It gives every lease a ttl of its own, sends old calls
// again, uses dead tokens and those of others, and falls silent without a word. The spec checks its answers.
type caller struct {
	*run
	name           string
	*world.Process // Nil until it has registered.
	earlier        []*world.Process

	leases   []grant // All that it has been told of in any incarnation, the newest last.
	sent     []sentCall
	lastID   uint64
	revision uint64 // The highest seen.
	stamp    []byte

	silentUntil world.Time
	late        bool // All its heartbeats say so.
}

type grant struct {
	shard string
	token uint64
	ttl   *durationpb.Duration
}

type sentCall struct {
	by   *world.Process
	call *pb.Call
}

// startCallers leaves some runs to the holders alone, whose leases then change hands undisturbed.
func (r *run) startCallers() {
	for i := range pick(r, 0, 1, 1, 2) {
		c := &caller{run: r, name: fmt.Sprint("c", i+1), late: r.Chance(0.2)}
		r.callers = append(r.callers, c)
		r.repeat(pick(r, 20*ms, 50*ms, 200*ms), c.work)
	}
}

func (c *caller) work() {
	if c.over || c.Now() < c.silentUntil {
		return
	}
	switch dice := c.Rand.IntN(100); {
	case c.Process == nil, dice < 1:
		c.register()
	case dice < 3:
		c.silentUntil = c.Now() + c.between(500*ms, 2*c.shortestTTL+time.Second)
	case dice < 25 || len(c.leases) == 0 && dice < 60:
		c.send(c.acquire)
	case dice < 45:
		c.send(c.renew)
	case dice < 52:
		c.send(c.release)
	case dice < 70:
		c.send(c.write)
	case dice < 78:
		c.send(c.campaign)
	case dice < 90 && len(c.sent) > 0:
		again := recent(c.run, c.sent)
		c.sendCopy(again.by, again.call)
	default:
		c.sendCopy(c.Process, c.read())
	}
}

// recent picks one of the items, most likely one of the last few.
func recent[T any](r *run, items []T) T {
	return pick(r, items[max(0, len(items)-pick(r, 1, 3, 3, len(items))):]...)
}

func (c *caller) register() {
	call := pb.CallOf(&pb.RegisterRequest{Node: c.name, Address: fmt.Sprint(c.name, ":", c.Rand.IntN(3)), Zone: pick(c.run, "", "east"), RequestId: c.id()})
	call.GetRegister().IfNoneSince = pick(c.run, new(uint64(math.MaxUint64)), new(c.revision)) // The first supersedes, however late it comes.
	if c.Chance(0.25) {
		c.sendRegistration(pb.CallOf(&pb.RegisterRequest{Node: c.name, RequestId: c.id()}))
	}
	c.sendRegistration(call)
}

func (c *caller) sendRegistration(call *pb.Call) {
	for range pick(c.run, 1, 1, 2) {
		c.server().Relay(call, func(a *pb.Answer) {
			c.revision = max(c.revision, a.GetRevision())
			if told := a.GetRegister().GetIncarnation(); told != 0 && (c.Process == nil || told > c.Incarnation) {
				c.Process = c.Registered(c.name, told)
				c.earlier = append(c.earlier, c.Process)
			}
		})
		if call.GetRegister().RequestId == 0 {
			return
		}
	}
}

func (r *run) server() *world.Server {
	if leader := r.Leader(); leader != nil && r.Chance(0.6) {
		return leader
	}
	return r.Server(pick(r, r.Config().Servers...).Name)
}

// id returns the next request id, or none.
func (c *caller) id() uint64 {
	c.lastID++
	return pick(c.run, 0, c.lastID)
}

// send makes a call, now and then in the name of an incarnation that has been superseded.
func (c *caller) send(request func(incarnation uint64) *pb.Call) {
	p := c.Process
	if c.Chance(0.05) {
		p = pick(c.run, c.earlier...)
	}
	call := request(p.Incarnation)
	call.Stamp = pick(c.run, c.stamp, nil)
	if call.Kind().Repeat == pb.AtMostOnce {
		c.sent = append(c.sent, sentCall{p, call})
	}
	c.sendCopy(p, call)
}

func (c *caller) sendCopy(p *world.Process, call *pb.Call) {
	ttl := call.GetAcquire().GetTtl()
	if accept := call.GetAccept(); accept != nil {
		ttl = accept.Ttl
	}
	p.Send(c.server(), call, c.Chance(0.4), func(a *pb.Answer) {
		c.revision = max(c.revision, a.GetRevision())
		c.stamp = a.GetStamp() // Any that it has been told will do, or none.
		if a.GetRefusal().GetReason() == pb.Reason_STALE_INCARNATION && p == c.Process {
			c.Process = nil // A registration whose answer was lost has superseded it.
		}
		for shard, token := range holder.Won(call, a) {
			if token != 0 && !slices.ContainsFunc(c.leases, func(g grant) bool { return g.token == token }) {
				c.leases = append(c.leases, grant{shard, token, ttl})
				c.tokens = append(c.tokens, world.Tenure{Shard: shard, Token: token})
			}
		}
	})
}

// lease returns one of its own as a rule, and otherwise anybody's token for any shard.
func (c *caller) lease() grant {
	if len(c.leases) > 0 && c.Chance(0.9) {
		return recent(c.run, c.leases)
	}
	return grant{c.anyShard(), c.anyToken().Token, durationpb.New(c.drawTTL())}
}

func (c *caller) acquire(incarnation uint64) *pb.Call {
	wanted := grant{shard: c.anyShard(), ttl: durationpb.New(c.drawTTL())}
	if c.Chance(0.4) {
		wanted = c.lease() // Which renews it, if it has lasted.
	}
	return pb.CallOf(&pb.AcquireRequest{Shard: wanted.shard, Node: c.name, Incarnation: incarnation, Ttl: wanted.ttl, RequestId: c.id()})
}

func (c *caller) renew(incarnation uint64) *pb.Call {
	byName := &pb.RenewRequest{Node: c.name, Incarnation: incarnation}
	byToken := &pb.HeartbeatRequest{Node: c.name, Incarnation: incarnation}
	for range c.Rand.IntN(4) {
		l := c.lease()
		if !slices.ContainsFunc(byName.Leases, func(h *pb.RenewRequest_Held) bool { return h.Shard == l.shard }) {
			byName.Leases = append(byName.Leases, &pb.RenewRequest_Held{Shard: l.shard, Token: l.token})
			byToken.Tokens = append(byToken.Tokens, l.token)
		}
	}
	byToken.KeepAll = c.Chance(0.5)
	if byToken.KeepAll && c.Chance(0.3) {
		byToken.IfTokenSum = new(c.lease().token)
	}
	byToken.InPart = c.Chance(0.5)
	byToken.Late = c.late
	if c.Chance(0.3) {
		byToken.Complete = &pb.TokenRange{First: pick(c.run, 0, c.lease().token), Last: pick(c.run, math.MaxUint64, c.lease().token)}
	}
	if c.Chance(0.4) {
		return pb.CallOf(byToken)
	}
	return pb.CallOf(byName)
}

func (c *caller) release(incarnation uint64) *pb.Call {
	if c.Chance(0.1) {
		return pb.CallOf(&pb.LeaveRequest{Node: c.name, Incarnation: incarnation})
	}
	if c.Chance(0.4) {
		many := &pb.ReleaseManyRequest{Node: c.name, Incarnation: incarnation}
		for range c.Rand.IntN(4) {
			if l := c.lease(); !slices.Contains(many.Tokens, l.token) {
				many.Shards, many.Tokens = append(many.Shards, l.shard), append(many.Tokens, l.token)
			}
		}
		return pb.CallOf(many)
	}
	l := c.lease()
	return pb.CallOf(&pb.ReleaseRequest{Shard: l.shard, Token: l.token, Node: c.name, Incarnation: incarnation})
}

func (c *caller) write(incarnation uint64) *pb.Call {
	l, key, id := c.lease(), c.deletableKey(), c.id()
	settledBelow := pick(c.run, 0, 0, id-min(id, 10), id)
	ifRevision := pick(c.run, nil, nil, new(uint64(0)), new(c.revision))
	if c.Chance(0.3) {
		return pb.CallOf(&pb.DeleteRequest{
			Shard: l.shard, Token: l.token, Node: c.name, Incarnation: incarnation,
			Key: key, IfRevision: ifRevision, RequestId: id, SettledBelow: settledBelow,
		})
	}
	return pb.CallOf(&pb.PutRequest{
		Shard: l.shard, Token: l.token, Node: c.name, Incarnation: incarnation,
		Key: key, Value: fmt.Append(nil, c.lastID), IfRevision: ifRevision, RequestId: id, SettledBelow: settledBelow,
	})
}

// campaign makes one of a candidate's calls, whatever notices the caller has had.
func (c *caller) campaign(incarnation uint64) *pb.Call {
	shard, other := c.anyShard(), c.anyShard()
	switch c.Rand.IntN(4) {
	case 0:
		return pb.CallOf(&pb.BidRequest{Node: c.name, Incarnation: incarnation, Bids: []*pb.BidRequest_Bid{{Shard: shard, Decline: c.Chance(0.3), CanvassedAt: max(c.revision, 1)}}})
	case 1:
		c.lastID++
		shards := slices.Compact([]string{shard, other})
		return pb.CallOf(&pb.AcceptRequest{Node: c.name, Incarnation: incarnation, Shards: shards, Ttl: durationpb.New(c.drawTTL()), RequestId: c.lastID})
	}
	candidacy := &pb.Candidacy{Shard: shard, Unfit: c.Chance(0.3)}
	if c.Chance(0.1) {
		return pb.CallOf(&pb.StandRequest{Node: c.name, Incarnation: incarnation, WithdrawAll: true, RequestId: c.id()})
	}
	if c.Chance(0.3) {
		return pb.CallOf(&pb.StandRequest{Node: c.name, Incarnation: incarnation, AsBefore: pb.DigestOf([]*pb.Candidacy{candidacy}), RequestId: c.id()})
	}
	return pb.CallOf(&pb.StandRequest{Node: c.name, Incarnation: incarnation, Candidacies: []*pb.Candidacy{candidacy}, Withdrawn: []string{other}, RequestId: c.id()})
}
