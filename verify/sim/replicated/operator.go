package replicated

import (
	"slices"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"

	pb "tenure/api/tenure/v1"
)

// ask puts a call to the leader, if there is one.
func (r *run) ask(request proto.Message, then func(*pb.Answer)) {
	if leader := r.Leader(); leader != nil {
		leader.Call(pb.CallOf(proto.Clone(request)), then)
	}
}

// order sends an operator's call, and sometimes a late copy of it.
func (r *run) order(request proto.Message) {
	r.Logf("", "the operator asks for %T %v", request, request)
	r.ask(request, func(*pb.Answer) {})
	if r.Chance(0.2) {
		r.After(r.between(0, 2*time.Second), func() { r.ask(request, func(*pb.Answer) {}) })
	}
}

func (r *run) date() *uint64 { return new(r.Revision()) }

func (r *run) drain(victim *replica, lasts time.Duration) {
	r.order(&pb.DrainRequest{Node: victim.node.name, IfNoneSince: r.date()})
	r.After(2*lasts, func() { r.order(&pb.DrainRequest{Node: victim.node.name, Undo: true, IfNoneSince: r.date()}) })
}

func (r *run) move(victim *replica, _ time.Duration) {
	r.order(&pb.MoveRequest{Shard: victim.shard.name, Node: pick(r, victim.replicas...).node.name, AcceptLoss: new(false), IfNoneSince: r.date()})
}

// revoke is done to a holder that seems to hang, so at times it reads slowly.
func (r *run) revoke(victim *replica, lasts time.Duration) {
	if token, _ := r.Lease(victim.shard.name); token != 0 {
		if r.Chance(0.5) {
			victim.slowUntil = max(victim.slowUntil, r.Now()+3*lasts)
			r.strayAll(victim.shard, 0.8, 3*lasts)
		}
		r.order(&pb.RevokeRequest{Shard: victim.shard.name, Token: token})
	}
}

func (r *run) pause(_ *replica, lasts time.Duration) {
	r.pausedUntil = max(r.pausedUntil, r.Now()+time.Second+lasts+settlingTime) // A copy may be late, and an election stops the clock.
	r.order(&pb.PauseRequest{Duration: durationpb.New(time.Second + lasts), IfNoneSince: r.date()})
}

func (r *run) rebalance(*replica, time.Duration) {
	r.order(&pb.RebalanceRequest{Mode: pb.RebalanceRequest_ONCE, PreferZone: pick(r, r.nodes...).name, IfNoneSince: r.date()})
}

// forget is not done before the cluster is put back, which must know of every replica.
func (r *run) forget(victim *replica, lasts time.Duration) {
	n := victim.node
	r.crash(victim, r.ttl+time.Second+lasts)
	if r.backedUp {
		return
	}
	r.After(r.ttl+time.Second, func() {
		for _, each := range n.replicas {
			each.stands = false
		}
		r.order(&pb.ForgetRequest{Node: n.name, IfNoneSince: r.date()})
	})
}

// acceptLoss is dated, so it must waive nothing that is written after the shard is next led.
func (s *shard) acceptLoss() {
	if token, _ := s.Lease(s.name); token == 0 {
		s.accepted = true
		s.tally.Accepted++
		s.order(&pb.AcceptShardLossRequest{Shards: []string{s.name}, IfNoneSince: s.date()})
	}
}

// acceptLate names a successor for a vacant shard, whatever it lacks. The call is held up until the shard has been led again without it,
// and must then have no effect.
func (r *run) acceptLate(victim *replica, lasts time.Duration) {
	s := victim.shard
	if token, _ := r.Lease(s.name); token != 0 {
		return
	}
	request := &pb.MoveRequest{Shard: s.name, Node: pick(r, s.replicas...).node.name, AcceptLoss: new(true), IfNoneSince: r.date()}
	r.After(lasts, func() {
		if token, _ := r.Lease(s.name); token != 0 && !r.backedUp {
			r.Logf("", "a late call arrives: %v", request)
			r.ask(request, func(*pb.Answer) {})
		}
	})
}

func (s *shard) wholeQuorum() *pb.Quorum {
	q, n := &pb.Quorum{}, uint32(len(s.replicas))
	for _, each := range s.replicas {
		q.Members = append(q.Members, each.node.name)
	}
	q.Copies = pick(s.run, 2, n/2+1, n/2+1, n)
	return q
}

// changeQuorum has the database wait for both the old quorum and the new until Tenure has answered. So its claim is true at every moment.
// A change that a restore loses is the known issue restore-forgets-later-safeguards, so there is none after a backup.
func (r *run) changeQuorum(victim *replica, _ time.Duration) {
	s := victim.shard
	if r.mode != Quorum || s.declared != nil || r.backedUp {
		return
	}
	q := &pb.Quorum{}
	for _, i := range r.Rand.Perm(len(s.replicas))[:pick(r, len(s.replicas), 1+r.Rand.IntN(len(s.replicas)))] {
		q.Members = append(q.Members, s.replicas[i].node.name)
	}
	members := uint32(len(q.Members))
	q.Copies = pick(r, min(2, members), members/2+1, 1+r.Rand.Uint32N(members))
	s.setQuorum(q)
}

func (s *shard) setQuorum(q *pb.Quorum) {
	s.awaited = append(s.awaited, q)
	s.Logf("", "the operator asks for the quorum %v of %s", q, s.name)
	s.ask(&pb.QuorumRequest{Shards: []*pb.QuorumRequest_Shard{{Shard: s.name, Quorum: q}}, IfNoneSince: s.date()}, func(a *pb.Answer) {
		if i := slices.Index(s.awaited, q); a != nil && a.GetRefusal() == nil && i >= 0 && !s.backedUp {
			s.Logf("", "the quorum of %s is %v", s.name, q)
			s.awaited = s.awaited[i:]
			s.tally.Quorums++
		}
	})
}
