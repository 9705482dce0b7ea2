package replicated

import (
	"maps"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/holder"
	"tenure/verify/sim/world"
)

const beatEvery = 150 * ms

// A unary process is written from docs/use/writing-a-node.md alone, as one that posts JSON would be. It has no session, so its notices
// come with the answers to its heartbeats. It takes no rosters, and names its leases.
type unary struct {
	node        *node
	incarnation uint64
	requests    uint64

	dead, frozen, closing bool
	inbox                 []func()
	up, down              world.Link

	leases    map[uint64]*unaryLease
	spent     map[uint64]bool      // The tokens that it has released.
	stands    []func()             // The first is under way.
	reading   map[string]*question // The readings that are under way.
	unheard   map[string]int       // The reports of restarts that have yet to be answered...
	heardAt   map[string]uint64    // ...and the revision of the last that was.
	accepting bool
	releasing int
}

type unaryLease struct {
	shard           string
	until           world.Time
	lapsed, yielded bool
}

type question struct {
	revision uint64
	spoiled  bool
}

func startUnary(n *node, generation uint64) *unary {
	u := &unary{
		node: n, leases: map[uint64]*unaryLease{}, spent: map[uint64]bool{}, reading: map[string]*question{},
		unheard: map[string]int{}, heardAt: map[string]uint64{},
	}
	n.Logf(n.name, "starts, and posts plain calls")
	u.register(&pb.RegisterRequest{
		Node: n.name, Zone: n.name, Generation: generation, RequestId: n.Rand.Uint64() | 1, HeartbeatInterval: durationpb.New(beatEvery), IfNoneSince: new(uint64(0)),
	})
	return u
}

func (u *unary) register(request *pb.RegisterRequest) {
	u.insist(request, func(a *pb.Answer) {
		switch {
		case a.GetRefusal().GetReason() == pb.Reason_TOO_OLD:
			request = proto.CloneOf(request)
			request.IfNoneSince = &a.Revision
			u.register(request)
		case a.GetRefusal() != nil:
			u.Kill()
		default:
			u.incarnation = a.GetRegister().Incarnation
			u.beat()
		}
	})
}

func (u *unary) awake(do func()) {
	if u.frozen {
		u.inbox = append(u.inbox, do)
	} else if !u.dead {
		do()
	}
}

func (u *unary) after(d time.Duration, do func()) { u.node.After(d, func() { u.awake(do) }) }

// post sends one copy of a call to the leader. The answer is nil if none comes.
func (u *unary) post(request proto.Message, then func(*pb.Answer)) {
	n := u.node
	n.After(n.Draw(u.up.Delay), func() {
		leader := n.Leader()
		if leader == nil || u.up.Cut || n.Chance(u.up.Loss) {
			u.after(beatEvery, func() { then(nil) })
			return
		}
		leader.Call(pb.CallOf(proto.Clone(request)), func(a *pb.Answer) {
			if u.down.Cut || n.Chance(u.down.Loss) {
				a = nil
			}
			u.after(n.Draw(u.down.Delay), func() {
				if a.GetRefusal().GetReason() == pb.Reason_STALE_INCARNATION {
					u.Kill()
				} else {
					then(a)
				}
			})
		})
	})
}

// insist repeats a call until its answer is final.
func (u *unary) insist(request proto.Message, then func(*pb.Answer)) {
	u.awake(func() {
		u.post(request, func(a *pb.Answer) {
			if a == nil || a.GetRefusal().GetReason().Transient() {
				u.after(50*ms, func() { u.insist(request, then) })
			} else {
				then(a)
			}
		})
	})
}

func (u *unary) tell(token uint64, l *unaryLease, event holder.LeaseEvent) {
	event.Shard, event.Token = l.shard, token
	u.node.Logf(u.node.name, "%s %v, token %d", l.shard, event.Change, token)
	u.node.replicaOf(l.shard).told(event)
}

func (u *unary) deadline() world.Time { return u.node.Now() + u.node.ttl*98/100 }

func (u *unary) noteLapse(token uint64, l *unaryLease) {
	if !l.lapsed && l.until <= u.node.Now() {
		l.lapsed = true
		u.tell(token, l, holder.LeaseEvent{Change: holder.Lapsed})
	}
}

func (u *unary) beat() {
	u.after(beatEvery, u.beat)
	tokens, until := slices.Sorted(maps.Keys(u.leases)), u.deadline()
	for _, token := range tokens {
		u.noteLapse(token, u.leases[token])
	}
	u.post(&pb.HeartbeatRequest{Node: u.node.name, Incarnation: u.incarnation, Tokens: tokens}, func(a *pb.Answer) {
		if a == nil || a.GetRefusal() != nil {
			return
		}
		for _, token := range tokens {
			if l := u.leases[token]; l != nil {
				u.renewed(token, l, until, slices.Contains(a.GetHeartbeat().GetStale(), token))
			}
		}
		if notice := a.GetHeartbeat().GetNotice(); notice != nil {
			u.noticed(notice)
		}
	})
}

func (u *unary) renewed(token uint64, l *unaryLease, until world.Time, stale bool) {
	if stale {
		delete(u.leases, token)
		u.tell(token, l, holder.LeaseEvent{Change: holder.Lost})
		return
	}
	u.noteLapse(token, l)
	if l.until = max(l.until, until); l.lapsed && l.until > u.node.Now() {
		l.lapsed = false
		u.tell(token, l, holder.LeaseEvent{Change: holder.Resumed})
	}
}

func (u *unary) noticed(notice *pb.Notice) {
	for i, shard := range notice.Canvass {
		switch q := u.reading[shard]; {
		case u.unheard[shard] > 0, q != nil && q.spoiled:
			u.bid(&pb.BidRequest_Bid{Shard: shard, CanvassedAt: notice.Revision, Decline: true})
		case q == nil:
			u.reading[shard] = &question{revision: notice.Revision}
			u.node.replicaOf(shard).asked(u, i < int(notice.Vacant))
		}
	}
	for _, token := range notice.Yield {
		if l := u.leases[token]; l != nil && !l.yielded {
			l.yielded = true
			u.tell(token, l, holder.LeaseEvent{Change: holder.Yield})
		}
	}
	invited := slices.DeleteFunc(slices.Clone(notice.Invite), func(shard string) bool { return u.unheard[shard] > 0 || notice.Revision < u.heardAt[shard] })
	if len(invited) > 0 && !u.accepting && !u.closing {
		u.accept(invited, notice.Revision)
	}
}

func (u *unary) accept(shards []string, invitedAt uint64) {
	u.accepting = true
	u.requests++
	until := u.deadline()
	request := &pb.AcceptRequest{Node: u.node.name, Incarnation: u.incarnation, Shards: shards, Ttl: durationpb.New(u.node.ttl), RequestId: u.requests}
	u.insist(request, func(a *pb.Answer) {
		u.accepting = false
		for i, token := range a.GetAccept().GetTokens() {
			switch shard := shards[i]; {
			case token == 0, u.leases[token] != nil:
			case u.spent[token], u.unheard[shard] > 0, invitedAt < u.heardAt[shard], until <= u.node.Now():
				u.release(shard, token, nil, pb.ReleaseRequest_NEVER_LED, func() {})
			default:
				u.leases[token] = &unaryLease{shard: shard, until: until}
				u.tell(token, u.leases[token], holder.LeaseEvent{Change: holder.Granted})
			}
		}
	})
}

func (u *unary) bids(bid *pb.BidRequest_Bid) *pb.BidRequest {
	return &pb.BidRequest{Node: u.node.name, Incarnation: u.incarnation, Bids: []*pb.BidRequest_Bid{bid}}
}

func (u *unary) bid(bid *pb.BidRequest_Bid) { u.post(u.bids(bid), func(*pb.Answer) {}) }

func bidOf(shard string, canvassedAt uint64, r holder.Reading) *pb.BidRequest_Bid {
	bid := &pb.BidRequest_Bid{Shard: shard, CanvassedAt: canvassedAt, Position: r.Position, Decline: r.Failed, Following: r.Following}
	if r.HasEpoch {
		bid.Epoch = &r.Epoch
	}
	return bid
}

func (u *unary) answer(shard string, r holder.Reading) {
	u.awake(func() {
		if q := u.reading[shard]; !q.spoiled {
			u.bid(bidOf(shard, q.revision, r))
		}
		delete(u.reading, shard)
	})
}

func (u *unary) hung(shard string) { u.answer(shard, holder.Reading{Failed: true, Following: true}) }

// change sends the requests of a Stand one at a time.
func (u *unary) change(request *pb.StandRequest, then func(*pb.Answer)) {
	u.requests++
	request.Node, request.Incarnation, request.RequestId = u.node.name, u.incarnation, u.requests
	u.stands = append(u.stands, func() {
		u.insist(request, func(a *pb.Answer) {
			if u.stands = u.stands[1:]; len(u.stands) > 0 {
				u.stands[0]()
			}
			if a.GetRefusal() == nil {
				then(a)
			}
		})
	})
	if len(u.stands) == 1 {
		u.stands[0]()
	}
}

func (u *unary) stand(candidacies []*pb.Candidacy, withdrawn []string, then func()) {
	if u.closing {
		return
	}
	for _, c := range candidacies {
		if u.node.Config().Version < 11 {
			c.Quorum = nil
		}
	}
	u.change(&pb.StandRequest{Candidacies: candidacies, Withdrawn: withdrawn}, func(*pb.Answer) { then() })
}

func (u *unary) restarted(shard string, noted func()) {
	u.awake(func() {
		if q := u.reading[shard]; q != nil {
			q.spoiled = true
		}
		u.unheard[shard]++
		u.change(&pb.StandRequest{Restarted: []string{shard}}, func(a *pb.Answer) {
			u.unheard[shard]--
			u.heardAt[shard] = a.Revision
		})
		noted()
	})
}

func (u *unary) release(shard string, token uint64, last *holder.Reading, why pb.ReleaseRequest_Why, then func()) {
	delete(u.leases, token)
	u.spent[token] = true
	u.releasing++
	release := func(*pb.Answer) {
		u.insist(&pb.ReleaseRequest{Shard: shard, Token: token, Node: u.node.name, Incarnation: u.incarnation, Why: why}, func(a *pb.Answer) {
			if u.releasing--; a.GetRefusal() == nil {
				then()
			}
		})
	}
	if last == nil || last.Down {
		release(nil)
		return
	}
	bid := bidOf(shard, token, *last)
	if last.Failed || u.unheard[shard] > 0 {
		bid = &pb.BidRequest_Bid{Shard: shard, CanvassedAt: token, Decline: true, Unread: true}
	}
	bid.Last, bid.Following = true, false
	u.insist(u.bids(bid), release)
}

func (u *unary) submit(request proto.Message, then func()) {
	u.insist(request, func(a *pb.Answer) {
		if a.GetRefusal() == nil {
			then()
		}
	})
}

func (u *unary) withdrawAll() {
	if !u.closing && u.incarnation != 0 {
		u.change(&pb.StandRequest{WithdrawAll: true}, func(*pb.Answer) {})
	}
	u.closing = true
}

func (u *unary) close() {
	if u.releasing+len(u.stands) > 0 {
		u.after(10*ms, u.close)
	} else {
		u.Kill()
	}
}

func (u *unary) acts(token uint64) bool {
	l := u.leases[token]
	return l != nil && !u.dead && u.node.Now() < l.until
}

func (u *unary) Incarnation() uint64 { return u.incarnation }
func (u *unary) Up() bool            { return !u.dead }
func (u *unary) Pause()              { u.frozen = !u.dead }

func (u *unary) Kill() {
	if !u.dead {
		u.node.Logf(u.node.name, "ends")
	}
	u.dead, u.frozen, u.inbox = true, false, nil
}

func (u *unary) Resume() {
	inbox := u.inbox
	u.frozen, u.inbox = false, nil
	for _, do := range inbox {
		u.awake(do)
	}
}

func (u *unary) setLinks(up, down world.Link) { u.up, u.down = up, down }
