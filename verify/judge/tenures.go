package judge

import (
	"cmp"
	"slices"
	"sort"

	"tenure/verify/history"
)

// The deduction puts everything as late as it can be. Each deadline below is forced by the requests
// that it cites, so a request that begins after its deadline is a contradiction. If there is none,
// letting each grant and each end of a lease fall on its deadline is a valid order.

// A deadline is a time by which something must have happened, and the requests that say so.
type deadline struct {
	at      history.Time
	because []*history.Op
}

var noDeadline = deadline{at: history.Never}

// lower brings the deadline forward, and reports whether it moved.
func (d *deadline) lower(at history.Time, because ...*history.Op) bool {
	if at >= d.at {
		return false
	}
	*d = deadline{at, slices.Clone(because)}
	return true
}

// A tenure is the life of one token.
type tenure struct {
	token uint64
	grant *step
	// live are the steps that need the token to be live.
	live         []*step
	began, ended deadline
}

// firstAsked returns the earliest acquire that may have led to the grant.
func (t *tenure) firstAsked(doubtful []*history.Op) (first *history.Op) {
	consider := func(op *history.Op) {
		if op.Kind == history.Acquire && op.Node == holderOf(t.live[0].op) && (first == nil || op.Sent < first.Sent) {
			first = op
		}
	}
	for _, st := range t.live {
		consider(st.op)
	}
	for _, op := range doubtful {
		if mayHaveWon(op, t.token) {
			consider(op)
		}
	}
	return first
}

// A place is a position in the deduced order. Deadlines are shared, so many steps fall on one instant.
type place struct {
	moment
	rank rank
	// version and isRead keep each write together with its reads, and ahead of them.
	version history.Value
	isRead  bool
}

// A moment is an instant and, within it, a tenure by its index.
type moment struct {
	at     history.Time
	tenure int
}

const beforeTenures = -1

// A rank orders the steps of one moment.
type rank uint8

const (
	rankGrant    rank = iota
	rankFleeting      // Versions that are written, read and overwritten on the spot.
	rankLasting       // The version that outlives the moment.
	rankLive
	rankRelease
	rankDead
)

func (m moment) compare(o moment) int {
	return cmp.Or(cmp.Compare(m.at, o.at), cmp.Compare(m.tenure, o.tenure))
}

func (m moment) before(o moment) bool { return m.compare(o) < 0 }

func (p place) compare(o place) int {
	if c := cmp.Or(p.moment.compare(o.moment), cmp.Compare(p.rank, o.rank), cmp.Compare(p.version, o.version)); c != 0 || p.isRead == o.isRead {
		return c
	}
	if p.isRead {
		return 1
	}
	return -1
}

// tenureOf returns the index of a token's tenure.
func (s *shard) tenureOf(token uint64) int {
	return sort.Search(len(s.tenures), func(i int) bool { return s.tenures[i].token >= token })
}

// lastBegunBefore returns the index of the last tenure that must have begun before a time.
func (s *shard) lastBegunBefore(at history.Time) int {
	return sort.Search(len(s.tenures), func(i int) bool { return s.tenures[i].began.at >= at }) - 1
}

// firstOpenAt returns the index of the first tenure that need not have ended before a time.
func (s *shard) firstOpenAt(at history.Time) int {
	return sort.Search(len(s.tenures), func(i int) bool { return s.tenures[i].ended.at >= at })
}

// placeTenures settles each tenure's deadlines, and places every step but the writes and reads.
func (s *shard) placeTenures() *Violation {
	var unnamed []*step // Answers about the lease that name no token.
	for _, st := range s.steps {
		switch st.action {
		case findVacant, findHeld:
			unnamed = append(unnamed, st)
		case findLive, write:
			s.tenures[s.tenureOf(st.token)].began.lower(st.latest, st.op)
		case release, findStale:
			s.tenures[s.tenureOf(st.token)].ended.lower(st.latest, st.op)
		}
	}
	for s.chainTenures(); s.applyUnnamed(unnamed); s.chainTenures() {
	}
	for _, t := range s.tenures {
		if v := s.checkTenure(t); v != nil {
			return v
		}
	}
	for _, st := range s.steps {
		if !s.placeLeaseStep(st) {
			return new(violation(Linearizability, append(s.lastEnd(), st.op), "shard %d was said to be held when nobody had it", s.id))
		}
	}
	return nil
}

func (s *shard) lastEnd() []*history.Op {
	if len(s.tenures) == 0 {
		return nil
	}
	return s.tenures[len(s.tenures)-1].ended.because
}

// chainTenures passes deadlines back: a tenure begins before it ends, and ends before the next begins.
func (s *shard) chainTenures() {
	next := noDeadline
	for _, t := range slices.Backward(s.tenures) {
		t.ended.lower(next.at, next.because...)
		t.began.lower(t.ended.at, t.ended.because...)
		next = t.began
	}
}

// applyUnnamed lowers the deadlines that a "vacant" or a "held" forces, and reports whether any moved.
func (s *shard) applyUnnamed(steps []*step) (moved bool) {
	began, ended := make([]*step, len(s.tenures)), make([]*step, len(s.tenures))
	keepSoonest := func(soonest []*step, i int, st *step) {
		if i >= 0 && i < len(soonest) && (soonest[i] == nil || st.latest < soonest[i].latest) {
			soonest[i] = st
		}
	}
	for _, st := range steps {
		if st.action == findVacant {
			keepSoonest(ended, s.lastBegunBefore(st.earliest), st)
		} else {
			keepSoonest(began, s.firstOpenAt(st.earliest), st)
		}
	}
	for i, t := range s.tenures {
		if st := ended[i]; st != nil {
			moved = t.ended.lower(st.latest, append(slices.Clone(t.began.because), st.op)...) || moved
		}
		if st := began[i]; st != nil {
			var because []*history.Op
			if i > 0 {
				because = slices.Clone(s.tenures[i-1].ended.because)
			}
			moved = t.began.lower(st.latest, append(because, st.op)...) || moved
		}
	}
	return moved
}

func (s *shard) checkTenure(t *tenure) *Violation {
	if t.grant.earliest > t.began.at {
		proof := append(t.began.because, t.grant.op, t.live[0].op)
		if slices.ContainsFunc(t.began.because, func(op *history.Op) bool { return op.Token >= t.token }) {
			return new(violation(TokenOrder, proof, "shard %d was granted under token %d when that or a higher one had been used", s.id, t.token))
		}
		return new(violation(Linearizability, proof, "shard %d was held before anybody asked for it", s.id))
	}
	var released *history.Op
	for _, st := range t.live {
		switch {
		case st.earliest > t.ended.at && st.op.Kind == history.Lookup:
			return new(violation(Linearizability, append(t.ended.because, st.op), "a lookup of shard %d returned token %d after it had died", s.id, t.token))
		case st.earliest > t.ended.at:
			return new(violation(StaleToken, append(t.ended.because, st.op), "token %d of shard %d was honoured after it had died", t.token, s.id))
		case st.action == release && released != nil:
			return new(violation(StaleToken, []*history.Op{released, st.op}, "token %d of shard %d was released twice", t.token, s.id))
		case st.action == release:
			released = st.op
		}
	}
	return nil
}

// placeLeaseStep reports false for a "held" that comes after every tenure.
func (s *shard) placeLeaseStep(st *step) bool {
	i, rank := s.tenureOf(st.token), rankLive
	switch st.action {
	case write, read:
		return true
	case grant:
		rank = rankGrant
	case release:
		rank = rankRelease
	case findStale:
		rank = rankDead
	case findVacant:
		i, rank = s.lastBegunBefore(st.earliest), rankDead
	case findHeld:
		if i = s.firstOpenAt(st.earliest); i == len(s.tenures) {
			return false
		}
	}
	at := st.earliest
	switch {
	case i == beforeTenures:
	case rank >= rankRelease:
		at = max(at, s.tenures[i].ended.at)
	default:
		at = max(at, s.tenures[i].began.at)
	}
	st.place = place{moment: moment{at, i}, rank: rank}
	return true
}
