package replicated

import (
	"slices"
	"time"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/succession"
	"tenure/verify/sim/world"
)

const (
	// A sound holder reports about once a second, so Tenure knows of what it had this long ago.
	reportTime = 3 * time.Second
	// A holder that gives no position for 15 s is waited for. It may write for a ttl beyond that, and elections take time to count in.
	silenceTime = 15*time.Second + 2*world.Promptly
)

// A shard is a database with several replicas.
type shard struct {
	*run
	truth
	name     string
	bare     bool
	replicas []*replica
	declared *pb.Quorum
	awaited  []*pb.Quorum // A write is confirmed once each of these has it.
}

// truth is what a shard's history really is. Tenure is never asked for its opinion of it.
type truth struct {
	empty      *entry
	lastLeader *replica // The last to be promoted, until the shard is granted again.
	history    *entry   // The log of the last to be promoted.
	ledAt      world.Time
	ledToken   uint64

	grantee               *replica
	lastToken, priorToken uint64
	grantedAt             world.Time
	soundSince            world.Time // Nothing has kept the holder from reporting since then.
	boundedFrom           world.Time // It has had a max_lag since then.

	debts
	handover     handover
	accepted     bool // An operator has accepted a loss since the last promotion.
	unrecorded   bool // The cluster has lost a part of its record since then.
	misled       bool // It has chosen by a history that it did not know to be lost, and some replica has yet to follow that choice.
	furthestTold succession.Position
}

// debts are what the next holder must have.
type debts struct {
	confirmed *entry // Under a quorum.
	owed      *entry // By planned work.
	measured  *entry // But for the max_lag.
	reign     uint64 // Its epoch, at least.
}

// A handover is owed to the next holder, unless its lease runs out first.
type handover struct {
	by       *replica
	token    uint64
	log      *entry
	unasked  bool // It was an orderly stop or a withdrawal.
	unread   bool // The last word may have had no position.
	released bool // The node has been told that its release took effect.
	grants   int  // Since then.
}

func newTruth(empty *entry) truth {
	return truth{empty: empty, history: empty, debts: noDebts(empty)}
}

func noDebts(empty *entry) debts { return debts{confirmed: empty, owed: empty, measured: empty} }

func (r *run) granted(lease *pb.Lease, _ *world.Server) {
	s := r.shards[slices.IndexFunc(r.shards, func(s *shard) bool { return s.name == lease.Shard })]
	s.priorToken = s.lastToken
	s.lastLeader, s.grantee, s.lastToken, s.grantedAt = nil, s.replicaOn(lease.Holder), lease.Token, r.Now()
	s.handover.grants++
}

func (s *shard) replicaOn(node string) *replica {
	if i := slices.IndexFunc(s.replicas, func(each *replica) bool { return each.node.name == node }); i >= 0 {
		return s.replicas[i]
	}
	return nil
}

// holder has the lease in the committed log, or is nil.
func (s *shard) holder() *replica {
	_, node := s.Lease(s.name)
	return s.replicaOn(node)
}

func (s *shard) primary() (p *replica) {
	for _, each := range s.replicas {
		if each.leads && each.acting() {
			if p != nil {
				s.Violate(onePrimary, "%s and %s both lead %s", p, each, s.name)
			}
			p = each
		}
	}
	return p
}

// work has the holder take a write and the others follow, and confirms the writes that enough of them have.
func (s *shard) work() {
	p := s.primary()
	if p != nil && !s.idle && s.Chance(0.6) {
		s.write(p)
	}
	for _, each := range s.replicas {
		each.follow(p)
	}
	if s.measure(p); p == nil {
		return
	}
	s.ledAt = s.Now()
	if s.misled && !s.forked && !slices.ContainsFunc(s.replicas, func(each *replica) bool { return !p.log.has(each.log) }) {
		s.misled, s.debts = false, noDebts(s.empty)
	}
	for _, each := range s.replicas {
		each.had = each.log
	}
	if len(s.awaited) > 0 {
		s.confirm(p)
	}
	for _, each := range s.replicas {
		each.emptied = each.emptied && !each.log.has(s.confirmed)
	}
}

// confirm takes the holder's latest write that every awaited quorum has.
func (s *shard) confirm(p *replica) {
	e := p.log.back(func(e *entry) bool {
		return slices.ContainsFunc(s.awaited, func(q *pb.Quorum) bool { return s.copiesOf(e, q) < q.Copies })
	})
	if e.write && e.Epoch == p.log.Epoch && !s.confirmed.has(e) {
		s.tally.Confirmed += int(s.confirmed.behind(e))
		s.confirmed = e
	}
}

func (s *shard) write(p *replica) {
	p.log = p.log.append(s.Now(), p.log.Epoch, true)
	s.history = p.log
	if s.serversDownAt+s.ttl < s.Now() && s.Now() < s.serversBackAt && s.Leader() == nil {
		s.tally.Sponsored++
	}
}

// measure notes what Tenure has had the time to learn from a holder, which may be nil, and what it must have noticed that it has not learnt.
func (s *shard) measure(p *replica) {
	now := s.Now()
	if p == nil || p.faults+p.node.faults > 0 || now < max(p.slowUntil, s.serversBackAt) || s.forked {
		s.soundSince = now
	}
	if _, bounded := s.bound(); !bounded || p == nil {
		s.boundedFrom = now
	}
	if p == nil {
		return
	}
	sound := now-max(s.soundSince, s.grantedAt) > reportTime
	if sound && (s.mode != Quorum || s.reign == 0 && s.ledToken == s.history.upTo(1).Epoch) {
		s.reign = p.log.Epoch
	}
	unreported := silenceTime + s.ttl
	if sound {
		unreported, p.vouched = reportTime, p.token
	}
	if from := now - unreported; from > max(s.boundedFrom, s.grantedAt) {
		if e := p.log.asOf(from); e.Offset > s.measured.Offset {
			s.measured = e
		}
	}
}

// bound is the least max_lag that the cluster has been asked for, by a replica that has not withdrawn or been forgotten.
func (s *shard) bound() (least uint64, bounded bool) {
	for _, each := range s.replicas {
		if each.stands && each.maxLag != nil && (!bounded || *each.maxLag < least) {
			least, bounded = *each.maxLag, true
		}
	}
	return least, bounded
}

// restarts takes a replica that is about to come back with a log. What it has lost is not owed, unless its position has been told.
func (s *shard) restarts(r *replica, log *entry) {
	if live, _ := s.Lease(s.name); s.handover.by == r && (s.handover.unread || live == s.handover.token) {
		s.handover.log, s.handover.unread = shared(s.handover.log, log), true
	}
}

func (s *shard) copiesOf(e *entry, q *pb.Quorum) (copies uint32) {
	for _, each := range s.replicas {
		if slices.Contains(q.Members, each.node.name) && each.log.has(e) {
			copies++
		}
	}
	return copies
}
