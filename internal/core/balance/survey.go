package balance

import (
	"math"
	"slices"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/lease"
	"tenure/internal/core/mono"
)

const (
	// One tick levels so many shards, or reads a quarter as many from the table, which is about half a millisecond's work.
	sliceSize = 16384
	// A dry run names so many nodes.
	nodesShown = 20
)

// A survey works out a plan, a slice at a time. The table changes meanwhile, so each move is checked again when it begins.
//
// It levels twice. The first time the resting shards stay where they are, which gives the moves. Then they are freed, which gives
// the fair shares, and the moves that are worth retrying. A node that can be given nothing must not seem to have its share.
type survey struct {
	office *lease.Office
	mover  *mover
	spread spread
	stages []stage // Those still to do.
	next   int     // The shard that the first of them has got to.

	last    lease.ShardID
	tallies []tally        // By NodeID.
	options []lease.NodeID // Scratch.

	plan       plan
	retries    []planned
	worthwhile bool // The plan honours a priority, or changes some node's load by a tenth.
	report     *report
}

// A stage does a slice of its work, and reports whether that was the last.
type stage func(*survey, mono.Instant) (done bool)

type tally struct {
	name      string // Empty until the survey has met the node.
	available bool
	counts    bool // It holds or could hold a lease.
	held      int
	coming    int // What overdue moves will add to that, or take from it.
}

// A report is what a survey found. It is not changed afterwards.
type report struct {
	began    mono.Instant
	response *pb.PlanRebalanceResponse
}

func newSurvey(now mono.Instant, office *lease.Office, m *mover) *survey {
	s := &survey{office: office, mover: m, last: office.LastShard()}
	s.stages = []stage{
		(*survey).read, (*survey).free, (*survey).level, (*survey).noteLoads, (*survey).list,
		(*survey).freeResting, (*survey).level, (*survey).judge, (*survey).listRetries,
	}
	// Room for the usual three replicas, since growing would copy it all in one tick.
	s.spread.shards = make([]shard, 0, office.Leases())
	s.spread.options = make([]lease.NodeID, 0, 3*office.Leases())
	s.report = &report{now, &pb.PlanRebalanceResponse{Balance: &pb.Balance{}}}
	return s
}

func (s *survey) advance(now mono.Instant) (done bool) {
	if s.stages[0](s, now) {
		s.stages = s.stages[1:]
		s.next = 0
	}
	return len(s.stages) == 0
}

// slice visits the next few of so many things, and reports whether those were the last.
func (s *survey) slice(count int, visit func(int)) (done bool) {
	for end := min(s.next+sliceSize/4, count); s.next < end; s.next++ {
		visit(s.next)
	}
	return s.next == count
}

func (s *survey) read(now mono.Instant) bool {
	return s.slice(int(s.last), func(i int) { s.readShard(now, lease.ShardID(i+1)) })
}

func (s *survey) readShard(now mono.Instant, id lease.ShardID) {
	sh := s.office.Shard(id)
	if sh.Token == 0 || !s.meet(now, sh.Holder).available {
		return // Where it goes is for a canvass to say.
	}
	s.hold(now, sh.Holder)
	if m := s.mover.byShard[id]; m != nil && m.overdue(now) {
		s.expect(now, m)
		return
	}
	if !movable(sh) {
		return
	}
	if options := s.optionsOf(now, sh); len(options) > 1 || options[0] != sh.Holder {
		s.spread.add(shard{id: id, token: sh.Token, holder: sh.Holder, resting: s.mover.resting(id, sh.Token)}, options)
	}
}

// movable reports whether a shard is ours to move: no operator is moving it, and its holder could take it back.
func movable(s *lease.Shard) bool {
	holder := s.Candidate(s.Holder)
	return holder != nil && !holder.Unfit && s.Successor == 0
}

// available reports whether a node may be given shards.
func available(now mono.Instant, office *lease.Office, n *lease.Node) bool {
	return !n.Drained && office.Live(now, n)
}

// meet judges each node once, so that the survey has one opinion of it throughout.
func (s *survey) meet(now mono.Instant, id lease.NodeID) *tally {
	s.tallies = grown(s.tallies, id)
	t := &s.tallies[id]
	if t.name == "" {
		n := s.office.Node(id)
		*t = tally{name: n.Name, available: available(now, s.office, n)}
		s.spread.nodes = grown(s.spread.nodes, id)
	}
	return t
}

func (s *survey) hold(now mono.Instant, id lease.NodeID) {
	t := s.meet(now, id)
	t.held++
	t.counts = true
	s.spread.nodes[id].load++
}

// expect counts on a move that is under way. If another shard were moved in its place, a holder that is merely slow would give up both.
// A retry has had its place taken already, and to count on it would make moves that its next failure undoes.
func (s *survey) expect(now mono.Instant, m *move) {
	if !m.retry {
		s.foresee(now, m.from, -1)
		s.foresee(now, m.to, 1)
	}
}

func (s *survey) foresee(now mono.Instant, id lease.NodeID, change int) {
	t := s.meet(now, id)
	t.coming += change
	t.counts = true
	s.spread.nodes[id].load += change
}

// optionsOf returns those of a shard's fit and available candidates that have the highest priority.
func (s *survey) optionsOf(now mono.Instant, sh *lease.Shard) []lease.NodeID {
	highest := int32(math.MinInt32)
	s.options = s.options[:0]
	for _, c := range sh.Candidates {
		switch {
		case c.Unfit, c.Priority < highest, !s.meet(now, c.Node).available:
		case c.Priority > highest:
			highest = c.Priority
			s.options = append(s.options[:0], c.Node)
		default:
			s.options = append(s.options, c.Node)
		}
	}
	for _, id := range s.options {
		s.tallies[id].counts = true
	}
	return s.options
}

func (s *survey) free(mono.Instant) bool        { return s.freeThose(false) }
func (s *survey) freeResting(mono.Instant) bool { return s.freeThose(true) }

func (s *survey) freeThose(resting bool) bool {
	return s.slice(len(s.spread.shards), func(i int) {
		if s.spread.shards[i].resting == resting {
			s.spread.free(int32(i))
		}
	})
}

func (s *survey) level(mono.Instant) bool { return s.spread.level(sliceSize) }

func (s *survey) noteLoads(mono.Instant) bool {
	s.plan.loads = make([]int, len(s.tallies))
	for id, t := range s.tallies {
		s.plan.loads[id] = s.spread.nodes[id].load
		s.worthwhile = s.worthwhile || uneven(t.held+t.coming, s.plan.loads[id])
	}
	return true
}

// uneven reports whether a load is a tenth or more from what it should be. Less is not worth a round of failovers.
func uneven(load, share int) bool { return load != share && 10*distance(load, share) >= share }

func distance[N int | uint32](a, b N) N { return max(a, b) - min(a, b) }

func (s *survey) list(mono.Instant) bool {
	return s.slice(len(s.spread.shards), func(i int) { s.listShard(&s.spread.shards[i]) })
}

func (s *survey) listShard(sh *shard) {
	r, outranked := s.report.response, s.spread.outranked(sh)
	if outranked {
		r.Balance.Outranked++
	}
	if sh.resting {
		r.Balance.Resting++
	}
	if sh.at == sh.holder {
		return
	}
	r.Balance.Moves++
	s.worthwhile = s.worthwhile || outranked
	s.plan.moves = append(s.plan.moves, sh.planned())
	if len(r.Moves) < pb.MaxPage {
		r.Moves = append(r.Moves, &pb.PlanRebalanceResponse_Move{Shard: s.office.Shard(sh.id).Name, From: s.tallies[sh.holder].name, To: s.tallies[sh.at].name})
	}
}

func (sh *shard) planned() planned {
	return planned{token: sh.token, shard: sh.id, from: sh.holder, to: sh.at, retry: sh.resting}
}

func (s *survey) listRetries(now mono.Instant) bool {
	if b := s.report.response.Balance; b.Even() || b.Resting == 0 {
		return true
	}
	return s.slice(len(s.spread.shards), func(i int) {
		if sh := &s.spread.shards[i]; sh.resting && sh.at != sh.holder && s.mover.mayRetry(now, sh.id) {
			s.retries = append(s.retries, sh.planned())
		}
	})
}

func (s *survey) judge(mono.Instant) bool {
	return s.slice(len(s.tallies), func(id int) {
		if t := s.tallies[id]; t.counts {
			s.report.add(t.name, uint32(t.held), uint32(s.spread.nodes[id].load))
		}
	})
}

func (r *report) add(name string, held, share uint32) {
	b := r.response.Balance
	if b.Nodes == 0 {
		b.Least, b.LeastShare = held, share
	}
	b.Nodes++
	b.Leases += held
	b.Least, b.Most = min(b.Least, held), max(b.Most, held)
	b.LeastShare, b.MostShare = min(b.LeastShare, share), max(b.MostShare, share)
	if uneven(int(held), int(share)) {
		b.Uneven++
	}
	shown := r.response.Nodes
	place := len(shown)
	for place > 0 && distance(shown[place-1].Leases, shown[place-1].Share) < distance(held, share) {
		place--
	}
	if place < nodesShown {
		shown = slices.Insert(shown, place, &pb.PlanRebalanceResponse_Node{Name: name, Leases: held, Share: share})
		r.response.Nodes = shown[:min(len(shown), nodesShown)]
	}
}
