package balance

import (
	"fmt"
	"math"
	"slices"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/lease"
	"tenure/internal/core/mono"
	"tenure/internal/core/registry"
)

const (
	// One tick reads so many shards or nodes from the table, or levels four times as many. Each is about half a millisecond's work.
	sliceSize = 4096
	// A dry run names so many nodes.
	nodesShown = 20
)

// A survey works out a plan, a slice at a time. The table changes meanwhile, so each move is checked again when it begins.
type survey struct {
	leaderState *registry.LeaderState
	mover       *mover
	spread      spread
	stage       int // Among stages.
	next        int // The node or shard that the stage has got to.

	last    lease.ShardID
	tallies []tally        // By NodeID.
	options []lease.NodeID // Scratch.

	worthwhile bool // Levelling honours a rank, or changes some node's load by a tenth.
	retries    []planned
	stuck      []*pb.RebalanceResponse_Move
	plan       plan
	report     *report
}

// Each stage does a slice of its work, and reports whether that was the last.
var stages = [...]func(*survey, mono.Instant) (done bool){(*survey).meet, (*survey).read, (*survey).level, (*survey).judge, (*survey).list}

// A tally is the survey's one opinion of a node.
type tally struct {
	available, preferred bool
	counts               bool // It holds or could hold a lease.
	held                 int32
	coming               int32 // What overdue moves will add to that, or take from it.
}

// A report is what a survey found. It is not changed afterwards.
type report struct {
	began    mono.Instant
	zone     string
	response *pb.RebalanceResponse
}

func newSurvey(now mono.Instant, leaderState *registry.LeaderState, m *mover, zone string) *survey {
	nodes := len(leaderState.Nodes()) + 1
	return &survey{
		leaderState: leaderState, mover: m, last: leaderState.LastShard(), tallies: make([]tally, nodes),
		spread: spread{nodes: make([]node, nodes)}, plan: plan{zone: zone, loads: make([]int, nodes)},
		report: &report{now, zone, &pb.RebalanceResponse{Balance: &pb.Balance{}}},
	}
}

func (s *survey) advance(now mono.Instant) (done bool) {
	if stages[s.stage](s, now) {
		s.stage++
		s.next = 0
	}
	return s.stage == len(stages)
}

// describe says how far the survey has got. It may be nil.
func (s *survey) describe() string {
	switch {
	case s == nil:
		return ""
	case s.stage == 0:
		return "planning"
	case s.stage == 1:
		return fmt.Sprintf("planning, having read %d%% of the shards", 100*s.next/max(int(s.last), 1))
	}
	return fmt.Sprintf("planning, having found %d leases to pass on", s.spread.shifts)
}

// slice visits the next few of so many things, and reports whether those were the last.
func (s *survey) slice(count int, visit func(int)) (done bool) {
	for end := min(s.next+sliceSize, count); s.next < end; s.next++ {
		visit(s.next)
	}
	return s.next == count
}

func (s *survey) meet(now mono.Instant) bool {
	return s.slice(len(s.tallies)-1, func(i int) {
		if n := s.leaderState.Nodes()[i]; available(now, s.leaderState, n) && !s.mover.comebacks.flaps(now, n) {
			s.tallies[n.ID] = tally{available: true, preferred: preferred(n, s.plan.zone), counts: len(n.Held) > 0, held: int32(len(n.Held))}
			s.spread.nodes[n.ID].load = len(n.Held)
		}
	})
}

// available reports whether a node may be given shards.
func available(now mono.Instant, leaderState *registry.LeaderState, n *lease.Node) bool {
	return !n.Drained && leaderState.Glance(now, n.ID).Live
}

func preferred(n *lease.Node, zone string) bool { return zone != "" && n.Zone == zone }

// wasAvailable is false for a node that has registered since the survey began.
func (s *survey) wasAvailable(id lease.NodeID) bool {
	return int(id) < len(s.tallies) && s.tallies[id].available
}

func (s *survey) read(now mono.Instant) bool {
	return s.slice(int(s.last), func(i int) { s.readShard(now, lease.ShardID(i+1)) })
}

func (s *survey) readShard(now mono.Instant, id lease.ShardID) {
	sh, balance := s.leaderState.Shard(id), s.report.response.Balance
	switch m := s.mover.byShard[id]; {
	case sh.Token == 0, !s.wasAvailable(sh.Holder): // Where it goes is for a canvass to say.
		return
	case m != nil && m.overdue(now):
		s.expect(m)
		return
	case s.leaderState.Paused(sh):
		balance.Paused++
		return
	case !movable(s.leaderState, sh):
		return
	}
	options := s.optionsOf(now, sh)
	if len(options) == 0 {
		return
	}
	outranked := !slices.Contains(options, sh.Holder)
	if outranked {
		balance.Outranked++
	}
	switch {
	case len(options) == 1 && !outranked:
	case s.mover.rests[id].token == sh.Token:
		s.readResting(now, planned{id, sh.Holder, s.spread.lightest(options), true}, outranked)
	default:
		s.worthwhile = s.worthwhile || outranked
		s.spread.add(id, sh.Holder, s.withoutLaggards(now, sh, options))
	}
}

// withoutLaggards leaves a shard's options as they are if that would leave none.
func (s *survey) withoutLaggards(now mono.Instant, sh *lease.Shard, options []lease.NodeID) []lease.NodeID {
	sound := func(n lease.NodeID) bool { return n == sh.Holder || !s.mover.shuns(now, n) }
	if !slices.ContainsFunc(options, sound) {
		return options
	}
	return slices.DeleteFunc(options, func(n lease.NodeID) bool { return !sound(n) })
}

// movable reports whether a shard is ours to move: no operator is moving it, its lease is in use, and its holder could take it back.
func movable(leaderState *registry.LeaderState, s *lease.Shard) bool {
	holder := s.Candidate(s.Holder)
	return holder != nil && !holder.Unfit && s.Successor == 0 && leaderState.InUse(s)
}

// optionsOf returns those of a shard's eligible candidates that rank highest.
func (s *survey) optionsOf(now mono.Instant, sh *lease.Shard) []lease.NodeID {
	highest := int64(math.MinInt64)
	s.options = s.options[:0]
	for i := range sh.Candidates {
		c := &sh.Candidates[i]
		if !s.wasAvailable(c.Node) || !s.mover.chooser.Eligible(now, sh, c) {
			continue
		}
		switch r := s.mover.chooser.Rank(sh, c, s.tallies[c.Node].preferred); {
		case r > highest:
			highest = r
			s.options = append(s.options[:0], c.Node)
		case r == highest:
			s.options = append(s.options, c.Node)
		}
	}
	for _, id := range s.options {
		s.tallies[id].counts = true
	}
	return s.options
}

// readResting takes a shard whose last move failed. It is retried only if that would help by itself.
func (s *survey) readResting(now mono.Instant, p planned, outranked bool) {
	from, to := int(s.tallies[p.from].held), int(s.tallies[p.to].held)
	if !outranked && (from < to+2 || !uneven(from, (from+to)/2)) {
		return
	}
	s.report.response.Balance.Stuck++
	s.stuck = s.named(s.stuck, p, s.mover.rests[p.shard].why)
	if now >= s.mover.rests[p.shard].until {
		s.retries = append(s.retries, p)
	}
}

// expect counts on a move that is under way. If another shard were moved in its place, a holder that is merely slow would give up both.
// A retry has had its place taken already, and to count on it would make moves that its next failure undoes.
func (s *survey) expect(m *move) {
	if m.retry || !s.wasAvailable(m.from) || !s.wasAvailable(m.to) {
		return
	}
	s.tallies[m.from].coming--
	s.tallies[m.to].coming++
	s.tallies[m.to].counts = true
	s.spread.nodes[m.from].load--
	s.spread.nodes[m.to].load++
}

func (s *survey) level(mono.Instant) bool { return s.spread.level(4 * sliceSize) }

func (s *survey) judge(mono.Instant) bool {
	return s.slice(len(s.tallies), func(id int) {
		t, share := s.tallies[id], max(s.spread.nodes[id].load, 0)
		if t.counts {
			s.plan.loads[id] = share
			s.worthwhile = s.worthwhile || uneven(int(t.held+t.coming), share)
			s.report.add(s.leaderState.Node(lease.NodeID(id)).Name, uint32(t.held), uint32(share))
		}
	})
}

// uneven reports whether a load is a tenth or more from what it should be. Less is not worth a round of failovers.
func uneven(load, share int) bool { return load != share && 10*distance(load, share) >= share }

func distance[N int | uint32](a, b N) N { return max(a, b) - min(a, b) }

// list makes the plan. Retries have a round only when there is nothing else to do.
func (s *survey) list(mono.Instant) bool {
	if !s.worthwhile {
		s.plan.moves = s.retries
		s.report.response.Moves = s.stuck
		return true
	}
	return s.slice(s.spread.count, func(i int) {
		sh, r := s.spread.shard(int32(i)), s.report.response
		if sh.at == sh.holder {
			return
		}
		p := planned{shard: sh.id, from: sh.holder, to: sh.at}
		s.plan.moves = append(s.plan.moves, p)
		r.Balance.Moves++
		r.Moves = s.named(r.Moves, p, "")
	})
}

// named adds a move to a list for the operator, unless that is full.
func (s *survey) named(list []*pb.RebalanceResponse_Move, p planned, why string) []*pb.RebalanceResponse_Move {
	if len(list) == pb.MaxPage {
		return list
	}
	return append(list, &pb.RebalanceResponse_Move{Shard: s.leaderState.Shard(p.shard).Name, From: s.leaderState.Node(p.from).Name, To: s.leaderState.Node(p.to).Name, Why: why})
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
		shown = slices.Insert(shown, place, &pb.RebalanceResponse_Node{Name: name, Leases: held, Share: share})
		r.response.Nodes = shown[:min(len(shown), nodesShown)]
	}
}
