package main

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	pb "tenure/api/tenure/v1"
)

// onlyInvitedWin: a shard with live candidates never goes to a node that does not stand, is unfit or declines.
// No shard goes to one that is drained and behind, or has seen a revision that the cluster has not reached. An Accept wins
// no shard that has no candidates.
func onlyInvitedWin(e *evidence, t *tally) {
	intrudes := func(node string) bool { return strings.HasPrefix(node, intruder) }
	reserved := map[string]int{}
	for _, c := range where(e.acquires, func(c call) bool { return intrudes(c.who) && c.err == nil }) {
		t.expect(c.reply == nil, c)
		if c.refused(pb.Reason_RESERVED) {
			reserved[strings.TrimPrefix(c.who, intruder)]++
		}
	}
	for _, c := range where(e.acquires, func(c call) bool { return c.partOfAccept() && c.final() }) {
		if slices.Contains(openShards, claimOf(c.request).shard) {
			t.expect(c.reply == nil, c)
		}
	}
	for _, g := range e.grants {
		if intrudes(g.node) {
			t.expect(false, g, g.seen)
		}
	}
	t.remark = fmt.Sprint("met a vacancy: ", reserved)
}

// A vacancy is a time in which a shard was known to have no holder yet, and the grant that ended it.
type vacancy struct {
	span
	shard   string
	next    *grant   // Nil for the last.
	failing []string // The nodes that may have had their tries: none is known to have released any of its last three leases of the shard.
	since   uint64   // The revision at which the last lease ended, or zero.
}

func (e *evidence) vacancies(shards []string) []vacancy {
	return where(e.successions(shards), func(v vacancy) bool { return v.start < v.end })
}

// successions adds the vacancies that were over before they were known of.
func (e *evidence) successions(shards []string) (all []vacancy) {
	released := map[uint64]bool{}
	for _, c := range where(e.calls, func(c call) bool { return is[*pb.ReleaseRequest](c) && c.reply != nil }) {
		released[claimOf(c.request).token] = true
	}
	for _, shard := range shards {
		v := vacancy{span{start: e.loaded.start}, shard, nil, nil, 0}
		unreleased := map[string]int{}
		for _, g := range e.shards[shard] {
			all = append(all, vacancy{span{v.start, g.seen.at}, shard, g, v.failing, v.since})
			v.start, v.since = g.dead.at, g.to
			unreleased[g.node]++
			if released[g.token] {
				unreleased[g.node] = 0
			}
			v.failing = where(slices.Collect(maps.Keys(unreleased)), func(node string) bool { return unreleased[node] >= 3 })
		}
		v.end = e.loaded.end
		all = append(all, v)
	}
	return all
}

// No document bounds a vacancy, so this allows a ttl and the time limit.
const vacancyLimit = shortTTL + timeLimit

// vacanciesFilled: candidates that stood once, at the start, are given each vacancy.
func vacanciesFilled(e *evidence, t *tally) { e.expectFilled(offeredShards, t) }

func (e *evidence) expectFilled(shards []string, t *tally) {
	var longest time.Duration
	for _, v := range e.vacancies(shards) {
		t.expect(e.charged(v.span) <= vacancyLimit, v.shard, "was vacant", v.span)
		longest = max(longest, e.charged(v.span))
	}
	t.remark = fmt.Sprint("longest ", longest.Round(time.Millisecond))
}

// furthestChosen: the winner had bid, and no bid that the leader had before its own was further ahead, but for that
// of a node that may have had its tries. Only vacancies are judged that were filled too soon for an invitation
// to have been lost and passed on.
func furthestChosen(e *evidence, t *tally) {
	const brief = 200 * time.Millisecond
	type bid struct {
		call
		position, canvassedAt uint64
	}
	bids := map[string][]bid{}
	for _, c := range where(e.calls, func(c call) bool { return is[*pb.BidRequest](c) && !strings.HasPrefix(c.who, intruder) }) {
		for _, b := range c.request.(*pb.BidRequest).Bids {
			bids[b.Shard] = append(bids[b.Shard], bid{c, b.Position, b.CanvassedAt})
		}
	}
	for _, v := range where(e.vacancies(offeredShards), func(v vacancy) bool { return v.next != nil && v.end-v.start < brief && e.undisturbed(v.span) }) {
		t.expect(slices.ContainsFunc(bids[v.shard], func(b bid) bool {
			return b.who == v.next.node && b.overlap(span{v.next.notBefore, v.end}) > 0
		}), v.next, "had not bid for the vacancy", v.span)
		// A node that bid twice, or whose bid straddles the start, may have been judged by either position.
		byNode := groupBy(where(bids[v.shard], func(b bid) bool { return b.overlap(v.span) > 0 }), func(b bid) string { return b.who })
		// So may a winner that bid for this vacancy before the audit knew of it. Only the further of its positions is held against it.
		own := byNode[v.next.node]
		for _, b := range bids[v.shard] {
			if len(own) == 1 && b.who == v.next.node && v.since != 0 && b.canvassedAt >= v.since && b.end <= v.start {
				own[0].position = max(own[0].position, b.position)
			}
		}
		for node, other := range byNode {
			if !slices.Contains(v.failing, node) && len(own) == 1 && len(other) == 1 && other[0].reply != nil && other[0].within(span{v.start, own[0].start}) {
				t.expect(other[0].position <= own[0].position, v.next, own[0].call, other[0].call)
			}
		}
	}
}

// candidaciesSurvive: the sleeper always has as many candidacies as its acknowledged changes add up to, whatever
// late copies, restarts and snapshots came between. At the end it is invited to exactly the fit ones.
func candidaciesSurvive(e *evidence, t *tally) {
	own := where(e.calls, func(c call) bool { return c.who == sleeper })
	changes := copies(where(own, func(c call) bool { return is[*pb.StandRequest](c) || is[*pb.RegisterRequest](c) }))
	fit := map[string]bool{}
	// The sleeper makes one request at a time, so a list that was sent after a change should show it.
	for i, c := range own {
		if changes[c.request] != nil {
			delete(changes, c.request)
			applyChange(fit, c)
		} else if list, ok := c.reply.(*pb.ListNodesResponse); ok && (i+1 == len(own) || c.end < own[i+1].start) {
			t.expect(len(list.Nodes) == 1 && int(list.Nodes[0].Candidacies) == len(fit), "expected", len(fit), c)
		}
	}
	invited := map[string]bool{}
	woke := first(own, is[*pb.HeartbeatRequest]).start
	for _, n := range where(e.notices, func(n notice) bool { return n.node == sleeper && n.at > woke }) {
		for _, shard := range n.Invite {
			invited[shard] = true
		}
	}
	for _, shard := range dormantShards {
		t.expect(invited[shard] == fit[shard], fmt.Sprintf("%s: fit %v, invited %v", shard, fit[shard], invited[shard]))
	}
	t.remark = fmt.Sprintf("%d at the end, and invited to %d", len(fit), len(invited))
}

func applyChange(fit map[string]bool, c call) {
	stand, ok := c.request.(*pb.StandRequest)
	if !ok {
		clear(fit)
		return
	}
	for _, candidacy := range stand.Candidacies {
		fit[candidacy.Shard] = !candidacy.Unfit
	}
	for _, shard := range stand.Withdrawn {
		delete(fit, shard)
	}
}
