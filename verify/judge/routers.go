package judge

import (
	"cmp"
	"fmt"
	"slices"
	"sort"
	"time"

	"tenure/verify/history"
)

// A router says from time to time that its map has every grant up to some token. That is taken at its word in measuring
// how late it is, and is checked against the holders' own records for each shard of its sample.
type router struct {
	history.Router
	progress []*history.Op // In order. The first is when it had filled.
}

// routers is what all of them knew.
type routers struct {
	all []*router // By number. Nil for one that the record lacks.
	// sampling lists the routers that keep each shard in their tables.
	sampling  [][]*router
	ignorance []ignorance
}

// A district is the shards that some routers follow.
type district struct{ first, shards int32 }

// An ignorance says, in order of token, until when some router of a district, having filled, knew of no grant above that token.
type ignorance struct {
	district
	steps []receipt
}

func (r *run) indexRouters() {
	for _, noted := range r.Routers {
		for int(noted.Number) >= len(r.routers.all) {
			r.routers.all = append(r.routers.all, nil)
		}
		r.routers.all[noted.Number] = &router{Router: noted}
	}
	if len(r.Routers) == 0 {
		return
	}
	for i := range r.Ops {
		if op := &r.Ops[i]; op.Kind == history.Progress && r.routers.has(op.Node) {
			r.routers.all[op.Node].progress = append(r.routers.all[op.Node].progress, op)
		}
	}
	r.routers.sampling = make([][]*router, len(r.shards))
	for one := range r.routers.each {
		slices.SortFunc(one.progress, byEnd)
		for shard := one.FirstSampled(); one.Follows(shard) && int(shard) < len(r.shards); shard += one.Every {
			r.routers.sampling[shard] = append(r.routers.sampling[shard], one)
		}
	}
	r.routers.indexIgnorance()
}

func (rs *routers) indexIgnorance() {
	byDistrict := map[district][]receipt{}
	for one := range rs.each {
		d := district{one.First, one.Shards}
		for i, op := range one.progress {
			until := history.Never
			if i+1 < len(one.progress) {
				until = one.progress[i+1].Ended
			}
			byDistrict[d] = append(byDistrict[d], receipt{op.Token, until})
		}
	}
	for d, steps := range byDistrict {
		rs.ignorance = append(rs.ignorance, ignorance{d, steps})
		slices.SortFunc(steps, func(a, b receipt) int { return cmp.Compare(a.token, b.token) })
		for i := 1; i < len(steps); i++ {
			steps[i].at = max(steps[i].at, steps[i-1].at)
		}
	}
}

// knownToAll returns when the last router that follows a shard had heard of a grant. It is zero if none had to wait for it.
func (r *run) knownToAll(shard int32, token uint64) (at history.Time) {
	for _, d := range r.routers.ignorance {
		if shard < d.first || shard >= d.first+d.shards {
			continue
		}
		if i := sort.Search(len(d.steps), func(i int) bool { return d.steps[i].token >= token }); i > 0 {
			at = max(at, d.steps[i-1].at)
		}
	}
	return at
}

func byEnd(a, b *history.Op) int { return cmp.Compare(a.Ended, b.Ended) }

func (rs *routers) has(number int32) bool {
	return number >= 0 && int(number) < len(rs.all) && rs.all[number] != nil
}

func (rs *routers) each(yield func(*router) bool) {
	for _, one := range rs.all {
		if one != nil && !yield(one) {
			return
		}
	}
}

// claimed returns the router's first word, within a time, that it knew of a token.
func (one *router) claimed(token uint64, within span) *history.Op {
	i := sort.Search(len(one.progress), func(i int) bool { return one.progress[i].Token >= token && one.progress[i].Ended >= within.from })
	if i == len(one.progress) || !within.has(one.progress[i].Ended) {
		return nil
	}
	return one.progress[i]
}

// checkProgress requires that no router's map goes back in time.
func (r *run) checkProgress() (found []Violation) {
	for one := range r.routers.each {
		for i := 1; i < len(one.progress); i++ {
			if one.progress[i].Token < one.progress[i-1].Token {
				found = append(found, violation(RouterView, one.progress[i-1:i+1], "router %d went back to an older map", one.Number))
				break
			}
		}
	}
	return found
}

// checkViews holds what routers showed of one shard to the true order of its grants.
func (r *run) checkViews(shard int32, holdings []holding) []Violation {
	if len(r.Routers) == 0 {
		return nil
	}
	seen := map[int32][]*history.Op{}
	for _, op := range r.news[shard] {
		if op.Kind != history.Sighting {
			continue
		}
		if v := r.checkSighting(op); v != nil {
			return []Violation{*v}
		}
		seen[op.Node] = append(seen[op.Node], op)
	}
	for _, one := range r.routers.sampling[shard] {
		slices.SortFunc(seen[one.Number], byEnd)
		if v := r.checkView(one, seen[one.Number], holdings); v != nil {
			return []Violation{*v}
		}
	}
	return nil
}

// checkSighting requires that the grant which a router showed was made, to that node, and had been asked for by then.
func (r *run) checkSighting(seen *history.Op) *Violation {
	if !r.routers.has(seen.Node) || !r.routers.all[seen.Node].Follows(seen.Shard) {
		return new(violation(RouterView, []*history.Op{seen}, "router %d was told of shard %d, which it does not follow", seen.Node, seen.Shard))
	}
	if seen.Token == 0 {
		return nil
	}
	asked := false
	for _, op := range r.shards[seen.Shard] {
		if op.Token == seen.Token && actionOf(op).needsLiveToken() && holderOf(op) != seen.Holder {
			return new(violation(RouterView, []*history.Op{op, seen}, "router %d had the wrong node for token %d of shard %d", seen.Node, seen.Token, seen.Shard))
		}
		if op.Kind == history.Acquire && op.Node == seen.Holder && op.Sent-r.slack <= seen.Ended {
			asked = asked || op.Outcome == history.OK && op.Token == seen.Token || isDoubtful(op) && mayHaveWon(op, seen.Token)
		}
	}
	if !asked {
		return new(violation(RouterView, []*history.Op{seen}, "router %d had a grant of shard %d that its holder had not asked for", seen.Node, seen.Shard))
	}
	return nil
}

// checkView follows one router's entry for one shard, which is vacant until its first sighting.
func (r *run) checkView(one *router, seen []*history.Op, holdings []holding) *Violation {
	var shown, newest *history.Op
	from := always
	for _, next := range seen {
		if v := r.checkShown(one, shown, span{from, next.Ended}, holdings); v != nil {
			return v
		}
		shown, from = next, next.Ended
		if next.Token == 0 {
			continue
		}
		if newest != nil && next.Token <= newest.Token {
			return new(violation(RouterView, []*history.Op{newest, next}, "router %d went back to token %d of shard %d", one.Number, next.Token, next.Shard))
		}
		newest = next
	}
	return r.checkShown(one, shown, span{from, history.Never}, holdings)
}

// checkShown looks for a grant that the router claimed to know of while it showed something else: an older one, or
// no holder although that one still held. Shown is nil if the router has never had the shard.
func (r *run) checkShown(one *router, shown *history.Op, during span, holdings []holding) *Violation {
	vacant := shown == nil || shown.Token == 0
	for _, h := range holdings {
		if !vacant && h.token <= shown.Token || vacant && h.to <= during.from {
			continue
		}
		switch claim := one.claimed(h.token, during); {
		case claim == nil && h.from >= during.to:
			return nil // Nor did it know of any later holding, unless tokens fell, which is reported as that.
		case claim == nil:
		case !vacant:
			return new(violation(RouterView, []*history.Op{shown, h.first, claim}, "router %d missed token %d of shard %d", one.Number, h.token, h.first.Shard))
		case h.to > claim.Ended+r.slack:
			return new(violation(RouterView, []*history.Op{shown, h.first, h.last, claim},
				"router %d had no holder for shard %d while node %d held it", one.Number, h.first.Shard, h.node))
		}
	}
	return nil
}

// A receipt is when a holder first heard of a grant.
type receipt struct {
	token uint64
	at    history.Time
}

// measureRouters fills in how long routers took to fill, and how far behind they were afterwards.
func (r *run) measureRouters(f *Figures, receipts [][]receipt) {
	backlogs := map[district]backlog{}
	for one := range r.routers.each {
		if len(one.progress) == 0 {
			f.RouterFillMax = history.Never
			continue
		}
		filled := one.progress[0].Ended
		f.RouterFillMax = max(f.RouterFillMax, spans{{one.Started, filled}}.subtract(r.excused).longest().length())

		d := district{one.First, one.Shards}
		if backlogs[d] == nil {
			backlogs[d] = newBacklog(receipts[min(int(d.first), len(receipts)):min(int(d.first+d.shards), len(receipts))])
		}
		for i, op := range one.progress {
			behind := span{max(filled, backlogs[d].oldestAfter(op.Token)), r.period.to}
			if i+1 < len(one.progress) {
				behind.to = one.progress[i+1].Ended
			}
			r.noteLag(f, one, behind)
		}
	}
}

func (r *run) noteLag(f *Figures, one *router, behind span) {
	if behind.length() <= f.RouterLagMax {
		return
	}
	if longest := r.clocked(spans{behind}).longest(); longest.length() > f.RouterLagMax {
		f.RouterLagMax = longest.length()
		f.lateRouter = fmt.Sprintf(" (router %d, from %s)", one.Number, r.clock(longest.from))
	}
}

// A backlog has some shards' grants in order of token, each with the earliest receipt of it or any after it.
type backlog []receipt

func newBacklog(shards [][]receipt) backlog {
	b := slices.Concat(shards...)
	slices.SortFunc(b, func(x, y receipt) int { return cmp.Compare(x.token, y.token) })
	for i := len(b) - 2; i >= 0; i-- {
		b[i].at = min(b[i].at, b[i+1].at)
	}
	return b
}

// oldestAfter returns when the first grant above a token reached its holder.
func (b backlog) oldestAfter(token uint64) history.Time {
	if i := sort.Search(len(b), func(i int) bool { return b[i].token > token }); i < len(b) {
		return b[i].at
	}
	return history.Never
}

// longestStall is the longest that the tool kept routers from running in the timed period.
func (r *run) longestStall() (longest time.Duration) {
	for _, s := range r.Stalls {
		if r.period.has(s.At) {
			longest = max(longest, s.For)
		}
	}
	return longest
}
