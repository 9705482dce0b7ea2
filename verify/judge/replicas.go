package judge

import (
	"cmp"
	"slices"

	"tenure/verify/history"
)

// A stretch is those confirmed writes of one reign that every later holder has had: the offsets above from, up to and including to.
type stretch struct {
	reign        int32
	from, to     uint64
	confirmation *history.Op
}

// lostWrites counts a shard's confirmed writes that a later holder lacked, and returns the ops that show the first loss.
// It uses only what the replicas recorded of themselves.
func (r *run) lostWrites(shard int32) (lost int64, proof []*history.Op) {
	var ops []*history.Op
	for _, op := range r.news[shard] {
		if op.Kind == history.Promotion || op.Kind == history.Confirmation {
			ops = append(ops, op)
		}
	}
	slices.SortFunc(ops, func(a, b *history.Op) int { return cmp.Or(cmp.Compare(a.Key, b.Key), cmp.Compare(a.Kind, b.Kind)) })
	var kept []stretch
	var began uint64 // Where the latest reign did.
	for _, op := range ops {
		if op.Kind == history.Confirmation {
			kept = append(kept, stretch{reign: op.Key, from: began, to: uint64(op.Value), confirmation: op})
			continue
		}
		began = uint64(op.Value)
		// The reign in which the new holder's data ends had all that is kept of those before it.
		for i := len(kept) - 1; i >= 0 && kept[i].reign >= op.Holder; i-- {
			s := &kept[i]
			has := s.from
			if s.reign == op.Holder {
				has = min(s.to, began)
			}
			if s.to <= has {
				continue
			}
			if lost == 0 {
				proof = []*history.Op{s.confirmation, op}
			}
			lost += int64(s.to - has)
			s.to = has
		}
	}
	return lost, proof
}

// checkQuorum requires that no confirmed write is lost, and that no shard is granted until enough of its members have been asked.
func (r *run) checkQuorum(shard int32, holdings []holding) (found []Violation) {
	if r.setup.Copies == 0 {
		return nil
	}
	if lost, proof := r.lostWrites(shard); lost > 0 {
		found = append(found, violation(LostConfirmed, proof, "shard %d lost %d writes that were on %d replicas", shard, lost, r.setup.Copies))
	}
	for i := 1; i < len(holdings); i++ {
		last, next := holdings[i-1], holdings[i]
		if next.token <= last.token || r.stoppedByPlan(shard, last) {
			continue
		}
		answered, sure, proof := 0, 0, []*history.Op{next.first}
		for _, member := range r.replicas[shard] {
			j := slices.IndexFunc(r.news[shard], func(op *history.Op) bool {
				return op.Kind == history.Canvass && op.Node == member && op.Flags&history.Withheld == 0 && last.to <= op.Ended && op.Ended <= next.from
			})
			if j < 0 {
				continue
			}
			answered++
			proof = append(proof, r.news[shard][j])
			if !r.restarted(shard, member, holdings).has(r.news[shard][j].Ended) {
				sure++
			}
		}
		if members := len(r.replicas[shard]); answered < members && sure < r.enough(shard) {
			return append(found, violation(EarlyGrant, proof, "shard %d was granted when %d of its %d members had answered, and %d of those had restarted", shard, answered, members, answered-sure))
		}
	}
	return found
}

// enough is how many members must include one with each confirmed write.
func (r *run) enough(shard int32) int { return len(r.replicas[shard]) - r.setup.Copies + 1 }

// stoppedByPlan reports whether a holder may have given its final position, which stands in for the members' answers.
func (r *run) stoppedByPlan(shard int32, h holding) bool {
	return r.release(shard, h) != nil || slices.ContainsFunc(r.news[shard], func(op *history.Op) bool {
		return op.Kind == history.Reading && op.Flags&history.Final != 0 && h.claim == claim{op.Node, op.Token}
	})
}

// release returns the request that ended a holding, if one did.
func (r *run) release(shard int32, h holding) *history.Op {
	for _, op := range r.shards[shard] {
		if op.Kind == history.Release && op.Sent == h.to && h.claim == (claim{op.Node, op.Token}) {
			return op
		}
	}
	return nil
}

// restarted returns the times from each of a member's restarts until a holder next gave its position. Its word is not enough in those.
func (r *run) restarted(shard, member int32, holdings []holding) spans {
	var doubted []span
	for _, at := range r.node(member).restarts {
		s := span{at, history.Never}
		for _, op := range r.news[shard] {
			if op.Kind == history.Reading && s.has(op.Ended) && slices.ContainsFunc(holdings, func(h holding) bool { return h.claim == claim{op.Node, op.Token} }) {
				s.to = op.Ended
			}
		}
		doubted = append(doubted, s)
	}
	return union(doubted)
}

// choosable returns when enough of a shard's members were up for its next holder to be chosen.
func (r *run) choosable(shard int32, holdings []holding) spans {
	var up, sure []spans
	for _, member := range r.replicas[shard] {
		up = append(up, r.node(member).up)
		sure = append(sure, r.node(member).up.subtract(r.restarted(shard, member, holdings)))
	}
	if r.setup.Copies == 0 {
		return atLeast(1, up)
	}
	times := slices.Concat(atLeast(r.enough(shard), sure), atLeast(len(up), up))
	for i, h := range holdings {
		vacancy := span{h.to, history.Never}
		if i+1 < len(holdings) {
			vacancy.to = holdings[i+1].from
		}
		if release := r.release(shard, h); release == nil || release.Outcome != history.OK {
			continue
		}
		for _, s := range up {
			if s.has(h.to) { // It was sent the holder's last writes.
				times = append(times, s.intersect(spans{vacancy})...)
			}
		}
	}
	return union(times)
}

// atLeast returns the times that are in n of the sets, or more.
func atLeast(n int, sets []spans) spans {
	in := make([]spans, n+1) // By how many of the sets so far.
	in[0] = spans{{always, history.Never}}
	for _, set := range sets {
		for i := n; i > 0; i-- {
			in[i] = union(append(in[i], in[i-1].intersect(set)...))
		}
	}
	return in[n]
}
